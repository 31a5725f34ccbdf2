package io.bordermine.formats.reader;

import static io.bordermine.formats.TestFiles.createSettings;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.plan.TagRules;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.DayRule;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.parsing.BatchDecoder;
import io.bordermine.formats.parsing.ChunkBuilder;
import io.bordermine.formats.parsing.DateParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tags and hours that the readers give to baskets. */
final class TagReadingTest {
  private static final Map<ColumnRole, String> SEGMENT = Map.of(ColumnRole.TAG, "segment");

  @TempDir Path directory;
  private DayRule dayRule = DayRule.NONE;

  @Test
  void tagHasTheNameOfTheOptionAndAnEmptyCellIsNone() throws IOException {
    String lines = "Bill,SKU,SEGMENT,Pay Type~1,egg,new,card~2,ham,,cash~1,fig, new ,card";
    assertEquals(
        List.of("[egg, fig] {pay=card, segment=new}", "[ham] {pay=cash}"),
        readBaskets("a.csv", lines, Map.of(ColumnRole.TAG, "segment,pay=Pay Type")));
  }

  @Test
  void tagColumnMayHaveAnotherRole() throws IOException {
    assertEquals(
        List.of("[egg] {store=a}", "[ham] {store=b}"),
        readBaskets("a.csv", "Store,Bill,SKU~a,1,egg~b,1,ham", Map.of(ColumnRole.TAG, "store")));
  }

  @Test
  void fillDownGivesAllRowsTheTagOfTheFirst() throws IOException {
    assertEquals(
        List.of("[egg, fig] {segment=new}"),
        readBaskets(
            "a.csv",
            "Bill,SKU,segment~1,egg,new~1,fig,",
            Map.of(ColumnRole.TAG, "segment", ColumnRole.FILL, "segment")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          Bill,SKU,segment~1,egg,new~2,ham,new~1,fig,loyal | line 4: the rows of basket '1' disagree on the tag 'segment'
          Bill,SKU,segment~1,egg,new~1,fig, | --fill-down
          Bill,SKU,group~1,egg,new | --tag-column is 'segment'
          Bill,SKU,segment~1,egg,3.0 | floating point
          """)
  void refusesBadTags(String lines, String expected) {
    assertRefused(expected, () -> readBaskets("a.csv", lines, SEGMENT));
  }

  @Test
  void refusesATagWithTooManyValuesByName() {
    String rows =
        IntStream.rangeClosed(0, TagRules.MAX_VALUE_COUNT)
            .mapToObj("~%d,egg,%<d"::formatted)
            .collect(Collectors.joining());
    assertRefused(
        "the tag 'segment' exceeds the limit of 128 values",
        () -> readBaskets("a.csv", "Bill,SKU,segment" + rows, SEGMENT));
  }

  @Test
  void jsonLineHasAnObjectOfTags() throws IOException {
    String lines =
        "{'items':['egg'],'tags':null}~{'items':['ham'],'tags':{'b':7,'a':'x','c':null}}~{'items':['fig']}"
            .replace('\'', '"');
    assertEquals(
        List.of("[egg] {}", "[ham] {a=x, b=7}", "[fig] {}"),
        readBaskets("a.ndjson", lines, Map.of()));
    assertEquals(
        List.of("[egg] {}", "[ham] {}", "[fig] {}"),
        readBaskets("a.ndjson", lines, Map.of(ColumnRole.IGNORE, "tags")));
    assertRefused(
        "the value of the tag 'b'",
        () -> readBaskets("a.ndjson", lines.replace("7", "[7]"), Map.of()));
  }

  @Test
  void hourIsThatOfTheEarliestLineInTheSitesZone() throws IOException {
    dayRule = new DayRule(ZoneId.of("Europe/Berlin"), LocalTime.of(4, 0));
    String lines =
        "Bill,SKU,Sold~1,egg,2026-03-02T23:00:10Z~1,fig,2026-03-02T22:59:50Z~2,ham,2026-07-02T06:30:00Z";
    assertEquals(
        List.of("[egg, fig] {hour=23}", "[ham] {hour=8}"),
        readBaskets("a.csv", lines, Map.of(ColumnRole.TIME, "Sold")));
    assertEquals(
        List.of("[egg, fig] {}", "[ham] {}"),
        readBaskets("a.csv", lines, Map.of(ColumnRole.DATE, "Sold")));
    assertRefused(
        "depends on the order of day and month",
        () ->
            readBaskets(
                "a.csv",
                "Bill,SKU,Sold~1,egg,01/07/2026 06:30:00Z",
                Map.of(ColumnRole.TIME, "Sold")));
  }

  @Test
  void spilledRowsKeepTheirTagsAndTimes() throws IOException {
    List<String> baskets = new ArrayList<>();
    var output = new ChunkBuilder(chunk -> baskets.addAll(describeBaskets(chunk.baskets())));
    try (var grouper =
        new ReceiptGrouper(
            InputSettings.DEFAULT, LoadRules.of(InputSettings.DEFAULT.dates()), true, 1)) {
      for (int hour : new int[] {9, 7, 8}) {
        for (List<String> tags : List.of(List.<String>of(), List.of("a", "é"))) {
          grouper.selectBasket(DateParser.NO_DATE, "", "" + tags.size(), RowFilter.ACCEPTED);
          grouper.setTags(tags, hour);
          grouper.addItem("egg");
        }
      }
      grouper.emitBaskets(output, null);
    }
    output.flush();
    assertEquals(List.of("[egg] {hour=7}", "[egg] {a=é, hour=7}"), baskets);
  }

  private static void assertRefused(String expected, Executable reading) {
    String message = String.valueOf(assertThrows(BordermineException.class, reading).getMessage());
    assertTrue(message.contains(expected), message);
  }

  private List<String> readBaskets(String name, String lines, Map<ColumnRole, String> columns)
      throws IOException {
    Path file = Files.writeString(directory.resolve(name), lines.replace('~', '\n') + "\n");
    List<String> baskets = new ArrayList<>();
    new BasketReader(
            file, createSettings(null, null, null, columns, null, null), ScanContext.SEQUENTIAL)
        .readChunks(
            new LoadRules(_ -> dayRule, null, null),
            chunk -> baskets.addAll(describeBaskets(chunk.baskets())),
            _ -> {});
    return baskets;
  }

  private static List<String> describeBaskets(BasketBatch batch) {
    return IntStream.range(0, batch.getBasketCount())
        .mapToObj(basket -> {
          Map<String, String> tags = new TreeMap<>();
          batch
              .tags()
              .columns()
              .forEach(column -> tags.put(column.name(), column.getValue(column.getCode(basket))));
          tags.values().removeIf(String::isEmpty);
          return BatchDecoder.decodeItems(batch, basket) + " " + tags;
        })
        .toList();
  }
}
