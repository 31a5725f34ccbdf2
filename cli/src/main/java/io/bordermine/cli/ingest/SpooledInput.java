package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.client.RequestBody;
import io.bordermine.formats.SpillFile;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The baskets of a command, by index. Thread-safe.
 *
 * @param lines the line of each basket in a request's body
 * @param rows for each basket, each column's sum over that basket and the earlier ones
 * @param firstJsonBasket the lines before it are plain text, which sites parse faster
 * @param hasIds whether any basket has an {@link #ID_HASH}, even if no line has its id
 * @param voids the receipts without items
 * @param exchanges the baskets that also have an item whose lines sum below zero
 */
record SpooledInput(
    SpillFile lines,
    MemorySegment rows,
    int firstJsonBasket,
    boolean hasIds,
    BitSet voids,
    BitSet exchanges) {
  // The columns of a row.
  static final int LINE_BYTES = 0;
  static final int ITEM_HASH = 1;
  static final int ID_HASH = 2;
  static final int COLUMN_COUNT = 3;

  static final int MAX_BATCH_BASKETS = 50_000;
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private static final ValueLayout.OfLong CELL =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  long getCell(int column, int basket) {
    return sumRange(column, basket, basket + 1);
  }

  /** Returns the hash that a site compares, which ignores the order of baskets and of items. */
  long computeContentHash(IntList baskets) {
    return sumColumn(ITEM_HASH, baskets);
  }

  /** Omits the voids. */
  int countBaskets(IntList baskets) {
    return voids.isEmpty()
        ? baskets.size()
        : (int) baskets.intStream().filter(basket -> !voids.get(basket)).count();
  }

  long countBytes(IntList baskets) {
    return sumColumn(LINE_BYTES, baskets);
  }

  /** Divides {@code partition} into batches that have one encoding and fit a site's limits. */
  List<Partition> splitBatches(Partition partition) {
    IntList baskets = partition.baskets();
    List<Partition> batches = new ArrayList<>();
    long byteCount = 0;
    for (int start = 0, end = 1; start < baskets.size(); end++) {
      byteCount += getCell(LINE_BYTES, baskets.getInt(end - 1));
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
    ByteBuffer output = ByteBuffer.wrap(body);
    // A mapping for each request keeps the sent lines out of the resident memory.
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment content = lines.mapContent(arena);
      for (Range range : findRanges(baskets)) {
        long length = sumRange(LINE_BYTES, range.start, range.end);
        output.put(content.asSlice(sumPrefix(LINE_BYTES, range.start), length).asByteBuffer());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return !baskets.isEmpty() && isJson(baskets.getInt(0))
        ? RequestBody.ofNdjson(body)
        : RequestBody.ofText(body);
  }

  /** Requires that all {@code baskets} have one encoding. */
  List<String> decodeLines(IntList baskets) {
    return new String(encodeBody(baskets).content(), UTF_8).lines().toList();
  }

  private boolean isJson(int basket) {
    return basket >= firstJsonBasket;
  }

  private long sumColumn(int column, IntList baskets) {
    return findRanges(baskets).stream()
        .mapToLong(range -> sumRange(column, range.start, range.end))
        .sum();
  }

  private long sumRange(int column, int start, int end) {
    return sumPrefix(column, end) - sumPrefix(column, start);
  }

  private long sumPrefix(int column, int basketCount) {
    return basketCount == 0 ? 0 : rows.getAtIndex(CELL, COLUMN_COUNT * (basketCount - 1L) + column);
  }

  /** Consecutive baskets, from {@code start} to before {@code end}. */
  private record Range(int start, int end) {}

  private static List<Range> findRanges(IntList baskets) {
    List<Range> ranges = new ArrayList<>();
    for (int start = 0, end = 1; start < baskets.size(); end++) {
      int last = baskets.getInt(end - 1);
      if (end == baskets.size() || baskets.getInt(end) != last + 1) {
        ranges.add(new Range(baskets.getInt(start), last + 1));
        start = end;
      }
    }
    return ranges;
  }
}
