package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.NodeRuntime;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers queries while this coordinator leads. A follower only keeps its children connected. */
public final class MiningEngine implements QueryEngine {
  private final NodeRuntime runtime;
  private final EngineSettings settings;
  private final ClusterStateStore store;
  private final EngineMetrics metrics;
  private final ChildRegistry children;
  private final EpochVerifier epochs;
  private final Set<ThresholdWatch> watches = new LinkedHashSet<>();
  private volatile @Nullable LeaderSession session;

  public MiningEngine(
      NodeRuntime runtime,
      EngineSettings settings,
      ClusterStateStore store,
      MeterRegistry registry) {
    this.runtime = runtime;
    this.settings = settings;
    this.store = store;
    this.metrics = EngineMetrics.register(registry);
    this.children = new ChildRegistry(runtime, this::findAnnouncement);
    this.epochs = new EpochVerifier(runtime.random(), children::getCopies);
  }

  private Optional<SiteAssignment> findAnnouncement(String site) {
    return session == null
        ? Optional.empty()
        : store.findAssignment(site).flatMap(epochs::findAnnouncement);
  }

  /** Starts accepting children and following the leadership. Any thread may call it. */
  public void start() {
    runtime.loop().execute(children::start);
    runtime.loop().execute(this::reportCopies);
    store.subscribe(
        runtime.loop(),
        new ClusterStateStore.Listener() {
          @Override
          public void onLeading(ClusterStateStore.LeaderState state) {
            List<ClientRequest> openRequests = closeSession();
            epochs.updateMembership(state);
            session =
                new LeaderSession(
                    runtime, settings, metrics, children, epochs, store, state, watches);
            session.start();
            openRequests.forEach(session::submit);
          }

          @Override
          public void onFollowing() {
            epochs.endTerm();
            closeSession().forEach(request -> request.fail(createNotLeadingError()));
            List.copyOf(watches).forEach(watch -> watch.fail(createNotLeadingError()));
          }
        });
  }

  private void reportCopies() {
    long oldestNanos = runtime.loop().nanoTime() - SiteDirectory.UNREACHABLE_SILENCE.toNanos();
    store.reportCopies(
        children
            .streamCopies()
            .filter(copy -> copy.isConnected() && copy.heardNanos() >= oldestNanos)
            .map(SiteCopy::status)
            .toList());
    runtime.loop().schedule(Duration.ofSeconds(1), this::reportCopies);
  }

  /** Returns why this coordinator leads but cannot answer yet. Any thread may call it. */
  public Optional<String> findProblem() {
    return Optional.ofNullable(session)
        .filter(leader -> !leader.isCutCertain())
        .map(_ -> "waiting for every site to confirm the published cut; see /v1/status");
  }

  private static BordermineException createNotLeadingError() {
    return new BordermineException(
        ErrorCode.UNAVAILABLE, "this coordinator does not lead; repeat the request");
  }

  private List<ClientRequest> closeSession() {
    List<ClientRequest> openRequests = session == null ? List.of() : session.close();
    session = null;
    return openRequests;
  }

  @Override
  public Cancellable submitQuery(Query query, Listener listener) {
    return submit(
        query.timeout(),
        listener::onError,
        (leader, request) -> new QueryExecution(leader, request, query, listener::onAnswer));
  }

  @Override
  public Cancellable watchThreshold(Threshold threshold, Listener listener) {
    ThresholdWatch watch = new ThresholdWatch(this, watches, threshold, listener);
    runtime.loop().execute(watch::start);
    return () -> runtime.loop().execute(watch::cancel);
  }

  @Override
  public CompletableFuture<ItemsetCounts> countItemsets(
      List<List<String>> itemsets, Duration timeout) {
    CompletableFuture<ItemsetCounts> future = new CompletableFuture<>();
    Cancellable lookup =
        submit(
            timeout,
            future::completeExceptionally,
            (leader, request) -> new LookupExecution(leader, request, itemsets, future::complete));
    runtime.loop().whenComplete(future, _ -> {}, _ -> lookup.cancel());
    return future;
  }

  @Override
  public CompletableFuture<EngineStatus> getStatus() {
    return CompletableFuture.supplyAsync(
        () -> {
          if (session == null) {
            throw createNotLeadingError();
          }
          return StatusReport.create(session);
        },
        runtime.loop());
  }

  Cancellable submit(
      Duration timeout,
      Consumer<BordermineException> onError,
      BiFunction<LeaderSession, ClientRequest, Execution> executionFactory) {
    ClientRequest request =
        new ClientRequest(runtime.loop().nanoTime(), timeout, onError, executionFactory);
    runtime
        .loop()
        .execute(() -> {
          if (session == null) {
            request.fail(createNotLeadingError());
          } else {
            session.submit(request);
          }
        });
    return request::finish;
  }
}
