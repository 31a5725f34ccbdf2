package io.bordermine.benchmarks.baseline;

import io.bordermine.core.Threshold;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * FDM with local pruning. A site nominates the candidates that are locally frequent, with their
 * counts, and the other sites are polled for every nominated candidate.
 */
final class FdmPolling {
  private final List<SiteWindow> sites;
  private final Threshold.MinSupport threshold;
  private final MeteredLink nominationLink = new MeteredLink();
  private final MeteredLink pollLink = new MeteredLink();

  record Run(
      Map<Itemset, Long> frequent, Set<Itemset> polled, long nominationBytes, long pollBytes) {}

  FdmPolling(List<SiteWindow> sites, Threshold.MinSupport threshold) {
    this.sites = sites;
    this.threshold = threshold;
  }

  Run mineWindows() {
    Set<Itemset> polled = new HashSet<>();
    Map<Itemset, Long> frequent =
        LevelwiseSearch.findFrequentItemsets(
            threshold.getMinCount(SiteWindow.countBaskets(sites)),
            candidates -> countLevel(candidates, polled));
    return new Run(frequent, polled, nominationLink.takeByteCount(), pollLink.takeByteCount());
  }

  private long[] countLevel(List<Itemset> candidates, Set<Itemset> polled) {
    long[] totals = collectCounts(candidates, true, nominationLink);
    int[] indexes = IntStream.range(0, totals.length).filter(index -> totals[index] > 0).toArray();
    List<Itemset> nominated = IntStream.of(indexes).mapToObj(candidates::get).toList();
    polled.addAll(nominated);
    long[] remainders = collectCounts(nominated, false, pollLink);
    for (int index = 0; index < indexes.length; index++) {
      totals[indexes[index]] += remainders[index];
    }
    return totals;
  }

  /** Sums the local counts that are locally frequent, or those that are not. */
  private long[] collectCounts(List<Itemset> itemsets, boolean locallyFrequent, MeteredLink link) {
    ItemsetCounter counter = new ItemsetCounter(itemsets);
    long[] totals = new long[itemsets.size()];
    sites.parallelStream()
        .forEach(site -> {
          long localMinCount = threshold.getMinCount(SiteWindow.countBaskets(List.of(site)));
          long[] counts = site.countItemsets(counter);
          Arrays.setAll(
              counts,
              index -> (counts[index] >= localMinCount) == locallyFrequent ? counts[index] : 0);
          link.sendCounts(counts, totals);
        });
    return totals;
  }
}
