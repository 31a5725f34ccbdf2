package io.bordermine.coordinator.engine.standby;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.DecodingQueue;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.context.WorkQueue;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.MemoryLimitException;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.storage.Chunk;
import io.bordermine.coordinator.engine.storage.ReplyLog;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.StoredAdvance;
import io.bordermine.protocol.wire.StoredChunks;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * A tier's plan and sums, computed from the reply log on the workers, the smallest plan first.
 * Operations must not overlap, and a failed one leaves the sums undefined.
 */
public final class ReplayedSums {
  /** A reply in transit is for one of this many last versions. */
  private static final int RECENT_VERSION_COUNT = 64;

  private final NodeRuntime runtime;
  private final ReplyLog log;
  private final WorkQueue work;
  private final Executor workers;
  private final DecodingQueue queue;
  private final CountSums sums;
  private final LongConsumer sizeCheck;
  private final Map<Long, PlanVersion> versions = new ConcurrentHashMap<>();
  private final Map<Chunk, SharedPlan> otherPlans = new ConcurrentHashMap<>();
  private final Set<String> lostSites = ConcurrentHashMap.newKeySet();
  private volatile SharedPlan plan = SharedPlan.EMPTY;
  private SiteVector loadedChain = SiteVector.EMPTY;

  /** A change of the sums, which the record at {@code offset} has caused. Changes commute. */
  public sealed interface Change {
    long offset();

    StoredContribution state();

    SiteVector records();
  }

  record Advance(long offset, StoredAdvance advance, Chunk reply) implements Change {
    @Override
    public StoredContribution state() {
      return advance.getTarget();
    }

    @Override
    public SiteVector records() {
      return SiteVector.of(List.of(reply)).append(SiteVector.decode(advance.getForecast()));
    }
  }

  /** Adds a whole report, or subtracts it if {@code sign} is -1. */
  record Report(long offset, LoggedContribution contribution, int sign) implements Change {
    @Override
    public StoredContribution state() {
      return contribution.stored();
    }

    @Override
    public SiteVector records() {
      return contribution.vector();
    }
  }

  /** {@code sizeCheck} is that of {@link CountSums#setSizeCheck}. */
  ReplayedSums(
      NodeRuntime runtime,
      ReplyLog log,
      WorkQueue work,
      DecodingQueue queue,
      LongConsumer sizeCheck) {
    this(runtime, log, work, queue, new CountSums(1), sizeCheck);
  }

  private ReplayedSums(
      NodeRuntime runtime,
      ReplyLog log,
      WorkQueue work,
      DecodingQueue queue,
      CountSums sums,
      LongConsumer sizeCheck) {
    this.queue = queue;
    this.sizeCheck = sizeCheck;
    sums.setSizeCheck(sizeCheck);
    this.runtime = runtime;
    this.log = log;
    this.sums = sums;
    this.work = work;
    workers = task -> work.submitTask(plan.getPlan().size(), task);
    versions.put(PlanVersion.EMPTY.id(), PlanVersion.EMPTY);
  }

  ReplayedSums copy(LongConsumer copySizeCheck) {
    ReplayedSums copy = new ReplayedSums(runtime, log, work, queue, sums.copy(), copySizeCheck);
    copy.versions.putAll(versions);
    copy.otherPlans.putAll(otherPlans);
    copy.lostSites.addAll(lostSites);
    copy.plan = plan;
    return copy;
  }

  public CountSums getSums() {
    return sums;
  }

  public SharedPlan getPlan() {
    return plan;
  }

  public PlanVersion getVersion(long id) {
    return requireNonNull(versions.get(id), () -> "unknown plan version %x".formatted(id));
  }

  public SiteState decodeState(StoredContribution stored) {
    return new SiteState(
        getVersion(stored.getPlanVersion()),
        Positions.decode(stored.getPosition()),
        stored.getBasketCount());
  }

  public Optional<SharedPlan> findOtherPlan(StoredContribution stored) {
    return otherPlans.values().stream()
        .filter(other -> other.getVersion().id() == stored.getOtherChain())
        .findFirst();
  }

  boolean hasLostSites() {
    return !lostSites.isEmpty();
  }

  /** Returns false for a site that has to count the tier again, or to borrow another vector. */
  public boolean includes(StoredContribution stored) {
    return stored.getOtherChain() == 0
        ? !lostSites.contains(stored.getSite())
        : findOtherPlan(stored).isPresent() && versions.containsKey(stored.getPlanVersion());
  }

  /** Reads the new deltas of {@code chain}, and keeps the versions with {@code usedIds}. */
  CompletableFuture<Void> loadPlans(
      SiteVector chain, List<StoredChunks> otherChains, Set<Long> usedIds) {
    SiteVector unread =
        loadedChain.isEmpty() ? chain : chain.replaceRange(loadedChain, SiteVector.EMPTY);
    PlanChain.Builder suffix = PlanChain.newBuilder();
    return Futures.runForEach(
            unread.chunks(),
            1,
            chunk ->
                log.readPayload(chunk, PlanChain.parser(), workers).thenAccept(suffix::mergeFrom))
        .thenRunAsync(
            () -> {
              extendPlan(suffix.build(), usedIds);
              loadedChain = chain;
            },
            workers)
        .thenCompose(_ -> loadOtherPlans(otherChains, usedIds));
  }

  private void extendPlan(PlanChain suffix, Set<Long> usedIds) {
    Set<Long> keptIds = new HashSet<>(usedIds);
    for (PlanChain chain : List.of(plan.getChain(), suffix)) {
      chain.getBaseVersionsList().reversed().stream()
          .limit(RECENT_VERSION_COUNT)
          .forEach(keptIds::add);
    }
    keptIds.addAll(List.of(PlanVersion.EMPTY.id(), plan.getVersion().id(), suffix.getVersion()));
    versions.keySet().retainAll(keptIds);
    if (suffix.getDeltasCount() > 0 && suffix.getVersion() != plan.getVersion().id()) {
      boolean continuesPlan = suffix.getBaseVersionsList().contains(plan.getVersion().id());
      plan =
          (continuesPlan ? plan : SharedPlan.EMPTY)
              .extend(suffix, this::checkPlanSize, collectVersions(keptIds));
      sums.ensureCapacity(plan.getPlan().size());
    }
  }

  private void checkPlanSize(long planSize) {
    sizeCheck.accept(StepPlanner.estimateByteSize(sums, Math.max(planSize, plan.getPlan().size())));
  }

  private Consumer<PlanVersion> collectVersions(Set<Long> ids) {
    return version -> {
      if (ids.contains(version.id())) {
        versions.put(version.id(), version);
      }
    };
  }

  private CompletableFuture<Void> loadOtherPlans(List<StoredChunks> chains, Set<Long> usedIds) {
    Map<Long, SharedPlan> known = new HashMap<>();
    if (versions.keySet().containsAll(usedIds)) {
      otherPlans.values().forEach(other -> known.put(other.getVersion().id(), other));
    } else {
      otherPlans.clear();
    }
    List<Chunk> chunks =
        chains.stream().map(chain -> SiteVector.decode(chain).chunks().getFirst()).toList();
    otherPlans.keySet().retainAll(chunks);
    return Futures.runForEach(
        chunks.stream().filter(chunk -> !otherPlans.containsKey(chunk)).toList(),
        1,
        chunk ->
            log.readPayload(chunk, PlanChain.parser(), workers)
                .thenAcceptAsync(
                    chain ->
                        otherPlans.put(
                            chunk,
                            known.computeIfAbsent(
                                chain.getVersion(),
                                _ ->
                                    SharedPlan.EMPTY.extend(
                                        chain, this::checkPlanSize, collectVersions(usedIds)))),
                    workers)
                .exceptionally(_ -> null));
  }

  /** Adds the replies of {@code vector} as they are, such as the parts of a checkpoint. */
  CompletableFuture<Void> addReplies(SiteVector vector) {
    return runInParallel(vector.chunks(), chunk -> useReply(chunk, sums::addEncoded));
  }

  /** Adds the reports that can be read. The other sites are left out from now on. */
  CompletableFuture<Void> addReadableReports(List<LoggedContribution> contributions) {
    return runInParallel(
        contributions,
        contribution ->
            addReport(contribution, 1)
                .exceptionally(failure -> {
                  MemoryLimitException.findIn(failure)
                      .ifPresent(limit -> {
                        throw limit;
                      });
                  lostSites.add(contribution.stored().getSite());
                  return null;
                }));
  }

  /**
   * Fails if a change is at a version outside this plan's chain, as one of the tier that these sums
   * were copied from may be. Only a report's own plan says which of its excesses are in the sums.
   */
  CompletableFuture<Void> applyChanges(List<Change> changes) {
    List<Change> summed =
        changes.stream().filter(change -> !lostSites.contains(change.state().getSite())).toList();
    Set<Long> ownVersions = new HashSet<>(plan.getChain().getBaseVersionsList());
    ownVersions.add(plan.getVersion().id());
    if (!summed.stream()
        .allMatch(change -> ownVersions.contains(change.state().getPlanVersion()))) {
      return CompletableFuture.failedFuture(
          new CancellationException("a change has the plan version of another tier"));
    }
    return runInParallel(
        summed,
        change ->
            switch (change) {
              case Advance advance -> addAdvance(advance.advance(), advance.reply());
              case Report report -> addReport(report.contribution(), report.sign());
            });
  }

  private CompletableFuture<Void> addAdvance(StoredAdvance advance, Chunk chunk) {
    return useReply(
            chunk,
            reply ->
                sums.addAdvance(
                    plan.getPlan(),
                    getVersion(advance.getBaseVersion()),
                    decodeState(advance.getTarget()),
                    reply))
        .thenCompose(_ -> addReplies(SiteVector.decode(advance.getForecast())));
  }

  private CompletableFuture<Void> addReport(LoggedContribution contribution, int sign) {
    return submitDecoding(
        SiteReport.estimateAdditionBytes(plan.getPlan().size(), contribution.vector().countBytes()),
        () ->
            createReportReader(contribution, workers)
                .get()
                .thenAcceptAsync(report -> sums.add(report.toChanges(), sign), workers));
  }

  /** Returns a task that decodes a vector. It may overlap with later operations. */
  Supplier<CompletableFuture<SiteReport>> createReportReader(
      LoggedContribution contribution, Executor executor) {
    StoredContribution stored = contribution.stored();
    SharedPlan chain = findOtherPlan(stored).orElse(plan);
    return () ->
        log.readVector(contribution.vector(), executor)
            .thenApplyAsync(
                replies -> new SiteReport(chain.getPlan(), decodeState(stored), replies), executor);
  }

  private CompletableFuture<Void> useReply(Chunk chunk, Consumer<Reply> action) {
    // The record and its parsed copy, and a byte for each itemset if it has dense decrements.
    return submitDecoding(
        2 * chunk.countBytes() + plan.getPlan().size(),
        () -> log.readPayload(chunk, Reply.parser(), workers).thenAcceptAsync(action, workers));
  }

  /** Decodes nothing for a tier that already exceeds its limit. */
  private CompletableFuture<Void> submitDecoding(
      long byteSize, Supplier<CompletableFuture<Void>> task) {
    return queue.submitTask(
        byteSize,
        () -> CompletableFuture.runAsync(sums::checkSize, workers).thenCompose(_ -> task.get()));
  }

  /** One worker stays free for the other tiers. */
  private <T> CompletableFuture<Void> runInParallel(
      List<T> inputs, Function<T, CompletableFuture<?>> task) {
    return Futures.runForEach(inputs, Math.max(1, runtime.parallelism() - 1), task);
  }
}
