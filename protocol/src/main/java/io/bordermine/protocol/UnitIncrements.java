package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;

/**
 * The small positive values of a sparse vector by plan index, as in a refresh after one commit.
 * Each byte advances the index, which starts at 0, by its value, and then adds 1 unless it is
 * {@link #CONTINUATION}. The values thus need no stream of their own.
 */
public record UnitIncrements(byte[] gaps) {
  public static final int MAX_VALUE = 8;
  private static final int CONTINUATION = 255;
  private static final long EVEN_BYTES = 0x00ff00ff00ff00ffL;

  static boolean canHold(long value) {
    return value > 0 && value <= MAX_VALUE;
  }

  /** Omits the values that it cannot hold. */
  static UnitIncrements of(SparseVector vector) {
    long[] keys = vector.keys();
    long length = keys[keys.length - 1] / CONTINUATION;
    for (long value : vector.values()) {
      length += canHold(value) ? value : 0;
    }
    byte[] gaps = new byte[Math.toIntExact(length)];
    int position = 0;
    long previous = 0;
    for (int offset = 0; offset < keys.length; offset++) {
      if (canHold(vector.values()[offset])) {
        long gap = keys[offset] - previous;
        for (; gap >= CONTINUATION; gap -= CONTINUATION) {
          gaps[position++] = (byte) CONTINUATION;
        }
        gaps[position] = (byte) gap;
        position += (int) vector.values()[offset];
        previous = keys[offset];
      }
    }
    return new UnitIncrements(Arrays.copyOf(gaps, position));
  }

  /** Returns what the unsigned byte {@code gap} adds, without a branch. */
  public static int getIncrement(int gap) {
    return (gap - CONTINUATION) >>> 31;
  }

  public long computeLastIndex() {
    long sum = 0;
    int offset = 0;
    // The compiler does not vectorize a sum of bytes, so this adds eight within a word.
    for (; offset < gaps.length - Long.BYTES; offset += Long.BYTES) {
      long word = BitStream.readWord(gaps, (long) Byte.SIZE * offset);
      long pairSums = (word & EVEN_BYTES) + ((word >>> Byte.SIZE) & EVEN_BYTES);
      sum += (pairSums * 0x0001000100010001L) >>> 48;
    }
    for (; offset < gaps.length; offset++) {
      sum += gaps[offset] & 0xff;
    }
    return sum;
  }

  void visitParts(VectorSink sink) {
    var buffer = new PartBuffer(sink);
    long index = 0;
    long value = 0;
    for (byte signedGap : gaps) {
      int gap = signedGap & 0xff;
      long repeatMask = (gap - 1L) >> 63;
      buffer.addUnlessZero(index, value & ~repeatMask);
      index += gap;
      value = (value & repeatMask) + getIncrement(gap);
    }
    buffer.addUnlessZero(index, value);
    buffer.flushRest();
  }
}
