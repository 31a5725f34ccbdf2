package io.bordermine.coordinator.state;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.membership.MembershipEditor;
import io.bordermine.coordinator.state.membership.SiteObservation;
import io.bordermine.coordinator.state.membership.SiteReports;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes the membership for administrators, and replaces failed copies by spares. Methods are
 * thread-safe and do not block. Each returns the membership after its change is durable, and fails
 * with {@code UNAVAILABLE} on a follower.
 */
public final class MembershipService {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FAILOVER_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);

  /** Covers the timeout of the connections to a coordinator that lost power. */
  private static final Duration RECONNECTION_TIME = Duration.ofSeconds(12);

  private final EventLoop loop;
  private final CoordinatorStore store;
  private final QueryEngine engine;
  private volatile long leadershipStartNanos;

  /** The members, ordered by site id, and all changes, ordered by version. */
  public record Snapshot(long version, List<SiteRecord> sites, List<MembershipEvent> events) {}

  public MembershipService(CoordinatorStore store, QueryEngine engine) {
    this.loop = store.getLoop();
    this.store = store;
    this.engine = engine;
    leadershipStartNanos = loop.nanoTime();
  }

  /** Starts the periodic search for failed copies. */
  public void start() {
    scheduleCheck(CHECK_INTERVAL);
  }

  public CompletableFuture<Snapshot> readMembership() {
    // The empty entry confirms leadership.
    return changeMembership(_ -> StateChange.newBuilder());
  }

  public CompletableFuture<Snapshot> addSite(SiteNodes nodes) {
    return store
        .changeMembers(nodes.site(), editor -> editor.addSite(nodes))
        .thenApply(_ -> createSnapshot());
  }

  /** Throws if {@link #addSite} would refuse {@code nodes} in the current state. */
  public void checkAddition(SiteNodes nodes) {
    var _ = new MembershipEditor(store.getState(), 0).addSite(nodes);
  }

  public CompletableFuture<Snapshot> retireSite(String site) {
    return store
        .changeMembers(site, editor -> editor.retireSite(site))
        .thenApply(_ -> createSnapshot());
  }

  /**
   * Accepts the stored cut as the last published one at the uncertain sites that are absent. Those
   * that run get {@link #CONFIRMATION_TIMEOUT} to report their positions first.
   *
   * @param formerDisksDeleted the operator's statement that no former host has a coordinator's
   *     disk. Without it, the command fails unless enough sites run to fence such a disk.
   */
  public CompletableFuture<Snapshot> confirmCut(boolean formerDisksDeleted) {
    return store
        .recordStatement(formerDisksDeleted)
        .thenCompose(_ -> waitForRunningSites(loop.nanoTime() + CONFIRMATION_TIMEOUT.toNanos()))
        .thenCompose(_ -> store.confirmCut())
        .thenCompose(_ -> readMembership());
  }

  private CompletableFuture<Void> waitForRunningSites(long deadlineNanos) {
    return store
        .listUncertainMembers()
        .thenCombine(
            engine.getStatus(),
            (uncertainSites, status) -> {
              abandonEchoesIfMostSitesRun(status);
              return expectsReport(uncertainSites, status);
            })
        .thenCompose(expected ->
            expected && loop.nanoTime() - deadlineNanos < 0
                ? createDelay(FAILOVER_CHECK_INTERVAL)
                    .thenCompose(_ -> waitForRunningSites(deadlineNanos))
                : CompletableFuture.completedFuture(null));
  }

  /** Sites with one running copy cannot prove the disk, but they can fence the other disks. */
  private void abandonEchoesIfMostSitesRun(EngineStatus status) {
    long connectedCount = status.sites().stream().filter(MembershipService::isConnected).count();
    if (!isReconnecting() && 2 * connectedCount > status.sites().size()) {
      store.abandonEchoes();
    }
  }

  private boolean expectsReport(Set<String> uncertainSites, EngineStatus status) {
    return status.sites().stream()
        .filter(site -> uncertainSites.contains(site.site()))
        .anyMatch(site -> isReconnecting() || isConnected(site));
  }

  /** Running sites may not yet have connected to a coordinator that has just started. */
  private boolean isReconnecting() {
    return getLeadershipMillis() < RECONNECTION_TIME.toMillis();
  }

  private static boolean isConnected(EngineStatus.SiteStatus site) {
    return site.copies().stream().anyMatch(EngineStatus.NodeStatus::connected);
  }

  private CompletableFuture<Void> createDelay(Duration delay) {
    return CompletableFuture.runAsync(() -> {}, task -> loop.schedule(delay, task));
  }

  private long getLeadershipMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - leadershipStartNanos);
  }

  /** Forgets the published position of {@code site}, which joins again as a new member. */
  public CompletableFuture<Snapshot> restoreSite(String site) {
    return observeSite(site)
        .thenCompose(observation -> {
          observation.requireRestorable();
          return changeMembership(editor ->
              editor.restoreSite(observation.record(), observation.computeRestoreEpoch()));
        });
  }

  /** Replaces {@code nodeId} by {@code replacement}, or by a running spare if that is null. */
  public CompletableFuture<Snapshot> replaceNode(
      String site, String nodeId, @Nullable NodeEndpoint replacement) {
    Supplier<CompletableFuture<Snapshot>> retryLater =
        () -> createDelay(CHECK_INTERVAL).thenCompose(_ -> replaceNode(site, nodeId, replacement));
    return observeSite(site)
        .thenCompose(observation -> {
          if (observation.isReplacementInProgress()) {
            return retryLater.get();
          }
          return observation
              .planReplacement(nodeId, replacement, store.getState().getEvents())
              .map(change ->
                  change.next().hasPending()
                      ? freezeSite(observation, change).thenCompose(_ -> retryLater.get())
                      : reassignSite(change))
              .orElseGet(this::readMembership);
        });
  }

  /** The leader would ignore a survivor that cannot store the new epoch. */
  private CompletableFuture<Snapshot> freezeSite(
      SiteObservation observation, SiteObservation.Reassignment change) {
    String survivor = change.next().getPending().getAssignment().getPrimary().getId();
    if (observation.reports().nodes().stream()
        .map(EngineStatus.NodeStatus::report)
        .anyMatch(report -> report.getNode().equals(survivor) && report.getDiskProbeFailed())) {
      throw new BordermineException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "a test write has failed on the surviving node %s; free space on its disk first"
              .formatted(survivor),
          List.of(change.next().getAssignment().getSite()));
    }
    return reassignSite(change);
  }

  private CompletableFuture<Snapshot> reassignSite(SiteObservation.Reassignment change) {
    return changeMembership(editor -> editor.reassignSite(change));
  }

  private CompletableFuture<Snapshot> changeMembership(
      Function<MembershipEditor, StateChange.Builder> edit) {
    return store.changeMembership(edit).thenApply(_ -> createSnapshot());
  }

  private Snapshot createSnapshot() {
    ClusterState state = store.getState();
    return new Snapshot(state.getMembership().version(), state.getSites(), state.getEvents());
  }

  private CompletableFuture<SiteObservation> observeSite(String site) {
    return engine
        .getStatus()
        .thenApply(status ->
            createObservation(
                store.getState().getSite(site),
                status.sites().stream().filter(entry -> entry.site().equals(site)).findFirst()));
  }

  private SiteObservation createObservation(
      SiteRecord record, Optional<EngineStatus.SiteStatus> status) {
    return new SiteObservation(
        record,
        new SiteReports(
            record.getAssignment().getEpoch(),
            status.map(EngineStatus.SiteStatus::copies).orElse(List.of()),
            getLeadershipMillis()),
        status.filter(EngineStatus.SiteStatus::epochVerified).isPresent(),
        status.map(EngineStatus.SiteStatus::latest).orElse(SitePosition.ORIGIN),
        status.map(EngineStatus.SiteStatus::committedEpoch).orElse(0L));
  }

  private void scheduleCheck(Duration delay) {
    loop.schedule(
        delay,
        () ->
            Tasks.addCallbacks(
                engine.getStatus(),
                loop,
                this::replaceFailedCopies,
                _ -> {
                  leadershipStartNanos = loop.nanoTime();
                  scheduleCheck(CHECK_INTERVAL);
                }));
  }

  /** A change that fails is planned again by the next check. */
  private void replaceFailedCopies(EngineStatus status) {
    ClusterState state = store.getState();
    List<SiteObservation> observations =
        status.sites().stream()
            .flatMap(site ->
                state
                    .findSite(site.site())
                    .map(record -> createObservation(record, Optional.of(site)))
                    .stream())
            .toList();
    CompletableFuture<?>[] changes =
        observations.stream()
            .flatMap(
                observation -> observation.planAutomaticChange().map(this::reassignSite).stream())
            .toArray(CompletableFuture<?>[]::new);
    boolean expectsChange =
        changes.length > 0 || observations.stream().anyMatch(SiteObservation::expectsChange);
    Tasks.addCallbacks(
        CompletableFuture.allOf(changes),
        loop,
        _ -> scheduleCheck(expectsChange ? FAILOVER_CHECK_INTERVAL : CHECK_INTERVAL),
        _ -> scheduleCheck(CHECK_INTERVAL));
  }
}
