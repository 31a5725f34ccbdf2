package io.bordermine.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/**
 * Maps the values of a vector, which are not 0, to numbers from 0.
 *
 * @param negativeCount with {@link Mode#NEGATIVES_FIRST}, the numbers that stand for negative
 *     values
 */
record SignCoding(Mode mode, long negativeCount) {
  /** Each positive value then has the bits of the lowest negative one. */
  private static final int MAX_POSITIVE_DIVISOR = 32;

  enum Mode {
    UNSIGNED(0),
    ZIGZAG(1),
    /** From version 6. It saves a bit for each count of an expiry. */
    NEGATIVES_FIRST(2);

    private final int storedCode;

    Mode(int storedCode) {
      this.storedCode = storedCode;
    }
  }

  /** The values will be shifted right by {@code shift}. */
  static SignCoding selectFor(long[] values, int shift, boolean allowsNegativesFirst) {
    long min = 0;
    long negativeCount = 0;
    for (long value : values) {
      min = Math.min(min, value);
      negativeCount += value >>> 63;
    }
    if (min == 0) {
      return new SignCoding(Mode.UNSIGNED, 0);
    }
    return allowsNegativesFirst
            && values.length - negativeCount <= values.length / MAX_POSITIVE_DIVISOR
        ? new SignCoding(Mode.NEGATIVES_FIRST, -(min >> shift))
        : new SignCoding(Mode.ZIGZAG, 0);
  }

  static SignCoding readFrom(CodedInputStream input) throws IOException {
    int code = input.readUInt32();
    for (Mode mode : Mode.values()) {
      if (mode.storedCode == code) {
        return new SignCoding(mode, mode == Mode.NEGATIVES_FIRST ? input.readUInt64() : 0);
      }
    }
    throw new IOException("the sign coding " + code + " is unknown");
  }

  void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(mode.storedCode);
    if (mode == Mode.NEGATIVES_FIRST) {
      output.writeUInt64NoTag(negativeCount);
    }
  }

  long toNumber(long value) {
    if (mode == Mode.ZIGZAG) {
      return CodedOutputStream.encodeZigZag64(value) - 1;
    }
    return mode == Mode.NEGATIVES_FIRST && value < 0 ? ~value : negativeCount + value - 1;
  }

  long toValue(long number) {
    if (mode == Mode.ZIGZAG) {
      return CodedInputStream.decodeZigZag64(number + 1);
    }
    return mode == Mode.NEGATIVES_FIRST && number < negativeCount
        ? ~number
        : number - negativeCount + 1;
  }
}
