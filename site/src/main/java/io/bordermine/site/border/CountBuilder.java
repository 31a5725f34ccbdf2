package io.bordermine.site.border;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Builds the counts of one plan version at {@code position}, from the cheapest source. */
record CountBuilder(CopyContext copy, PreparedPlan prepared, SitePosition position, Job job) {
  /** About the time of a scan for each itemset of a step; see journal/small-steps.md. */
  private static final Duration SCAN_TIME_PER_ITEMSET = Duration.ofNanos(100_000);

  /**
   * Starts from the closest predecessor or a checkpoint, else from nothing. Call it on the loop.
   */
  CompletableFuture<LocalCounts> buildCounts(List<PlanSlot> countedSlots) {
    return job.submitUpdate(0, _ -> findPredecessor(countedSlots))
        .thenComposeAsync(this::forkCounts, copy.getLoop())
        .thenCompose(predecessor ->
            predecessor.isEmpty()
                ? job.submitScan(prepared.plan().size(), context -> scanCounts(null, null, context))
                : extendCounts(predecessor.get(), countedSlots));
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

  private CompletableFuture<LocalCounts> extendCounts(
      LocalCounts predecessor, List<PlanSlot> countedSlots) {
    long stepSize = predecessor.estimateStepSize(prepared.plan());
    long scanSize = stepSize + copy.getTuning().smallPlanItemsets();
    CompletableFuture<Optional<LocalCounts>> deeperFork =
        forkCounts(
            findDeeperTier(countedSlots)
                .filter(_ -> stepSize > 0 && predecessor.hasMarginFor(prepared.plan())));
    if (!deeperFork.isDone()) {
      // The deeper tier may be in a long move, for which a small step must not wait.
      copy.getLoop()
          .schedule(
              SCAN_TIME_PER_ITEMSET.multipliedBy(scanSize),
              () -> deeperFork.complete(Optional.empty()));
    }
    return deeperFork.thenCompose(fork -> {
      if (fork.isPresent() && isNear(fork.get().getPosition(), scanSize)) {
        return job.submitStep(
            stepSize,
            context -> {
              LocalCounts counts = scanCounts(predecessor, fork.get(), context);
              fork.get().release();
              return counts;
            });
      }
      releaseLater(fork);
      return job.submitScan(stepSize, context -> scanCounts(predecessor, null, context));
    });
  }

  private void releaseLater(Optional<LocalCounts> fork) {
    fork.ifPresent(counts -> copy.runtime().workers().execute(counts::release));
  }

  private Optional<PlanSlot> findDeeperTier(List<PlanSlot> countedSlots) {
    Plan plan = prepared.plan();
    return countedSlots.stream()
        .filter(slot ->
            slot.getPlan().getQuotaSupport() < plan.getQuotaSupport()
                && slot.getPlan().getScope().equals(plan.getScope()))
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
  private LocalCounts scanCounts(
      @Nullable LocalCounts predecessor, @Nullable LocalCounts deeper, ScanContext context) {
    LocalCounts source = selectSource(predecessor);
    if (source != null) {
      SitePosition stepPosition = deeper == null ? position : deeper.getPosition();
      if (source.extendPlan(prepared, stepPosition, deeper, context)) {
        source.moveTo(position, true, context);
        return source;
      }
      source.release();
    }
    LocalCounts counts = new LocalCounts(prepared, copy);
    counts.recount(position, context);
    return counts;
  }
}
