package io.bordermine.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.reader.BasketReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.function.Executable;

/** Reads files into a form that is easy to compare. */
public final class TestFiles {
  /** The items from index 7 on need quotes in CSV. */
  public static final List<String> ITEMS =
      List.of(
          "tea",
          "4011",
          "04011",
          "green tea",
          "é",
          "🍵",
          "nan",
          "a,b",
          "5\" nail",
          "x\ny",
          "#",
          "\\");

  private TestFiles() {}

  static InputSettings createSettings(@Nullable InputFormat format, @Nullable Integer headerRows) {
    return createSettings(format, null, headerRows, Map.of(), null, null);
  }

  public static InputSettings createSettings(
      @Nullable InputFormat format,
      @Nullable Character separator,
      @Nullable Integer headerRows,
      Map<ColumnRole, String> columns,
      @Nullable Character itemSeparator,
      InputSettings.@Nullable DateOrder dateOrder) {
    return new InputSettings(
        format,
        null,
        separator,
        headerRows,
        null,
        columns.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> List.of(entry.getValue()))),
        List.of(),
        null,
        null,
        itemSeparator,
        List.of(),
        false,
        false,
        InputSettings.ItemFormatting.REMOVE,
        InputSettings.DEFAULT.quantities(),
        new InputSettings.Dates(dateOrder, null, null, null));
  }

  static List<Set<String>> readBaskets(Path file, InputSettings settings) {
    List<Set<String>> baskets = new ArrayList<>();
    new BasketReader(file, settings, ScanContext.SEQUENTIAL)
        .readBaskets(batch -> baskets.addAll(decodeBaskets(batch)));
    return baskets;
  }

  /** Returns text such as {@code north 2024-03-01: [[jam, tea], [rye]]}, one line a chunk. */
  static String formatChunks(Path file, InputSettings settings) {
    StringJoiner text = new StringJoiner("\n");
    new BasketReader(file, settings, ScanContext.SEQUENTIAL)
        .readChunks(chunk ->
            text.add(chunk.site() + " " + chunk.date() + ": " + decodeBaskets(chunk.baskets())));
    return text.toString();
  }

  public static List<Set<String>> decodeBaskets(BasketBatch batch) {
    List<Set<String>> baskets = new ArrayList<>();
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      baskets.add(
          Arrays.stream(batch.items(), batch.offsets()[basket], batch.offsets()[basket + 1])
              .mapToObj(code -> batch.itemNames()[code])
              .collect(Collectors.toCollection(TreeSet::new)));
    }
    return baskets;
  }

  static byte[] compressBytes(byte[] content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(content);
    }
    return bytes.toByteArray();
  }

  public static void assertRejected(String expectedText, Executable action) {
    BordermineException error = assertThrows(BordermineException.class, action);
    assertEquals(ErrorCode.INVALID_ARGUMENT, error.getCode());
    assertTrue(String.valueOf(error.getMessage()).contains(expectedText), error.getMessage());
  }
}
