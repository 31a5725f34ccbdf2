package io.bordermine.site.border.counters;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of non-negative ints in 1, 2 or 4 bytes each. It widens on demand, and copies
 * share their memory until one of them changes.
 */
final class PackedInts {
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final int OBJECT_OVERHEAD_BYTES = 40;

  private byte[] bytes;

  /** The number of instances that may read {@link #bytes}; null if this is the only one. */
  private @Nullable AtomicInteger ownerCount;

  /** The base-2 logarithm of the bytes per element. */
  private int shift;

  /** Creates {@code size} zeros, wide enough for {@code maxValue}. */
  PackedInts(int size, int maxValue) {
    shift = computeShift(maxValue);
    bytes = new byte[Math.multiplyExact(size, 1 << shift)];
  }

  private PackedInts(byte[] bytes, int shift) {
    this.bytes = bytes;
    this.shift = shift;
  }

  private static int computeShift(int value) {
    return value <= 0xff ? 0 : value <= 0xffff ? 1 : 2;
  }

  int size() {
    return bytes.length >> shift;
  }

  /** Returns the largest value that fits without widening. */
  int getMaxValue() {
    return shift == 2 ? Integer.MAX_VALUE : (1 << (8 << shift)) - 1;
  }

  int get(int index) {
    return switch (shift) {
      case 0 -> bytes[index] & 0xff;
      case 1 -> (char) CHARS.get(bytes, index << 1);
      default -> (int) INTS.get(bytes, index << 2);
    };
  }

  /** Fills {@code target}, which has this size. */
  void readAll(int[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] = get(index);
    }
  }

  void set(int index, int value) {
    if (value < 0) {
      throw new IllegalStateException("element %d would be %d".formatted(index, value));
    }
    if (value > getMaxValue()) {
      widen(value);
    } else if (ownerCount != null && ownerCount.get() > 1) {
      bytes = bytes.clone();
    }
    if (ownerCount != null) {
      ownerCount.decrementAndGet();
      ownerCount = null;
    }
    switch (shift) {
      case 0 -> bytes[index] = (byte) value;
      case 1 -> CHARS.set(bytes, index << 1, (char) value);
      default -> INTS.set(bytes, index << 2, value);
    }
  }

  /**
   * Stores the low halves of a range of {@code values} from {@code targetStart} on. They must fit,
   * and this instance must have no copy.
   */
  void setRange(int targetStart, long[] values, int start, int end) {
    int distance = targetStart - start;
    switch (shift) {
      case 0 -> {
        for (int index = start; index < end; index++) {
          bytes[index + distance] = (byte) values[index];
        }
      }
      case 1 -> {
        for (int index = start; index < end; index++) {
          CHARS.set(bytes, (index + distance) << 1, (char) values[index]);
        }
      }
      default -> {
        for (int index = start; index < end; index++) {
          INTS.set(bytes, (index + distance) << 2, (int) values[index]);
        }
      }
    }
  }

  private void widen(int maxValue) {
    PackedInts wider = new PackedInts(size(), maxValue);
    copyRange(0, wider, 0, size());
    bytes = wider.bytes;
    shift = wider.shift;
  }

  void copyRange(int start, PackedInts target, int targetStart, int length) {
    if (shift == target.shift) {
      System.arraycopy(bytes, start << shift, target.bytes, targetStart << shift, length << shift);
      return;
    }
    for (int index = 0; index < length; index++) {
      target.set(targetStart + index, get(start + index));
    }
  }

  /** Returns the first index of an ascending range with at least {@code value}, or {@code end}. */
  int findLowerBound(int start, int end, int value) {
    int low = start;
    for (int length = end - start; length > 0; length >>= 1) {
      low += ((length + 1) >> 1) & ((get(low + (length >> 1)) - value) >> 31);
    }
    return low;
  }

  /**
   * Returns the first index from {@code start} on with more than {@code threshold}, or {@code end}.
   */
  int findAbove(int start, int end, long threshold) {
    int index = start;
    if (hasWordComparison(threshold)) {
      for (; index < end && index <= bytes.length - Long.BYTES; index += Long.BYTES) {
        long marks = markBytesAbove(index, threshold);
        if (marks != 0) {
          return Math.min(end, index + Long.numberOfTrailingZeros(marks) / Byte.SIZE);
        }
      }
    }
    for (; index < end; index++) {
      if (get(index) > threshold) {
        return index;
      }
    }
    return end;
  }

  int countAbove(long threshold) {
    int count = 0;
    int index = 0;
    if (hasWordComparison(threshold)) {
      for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
        count += Long.bitCount(markBytesAbove(index, threshold));
      }
    }
    for (int size = size(); index < size; index++) {
      count += (int) ((threshold - get(index)) >>> 63);
    }
    return count;
  }

  private boolean hasWordComparison(long threshold) {
    return shift == 0 && threshold >= 0 && threshold <= Byte.MAX_VALUE;
  }

  /** Returns the high bit of each of eight bytes that exceeds {@code threshold}. */
  private long markBytesAbove(int index, long threshold) {
    long word = (long) LONGS.get(bytes, index);
    return (((word & ~HIGH_BITS) + (Byte.MAX_VALUE - threshold) * LOW_BITS) | word) & HIGH_BITS;
  }

  /** Returns false if the ranges differ in their values or their width. */
  boolean hasSameRange(int start, int end, PackedInts other, int otherStart, int otherEnd) {
    return shift == other.shift
        && Arrays.equals(
            bytes,
            start << shift,
            end << shift,
            other.bytes,
            otherStart << shift,
            otherEnd << shift);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
    output.writeByte(shift);
  }

  static PackedInts readFrom(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return new PackedInts(bytes, input.readByte());
  }

  PackedInts copy() {
    if (ownerCount == null) {
      ownerCount = new AtomicInteger(1);
    }
    ownerCount.incrementAndGet();
    PackedInts copy = new PackedInts(bytes, shift);
    copy.ownerCount = ownerCount;
    return copy;
  }

  boolean hasSameBytes(PackedInts other) {
    return shift == other.shift && Arrays.equals(bytes, other.bytes);
  }

  long getByteSize() {
    return (long) OBJECT_OVERHEAD_BYTES + bytes.length;
  }
}
