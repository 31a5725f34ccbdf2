package io.bordermine.core;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** A frequency threshold: a fraction of the baskets, or an absolute count. */
public sealed interface Threshold {
  /** Returns the smallest count that is frequent among {@code basketCount} baskets. */
  long getMinCount(long basketCount);

  /** Parses a fraction such as {@code 0.0005} or a percentage such as {@code 0.05%}. */
  static MinSupport parseSupport(String text) {
    String number = text.strip();
    boolean percentage = number.endsWith("%");
    try {
      return new MinSupport(
          percentage
              ? new BigDecimal(number.substring(0, number.length() - 1).strip())
                  .scaleByPowerOfTen(-2)
              : new BigDecimal(number));
    } catch (NumberFormatException | ArithmeticException | BordermineException e) {
      throw createSupportError(text);
    }
  }

  private static BordermineException createSupportError(String value) {
    return Validation.createError(
        "minSupport must be a fraction above 0 and at most 1 (such as 0.0005) or a percentage above"
            + " 0% and at most 100% (such as 0.05%), but is '"
            + value
            + "'; use minCount for a number of baskets");
  }

  /** A threshold relative to the basket count, evaluated in exact decimal arithmetic. */
  record MinSupport(BigDecimal fraction) implements Threshold {
    public MinSupport {
      if (fraction.signum() <= 0 || fraction.compareTo(BigDecimal.ONE) > 0) {
        throw createSupportError(fraction.toString());
      }
    }

    @Override
    public long getMinCount(long basketCount) {
      BigDecimal product = fraction.multiply(BigDecimal.valueOf(basketCount));
      // Comparing first avoids rescaling a value such as 1e-999999999.
      return product.compareTo(BigDecimal.ONE) <= 0
          ? 1
          : product.setScale(0, RoundingMode.CEILING).longValueExact();
    }
  }

  /** An absolute threshold. */
  record MinCount(long count) implements Threshold {
    public MinCount {
      if (count < 1) {
        throw Validation.createError(
            "minCount must be a number of baskets of at least 1, but is " + count);
      }
    }

    @Override
    public long getMinCount(long basketCount) {
      return count;
    }
  }
}
