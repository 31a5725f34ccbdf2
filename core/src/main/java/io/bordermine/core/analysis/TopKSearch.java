package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.CountMemoryException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Finds a threshold at which at least {@code topK} itemsets match, without mining far below it. */
public final class TopKSearch {
  private static final double MIN_STEP = 1.2;
  private static final double MAX_STEP = 3;

  /** The number of frequent itemsets in sparse data grows like this power of 1 / minCount. */
  private static final double GROWTH_EXPONENT = 1.4;

  /** Each attempt near the size limit is costly, so bisection stops within 1 / 16 of minCount. */
  private static final int BISECTION_PRECISION = 16;

  private TopKSearch() {}

  /**
   * The number of itemsets that match at a threshold.
   *
   * @param expiredBasketCount the baskets that the sites have expired up to the attempt's cut
   */
  public record Attempt(long minCount, int matchCount, long expiredBasketCount) {
    public Attempt(long minCount, int matchCount) {
      this(minCount, matchCount, 0);
    }
  }

  /**
   * Returns the first selection of {@code miner} that includes the {@code topK} highest counts. Its
   * {@link ItemsetSelection#keepTop} is the answer.
   *
   * @param initialSupport the first threshold to try
   * @param miner returns the exact matching itemsets at a threshold, or fails with {@code
   *     RESULT_TOO_LARGE}; it must not select maximal itemsets, which depend on the threshold
   */
  public static ItemsetSelection findCandidates(
      int topK, double initialSupport, Function<Threshold, ItemsetSelection> miner) {
    AtomicReference<ItemsetSelection> lastMatches = new AtomicReference<>();
    findMinCount(
        topK,
        initialSupport,
        1,
        threshold -> {
          ItemsetSelection matches = miner.apply(threshold);
          lastMatches.set(matches);
          return new Attempt(matches.getSource().getMinCount(), matches.getRowCount());
        });
    return Objects.requireNonNull(lastMatches.get());
  }

  /**
   * Returns the count of the last successful attempt of {@code miner}, at which {@code topK}
   * itemsets match unless it is {@code lowestMinCount}.
   */
  public static long findMinCount(
      int topK, double initialSupport, long lowestMinCount, Function<Threshold, Attempt> miner) {
    Attempt matches = mineAtOrAbove(initialSupport, miner);
    long tooLargeMinCount = 0;
    long expiredBeforeRefusal = 0;
    ErrorCode refusalCode = ErrorCode.RESULT_TOO_LARGE;
    while (matches.matchCount() < topK && matches.minCount() > lowestMinCount) {
      long minCount = matches.minCount();
      boolean hasBisectionEnded =
          minCount - tooLargeMinCount <= Math.max(1, minCount / BISECTION_PRECISION);
      // Only an expiry can bring the result at a refused minCount within the size limit.
      if (hasBisectionEnded && matches.expiredBasketCount() <= expiredBeforeRefusal) {
        throw new RefusalException(
            tooLargeMinCount,
            refusalCode,
            ("topK is %d, but only %d itemsets match at minCount %d, and the frequent itemsets at"
                    + " minCount %d exceed %s")
                .formatted(
                    topK,
                    matches.matchCount(),
                    minCount,
                    tooLargeMinCount,
                    refusalCode == ErrorCode.RESULT_TOO_LARGE
                        ? "the result size limit"
                        : "the free memory; retry later, or lower topK"));
      }
      double step = Math.pow((double) topK / matches.matchCount(), 1 / GROWTH_EXPONENT);
      long next =
          Math.max(lowestMinCount, (long) (minCount / Math.clamp(step, MIN_STEP, MAX_STEP)));
      if (tooLargeMinCount > 0) {
        next =
            hasBisectionEnded
                ? tooLargeMinCount
                : Math.max(next, (tooLargeMinCount + minCount) / 2);
      }
      try {
        matches = miner.apply(new Threshold.MinCount(next));
        if (next == tooLargeMinCount) {
          tooLargeMinCount = 0;
        }
      } catch (BordermineException e) {
        rethrowUnlessSizeRefusal(e);
        tooLargeMinCount = next;
        expiredBeforeRefusal = matches.expiredBasketCount();
        refusalCode = e.getCode();
      }
    }
    return matches.minCount();
  }

  /**
   * Returns the highest threshold at which the search that failed with {@code refusal} was too
   * large.
   */
  static Threshold getRefusedThreshold(BordermineException refusal) {
    return refusal instanceof RefusalException known
        ? new Threshold.MinCount(known.minCount)
        : new Threshold.MinSupport(BigDecimal.ONE);
  }

  private static final class RefusalException extends BordermineException {
    final long minCount;

    RefusalException(long minCount, ErrorCode code, String message) {
      super(code, message);
      this.minCount = minCount;
    }
  }

  private static Attempt mineAtOrAbove(double initialSupport, Function<Threshold, Attempt> miner) {
    for (double support = initialSupport; support < 1; support *= MAX_STEP) {
      try {
        return miner.apply(new Threshold.MinSupport(BigDecimal.valueOf(support)));
      } catch (BordermineException e) {
        rethrowUnlessSizeRefusal(e);
      }
    }
    return miner.apply(new Threshold.MinSupport(BigDecimal.ONE));
  }

  private static void rethrowUnlessSizeRefusal(BordermineException error) {
    if (error.getCode() != ErrorCode.RESULT_TOO_LARGE && !(error instanceof CountMemoryException)) {
      throw error;
    }
  }
}
