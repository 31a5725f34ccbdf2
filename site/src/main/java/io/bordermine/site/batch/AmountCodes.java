package io.bordermine.site.batch;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.Amounts;

/**
 * The amounts of a batch as small integers: 0 for none, or else 1 plus the zigzag code of a
 * multiple of {@code unit}.
 *
 * @param unit the largest power of ten that divides all amounts
 * @param upperHalves empty if all are 0
 */
record AmountCodes(long unit, int[] lowerHalves, int[] upperHalves) {
  private static final long MAX_UNIT = 1_000_000_000;

  static AmountCodes encodeAmounts(long[] amounts) {
    long unit = MAX_UNIT;
    for (long amount : amounts) {
      while (amount != Amounts.NONE && amount % unit != 0) {
        unit /= 10;
      }
    }
    int[] lower = new int[amounts.length];
    int[] upper = new int[amounts.length];
    int upperBits = 0;
    for (int index = 0; index < amounts.length; index++) {
      long code =
          amounts[index] == Amounts.NONE
              ? 0
              : CodedOutputStream.encodeZigZag64(amounts[index] / unit) + 1;
      lower[index] = (int) code;
      upper[index] = (int) (code >>> Integer.SIZE);
      upperBits |= upper[index];
    }
    return new AmountCodes(unit, lower, upperBits == 0 ? new int[0] : upper);
  }

  long[] decodeAmounts() {
    long[] amounts = new long[lowerHalves.length];
    for (int index = 0; index < amounts.length; index++) {
      long code =
          Integer.toUnsignedLong(lowerHalves[index])
              | (upperHalves.length == 0 ? 0 : (long) upperHalves[index] << Integer.SIZE);
      amounts[index] = code == 0 ? Amounts.NONE : CodedInputStream.decodeZigZag64(code - 1) * unit;
    }
    return amounts;
  }
}
