package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.CatalogStore;
import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state store of one coordinator, alone or in a group of three. Thread-safe. */
public final class CoordinatorStore implements ClusterStateStore, CatalogStore, AutoCloseable {
  public static final int MAX_CATALOG_BYTES = 4 << 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final StateLog log;
  private final CheckpointFile checkpointFile;
  private final List<SiteNodes> initialSites;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private @Nullable LeaderTerm leaderTerm;
  private boolean membershipComplete;

  private record Subscription(Executor executor, Listener listener) {}

  CoordinatorStore(NodeRuntime runtime, StateLog log, List<SiteNodes> initialSites) {
    this.loop = runtime.loop();
    this.log = log;
    this.checkpointFile = new CheckpointFile(runtime);
    this.initialSites = List.copyOf(initialSites);
    log.start(new RoleHandler());
  }

  /**
   * Reads the state of a single coordinator from its disk, blocking the caller.
   *
   * @param initialSites the configured sites; those that are not members are added
   */
  public static CoordinatorStore openSingle(
      NodeRuntime runtime, String id, List<SiteNodes> initialSites) throws IOException {
    return new CoordinatorStore(runtime, new LocalStateLog(runtime, id), initialSites);
  }

  /**
   * Starts one of three coordinators, blocking the caller while it reads its disk. Ratis has its
   * own threads and files, so this store does not run in the simulation.
   *
   * @param runtime needs an event loop without long tasks, because Raft heartbeats pass through it
   */
  public static CoordinatorStore openReplicated(
      NodeRuntime runtime, RaftSettings settings, List<SiteNodes> initialSites) throws IOException {
    return new CoordinatorStore(runtime, new RaftStateLog(runtime, settings), initialSites);
  }

  @Override
  public void subscribe(Executor executor, Listener listener) {
    Subscription subscription = new Subscription(executor, listener);
    loop.execute(() -> {
      subscriptions.add(subscription);
      announceLeadership(List.of(subscription));
    });
  }

  @Override
  public CompletableFuture<Void> publish(long term, long membershipVersion, Cut cut) {
    return runAsLeader((current, result) -> {
      if (current.getTerm() == term) {
        current.publishCut(membershipVersion, cut, result);
      } else {
        LeaderTerm.failRequest(
            result, "term %d has ended; the current term is %d".formatted(term, current.getTerm()));
      }
    });
  }

  @Override
  public CompletableFuture<Void> saveCheckpoint(byte[] checkpoint) {
    return checkpointFile.save(checkpoint);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> loadCheckpoint() {
    return checkpointFile.load();
  }

  @Override
  public Optional<SiteAssignment> findAssignment(String site) {
    return log.getState().findSite(site).map(SiteRecord::getAssignment);
  }

  /** Durably replaces the item catalog. Fails with {@code UNAVAILABLE} on a follower. */
  @Override
  public CompletableFuture<Void> saveCatalog(byte[] catalog) {
    if (catalog.length > MAX_CATALOG_BYTES) {
      return CompletableFuture.failedFuture(
          new BordermineException(
              ErrorCode.LIMIT_EXCEEDED,
              "the compressed catalog has %d bytes; the limit is %d"
                  .formatted(catalog.length, MAX_CATALOG_BYTES)));
    }
    ByteString content = ByteString.copyFrom(catalog);
    return submitCommand(_ -> StateChange.newBuilder().setCatalog(content));
  }

  /** Returns the catalog, as the same instance until it changes; empty if there is none. */
  @Override
  public byte[] getCatalog() {
    return log.getState().getCatalog();
  }

  /** Returns the id of the coordinator that was last known to lead, which may be this one. */
  public Optional<String> getLeaderId() {
    return log.getLeaderId();
  }

  /** Returns why this coordinator is not ready; empty if it has caught up and knows the leader. */
  public Optional<String> findProblem() {
    return log.findProblem()
        .or(() ->
            log.getState().isInitialized()
                ? Optional.empty()
                : Optional.of("the first membership is not stored yet"));
  }

  @Override
  public void close() {
    log.close();
  }

  EventLoop getLoop() {
    return loop;
  }

  ClusterState getState() {
    return log.getState();
  }

  /** Logs the change that {@code createChange} computes from the state just before it. */
  CompletableFuture<Void> submitCommand(Function<ClusterState, StateChange.Builder> createChange) {
    return runAsLeader((current, result) -> current.submitCommand(createChange, result));
  }

  CompletableFuture<Void> changeMembership(Function<MembershipEditor, StateChange.Builder> edit) {
    return submitCommand(
        state -> edit.apply(new MembershipEditor(state, loop.currentTimeMillis())));
  }

  private CompletableFuture<Void> runAsLeader(
      BiConsumer<LeaderTerm, CompletableFuture<Void>> request) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(() -> {
      if (leaderTerm == null) {
        LeaderTerm.failRequest(result, "this coordinator is not the leader");
      } else {
        request.accept(leaderTerm, result);
      }
    });
    return result;
  }

  private void announceLeadership(List<Subscription> recipients) {
    if (leaderTerm != null && isMembershipComplete()) {
      LeaderState state = leaderTerm.getLeaderState();
      recipients.forEach(
          recipient -> recipient.executor.execute(() -> recipient.listener.onLeading(state)));
    }
  }

  /** At its start, a single coordinator's old disk may lack a site that answers must not omit. */
  private boolean isMembershipComplete() {
    if (!membershipComplete) {
      ClusterState state = log.getState();
      membershipComplete =
          log instanceof LocalStateLog
              ? new MembershipEditor(state, 0).findConfigurationChange(initialSites).isEmpty()
              : state.isInitialized();
    }
    return membershipComplete;
  }

  private void initializeMembership() {
    if (leaderTerm != null && !isMembershipComplete()) {
      Tasks.addCallbacks(
          changeMembership(editor ->
              editor.findConfigurationChange(initialSites).orElseGet(StateChange::newBuilder)),
          loop,
          _ -> initializeMembership(),
          _ -> loop.schedule(RETRY_DELAY, this::initializeMembership));
    }
  }

  private final class RoleHandler implements StateLog.RoleListener {
    @Override
    public void onLeading(long term, boolean possiblyStale) {
      leaderTerm =
          new LeaderTerm(loop, log, term, possiblyStale, () -> announceLeadership(subscriptions));
      announceLeadership(subscriptions);
      initializeMembership();
    }

    @Override
    public void onFollowing() {
      subscriptions.forEach(
          recipient -> recipient.executor.execute(recipient.listener::onFollowing));
      requireNonNull(leaderTerm).end();
      leaderTerm = null;
    }
  }
}
