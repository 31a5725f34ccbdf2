package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Divides a rule's lift by the lift that it would have if items were independent in the baskets of
 * each size. See journal/decisions/adjusted-lift.md.
 */
final class AdjustedLift {
  private final SizeProfiles profiles;
  private final String[] itemNames;
  private final long minCount;

  /** A <em>stratum</em> is the size classes from one of these to before the next. */
  private final int[] stratumStarts;

  private final long[] basketCounts;
  private final long totalCount;
  private final double[] sizes;

  /** The index in {@link #models} of each item that is not in their pool. */
  private final Map<String, Integer> modelIndexes = new HashMap<>();

  /** One for each stratum. */
  private final FixedSizeModel[] models;

  private final Map<Integer, double[]> sharesByItem = new ConcurrentHashMap<>();

  /** No result depends on a count of a size range that is below {@code minCount}. */
  AdjustedLift(SizeProfiles profiles, String[] itemNames, long minCount) {
    this.profiles = profiles;
    this.itemNames = itemNames;
    this.minCount = minCount;
    long[] classCounts = profiles.getCounts(SizeProfiles.ALL_BASKETS);
    stratumStarts = mergeRanges(classCounts, minCount);
    basketCounts = sumRanges(classCounts, stratumStarts);
    totalCount = Arrays.stream(basketCounts).sum();
    sizes =
        Arrays.stream(stratumStarts, 0, basketCounts.length)
            .mapToDouble(SizeProfiles::getTypicalSize)
            .toArray();
    List<double[]> modelShares = new ArrayList<>();
    for (String item : profiles.listModeledItems(minCount)) {
      modelIndexes.put(item, modelShares.size());
      modelShares.add(computeShares(item));
    }
    models = new FixedSizeModel[sizes.length];
    Arrays.setAll(
        models,
        stratum ->
            fitModel(
                stratum, modelShares.stream().mapToDouble(shares -> shares[stratum]).toArray()));
  }

  /** The shares of all items sum to the mean size, which is otherwise known only by its class. */
  private FixedSizeModel fitModel(int stratum, double[] shares) {
    int minSize = SizeProfiles.getMinSize(stratumStarts[stratum]);
    double shareSum = Arrays.stream(shares).sum();
    boolean hasAllItems = profiles.hasFewItems() && shareSum > minSize - 1e-9;
    return new FixedSizeModel(
        shares,
        hasAllItems ? shareSum : Math.max(shareSum, sizes[stratum]),
        minSize,
        SizeProfiles.getMinSize(stratumStarts[stratum] + 1) - 1);
  }

  /**
   * Returns the adjusted lift of a rule.
   *
   * @param counts those of both sides together, the antecedent and the consequent
   * @param expectedSupports in the same order
   */
  double adjustLift(long maxBasketCount, List<CountInterval> counts, double[] expectedSupports) {
    boolean lacksSites = !profiles.uncountedSites().isEmpty();
    double[] ratios = new double[counts.size()];
    long width = 0;
    for (int index = 0; index < ratios.length; index++) {
      CountInterval count = counts.get(index);
      ratios[index] =
          (count.lowerBound() + (lacksSites ? 0 : count.computeWidth() / 2.0))
              / expectedSupports[index];
      width = Math.max(width, count.computeWidth());
    }
    // The lower bounds omit the baskets of an absent site that widen the counts.
    long omittedCount = lacksSites ? Math.clamp(maxBasketCount - totalCount, 0, width) : 0;
    return (maxBasketCount - omittedCount) * ratios[0] / (ratios[1] * ratios[2]);
  }

  /**
   * Returns the starts of ranges with at least {@code minCount} each, then the end. The first takes
   * any remainder.
   */
  private static int[] mergeRanges(long[] counts, long minCount) {
    IntArrayList starts = IntArrayList.of(counts.length);
    long sum = 0;
    for (int index = counts.length - 1; index >= 0; index--) {
      sum += counts[index];
      if (sum >= minCount) {
        starts.add(0, index);
        sum = 0;
      }
    }
    if (starts.size() == 1) {
      starts.add(0, 0);
    }
    return starts.toIntArray();
  }

  private static long[] sumRanges(long[] counts, int[] starts) {
    return IntStream.range(0, starts.length - 1)
        .mapToLong(
            range -> Arrays.stream(counts, range == 0 ? 0 : starts[range], starts[range + 1]).sum())
        .toArray();
  }

  /** Within a range of strata, a share is proportional to the size. */
  private double[] computeShares(String item) {
    long[] counts = sumRanges(profiles.getCounts(item), stratumStarts);
    int[] starts = mergeRanges(counts, minCount);
    long[] sums = sumRanges(counts, starts);
    // The total itself can be small, as without a site. It then has its masked upper bound.
    sums[0] = Math.max(sums[0], minCount - 1);
    double[] shares = new double[counts.length];
    for (int range = 0; range < sums.length; range++) {
      int start = starts[range];
      // Without masks, the strata after a range's first have no basket with the item.
      int end = minCount == 1 ? start + 1 : starts[range + 1];
      double lineCount =
          IntStream.range(start, end)
              .mapToDouble(stratum -> basketCounts[stratum] * sizes[stratum])
              .sum();
      for (int stratum = start; stratum < end && lineCount > 0; stratum++) {
        shares[stratum] = Math.min(1, sums[range] * sizes[stratum] / lineCount);
      }
    }
    return shares;
  }

  /** Returns the expected support of the itemset with the ids {@code items}. */
  double computeExpectedSupport(int[] items) {
    int[] modeled = new int[items.length];
    int modeledCount = 0;
    double[] poolProducts = new double[models.length];
    Arrays.fill(poolProducts, 1);
    for (int item : items) {
      Integer index = modelIndexes.get(itemNames[item]);
      // The support of a single item needs no model.
      if (index != null && items.length > 1) {
        modeled[modeledCount++] = index;
        continue;
      }
      double[] shares = sharesByItem.computeIfAbsent(item, _ -> computeShares(itemNames[item]));
      Arrays.setAll(poolProducts, stratum -> poolProducts[stratum] * shares[stratum]);
    }
    modeled = Arrays.copyOf(modeled, modeledCount);
    double expectedCount = 0;
    for (int stratum = 0; stratum < models.length; stratum++) {
      expectedCount +=
          basketCounts[stratum]
              * (items.length == 1
                  ? poolProducts[stratum]
                  : models[stratum].computeSupport(
                      modeled, items.length - modeledCount, poolProducts[stratum]));
    }
    return expectedCount / totalCount;
  }
}
