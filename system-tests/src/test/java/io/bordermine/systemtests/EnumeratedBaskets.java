package io.bordermine.systemtests;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The adjusted lift's model by brute force: an expected count for every possible basket, scaled
 * until each item has its observed count among the baskets of each size.
 */
final class EnumeratedBaskets {
  private final List<String> items;

  /** By the bit mask of a basket's items. */
  private final double[] expectedCounts;

  EnumeratedBaskets(List<Set<String>> baskets) {
    items = baskets.stream().flatMap(Set::stream).distinct().toList();
    expectedCounts = new double[1 << items.size()];
    double[] observedCounts = new double[expectedCounts.length];
    baskets.forEach(basket -> observedCounts[toMask(basket)]++);
    baskets.stream().map(Set::size).distinct().forEach(size -> fitSize(size, observedCounts));
  }

  private void fitSize(int size, double[] observedCounts) {
    int[] masks =
        IntStream.range(0, expectedCounts.length)
            .filter(mask -> Integer.bitCount(mask) == size)
            .toArray();
    IntStream.of(masks).forEach(mask -> expectedCounts[mask] = 1);
    for (int sweep = 0; sweep < 1000; sweep++) {
      for (int item = 0; item < items.size(); item++) {
        double[] observed = new double[2];
        double[] expected = new double[2];
        for (int mask : masks) {
          observed[mask >> item & 1] += observedCounts[mask];
          expected[mask >> item & 1] += expectedCounts[mask];
        }
        for (int mask : masks) {
          int side = mask >> item & 1;
          expectedCounts[mask] *= observed[side] == 0 ? 0 : observed[side] / expected[side];
        }
      }
    }
  }

  double computeExpectedLift(Set<String> antecedent, Set<String> consequent) {
    return sumCounts(toMask(antecedent) | toMask(consequent))
        * sumCounts(0)
        / sumCounts(toMask(antecedent))
        / sumCounts(toMask(consequent));
  }

  private int toMask(Set<String> itemset) {
    return itemset.stream().mapToInt(item -> 1 << items.indexOf(item)).sum();
  }

  private double sumCounts(int itemset) {
    return IntStream.range(0, expectedCounts.length)
        .filter(mask -> (mask & itemset) == itemset)
        .mapToDouble(mask -> expectedCounts[mask])
        .sum();
  }
}
