package io.bordermine.site.border.plans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.resources.CountMove;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.PreparedPlan;
import io.bordermine.site.border.resources.ProcessMemory.ReportPermit;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds, moves and compares the counts of plan versions. Confined to the event loop. */
public final class PlanOperations {
  private final CopyContext copy;
  private final PlanRegistry registry;

  /** The reply to an advance, and the plan and the baskets in scope at its end. */
  public record Advance(Report report, Plan plan, long basketCount) {
    Advance(Report report, LocalCounts counts) {
      this(report, counts.getPlan(), counts.getBasketCount());
    }
  }

  /** A move of counts. It returns null if it needs a scan and {@code longRunning} is false. */
  private interface Move<T> {
    @Nullable T applyMove(boolean longRunning, ScanContext context);
  }

  public PlanOperations(CopyContext copy, PlanRegistry registry) {
    this.copy = copy;
    this.registry = registry;
  }

  /** Returns the report at {@code to} minus that at {@code from}. */
  public CompletableFuture<Advance> refreshPlan(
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
                                  counts.measureMove(from, to),
                                  job,
                                  (longRunning, context) ->
                                      counts.refresh(from, to, longRunning, context))
                              .thenApply(report -> new Advance(report, counts))));
        });
  }

  /** The caller releases {@code permit} once it has encoded the report. */
  public CompletableFuture<Advance> advancePlan(
      AdvanceTask task, SitePosition from, SitePosition to, Job job, ReportPermit permit) {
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
                  if (task.getPrepareOnly()) {
                    registry.dropReplacedSteps(base, slot);
                  } else {
                    base.usage.markReached();
                  }
                  registry.dropSupersededSlots();
                  return countVersions(base, slot, task, from, to, job)
                      .thenCompose(_ -> compareVersions(base, slot, task, from, to, job, permit));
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
        .thenCompose(_ ->
            ensureCounted(
                slot, base.isCounted() ? SitePosition.max(to, base.getPosition()) : to, job));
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
      PlanSlot base,
      PlanSlot slot,
      AdvanceTask task,
      SitePosition from,
      SitePosition to,
      Job job,
      ReportPermit permit) {
    boolean needsBase = !task.getPrepareOnly() && !isEmpty(base);
    // One move to `from` then serves both versions.
    boolean revertsStep =
        needsBase
            && from.equals(to)
            && slot.isSuccessorOf(base.getPlan())
            && !(base.isCounted() && base.getPosition().equals(from));
    PreparedPlan basePlan = Objects.requireNonNull(base.findPlan());
    Comparison comparison =
        new Comparison(
            task,
            basePlan.plan(),
            estimateComparisonSize(base.getPlan(), slot.getPlan(), from, to),
            job,
            permit);
    CompletableFuture<Optional<LocalCounts>> baseCounts =
        needsBase && !revertsStep
            ? base.forkCounts(job)
                .thenCompose(fork -> moveCounts(fork, from, job))
                .thenApply(Optional::of)
            : completedFuture(Optional.empty());
    return baseCounts.thenComposeAsync(
        earlier ->
            useCountsAt(
                slot,
                to,
                job,
                counts ->
                    revertsStep
                        ? job.submitPass(comparison.size, () -> counts.fork().revertTo(basePlan))
                            .thenCompose(fork -> moveCounts(fork, from, job))
                            .thenCompose(fork -> comparison.compare(counts, Optional.of(fork)))
                        : comparison.compare(counts, earlier)),
        copy.getLoop());
  }

  /**
   * Gives {@code operation} the counts of {@code slot} at {@code position}. Counts that have passed
   * it stay where they are, because the next refresh leads there again.
   */
  private <T> CompletableFuture<T> useCountsAt(
      PlanSlot slot,
      SitePosition position,
      Job job,
      Function<LocalCounts, CompletableFuture<T>> operation) {
    return slot.useCounts(
        job,
        counts ->
            counts.getPosition().sequence() <= position.sequence()
                ? moveCounts(counts, position, job).thenCompose(operation)
                : runMove(
                        counts.measureMove(position),
                        job,
                        (longRunning, context) -> counts.forkAt(position, longRunning, context))
                    .thenCompose(
                        fork -> operation.apply(fork).whenComplete((_, _) -> fork.release())));
  }

  /** The last pass of an advance from {@code base}, over about {@code size} itemsets. */
  private record Comparison(AdvanceTask task, Plan base, long size, Job job, ReportPermit permit) {
    CompletableFuture<Advance> compare(LocalCounts counts, Optional<LocalCounts> earlier) {
      return permit
          .acquire(task.getPrepareOnly() ? 0 : size + countAddedCandidates(counts, earlier))
          .thenCompose(_ ->
              job.submitPass(
                  size,
                  () -> {
                    counts.checkExcessCount(base, task);
                    Report report =
                        task.getPrepareOnly()
                            ? Report.EMPTY
                            : counts.reportAdvance(earlier.orElse(null));
                    earlier.ifPresent(LocalCounts::release);
                    return new Advance(report, counts);
                  }));
    }
  }

  private static long countAddedCandidates(LocalCounts counts, Optional<LocalCounts> base) {
    return Math.max(
        0, counts.getExplicitCount() - base.map(LocalCounts::getExplicitCount).orElse(0L));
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
                + CountMove.ITEMSETS_PER_BASKET * LocalCounts.countChangedBaskets(from, to));
  }

  private CompletableFuture<LocalCounts> moveCounts(
      LocalCounts counts, SitePosition target, Job job) {
    counts.stopRecording();
    return runMove(
        counts.measureMove(target),
        job,
        (longRunning, context) -> counts.moveTo(target, longRunning, context) ? counts : null);
  }

  private <T> CompletableFuture<T> runMove(CountMove extent, Job job, Move<T> move) {
    Function<ScanContext, T> longMove =
        context -> Objects.requireNonNull(move.applyMove(true, context));
    return job.submitUpdate(extent, context -> Optional.ofNullable(move.applyMove(false, context)))
        .thenCompose(result -> {
          if (result.isPresent()) {
            return completedFuture(result.get());
          }
          // Over few baskets, only a recount is long.
          return extent.basketCount() > copy.getTuning().shortMoveBaskets()
              ? job.submitStep(0, extent, longMove)
              : job.submitScan(extent.itemsetCount(), longMove);
        });
  }

  /** Completes on the loop once the slot has counts, which may be at another position. */
  CompletableFuture<Boolean> ensureCounted(PlanSlot slot, SitePosition position, Job job) {
    return registry
        .fetchPlan(slot)
        .thenCompose(plan ->
            slot.awaitCounts(
                job,
                builder ->
                    createBuilder(plan, position, builder)
                        .buildCounts(registry.listCountedSlots())))
        .thenApply(_ -> true);
  }

  /** Brings {@code counts}, which no slot owns, to the plan of {@code slot} at {@code position}. */
  CompletableFuture<LocalCounts> deriveCounts(
      LocalCounts counts, PlanSlot slot, SitePosition position, Job job) {
    return slot.version == counts.getPlan().getVersion()
        ? moveCounts(counts, position, job)
        : createBuilder(Objects.requireNonNull(slot.findPlan()), position, job)
            .buildCounts(Optional.of(counts), registry.listCountedSlots());
  }

  private CountBuilder createBuilder(PreparedPlan plan, SitePosition position, Job job) {
    return new CountBuilder(
        copy,
        plan,
        position,
        job,
        new BuildReservation(
            copy.shared().memory, plan.plan(), job, registry.computeDistinctBytes()));
  }

  private static boolean isEmpty(PlanSlot slot) {
    return slot.version == Plan.EMPTY.getVersion();
  }
}
