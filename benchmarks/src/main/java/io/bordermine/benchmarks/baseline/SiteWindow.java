package io.bordermine.benchmarks.baseline;

import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.oracle.ItemsetCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The baskets of one site, in memory. */
final class SiteWindow {
  private final Chain chain;
  private final int siteIndex;
  private final List<Baskets> batches = new ArrayList<>();
  private int nextInterval = Chain.WINDOW_INTERVALS;

  record Change(Baskets inserted, Baskets expired) {}

  /** Generates a history that can advance by {@code roundCount} intervals. */
  SiteWindow(Chain chain, int siteIndex, int roundCount) {
    this.chain = chain;
    this.siteIndex = siteIndex;
    IntStream.range(0, roundCount)
        .forEach(interval -> insertBatch(BatchKey.createRegular(siteIndex, interval, 1)));
    chain.splitHistory(siteIndex, roundCount).forEach(this::insertBatch);
  }

  static long countBaskets(List<SiteWindow> sites) {
    return listBatches(sites).stream().mapToLong(Baskets::size).sum();
  }

  static List<Baskets> listBatches(List<SiteWindow> sites) {
    return sites.stream().flatMap(site -> site.batches.stream()).toList();
  }

  void insertBatch(BatchKey key) {
    batches.add(chain.generateBatch(key));
  }

  Change advanceInterval() {
    insertBatch(BatchKey.createRegular(siteIndex, nextInterval++, 1));
    return new Change(batches.getLast(), batches.removeFirst());
  }

  long[] countItemsets(ItemsetCounter counter) {
    long[] counts = new long[counter.getItemsets().size()];
    batches.forEach(batch -> counter.addCounts(batch, 1, counts));
    return counts;
  }
}
