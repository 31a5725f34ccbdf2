package io.bordermine.formats.reader;

import static io.bordermine.formats.TestFiles.ITEMS;
import static io.bordermine.formats.TestFiles.assertRejected;
import static io.bordermine.formats.TestFiles.decodeBaskets;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.formats.InputSettings;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.parsing.ChunkBuilder;
import io.bordermine.formats.parsing.DateParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReceiptGrouperTest {
  @ParameterizedTest
  @ValueSource(ints = {2_000, 50_000, 1 << 30})
  void groupingIsIndependentOfBufferSize(int bufferBytes) throws IOException {
    Random random = new Random(bufferBytes);
    Map<Integer, Set<String>> expected = new TreeMap<>();
    List<Set<String>> actual = new ArrayList<>();
    InputSettings settings = InputSettings.DEFAULT;
    try (var grouper =
        new ReceiptGrouper(settings, LoadRules.of(settings.dates()), true, bufferBytes)) {
      for (int line = 0; line < 3000; line++) {
        int key = random.nextInt(800);
        String item = ITEMS.get(random.nextInt(ITEMS.size()));
        String site = "site-" + key / 200 % 2;
        grouper.selectBasket(
            grouper.getDateParser().parseDate("2024-03-0" + (1 + key / 400), site),
            site,
            String.valueOf(key % 200),
            RowFilter.ACCEPTED);
        grouper.addItem(item);
        expected.computeIfAbsent(key, _ -> new TreeSet<>()).add(item);
      }
      ChunkBuilder output =
          new ChunkBuilder(chunk -> actual.addAll(decodeBaskets(chunk.baskets())));
      grouper.emitBaskets(output, null);
      output.flush();
    }
    assertEquals(List.copyOf(expected.values()), actual);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 30})
  void idThatIsUsedTwiceIsRefusedAtAnyBufferSize(int bufferBytes) throws IOException {
    InputSettings settings = InputSettings.DEFAULT;
    try (var grouper =
        new ReceiptGrouper(settings, LoadRules.of(settings.dates()), true, bufferBytes)) {
      for (String time : List.of("11:00", "09:00", "13:00")) {
        int dateCode = grouper.getDateParser().parseDate("2024-03-01 " + time, "");
        grouper.selectBasket(dateCode, "", "7", RowFilter.ACCEPTED);
        grouper.setTags(List.of(), DateParser.NO_SALE_TIME);
        grouper.addItem("tea");
      }
      assertRejected(
          "240 minutes apart", () -> grouper.emitBaskets(new ChunkBuilder(_ -> {}), null));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 30})
  void unassignedTimesSpanMidnightAtAnyBufferSize(int bufferBytes) throws IOException {
    InputSettings settings = InputSettings.DEFAULT;
    try (var grouper =
        new ReceiptGrouper(settings, LoadRules.of(settings.dates()), true, bufferBytes)) {
      for (String time : List.of("23:00", "03:00", "00:01")) {
        grouper.selectBasket(DateParser.NO_DATE, "", "7", RowFilter.ACCEPTED);
        grouper.setTags(List.of(), DateParser.NO_SALE_TIME);
        grouper.addUnassignedTime(time);
        grouper.addItem("tea");
      }
      assertRejected(
          "240 minutes apart", () -> grouper.emitBaskets(new ChunkBuilder(_ -> {}), null));
    }
  }
}
