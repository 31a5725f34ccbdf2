package io.bordermine.site.border;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.wire.AdvanceTask;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Builds, moves and compares the counts of plan versions. Confined to the event loop. */
final class PlanOperations {
  /** About the number of a large plan's itemsets whose counts a basket changes. */
  private static final int ITEMSETS_PER_BASKET = 50;

  private final CopyContext copy;
  private final PlanRegistry registry;

  /** The reply to an advance, and the baskets in scope at its end. */
  record Advance(Report report, long basketCount) {}

  /** A move of counts. It returns null if it needs a scan and {@code longRunning} is false. */
  private interface Move<T> {
    @Nullable T applyMove(boolean longRunning, ScanContext context);
  }

  PlanOperations(CopyContext copy, PlanRegistry registry) {
    this.copy = copy;
    this.registry = registry;
  }

  /** Returns the report at {@code to} minus that at {@code from}. */
  CompletableFuture<Advance> refreshPlan(
      long version, SitePosition from, SitePosition to, Job job) {
    return registry.useSlot(
        version,
        slot -> {
          slot.usage.markReached();
          return ensureCounted(slot, from, job)
              .thenCompose(_ ->
                  slot.useCounts(
                      job,
                      counts ->
                          runMove(
                                  counts,
                                  job,
                                  (longRunning, context) ->
                                      counts.refresh(from, to, longRunning, context))
                              .thenApply(report -> new Advance(report, counts.getBasketCount()))));
        });
  }

  CompletableFuture<Advance> advancePlan(
      AdvanceTask task, SitePosition from, SitePosition to, Job job) {
    if (task.getBaseVersion() == task.getPlanVersion() && !task.getPrepareOnly()) {
      return refreshPlan(task.getPlanVersion(), from, to, job);
    }
    return registry.useSlot(
        task.getBaseVersion(),
        base ->
            registry.useSlot(
                task.getPlanVersion(),
                slot -> {
                  slot.usage.recordBase(base.version);
                  if (!task.getPrepareOnly()) {
                    base.usage.markReached();
                  }
                  registry.dropSupersededSlots();
                  return countVersions(base, slot, task, from, to, job)
                      .thenCompose(_ -> compareVersions(base, slot, task, from, to, job));
                }));
  }

  private CompletableFuture<?> countVersions(
      PlanSlot base, PlanSlot slot, AdvanceTask task, SitePosition from, SitePosition to, Job job) {
    return registry
        .fetchPlan(base)
        .thenCompose(plan ->
            task.getDeltasCount() == 0
                ? registry.fetchPlan(slot)
                : registry.decodePlan(slot, plan.plan(), task.getDeltasList()))
        .thenCompose(_ -> countBase(base, task.getPrepareOnly(), from, to, job))
        .thenCompose(_ -> ensureCounted(slot, to, job));
  }

  /** A preparation tries to count the base too, so that the advance that follows needs no scan. */
  private CompletableFuture<Boolean> countBase(
      PlanSlot base, boolean prepareOnly, SitePosition from, SitePosition to, Job job) {
    if (isEmpty(base)) {
      return completedFuture(true);
    }
    return prepareOnly
        ? ensureCounted(base, to, job).exceptionally(_ -> false)
        : ensureCounted(base, from, job);
  }

  /** The base stays at its position, so that its refreshes and a repeat cost no further move. */
  private CompletableFuture<Advance> compareVersions(
      PlanSlot base, PlanSlot slot, AdvanceTask task, SitePosition from, SitePosition to, Job job) {
    CompletableFuture<Optional<LocalCounts>> baseCounts =
        task.getPrepareOnly() || isEmpty(base)
            ? completedFuture(Optional.empty())
            : forkCounts(base, job)
                .thenCompose(fork -> moveCounts(fork, from, job))
                .thenApply(Optional::of);
    return baseCounts.thenComposeAsync(
        earlier ->
            slot.useCounts(
                job,
                counts ->
                    moveCounts(counts, to, job)
                        .thenCompose(_ ->
                            job.submitPass(
                                estimateComparisonSize(base.getPlan(), counts.getPlan(), from, to),
                                () -> {
                                  counts.checkExcessCount(
                                      base.getPlan(),
                                      Integer.toUnsignedLong(task.getMaxExcessCount()));
                                  Report report =
                                      task.getPrepareOnly()
                                          ? Report.EMPTY
                                          : counts.reportAdvance(earlier.orElse(null));
                                  earlier.ifPresent(LocalCounts::release);
                                  return new Advance(report, counts.getBasketCount());
                                }))),
        copy.getLoop());
  }

  /** Two versions share the pages of counters that neither the step nor a basket has changed. */
  private static long estimateComparisonSize(
      Plan base, Plan plan, SitePosition from, SitePosition to) {
    return Math.min(
        plan.size(),
        base.getQuotaSupport() != plan.getQuotaSupport()
            ? Long.MAX_VALUE
            : plan.size()
                - base.size()
                + ITEMSETS_PER_BASKET * LocalCounts.countChangedBaskets(from, to));
  }

  private static CompletableFuture<LocalCounts> moveCounts(
      LocalCounts counts, SitePosition target, Job job) {
    counts.stopRecording();
    return runMove(
        counts,
        job,
        (longRunning, context) -> counts.moveTo(target, longRunning, context) ? counts : null);
  }

  private static <T> CompletableFuture<T> runMove(LocalCounts counts, Job job, Move<T> move) {
    int itemsetCount = counts.getPlan().size();
    return job.submitUpdate(
            itemsetCount, context -> Optional.ofNullable(move.applyMove(false, context)))
        .thenCompose(result ->
            result.isPresent()
                ? completedFuture(result.get())
                : job.submitScan(
                    itemsetCount,
                    context -> Objects.requireNonNull(move.applyMove(true, context))));
  }

  CompletableFuture<LocalCounts> forkCounts(PlanSlot slot, Job job) {
    return slot.useCounts(job, counts -> job.submitUpdate(0, _ -> counts.fork()));
  }

  /** Completes on the loop once the slot has counts, which may be at another position. */
  CompletableFuture<Boolean> ensureCounted(PlanSlot slot, SitePosition position, Job job) {
    return registry
        .fetchPlan(slot)
        .thenCompose(plan -> slot.awaitCounts(job, builder -> buildCounts(plan, position, builder)))
        .thenApply(_ -> true);
  }

  /** Starts from the closest counted predecessor or a checkpoint, else from nothing. */
  private CompletableFuture<LocalCounts> buildCounts(
      PreparedPlan plan, SitePosition position, Job job) {
    List<PlanSlot> countedSlots = registry.listCountedSlots();
    return job.submitUpdate(0, _ -> findPredecessor(countedSlots, plan.plan()))
        .thenComposeAsync(
            source ->
                source.isEmpty()
                    ? completedFuture(Optional.<LocalCounts>empty())
                    : forkCounts(source.get(), job).handle((fork, _) -> Optional.ofNullable(fork)),
            copy.getLoop())
        .thenCompose(fork ->
            job.submitScan(
                fork.map(counts -> counts.estimateStepSize(plan.plan()))
                    .orElse((long) plan.plan().size()),
                context -> scanCounts(plan, fork.orElse(null), position, context)));
  }

  private static Optional<PlanSlot> findPredecessor(List<PlanSlot> countedSlots, Plan plan) {
    return countedSlots.stream()
        .sorted(
            Comparator.comparingInt((PlanSlot slot) -> -slot.getPlan().size())
                .thenComparingInt(slot -> -slot.getPlan().getDeltaCount()))
        .filter(slot -> slot.getPlan().isPredecessorOf(plan))
        .findFirst();
  }

  private LocalCounts scanCounts(
      PreparedPlan plan,
      @Nullable LocalCounts predecessor,
      SitePosition position,
      ScanContext context) {
    LocalCounts source = selectSource(plan, predecessor);
    if (source != null) {
      if (source.extendPlan(plan, position, context)) {
        return source;
      }
      source.release();
    }
    LocalCounts counts = new LocalCounts(plan, copy);
    counts.recount(position, context);
    return counts;
  }

  /** A tier's own checkpoint is closer than the counts of the tier that it was forked from. */
  private @Nullable LocalCounts selectSource(PreparedPlan plan, @Nullable LocalCounts predecessor) {
    if (predecessor != null && predecessor.getPlan().getTierId() == plan.plan().getTierId()) {
      return predecessor;
    }
    LocalCounts restored = new CheckpointStore(copy).restoreCounts(plan);
    if (restored == null) {
      return predecessor;
    }
    if (predecessor != null) {
      predecessor.release();
    }
    return restored;
  }

  private static boolean isEmpty(PlanSlot slot) {
    return slot.version == Plan.EMPTY.getVersion();
  }
}
