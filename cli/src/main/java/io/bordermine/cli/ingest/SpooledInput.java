package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The baskets of one input, by index. Thread-safe.
 *
 * @param lines the NDJSON line of each basket
 * @param rows for each index up to the basket count, each column's sum over the earlier baskets
 * @param partitions by the values of the input's own site and date columns
 * @param unassignedSites the values of each column with the name of a site column, but not its role
 * @param fileStarts without ids, the first basket of each file
 * @param filesByStart the file of each of {@code fileStarts}
 * @param datedByDirectories whether it has dates that the releases before 0.4.0 ignored
 * @param belowDateDirectories whether its directories state a date in parts, or an unread one
 * @param hasConvertedHour24 whether the releases before 0.4.0 may have dated rows a day earlier
 * @param hasDroppedIds whether {@code lines} have ids that must not be sent
 */
record SpooledInput(
    MemorySegment lines,
    MemorySegment rows,
    List<Partition> partitions,
    Map<String, Set<String>> unassignedSites,
    boolean hasIds,
    boolean needsJson,
    BitSet fileStarts,
    NavigableMap<Integer, Path> filesByStart,
    boolean datedByDirectories,
    boolean belowDateDirectories,
    boolean hasConvertedHour24,
    boolean hasDroppedIds) {
  // The columns of a row.
  static final int LINE_BYTES = 0;
  static final int CONTENT_HASH = 1;
  static final int RECEIPT_HASH = 2;
  static final int ID_HASH = 3;
  static final int COLUMN_COUNT = 4;

  private static final ValueLayout.OfLong CELL =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  /** A quote within an id is escaped, so the first match of the field name is the field. */
  private static final Pattern RECEIPT_LINE =
      Pattern.compile(
          "^\\{\"id\":.*?,\"items\":(\\[.*\\])\\}$", Pattern.MULTILINE | Pattern.UNIX_LINES);

  /** The text form of each byte outside a string, then inside one; 0 if it is dropped. */
  private static final byte[] TEXT_BYTES = new byte[512];

  static {
    TEXT_BYTES[','] = ' ';
    TEXT_BYTES['\n'] = '\n';
    for (int value = 0; value < 256; value++) {
      TEXT_BYTES[256 + value] = (byte) value;
    }
  }

  /** Returns the same baskets without their ids. */
  SpooledInput dropIds() {
    List<Partition> withoutIds =
        partitions.stream()
            .map(old -> new Partition(old.site(), old.date(), old.start(), old.end()))
            .toList();
    return new SpooledInput(
        lines,
        rows,
        withoutIds,
        unassignedSites,
        false,
        needsJson,
        fileStarts,
        filesByStart,
        datedByDirectories,
        belowDateDirectories,
        hasConvertedHour24,
        hasIds);
  }

  boolean hasSeveralFiles() {
    return !hasIds && !hasDroppedIds && filesByStart.size() > 1;
  }

  /** Requires {@link #hasSeveralFiles}. */
  Path getFile(int basket) {
    return requireNonNull(filesByStart.floorEntry(basket)).getValue();
  }

  /** Returns the index of the first file that starts after {@code basket}, or {@code end}. */
  int findFileEnd(int basket, int end) {
    int next = fileStarts.nextSetBit(basket + 1);
    return next < 0 ? end : Math.min(next, end);
  }

  /** Returns the baskets that each file has in {@code partition}. */
  List<Partition> splitByFile(Partition partition) {
    List<Partition> files = new ArrayList<>();
    for (int start = partition.start(); start < partition.end(); start = files.getLast().end()) {
      files.add(
          new Partition(
              partition.site(), partition.date(), start, findFileEnd(start, partition.end())));
    }
    return files;
  }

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

  MemorySegment getLine(int basket) {
    return lines.asSlice(sumColumn(LINE_BYTES, 0, basket), getCell(LINE_BYTES, basket));
  }

  /** Encodes {@code baskets} as text, which sites parse faster, unless the input needs JSON. */
  RequestBody encodeBody(IntList baskets, List<String> emptyIds) {
    List<MemorySegment> runs = new ArrayList<>();
    for (int start = 0, end = 1; start < baskets.size(); end++) {
      if (end == baskets.size() || baskets.getInt(end) != baskets.getInt(end - 1) + 1) {
        long first = baskets.getInt(start);
        runs.add(
            lines.asSlice(
                sumColumn(LINE_BYTES, 0, first),
                sumColumn(LINE_BYTES, first, first + end - start)));
        start = end;
      }
    }
    runs.add(
        MemorySegment.ofArray(
            RequestBody.ofReceipts(emptyIds.stream().map(id -> new Receipt(id, List.of())).toList())
                .content()));
    byte[] body = new byte[Math.toIntExact(runs.stream().mapToLong(MemorySegment::byteSize).sum())];
    ByteBuffer output = ByteBuffer.wrap(body);
    runs.forEach(run -> output.put(run.asByteBuffer()));
    if (hasDroppedIds) {
      return RequestBody.ofNdjson(
          RECEIPT_LINE.matcher(new String(body, ISO_8859_1)).replaceAll("$1").getBytes(ISO_8859_1));
    }
    return needsJson ? RequestBody.ofNdjson(body) : RequestBody.ofText(convertToText(body));
  }

  /** Overwrites {@code json}, which holds arrays of strings without escapes or spaces. */
  private static byte[] convertToText(byte[] json) {
    int size = 0;
    int quoted = 0;
    // Branch-free, because item lengths are unpredictable.
    for (byte value : json) {
      int isQuote = (((value & 0xFF) ^ '"') - 1) >>> 31;
      quoted ^= isQuote;
      byte replacement = TEXT_BYTES[(quoted & ~isQuote) << Byte.SIZE | (value & 0xFF)];
      json[size] = replacement;
      size += -(replacement & 0xFF) >>> 31;
    }
    return Arrays.copyOf(json, size);
  }
}
