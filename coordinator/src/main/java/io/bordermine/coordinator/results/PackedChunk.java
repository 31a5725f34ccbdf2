package io.bordermine.coordinator.results;

import com.github.luben.zstd.Zstd;
import io.bordermine.core.result.BytePlanes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Signed values for some of {@link #LENGTH} consecutive plan indexes. It is encoded as a bitmap,
 * and {@link BytePlanes} for each column.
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
    byte[][] planes = BytePlanes.encodeValues(values);
    output.write(planes.length);
    Arrays.stream(planes).forEach(output::writeBytes);
  }

  static PackedChunk decodeChunk(byte[] block) {
    ByteBuffer input = ByteBuffer.wrap(Zstd.decompress(block));
    int start = input.getInt();
    byte[] bitmap = new byte[BITMAP_BYTES];
    input.get(bitmap);
    int[] indexes = BitSet.valueOf(bitmap).stream().map(offset -> start + offset).toArray();
    long[][] columns = new long[input.get()][];
    Arrays.setAll(columns, _ -> BytePlanes.decodeValues(input, input.get(), indexes.length));
    return new PackedChunk(indexes, columns);
  }
}
