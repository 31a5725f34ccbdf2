package io.bordermine.site.border.plans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.site.border.resources.Job;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One run of {@link LocalCounts#tightenBounds} on a fork, while refreshes and steps continue. The
 * result replaces the counts of its version, and then takes the steps to the tier's later versions,
 * which have inherited the loose bounds. Confined to the event loop.
 */
final class TierTightening {
  private final CopyContext copy;
  private final PlanRegistry registry;
  private final PlanOperations operations;
  private final PlanSlot source;
  private final Job job;
  private final Set<PlanSlot> visitedSlots = new HashSet<>();

  /** False if the fork only makes a long move, from which no other version gains. */
  private boolean hadLooseBounds;

  TierTightening(
      CopyContext copy,
      PlanRegistry registry,
      PlanOperations operations,
      PlanSlot source,
      Job job) {
    this.copy = copy;
    this.registry = registry;
    this.operations = operations;
    this.source = source;
    this.job = job;
  }

  CompletableFuture<Boolean> tightenBounds(SitePosition target) {
    return source
        .forkCounts(job)
        .thenCompose(fork -> {
          hadLooseBounds = fork.hasLooseBounds();
          return job.submitScan(
              fork.getPlan().size(),
              context -> {
                fork.tightenBounds(target, context);
                return fork;
              });
        })
        .thenComposeAsync(this::replaceNextCounts, copy.getLoop());
  }

  private CompletableFuture<Boolean> replaceNextCounts(LocalCounts tightened) {
    Optional<PlanSlot> next =
        registry.listSlots().stream()
            .filter(slot -> !visitedSlots.contains(slot) && canServe(tightened.getPlan(), slot))
            .min(Comparator.comparingInt(slot -> slot.getPlan().getDeltaCount()));
    if (next.isEmpty() || job.isCancelled()) {
      copy.runtime().workers().execute(tightened::release);
      return completedFuture(true);
    }
    visitedSlots.add(next.get());
    return next.get()
        .awaitBuild(job)
        .thenCompose(_ -> replaceCounts(next.get(), tightened, 0))
        .thenComposeAsync(this::replaceNextCounts, copy.getLoop());
  }

  private boolean canServe(Plan tightened, PlanSlot slot) {
    return (slot.isCounted() || slot.isCounting())
        && (hadLooseBounds || slot.equals(source))
        && slot.isSuccessorOf(tightened)
        && !registry.isSuperseded(slot);
  }

  /**
   * Repeats the steps and refreshes of {@code slot}, so that no request has to, and then replaces
   * its counts. Returns {@code tightened} or the counts derived from it.
   *
   * @param maxLag the most changed baskets that may be left to the next refresh
   */
  private CompletableFuture<LocalCounts> replaceCounts(
      PlanSlot slot, LocalCounts tightened, long maxLag) {
    return slot.useCounts(job, counts -> replaceIfCurrent(slot, counts, tightened, maxLag))
        .exceptionally(_ -> Optional.empty()) // The slot has lost its counts.
        .thenCompose(position ->
            position.isEmpty()
                ? completedFuture(tightened)
                : operations
                    .deriveCounts(tightened, slot, position.get(), job)
                    .thenComposeAsync(
                        derived ->
                            replaceCounts(slot, derived, copy.getTuning().shortMoveBaskets()),
                        copy.getLoop()));
  }

  /** Returns the position that {@code tightened} must reach first, if any. */
  private CompletableFuture<Optional<SitePosition>> replaceIfCurrent(
      PlanSlot slot, LocalCounts counts, LocalCounts tightened, long maxLag) {
    if (!slot.equals(source) && !counts.hasLooseBounds()) {
      return completedFuture(Optional.empty());
    }
    SitePosition position = SitePosition.max(counts.getPosition(), tightened.getPosition());
    if (slot.version != tightened.getPlan().getVersion()
        || LocalCounts.countChangedBaskets(tightened.getPosition(), position) > maxLag) {
      return completedFuture(Optional.of(position));
    }
    return job.submitUpdate(0, _ -> tightened.fork())
        .thenAcceptAsync(slot::replaceCounts, copy.getLoop())
        .thenApply(_ -> Optional.empty());
  }
}
