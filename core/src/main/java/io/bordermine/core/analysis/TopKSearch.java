package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
   * Returns the first selection of {@code miner} that {@link #isComplete is complete}. Its {@link
   * ItemsetSelection#keepTop} is the answer.
   *
   * @param initialSupport the first threshold to try
   * @param miner returns the exact matching itemsets at a threshold, or fails with {@code
   *     RESULT_TOO_LARGE}; it must not select maximal itemsets, which depend on the threshold
   */
  public static ItemsetSelection findCandidates(
      int topK, double initialSupport, Function<Threshold, ItemsetSelection> miner) {
    return findCandidates(topK, initialSupport, 1, miner);
  }

  /** Searches no lower than {@code lowestMinCount}, where fewer than {@code topK} may match. */
  public static ItemsetSelection findCandidates(
      int topK,
      double initialSupport,
      long lowestMinCount,
      Function<Threshold, ItemsetSelection> miner) {
    ItemsetSelection matches = mineAtOrAbove(initialSupport, miner);
    long tooLargeMinCount = 0;
    while (!isComplete(topK, lowestMinCount, matches)) {
      long minCount = matches.getSource().getMinCount();
      if (minCount - tooLargeMinCount <= Math.max(1, minCount / BISECTION_PRECISION)) {
        throw new BordermineException(
            ErrorCode.RESULT_TOO_LARGE,
            ("topK is %d, but only %d itemsets match at minCount %d, and the frequent itemsets at"
                    + " minCount %d exceed the result size limit")
                .formatted(topK, matches.getRowCount(), minCount, tooLargeMinCount));
      }
      double step = Math.pow((double) topK / matches.getRowCount(), 1 / GROWTH_EXPONENT);
      long next =
          Math.max(lowestMinCount, (long) (minCount / Math.clamp(step, MIN_STEP, MAX_STEP)));
      if (tooLargeMinCount > 0) {
        next = Math.max(next, (tooLargeMinCount + minCount) / 2);
      }
      ItemsetSelection lower = tryMining(new Threshold.MinCount(next), miner);
      if (lower == null) {
        tooLargeMinCount = next;
      } else {
        matches = lower;
      }
    }
    return matches;
  }

  /**
   * Returns whether exact {@code matches} include the {@code topK} highest down to {@code
   * lowestMinCount}.
   */
  public static boolean isComplete(int topK, long lowestMinCount, ItemsetSelection matches) {
    return matches.getRowCount() >= topK || matches.getSource().getMinCount() <= lowestMinCount;
  }

  private static ItemsetSelection mineAtOrAbove(
      double initialSupport, Function<Threshold, ItemsetSelection> miner) {
    for (double support = initialSupport; support < 1; support *= MAX_STEP) {
      ItemsetSelection matches =
          tryMining(new Threshold.MinSupport(BigDecimal.valueOf(support)), miner);
      if (matches != null) {
        return matches;
      }
    }
    return miner.apply(new Threshold.MinSupport(BigDecimal.ONE));
  }

  private static @Nullable ItemsetSelection tryMining(
      Threshold threshold, Function<Threshold, ItemsetSelection> miner) {
    try {
      return miner.apply(threshold);
    } catch (BordermineException e) {
      if (e.getCode() == ErrorCode.RESULT_TOO_LARGE) {
        return null;
      }
      throw e;
    }
  }
}
