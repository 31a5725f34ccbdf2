package io.bordermine.workload.oracle;

import io.bordermine.client.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Mines and counts at cuts of the sites' logs. A site that a cut does not name contributes nothing,
 * and neither does a site without a log.
 */
public record Oracle(Map<String, List<LogEntry>> logs, BatchSource source) {
  /** With fewer baskets, allocating and merging a thread's counts costs more than it saves. */
  private static final int MIN_BASKETS_PER_THREAD = 20_000;

  private record Change(BatchReference batch, int weight, long basketCount) {}

  /**
   * Returns a superset of the itemsets that reach {@code minCount} at any cut from {@code lowCut}
   * to {@code highCut}, by mining the union of those windows. For equal cuts it is the exact set.
   */
  public List<Itemset> mineSuperset(
      Map<String, Long> lowCut, Map<String, Long> highCut, long minCount) {
    return mineSuperset(lowCut, highCut, minCount, Restriction.UNLIMITED);
  }

  /** Returns those itemsets of that superset that have at most {@code maxLength} items. */
  public List<Itemset> mineSuperset(
      Map<String, Long> lowCut, Map<String, Long> highCut, long minCount, int maxLength) {
    Set<BatchReference> union = new LinkedHashSet<>();
    listChanges(Map.of(), lowCut).forEach(change -> union.add(change.batch()));
    for (String site : logs.keySet()) {
      getEntriesBetween(site, lowCut, highCut)
          .forEach(entry -> union.add(new BatchReference(site, entry.batchId())));
    }
    return ReferenceMiner.mineItemsets(
        List.copyOf(union).parallelStream()
            .map(batch -> source.getBatch(batch.site(), batch.batchId()))
            .toList(),
        minCount,
        maxLength);
  }

  public List<BatchReference> listBatches(Map<String, Long> cut) {
    return listChanges(Map.of(), cut).stream().map(Change::batch).toList();
  }

  /** Returns the number of baskets that are inserted or expired between two cuts. */
  public long countChangedBaskets(Map<String, Long> fromCut, Map<String, Long> toCut) {
    return logs.keySet().stream()
        .flatMap(site -> getEntriesBetween(site, fromCut, toCut).stream())
        .mapToLong(LogEntry::basketCount)
        .sum();
  }

  /** Adds the counts at {@code toCut} to {@code counts}, and subtracts those at {@code fromCut}. */
  public void addDifference(
      ItemsetCounter counter, Map<String, Long> fromCut, Map<String, Long> toCut, long[] counts) {
    List<Change> changes = listChanges(fromCut, toCut);
    long basketCount = changes.stream().mapToLong(Change::basketCount).sum();
    int threadCount =
        Math.clamp(
            basketCount / MIN_BASKETS_PER_THREAD, 1, Runtime.getRuntime().availableProcessors());
    long[][] partialCounts = new long[threadCount][];
    AtomicInteger nextIndex = new AtomicInteger();
    IntStream.range(0, threadCount)
        .parallel()
        .forEach(thread -> {
          partialCounts[thread] = thread == 0 ? counts : new long[counts.length];
          for (int index = nextIndex.getAndIncrement();
              index < changes.size();
              index = nextIndex.getAndIncrement()) {
            BatchReference batch = changes.get(index).batch();
            counter.addCounts(
                source.getBatch(batch.site(), batch.batchId()),
                changes.get(index).weight(),
                partialCounts[thread]);
          }
        });
    for (int thread = 1; thread < threadCount; thread++) {
      for (int index = 0; index < counts.length; index++) {
        counts[index] += partialCounts[thread][index];
      }
    }
  }

  /** Returns the batches that are in the window at exactly one of the cuts. */
  private List<Change> listChanges(Map<String, Long> fromCut, Map<String, Long> toCut) {
    List<Change> changes = new ArrayList<>();
    for (String site : logs.keySet()) {
      boolean forward = fromCut.getOrDefault(site, 0L) < toCut.getOrDefault(site, 0L);
      Map<String, Change> siteChanges = new HashMap<>();
      for (LogEntry entry : getEntriesBetween(site, fromCut, toCut)) {
        if (siteChanges.remove(entry.batchId()) == null) {
          int weight = entry.isInsert() == forward ? 1 : -1;
          siteChanges.put(
              entry.batchId(),
              new Change(new BatchReference(site, entry.batchId()), weight, entry.basketCount()));
        }
      }
      changes.addAll(siteChanges.values());
    }
    return changes;
  }

  private List<LogEntry> getEntriesBetween(
      String site, Map<String, Long> firstCut, Map<String, Long> secondCut) {
    int first = firstCut.getOrDefault(site, 0L).intValue();
    int second = secondCut.getOrDefault(site, 0L).intValue();
    return logs.getOrDefault(site, List.of())
        .subList(Math.min(first, second), Math.max(first, second));
  }
}
