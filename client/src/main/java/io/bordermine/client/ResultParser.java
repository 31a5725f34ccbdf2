package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses an NDJSON result into columns, with no object for each itemset. */
public final class ResultParser {
  private ResultParser() {}

  /**
   * Keeps the order of rows, and of the items within a row, as received. Of a comparison, it reads
   * the counts in {@code scope}.
   */
  public static ItemsetTable parseResult(InputStream body) throws IOException {
    Map<String, Integer> codes = new HashMap<>();
    IntStream.Builder offsets = IntStream.builder().add(0);
    IntStream.Builder items = IntStream.builder();
    LongStream.Builder counts = LongStream.builder();
    LongStream.Builder lowerBounds = LongStream.builder();
    LongStream.Builder upperBounds = LongStream.builder();
    int itemCount = 0;
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      while (parser.nextToken() != null) {
        for (String field = parser.nextName(); field != null; field = parser.nextName()) {
          parser.nextToken();
          switch (field) {
            case "items" -> {
              for (; parser.nextToken() == JsonToken.VALUE_STRING; itemCount++) {
                items.add(codes.computeIfAbsent(parser.getString(), _ -> codes.size()));
              }
            }
            case "count", "estimate" -> counts.add(parser.getLongValue());
            case "lowerBound" -> lowerBounds.add(parser.getLongValue());
            case "countLowerBound" -> {
              // A comparison has no estimate.
              counts.add(parser.getLongValue());
              lowerBounds.add(parser.getLongValue());
            }
            case "upperBound", "countUpperBound" -> upperBounds.add(parser.getLongValue());
            default -> parser.skipChildren();
          }
        }
        offsets.add(itemCount);
      }
    } catch (JacksonException e) {
      throw new IOException("the result is incomplete: " + e.getOriginalMessage(), e);
    }
    String[] names = codes.keySet().stream().sorted(ItemsetTable.ITEM_ORDER).toArray(String[]::new);
    int[] ranks = new int[names.length];
    codes.forEach(
        (name, code) -> ranks[code] = Arrays.binarySearch(names, name, ItemsetTable.ITEM_ORDER));
    long[] lower = lowerBounds.build().toArray();
    int[] rowOffsets = offsets.build().toArray();
    long[] rowCounts = counts.build().toArray();
    if (rowCounts.length != rowOffsets.length - 1) {
      throw new BordermineException(
          ErrorCode.INTERNAL,
          "the result has %d rows, but %d counts"
              .formatted(rowOffsets.length - 1, rowCounts.length));
    }
    return new ItemsetTable(
        names,
        rowOffsets,
        items.build().map(code -> ranks[code]).toArray(),
        rowCounts,
        lower.length == 0 ? null : new ItemsetTable.Bounds(lower, upperBounds.build().toArray()));
  }
}
