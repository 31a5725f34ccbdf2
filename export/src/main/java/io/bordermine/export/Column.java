package io.bordermine.export;

import io.bordermine.core.Amounts;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** One named output column. */
sealed interface Column {
  String name();

  /** Lists of strings, in the layout of {@link io.bordermine.core.ItemsetTable}. */
  record ItemLists(String name, String[] labels, int[] offsets, int[] items) implements Column {}

  /** Strings, of which the empty one is null in JSON. */
  record Texts(String name, String[] values) implements Column {}

  record Counts(String name, long[] values) implements Column {}

  /** Exact amounts with the scale of {@link io.bordermine.core.Amounts}. */
  record Decimals(String name, BigDecimal[] values) implements Column {
    /** The digits that 128 bits hold. */
    static final int PRECISION = 38;

    static final int BYTE_COUNT = 16;

    /** Returns the unscaled value in two's complement, the most significant byte first. */
    byte[] encodeValue(int row) {
      byte[] digits = values[row].setScale(Amounts.SCALE).unscaledValue().toByteArray();
      byte[] bytes = new byte[BYTE_COUNT];
      Arrays.fill(bytes, (byte) (digits[0] >> Byte.SIZE));
      System.arraycopy(digits, 0, bytes, BYTE_COUNT - digits.length, digits.length);
      return bytes;
    }

    String formatValue(int row) {
      return Amounts.formatAmount(values[row]);
    }
  }

  /** Values that may be infinite, or NaN where they are undefined. */
  record Ratios(String name, IntToDoubleFunction values) implements Column {}
}
