package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.SparseVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The encoding of a vector by plan index in which most values are small and negative, as in the
 * forecast of an expiry. It has four bits for each index, so adding it to an array needs no branch.
 *
 * @param nibbles the negated values, or 0 for one outside [0, 15]. Each {@link #BLOCK_WORDS} words
 *     have four times as many values, the first quarter in their lowest bits.
 * @param outliers the other values, encoded by {@link VectorCodec}
 */
public record DenseDecrements(ShortBuffer nibbles, ByteString outliers) {
  public static final int BLOCK_WORDS = 1024;
  public static final int BLOCK_SIZE = 4 * BLOCK_WORDS;
  public static final int MAX_DECREMENT = 15;

  /** Decompressing takes as long as adding, which a smaller saving of the log does not repay. */
  private static final double MAX_COMPRESSED_RATIO = 0.75;

  /** Returns an encoding of {@code vector} that {@link VectorCodec#decode} also reads. */
  public static ByteString encode(SparseVector vector) {
    if (vector.size() == 0) {
      return ByteString.EMPTY;
    }
    int blockCount = Math.toIntExact(vector.keys()[vector.size() - 1] / BLOCK_SIZE + 1);
    short[] words = new short[blockCount * BLOCK_WORDS];
    SparseVector outliers =
        vector.mapValues((index, value) -> {
          boolean fits = value < 0 && value >= -MAX_DECREMENT;
          words[getOffset((int) index)] |= (short) ((fits ? -value : 0) << getShift((int) index));
          return fits ? 0 : value;
        });
    byte[] nibbles = new byte[Short.BYTES * words.length];
    viewWords(ByteBuffer.wrap(nibbles)).put(words);
    return VectorCodec.writeBytes(output -> {
      VectorFormat.NIBBLES.writePrefix(output);
      ByteFrames.writeBytes(nibbles, nibbles.length, MAX_COMPRESSED_RATIO, output);
      output.writeBytesNoTag(VectorCodec.encodeSparse(outliers, VectorCodec.Goal.SPEED));
    });
  }

  private static ShortBuffer viewWords(ByteBuffer bytes) {
    return bytes.order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
  }

  private static int getOffset(int index) {
    return index / BLOCK_SIZE * BLOCK_WORDS + index % BLOCK_WORDS;
  }

  private static int getShift(int index) {
    return index / BLOCK_WORDS % 4 * 4;
  }

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException} if they are malformed. */
  public static DenseDecrements decode(ByteString bytes) {
    return VectorCodec.readBytes(
        bytes,
        input -> {
          VectorFormat.NIBBLES.skipPrefix(input);
          return new DenseDecrements(viewWords(ByteFrames.readBytes(input)), input.readBytes());
        });
  }

  /** Returns the number of indexes, which may exceed the plan's by less than a block. */
  public int getLength() {
    return nibbles.limit() / BLOCK_WORDS * BLOCK_SIZE;
  }

  SparseVector toVector() {
    long[] values = new long[getLength()];
    visitNibbles(part -> part.addTo(values));
    return SparseVector.fromDense(values, 0).add(VectorCodec.decodeSparse(outliers));
  }

  void visitNibbles(Consumer<SparseVector> consumer) {
    short[] words = new short[BLOCK_WORDS];
    long[] keys = new long[BLOCK_WORDS];
    long[] values = new long[BLOCK_WORDS];
    for (int start = 0; start < getLength(); start += BLOCK_WORDS) {
      nibbles.get(getOffset(start), words);
      int shift = getShift(start);
      int size = 0;
      for (int offset = 0; offset < BLOCK_WORDS; offset++) {
        int value = -(words[offset] >> shift & MAX_DECREMENT);
        keys[size] = (long) start + offset;
        values[size] = value;
        size += value >>> 31;
      }
      if (size > 0) {
        consumer.accept(new SparseVector(Arrays.copyOf(keys, size), Arrays.copyOf(values, size)));
      }
    }
  }

  static SparseVector decodeEarlierFormat(ByteString bytes) {
    return VectorCodec.readBytes(
        bytes,
        input -> {
          VectorFormat.BYTES.skipPrefix(input);
          ByteBuffer decrements = ByteFrames.readBytes(input);
          long[] values = new long[decrements.remaining()];
          for (int index = 0; index < values.length; index++) {
            values[index] = -(decrements.get() & 0xff);
          }
          return SparseVector.fromDense(values, 0).add(VectorCodec.decodeSparse(input.readBytes()));
        });
  }
}
