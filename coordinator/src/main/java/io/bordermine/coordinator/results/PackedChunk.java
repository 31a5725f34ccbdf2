package io.bordermine.coordinator.results;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Signed values for some of {@link #LENGTH} consecutive plan indexes. It is encoded as a bitmap,
 * and for each column as the first bytes of all values, then the second bytes, and so on. Unlike
 * varints, that needs no branch, and the high bytes compress to almost nothing.
 *
 * @param indexes ascending and not empty
 */
record PackedChunk(int[] indexes, long[][] columns) {
  static final int LENGTH = 1 << 16;

  private static final int BITMAP_BYTES = LENGTH / Byte.SIZE;

  byte[] encodeChunk() {
    int start = indexes[0] / LENGTH * LENGTH;
    byte[] bitmap = new byte[BITMAP_BYTES];
    for (int index : indexes) {
      bitmap[(index - start) >>> 3] |= (byte) (1 << (index & 7));
    }
    var output = new ByteArrayOutputStream(BITMAP_BYTES + 3 * indexes.length);
    output.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(start).array());
    output.writeBytes(bitmap);
    output.write(columns.length);
    for (long[] column : columns) {
      writeColumn(column, output);
    }
    return Zstd.compress(output.toByteArray(), 1);
  }

  private static void writeColumn(long[] values, ByteArrayOutputStream output) {
    long usedBits = 0;
    for (long value : values) {
      usedBits |= CodedOutputStream.encodeZigZag64(value);
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(usedBits), Byte.SIZE);
    output.write(width);
    byte[] plane = new byte[values.length];
    for (int shift = 0; shift < width * Byte.SIZE; shift += Byte.SIZE) {
      for (int row = 0; row < values.length; row++) {
        plane[row] = (byte) (CodedOutputStream.encodeZigZag64(values[row]) >>> shift);
      }
      output.writeBytes(plane);
    }
  }

  static PackedChunk decodeChunk(byte[] block) {
    ByteBuffer input = ByteBuffer.wrap(Zstd.decompress(block));
    int start = input.getInt();
    byte[] bitmap = new byte[BITMAP_BYTES];
    input.get(bitmap);
    int[] indexes = BitSet.valueOf(bitmap).stream().map(offset -> start + offset).toArray();
    long[][] columns = new long[input.get()][indexes.length];
    for (long[] values : columns) {
      for (int shift = 0, width = input.get(); shift < width * Byte.SIZE; shift += Byte.SIZE) {
        for (int row = 0; row < values.length; row++) {
          values[row] |= Byte.toUnsignedLong(input.get()) << shift;
        }
      }
      Arrays.setAll(values, row -> CodedInputStream.decodeZigZag64(values[row]));
    }
    return new PackedChunk(indexes, columns);
  }
}
