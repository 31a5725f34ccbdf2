package io.bordermine.site.border;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.ExpandTask;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.border.ScanScheduler.Job;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The plans of one copy, and the asynchronous operations on their counts. Confined to the loop. */
final class PlanRegistry {
  private static final Duration FETCH_POLL_INTERVAL = Duration.ofMillis(500);

  private final NodeRuntime runtime;
  private final PlanCache plans;
  private final Window window;
  private final MemoryBudget budget;
  private final BorderMetrics metrics;
  private final LongConsumer chainRequester;
  private final Map<Long, PlanSlot> slots = new LinkedHashMap<>();

  PlanRegistry(
      NodeRuntime runtime,
      PlanCache plans,
      Window window,
      MemoryBudget budget,
      BorderMetrics metrics,
      LongConsumer chainRequester) {
    this.runtime = runtime;
    this.plans = plans;
    this.window = window;
    this.budget = budget;
    this.metrics = metrics;
    this.chainRequester = chainRequester;
  }

  /** Returns the slot of {@code version}, which it creates if necessary, and marks it as used. */
  PlanSlot openSlot(long version) {
    PlanSlot slot =
        slots.computeIfAbsent(
            version, _ -> new PlanSlot(version, plans.acquireReference(version), runtime.loop()));
    slot.lastUseNanos = runtime.loop().nanoTime();
    return slot;
  }

  List<PlanSlot> listSlots() {
    return List.copyOf(slots.values());
  }

  void dropSlot(PlanSlot slot) {
    if (slots.remove(slot.version, slot)) {
      slot.dropped = true;
      if (slot.maintenanceJob != null) {
        slot.maintenanceJob.cancel();
      }
      plans.releaseReference(slot.reference);
      updateUsedBytes();
    }
  }

  /** Only one version of a tier outlasts its growth. */
  void updateUsedBytes() {
    long usedBytes = 0;
    Map<Long, Long> tierBytes = new HashMap<>();
    for (PlanSlot slot : slots.values()) {
      if (slot.counts != null) {
        usedBytes += slot.byteSize;
        tierBytes.merge(PlanRelations.getTierKey(slot.counts.getPlan()), slot.byteSize, Math::max);
      }
    }
    long retainedBytes = tierBytes.values().stream().mapToLong(Long::longValue).sum();
    budget.setUsedBytes(usedBytes, usedBytes - retainedBytes);
  }

  /**
   * Returns whether {@code slot} is no longer active, and another version of its tier has better
   * counts to derive a successor from. A standby copy that lags behind a tier has many such slots.
   */
  boolean isRedundant(PlanSlot slot) {
    Plan plan = slot.everActive && !slot.active ? findPlan(slot.version) : null;
    return plan != null
        && slots.values().stream()
            .anyMatch(other ->
                other.everActive
                    && other.counts != null
                    && PlanRelations.getTierKey(other.counts.getPlan())
                        == PlanRelations.getTierKey(plan)
                    && (slot.counts == null || other.counts.getPlan().size() > plan.size()));
  }

  List<Long> listKnownVersions() {
    return slots.keySet().stream().filter(version -> findPlan(version) != null).toList();
  }

  private @Nullable Plan findPlan(long version) {
    PlanSlot slot = slots.get(version);
    if (slot == null) {
      return version == Plan.EMPTY.getVersion() ? Plan.EMPTY : null;
    }
    CompletableFuture<PreparedPlan> plan = slot.reference.getPlan();
    return plan.state() == Future.State.SUCCESS ? plan.resultNow().plan() : null;
  }

  /** Ignores a chain whose base has been dropped meanwhile, because the fetch is repeated. */
  void acceptChain(PlanChain chain) {
    PlanSlot slot = slots.get(chain.getVersion());
    Plan base = chain.getBaseVersionsCount() == 0 ? Plan.EMPTY : findPlan(chain.getBaseVersions(0));
    if (slot != null && base != null) {
      var _ = slot.reference.decodePlan(() -> decodeChain(base, chain), runtime.workers());
    }
  }

  private static Plan decodeChain(Plan base, PlanChain chain) {
    if (chain.getDeltasCount() == 0) {
      throw new RefusalException(
          RefusalReason.UNAVAILABLE, "plan version %x is unknown".formatted(chain.getVersion()));
    }
    return PlanCodec.decodeChain(base, chain);
  }

  /** Returns the report at {@code to} minus that at {@code from}. */
  CompletableFuture<Report> refreshPlan(long version, SitePosition from, SitePosition to, Job job) {
    return useSlot(
        version,
        slot ->
            fetchPlan(slot)
                .thenCompose(plan ->
                    slot.runExclusively(() ->
                        ensureCounts(slot, plan, from, job)
                            .thenCompose(counts -> refreshCounts(counts, from, to, job)))));
  }

  private CompletableFuture<LocalCounts> ensureCounts(
      PlanSlot slot, PreparedPlan plan, SitePosition position, Job job) {
    if (slot.counts != null) {
      return completedFuture(slot.counts);
    }
    if (slot.maintenanceJob != null) {
      slot.maintenanceJob.cancel();
    }
    return buildCounts(plan, position, job)
        .thenApplyAsync(
            counts -> {
              slot.counts = counts;
              return counts;
            },
            runtime.loop());
  }

  private CompletableFuture<Report> refreshCounts(
      LocalCounts counts, SitePosition from, SitePosition to, Job job) {
    return supplyAsync(
            () -> Optional.ofNullable(counts.refresh(from, to, false, ScanContext.SEQUENTIAL)),
            runtime.workers())
        .thenCompose(report ->
            report.isPresent()
                ? completedFuture(report.get())
                : job.submitScan(
                    counts.getPlan().size(),
                    context -> Objects.requireNonNull(counts.refresh(from, to, true, context))));
  }

  CompletableFuture<Report> advancePlan(
      AdvanceTask task, SitePosition from, SitePosition to, Job job) {
    if (task.getBaseVersion() == task.getPlanVersion() && !task.getPrepareOnly()) {
      return refreshPlan(task.getPlanVersion(), from, to, job);
    }
    return useSlot(
        task.getBaseVersion(),
        baseSlot ->
            useSlot(
                task.getPlanVersion(),
                slot -> {
                  baseSlot.everActive = true; // Refreshes of the base may follow.
                  return fetchPlan(baseSlot)
                      .thenCompose(base ->
                          task.getPrepareOnly()
                              ? countSuccessor(slot, base.plan(), task, to, job, _ -> Report.EMPTY)
                              : copyCounts(baseSlot, base, from, job)
                                  .thenComposeAsync(
                                      baseCounts ->
                                          countSuccessor(
                                              slot,
                                              base.plan(),
                                              task,
                                              to,
                                              job,
                                              counts -> counts.reportAdvance(baseCounts)),
                                      runtime.loop()));
                }));
  }

  private CompletableFuture<LocalCounts> copyCounts(
      PlanSlot slot, PreparedPlan plan, SitePosition position, Job job) {
    if (slot.version == Plan.EMPTY.getVersion()) {
      return completedFuture(new LocalCounts(plan, window, budget, metrics));
    }
    return slot.runExclusively(() ->
            ensureCounts(slot, plan, position, job)
                .thenApplyAsync(LocalCounts::fork, runtime.workers()))
        .thenCompose(fork -> refreshCounts(fork, position, position, job).thenApply(_ -> fork));
  }

  private CompletableFuture<Report> countSuccessor(
      PlanSlot slot,
      Plan base,
      AdvanceTask task,
      SitePosition to,
      Job job,
      Function<LocalCounts, Report> reporter) {
    CompletableFuture<PreparedPlan> decoded =
        task.getDeltasCount() == 0
            ? fetchPlan(slot)
            : slot.reference.decodePlan(
                () -> base.extendAll(task.getDeltasList().stream().map(PlanCodec::decode).toList()),
                runtime.workers());
    return decoded.thenComposeAsync(
        plan ->
            slot.runExclusively(() ->
                ensureCounts(slot, plan, to, job)
                    .thenCompose(counts ->
                        refreshCounts(counts, to, to, job)
                            .thenApplyAsync(
                                _ -> {
                                  counts.checkExcessCount(
                                      base, Integer.toUnsignedLong(task.getMaxExcessCount()));
                                  return reporter.apply(counts);
                                },
                                runtime.workers()))),
        runtime.loop());
  }

  /** Returns the counts and excesses at {@code to} that the task's delta adds. */
  CompletableFuture<Report> expandPlan(ExpandTask task, SitePosition to, Job job) {
    return useSlot(
        task.getBaseVersion(),
        baseSlot ->
            useSlot(
                task.getPlanVersion(),
                slot ->
                    fetchPlan(baseSlot)
                        .thenCompose(base -> expandSlot(slot, base.plan(), task, to, job))));
  }

  private CompletableFuture<Report> expandSlot(
      PlanSlot slot, Plan base, ExpandTask task, SitePosition to, Job job) {
    return slot.reference
        .decodePlan(() -> base.extend(PlanCodec.decode(task.getDelta())), runtime.workers())
        .thenComposeAsync(plan -> buildCounts(plan, to, job), runtime.loop())
        .thenCompose(counts ->
            supplyAsync(
                    () ->
                        counts.reportExpansion(
                            base, Integer.toUnsignedLong(task.getMaxExcessCount())),
                    runtime.workers())
                .thenComposeAsync(
                    report -> installCounts(slot, counts).thenApply(_ -> report), runtime.loop()));
  }

  CompletableFuture<?> installCounts(PlanSlot slot, LocalCounts counts) {
    return slot.runExclusively(() -> {
      slot.counts = counts;
      return completedFuture(true);
    });
  }

  /** Returns new counts, derived from those of the closest predecessor of the plan if any. */
  CompletableFuture<LocalCounts> buildCounts(PreparedPlan plan, SitePosition position, Job job) {
    Map<PlanSlot, Plan> countedPlans = new LinkedHashMap<>();
    for (PlanSlot slot : slots.values()) {
      if (slot.counts != null) {
        countedPlans.put(slot, slot.counts.getPlan());
      }
    }
    return supplyAsync(() -> findPredecessor(countedPlans, plan.plan()), runtime.workers())
        .thenComposeAsync(
            source ->
                source.isEmpty()
                    ? scanCounts(plan, Optional.empty(), position, job)
                    : deriveCounts(plan, source.get(), position, job),
            runtime.loop());
  }

  private static Optional<PlanSlot> findPredecessor(Map<PlanSlot, Plan> countedPlans, Plan plan) {
    // Plans of equal size differ in their expansion marks, and the later one usually has more.
    return List.copyOf(countedPlans.entrySet()).reversed().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .filter(entry -> PlanRelations.isPredecessor(entry.getValue(), plan))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private CompletableFuture<LocalCounts> deriveCounts(
      PreparedPlan plan, PlanSlot source, SitePosition position, Job job) {
    return forkCounts(source)
        .thenCompose(fork -> scanCounts(plan, fork, position, job))
        .whenCompleteAsync(
            (_, failure) ->
                source.superseded |=
                    failure == null
                        && source.version != plan.plan().getVersion()
                        && source.counts != null
                        && PlanRelations.getTierKey(source.counts.getPlan())
                            == PlanRelations.getTierKey(plan.plan()),
            runtime.loop());
  }

  CompletableFuture<Optional<LocalCounts>> forkCounts(PlanSlot slot) {
    return slot.runExclusively(() -> {
      Optional<LocalCounts> counts = Optional.ofNullable(slot.counts);
      return supplyAsync(() -> counts.map(LocalCounts::fork), runtime.workers());
    });
  }

  private CompletableFuture<LocalCounts> scanCounts(
      PreparedPlan plan, Optional<LocalCounts> fork, SitePosition position, Job job) {
    return job.submitScan(
        plan.plan().size(),
        context -> {
          if (fork.isPresent()) {
            fork.get().moveTo(position, true, context);
            fork.get().extendPlan(plan, context);
            fork.get()
                .moveTo(position, true, context); // A lower quota may leave suspects above it.

            return fork.get();
          }
          LocalCounts counts = new LocalCounts(plan, window, budget, metrics);
          if (new CheckpointStore(runtime.disk()).restoreCounts(counts)) {
            counts.moveTo(position, true, context);
          } else {
            counts.recount(position, context);
          }
          return counts;
        });
  }

  /** Returns the slot's plan on the event loop, and requests its chain while it is missing. */
  CompletableFuture<PreparedPlan> fetchPlan(PlanSlot slot) {
    CompletableFuture<PreparedPlan> plan = slot.reference.getPlan();
    if (plan.isDone()) {
      return plan;
    }
    boolean timerRunning = slot.awaitedPlan != null;
    slot.awaitedPlan = plan;
    if (!timerRunning) {
      requestChain(slot);
    }
    return plan.whenCompleteAsync((_, _) -> {}, runtime.loop());
  }

  private void requestChain(PlanSlot slot) {
    if (slot.dropped || slot.awaitedPlan == null || slot.awaitedPlan.isDone()) {
      slot.awaitedPlan = null;
      return;
    }
    if (slot.reference.claimFetch(runtime.loop().nanoTime())) {
      chainRequester.accept(slot.version);
    }
    runtime.loop().schedule(FETCH_POLL_INTERVAL, () -> requestChain(slot));
  }

  private CompletableFuture<Report> useSlot(
      long version, Function<PlanSlot, CompletableFuture<Report>> operation) {
    PlanSlot slot = openSlot(version);
    slot.userCount++;
    return operation
        .apply(slot)
        .whenCompleteAsync(
            (_, failure) -> {
              slot.recordRequestEnd();
              if (failure == null && slot.userCount == 0 && slot.superseded && !slot.everActive) {
                dropSlot(slot); // The previous step of a construction.
              }
              updateUsedBytes();
            },
            runtime.loop());
  }
}
