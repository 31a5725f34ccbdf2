package io.bordermine.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.bordermine.core.plan.SparseVector;
import java.io.IOException;

/**
 * The encoding of a vector by plan index in which most values are small and negative, as in the
 * forecast of an expiry. It has a byte for each index, so adding it to an array needs no branch.
 *
 * @param decrements by index, the negated value, or 0 if that is outside [0, 255]
 * @param outliers the other values
 */
public record DenseDecrements(byte[] decrements, SparseVector outliers) {
  /** A sparse encoding starts with its number of elements, which is never 0. */
  private static final byte TAG = 0;

  private static final int MAX_LENGTH = 1 << 27;

  /** The bytes have almost no repetitions, so the fastest level with Huffman coding suffices. */
  private static final int COMPRESSION_LEVEL = 1;

  /** Returns an encoding of {@code vector} that {@link VectorCodec#decode} also reads. */
  public static ByteString encode(SparseVector vector) {
    if (vector.size() == 0) {
      return ByteString.EMPTY;
    }
    byte[] decrements = new byte[Math.toIntExact(vector.keys()[vector.size() - 1] + 1)];
    SparseVector outliers =
        vector.mapValues((index, value) -> {
          boolean fits = value < 0 && value >= -255;
          decrements[(int) index] = (byte) (fits ? -value : 0);
          return fits ? 0 : value;
        });
    return VectorCodec.writeBytes(output -> {
      output.writeRawByte(TAG);
      output.writeUInt32NoTag(decrements.length);
      output.writeByteArrayNoTag(Zstd.compress(decrements, COMPRESSION_LEVEL));
      output.writeBytesNoTag(VectorCodec.encode(outliers));
    });
  }

  public static boolean isEncodingOf(ByteString bytes) {
    return !bytes.isEmpty() && bytes.byteAt(0) == TAG;
  }

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException} if they are malformed. */
  public static DenseDecrements decode(ByteString bytes) {
    return VectorCodec.readBytes(
        bytes,
        input -> {
          input.skipRawBytes(1);
          int length = input.readUInt32();
          if (length <= 0 || length > MAX_LENGTH) {
            throw new IOException("length " + length + " is outside [1, " + MAX_LENGTH + "]");
          }
          byte[] decrements = new byte[length];
          try {
            if (Zstd.decompress(decrements, input.readByteArray()) != length) {
              throw new IOException("the frame does not have " + length + " bytes");
            }
          } catch (ZstdException e) {
            throw new IOException(e);
          }
          return new DenseDecrements(decrements, VectorCodec.decodeSparse(input.readBytes()));
        });
  }

  SparseVector toVector() {
    long[] values = new long[decrements.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = -(decrements[index] & 0xff);
    }
    return SparseVector.fromDense(values, 0).add(outliers);
  }
}
