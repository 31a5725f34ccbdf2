package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.counts.AbsentBounds;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.Cut;
import io.bordermine.core.plan.Plan;
import io.bordermine.protocol.wire.Reply;
import java.time.Duration;
import java.util.Collections;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The plan of a tier, each site's contribution, and their sums. */
public final class TierCounts {
  /** Longer replies are decoded at a low priority, so that they delay no other tier's answers. */
  private static final int MAX_FOREGROUND_REPLY_BYTES = 1 << 20;

  private static final Duration MAX_RECENT_SNAPSHOT_AGE = Duration.ofSeconds(3);

  private final EngineContext context;
  private final VectorStore vectors;
  private final SearchSpace space;
  private final SumsQueue queue;
  private final Map<Site, Contribution> contributions = new LinkedHashMap<>();
  private SharedPlan plan;
  private PlanVersion settled;
  private long revision;
  private long structureRevision;
  private @Nullable CachedBounds absentBounds;
  private @Nullable CompletableFuture<TierSnapshot> snapshot;
  private @Nullable TierSnapshot lastSnapshot;
  private long lastSnapshotNanos;

  private record CachedBounds(
      PlanVersion settled, List<Contribution> absent, CompletableFuture<AbsentBounds> bounds) {}

  TierCounts(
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
    this.queue = new SumsQueue(context, sums);
  }

  /** Returns an independent copy, which shares the vectors. */
  public TierCounts fork() {
    TierCounts fork = new TierCounts(context, vectors, space, plan, settled, copySums());
    fork.contributions.putAll(contributions);
    fork.absentBounds = absentBounds;
    return fork;
  }

  /** Returns the counts of some {@code sites}, added up from their vectors. */
  TierCounts selectSites(SearchSpace subspace, List<Site> sites) {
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

  CompletableFuture<CountSums> copySums() {
    return queue.submit(
        SumsQueue.Mode.READ,
        sums -> CompletableFuture.supplyAsync(sums::copy, context.runtime().workers()));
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
  long getStructureRevision() {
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

  Optional<Throwable> getFailure() {
    return queue.getFailure();
  }

  void close() {
    queue.fail(new CancellationException("the tier has been discarded"));
  }

  private void recordChange() {
    revision++;
    snapshot = null;
  }

  private void recordStructureChange() {
    structureRevision++;
    lastSnapshot = null;
    recordChange();
  }

  /** Adds the new {@code sites}, and subtracts those that are no longer among them. */
  void updateSites(List<Site> sites) {
    Set<Site> removed = new LinkedHashSet<>(contributions.keySet());
    sites.forEach(removed::remove);
    removed.forEach(site -> addVector(requireNonNull(contributions.remove(site)), -1));
    sites.forEach(site -> contributions.computeIfAbsent(site, Contribution::createEmpty));
    recordStructureChange();
  }

  /** Subtracts a site that can no longer continue from its position. */
  void resetSite(Site site) {
    addVector(getContribution(site), -1);
    contributions.put(site, Contribution.createEmpty(site));
    recordStructureChange();
  }

  /** Bounds a site that has counted nothing for this tier by its vector in {@code source}. */
  void borrowContribution(Site site, TierCounts source) {
    Contribution borrowed = source.getContribution(site);
    contributions.put(
        site,
        new Contribution(
            borrowed.state(),
            borrowed.position(),
            borrowed.vector(),
            Objects.requireNonNullElse(borrowed.otherChain(), source.plan)));
    recordStructureChange();
  }

  void addVector(Contribution contribution, int sign) {
    if (!contribution.getSummedState().version().isEmpty()) {
      vectors.retainUntil(
          contribution.vector(),
          queue.submit(
              SumsQueue.Mode.ADD,
              sums ->
                  createReportReader(contribution)
                      .get()
                      .thenAcceptAsync(
                          report -> sums.add(report.toChanges(), sign),
                          context.runtime().workers())));
    }
  }

  /** Records a contribution. The caller adds to the sums whatever that changes. */
  public void putContribution(Site site, Contribution contribution) {
    contributions.put(site, contribution);
    recordChange();
  }

  /** Replaces the start of a site's vector by an equivalent one. */
  void replaceVectorPrefix(Site site, SiteVector prefix, SiteVector replacement) {
    contributions.computeIfPresent(
        site,
        (_, old) ->
            new Contribution(
                old.state(),
                old.position(),
                old.vector().replacePrefix(prefix, replacement),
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
    for (String key : forecast.keys()) {
      vectors.retainUntil(
          forecast,
          queue.submit(
              SumsQueue.Mode.ADD,
              sums ->
                  vectors
                      .loadReply(key)
                      .thenCompose(stored ->
                          decodeReply(stored.getReply(), changes -> sums.add(changes, 1)))));
    }
    return queue.submit(
        SumsQueue.Mode.ADD,
        sums -> decodeReply(reply, changes -> sums.addAdvance(tree, base, target, changes)));
  }

  private CompletableFuture<Void> decodeReply(Reply reply, Consumer<CountChanges> action) {
    boolean isLong = reply.getSerializedSize() > MAX_FOREGROUND_REPLY_BYTES;
    return CompletableFuture.runAsync(
        () -> {
          CountChanges changes = CountChanges.decode(reply);
          context.metrics().reportedCandidates().increment(changes.excesses().size());
          action.accept(changes);
        },
        isLong ? context.runtime().backgroundWorkers() : context.runtime().workers());
  }

  /** Adds what {@code decoder} returns on a worker. */
  public CompletableFuture<Void> addChanges(Supplier<CountChanges> decoder) {
    recordChange();
    return queue.submit(
        SumsQueue.Mode.ADD,
        sums ->
            CompletableFuture.runAsync(
                () -> sums.add(decoder.get(), 1), context.runtime().workers()));
  }

  /** Lets the sites move to {@code successor}, which extends the settled version by one delta. */
  void startVersion(SharedPlan successor) {
    plan = successor;
    recordChange();
    var _ =
        queue.submit(
            SumsQueue.Mode.EXCLUSIVE,
            sums ->
                CompletableFuture.runAsync(
                    () -> sums.ensureCapacity(successor.getPlan().size()),
                    context.runtime().workers()));
  }

  /**
   * Answers from the newest version. The sites that have not reached it are bounded from now on.
   */
  void settleVersion() {
    settled = plan.getVersion();
    recordChange();
  }

  /** Returns a task that decodes the vector of {@code contribution}. Any thread may start it. */
  public Supplier<CompletableFuture<SiteReport>> createReportReader(Contribution contribution) {
    Plan tree = Objects.requireNonNullElse(contribution.otherChain(), plan).getPlan();
    Executor workers = context.runtime().workers();
    return () ->
        vectors
            .readVector(contribution.vector(), workers)
            .thenApplyAsync(
                replies -> new SiteReport(tree, contribution.state(), replies), workers);
  }

  /** Returns the snapshot of all contributions so far. It fails if the tier is discarded. */
  public CompletableFuture<TierSnapshot> takeSnapshot() {
    if (snapshot == null) {
      CompletableFuture<TierLayout> layout = describeLayout();
      snapshot =
          queue.submit(
              SumsQueue.Mode.READ,
              sums ->
                  layout.thenApplyAsync(
                      described -> new TierSnapshot(sums, described), context.runtime().workers()));
      long takenStructure = structureRevision;
      context
          .loop()
          .whenComplete(
              snapshot,
              taken -> {
                lastSnapshot = takenStructure == structureRevision ? taken : null;
                lastSnapshotNanos = context.nanoTime();
              },
              _ -> {});
    }
    return snapshot;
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

  /** Runs {@code inspector} on a worker, with the sums and their snapshot. */
  <T> CompletableFuture<T> inspect(BiFunction<CountSums, TierSnapshot, T> inspector) {
    CompletableFuture<TierSnapshot> current = takeSnapshot();
    return queue.submit(
        SumsQueue.Mode.READ,
        sums ->
            current.thenApplyAsync(
                taken -> inspector.apply(sums, taken), context.runtime().workers()));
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
    Plan tree = plan.getPlan();
    PlanVersion version = settled;
    return getAbsentBounds()
        .thenApply(bounds ->
            new TierLayout(
                tree, version, space, cut, basketCount, quotaSum, newestQuotaSum, bounds));
  }

  public Cut getCut() {
    return SiteDirectory.createCut(
        List.copyOf(contributions.keySet()), site -> getContribution(site).state().position());
  }

  private CompletableFuture<AbsentBounds> getAbsentBounds() {
    List<Contribution> absent =
        contributions.values().stream().filter(this::lacksSettledVersion).toList();
    if (absentBounds == null
        || !absentBounds.settled().equals(settled)
        || !absentBounds.absent().equals(absent)) {
      int firstIndex =
          absent.stream()
              .mapToInt(contribution -> contribution.getSummedState().version().size())
              .reduce(settled.size(), Math::min);
      AbsentBounds bounds = new AbsentBounds(plan.getPlan(), settled, firstIndex);
      var readers =
          absent.stream()
              .map(contribution -> Map.entry(contribution, createReportReader(contribution)))
              .toList();
      CompletableFuture<Void> added =
          Futures.runForEach(
              readers,
              context.runtime().parallelism(),
              reader ->
                  reader
                      .getValue()
                      .get()
                      .thenAcceptAsync(
                          reader.getKey().otherChain() == null
                              ? bounds::addEarlierVersion
                              : bounds::addOtherChain,
                          context.runtime().workers()));
      absent.forEach(contribution -> vectors.retainUntil(contribution.vector(), added));
      absentBounds = new CachedBounds(settled, absent, added.thenApply(_ -> bounds));
    }
    return absentBounds.bounds();
  }
}
