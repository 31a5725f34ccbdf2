package io.bordermine.core.result;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores signed values as the first bytes of their zigzag codes, then the second bytes, and so on.
 * Unlike varints, that needs no branch, and the high bytes compress to almost nothing.
 */
public final class BytePlanes {
  private BytePlanes() {}

  /** Returns the planes up to the last one that is not 0, each with a byte for each value. */
  public static byte[][] encodeValues(long[] values) {
    long usedBits = 0;
    for (long value : values) {
      usedBits |= encodeZigzag(value);
    }
    byte[][] planes =
        new byte[Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(usedBits), Byte.SIZE)][];
    Arrays.setAll(planes, plane -> extractPlane(values, plane * Byte.SIZE));
    return planes;
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  private static byte[] extractPlane(long[] values, int shift) {
    byte[] plane = new byte[values.length];
    for (int index = 0; index < values.length; index++) {
      plane[index] = (byte) (encodeZigzag(values[index]) >>> shift);
    }
    return plane;
  }

  /** Reads {@code planeCount} planes of {@code valueCount} bytes from {@code input}. */
  public static long[] decodeValues(ByteBuffer input, int planeCount, int valueCount) {
    long[] values = new long[valueCount];
    byte[] plane = new byte[valueCount];
    for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
      input.get(plane);
      for (int index = 0; index < valueCount; index++) {
        values[index] |= Byte.toUnsignedLong(plane[index]) << shift;
      }
    }
    for (int index = 0; index < valueCount; index++) {
      values[index] = values[index] >>> 1 ^ -(values[index] & 1);
    }
    return values;
  }
}
