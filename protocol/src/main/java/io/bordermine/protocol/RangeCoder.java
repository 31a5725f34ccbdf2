package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An adaptive binary arithmetic coder. Both directions have one interface, so that a model is
 * written once. A bit is 0 or 1, because a branch on it would be unpredictable.
 */
abstract sealed class RangeCoder {
  private static final int RANGE_BITS = 48;
  private static final long MIN_RANGE = 1L << (RANGE_BITS - Character.SIZE);

  /** A bit has at least the weight 2^-6 in the probability of its context. */
  private static final int MAX_SHIFT = 6;

  private static final int MAX_BIT_COUNT = (1 << MAX_SHIFT) - 2;

  /** By context: the probability of a 1 in the upper 16 bits, and the number of bits so far. */
  private final int[] states;

  long range = 1L << RANGE_BITS;

  RangeCoder(int contextCount) {
    states = new int[contextCount];
    Arrays.fill(states, 1 << 31);
  }

  /** An encoder writes {@code bit} and returns it. A decoder ignores it, and returns the next. */
  final int codeBit(int context, int bit) {
    int probability = states[context] >>> Character.SIZE;
    int bitCount = states[context] & 0xff;
    int coded = narrowRange((range >>> Character.SIZE) * probability, bit);
    // The mean of all bits at first, and then a moving average. It stays within [1, 65535].
    int shift = BitStream.getBitLength(bitCount + 2L) - 1;
    probability += (((-coded & 0xfffe) + 1) - probability) >> shift;
    states[context] = probability << Character.SIZE | Math.min(bitCount + 1, MAX_BIT_COUNT);
    if (range < MIN_RANGE) {
      range <<= Character.SIZE;
      shiftDigit();
    }
    return coded;
  }

  /** Selects the part of the range below {@code bound} for a 1, and the rest for a 0. */
  abstract int narrowRange(long bound, int bit);

  abstract void shiftDigit();

  static final class Encoder extends RangeCoder {
    private char[] digits = new char[256];
    private int length;
    private long low;

    Encoder(int contextCount) {
      super(contextCount);
    }

    @Override
    int narrowRange(long bound, int bit) {
      long zeroMask = bit - 1L;
      low += bound & zeroMask;
      range = bound + ((range - 2 * bound) & zeroMask);
      return bit;
    }

    @Override
    void shiftDigit() {
      boolean carries = low >>> RANGE_BITS != 0;
      for (int index = length - 1; carries; index--) {
        carries = ++digits[index] == 0;
      }
      if (length == digits.length) {
        digits = Arrays.copyOf(digits, 2 * length);
      }
      digits[length++] = (char) (low >>> (RANGE_BITS - Character.SIZE));
      low = (low & (MIN_RANGE - 1)) << Character.SIZE;
    }

    ByteString finishBytes() {
      for (int digit = 0; digit < RANGE_BITS / Character.SIZE; digit++) {
        shiftDigit();
      }
      ByteBuffer bytes = ByteBuffer.allocate(Character.BYTES * length);
      bytes.asCharBuffer().put(digits, 0, length);
      return ByteString.copyFrom(bytes);
    }
  }

  /** Throws {@link java.nio.BufferUnderflowException} beyond the end of its bytes. */
  static final class Decoder extends RangeCoder {
    private final ByteBuffer bytes;

    /** The encoded number minus the start of the range. */
    private long offset;

    Decoder(int contextCount, ByteString encoded) {
      super(contextCount);
      bytes = encoded.asReadOnlyByteBuffer();
      for (int digit = 0; digit < RANGE_BITS / Character.SIZE; digit++) {
        shiftDigit();
      }
    }

    @Override
    int narrowRange(long bound, int bit) {
      long zeroMask = ~((offset - bound) >> 63);
      offset -= bound & zeroMask;
      range = bound + ((range - 2 * bound) & zeroMask);
      return (int) zeroMask + 1;
    }

    @Override
    void shiftDigit() {
      offset = offset << Character.SIZE | bytes.getChar();
    }

    boolean hasRemainingBytes() {
      return bytes.hasRemaining();
    }
  }
}
