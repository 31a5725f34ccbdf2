package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SitePreparer;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.queries.ClientRequest;
import io.bordermine.coordinator.engine.queries.Execution;
import io.bordermine.coordinator.engine.queries.LookupExecution;
import io.bordermine.coordinator.engine.queries.QueryExecution;
import io.bordermine.coordinator.engine.queries.QuerySources;
import io.bordermine.coordinator.engine.queries.ThresholdWatch;
import io.bordermine.coordinator.engine.queries.WindowExecution;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.standby.StandbyTiers;
import io.bordermine.coordinator.engine.storage.LogReplicator;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries while this coordinator leads. A follower keeps its children connected and its
 * tiers current.
 */
public final class MiningEngine implements QueryEngine, SitePreparer {
  private final NodeRuntime runtime;

  /** A report takes about 10 ms at 600 sites, and many machines may ask at once. */
  private final SharedComputation<EngineStatus> statusReports;

  private final EngineSettings settings;
  private final MemoryAccount account;
  private final MemoryAccount.Budget standbyMemory;
  private final ClusterStateStore store;
  private final LogReplicator replicator;
  private final StandbyTiers standby;
  private final EngineMetrics metrics;
  private final ChildRegistry children;

  /** Names this process's monotonic clock, which a reboot restarts. */
  private final long uptimeId;

  private long term;
  private volatile @Nullable LeaderSession session;

  public MiningEngine(
      NodeRuntime runtime,
      EngineSettings settings,
      ClusterStateStore store,
      LogReplicator replicator,
      MeterRegistry registry) {
    this.runtime = runtime;
    uptimeId = runtime.random().nextLong() | 1;
    statusReports = new SharedComputation<>(runtime.loop(), this::createStatus);
    this.settings = settings;
    account = settings.tuning().createMemoryAccount();
    standbyMemory = account.createBudget(settings.tuning().memoryBytes());
    this.store = store;
    this.replicator = replicator;
    this.standby = new StandbyTiers(runtime, replicator, settings.tuning());
    this.metrics = EngineMetrics.register(registry);
    this.children = new ChildRegistry(runtime, this::findAnnouncement);
    children.setReportExchange(store::exchangeCommitReports);
  }

  private Optional<SiteAssignment> findAnnouncement(String site) {
    LeaderSession leader = session;
    return leader == null
        ? Optional.empty()
        : store
            .findAssignment(site)
            .or(() -> leader.joiningSites.findAssignment(site))
            .map(leader::addKnownPosition)
            .orElseGet(() -> leader.announceRetirement(site));
  }

  @Override
  public CompletableFuture<Void> prepareSite(SiteAssignment assignment) {
    CompletableFuture<Void> ready = new CompletableFuture<>();
    runAsLeader(
        leader -> {
          var _ = leader.joiningSites.prepareSite(assignment).thenAccept(ready::complete);
          children.sendAssignments();
        },
        ready::completeExceptionally);
    return ready;
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return account;
  }

  @Override
  public void endPreparation(String site) {
    runAsLeader(leader -> leader.joiningSites.endPreparation(site), _ -> {});
  }

  /** Starts accepting children and following the leadership. Any thread may call it. */
  public void start() {
    runtime.loop().execute(children::start);
    runtime.loop().execute(() -> replicator.start(standby));
    runtime.loop().execute(this::reportCopies);

    store.subscribe(
        runtime.loop(),
        new ClusterStateStore.Listener() {
          @Override
          public void onLeading(ClusterStateStore.LeaderState state) {
            if (state.term() != term) {
              closeSession();
            }

            if (session == null) {
              term = state.term();
              children.exchangeCommitReports();
              session =
                  new LeaderSession(
                      runtime, settings, account, metrics, children, store, replicator, uptimeId);
              standbyMemory.setUsedBytes(0);
              session.start(standby, state);
            } else {
              session.updateMembership(state);
            }
          }

          @Override
          public void onFollowing() {
            closeSession();
          }
        });
  }

  private void reportCopies() {
    children.exchangeCommitReports();
    standbyMemory.setUsedBytes(standby.getByteSize());
    store.reportLoadingTiers(standby.isLoading());
    long oldestNanos = runtime.loop().nanoTime() - Site.UNREACHABLE_SILENCE.toNanos();
    store.reportCopies(
        children
            .streamCopies()
            .filter(copy -> copy.isConnected() && copy.lastContactNanos() >= oldestNanos)
            .map(SiteCopy::status)
            .toList());
    runtime.loop().schedule(Duration.ofSeconds(1), this::reportCopies);
  }

  /** Returns why this coordinator cannot answer or take over yet. Any thread may call it. */
  public Optional<String> findProblem() {
    return describeUncertainty().or(replicator::findProblem);
  }

  /** Returns what this leader waits for, and the remedy. Any thread may call it. */
  public Optional<String> describeUncertainty() {
    return Optional.ofNullable(session).flatMap(LeaderSession::describeUncertainty);
  }

  private static BordermineException createNotLeadingError() {
    return new BordermineException(
        ErrorCode.UNAVAILABLE, "this coordinator does not lead; repeat the request");
  }

  private void closeSession() {

    LeaderSession closing = session;
    session = null;
    if (closing != null) {
      closing.close(createNotLeadingError());
      standby.stopLeading();
    }
  }

  @Override
  public Cancellable submitQuery(Query query, Listener listener) {
    return submit(
        query.timeout(),
        listener::onError,
        listener::onProgress,
        (sources, request) -> new QueryExecution(sources, request, query, listener::onAnswer));
  }

  @Override
  public Cancellable continueQuery(Cancellable previous, Query query, Listener listener) {
    return submit(
        query.timeout(),
        listener::onError,
        listener::onProgress,
        (sources, request) -> {
          request.takeApproximation((ClientRequest) previous);
          return new QueryExecution(sources, request, query, listener::onAnswer);
        });
  }

  @Override
  public Cancellable watchThreshold(
      Threshold threshold, AllowLag allowLag, Scope scope, Listener listener) {
    ThresholdWatch watch = new ThresholdWatch(threshold, allowLag, scope, listener);
    runAsLeader(leader -> leader.addWatch(watch), watch::fail);
    return () -> runtime.loop().execute(watch::cancel);
  }

  @Override
  public CompletableFuture<ItemsetCounts> countItemsets(CountRequest countRequest) {
    return countItemsets(countRequest, _ -> {});
  }

  @Override
  public CompletableFuture<ItemsetCounts> countItemsets(
      CountRequest countRequest, Consumer<Progress> onProgress) {
    CompletableFuture<ItemsetCounts> future = new CompletableFuture<>();
    return submitFor(
        future,
        countRequest.timeout(),
        onProgress,
        (sources, request) ->
            new LookupExecution(sources, request, countRequest, future::complete));
  }

  @Override
  public CompletableFuture<Map<String, SiteWindow>> describeWindows(WindowRequest windows) {
    CompletableFuture<Map<String, SiteWindow>> future = new CompletableFuture<>();
    return submitFor(
        future,
        windows.timeout(),
        _ -> {},
        (sources, request) -> new WindowExecution(sources, request, windows, future::complete));
  }

  /** Submits a request that completes {@code future}, and that ends if that is cancelled. */
  private <T> CompletableFuture<T> submitFor(
      CompletableFuture<T> future,
      Duration timeout,
      Consumer<Progress> onProgress,
      BiFunction<QuerySources, ClientRequest, Execution> executionFactory) {
    Cancellable request =
        submit(timeout, future::completeExceptionally, onProgress, executionFactory);
    runtime.loop().whenComplete(future, _ -> {}, _ -> request.cancel());
    return future;
  }

  @Override
  public CompletableFuture<Optional<Double>> estimateSupport(
      Scope scope, Restriction restriction, RowTarget rows) {
    var space =
        new SearchSpace(scope.sites(), restriction.restrictScope(scope), restriction.maxLength());
    return CompletableFuture.completedFuture(space)
        .thenComposeAsync(
            _ ->
                session == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : session.getTemplates().estimateSupport(space, rows),
            runtime.loop());
  }

  @Override
  public CompletableFuture<EngineStatus> getStatus() {
    return statusReports.requestResult();
  }

  private EngineStatus createStatus() {
    if (session == null) {
      throw createNotLeadingError();
    }
    return session.getStatus();
  }

  private Cancellable submit(
      Duration timeout,
      Consumer<BordermineException> onError,
      Consumer<Progress> onProgress,
      BiFunction<QuerySources, ClientRequest, Execution> executionFactory) {
    ClientRequest request =
        new ClientRequest(
            runtime.loop().nanoTime(), timeout, onError, onProgress, executionFactory);
    runAsLeader(leader -> leader.submit(request), request::fail);
    return request;
  }

  private void runAsLeader(Consumer<LeaderSession> action, Consumer<BordermineException> onError) {
    runtime
        .loop()
        .execute(() ->
            Optional.ofNullable(session)
                .ifPresentOrElse(action, () -> onError.accept(createNotLeadingError())));
  }
}
