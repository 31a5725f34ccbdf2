package io.bordermine.site.border.plans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.WorkClass;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the inserted batches into the window's cache, and frees the expired ones once the active
 * plans have subtracted them, or after the grace period. Confined to the event loop.
 */
final class WindowMaintenance {
  private final CopyContext copy;
  private final PlanRegistry registry;
  private CompletableFuture<?> update = completedFuture(true);
  private long cachedSequence;
  private volatile long loadedSequence;
  private boolean holdsExpired;
  private long holdEndNanos;

  WindowMaintenance(CopyContext copy, PlanRegistry registry) {
    this.copy = copy;
    this.registry = registry;
  }

  /** Returns false if a further call is needed, even without a commit. */
  boolean updateWindow(SitePosition committed) {
    long now = copy.getLoop().nanoTime();
    if (!holdsExpired) {
      holdEndNanos = now + copy.getTuning().gracePeriod().toNanos();
    }
    boolean holds =
        now - holdEndNanos < 0
            && registry.listCountedSlots().stream()
                .anyMatch(slot -> needsExpiredBatches(slot, committed));
    long sequence = committed.sequence();
    if (update.isDone() && (sequence != cachedSequence || (holdsExpired && !holds))) {
      cachedSequence = sequence;
      holdsExpired = holds;
      Job job = copy.createJob(WorkClass.BACKGROUND);
      // A batch that fails to load is read again by the scan that needs it.
      update =
          job.submitUpdate(0, _ -> copy.window().evictExpired(holds))
              .thenCompose(missing ->
                  job.submitScan(0, context -> copy.window().loadBatches(missing, context)))
              .whenComplete((_, _) -> loadedSequence = sequence);
    }
    return cachedSequence == sequence && !holdsExpired;
  }

  /** A longer move is a recount, and an erased receipt must not linger in memory. */
  private boolean needsExpiredBatches(PlanSlot slot, SitePosition committed) {
    SitePosition position = slot.getPosition();
    return slot.usage.isActive()
        && position.expiredBaskets() < committed.expiredBaskets()
        && LocalCounts.countChangedBaskets(position, committed)
            <= committed.getBasketCount() / LocalCounts.UPDATE_COST_RATIO
        && copy.window().findLastErasure() <= position.sequence();
  }

  /** Any thread may call it. */
  long getLoadedSequence() {
    return loadedSequence;
  }
}
