package io.bordermine.core.analysis;

import java.math.BigDecimal;

/**
 * A measure of an association rule. At a fixed rule count, none increases with the count of either
 * side, which {@link RuleGenerator} relies on.
 */
public enum RuleMeasure {
  SUPPORT,
  CONFIDENCE,
  LIFT,
  LEVERAGE,
  /** Positive infinity at confidence 1, and NaN when every basket has the consequent. */
  CONVICTION;

  /** Returns the measure with a relative error of a few units in the last place. */
  double computeValue(
      long ruleCount, long antecedentCount, long consequentCount, long basketCount) {
    double count = (double) ruleCount;
    double antecedent = (double) antecedentCount;
    double consequent = (double) consequentCount;
    double baskets = (double) basketCount;
    return switch (this) {
      case SUPPORT -> count / baskets;
      case CONFIDENCE -> count / antecedent;
      case LIFT -> count * baskets / (antecedent * consequent);
      case LEVERAGE -> {
        // The products exceed 2^53 and nearly cancel, so their rounding error is added back.
        double expected = antecedent * consequent;
        yield (Math.fma(count, baskets, -expected) - Math.fma(antecedent, consequent, -expected))
            / (baskets * baskets);
      }
      case CONVICTION -> (baskets - consequent) * antecedent / (baskets * (antecedent - count));
    };
  }

  /** Compares a finite measure with {@code minimum} in exact arithmetic. */
  boolean isAtLeast(
      BigDecimal minimum, long count, long antecedent, long consequent, long baskets) {
    BigDecimal numerator =
        switch (this) {
          case SUPPORT, CONFIDENCE, LIFT -> multiplyCounts(count, baskets);
          case LEVERAGE ->
              multiplyCounts(count, baskets).subtract(multiplyCounts(antecedent, consequent));
          case CONVICTION -> multiplyCounts(baskets - consequent, antecedent);
        };
    BigDecimal denominator =
        switch (this) {
          case SUPPORT, LEVERAGE -> multiplyCounts(baskets, baskets);
          case CONFIDENCE -> multiplyCounts(antecedent, baskets);
          case LIFT -> multiplyCounts(antecedent, consequent);
          case CONVICTION -> multiplyCounts(baskets, antecedent - count);
        };
    return numerator.compareTo(minimum.multiply(denominator)) >= 0;
  }

  private static BigDecimal multiplyCounts(long first, long second) {
    return BigDecimal.valueOf(first).multiply(BigDecimal.valueOf(second));
  }
}
