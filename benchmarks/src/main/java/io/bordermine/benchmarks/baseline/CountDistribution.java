package io.bordermine.benchmarks.baseline;

import io.bordermine.core.Threshold;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Incremental Count Distribution. The coordinator holds the total of every frequent and border
 * itemset; sites send every changed count, and scan their windows only for new candidates.
 */
final class CountDistribution {
  private final List<SiteWindow> sites;
  private final Threshold threshold;
  private final MeteredLink link = new MeteredLink();
  private List<Level> levels = List.of();

  private record Level(ItemsetCounter counter, long[] totals) {}

  /** {@code updateBytes} carried changed counts, {@code expansionBytes} those of new candidates. */
  record Round(
      Map<Itemset, Long> frequent, long borderSize, long updateBytes, long expansionBytes) {}

  CountDistribution(List<SiteWindow> sites, Threshold threshold) {
    this.sites = sites;
    this.threshold = threshold;
  }

  /** Brings the result up to date with {@code changes}, which the windows already include. */
  Round applyChanges(List<SiteWindow.Change> changes) {
    for (Level level : levels) {
      changes.parallelStream()
          .forEach(change -> {
            long[] differences = new long[level.totals().length];
            level.counter().addCounts(change.inserted(), 1, differences);
            level.counter().addCounts(change.expired(), -1, differences);
            link.sendCounts(differences, level.totals());
          });
    }
    long updateBytes = link.takeByteCount();
    List<Level> newLevels = new ArrayList<>();
    Map<Itemset, Long> frequent =
        LevelwiseSearch.findFrequentItemsets(
            threshold.getMinCount(SiteWindow.countBaskets(sites)),
            candidates -> {
              newLevels.add(new Level(new ItemsetCounter(candidates), computeTotals(candidates)));
              return newLevels.getLast().totals();
            });
    levels = newLevels;
    long candidateCount = levels.stream().mapToLong(level -> level.totals().length).sum();
    return new Round(frequent, candidateCount - frequent.size(), updateBytes, link.takeByteCount());
  }

  private long[] computeTotals(List<Itemset> candidates) {
    long[] totals = candidates.stream().mapToLong(this::findTotal).toArray();
    int[] unknown = IntStream.range(0, totals.length).filter(index -> totals[index] < 0).toArray();
    if (unknown.length > 0) {
      ItemsetCounter counter =
          new ItemsetCounter(IntStream.of(unknown).mapToObj(candidates::get).toList());
      long[] counted = new long[unknown.length];
      sites.parallelStream().forEach(site -> link.sendCounts(site.countItemsets(counter), counted));
      for (int index = 0; index < unknown.length; index++) {
        totals[unknown[index]] = counted[index];
      }
    }
    return totals;
  }

  /** Returns -1 for a new candidate. */
  private long findTotal(Itemset candidate) {
    if (candidate.size() > levels.size()) {
      return -1;
    }
    Level level = levels.get(candidate.size() - 1);
    int index = level.counter().findIndex(candidate);
    return index == ItemsetCounter.ABSENT ? -1 : level.totals()[index];
  }
}
