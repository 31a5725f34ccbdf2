package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.plan.SparseVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;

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
      NumberStream.Writer values = new NumberStream.Writer(vector.size());
      for (long value : vector.values()) {
        values.add(
            (signed ? CodedOutputStream.encodeZigZag64(value >> shift) : value >> shift) - 1);
      }
      writeKeys(vector.keys(), output);
      output.writeBoolNoTag(signed);
      output.writeUInt32NoTag(shift);
      values.writeTo(output);
    });
  }

  /** Decodes a vector, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static SparseVector decode(ByteString bytes) {
    if (bytes.isEmpty()) {
      return SparseVector.EMPTY;
    }
    return readBytes(
        bytes,
        input -> {
          long[] keys = readKeys(input);
          boolean signed = input.readBool();
          int shift = input.readUInt32();
          NumberStream.Reader numbers = new NumberStream.Reader(input);
          long[] values = new long[keys.length];
          for (int index = 0; index < values.length; index++) {
            long number = numbers.readNumber() + 1;
            values[index] = (signed ? CodedInputStream.decodeZigZag64(number) : number) << shift;
          }
          return new SparseVector(keys, values);
        });
  }

  static void writeKeys(long[] keys, CodedOutputStream output) throws IOException {
    NumberStream.Writer gaps = new NumberStream.Writer(keys.length);
    long row = 0;
    long previous = -1;
    for (long key : keys) {
      if (key >>> 32 != row) {
        gaps.add(NEXT_ROW);
        gaps.add((key >>> 32) - row - 1);
        row = key >>> 32;
        previous = (row << 32) - 1;
      }
      gaps.add(key - previous);
      previous = key;
    }
    output.writeUInt32NoTag(keys.length);
    gaps.writeTo(output);
  }

  static long[] readKeys(CodedInputStream input) throws IOException {
    int keyCount = input.readUInt32();
    NumberStream.Reader gaps = new NumberStream.Reader(input);
    long[] keys = new long[Objects.checkIndex(keyCount, gaps.size() + 1)];
    long row = 0;
    long key = -1;
    for (int index = 0; index < keyCount; index++) {
      long previous = key;
      long gap = gaps.readNumber();
      if (gap == NEXT_ROW) {
        row += gaps.readNumber() + 1;
        key = (row << 32) - 1;
        gap = gaps.readNumber();
      }
      key += gap;
      if (key <= previous) {
        throw new IOException("key " + index + " does not ascend");
      }
      keys[index] = key;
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
