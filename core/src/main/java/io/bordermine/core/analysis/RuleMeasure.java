package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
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

  /** Returns the highest value that the bounds permit, which is the value if they are exact. */
  double computeUpperBound(
      long maxCount, long minAntecedent, long minConsequent, CountInterval baskets) {
    long highest = baskets.upperBound();
    if (baskets.computeWidth() == 0 || (this != SUPPORT && this != LEVERAGE)) {
      return computeUpperBound(maxCount, minAntecedent, minConsequent, highest);
    }
    // Leverage rises with the basket count up to this peak, and falls after it.
    double peak =
        this == SUPPORT
            ? maxCount
            : 2.0 * minAntecedent * minConsequent / Math.max(Double.MIN_VALUE, (double) maxCount);
    long below = Math.clamp((long) peak, Math.max(1, baskets.lowerBound()), highest);
    return Math.max(
        computeUpperBound(maxCount, minAntecedent, minConsequent, below),
        computeUpperBound(maxCount, minAntecedent, minConsequent, Math.min(highest, below + 1)));
  }

  private double computeUpperBound(
      long maxCount, long minAntecedent, long minConsequent, long baskets) {
    // A measure is defined only if the sides that it divides by occur.
    long antecedent = Math.max(1, minAntecedent);
    long consequent = this == LIFT ? Math.max(1, minConsequent) : minConsequent;
    return computeValue(
        selectBestCount(maxCount, antecedent, consequent),
        this == LEVERAGE ? minAntecedent : antecedent,
        consequent,
        baskets);
  }

  /** Returns the rule count above which a side must grow too, so that the measure does not. */
  long selectBestCount(long maxCount, long antecedent, long consequent) {
    return switch (this) {
      case SUPPORT, LEVERAGE -> maxCount;
      case CONFIDENCE, CONVICTION -> Math.min(maxCount, antecedent);
      case LIFT -> Math.min(maxCount, Math.min(antecedent, consequent));
    };
  }

  /** Returns the lowest value that the bounds permit, which is the value if they are exact. */
  double computeLowerBound(
      long minCount,
      long maxAntecedent,
      long minConsequent,
      long maxConsequent,
      CountInterval baskets) {
    long highest = baskets.upperBound();
    if (this == CONVICTION && minConsequent == highest) {
      return Double.NaN;
    }
    double value = computeLowerBound(minCount, maxAntecedent, maxConsequent, highest);
    if (baskets.computeWidth() == 0) {
      return value;
    }
    long lowest = Math.max(baskets.lowerBound(), this == CONVICTION ? maxConsequent : 1);
    return Math.min(value, computeLowerBound(minCount, maxAntecedent, maxConsequent, lowest));
  }

  private double computeLowerBound(
      long minCount, long maxAntecedent, long maxConsequent, long baskets) {
    long antecedent = this == CONVICTION ? Math.max(1, maxAntecedent) : maxAntecedent;
    double value = computeValue(minCount, antecedent, maxConsequent, baskets);
    return Double.isNaN(value) ? 0 : value;
  }

  /** Compares a finite measure with {@code limit} in exact arithmetic. */
  int compareExactly(BigDecimal limit, long count, long antecedent, long consequent, long baskets) {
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
    return numerator.compareTo(limit.multiply(denominator));
  }

  private static BigDecimal multiplyCounts(long first, long second) {
    return BigDecimal.valueOf(first).multiply(BigDecimal.valueOf(second));
  }
}
