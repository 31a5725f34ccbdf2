package io.bordermine.site.border.plans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.site.border.counters.DeeperTier;
import io.bordermine.site.border.resources.CountMove;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.PreparedPlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the counts of one plan version at {@code position}, from the cheapest source. */
record CountBuilder(
    CopyContext copy,
    PreparedPlan prepared,
    SitePosition position,
    Job job,
    BuildReservation reservation) {
  /** About the time of a scan for each itemset of a step; see journal/decisions/small-steps.md. */
  private static final Duration SCAN_TIME_PER_ITEMSET = Duration.ofNanos(100_000);

  /** A step waits for a deeper tier for as long as its scan would take, up to this size. */
  private static final int MAX_WAIT_ITEMSETS = 2_500;

  /** A step of this size costs about as much as a scan for the whole plan. */
  private static final double FULL_SCAN_ITEMSETS = 100_000;

  private record StartedStep(LocalCounts counts, LocalCounts.Step step) {}

  /**
   * Starts from a later version of the tier, the closest predecessor or a checkpoint, else from
   * nothing. Call it on the loop.
   */
  CompletableFuture<LocalCounts> buildCounts(List<PlanSlot> countedSlots) {
    return forkCounts(findSuccessor(countedSlots))
        .thenCompose(successor ->
            successor.isPresent()
                ? submitReversal(successor.get())
                : job.submitUpdate(0, _ -> findPredecessor(countedSlots))
                    .thenComposeAsync(this::forkCounts, copy.getLoop()))
        .thenComposeAsync(predecessor -> buildCounts(predecessor, countedSlots), copy.getLoop());
  }

  /** Takes ownership of {@code predecessor}. Call it on the loop. */
  CompletableFuture<LocalCounts> buildCounts(
      Optional<LocalCounts> predecessor, List<PlanSlot> countedSlots) {
    return predecessor
        .map(counts -> submitStep(counts, countedSlots))
        .orElseGet(() ->
            job.submitStep(
                prepared.plan().size(),
                new CountMove(prepared.plan().size(), 0, 0),
                context -> beginStep(null, null, context)))
        .thenComposeAsync(
            step -> step.isPresent() ? completedFuture(step) : submitFirstStep(countedSlots),
            copy.getLoop())
        .thenCompose(step -> step.map(this::submitScan).orElseGet(this::submitRecount))
        .whenCompleteAsync((_, _) -> reservation.release(), copy.getLoop());
  }

  /** A new leader, or a request that turns to the standby, may start at a dropped version. */
  private Optional<PlanSlot> findSuccessor(List<PlanSlot> countedSlots) {
    return countedSlots.stream()
        .filter(slot -> slot.isSuccessorOf(prepared.plan()))
        .min(Comparator.comparingInt(slot -> slot.getPlan().getDeltaCount()));
  }

  private CompletableFuture<Optional<LocalCounts>> submitReversal(LocalCounts counts) {
    return job.submitPass(prepared.plan().size(), () -> Optional.of(counts.revertTo(prepared)));
  }

  private Optional<PlanSlot> findPredecessor(List<PlanSlot> countedSlots) {
    return countedSlots.stream()
        .sorted(
            Comparator.comparingInt((PlanSlot slot) -> -slot.getPlan().size())
                .thenComparingInt(slot -> -slot.getPlan().getDeltaCount()))
        .filter(slot -> slot.getPlan().isPredecessorOf(prepared.plan()))
        .findFirst();
  }

  private CompletableFuture<Optional<LocalCounts>> forkCounts(Optional<PlanSlot> slot) {
    return slot.isEmpty()
        ? completedFuture(Optional.empty())
        : slot.get().forkCounts(job).handle((fork, _) -> Optional.ofNullable(fork));
  }

  private CompletableFuture<Optional<StartedStep>> submitStep(
      LocalCounts predecessor, List<PlanSlot> countedSlots) {
    long stepSize = predecessor.estimateStepSize(prepared.plan());
    long scanSize = stepSize + copy.getTuning().smallPlanItemsets();
    Optional<PlanSlot> slot = stepSize == 0 ? Optional.empty() : findDeeperTier(countedSlots);
    return forkDeeperTier(slot, scanSize)
        .thenCompose(fork ->
            job.submitStep(
                stepSize,
                predecessor.measureMove(position),
                context -> {
                  Optional<LocalCounts> deeper =
                      fork.filter(counts -> isNear(counts.getPosition(), scanSize));
                  Optional<StartedStep> step = beginStep(predecessor, deeper.orElse(null), context);
                  fork.ifPresent(LocalCounts::release);
                  return step;
                }));
  }

  /**
   * Starts a small plan without a predecessor from a deeper tier, if that has most of its counts.
   */
  private CompletableFuture<Optional<StartedStep>> submitFirstStep(List<PlanSlot> countedSlots) {
    Plan plan = prepared.plan();
    Optional<PlanSlot> slot =
        findDeeperTier(countedSlots)
            .filter(deeper ->
                plan.size() <= FULL_SCAN_ITEMSETS
                    && deeper.getPlan().size() > plan.size()
                    && 2 * deeper.getPlan().getQuotaSupport() <= plan.getQuotaSupport());
    return forkDeeperTier(slot, plan.size())
        .thenCompose(fork ->
            fork.isEmpty()
                ? completedFuture(Optional.empty())
                : job.submitScan(0, context -> beginFirstStep(fork.get(), context)));
  }

  private Optional<StartedStep> beginFirstStep(LocalCounts deeper, ScanContext context) {
    Optional<StartedStep> step =
        isNear(deeper.getPosition(), prepared.plan().size())
            ? beginStep(LocalCounts.countItems(prepared, copy, deeper, context), deeper, context)
            : Optional.empty();
    deeper.release();
    return step;
  }

  private CompletableFuture<Optional<LocalCounts>> forkDeeperTier(
      Optional<PlanSlot> slot, long scanSize) {
    CompletableFuture<Optional<LocalCounts>> fork = forkCounts(slot);
    if (!fork.isDone()) {
      // The deeper tier may be in a long move, for which the step must not wait.
      copy.getLoop()
          .schedule(
              SCAN_TIME_PER_ITEMSET.multipliedBy(Math.min(scanSize, MAX_WAIT_ITEMSETS)),
              () -> fork.complete(Optional.empty()));
    }
    return fork;
  }

  private Optional<PlanSlot> findDeeperTier(List<PlanSlot> countedSlots) {
    return countedSlots.stream()
        .filter(slot -> DeeperTier.canServe(slot.getPlan(), prepared.plan()))
        .max(Comparator.comparingInt(slot -> slot.getPlan().size()));
  }

  /** Across an expiry, the step would need batches that the log may have reclaimed. */
  private boolean isNear(SitePosition other, long maxBasketCount) {
    return other.expiredBaskets() == position.expiredBaskets()
        && LocalCounts.countChangedBaskets(other, position)
            <= Math.min(maxBasketCount, copy.getTuning().shortMoveBaskets());
  }

  /** A tier's own checkpoint is closer than the counts of the tier that it was forked from. */
  private @Nullable LocalCounts selectSource(@Nullable LocalCounts predecessor) {
    if (predecessor != null && predecessor.getPlan().getTierId() == prepared.plan().getTierId()) {
      return predecessor;
    }
    LocalCounts restored = new CheckpointStore(copy).restoreCounts(prepared);
    if (restored == null) {
      return predecessor;
    }
    if (predecessor != null) {
      predecessor.release();
    }
    return restored;
  }

  /** A step is taken at the position of {@code deeper}, whose moves cost more. */
  private Optional<StartedStep> beginStep(
      @Nullable LocalCounts predecessor, @Nullable LocalCounts deeper, ScanContext context) {
    LocalCounts source = selectSource(predecessor);
    if (source == null) {
      return Optional.empty();
    }
    source.setGrowthListener(reservation::chargeCounts);
    LocalCounts.Step step =
        source.beginStep(
            prepared, deeper == null ? position : deeper.getPosition(), deeper, context);
    if (step == null) {
      source.release();
      return Optional.empty();
    }
    return Optional.of(new StartedStep(source, step));
  }

  /** The scan is a task of its own, because only now is its size known. */
  private CompletableFuture<LocalCounts> submitScan(StartedStep started) {
    LocalCounts counts = started.counts;
    Function<ScanContext, LocalCounts> body =
        context -> {
          counts.finishStep(started.step, context);
          counts.moveTo(position, true, context);
          counts.finishGrowth();
          return counts;
        };
    int itemsetCount = started.step.listIndexes().cardinality();
    // Of two tiers with equal steps the smaller goes first, because more queries wait for it.
    double planShare =
        Math.min(1, (itemsetCount + copy.getTuning().smallPlanItemsets()) / FULL_SCAN_ITEMSETS);
    double basketShare = (double) counts.getBasketCount() / Math.max(1, position.getBasketCount());
    return itemsetCount == 0
        ? job.submitStep(0, counts.measureMove(position), body)
        : job.submitScan((long) (prepared.plan().size() * planShare * basketShare), body);
  }

  private CompletableFuture<LocalCounts> submitRecount() {
    return job.submitScan(
        prepared.plan().size(),
        context -> {
          LocalCounts counts = new LocalCounts(prepared, copy);
          counts.setGrowthListener(reservation::chargeCounts);
          counts.recount(position, context);
          counts.finishGrowth();
          return counts;
        });
  }
}
