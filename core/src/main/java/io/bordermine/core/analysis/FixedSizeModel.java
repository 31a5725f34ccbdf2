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
 * probability of each number of lines, before the conditioning.
 */
final class FixedSizeModel {
  private static final double TOLERANCE = 1e-11;
  private static final int MAX_SWEEP_COUNT = 500;

  /** No size is of any weight beyond this many standard deviations above the mean. */
  private static final int MAX_DEVIATION_COUNT = 12;

  /** Before the conditioning. Items with a share of 0 or 1 keep it, and are in no distribution. */
  private final double[] probabilities;

  /** The lines of a basket, apart from the items that every basket has. */
  private final int lineCount;

  private final double[] distribution;

  /**
   * Fits the model by iterative proportional fitting.
   *
   * @param meanSize is raised to the sum of {@code shares}. If it is no integer, each basket has
   *     one of the two nearest sizes.
   */
  FixedSizeModel(double[] shares, double meanSize) {
    double shareSum = Arrays.stream(shares).sum();
    double poolShare = removeRounding(meanSize - shareSum);
    int size = (int) Math.ceil(shareSum + poolShare - TOLERANCE);
    // A further item pads the baskets of the smaller size.
    double[] targets = Arrays.copyOf(shares, shares.length + 1);
    targets[shares.length] = removeRounding(size - shareSum - poolShare);
    probabilities = targets.clone();
    lineCount = size - (int) Arrays.stream(targets).filter(share -> share == 1).count();
    int[] items =
        IntStream.range(0, targets.length)
            .filter(item -> targets[item] > 0 && targets[item] < 1)
            .toArray();
    double poolMean = fitProbabilities(items, targets, poolShare);
    int length = lineCount + 1 + MAX_DEVIATION_COUNT * (1 + (int) Math.sqrt(lineCount));
    distribution = computePoolDistribution(poolMean, length);
    Arrays.stream(items).forEach(item -> addItem(distribution, probabilities[item]));
  }

  private static double removeRounding(double share) {
    return share < TOLERANCE ? 0 : share;
  }

  /** Returns the mean of the pool. */
  private double fitProbabilities(int[] items, double[] targets, double poolShare) {
    double poolMean = poolShare;
    double error = lineCount == 0 ? 0 : 1;
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && error > TOLERANCE; sweep++) {
      error = 0;
      double[][] suffixes = new double[items.length + 1][];
      suffixes[items.length] = computePoolDistribution(0, lineCount + 1);
      for (int index = items.length - 1; index >= 0; index--) {
        suffixes[index] = suffixes[index + 1].clone();
        addItem(suffixes[index], probabilities[items[index]]);
      }
      double[] prefix = computePoolDistribution(poolMean, lineCount + 1);
      for (int index = 0; index < items.length; index++) {
        int item = items[index];
        double present = targets[item] * convolve(prefix, suffixes[index + 1], lineCount);
        double absent = (1 - targets[item]) * convolve(prefix, suffixes[index + 1], lineCount - 1);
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
    return poolMean;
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
