package io.bordermine.site.border.plans;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.site.border.resources.BorderTuning;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Decides when the checkpoint of each tier is replaced. Confined to the event loop. */
final class CheckpointSchedule {
  /** A checkpoint is replaced once the baskets changed since are this fraction of the window. */
  private static final double MAX_BASKET_LAG = 0.004;

  /** A plan that has grown by its size divided by this costs about a recount to extend. */
  private static final int GROWTH_DIVISOR = 32;

  /** A smaller step is repeated after a restart with one pass over the baskets. */
  private static final int MIN_GROWTH = 25_000;

  private final CopyContext copy;
  private final Map<Long, Checkpoint> checkpointsByTier = new HashMap<>();

  private record Checkpoint(long version, int planSize, SitePosition position, long startNanos) {}

  CheckpointSchedule(CopyContext copy) {
    this.copy = copy;
  }

  /** Returns whether the caller should write {@code counts} now. */
  boolean claimCheckpoint(LocalCounts counts, boolean isActive) {
    BorderTuning tuning = copy.getTuning();
    Plan plan = counts.getPlan();
    SitePosition position = counts.getPosition();
    long now = copy.getLoop().nanoTime();
    Checkpoint last =
        checkpointsByTier.computeIfAbsent(
            plan.getTierId(), _ -> new Checkpoint(0, 0, SitePosition.ORIGIN, now));
    boolean hasGrown =
        plan.size() - last.planSize > Math.max(MIN_GROWTH, last.planSize / GROWTH_DIVISOR);
    boolean isOutdated =
        plan.getVersion() != last.version
            || LocalCounts.countChangedBaskets(last.position, position)
                > MAX_BASKET_LAG * position.getBasketCount();
    boolean isDue =
        position.getBasketCount() >= tuning.minCheckpointBaskets()
            && ((isActive && hasGrown)
                || (isOutdated
                    && now - last.startNanos > tuning.minCheckpointInterval().toNanos()));
    if (isDue) {
      checkpointsByTier.put(
          plan.getTierId(), new Checkpoint(plan.getVersion(), plan.size(), position, now));
    }
    return isDue;
  }

  void retainTiers(Set<Long> tierIds) {
    checkpointsByTier.keySet().retainAll(tierIds);
  }
}
