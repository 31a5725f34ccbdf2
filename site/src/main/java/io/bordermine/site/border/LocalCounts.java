package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.wire.RefusalReason;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One plan's counts at one log position, and the scans that move them to another position or a
 * larger plan. One thread uses an instance at a time.
 *
 * <p>A method that is cancelled or throws a {@link RefusalException} leaves a consistent state, and
 * may be called again.
 */
final class LocalCounts {

  /** How many baskets a window scan counts in the time that an update takes for one. */
  private static final int UPDATE_COST_RATIO = 4;

  private final Window window;
  private final MemoryBudget budget;
  private final BorderMetrics metrics;
  private PreparedPlan prepared;
  private BorderCounts counts = new BorderCounts(0);
  private SitePosition position = SitePosition.ORIGIN;

  /** The highest quota since the last recount. */
  private long peakQuota;

  /** The size of the counters when the current operation began, as the budget knows it. */
  private long chargedBytes;

  /** The position that {@link #changes} is relative to; null while changes are not recorded. */
  private @Nullable SitePosition changeOrigin;

  /** Where the last refresh started. Drift summaries start there again, and need the changes. */
  private @Nullable SitePosition previousFrom;

  private ReportSum changes = new ReportSum();

  /** Creates the counts of the empty log. */
  LocalCounts(PreparedPlan prepared, Window window, MemoryBudget budget, BorderMetrics metrics) {
    this.window = window;
    this.budget = budget;
    this.metrics = metrics;
    this.prepared = prepared;
  }

  /** Returns an independent copy that does not record changes. */
  LocalCounts fork() {
    LocalCounts fork = new LocalCounts(prepared, window, budget, metrics);
    fork.counts = counts.copy();
    fork.position = position;
    fork.peakQuota = peakQuota;
    return fork;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(position.sequence());
    output.writeLong(position.chainHash());
    output.writeLong(position.insertedBaskets());
    output.writeLong(position.expiredBaskets());
    output.writeLong(peakQuota);
    counts.writeTo(output, window.getDictionary());
  }

  /** Replaces the counts by stored ones, or returns false if the log lacks their position. */
  boolean readFrom(DataInput input) throws IOException {
    SitePosition storedPosition =
        new SitePosition(input.readLong(), input.readLong(), input.readLong(), input.readLong());
    if (!window.containsPosition(storedPosition)) {
      return false;
    }
    peakQuota = input.readLong();
    counts = BorderCounts.readFrom(input, window.getDictionary());
    position = storedPosition;
    return true;
  }

  Plan getPlan() {
    return prepared.plan();
  }

  SitePosition getPosition() {
    return position;
  }

  long getByteSize() {
    return counts.getByteSize();
  }

  /**
   * Returns the report at {@code to} minus that at {@code from}, or null if that needs a long move
   * or a recount and {@code longRunning} is false. A small result is kept, so that a repeat costs
   * no counting.
   */
  @Nullable Report refresh(
      SitePosition from, SitePosition to, boolean longRunning, ScanContext context) {
    if (!from.equals(changeOrigin)) {
      stopRecording();
      if (!moveTo(from, longRunning, context)) {
        return null;
      }
      changeOrigin = from;
    }
    if (!moveTo(to, longRunning, context)) {
      return null;
    }
    Report result = changes.computeSum();
    if (result.getByteSize() > getByteSize() / 4 && !from.equals(previousFrom)) {
      stopRecording();
    }
    previousFrom = from;
    return result;
  }

  private void stopRecording() {
    changeOrigin = null;
    changes = new ReportSum();
  }

  /** Makes all excesses exact at {@code target}. Returns false as {@link #refresh} returns null. */
  boolean moveTo(SitePosition target, boolean longRunning, ScanContext context) {
    chargedBytes = getByteSize();
    long maxBaskets =
        Math.max(
            budget.getTuning().shortMoveBaskets(),
            longRunning ? target.getBasketCount() / UPDATE_COST_RATIO : 0);
    if (countChangedBaskets(position, target) <= maxBaskets && applyOperations(target, context)) {
      if (counts.getImplicitBounds().findMaxSuspectBound() > counts.getQuota()) {
        resolveSuspects(context);
      }
      return true;
    }
    if (longRunning) {
      recount(target, context);
    }
    return longRunning;
  }

  static long countChangedBaskets(SitePosition first, SitePosition second) {
    return Math.abs(first.insertedBaskets() - second.insertedBaskets())
        + Math.abs(first.expiredBaskets() - second.expiredBaskets());
  }

  /** Returns false if the batches alone do not suffice to reach {@code target}. */
  private boolean applyOperations(SitePosition target, ScanContext context) {
    long targetQuota = getPlan().getQuota(target.getBasketCount());
    // The higher quota applies in between, which minimizes temporary excesses and suspects.
    recordChange(counts.changeQuota(Math.max(counts.getQuota(), targetQuota)));
    peakQuota = Math.max(peakQuota, targetQuota);
    if (counts.getImplicitBounds().getCommonBound() > targetQuota
        || (position.sequence() != target.sequence() && !applyDifference(target, context))
        || counts.getImplicitBounds().getCommonBound() > targetQuota) {
      return false;
    }
    recordChange(counts.changeQuota(targetQuota));
    return true;
  }

  /** Returns false if a batch has been reclaimed. */
  private boolean applyDifference(SitePosition target, ScanContext context) {
    Window.Difference difference = window.computeDifference(position.sequence(), target.sequence());
    counts.getImplicitBounds().initializeSketch(computeSketchSize(target.getBasketCount()));
    try {
      position =
          window.readBatches(
              difference.added(),
              context,
              added ->
                  window.readBatches(
                      difference.removed(),
                      context,
                      removed -> {
                        updateCounts(added, removed, target, context);
                        return target;
                      }));
      return true;
    } catch (RefusalException e) {
      if (e.getReason() != RefusalReason.HISTORY_RECLAIMED) {
        throw e;
      }
      return false;
    }
  }

  /** An update must apply wholly, so one that is long or reads the window works on a copy. */
  private void updateCounts(
      List<Segment> added, List<Segment> removed, SitePosition target, ScanContext context) {
    long basketCount = Segment.countBaskets(added) + Segment.countBaskets(removed);
    BitSet surgeRows = Surge.findRows(prepared, counts, added, context);
    boolean inPlace = basketCount <= budget.getTuning().shortMoveBaskets() && surgeRows.isEmpty();
    BorderCounts updated = inPlace ? counts : counts.copy();
    CountUpdate update =
        new CountUpdate(prepared, counts, updated, surgeRows, () -> enforceLimits(updated));
    Report change = update.applyBatches(added, removed, inPlace ? ScanContext.SEQUENTIAL : context);
    if (!surgeRows.isEmpty()) {
      RequiredItems items = new RequiredItems(prepared, updated, surgeRows.stream());
      recordChange(
          window.scanOccurrences(
              target.sequence(),
              items,
              "surge",
              context,
              segments -> update.recountOmittedRows(segments, context)));
    }
    recordChange(change);
    counts = updated;
    metrics.recordUpdate(basketCount);
  }

  private void enforceLimits(BorderCounts updated) {
    updated.getImplicitBounds().limitSuspects(budget.getSuspectLimit());
    try {
      budget.enforceLimit(updated, chargedBytes);
    } catch (RefusalException e) {
      // The counters are between two positions, so only a recount may follow.
      updated.getImplicitBounds().discardBounds();
      stopRecording();
      throw e;
    }
  }

  private int computeSketchSize(long basketCount) {
    long cellCount = Math.min(Math.max(4L * getPlan().size(), basketCount / 16), 4 * basketCount);
    return Math.clamp(cellCount, 1, 1 << 24);
  }

  private void recordChange(Report change) {
    if (changeOrigin != null) {
      changes.add(change);
    }
  }

  private void resolveSuspects(ScanContext context) {
    long[] keys = counts.getImplicitBounds().listUrgentSuspects(counts.getQuota());
    RequiredItems items =
        new RequiredItems(prepared, counts, Arrays.stream(keys).mapToInt(Plan::getKeyParent));
    recordChange(
        counts.resolveCandidates(
            window.scanOccurrences(
                position.sequence(),
                items,
                "suspects",
                context,
                segments ->
                    prepared.counter().countCandidates(keys, segments, context).toVector())));
    Arrays.stream(keys).forEach(counts.getImplicitBounds()::removeSuspect);
  }

  /** Replaces all counters by a scan of the window at {@code target}. */
  void recount(SitePosition target, ScanContext context) {
    BorderCounts recounted = new BorderCounts(getPlan().getQuota(target.getBasketCount()));
    ScanSink sink = prepareScan(recounted, prepared, target);
    recounted.addScanResult(
        window.scanWindow(
            target.sequence(),
            "recount",
            context,
            segments -> prepared.counter().count(segments, sink, context)));
    if (changeOrigin != null) {
      recordChange(
          recounted
              .createReport(Plan.EMPTY, getPlan(), Long.MAX_VALUE)
              .subtract(counts.createReport(Plan.EMPTY, getPlan(), Long.MAX_VALUE)));
    }
    counts = recounted;
    position = target;
    peakQuota = counts.getQuota();
  }

  /** Returns whether {@link #tightenBounds} should run before a refresh has to wait for a scan. */
  boolean hasLooseBounds() {
    return isRecountDue() || counts.getImplicitBounds().isSuspectScanDue(counts.getQuota());
  }

  private boolean isRecountDue() {
    ImplicitBounds implicit = counts.getImplicitBounds();
    return implicit.getOverflowCount() > budget.getSuspectLimit() / 8
        || (implicit.getWatermark() > 0 && counts.getQuota() < peakQuota - peakQuota / 8);
  }

  /** Moves to {@code target} and restores the margin between the bounds and the quota. */
  void tightenBounds(SitePosition target, ScanContext context) {
    if (isRecountDue()) {
      recount(target, context);
      return;
    }
    moveTo(target, true, context);
    if (hasLooseBounds()) {
      resolveSuspects(context);
    }
  }

  /** Changes to {@code successor}, and scans only for the counts that are not known. */
  void extendPlan(PreparedPlan successor, ScanContext context) {
    if (successor.plan().getVersion() == getPlan().getVersion()) {
      return;
    }
    long quota = successor.plan().getQuota(position.getBasketCount());
    if (counts.getImplicitBounds().getCommonBound() > quota) {
      LocalCounts recounted = new LocalCounts(successor, window, budget, metrics);
      recounted.recount(position, context);
      prepared = successor;
      counts = recounted.counts;
      peakQuota = quota;
      return;
    }
    BorderCounts extended = counts.copy();
    extended.setQuota(quota);
    peakQuota = Math.max(peakQuota, quota);

    int[] unknownIndexes = trackKnownItemsets(successor.plan(), extended);
    BitSet scannedIndexes = successor.plan().findAddedExpansions(getPlan());
    Arrays.stream(unknownIndexes).forEach(scannedIndexes::set);
    if (!scannedIndexes.isEmpty()) {
      ScanSink sink = prepareScan(extended, successor, position);
      extended.addScanResult(
          window.scanOccurrences(
              position.sequence(),
              new RequiredItems(successor, extended, scannedIndexes.stream()),
              "expansion",
              context,
              segments ->
                  successor
                      .counter()
                      .countAdded(getPlan(), unknownIndexes, segments, sink, context)));
    }
    prepared = successor;
    counts = extended;
  }

  /** Returns the new plan indexes whose counts are unknown. */
  private int[] trackKnownItemsets(Plan successor, BorderCounts extended) {
    IntArrayList unknownIndexes = new IntArrayList();
    for (int index = getPlan().size(); index < successor.size(); index++) {
      long key = Plan.createKey(successor.getParent(index), successor.getItem(index));
      if (successor.getParent(index) == Plan.ROOT) {
        String name = successor.getItemNames().get(successor.getItem(index));
        extended.trackItem(window.getDictionary().findCode(name), index);
      } else if (!PlanRelations.isJoin(getPlan(), key) || !extended.trackCandidate(key, index)) {
        unknownIndexes.add(index);
      }
    }
    return unknownIndexes.toIntArray();
  }

  /** Refuses if this plan has more than {@code maxExcessCount} excesses that {@code base} lacks. */
  void checkExcessCount(Plan base, long maxExcessCount) {
    if (maxExcessCount > 0 && counts.countAddedExcesses(base) > maxExcessCount) {
      throw new RefusalException(
          RefusalReason.TOO_MANY_CANDIDATES,
          "more than max_excess_count=%d candidates exceed the quota of %d"
              .formatted(maxExcessCount, counts.getQuota()));
    }
  }

  /** Returns the reply to an advance from the plan and the position of {@code base}. */
  Report reportAdvance(LocalCounts base) {
    Report report = counts.createReport(Plan.EMPTY, getPlan(), Long.MAX_VALUE);
    Plan basePlan = base.getPlan();
    return basePlan.getVersion() == Plan.EMPTY.getVersion()
        ? report
        : report
            .add(reportPolledExcesses(basePlan))
            .subtract(base.counts.createReport(Plan.EMPTY, basePlan, Long.MAX_VALUE));
  }

  /**
   * Returns the excesses, under the quota of {@code base}, of its candidates that are now tracked.
   */
  private Report reportPolledExcesses(Plan base) {
    Plan plan = getPlan();
    long quota = base.getQuota(counts.getTrackedCount(Plan.ROOT));
    CountList excesses = new CountList();
    CountList itemExcesses = new CountList();
    for (int index = base.size(); index < plan.size(); index++) {
      int excess = (int) Plan.computeExcess(counts.getTrackedCount(index), quota);
      long key = Plan.createKey(plan.getParent(index), plan.getItem(index));
      if (excess > 0 && plan.getParent(index) == Plan.ROOT) {
        itemExcesses.add(
            window.getDictionary().findCode(plan.getItemNames().get(plan.getItem(index))), excess);
      } else if (excess > 0 && PlanRelations.isJoin(base, key)) {
        excesses.add(key, excess);
      }
    }
    return new Report(SparseVector.EMPTY, excesses.toVector(), itemExcesses.toVector());
  }

  /** Reports the counts and the excesses that this plan has and {@code base} lacks. */
  Report reportExpansion(Plan base, long maxExcessCount) {
    return counts.createReport(base, getPlan(), maxExcessCount);
  }

  /** Returns a sink that adds candidates to {@code target} within the budget. */
  private ScanSink prepareScan(
      BorderCounts target, PreparedPlan plan, SitePosition scannedPosition) {
    chargedBytes = getByteSize();
    budget.prepareScan(target, plan.joinCount(), scannedPosition.getBasketCount(), chargedBytes);
    return new ScanSink(
        target::getWatermark,
        candidates -> {
          target.addCandidates(candidates);
          budget.enforceLimit(target, chargedBytes);
        });
  }
}
