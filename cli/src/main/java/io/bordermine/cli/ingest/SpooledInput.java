package io.bordermine.cli.ingest;

import io.bordermine.client.RequestBody;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The baskets of one input, by index. Thread-safe.
 *
 * @param lines the NDJSON line of each basket
 * @param rows for each index up to the basket count, each column's sum over the earlier baskets
 * @param partitions by the values of the input's own site and date columns
 */
record SpooledInput(
    MemorySegment lines,
    MemorySegment rows,
    List<Partition> partitions,
    boolean hasIds,
    boolean needsJson) {
  // The columns of a row.
  static final int LINE_BYTES = 0;
  static final int CONTENT_HASH = 1;
  static final int RECEIPT_HASH = 2;
  static final int ID_HASH = 3;
  static final int COLUMN_COUNT = 4;

  private static final ValueLayout.OfLong CELL =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  int getBasketCount() {
    return partitions.isEmpty() ? 0 : partitions.getLast().end();
  }

  /**
   * Returns the sum of {@code column} over the baskets from {@code start} to before {@code end}.
   */
  long sumColumn(int column, long start, long end) {
    return rows.getAtIndex(CELL, COLUMN_COUNT * end + column)
        - rows.getAtIndex(CELL, COLUMN_COUNT * start + column);
  }

  long getCell(int column, int basket) {
    return sumColumn(column, basket, basket + 1L);
  }

  /** Encodes {@code baskets} as text, which sites parse faster, unless the input needs JSON. */
  RequestBody encodeBody(IntList baskets) {
    byte[] body =
        new byte
            [Math.toIntExact(
                baskets.intStream().mapToLong(basket -> getCell(LINE_BYTES, basket)).sum())];
    for (int index = 0, size = 0; index < baskets.size(); index++) {
      int basket = baskets.getInt(index);
      int length = (int) getCell(LINE_BYTES, basket);
      MemorySegment.copy(
          lines, ValueLayout.JAVA_BYTE, sumColumn(LINE_BYTES, 0, basket), body, size, length);
      size += length;
    }
    return needsJson ? RequestBody.ofNdjson(body) : RequestBody.ofText(convertToText(body));
  }

  /** Overwrites {@code json}, which holds arrays of strings without escapes or spaces. */
  private static byte[] convertToText(byte[] json) {
    int size = 0;
    boolean quoted = false;
    for (byte value : json) {
      if (value == '"') {
        quoted = !quoted;
      } else if (quoted || value == '\n') {
        json[size++] = value;
      } else if (value == ',') {
        json[size++] = ' ';
      }
    }
    return Arrays.copyOf(json, size);
  }
}
