package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** Entropy-codes sparse vectors. The empty vector takes no bytes. */
public final class VectorCodec {
  /** In the stream of key gaps, which are positive: the upper 32 bits of the key advance. */
  private static final int NEXT_ROW = 0;

  private VectorCodec() {}

  public static ByteString encode(SparseVector vector) {
    if (vector.size() == 0) {
      return ByteString.EMPTY;
    }
    return writeBytes(output -> {
      long usedBits = Arrays.stream(vector.values()).reduce(0, (bits, value) -> bits | value);
      boolean signed = usedBits < 0;
      // Excesses are multiples of a power of two.
      int shift = Long.numberOfTrailingZeros(usedBits);
      long[] numbers = new long[vector.size()];
      for (int index = 0; index < numbers.length; index++) {
        long value = vector.values()[index] >> shift;
        numbers[index] = (signed ? CodedOutputStream.encodeZigZag64(value) : value) - 1;
      }
      writeKeys(vector.keys(), output);
      output.writeBoolNoTag(signed);
      output.writeUInt32NoTag(shift);
      NumberStream.writeNumbers(numbers, output);
    });
  }

  /** Decodes a vector, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static SparseVector decode(ByteString bytes) {
    return DenseDecrements.isEncodingOf(bytes)
        ? DenseDecrements.decode(bytes).toVector()
        : decodeSparse(bytes);
  }

  static SparseVector decodeSparse(ByteString bytes) {
    if (bytes.isEmpty()) {
      return SparseVector.EMPTY;
    }
    return readBytes(
        bytes,
        input -> {
          long[] keys = readKeys(input);
          boolean signed = input.readBool();
          int shift = input.readUInt32();
          long[] values = NumberStream.readNumbers(input);
          if (values.length != keys.length) {
            throw new IOException(values.length + " values for " + keys.length + " keys");
          }
          for (int index = 0; index < values.length; index++) {
            long number = values[index] + 1;
            values[index] = (signed ? CodedInputStream.decodeZigZag64(number) : number) << shift;
          }
          return new SparseVector(keys, values);
        });
  }

  static void writeKeys(long[] keys, CodedOutputStream output) throws IOException {
    long[] gaps = new long[keys.length];
    LongArrayList rowGaps = new LongArrayList();
    LongArrayList firstColumns = new LongArrayList();
    long previous = -1;
    for (int index = 0; index < keys.length; previous = keys[index++]) {
      long rowGap = (keys[index] >>> 32) - (Math.max(0, previous) >>> 32);
      gaps[index] = rowGap == 0 ? keys[index] - previous : NEXT_ROW;
      if (rowGap != 0) {
        rowGaps.add(rowGap - 1);
        firstColumns.add(Integer.toUnsignedLong((int) keys[index]));
      }
    }
    NumberStream.writeNumbers(gaps, output);
    output.writeBoolNoTag(!rowGaps.isEmpty());
    if (!rowGaps.isEmpty()) {
      NumberStream.writeNumbers(rowGaps.toLongArray(), output);
      NumberStream.writeNumbers(firstColumns.toLongArray(), output);
    }
  }

  static long[] readKeys(CodedInputStream input) throws IOException {
    long[] keys = NumberStream.readNumbers(input);
    long[] firstKeys = input.readBool() ? readFirstKeys(input) : new long[1];
    long previous = -1;
    for (int index = 0, row = 0; index < keys.length; previous = keys[index++]) {
      // A branch on NEXT_ROW would be unpredictable.
      long rowMask = (keys[index] - 1) >> 63;
      keys[index] += (firstKeys[row] & rowMask) | (previous & ~rowMask);
      row -= (int) rowMask;
      if (keys[index] <= previous) {
        throw new IOException("key " + index + " does not ascend");
      }
    }
    return keys;
  }

  /** Returns the first key of each row after row 0, and one element of padding. */
  private static long[] readFirstKeys(CodedInputStream input) throws IOException {
    long[] rowGaps = NumberStream.readNumbers(input);
    long[] keys = Arrays.copyOf(NumberStream.readNumbers(input), rowGaps.length + 1);
    long row = 0;
    for (int index = 0; index < rowGaps.length; index++) {
      row += rowGaps[index] + 1;
      keys[index] += row << 32;
    }
    return keys;
  }

  static ByteString writeBytes(Encoder encoder) {
    try {
      ByteString.Output bytes = ByteString.newOutput();
      CodedOutputStream output = CodedOutputStream.newInstance(bytes);
      encoder.writeTo(output);
      output.flush();
      return bytes.toByteString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T readBytes(ByteString bytes, Decoder<T> decoder) {
    try {
      return decoder.readFrom(bytes.newCodedInput());
    } catch (IOException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("malformed encoding of " + bytes.size() + " bytes", e);
    }
  }

  interface Encoder {
    void writeTo(CodedOutputStream output) throws IOException;
  }

  interface Decoder<T> {
    T readFrom(CodedInputStream input) throws IOException;
  }
}
