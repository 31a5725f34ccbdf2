package io.bordermine.core.analysis;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.PoissonDistribution;

/**
 * Independent items, conditioned on the basket's size: conditional Poisson sampling. The items'
 * probabilities are fitted so that each has a given share of such baskets.
 *
 * <p>The lines that the given items leave come from a <em>pool</em> of items that are each
 * negligibly rare, so their number has a Poisson distribution. A <em>distribution</em> here has the
 * probability of each number of lines, before the conditioning. In a range of sizes,
 * <em>padding</em> lines bring every basket to the largest.
 */
final class FixedSizeModel {
  private static final double TOLERANCE = 1e-11;
  private static final int MAX_SWEEP_COUNT = 500;
  private static final double MAX_LOG_RATIO = 40;

  /** No size is of any weight beyond this many standard deviations above the mean. */
  private static final int MAX_DEVIATION_COUNT = 12;

  /** Before the conditioning. Items with a share of 0 or 1 keep it, and are in no distribution. */
  private final double[] probabilities;

  /** The lines of a basket, apart from the items that every basket has. */
  private final int lineCount;

  private final double[] distribution;

  private double poolMean;

  /** The distribution of the padding lines, which is geometric within its range. */
  private final double[] padding;

  /**
   * Fits the model by iterative proportional fitting.
   *
   * @param meanSize at least the sum of {@code shares}. The sizes are widened to include it.
   */
  FixedSizeModel(double[] shares, double meanSize, int minSize, int maxSize) {
    double poolShare = removeRounding(meanSize - Arrays.stream(shares).sum());
    int lowest = Math.min(minSize, (int) Math.floor(meanSize + TOLERANCE));
    int highest = Math.max(maxSize, (int) Math.ceil(meanSize - TOLERANCE));
    if (meanSize - lowest < TOLERANCE || highest - meanSize < TOLERANCE) {
      lowest = (int) Math.round(meanSize);
      highest = lowest;
    }
    probabilities = shares.clone();
    poolMean = poolShare;
    padding = new double[highest - lowest + 1];
    lineCount = highest - (int) Arrays.stream(shares).filter(share -> share == 1).count();
    int[] items =
        IntStream.range(0, shares.length)
            .filter(item -> shares[item] > 0 && shares[item] < 1)
            .toArray();
    fitProbabilities(items, shares, poolShare, highest - meanSize);
    int length =
        lineCount + padding.length + MAX_DEVIATION_COUNT * (1 + (int) Math.sqrt(lineCount));
    distribution = addPadding(computePoolDistribution(poolMean, length));
    Arrays.stream(items).forEach(item -> addItem(distribution, probabilities[item]));
  }

  private static double removeRounding(double share) {
    return share < TOLERANCE ? 0 : share;
  }

  private void fitProbabilities(
      int[] items, double[] shares, double poolShare, double meanPadding) {
    padding[0] = 1;
    double error = lineCount == 0 ? 0 : 1;
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && error > TOLERANCE; sweep++) {
      error = 0;
      double[][] suffixes = new double[items.length + 1][];
      suffixes[items.length] = computePoolDistribution(0, lineCount + 1);
      for (int index = items.length - 1; index >= 0; index--) {
        suffixes[index] = suffixes[index + 1].clone();
        addItem(suffixes[index], probabilities[items[index]]);
      }
      double[] pool = computePoolDistribution(poolMean, lineCount + 1);
      if (padding.length > 1) {
        fitPadding(pool, suffixes[0], meanPadding);
      }
      double[] prefix = addPadding(pool);
      for (int index = 0; index < items.length; index++) {
        int item = items[index];
        double present = shares[item] * convolve(prefix, suffixes[index + 1], lineCount);
        double absent = (1 - shares[item]) * convolve(prefix, suffixes[index + 1], lineCount - 1);
        double fitted = present / (present + absent);
        error = Math.max(error, Math.abs(fitted / probabilities[item] - 1));
        probabilities[item] = fitted;
        addItem(prefix, fitted);
      }
      if (poolShare > 0) {
        double fitted = poolShare * prefix[lineCount] / prefix[lineCount - 1];
        error = Math.max(error, Math.abs(fitted / poolMean - 1));
        poolMean = fitted;
      }
    }
  }

  /** Bisects the logarithm of the padding's ratio, with which the conditional mean rises. */
  private void fitPadding(double[] pool, double[] items, double meanPadding) {
    double[] others = new double[padding.length];
    Arrays.setAll(others, count -> convolve(pool, items, lineCount - count));
    double low = -MAX_LOG_RATIO;
    double high = MAX_LOG_RATIO;
    while (high - low > TOLERANCE / 100) {
      double logRatio = (low + high) / 2;
      double maxExponent = Math.max(0, logRatio * (padding.length - 1));
      double excess = 0;
      for (int count = 0; count < padding.length; count++) {
        padding[count] = Math.exp(logRatio * count - maxExponent);
        excess += (count - meanPadding) * padding[count] * others[count];
      }
      low = excess < 0 ? logRatio : low;
      high = excess < 0 ? high : logRatio;
    }
  }

  private double[] addPadding(double[] unpadded) {
    double[] padded = new double[unpadded.length];
    for (int count = 0; count < padding.length; count++) {
      for (int total = count; total < padded.length; total++) {
        padded[total] += padding[count] * unpadded[total - count];
      }
    }
    return padded;
  }

  private static double[] computePoolDistribution(double mean, int length) {
    return IntStream.range(0, length)
        .mapToDouble(
            mean > 0 ? PoissonDistribution.of(mean)::probability : count -> count == 0 ? 1 : 0)
        .toArray();
  }

  private static double convolve(double[] first, double[] second, int count) {
    double sum = 0;
    for (int index = 0; index <= count; index++) {
      sum += first[index] * second[count - index];
    }
    return sum;
  }

  private static void addItem(double[] distribution, double probability) {
    for (int count = distribution.length - 1; count > 0; count--) {
      distribution[count] += probability * (distribution[count - 1] - distribution[count]);
    }
    distribution[0] *= 1 - probability;
  }

  /** Inverts {@link #addItem}, in the direction in which rounding errors shrink. */
  private static void removeItem(double[] distribution, double probability) {
    double neighbor = 0;
    if (probability <= 0.5) {
      double scale = 1 / (1 - probability);
      for (int count = 0; count < distribution.length; count++) {
        neighbor = (distribution[count] - probability * neighbor) * scale;
        distribution[count] = neighbor;
      }
      return;
    }
    double scale = 1 / probability;
    for (int count = distribution.length - 1; count >= 0; count--) {
      double next = (distribution[count] - (1 - probability) * neighbor) * scale;
      distribution[count] = neighbor;
      neighbor = next;
    }
  }

  /**
   * Returns the share of the baskets that have all {@code items} and some items of the pool.
   *
   * @param items indexes of the constructor's shares
   * @param poolShareProduct the product of the shares of the pool's {@code poolItemCount} items
   */
  double computeSupport(int[] items, int poolItemCount, double poolShareProduct) {
    int remainingCount = lineCount - poolItemCount;
    double product = poolShareProduct;
    boolean needsTail = false;
    for (int item : items) {
      product *= probabilities[item];
      if (probabilities[item] < 1) {
        remainingCount--;
        needsTail |= probabilities[item] > 0.5;
      }
    }
    if (product == 0 || remainingCount < 0) {
      return 0;
    }
    for (int index = 0; index < poolItemCount; index++) {
      product *= distribution[lineCount] / distribution[lineCount - 1];
    }
    double[] others =
        Arrays.copyOf(distribution, needsTail ? distribution.length : remainingCount + 1);
    for (int item : items) {
      if (probabilities[item] < 1) {
        removeItem(others, probabilities[item]);
      }
    }
    return product * Math.max(0, others[remainingCount]) / distribution[lineCount];
  }
}
