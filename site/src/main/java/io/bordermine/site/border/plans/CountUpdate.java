package io.bordermine.site.border.plans;

import io.bordermine.core.plan.Plan;
import io.bordermine.counting.CandidateSink;
import io.bordermine.counting.CountList;
import io.bordermine.counting.PlanCounts;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.counters.TrackedCollector;
import io.bordermine.site.border.resources.PreparedPlan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies inserted and expired baskets to counters, with one pass over each.
 *
 * <p>Most candidates of a large pass occur only a few times, and recording them would cost several
 * times as much as counting. The pass omits them unless they are explicit, and all bounds rise by
 * the highest omitted count instead. See journal/decisions/border-maintenance.md.
 */
final class CountUpdate {
  /** One update spends at most the margin between the bounds and the quota divided by this. */
  private static final int MARGIN_DIVISOR = 8;

  /** A pass with a basket for this many tracked itemsets changes a large part of their counts. */
  private static final int ITEMSETS_PER_BASKET = 500;

  private final PreparedPlan prepared;
  private final BorderCounts source;
  private final BorderCounts target;
  private final BitSet omittedRows;
  private final Consumer<Report> changeListener;

  /**
   * Prepares an update of {@code target}.
   *
   * @param target a copy of {@code source}, or {@code source} itself for a sequential scan that is
   *     never cancelled
   * @param omittedRows the parents whose implicit candidates lack bounds until {@link
   *     #recountOmittedRows}
   * @param changeListener receives each change of the report, at least once for each chunk of
   *     candidates
   */
  CountUpdate(
      PreparedPlan prepared,
      BorderCounts source,
      BorderCounts target,
      BitSet omittedRows,
      Consumer<Report> changeListener) {
    this.prepared = prepared;
    this.source = source;
    this.target = target;
    this.omittedRows = omittedRows;
    this.changeListener = changeListener;
  }

  void applyBatches(List<Segment> added, List<Segment> removed, ScanContext context) {
    countSegments(added, 1, context);
    countSegments(removed, -1, context);
  }

  /** Call it before {@link #applyBatches}, whose new explicit candidates it would count. */
  void applyExpiry(ExpiryCounts expiry, List<Segment> segments, ScanContext context) {
    expiry.subtractFrom(target, prepared, segments, changeListener, context);
  }

  /** Takes all segments of the updated window that contain an itemset of the omitted rows. */
  void recountOmittedRows(List<Segment> segments, ScanContext context) {

    ScanSink sink =
        new ScanSink(
            target::getWatermark,
            _ -> {},
            candidates -> changeListener.accept(target.resolveCandidates(candidates)));
    prepared.counter().countRows(omittedRows::get, segments, sink, context);
    target.getImplicitBounds().removeSuspects(key -> omittedRows.get(Plan.getKeyParent(key)));
  }

  private void countSegments(List<Segment> segments, int sign, ScanContext context) {
    if (segments.isEmpty()) {
      return;
    }
    long basketCount = Segment.countBaskets(segments);
    boolean dense = basketCount * ITEMSETS_PER_BASKET > prepared.plan().size();
    // Of the implicit candidates, only the suspects have a bound that an expiry lowers.
    boolean omitsAll = sign < 0 && dense && target.getWatermark() > 0;
    int maxOmittedCount = omitsAll ? Integer.MAX_VALUE : computeMaxOmittedCount(basketCount);
    Sink sink =
        new Sink(
            sign,
            maxOmittedCount,
            dense,
            omitsAll ? target.getImplicitBounds().groupSuspects() : Int2ObjectMaps.emptyMap());
    PlanCounts counts = prepared.counter().count(segments, sink, context);
    changeListener.accept(
        target.updateCounts(
            sink.tracked.finishVector(counts.tracked()), counts.untrackedItems(), sign));
    if (sign > 0) {
      target.getImplicitBounds().raiseAllBounds(maxOmittedCount);
    }
  }

  /** Returns about the quota of {@code basketCount} baskets, or 0 for a small batch. */
  private int computeMaxOmittedCount(long basketCount) {
    if (target.getWatermark() == 0) {
      return 0;
    }
    long margin = Math.max(0, target.getQuota() - target.getImplicitBounds().getCommonBound());
    // The plan's minimum quota applies to the window; for each batch it would use up the margin.
    long doubleQuota = (long) (prepared.plan().getQuotaSupport() * 2 * basketCount);
    return (int) Math.min(Math.ceilDiv(doubleQuota, 2), margin / MARGIN_DIVISOR);
  }

  private final class Sink implements CandidateSink {
    private final TrackedCollector tracked = new TrackedCollector();
    private final boolean dense;
    private final int sign;
    private final int maxOmittedCount;
    private final Int2ObjectMap<IntArrayList> exemptSuspects;

    Sink(int sign, int maxOmittedCount, boolean dense, Int2ObjectMap<IntArrayList> exemptSuspects) {
      this.exemptSuspects = exemptSuspects;
      this.dense = dense;
      this.sign = sign;
      this.maxOmittedCount = maxOmittedCount;
    }

    @Override
    public int getWatermark() {
      return maxOmittedCount;
    }

    @Override
    public void listExemptItems(int parent, IntArrayList items) {
      source.listExplicitItems(parent, items);
      IntArrayList suspectItems = exemptSuspects.get(parent);
      if (suspectItems != null) {
        items.addAll(suspectItems);
        items.sort(null);
      }
    }

    @Override
    public boolean isRowOmitted(int parent) {
      return omittedRows.get(parent);
    }

    @Override
    public boolean acceptTracked(CountList counts) {
      if (dense) {
        tracked.addChunk(counts);
      }
      return dense;
    }

    @Override
    public void acceptCandidates(CountList candidates) {
      var sorted = candidates.toVector();
      synchronized (this) {
        changeListener.accept(target.updateCandidates(sorted, sign));
      }
    }
  }
}
