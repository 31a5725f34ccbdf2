package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A little-endian sequence of bit fields. */
final class BitStream {
  static final int MAX_FIELD_BITS = 55;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private BitStream() {}

  static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  static final class Writer {
    private byte[] bytes = new byte[64];
    private long bitCount;
    private long pendingBits;

    /** Appends the low {@code width} bits of {@code value}. */
    void writeBits(long value, int width) {
      int byteOffset = (int) (bitCount >>> 3);
      if (byteOffset + Long.BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length);
      }
      pendingBits |= (value & ((1L << width) - 1)) << (bitCount & 7);
      writeWord(bytes, bitCount, pendingBits);
      pendingBits >>>= ((bitCount & 7) + width) & ~7;
      bitCount += width;
    }

    /** Appends a non-negative {@code value} in the exponential Golomb code. */
    void writeGolomb(int value) {
      int width = getBitLength(value + 1L) - 1;
      writeBits(1L << width, width + 1);
      writeBits(value + 1L, width);
    }

    byte[] toByteArray() {
      return Arrays.copyOf(bytes, (int) ((bitCount + 7) >>> 3));
    }
  }

  /** Stores {@code word} at the byte that contains {@code bitOffset}. */
  static void writeWord(byte[] paddedBytes, long bitOffset, long word) {
    WORDS.set(paddedBytes, (int) (bitOffset >>> 3), word);
  }

  /** Returns at least 57 bits from {@code bitOffset} on. */
  static long readWord(byte[] paddedBytes, long bitOffset) {
    return (long) WORDS.get(paddedBytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
  }

  static final class Reader {
    final byte[] bytes;
    long bitOffset;

    Reader(ByteString unpadded) {
      bytes = new byte[unpadded.size() + Long.BYTES];
      unpadded.copyTo(bytes, 0);
    }

    long readBits(int width) {
      long word = readWord(bytes, bitOffset);
      bitOffset += width;
      return word & ((1L << width) - 1);
    }

    int readGolomb() {
      int width = 0;
      while (readBits(1) == 0) {
        width++;
      }
      return (1 << width) + (int) readBits(width) - 1;
    }
  }
}
