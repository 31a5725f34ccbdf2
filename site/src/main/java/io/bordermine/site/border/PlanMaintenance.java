package io.bordermine.site.border;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.border.ScanScheduler.Job;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The work that no request waits for: it caches the window, keeps a standby copy's counts current,
 * tightens bounds before they reach the quota, writes checkpoints and drops unused plans. Confined
 * to the event loop.
 */
final class PlanMaintenance {

  /** A checkpoint is replaced once the baskets changed since are this fraction of the window. */
  private static final double MAX_CHECKPOINT_LAG = 0.004;

  private final NodeRuntime runtime;
  private final String site;
  private final SharedResources shared;
  private final Window window;
  private final PlanRegistry registry;
  private CompletableFuture<?> windowUpdate = completedFuture(true);
  private long cachedSequence;

  PlanMaintenance(
      NodeRuntime runtime,
      String site,
      SharedResources shared,
      Window window,
      PlanRegistry registry) {
    this.runtime = runtime;
    this.site = site;
    this.shared = shared;
    this.window = window;
    this.registry = registry;
  }

  /** Plans are dropped only here, so all counts survive an outage of the coordinators. */
  void acceptActivePlans(ActivePlans plans) {
    plans.getVersionsList().forEach(registry::openSlot);
    long now = runtime.loop().nanoTime();
    for (PlanSlot slot : registry.listSlots()) {
      if (slot.active || plans.getPendingVersionsList().contains(slot.version)) {
        slot.lastUseNanos = now;
      }
      slot.active = plans.getVersionsList().contains(slot.version);
      slot.everActive |= slot.active;
      Duration gracePeriod =
          slot.superseded || registry.isRedundant(slot)
              ? shared.tuning.supersededGracePeriod()
              : shared.tuning.gracePeriod();
      if (!slot.active && slot.userCount == 0 && now - slot.lastUseNanos > gracePeriod.toNanos()) {
        registry.dropSlot(slot);
      }
    }
  }

  /** Starts the work that is due. */
  void runMaintenance(SitePosition committed) {
    updateWindow(committed.sequence());
    for (PlanSlot slot : registry.listSlots()) {
      if (slot.active && slot.maintenanceJob == null && slot.userCount == 0 && slot.isIdle()) {
        maintainSlot(slot, committed);
      }
    }
  }

  private void updateWindow(long sequence) {
    if (windowUpdate.isDone() && sequence != cachedSequence) {
      cachedSequence = sequence;
      Job job = shared.createJob(runtime, site, true);
      // A batch that fails to load is read again by the scan that needs it.
      windowUpdate =
          supplyAsync(() -> window.evictExpired(sequence), runtime.workers())
              .thenCompose(missing ->
                  job.submitScan(context -> window.readBatches(missing, context, List::size)));
    }
  }

  private void maintainSlot(PlanSlot slot, SitePosition committed) {
    LocalCounts counts = slot.counts;
    long now = runtime.loop().nanoTime();
    boolean held = now - slot.holdUntilNanos < 0;
    if (counts != null && counts.hasLooseBounds()) {
      SitePosition target = held ? counts.getPosition() : committed;
      startJob(slot, job -> tightenBounds(slot, target, job));
    } else if (!held && (counts == null || !counts.getPosition().equals(committed))) {
      slot.holdUntilNanos = now + shared.tuning.standbyInterval().toNanos();
      startJob(
          slot,
          job ->
              counts == null
                  ? buildCounts(slot, committed, job)
                  : advanceCounts(slot, counts, committed, job));
    } else if (counts != null && isCheckpointDue(slot, counts.getPosition(), now)) {
      slot.checkpointPosition = counts.getPosition();
      slot.checkpointNanos = now;
      startJob(slot, job -> writeCheckpoint(slot, job));
    }
  }

  private boolean isCheckpointDue(PlanSlot slot, SitePosition position, long nowNanos) {
    return position.getBasketCount() >= shared.tuning.minCheckpointBaskets()
        && nowNanos - slot.checkpointNanos > shared.tuning.minCheckpointInterval().toNanos()
        && LocalCounts.countChangedBaskets(slot.checkpointPosition, position)
            > MAX_CHECKPOINT_LAG * position.getBasketCount();
  }

  private CompletableFuture<?> writeCheckpoint(PlanSlot slot, Job job) {
    List<Long> versions = registry.listSlots().stream().map(other -> other.version).toList();
    return runOnFork(
        slot, job, (fork, _) -> new CheckpointStore(runtime.disk()).saveCounts(fork, versions));
  }

  private void startJob(PlanSlot slot, Function<Job, CompletableFuture<?>> operation) {
    Job job = shared.createJob(runtime, site, true);
    slot.maintenanceJob = job;
    var _ =
        operation
            .apply(job)
            .whenCompleteAsync(
                (_, failure) -> {
                  registry.updateUsedBytes();
                  if (failure == null) {
                    slot.maintenanceJob = null;
                  } else {
                    Failures.logIfUnexpected(failure);
                    runtime
                        .loop()
                        .schedule(
                            shared.tuning.standbyInterval(), () -> slot.maintenanceJob = null);
                  }
                },
                runtime.loop());
  }

  private CompletableFuture<?> buildCounts(PlanSlot slot, SitePosition target, Job job) {
    return registry
        .fetchPlan(slot)
        .thenCompose(plan -> registry.buildCounts(plan, target, job))
        .thenComposeAsync(counts -> registry.installCounts(slot, counts), runtime.loop());
  }

  private CompletableFuture<?> advanceCounts(
      PlanSlot slot, LocalCounts counts, SitePosition target, Job job) {
    return slot.runExclusively(() ->
            supplyAsync(
                () -> counts.refresh(target, target, false, ScanContext.SEQUENTIAL) != null,
                runtime.workers()))
        .thenCompose(
            advanced -> advanced ? completedFuture(true) : tightenBounds(slot, target, job));
  }

  private CompletableFuture<Boolean> tightenBounds(PlanSlot slot, SitePosition target, Job job) {
    return runOnFork(slot, job, (fork, context) -> fork.tightenBounds(target, context))
        .thenComposeAsync(counts -> registry.installCounts(slot, counts), runtime.loop())
        .thenApply(_ -> true);
  }

  /**
   * Applies {@code action} to a fork, so that refreshes continue on the slot's counts meanwhile.
   */
  private CompletableFuture<LocalCounts> runOnFork(
      PlanSlot slot, Job job, BiConsumer<LocalCounts, ScanContext> action) {
    return registry
        .forkCounts(slot)
        .thenApply(Optional::orElseThrow)
        .thenCompose(fork ->
            job.submitScan(context -> {
              action.accept(fork, context);
              return fork;
            }));
  }
}
