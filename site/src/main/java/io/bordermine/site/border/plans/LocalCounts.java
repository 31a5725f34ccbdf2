package io.bordermine.site.border.plans;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.border.baskets.BatchSet;
import io.bordermine.site.border.baskets.NewestSegments;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.counters.DeeperTier;
import io.bordermine.site.border.counters.ImplicitBounds;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.counters.ReportSum;
import io.bordermine.site.border.resources.CountMove;
import io.bordermine.site.border.resources.PreparedPlan;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.border.resources.RefusalException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One plan's counts at one log position, and the scans that move them to another position or a
 * larger plan. One thread uses an instance at a time.
 *
 * <p>A method that is cancelled or throws a {@link RefusalException} may be called again, if the
 * counts are still {@linkplain #isConsistent consistent}.
 */
public final class LocalCounts {

  /** How many baskets a window scan counts in the time that an update takes for one. */
  static final int UPDATE_COST_RATIO = 4;

  private final Window window;
  private final MemoryBudget budget;
  private final CopyContext copy;
  private PreparedPlan prepared;
  private BorderCounts counts;
  private SitePosition position = SitePosition.ORIGIN;

  /** False during an update in place, and after its failure. */
  private boolean consistent = true;

  /** The highest quota since the last recount. */
  private long peakQuota;

  /** The plan's quota support at the last recount or restart. */
  private double recountedQuotaSupport;

  /** The size of the counters when the current operation began, as the budget knows it. */
  private long chargedBytes;

  /** The position that {@link #changes} is relative to; null while changes are not recorded. */
  private @Nullable SitePosition changeOrigin;

  /** Where the last refresh started. Drift summaries start there again, and need the changes. */
  private @Nullable SitePosition previousFrom;

  private ReportSum changes = new ReportSum();

  /** Shared with the forks and the later versions of the tier. */
  private AtomicReference<@Nullable ExpiryCounts> nextExpiry = new AtomicReference<>();

  /** Sees the counters as they grow, and may throw a {@link RefusalException}. */
  private Consumer<BorderCounts> growthListener = _ -> {};

  /** The tracked itemsets without a count, and the expansions whose joins have no bound. */
  record Step(BitSet unknownIndexes, BitSet expansions) {
    BitSet listIndexes() {
      BitSet indexes = new BitSet();
      indexes.or(unknownIndexes);
      indexes.or(expansions);
      return indexes;
    }
  }

  /** Creates the counts of the empty log. */
  public LocalCounts(PreparedPlan prepared, CopyContext copy) {
    this.copy = copy;
    this.window = copy.window();
    this.budget = copy.budget();
    this.counts = new BorderCounts(0, window.getDictionary(), budget::getItemByteLimit);
    this.prepared = prepared;
    this.recountedQuotaSupport = prepared.plan().getQuotaSupport();
  }

  /**
   * Counts only the items in the scope of {@code successor}, at the position of {@code deeper}. A
   * step from there can take the joins of {@code deeper}, whose bounds the watermark covers.
   */
  static LocalCounts countItems(
      PreparedPlan successor, CopyContext copy, LocalCounts deeper, ScanContext context) {
    Plan plan = successor.plan();
    Plan root =
        Plan.EMPTY.extend(
            new PlanDelta(
                plan.getQuotaSupport(),
                List.of(),
                new long[0],
                new int[0],
                plan.getTierId(),
                plan.getMinQuota(),
                plan.getScope()));
    LocalCounts items =
        new LocalCounts(
            PreparedPlan.create(root, copy.window().getDictionary(), successor.filter()), copy);
    items.recount(deeper.position, context);
    if (deeper.counts.getWatermark() > 0) {
      items.counts.raiseWatermark((int) (items.counts.getQuota() / 2));
    }
    return items;
  }

  /** Returns an independent copy that does not record changes. */
  LocalCounts fork() {
    LocalCounts fork = new LocalCounts(prepared, copy);
    fork.counts = counts.copy();
    fork.position = position;
    fork.peakQuota = peakQuota;
    fork.recountedQuotaSupport = recountedQuotaSupport;
    fork.nextExpiry = nextExpiry;
    return fork;
  }

  /** Frees the item codes at once, instead of at a later collection. Nothing may follow it. */
  public void release() {
    counts.release();
  }

  private void replaceCounts(BorderCounts replacement) {
    if (!replacement.equals(counts)) {
      counts.release();
      counts = replacement;
    }
  }

  void writeTo(DataOutput output) throws IOException {

    output.writeLong(position.sequence());
    output.writeLong(position.chainHash());
    output.writeLong(position.insertedBaskets());
    output.writeLong(position.expiredBaskets());
    output.writeLong(peakQuota);
    counts.writeTo(output);
  }

  /** Replaces the counts by stored ones, or returns false if the log lacks their position. */
  boolean readFrom(DataInput input) throws IOException {
    SitePosition storedPosition =
        new SitePosition(input.readLong(), input.readLong(), input.readLong(), input.readLong());
    if (!window.containsPosition(storedPosition)) {
      return false;
    }
    peakQuota = input.readLong();
    counts = BorderCounts.readFrom(input, window.getDictionary(), budget::getItemByteLimit);
    position = storedPosition;
    return true;
  }

  void setGrowthListener(Consumer<BorderCounts> listener) {
    growthListener = listener;
  }

  /** Passes the final size to the growth listener, and removes it. */
  void finishGrowth() {
    growthListener.accept(counts);
    growthListener = _ -> {};
  }

  long getExplicitCount() {
    return counts.getExplicitCount();
  }

  Object getOrigin() {
    return counts.getOrigin();
  }

  Plan getPlan() {
    return prepared.plan();
  }

  boolean isConsistent() {
    return consistent;
  }

  public int getTrackedCount(int index) {
    return counts.getTrackedCount(index);
  }

  public SitePosition getPosition() {
    return position;
  }

  /** Returns the number of baskets in scope. */
  long getBasketCount() {
    return counts.getTrackedCount(Plan.ROOT);
  }

  long getByteSize() {
    ExpiryCounts expiry = nextExpiry.get();
    return counts.getByteSize() + (expiry == null ? 0 : expiry.getByteSize());
  }

  /** Counts {@code batches} ahead of their expiry, and returns their tracked counts. */
  public SparseVector prepareExpiry(BatchSet batches, ScanContext context) {
    ExpiryCounts expiry =
        window.readBatches(
            batches,
            prepared.filter(),
            context,
            segments -> new ExpiryCounts(prepared, counts, batches, segments, context));
    nextExpiry.set(expiry);
    return expiry.getTrackedCounts();
  }

  /**
   * Returns the report at {@code to} minus that at {@code from}, or null if that needs a long move
   * or a recount and {@code longRunning} is false. A small result is kept, so that a repeat costs
   * no counting.
   */
  @Nullable Report refresh(
      SitePosition from, SitePosition to, boolean longRunning, ScanContext context) {
    if (!from.equals(changeOrigin) && !startRecording(from, to, longRunning, context)) {
      return null;
    }
    if (!moveTo(to, longRunning, context)) {
      return null;
    }
    Report result = changes.computeSum();
    if (hasLargeChanges() && !from.equals(previousFrom)) {
      stopRecording();
    }
    previousFrom = from;
    return result;
  }

  /** Returns the heap of the recorded changes, which {@link #stopRecording} frees. */
  long getChangeBytes() {
    return changes.getByteSize();
  }

  boolean hasLargeChanges() {
    return getChangeBytes() > getByteSize() / 4;
  }

  /** Makes {@code from} the origin of the changes, by the shorter way to {@code to}. */
  private boolean startRecording(
      SitePosition from, SitePosition to, boolean longRunning, ScanContext context) {
    if (countChangedBaskets(position, to) < countChangedBaskets(from, to)) {
      LocalCounts earlier = forkAt(from, longRunning, context);
      if (earlier != null) {
        earlier.release();
      }
      return earlier != null;
    }
    stopRecording();
    if (!moveTo(from, longRunning, context)) {
      return false;
    }
    changeOrigin = from;
    return true;
  }

  /**
   * Returns a fork at {@code from}, or null as {@link #refresh} does, and records the changes since
   * then. Counts that have passed {@code from} thus count no basket in both directions, and add
   * none to their bounds twice.
   */
  @Nullable LocalCounts forkAt(SitePosition from, boolean longRunning, ScanContext context) {
    stopRecording();
    LocalCounts earlier = fork();
    earlier.changeOrigin = position;
    if (!earlier.moveTo(from, longRunning, context)) {
      earlier.release();
      return null;
    }
    changes.add(Report.EMPTY.subtract(earlier.changes.computeSum()));
    changeOrigin = from;
    earlier.stopRecording();
    return earlier;
  }

  /** Call it before a move that is no refresh. */
  void stopRecording() {
    changeOrigin = null;
    changes = new ReportSum();
  }

  /** Makes all excesses exact at {@code target}. Returns false as {@link #refresh} returns null. */
  boolean moveTo(SitePosition target, boolean longRunning, ScanContext context) {
    if (target.insertedBaskets() > position.insertedBaskets()) {
      copy.shared().memory.checkLimit(getPlan().size(), ProcessMemory.Purpose.MOVE);
    }
    if (updateTo(target, longRunning, context)) {
      return true;
    }
    if (longRunning) {
      recount(target, context);
    }
    return longRunning;
  }

  /** Does the same, but returns false instead of recounting. */
  private boolean updateTo(SitePosition target, boolean longRunning, ScanContext context) {
    chargedBytes = getByteSize();
    long maxBaskets =
        Math.max(
            copy.getTuning().shortMoveBaskets(),
            longRunning ? target.getBasketCount() / UPDATE_COST_RATIO : 0);
    if (countChangedBaskets(position, target) > maxBaskets || !applyOperations(target, context)) {
      return false;
    }
    resolveOverdueSuspects(context);
    return true;
  }

  private void resolveOverdueSuspects(ScanContext context) {
    if (counts.getImplicitBounds().findMaxSuspectBound() > counts.getQuota()) {
      resolveSuspects(counts.getQuota(), context);
    }
  }

  /** Returns the extent of a move to the farthest of {@code targets}. */
  CountMove measureMove(SitePosition... targets) {
    return new CountMove(
        getPlan().size(),
        Arrays.stream(targets)
            .mapToLong(target -> countChangedBaskets(position, target))
            .max()
            .orElse(0),
        position.getBasketCount());
  }

  public static long countChangedBaskets(SitePosition first, SitePosition second) {
    return Math.abs(first.insertedBaskets() - second.insertedBaskets())
        + Math.abs(first.expiredBaskets() - second.expiredBaskets());
  }

  /** Returns false if the batches alone do not suffice to reach {@code target}. */
  private boolean applyOperations(SitePosition target, ScanContext context) {
    if (position.sequence() == target.sequence()) {
      return counts.getImplicitBounds().getCommonBound() <= counts.getQuota();
    }
    ExpiryCounts expiry = nextExpiry.get();
    return window
        .readDifference(
            position.sequence(),
            target.sequence(),
            prepared.filter(),
            context,
            removed ->
                expiry != null && expiry.isApplicable(getPlan(), counts, removed)
                    ? expiry.batches
                    : new BatchSet(),
            baskets -> applyDifference(baskets, expiry, target, context))
        .orElse(false);
  }

  private boolean applyDifference(
      Window.Changes baskets,
      @Nullable ExpiryCounts expiry,
      SitePosition target,
      ScanContext context) {
    long basketCount =
        getBasketCount() + Segment.countBaskets(baskets.added()) - baskets.countRemoved();
    long targetQuota = getPlan().getQuota(basketCount);
    if (counts.getImplicitBounds().getCommonBound() > targetQuota) {
      return false;
    }
    counts.getImplicitBounds().reserveCells(computeSketchSize(basketCount));
    updateCounts(baskets, expiry, target, targetQuota, context);
    position = target;
    peakQuota = Math.max(peakQuota, targetQuota);
    return counts.getImplicitBounds().getCommonBound() <= targetQuota;
  }

  /** An update must apply wholly, so one that is long or reads the window works on a copy. */
  private void updateCounts(
      Window.Changes baskets,
      @Nullable ExpiryCounts expiry,
      SitePosition target,
      long targetQuota,
      ScanContext context) {
    List<Segment> added = baskets.added();
    long basketCount = Segment.countBaskets(added) + baskets.countRemoved();
    // The higher quota applies in between, which minimizes temporary excesses and suspects.
    long interimQuota = Math.max(counts.getQuota(), targetQuota);
    BitSet surgeRows = Surge.findRows(prepared, counts, interimQuota, added, context);
    boolean inPlace = basketCount <= copy.getTuning().shortMoveBaskets() && surgeRows.isEmpty();
    BorderCounts updated = inPlace ? counts : counts.copy();
    ReportSum change = new ReportSum();
    CountUpdate update =
        new CountUpdate(
            prepared,
            counts,
            updated,
            surgeRows,
            report -> {
              if (changeOrigin != null) {
                change.add(report);
              }
              enforceLimits(updated, change.countExcesses());
            });
    consistent = !inPlace;
    change.add(updated.changeQuota(interimQuota));
    ScanContext updateContext = inPlace ? context.toSequential() : context;
    if (expiry != null && !baskets.separated().isEmpty()) {
      update.applyExpiry(expiry, baskets.separated(), updateContext);
      basketCount -= Segment.countBaskets(baskets.separated());
    }
    update.applyBatches(added, baskets.removed(), updateContext);
    if (!surgeRows.isEmpty()) {
      window.scanOccurrences(
          target.sequence(),
          new NewestSegments(prepared, updated, surgeRows),
          "surge",
          context,
          segments -> {
            update.recountOmittedRows(segments, context);
            return true;
          });
    }
    change.add(updated.changeQuota(targetQuota));
    recordChange(change.computeSum());
    replaceCounts(updated);
    consistent = true;
    copy.metrics().recordUpdate(basketCount);
  }

  private void enforceLimits(BorderCounts updated, long changedExcessCount) {
    budget.checkExcessCount(changedExcessCount, updated.getQuota());
    updated.getImplicitBounds().limitSuspects(budget.getSuspectLimit());
    budget.enforceLimit(updated, chargedBytes);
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

  /**
   * Counts the suspects above {@code bound}, and those urgent ones that need no further segments. A
   * new item's suspects recur with every batch, and must not cause a scan of the whole window.
   */
  private void resolveSuspects(long bound, ScanContext context) {
    ImplicitBounds implicit = counts.getImplicitBounds();
    NewestSegments selector =
        new NewestSegments(prepared, counts, implicit.streamSuspectsAbove(bound));
    window.scanOccurrences(
        position.sequence(),
        selector,
        "suspects",
        context,
        segments -> {
          long[] keys =
              implicit
                  .streamSuspectsAbove(Math.min(bound, implicit.getUrgentBound(counts.getQuota())))
                  .filter(selector::hasAllOccurrences)
                  .sorted()
                  .toArray();
          recordChange(
              counts.resolveCandidates(
                  prepared.counter().countCandidates(keys, segments, context).toVector()));
          Arrays.stream(keys).forEach(implicit::removeSuspect);
          return true;
        });
  }

  /** Replaces all counters by a scan of the window at {@code target}. */
  void recount(SitePosition target, ScanContext context) {

    BorderCounts recounted =
        window.scanUnfiltered(
            target.sequence(),
            getPlan().getScope(),
            "recount",
            context,
            segments -> {
              long basketCount = Segment.countBaskets(segments);
              BorderCounts result =
                  new BorderCounts(
                      getPlan().getQuota(basketCount),
                      window.getDictionary(),
                      budget::getItemByteLimit);
              result.addScanResult(
                  prepared
                      .counter()
                      .count(
                          segments, prepared.filter(), prepareScan(result, basketCount), context));
              return result;
            });
    if (changeOrigin != null) {
      checkExcessCount(recounted, Plan.EMPTY, 0);
      recordChange(recounted.subtractReport(counts));
    }
    replaceCounts(recounted);
    position = target;
    peakQuota = counts.getQuota();
    recountedQuotaSupport = getPlan().getQuotaSupport();
  }

  /** Returns whether {@link #tightenBounds} should run before a refresh has to wait for a scan. */
  boolean hasLooseBounds() {
    ImplicitBounds implicit = counts.getImplicitBounds();
    return isRecountDue()
        || implicit.findMaxSuspectBound() > implicit.getScanBound(counts.getQuota());
  }

  /** Returns whether {@link #tightenBounds} would count the whole plan. */
  boolean isRecountDue() {
    ImplicitBounds implicit = counts.getImplicitBounds();
    // A tier whose support has been lowered is likely to be lowered again.
    return implicit.getOverflowCount() > budget.getOverflowLimit()
        || implicit.isMarginExhausted(counts.getQuota(), peakQuota)
        || (implicit.getWatermark() > 0
            && 8 * getPlan().getQuotaSupport() < 7 * recountedQuotaSupport);
  }

  /** Moves to {@code target} and restores the margin between the bounds and the quota. */
  void tightenBounds(SitePosition target, ScanContext context) {
    if (isRecountDue()) {
      recount(target, context);
      return;
    }
    moveTo(target, true, context);
    if (hasLooseBounds()) {
      resolveSuspects(counts.getImplicitBounds().getScanBound(counts.getQuota()), context);
    }
  }

  /**
   * Changes to {@code successor} at {@code target}, and returns what {@link #finishStep} must scan
   * for, or null if the successor needs a recount. A failure leaves the counts unusable.
   *
   * @param deeper the counts of another plan with the same scope at {@code target}
   */
  @Nullable Step beginStep(
      PreparedPlan successor,
      SitePosition target,
      @Nullable LocalCounts deeper,
      ScanContext context) {
    // A higher minimum is the remedy for baskets whose excesses this plan cannot hold.
    if (successor.plan().getMinQuota() > Math.max(counts.getQuota(), getPlan().getMinQuota())
        || !hasMarginFor(successor.plan())
        || !updateTo(target, true, context)
        || !hasMarginFor(successor.plan())) {
      return null;
    }
    Plan base = getPlan();
    counts.setQuota(successor.plan().getQuota(getBasketCount()));
    peakQuota = Math.max(peakQuota, counts.getQuota());
    BitSet unknownIndexes =
        trackKnownItemsets(successor.plan(), successor.polledJoins().findIndexes(base));
    prepared = successor;
    if (getPlan().getTierId() != base.getTierId()) {
      nextExpiry = new AtomicReference<>();
    }
    Step step = new Step(unknownIndexes, getPlan().findAddedExpansions(base));
    if (deeper != null) {
      ScanSink sink = prepareScan(counts, getBasketCount());
      DeeperTier source = new DeeperTier(deeper.getPlan(), deeper.counts, getPlan(), counts);
      source.copyTrackedCounts(step.unknownIndexes);
      source.copyJoins(step.expansions, sink, context);
    }
    growthListener.accept(counts);
    return step;
  }

  void finishStep(Step step, ScanContext context) {
    BitSet scannedIndexes = step.listIndexes();
    if (!scannedIndexes.isEmpty()) {
      ScanSink sink = prepareScan(counts, getBasketCount());
      int[] unknownIndexes = step.unknownIndexes.stream().toArray();
      counts.addScanResult(
          window.scanOccurrences(
              position.sequence(),
              new NewestSegments(prepared, counts, scannedIndexes),
              "expansion",
              context,
              segments ->
                  prepared
                      .counter()
                      .countAdded(step.expansions, unknownIndexes, segments, sink, context)));
    }
    resolveOverdueSuspects(context);
  }

  /** Changes to a plan that the current one was built from. It needs no scan. */
  LocalCounts revertTo(PreparedPlan predecessor) {
    Plan base = predecessor.plan();
    counts.revertSteps(getPlan(), base, prepared.polledJoins().findIndexes(base));
    peakQuota = Math.max(peakQuota, counts.getQuota());
    prepared = predecessor;
    return this;
  }

  private boolean hasMarginFor(Plan successor) {
    long quota = successor.getQuota(getBasketCount());
    return quota >= counts.getQuota()
        || (counts.getImplicitBounds().getCommonBound() <= quota
            && 8L * counts.getWatermark() <= 7 * quota);
  }

  /** Returns the size of the step to {@code successor}, or 0 if its quota needs a recount. */
  long estimateStepSize(Plan successor) {
    return hasMarginFor(successor)
        ? Math.max(
            successor.size() - getPlan().size(),
            successor.findAddedExpansions(getPlan()).cardinality())
        : 0;
  }

  /** Returns the new plan indexes whose counts are unknown. */
  private BitSet trackKnownItemsets(Plan successor, BitSet polledJoins) {
    BitSet unknownIndexes = new BitSet();
    for (int index = getPlan().size(); index < successor.size(); index++) {
      long key = Plan.createKey(successor.getParent(index), successor.getItem(index));
      if (successor.getParent(index) == Plan.ROOT) {
        String name = successor.getItemNames().get(successor.getItem(index));
        counts.trackItem(name, index);
      } else if (!polledJoins.get(index) || !counts.trackCandidate(key, index)) {
        unknownIndexes.set(index);
      }
    }
    return unknownIndexes;
  }

  /**
   * Refuses if the reply to {@code task}, which starts at {@code base}, would exceed its limits.
   */
  void checkExcessCount(Plan base, AdvanceTask task) {
    checkExcessCount(counts, base, Integer.toUnsignedLong(task.getMaxExcessCount()));
    if (task.getMaxNamedItemCount() > 0
        && counts.countItemExcesses() > task.getMaxNamedItemCount()) {
      throw new RefusalException(
          RefusalReason.TOO_MANY_CANDIDATES,
          "more than max_named_item_count=%d items exceed the quota of %d"
              .formatted(task.getMaxNamedItemCount(), counts.getQuota()));
    }
  }

  private void checkExcessCount(BorderCounts checked, Plan base, long maxExcessCount) {
    long excessCount =
        checked.countAddedExcesses(
            base,
            getPlan(),
            Math.min(
                budget.getExcessLimit(), maxExcessCount > 0 ? maxExcessCount : Long.MAX_VALUE));
    budget.checkExcessCount(excessCount, checked.getQuota());
    if (maxExcessCount > 0 && excessCount > maxExcessCount) {
      throw new RefusalException(
          RefusalReason.TOO_MANY_CANDIDATES,
          "more than max_excess_count=%d candidates exceed the quota of %d"
              .formatted(maxExcessCount, counts.getQuota()));
    }
  }

  /** Returns the reply to an advance from {@code base}, or from the empty plan if it is null. */
  Report reportAdvance(@Nullable LocalCounts base) {
    if (base == null) {
      return counts.subtractReport(
          new BorderCounts(0, window.getDictionary(), budget::getItemByteLimit));
    }
    return base.position.equals(position) && base.counts.getQuota() == counts.getQuota()
        ? counts.reportAdditions(base.counts)
        : counts.subtractReport(base.counts).add(reportPolledExcesses(base.getPlan()));
  }

  /**
   * Returns the excesses, under the quota of {@code base}, of its candidates that are now tracked.
   */
  private Report reportPolledExcesses(Plan base) {
    Plan plan = getPlan();
    long quota = base.getQuota(counts.getTrackedCount(Plan.ROOT));
    BitSet polledJoins = prepared.polledJoins().findIndexes(base);
    CountList excesses = new CountList();
    SortedMap<String, Long> itemExcesses = new TreeMap<>();
    for (int index = base.size(); index < plan.size(); index++) {
      int excess = (int) Plan.computeExcess(counts.getTrackedCount(index), quota);
      long key = Plan.createKey(plan.getParent(index), plan.getItem(index));
      if (excess > 0 && plan.getParent(index) == Plan.ROOT) {
        itemExcesses.put(plan.getItemNames().get(plan.getItem(index)), (long) excess);
      } else if (excess > 0 && polledJoins.get(index)) {
        excesses.add(key, excess);
      }
    }
    return new Report(SparseVector.EMPTY, excesses.toVector(), itemExcesses);
  }

  /** Returns a sink that adds candidates to {@code target} within the budget. */
  private ScanSink prepareScan(BorderCounts target, long basketCount) {
    chargedBytes = getByteSize();
    budget.prepareScan(target, prepared.joinCount(), basketCount, chargedBytes);
    return new ScanSink(
        target::getWatermark,
        tracked -> {
          target.addTracked(tracked);
          growthListener.accept(target);
        },
        candidates -> {
          target.addCandidates(candidates);
          budget.enforceLimit(target, chargedBytes);
          growthListener.accept(target);
        });
  }
}
