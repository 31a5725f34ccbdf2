package io.bordermine.coordinator.engine.contributions;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.MemoryLimitException;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.Chunk;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.Cut;
import io.bordermine.core.plan.Plan;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plan of a tier, each site's contribution, and their sums. */
public final class TierCounts {
  /** Larger steps are added at a low priority, so that builds delay no other tier's answers. */
  private static final int MAX_FOREGROUND_STEP_BYTES = 1 << 20;

  /** A deep tier adds this many deferred replies in about 0.1 s. */
  private static final int MAX_FLUSHED_REPLY_COUNT = 8;

  /**
   * Behind a backlog of replies, the second snapshot is queued after this time, about 20 times its
   * CPU time. A query that waited for the first would wait for the backlog twice. The interval
   * doubles for each further one: a snapshot stops the additions, so on busy cores a constant rate
   * makes a backlog of its own.
   */
  private static final long SNAPSHOT_INTERVAL_NANOS_PER_ITEMSET = 40;

  private static final Duration MIN_SNAPSHOT_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_INTERVAL_EXPONENT = 5;

  private static final Duration MAX_RECENT_SNAPSHOT_AGE = Duration.ofSeconds(3);

  private static final Duration ADOPTED_REPORT_LIFETIME = Duration.ofMinutes(1);

  private final EngineContext context;
  private final VectorStore vectors;
  private final SearchSpace space;
  private final SumsQueue queue;
  private final AbsentSites absentSites;
  private final DeferredExcesses deferredExcesses;
  private final Map<Site, Contribution> contributions = new LinkedHashMap<>();
  private final Executor executor;
  private Map<SiteVector, SiteReport> decodedReports = Map.of();
  private SharedPlan plan;
  private volatile int planSize;
  private volatile long maxByteSize = Long.MAX_VALUE;
  private volatile long accountByteSize = Long.MAX_VALUE;
  private volatile long summedByteSize;
  private PlanVersion settled;
  private boolean rounded;
  private long revision;
  private long structureRevision;
  private Set<Site> changedSites = new LinkedHashSet<>();

  /** The snapshot of the current revision, if one has been queued. */
  private @Nullable CompletableFuture<TierSnapshot> snapshot;

  /** The snapshot that is queued when its turn comes, of the revision at that time. */
  private @Nullable CompletableFuture<TierSnapshot> nextSnapshot;

  /** Completes when the last queued snapshot does, or has waited long for earlier replies. */
  private CompletableFuture<?> snapshotTurn = CompletableFuture.completedFuture(true);

  /** The last snapshot that has been taken, and those that are queued after it. */
  private final Deque<QueuedSnapshot> recentSnapshots = new ArrayDeque<>();

  private @Nullable TierSnapshot lastSnapshot;
  private long lastSnapshotNanos;
  private int queuedSnapshotCount;

  public TierCounts(
      EngineContext context,
      VectorStore vectors,
      SearchSpace space,
      SharedPlan plan,
      PlanVersion settled,
      CompletableFuture<CountSums> sums) {
    this.context = context;
    this.vectors = vectors;
    this.space = space;
    this.plan = plan;
    this.settled = settled;
    this.planSize = plan.getPlan().size();
    this.executor = task -> context.work().submitTask(planSize, task);
    this.queue =
        new SumsQueue(
            context,
            sums.thenApply(initial -> {
              initial.setSizeCheck(this::checkSize);
              return initial;
            }));
    this.deferredExcesses = new DeferredExcesses(context, this::addExcesses);
    this.absentSites = new AbsentSites(context, vectors, this);
  }

  /**
   * Makes the sums fail once the plan and the sums exceed {@code limit} bytes, or the {@code
   * accountLimit} that the other users of the heap leave now.
   */
  public void setMaxByteSize(long limit, long accountLimit) {
    maxByteSize = limit;
    accountByteSize = accountLimit;
  }

  /** Returns the heap of the plan and the sums at their last addition. */
  public long getSummedByteSize() {
    return summedByteSize;
  }

  /** Returns the heap of the absent sites' vectors that are kept for later steps. */
  public long getDecodedByteSize() {
    return absentSites.getByteSize();
  }

  private void checkSize(long byteSize) {
    summedByteSize = byteSize;
    if (byteSize > maxByteSize) {
      throw new MemoryLimitException(maxByteSize);
    }
    if (byteSize > accountByteSize) {
      throw new MemoryLimitException(accountByteSize, true);
    }
  }

  /** Returns an independent copy, which shares the vectors. */
  public TierCounts fork() {
    TierCounts fork = new TierCounts(context, vectors, space, plan, settled, copySums());
    fork.contributions.putAll(contributions);

    return fork;
  }

  /** Returns the counts of some {@code sites}, added up from their vectors. */
  public TierCounts selectSites(SearchSpace subspace, List<Site> sites) {
    TierCounts subset =
        new TierCounts(
            context,
            vectors,
            subspace,
            plan,
            settled,
            CompletableFuture.completedFuture(new CountSums(plan.getPlan().size())));
    for (Site site : sites) {
      subset.putContribution(site, getContribution(site));
      subset.addVector(getContribution(site), 1);
    }
    return subset;
  }

  /** Makes the sums of the next operation complete, which may take seconds after an expiry. */
  private void flushDeferredExcesses() {
    deferredExcesses.flushReplies();
  }

  /** Limits by how much deferred excesses may raise the untracked bound. */
  public void limitDeferredIncrease(long limit) {
    deferredExcesses.setIncreaseLimit(limit);
  }

  /** Returns whether a copy of the sums would take seconds. */
  public boolean hasManyDeferredExcesses() {
    return deferredExcesses.getReplyCount() > MAX_FLUSHED_REPLY_COUNT;
  }

  private CompletableFuture<CountSums> copySums() {
    flushDeferredExcesses();
    return readSums(CountSums::copy);
  }

  /** Adds many deferred excesses only to the copy, so that the tier's queries need not wait. */
  public CompletableFuture<CountSums> copySumsInBackground() {
    if (!hasManyDeferredExcesses()) {
      return copySums();
    }
    List<Reply> deferred = deferredExcesses.listReplies();
    return readSums(CountSums::copy)
        .thenApplyAsync(
            copy -> {
              deferred.forEach(copy::addEncoded);
              return copy;
            },
            context.runtime().backgroundWorkers());
  }

  /** Runs {@code reader} on a worker, with the sums of exactly the contributions so far. */
  <T> CompletableFuture<T> readSums(Function<CountSums, T> reader) {
    return queue.submit(
        SumsQueue.Mode.READ,
        sums -> CompletableFuture.supplyAsync(() -> reader.apply(sums), executor));
  }

  /** Returns the executor for computations on this tier, which yield to those on smaller ones. */
  public Executor getExecutor() {
    return executor;
  }

  /**
   * Returns the sites whose contributions, or the versions that they need, have changed since the
   * last call.
   */
  public Set<Site> takeChangedSites() {
    Set<Site> changed = changedSites;
    changedSites = new LinkedHashSet<>();
    return changed;
  }

  public SearchSpace getSpace() {
    return space;
  }

  /** Returns the newest plan, to which all sites are moving. */
  public SharedPlan getPlan() {
    return plan;
  }

  /** Returns the version from which answers are built. */
  public PlanVersion getSettled() {
    return settled;
  }

  /** Returns a number that changes whenever a snapshot would. */
  public long getRevision() {
    return revision;
  }

  /** Returns a number that changes with each change that is not a site's reply. */
  public long getStructureRevision() {
    return structureRevision;
  }

  public Map<Site, Contribution> getContributions() {
    return Collections.unmodifiableMap(contributions);
  }

  public Contribution getContribution(Site site) {
    return requireNonNull(contributions.get(site));
  }

  /** Returns whether snapshots have only bounds for some counts of {@code contribution}. */
  public boolean lacksSettledVersion(Contribution contribution) {
    return contribution.lacks(settled);
  }

  public Optional<Throwable> getFailure() {
    return queue.getFailure();
  }

  /** Invalidates the sums, as any malformed reply does. */
  void failSums(Throwable cause) {
    queue.fail(cause);
  }

  public void close() {
    queue.fail(new CancellationException("the tier has been discarded"));
  }

  private void recordChange() {
    revision++;
    snapshot = null;
  }

  private void recordStructureChange() {
    structureRevision++;
    lastSnapshot = null;
    recentSnapshots.clear();
    recordChange();
  }

  /** Adds the new {@code sites}, and subtracts those that are no longer among them. */
  public void updateSites(List<Site> sites) {
    Set<Site> removed = new LinkedHashSet<>(contributions.keySet());
    sites.forEach(removed::remove);
    changedSites.addAll(removed);
    changedSites.addAll(sites);
    removed.forEach(site -> addVector(requireNonNull(contributions.remove(site)), -1));
    sites.forEach(site -> contributions.computeIfAbsent(site, Contribution::createEmpty));
    recordStructureChange();
  }

  /** Subtracts a site that can no longer continue from its position. */
  void resetSite(Site site) {
    addVector(getContribution(site), -1);
    putContribution(site, Contribution.createEmpty(site));
    recordStructureChange();
  }

  /** Bounds a site that has counted nothing for this tier by its vector in {@code source}. */
  public void borrowContribution(Site site, TierCounts source) {
    Contribution borrowed = source.getContribution(site);
    putContribution(
        site,
        new Contribution(
            borrowed.state(),
            borrowed.position(),
            borrowed.vector(),
            Objects.requireNonNullElse(borrowed.otherChain(), source.plan)));
    recordStructureChange();
  }

  public void addVector(Contribution contribution, int sign) {
    if (!contribution.getSummedState().version().isEmpty()) {
      Supplier<CompletableFuture<SiteReport>> reader = createDecoder(contribution);
      long byteCount = estimateAdditionBytes(contribution);
      vectors.retainUntil(
          contribution.vector(),
          queue.submit(
              SumsQueue.Mode.ADD,
              sums ->
                  context
                      .memory()
                      .submitTask(
                          planSize,
                          byteCount,
                          () ->
                              reader
                                  .get()
                                  .thenAcceptAsync(
                                      report -> sums.add(report.toChanges(), sign), executor))));
    }
  }

  /** Records a contribution. The caller adds to the sums whatever that changes. */
  public void putContribution(Site site, Contribution contribution) {
    contributions.put(site, contribution);
    changedSites.add(site);
    recordChange();
  }

  /** Replaces a range of a site's vector by an equivalent one. */
  public void replaceVectorRange(Site site, SiteVector range, SiteVector replacement) {
    contributions.computeIfPresent(
        site,
        (_, old) ->
            new Contribution(
                old.state(),
                old.position(),
                old.vector().replaceRange(range, replacement),
                old.otherChain()));
  }

  /**
   * Applies the reply, stored as {@code chunk}, that moves a site from its state to {@code target}.
   * The reply leaves out the changes in {@code forecast}.
   */
  CompletableFuture<Void> applyAdvance(
      Site site,
      SiteState target,
      VerifiedPosition position,
      Reply reply,
      SiteVector chunk,
      SiteVector forecast) {
    Contribution old = getContribution(site);
    PlanVersion base = old.getSummedState().version();
    Plan tree = plan.getPlan();
    putContribution(
        site,
        new Contribution(
            target,
            position,
            base.isEmpty() ? chunk : old.vector().append(chunk).append(forecast),
            null));
    for (Chunk part : forecast.chunks()) {
      vectors.retainUntil(
          forecast,
          queue.submit(
              SumsQueue.Mode.QUEUED_ADD,
              sums -> vectors.loadReply(part).thenAcceptAsync(sums::addEncoded, executor)));
    }
    context.metrics().reportedCandidates().increment(VectorCodec.readSize(reply.getExcesses()));
    // Queries wait for a site that catches up with the settled version.
    boolean isBackground =
        settled.isBefore(target.version())
            && base.isBefore(target.version())
            && reply.getSerializedSize() > MAX_FOREGROUND_STEP_BYTES;
    Executor workers = isBackground ? context.runtime().backgroundWorkers() : executor;
    // Only the candidates of the newest version are certain not to be tracked by any site.
    Reply added =
        base.equals(plan.getVersion())
            ? deferredExcesses.deferExcesses(
                reply,
                target.getQuota(),
                Math.max(0, old.state().getQuota() - target.getQuota()),
                target.position().expiredBaskets() > old.state().position().expiredBaskets()
                    && queue.isBacklogged())
            : reply;
    return queue.submit(
        isBackground ? SumsQueue.Mode.ADD : SumsQueue.Mode.QUEUED_ADD,
        sums ->
            CompletableFuture.runAsync(() -> sums.addAdvance(tree, base, target, added), workers));
  }

  private CompletableFuture<Void> addExcesses(Reply reply) {
    recordChange();
    return queue.submit(
        SumsQueue.Mode.QUEUED_ADD,
        sums -> CompletableFuture.runAsync(() -> sums.addEncoded(reply), executor));
  }

  /** Adds the rounded changes that {@code decoder} returns on a worker. */
  public CompletableFuture<Void> addChanges(Supplier<CountChanges> decoder) {
    rounded = true;
    recordChange();
    return queue.submit(
        SumsQueue.Mode.ADD,
        sums -> CompletableFuture.runAsync(() -> sums.add(decoder.get(), 1), executor));
  }

  /** Lets the sites move to {@code successor}, which extends the settled version by one delta. */
  public void startVersion(SharedPlan successor) {
    flushDeferredExcesses();
    plan = successor;
    planSize = successor.getPlan().size();
    changedSites.addAll(contributions.keySet());
    recordChange();
    var _ =
        queue.submit(
            SumsQueue.Mode.EXCLUSIVE,
            sums ->
                CompletableFuture.runAsync(
                    () -> sums.ensureCapacity(successor.getPlan().size()), executor));
    absentSites.decodeUnreachableSites(successor.getVersion());
  }

  /** Returns whether settling the newest version without a site needs that site's vector. */
  public boolean needsVectorsToSettle() {
    return absentSites.needsVector(settled, plan.getVersion());
  }

  /**
   * Computes the bounds that snapshots of the newest version need, and returns whether that is
   * done.
   */
  public boolean prepareNewestBounds() {
    return absentSites.prepareBounds(plan.getVersion()).isDone();
  }

  /**
   * Answers from the newest version. The sites that have not reached it are bounded from now on.
   */
  public void settleVersion() {
    settled = plan.getVersion();
    changedSites.addAll(contributions.keySet());
    recordChange();
  }

  /** Serves the first reads of a term from the {@code reports} that a follower has decoded. */
  public void adoptReports(Map<SiteVector, SiteReport> reports) {
    decodedReports = reports;
    context.loop().schedule(ADOPTED_REPORT_LIFETIME, () -> decodedReports = Map.of());
  }

  /** Returns a task that decodes the vector of {@code contribution}. Any thread may start it. */
  public Supplier<CompletableFuture<SiteReport>> createReportReader(Contribution contribution) {
    Supplier<CompletableFuture<SiteReport>> decoder = createDecoder(contribution);
    long byteCount = estimateAdditionBytes(contribution) / 2;
    return decodedReports.containsKey(contribution.vector())
        ? decoder
        : () -> context.memory().submitTask(planSize, byteCount, decoder);
  }

  private static long estimateAdditionBytes(Contribution contribution) {
    return SiteReport.estimateAdditionBytes(
        contribution.state().version().size(), contribution.vector().countBytes());
  }

  private Supplier<CompletableFuture<SiteReport>> createDecoder(Contribution contribution) {
    SiteReport decoded = decodedReports.get(contribution.vector());
    if (decoded != null) {
      return () -> CompletableFuture.supplyAsync(() -> decoded, executor);
    }
    Plan tree = Objects.requireNonNullElse(contribution.otherChain(), plan).getPlan();
    // A deep vector takes a second to decode, so the tier's replies and snapshots go first.
    Executor workers = task -> context.work().submitTask(planSize + 1, task);
    return () -> {
      context.metrics().decodedVectors().increment();
      return vectors
          .readVector(contribution.vector(), workers)
          .thenApplyAsync(replies -> new SiteReport(tree, contribution.state(), replies), workers);
    };
  }

  /**
   * Returns a snapshot of at least the contributions so far. It fails if the tier is discarded. The
   * callers that arrive while one is being taken share the next.
   */
  public CompletableFuture<TierSnapshot> takeSnapshot() {
    if (snapshot != null) {
      return snapshot;
    }
    if (nextSnapshot != null) {
      return nextSnapshot;
    }
    CompletableFuture<?> turn = CompletableFuture.allOf(snapshotTurn, prepareAbsentBounds());
    if (turn.isDone()) {
      return queueSnapshot();
    }
    nextSnapshot =
        continueAfter(
            turn,
            () -> {
              nextSnapshot = null;
              return queueSnapshot();
            });
    return nextSnapshot;
  }

  private <T> CompletableFuture<T> continueAfter(
      CompletableFuture<?> turn, Supplier<CompletableFuture<T>> task) {
    return turn.handle((_, _) -> true).thenComposeAsync(_ -> task.get(), context.loop());
  }

  private CompletableFuture<TierSnapshot> queueSnapshot() {
    if (snapshot == null) {
      CompletableFuture<TierLayout> layout = describeLayout();
      long deferredIncrease = deferredExcesses.getMaxIncrease();
      boolean isExact = !rounded;
      long summedBaskets =
          contributions.values().stream()
              .mapToLong(contribution -> contribution.getSummedState().basketCount())
              .sum();
      snapshot =
          queue.submit(
              SumsQueue.Mode.READ,
              sums ->
                  layout.thenApplyAsync(
                      described -> {
                        if (isExact) {
                          sums.requireBasketCount(summedBaskets);
                        }
                        return new TierSnapshot(sums, described, deferredIncrease);
                      },
                      executor));
      CompletableFuture<Boolean> turn = snapshot.handle((_, _) -> true);
      snapshotTurn = turn;
      context
          .loop()
          .schedule(
              MIN_SNAPSHOT_INTERVAL
                  .plusNanos(SNAPSHOT_INTERVAL_NANOS_PER_ITEMSET * planSize)
                  .multipliedBy(1L << Math.min(queuedSnapshotCount++, MAX_INTERVAL_EXPONENT)),
              () -> turn.complete(true));
      var queued = new QueuedSnapshot(this, snapshot);
      recentSnapshots.add(queued);
      long takenStructure = structureRevision;
      context
          .loop()
          .whenComplete(
              snapshot,
              taken -> {
                queuedSnapshotCount--;
                lastSnapshot = takenStructure == structureRevision ? taken : null;
                lastSnapshotNanos = context.nanoTime();
                recentSnapshots.removeIf(earlier -> earlier.getRevision() < queued.getRevision());
              },
              _ -> {});
    }
    return snapshot;
  }

  /** Returns the snapshots that are available without a new one, the soonest first. */
  public Stream<QueuedSnapshot> streamRecentSnapshots() {
    return recentSnapshots.stream();
  }

  /** Returns a snapshot of any age, for a prediction that must not wait for the tier's queue. */
  public CompletableFuture<TierSnapshot> takeAnySnapshot() {
    return lastSnapshot == null ? takeSnapshot() : CompletableFuture.completedFuture(lastSnapshot);
  }

  /** Returns a snapshot that may lack the latest contributions, if that is cheaper. */
  public CompletableFuture<TierSnapshot> takeRecentSnapshot(int minPlanSize) {

    if (lastSnapshot != null
        && lastSnapshot.getLayout().plan().size() >= minPlanSize
        && (queue.isBacklogged()
            || (snapshot == null
                && !context.hasElapsed(lastSnapshotNanos, MAX_RECENT_SNAPSHOT_AGE)))) {
      return CompletableFuture.completedFuture(lastSnapshot);
    }
    return takeSnapshot();
  }

  /**
   * Runs {@code inspector} on a worker, with the sums and their snapshot. They include the deferred
   * excesses only if {@code flushes}.
   */
  public <T> CompletableFuture<T> inspect(
      boolean flushes, BiFunction<CountSums, TierSnapshot, T> inspector) {
    // A read that waited for the bounds in the queue would delay all replies behind it.
    return continueAfter(
        prepareAbsentBounds(),
        () -> {
          if (flushes) {
            flushDeferredExcesses();
          }
          CompletableFuture<TierSnapshot> current = queueSnapshot();
          return queue.submit(
              SumsQueue.Mode.READ,
              sums -> current.thenApplyAsync(taken -> inspector.apply(sums, taken), executor));
        });
  }

  private CompletableFuture<TierLayout> describeLayout() {
    List<SiteState> states = contributions.values().stream().map(Contribution::state).toList();
    long basketCount = states.stream().mapToLong(SiteState::basketCount).sum();
    long quotaSum = states.stream().mapToLong(SiteState::getQuota).sum();
    long newestQuotaSum =
        contributions.values().stream()
            .map(Contribution::getSummedState)
            .filter(state -> state.version().equals(plan.getVersion()))
            .mapToLong(SiteState::getQuota)
            .sum();
    Cut cut = getCut();
    List<String> emptySites =
        space.scope().predicate().limitsDates()
            ? contributions.keySet().stream()
                .filter(site -> getContribution(site).state().basketCount() == 0)
                .map(Site::getName)
                .sorted()
                .toList()
            : List.of();
    List<String> absentNames =
        contributions.entrySet().stream()
            .filter(site -> lacksSettledVersion(site.getValue()))
            .map(site -> site.getKey().getName())
            .toList();
    Plan tree = plan.getPlan();
    PlanVersion version = settled;
    return absentSites
        .computeBounds(settled)
        .thenApply(bounds ->
            new TierLayout(
                tree,
                version,
                space,
                cut,
                basketCount,
                quotaSum,
                newestQuotaSum,
                bounds,
                emptySites,
                absentNames));
  }

  public Cut getCut() {
    return Cut.ofSites(
        List.copyOf(contributions.entrySet()),
        entry -> entry.getKey().getName(),
        entry -> entry.getValue().state().position());
  }

  private CompletableFuture<?> prepareAbsentBounds() {
    return absentSites.prepareBounds(settled);
  }
}
