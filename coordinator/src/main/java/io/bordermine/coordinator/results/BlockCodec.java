package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Packs a block of rows column by column, each with the fewest bytes that fit all its values. */
final class BlockCodec {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_HEADER_BYTES = 64;

  private final byte[] bytes;
  private int position;

  private BlockCodec(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Encodes a table of at least one row, without its item names. */
  static byte[] encodeBlock(ItemsetTable table) {
    int rowCount = table.getRowCount();
    int itemCount = table.offsets()[rowCount];
    long[] counts = table.counts();
    ItemsetTable.Bounds bounds = table.getIntervals();
    var codec =
        new BlockCodec(
            new byte
                [MAX_HEADER_BYTES
                    + Integer.BYTES * (rowCount + itemCount)
                    + Long.BYTES * rowCount * (table.bounds() == null ? 1 : 3)]);
    codec.writeLongs(new long[] {rowCount, counts[0]});
    int[] lengths = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      lengths[row] = table.offsets()[row + 1] - table.offsets()[row];
    }
    codec.writeInts(lengths, rowCount);
    codec.writeInts(table.items(), itemCount);
    long[] differences = new long[rowCount];
    for (int row = 1; row < rowCount; row++) {
      differences[row] = counts[row - 1] - counts[row];
    }
    codec.writeLongs(differences);
    if (table.bounds() != null) {
      codec.writeLongs(subtractValues(counts, bounds.lower(), differences));
      codec.writeLongs(subtractValues(bounds.upper(), counts, differences));
    }
    // The padding lets the decoder read the last value as a whole word.
    return Arrays.copyOf(codec.bytes, codec.position + Long.BYTES);
  }

  static int readRowCount(byte[] bytes) {
    return (int) new BlockCodec(bytes).readLongs(2)[0];
  }

  /** The table has bounds only if the encoded one had them and {@code withBounds} is set. */
  static ItemsetTable decodeBlock(byte[] bytes, String[] itemNames, boolean withBounds) {
    var codec = new BlockCodec(bytes);
    long[] header = codec.readLongs(2);
    int rowCount = (int) header[0];
    int[] lengths = codec.readInts(rowCount);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = offsets[row] + lengths[row];
    }
    int[] items = codec.readInts(offsets[rowCount]);
    long[] counts = codec.readLongs(rowCount);
    long count = header[1];
    for (int row = 0; row < rowCount; row++) {
      count -= counts[row];
      counts[row] = count;
    }
    if (!withBounds || codec.position + Long.BYTES == bytes.length) {
      return new ItemsetTable(itemNames, offsets, items, counts, null);
    }
    long[] lower = codec.readLongs(rowCount);
    long[] upper = codec.readLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      lower[row] = counts[row] - lower[row];
      upper[row] += counts[row];
    }
    return new ItemsetTable(
        itemNames, offsets, items, counts, new ItemsetTable.Bounds(lower, upper));
  }

  private static long[] subtractValues(long[] minuends, long[] subtrahends, long[] output) {
    for (int row = 0; row < output.length; row++) {
      output[row] = minuends[row] - subtrahends[row];
    }
    return output;
  }

  private int writeWidth(long usedBits) {
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(usedBits), Byte.SIZE);
    bytes[position++] = (byte) width;
    return width;
  }

  private void writeLongs(long[] values) {
    long usedBits = 0;
    for (long value : values) {
      usedBits |= value;
    }
    int width = writeWidth(usedBits);
    for (long value : values) {
      writeValue(value, width);
    }
  }

  private void writeInts(int[] values, int count) {
    int usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= values[index];
    }
    int width = writeWidth(usedBits);
    for (int index = 0; index < count; index++) {
      writeValue(values[index], width);
    }
  }

  private void writeValue(long value, int width) {
    WORDS.set(bytes, position, value);
    position += width;
  }

  private long[] readLongs(int count) {
    int width = bytes[position++];
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = readValue(width);
    }
    return values;
  }

  private int[] readInts(int count) {
    int width = bytes[position++];
    int[] values = new int[count];
    for (int index = 0; index < count; index++) {
      values[index] = (int) readValue(width);
    }
    return values;
  }

  private long readValue(int width) {
    long word = (long) WORDS.get(bytes, position);
    position += width;
    return width == Long.BYTES ? word : word & ((1L << (Byte.SIZE * width)) - 1);
  }
}
