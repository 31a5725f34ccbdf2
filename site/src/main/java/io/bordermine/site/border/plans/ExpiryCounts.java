package io.bordermine.site.border.plans;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CandidateSink;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.site.border.baskets.BatchSet;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.counters.CandidateTable;
import io.bordermine.site.border.counters.PagedCounters;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.counters.TrackedCollector;
import io.bordermine.site.border.resources.PreparedPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The counts of a tier's tracked itemsets and explicit candidates in the batches that expire next.
 * Their expiry then counts only what the tier has gained since. Immutable.
 */
final class ExpiryCounts {
  /** A tier that has grown by more than its size divided by this counts the batches again. */
  private static final int MAX_GROWTH_DIVISOR = 8;

  final BatchSet batches;
  private final long planVersion;
  private final int planSize;
  private final PagedCounters tracked = new PagedCounters();
  private final CandidateTable candidates;

  /** Counts {@code segments}, which hold the baskets in scope of {@code batches}. */
  ExpiryCounts(
      PreparedPlan prepared,
      BorderCounts counts,
      BatchSet batches,
      List<Segment> segments,
      ScanContext context) {
    this.batches = batches;
    planVersion = prepared.plan().getVersion();
    planSize = prepared.plan().size();
    candidates = counts.copyExplicitKeys();
    tracked.addAll(prepared.counter().count(segments, new Sink(counts), context).tracked());
  }

  SparseVector getTrackedCounts() {
    return tracked.toVector();
  }

  /** Returns whether {@link #subtractFrom} serves an update that removes {@code removed}. */
  boolean isApplicable(Plan plan, BorderCounts counts, BatchSet removed) {
    return plan.isBuiltFrom(planVersion)
        && plan.size() - planSize <= planSize / MAX_GROWTH_DIVISOR
        && counts.getExplicitCount() - candidates.size()
            <= Math.max(planSize, candidates.size()) / MAX_GROWTH_DIVISOR
        && batches.streamKeys().allMatch(removed::contains);
  }

  /** Removes the batches, whose baskets are {@code segments}. No bound falls. */
  void subtractFrom(
      BorderCounts target,
      PreparedPlan prepared,
      List<Segment> segments,
      Consumer<Report> changeListener,
      ScanContext context) {
    LongArrayList missingKeys = new LongArrayList();
    changeListener.accept(target.subtractExplicitCounts(candidates, missingKeys));
    changeListener.accept(
        target.updateCandidates(
            prepared
                .counter()
                .countCandidates(missingKeys.toLongArray(), segments, context)
                .toVector(),
            -1));
    context.checkCancellation();
    TrackedCollector added = new TrackedCollector();
    CountList remaining =
        prepared
            .counter()
            .countAdded(
                new BitSet(),
                IntStream.range(planSize, prepared.plan().size()).toArray(),
                segments,
                new ScanSink(() -> Integer.MAX_VALUE, added::addChunk, _ -> {}),
                context)
            .tracked();
    changeListener.accept(target.updateCounts(added.finishVector(remaining), new CountList(), -1));
    changeListener.accept(
        target.updateCounts(
            getTrackedCounts(), prepared.counter().countUntrackedItems(segments, context), -1));
  }

  long getByteSize() {
    return tracked.getByteSize() + candidates.size();
  }

  private final class Sink implements CandidateSink {
    private final BorderCounts counts;

    Sink(BorderCounts counts) {
      this.counts = counts;
    }

    @Override
    public int getWatermark() {
      return Integer.MAX_VALUE;
    }

    @Override
    public void listExemptItems(int parent, IntArrayList items) {
      counts.listExplicitItems(parent, items);
    }

    @Override
    public synchronized boolean acceptTracked(CountList chunk) {
      tracked.addAll(chunk);
      return true;
    }

    @Override
    public synchronized void acceptCandidates(CountList chunk) {
      for (int index = 0; index < chunk.size(); index++) {
        candidates.addIfPresent(chunk.getKey(index), (int) chunk.getCount(index));
      }
    }
  }
}
