package io.bordermine.workload.history;

import io.bordermine.core.Amounts;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.SizeProfiles;
import io.bordermine.workload.oracle.Oracle;
import io.bordermine.workload.oracle.ScopedBatches;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Compares the sums of amounts and the counts by size with those of a pass over each basket. */
record MeasureChecker(ScopedBatches source, Oracle oracle, CheckReport report) {
  void checkMeasures(Lookup lookup) {
    if (lookup.values() != null) {
      checkValues(lookup, lookup.values());
    }
    if (lookup.sizes() != null) {
      checkSizes(lookup, lookup.sizes());
    }
  }

  private void checkValues(Lookup lookup, ItemsetValues values) {
    List<List<String>> itemsets = List.copyOf(values.sumsByItemset().keySet());
    int[][] codes =
        itemsets.stream()
            .map(items -> items.stream().mapToInt(source::getItemCode).toArray())
            .toArray(int[][]::new);
    long[] ownSums = new long[codes.length];
    long[] basketSums = new long[codes.length];
    var unvaluedCount = new AtomicLong();
    streamBaskets(lookup, values.uncountedSites())
        .forEach(basket -> {
          if (basket.amount() == null) {
            unvaluedCount.incrementAndGet();
            return;
          }
          for (int index = 0; index < codes.length; index++) {
            if (hasItems(basket, codes[index])) {
              ownSums[index] +=
                  Arrays.stream(codes[index]).mapToLong(basket.amountsByCode()::get).sum();
              basketSums[index] += basket.amount();
            }
          }
        });
    compareMeasure(
        lookup, "unvaluedBasketCount", unvaluedCount.get(), values.unvaluedBasketCount());
    for (int index = 0; index < codes.length; index++) {
      ItemsetValues.Sums sums = values.getSums(itemsets.get(index));
      compareMeasure(
          lookup,
          "the sums of " + itemsets.get(index),
          List.of(ownSums[index], basketSums[index]),
          List.of(Amounts.toMillionths(sums.value()), Amounts.toMillionths(sums.basketValue())));
    }
  }

  private static boolean hasItems(ScopedBatches.MeasuredBasket basket, int[] codes) {
    for (int code : codes) {
      if (!basket.amountsByCode().containsKey(code)) {
        return false;
      }
    }
    return true;
  }

  private void checkSizes(Lookup lookup, SizeProfiles sizes) {
    sizes
        .countsByItem()
        .forEach((item, counts) -> {
          int[] codes =
              item.equals(SizeProfiles.ALL_BASKETS)
                  ? new int[0]
                  : new int[] {source.getItemCode(item)};
          long[] expected = new long[counts.length];
          streamBaskets(lookup, sizes.uncountedSites())
              .filter(basket -> hasItems(basket, codes))
              .forEach(
                  basket -> expected[SizeProfiles.classifySize(basket.amountsByCode().size())]++);
          compareMeasure(
              lookup,
              "the sizes of '" + item + "'",
              Arrays.toString(expected),
              Arrays.toString(counts));
        });
  }

  private Stream<ScopedBatches.MeasuredBasket> streamBaskets(
      Lookup lookup, List<String> uncountedSites) {
    return oracle.listBatches(lookup.reply().cut()).stream()
        .filter(batch -> !uncountedSites.contains(batch.site()))
        .flatMap(batch -> source.measureBatch(batch.site(), batch.batchId()).stream());
  }

  private void compareMeasure(Lookup lookup, String name, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      report.addViolation(
          Rule.EXACTNESS,
          lookup.toAnswer().line(),
          name + ": expected " + expected + ", received " + actual);
    }
  }
}
