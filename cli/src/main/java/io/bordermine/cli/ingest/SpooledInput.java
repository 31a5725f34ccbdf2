package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.client.RequestBody;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The baskets of a command, by index. Thread-safe.
 *
 * @param lines the line of each basket in a request's body
 * @param rows for each basket, the cells {@link #LINE_END}, {@link #ITEM_HASH} and {@link #ID_HASH}
 * @param firstJsonBasket the lines before it are plain text, which sites parse faster
 * @param voids the receipts without items
 * @param exchanges the baskets that also have an item whose lines sum below zero
 */
record SpooledInput(
    MemorySegment lines, MemorySegment rows, int firstJsonBasket, BitSet voids, BitSet exchanges) {
  static final int LINE_END = 0;
  static final int ITEM_HASH = 1;
  static final int ID_HASH = 2;
  static final int COLUMN_COUNT = 3;

  static final int MAX_BATCH_BASKETS = 50_000;
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private static final ValueLayout.OfLong CELL =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  long getCell(int column, int basket) {
    return rows.getAtIndex(CELL, (long) COLUMN_COUNT * basket + column);
  }

  /** Returns the hash that a site compares, which ignores the order of baskets and of items. */
  long computeContentHash(IntList baskets) {
    return baskets.intStream().mapToLong(basket -> getCell(ITEM_HASH, basket)).sum();
  }

  long countBytes(IntList baskets) {
    return baskets.intStream().mapToLong(this::getLineLength).sum();
  }

  /** Divides {@code partition} into batches that have one encoding and fit a site's limits. */
  List<Partition> splitBatches(Partition partition) {
    IntList baskets = partition.baskets();
    List<Partition> batches = new ArrayList<>();
    long byteCount = 0;
    for (int start = 0, end = 1; start < baskets.size(); end++) {
      byteCount += getLineLength(baskets.getInt(end - 1));
      if (end == baskets.size()
          || end - start == MAX_BATCH_BASKETS
          || byteCount >= MAX_BATCH_BYTES
          || isJson(baskets.getInt(end)) != isJson(baskets.getInt(start))) {
        batches.add(partition.withBaskets(baskets.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
    return batches;
  }

  /** Requires that all {@code baskets} have one encoding. */
  RequestBody encodeBody(IntList baskets) {
    byte[] body = new byte[Math.toIntExact(countBytes(baskets))];
    int size = 0;
    for (int start = 0, end = 1; start < baskets.size(); end++) {
      int last = baskets.getInt(end - 1);
      if (end == baskets.size() || baskets.getInt(end) != last + 1) {
        long offset = getLineStart(baskets.getInt(start));
        int length = (int) (getCell(LINE_END, last) - offset);
        MemorySegment.copy(lines, ValueLayout.JAVA_BYTE, offset, body, size, length);
        size += length;
        start = end;
      }
    }
    return !baskets.isEmpty() && isJson(baskets.getInt(0))
        ? RequestBody.ofNdjson(body)
        : RequestBody.ofText(body);
  }

  String decodeLine(int basket) {
    return new String(encodeBody(IntList.of(basket)).content(), UTF_8).strip();
  }

  private boolean isJson(int basket) {
    return basket >= firstJsonBasket;
  }

  private long getLineStart(int basket) {
    return basket == 0 ? 0 : getCell(LINE_END, basket - 1);
  }

  private long getLineLength(int basket) {
    return getCell(LINE_END, basket) - getLineStart(basket);
  }
}
