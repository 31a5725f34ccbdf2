package io.bordermine.core;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * Amounts of money as exact numbers of millionths. No error quotes an amount, which is basket data.
 */
public final class Amounts {
  public static final int SCALE = 6;

  /** Stands for each amount of a basket that has none. */
  public static final long NONE = Long.MIN_VALUE;

  private static final int MAX_INTEGER_DIGITS = 12;
  private static final long LIMIT = BigDecimal.TEN.pow(MAX_INTEGER_DIGITS + SCALE).longValueExact();

  /** Any decimal number of so many digits survives a conversion to a double. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15);

  private Amounts() {}

  /** Takes {@code 0.30000000000000004} for the double that stands for 0.3. */
  public static long toMillionths(BigDecimal amount) {
    BigDecimal exact = amount.stripTrailingZeros();
    if (exact.scale() > SCALE) {
      exact = exact.round(DOUBLE_DIGITS).stripTrailingZeros();
    }
    Validation.checkArgument(
        exact.scale() <= SCALE, "a value has more than " + SCALE + " decimals; round it");
    if ((long) exact.precision() - exact.scale() > MAX_INTEGER_DIGITS) {
      throw createLimitError();
    }
    return exact.movePointRight(SCALE).longValueExact();
  }

  /**
   * Returns {@code magnitudeSum} plus the magnitude of {@code amount}, within the limit of one
   * basket.
   */
  public static long addMagnitude(long magnitudeSum, long amount) {
    long sum = magnitudeSum + Math.abs(amount);
    if (sum >= LIMIT) {
      throw createLimitError();
    }
    return sum;
  }

  /** Returns a JSON number without trailing zeros. */
  public static String formatAmount(BigDecimal amount) {
    return amount.stripTrailingZeros().toPlainString();
  }

  public static String formatAmount(long millionths) {
    return formatAmount(BigDecimal.valueOf(millionths, SCALE));
  }

  private static BordermineException createLimitError() {
    return Validation.createError(
        "the values of a basket, without their signs, must add up to less than 1e"
            + MAX_INTEGER_DIGITS);
  }
}
