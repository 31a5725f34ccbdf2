package io.bordermine.site.border.plans;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.bordermine.core.SitePosition;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.Failures;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.WorkClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The work that no request waits for: it caches the window, keeps a standby copy's counts current,
 * tightens bounds before they reach the quota, and writes checkpoints. Confined to the event loop.
 */
public final class PlanMaintenance {
  /** After a request the counts stay at its position, where the next refresh will start. */
  private static final Duration HOLD_AFTER_REQUEST = Duration.ofHours(1);

  /** The hold ends once the inserts exceed a short move divided by this, unless requests go on. */
  private static final int HOLD_LAG_DIVISOR = 5;

  /** Leaves the time for a request to arrive, and for a short-lived plan to be replaced. */
  private static final Duration HOLD_AFTER_ACTIVATION = Duration.ofSeconds(1);

  /** The steps of one query follow each other within this time. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

  private final CopyContext copy;
  private final BorderTuning tuning;
  private final PlanRegistry registry;
  private final PlanOperations operations;
  private final Map<PlanSlot, SlotMaintenance> slots = new LinkedHashMap<>();
  private final Map<Long, RunningTightening> tighteningsByTier = new HashMap<>();
  private final CheckpointSchedule checkpoints;
  private CompletableFuture<?> checkpointWrite = completedFuture(true);
  private final WindowMaintenance window;
  private long lastQuietNanos;

  private record RunningTightening(Job job, CompletableFuture<?> completion) {}

  public PlanMaintenance(CopyContext copy, PlanRegistry registry, PlanOperations operations) {
    this.copy = copy;
    this.tuning = copy.getTuning();
    this.registry = registry;
    this.operations = operations;
    this.window = new WindowMaintenance(copy, registry);
    this.checkpoints = new CheckpointSchedule(copy);
    this.lastQuietNanos = copy.getLoop().nanoTime();
  }

  /** Starts the work that is due. Returns false if the window has yet to follow the commit. */
  public boolean runMaintenance(SitePosition committed) {
    boolean isWindowCurrent = window.updateWindow(committed);
    registry.dropOutdatedSlots(committed);
    forgetDroppedSlots();
    boolean mayScan = mayStartScan();
    for (PlanSlot slot : registry.listSlotsByPriority()) {
      // A site can be ahead of its tier's active version for as long as a slow site needs.
      if ((slot.usage.isActive()
              || (slot.usage.isReached()
                  && slot.isCounted()
                  && slot.usage.wasAnsweredWithin(tuning.gracePeriod())))
          && !slot.usage.isInUse()
          && !registry.isSuperseded(slot)) {
        slots.computeIfAbsent(slot, SlotMaintenance::new).startDueJob(committed, mayScan);
      }
    }
    return isWindowCurrent;
  }

  /**
   * A scan between a query's steps would slow them down, and serve a version that is soon replaced.
   * Under continuous load, scans may start in every second standby interval.
   */
  private boolean mayStartScan() {
    long now = copy.getLoop().nanoTime();
    if (!copy.shared().scans.hasRunForegroundSince(now - QUIET_PERIOD.toNanos())) {
      lastQuietNanos = now;
      return true;
    }
    return (now - lastQuietNanos) / tuning.standbyInterval().toNanos() % 2 == 1;
  }

  /** Returns the sequence up to which the window's batches were loaded. Any thread may call it. */
  public long getLoadedSequence() {
    return window.getLoadedSequence();
  }

  /** Cancels the work for dropped versions. A tightening serves its whole tier. */
  public void forgetDroppedSlots() {
    slots.forEach((slot, maintenance) -> {
      if (slot.isDropped() && maintenance.runningJob != null) {
        maintenance.runningJob.cancel();
      }
    });
    slots.keySet().removeIf(PlanSlot::isDropped);
    tighteningsByTier.forEach((tierId, tightening) -> {
      if (!registry.hasTier(tierId)) {
        tightening.job.cancel();
      }
    });
  }

  private final class SlotMaintenance {
    private final PlanSlot slot;
    private @Nullable Job runningJob;
    private long nextAdvanceNanos = copy.getLoop().nanoTime() + HOLD_AFTER_ACTIVATION.toNanos();

    SlotMaintenance(PlanSlot slot) {
      this.slot = slot;
    }

    void startDueJob(SitePosition committed, boolean mayScan) {
      LocalCounts counts = slot.findIdleCounts();
      if (runningJob != null
          || (counts == null && (!mayScan || slot.isCounted() || isAnySlotCounting()))) {
        return;
      }
      long now = copy.getLoop().nanoTime();
      boolean held = now - nextAdvanceNanos < 0 || (counts != null && isHeld(counts, committed));
      // A suspect that is left to a refresh delays queries more than its scan does now.
      if (counts != null
          && counts.hasLooseBounds()
          && !tighteningsByTier.containsKey(slot.getPlan().getTierId())
          && (mayScan || (held && !counts.isRecountDue()))) {
        SitePosition target = held ? counts.getPosition() : committed;
        startJob(
            held ? WorkClass.BACKGROUND : WorkClass.STANDBY, job -> tightenBounds(target, job));
      } else if (!held && (counts == null || !counts.getPosition().equals(committed))) {
        nextAdvanceNanos = now + tuning.standbyInterval().toNanos();
        startJob(
            WorkClass.STANDBY,
            job -> counts == null ? buildCounts(committed, job) : advanceCounts(committed, job));
      } else if (counts != null
          && checkpointWrite.isDone()
          && checkpoints.claimCheckpoint(counts, slot.usage.isActive())) {
        startJob(WorkClass.BACKGROUND, this::writeCheckpoint);
      }
    }

    /**
     * Returns whether the next request is likely to start at the position of {@code counts}. If the
     * leader is heard but asks for no refresh of many inserts, it is asking the other copy.
     */
    private boolean isHeld(LocalCounts counts, SitePosition committed) {
      long insertedCount = committed.insertedBaskets() - counts.getPosition().insertedBaskets();
      return slot.usage.wasAnsweredWithin(HOLD_AFTER_REQUEST)
          && !slot.mayKeepExpiredItems(committed)
          && (insertedCount <= tuning.shortMoveBaskets() / HOLD_LAG_DIVISOR
              || slot.usage.wasRequestedWithin(tuning.gracePeriod())
              || !registry.hasBeenListedFor(tuning.gracePeriod()));
    }

    /** The version in progress may be a predecessor, whose counts would save a recount. */
    private boolean isAnySlotCounting() {
      return registry.listSlots().stream().anyMatch(PlanSlot::isCounting);
    }

    private void startJob(WorkClass workClass, Function<Job, CompletableFuture<?>> operation) {
      runningJob = copy.createJob(workClass);
      var _ =
          operation
              .apply(runningJob)
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure == null) {
                      runningJob = null;
                    } else {
                      Failures.logIfUnexpected(failure);
                      copy.getLoop().schedule(tuning.standbyInterval(), () -> runningJob = null);
                    }
                  },
                  copy.getLoop());
    }

    private CompletableFuture<?> writeCheckpoint(Job job) {
      Optional<Set<Long>> tierIds = registry.listTierIds();
      tierIds.ifPresent(checkpoints::retainTiers);
      CheckpointStore store = new CheckpointStore(copy);
      checkpointWrite =
          slot.forkCounts(job)
              .thenCompose(fork ->
                  job.submitScan(
                      fork.getPlan().size(),
                      _ -> {
                        Runnable write = store.prepareWrite(fork);
                        fork.release();
                        return write;
                      }))
              // A call on the disk cannot yield, so it would take a scan thread while it blocks.
              .thenAcceptAsync(
                  write -> {
                    tierIds.ifPresent(store::retainTiers);
                    write.run();
                  },
                  copy.runtime().isolatedExecutor());
      return checkpointWrite;
    }

    /** A step from counts that are being tightened would be taken twice. */
    private CompletableFuture<?> buildCounts(SitePosition target, Job job) {
      return registry
          .fetchPlan(slot)
          .thenCompose(prepared -> awaitTightening(prepared.plan().getTierId()))
          .thenCompose(_ -> operations.ensureCounted(slot, target, job));
    }

    private CompletableFuture<Boolean> awaitTightening(long tierId) {
      RunningTightening tightening = tighteningsByTier.get(tierId);
      return tightening == null
          ? completedFuture(true)
          : tightening.completion.handle((_, _) -> true);
    }

    private CompletableFuture<?> advanceCounts(SitePosition target, Job job) {
      return slot.useCounts(
              job,
              counts ->
                  job.submitUpdate(
                      counts.measureMove(target),
                      context -> {
                        counts.stopRecording();
                        return counts.moveTo(target, false, context);
                      }))
          .thenCompose(advanced -> advanced ? completedFuture(true) : tightenBounds(target, job));
    }

    /** Its job has the class of {@code waiter}, but outlasts the slot. */
    private CompletableFuture<Boolean> tightenBounds(SitePosition target, Job waiter) {
      long tierId = slot.getPlan().getTierId();
      if (tighteningsByTier.containsKey(tierId)) {
        return awaitTightening(tierId);
      }
      Job job = copy.createJob(waiter.getWorkClass());
      CompletableFuture<Boolean> completion =
          new TierTightening(copy, registry, operations, slot, job)
              .tightenBounds(target)
              .whenCompleteAsync((_, _) -> tighteningsByTier.remove(tierId), copy.getLoop());
      tighteningsByTier.put(tierId, new RunningTightening(job, completion));
      return completion;
    }
  }
}
