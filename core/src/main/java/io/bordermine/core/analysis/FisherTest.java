package io.bordermine.core.analysis;

import io.bordermine.core.Validation;
import java.math.BigDecimal;
import org.apache.commons.statistics.distribution.BetaDistribution;
import org.apache.commons.statistics.distribution.HypergeometricDistribution;
import org.jspecify.annotations.Nullable;

/**
 * Fisher's exact test of how many of {@code total} baskets are in both of two sets, whose sizes are
 * {@code first} and {@code second}.
 *
 * <p>Commons Statistics gives the probability of one count, and the tail follows from the ratio of
 * consecutive terms. Its own {@code FisherExactTest} takes only 32-bit counts, and evaluates every
 * term of a tail anew; see journal/decisions/p-values.md.
 */
record FisherTest(long first, long second, long total) {
  /** Probabilities that differ by less are equal, and differ only by rounding. */
  private static final double TIE_TOLERANCE = 1e-9;

  FisherTest {
    // The bounds of separate intervals need not agree.
    total = Math.max(total, Math.max(first, second));
  }

  /** Returns the value of the parameter {@code maxPValue}, which is 1 if absent. */
  static double checkMaxPValue(@Nullable BigDecimal maxPValue) {
    double value = maxPValue == null ? 1 : maxPValue.doubleValue();
    Validation.checkArgument(
        value >= 0 && value <= 1,
        "maxPValue must be a fraction from 0 to 1 (such as 0.01), but is " + maxPValue);
    return value;
  }

  /** Returns whether {@code pValue} is at most {@code maxPValue}, apart from its rounding. */
  static boolean isAtMost(double pValue, double maxPValue) {
    return pValue <= maxPValue * (1 + TIE_TOLERANCE);
  }

  /** Returns the probability of at least {@code count} common baskets under independence. */
  double computeUpperTail(long count) {
    if (count <= Math.max(0, first + second - total)) {
      return 1;
    }
    if (count > Math.min(first, second)) {
      return 0;
    }
    return count > computeMean()
        ? sumTail(count, computeProbability(count))
        : 1 - complementSecond().sumTail(first - count + 1, computeProbability(count - 1));
  }

  /** Returns the probability of at most {@code count} common baskets under independence. */
  double computeLowerTail(long count) {
    return complementSecond().computeUpperTail(first - count);
  }

  /** Returns the total probability of the counts that are no more probable than {@code count}. */
  double computeBothTails(long count) {
    if (Math.max(0, first + second - total) == Math.min(first, second)) {
      return 1;
    }
    return count > computeMean()
        ? complementSecond().sumBothTails(first - count)
        : sumBothTails(count);
  }

  private double sumBothTails(long lowCount) {
    double observed = computeProbability(lowCount);
    long highCount = lowCount;
    double probability = observed;
    do {
      probability *= computeNextRatio(highCount++);
    } while (probability > observed * (1 + TIE_TOLERANCE));
    return Math.min(
        1,
        complementSecond().sumTail(first - lowCount, observed) + sumTail(highCount, probability));
  }

  /** Sums from {@code count}, which has {@code probability}, until the terms vanish. */
  private double sumTail(long count, double probability) {
    double sum = 0;
    double term = probability;
    for (long next = count; sum + term > sum; next++) {
      sum += term;
      term *= computeNextRatio(next);
    }
    return sum;
  }

  private double computeNextRatio(long count) {
    return (double) (first - count)
        * (second - count)
        / ((count + 1.0) * (total - first - second + count + 1));
  }

  private double computeMean() {
    return (double) first * second / total;
  }

  private FisherTest complementSecond() {
    return new FisherTest(first, total - second, total);
  }

  private double computeProbability(long count) {
    if (total <= Integer.MAX_VALUE) {
      return HypergeometricDistribution.of((int) total, (int) first, (int) second)
          .probability((int) count);
    }
    return computeBinomial(count, first)
        * computeBinomial(second - count, total - first)
        / computeBinomial(second, total);
  }

  /**
   * Unlike the library's discrete distributions, its beta density takes counts beyond 32 bits. It
   * is then accurate to 6 digits.
   */
  private double computeBinomial(long successCount, long trialCount) {
    return BetaDistribution.of(successCount + 1.0, trialCount - successCount + 1.0)
            .density((double) second / total)
        / (trialCount + 1.0);
  }
}
