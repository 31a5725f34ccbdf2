package io.bordermine.coordinator.state;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SitePreparer;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.leadership.LeaderTerm;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.coordinator.state.membership.MembershipEditor;
import io.bordermine.coordinator.state.membership.NodeReplacement;
import io.bordermine.coordinator.state.membership.SiteChange;
import io.bordermine.coordinator.state.membership.SiteRestore;
import io.bordermine.coordinator.state.membership.SiteView;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the membership for administrators, and logs the failovers that sites report. Methods are
 * thread-safe and do not block. Each returns the membership after its change is durable, and fails
 * with {@code UNAVAILABLE} on a follower.
 */
public final class MembershipService {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(15);

  /** Longer than a site takes to fail over, or to report the machine for which it waits. */
  private static final Duration SITE_CHANGE_TIMEOUT = Duration.ofSeconds(15);

  private final EventLoop loop;
  private final CoordinatorStore store;
  private final QueryEngine engine;
  private final SitePreparer preparer;

  /** By site id, the additions that wait for the site's counts. Confined to the event loop. */
  private final Map<String, CompletableFuture<Void>> preparations = new HashMap<>();

  private volatile long leadershipStartNanos;

  /**
   * The members with their current roles, ordered by site id, and all changes, ordered by version.
   *
   * @param runningCopies by site id, the result of {@link SiteView#listRunningCopies}
   */
  public record Snapshot(
      long version,
      List<SiteRecord> sites,
      List<MembershipEvent> events,
      Map<String, List<String>> runningCopies) {}

  /**
   * The state of a {@code replace-node} command.
   *
   * @param timeNanos when {@link SiteView#measureProgress} first returned {@code value}
   */
  private record Progress(
      long startNanos, boolean handoverOnly, boolean handedOver, long value, long timeNanos) {
    Progress advance(NodeReplacement planner, NodeReplacement.Step step, long nowNanos) {
      long nextValue = planner.site().measureProgress();
      return new Progress(
          startNanos,
          handoverOnly || planner.movesRunningCopy(),
          handedOver || step instanceof NodeReplacement.Handover,
          nextValue,
          nextValue == value ? timeNanos : nowNanos);
    }

    long getCommandMillis(long nowNanos) {
      return handedOver ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    }
  }

  public MembershipService(CoordinatorStore store, QueryEngine engine, SitePreparer preparer) {
    this.loop = store.getLoop();
    this.store = store;
    this.engine = engine;
    this.preparer = preparer;
    leadershipStartNanos = loop.nanoTime();
  }

  /** Starts the periodic search for failovers. */
  public void start() {
    scheduleCheck();
  }

  public CompletableFuture<Snapshot> readMembership() {
    // The empty entry confirms leadership.
    return changeMembership(_ -> StateChange.newBuilder());
  }

  /** A retired site whose nodes run counts the tiers first, and is no member until then. */
  public CompletableFuture<Snapshot> addSite(SiteNodes nodes) {
    Supplier<CompletableFuture<Void>> addition =
        () -> store.changeMembers(nodes.site(), editor -> editor.addSite(nodes));
    CompletableFuture<Void> added =
        store.getState().findSite(nodes.site()).isPresent()
                || store.getState().findRetirement(nodes.site()).isEmpty()
            ? addition.get()
            : store
                .composeAsLeader(term -> prepareSite(nodes, term))
                .thenCompose(_ -> addition.get())
                .whenComplete((_, _) -> preparer.endPreparation(nodes.site()));
    return added.thenCompose(_ -> createSnapshot());
  }

  private CompletableFuture<Void> prepareSite(SiteNodes nodes, LeaderTerm term) {
    ClusterState state = store.getState();
    ClusterState next = state.applyChange(new MembershipEditor(state, 0).addSite(nodes).build());
    if (term.getLeaderState().possiblyStale() || next.getUncertainSites().contains(nodes.site())) {
      return CompletableFuture.completedFuture(null);
    }
    preparations.values().removeIf(CompletableFuture::isDone);
    return preparations.computeIfAbsent(
        nodes.site(),
        site ->
            preparer.prepareSite(term.describeLeadership(next.findAssignment(site).orElseThrow())));
  }

  public CompletableFuture<Snapshot> retireSite(String site) {
    // An interrupted add-site must not take effect after this command.
    loop.execute(() ->
        Optional.ofNullable(preparations.remove(site))
            .ifPresent(preparation ->
                preparation.completeExceptionally(
                    Validation.createError(
                        "site " + site + " was retired while it was counting"))));
    return store
        .changeMembers(site, editor -> editor.retireSite(site))
        .thenCompose(_ -> createSnapshot());
  }

  /**
   * Accepts the stored cut as the last published one at the uncertain sites that are absent. Those
   * that run get {@link #CONFIRMATION_TIMEOUT} to report their positions first.
   *
   * @param formerDisksDeleted the operator's statement that no former host has a coordinator's
   *     disk. Without it, the command fails unless enough sites run to fence such a disk.
   * @param lowerSites the sites that may go backwards, if the disks are known to be old or empty
   */
  public CompletableFuture<Snapshot> confirmCut(
      boolean formerDisksDeleted, Set<String> lowerSites) {
    return store
        .recordStatement(formerDisksDeleted)
        .thenCompose(_ -> waitForRunningSites(this::abandonEchoesIfMostSitesRun))
        .thenCompose(_ -> store.confirmCut(lowerSites))
        .thenCompose(_ -> readMembership());
  }

  public CompletableFuture<Snapshot> confirmCut(boolean formerDisksDeleted) {
    return confirmCut(formerDisksDeleted, Set.of());
  }

  /**
   * Ends the refusal or the warning after lost changes. It fails while a site is uncertain, or if
   * the state differs from the lost one outside {@code lostParts}.
   */
  public CompletableFuture<Snapshot> confirmState(Set<StatePart> lostParts) {
    return waitForRunningSites(_ -> {})
        .thenCompose(_ -> store.listUncertainMembers())
        .thenCompose(uncertainSites -> {
          if (!uncertainSites.isEmpty()) {
            throw new BordermineException(
                ErrorCode.SITE_UNREACHABLE,
                "the sites %s are uncertain, and may know of further lost changes; start or retire them"
                    .formatted(uncertainSites),
                List.copyOf(uncertainSites));
          }
          return store.findLossWarning().isPresent()
              ? store.deleteLossNotice(lostParts)
              : CompletableFuture.completedFuture(null);
        })
        .thenCompose(_ -> readMembership());
  }

  private CompletableFuture<Void> waitForRunningSites(Consumer<EngineStatus> onStatus) {
    return waitForRunningSites(onStatus, loop.nanoTime() + CONFIRMATION_TIMEOUT.toNanos());
  }

  private CompletableFuture<Void> waitForRunningSites(
      Consumer<EngineStatus> onStatus, long deadlineNanos) {
    return store
        .listUncertainMembers()
        .thenCombine(
            engine.getStatus(),
            (uncertainSites, status) -> {
              onStatus.accept(status);
              return expectsReport(uncertainSites, status);
            })
        .thenCompose(expected ->
            expected && loop.nanoTime() - deadlineNanos < 0
                ? createDelay(POLL_INTERVAL)
                    .thenCompose(_ -> waitForRunningSites(onStatus, deadlineNanos))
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
    return getLeadershipMillis() < SiteView.RECONNECTION_TIME.toMillis();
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

  /**
   * Starts a new history of {@code site}, which joins again as a new member.
   *
   * @param configured the site's nodes in this coordinator's configuration
   * @param joinedVersion the member to restore, or 0 for the current one. If the site has joined
   *     again since, the request is a repeat, and changes nothing.
   */
  public CompletableFuture<Snapshot> restoreSite(
      String site, List<NodeEndpoint> configured, long joinedVersion) {
    return observeSite(site)
        .thenComposeAsync(
            view ->
                joinedVersion != 0 && view.record().getJoinedVersion() > joinedVersion
                    ? store.changeMembership(_ -> StateChange.newBuilder())
                    : logChange(SiteRestore.planRestore(view, configured, store.getRandom())),
            loop)
        .thenCompose(_ -> createSnapshot());
  }

  public CompletableFuture<Snapshot> restoreSite(String site) {
    return restoreSite(site, List.of(), 0);
  }

  /** Replaces {@code nodeId} by {@code replacement}, or by a running spare if that is null. */
  public CompletableFuture<Snapshot> replaceNode(
      String site, String nodeId, @Nullable NodeEndpoint replacement) {
    return replaceNode(site, nodeId, replacement, false);
  }

  /** With {@code handoverOnly}, it fails instead of declaring the node's machine lost. */
  public CompletableFuture<Snapshot> replaceNode(
      String site, String nodeId, @Nullable NodeEndpoint replacement, boolean handoverOnly) {
    return continueReplacement(
            site, nodeId, replacement, new Progress(loop.nanoTime(), handoverOnly, false, -1, 0))
        .whenComplete((_, _) -> store.setHandover(site, null))
        .thenCompose(_ -> readMembership());
  }

  private CompletableFuture<Void> continueReplacement(
      String site, String nodeId, @Nullable NodeEndpoint replacement, Progress previous) {
    return observeSite(site)
        .thenCompose(view -> {
          NodeEndpoint requested =
              replacement != null
                  ? replacement
                  : NodeReplacement.findNewMachine(view, nodeId).orElse(null);
          var planner =
              new NodeReplacement(
                  view,
                  nodeId,
                  requested,
                  previous.getCommandMillis(loop.nanoTime()),
                  previous.handoverOnly,
                  store.getState().getEvents());
          NodeReplacement.Step step = planner.planStep();
          if (step instanceof NodeReplacement.Done) {
            return CompletableFuture.completedFuture(null);
          }
          Progress progress = previous.advance(planner, step, loop.nanoTime());
          if (loop.nanoTime() - progress.timeNanos > SITE_CHANGE_TIMEOUT.toNanos()) {
            throw planner.createTimeoutRefusal();
          }
          return runStep(site, step)
              .thenCompose(_ -> continueReplacement(site, nodeId, requested, progress));
        });
  }

  private CompletableFuture<Void> runStep(String site, NodeReplacement.Step step) {
    if (step instanceof NodeReplacement.Log(SiteChange change)) {
      return logChange(change).exceptionallyCompose(failure -> ignoreIfChanged(change, failure));
    }
    if (step instanceof NodeReplacement.Handover handover) {
      store.setHandover(site, handover);
    }
    return createDelay(POLL_INTERVAL);
  }

  /** The periodic search may have logged a failover since {@code change} was planned. */
  private CompletableFuture<Void> ignoreIfChanged(SiteChange change, Throwable failure) {
    return store
            .getState()
            .findSite(change.observed().getPair().getSite())
            .filter(change.observed()::equals)
            .isEmpty()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Void> logChange(SiteChange change) {
    return store.changeMembership(editor -> editor.changeSite(change));
  }

  private CompletableFuture<Snapshot> changeMembership(
      Function<MembershipEditor, StateChange.Builder> edit) {
    return store.changeMembership(edit).thenCompose(_ -> createSnapshot());
  }

  /** The engine has no status just after a start, and the logged roles then stand in. */
  private CompletableFuture<Snapshot> createSnapshot() {
    return engine
        .getStatus()
        .thenApply(EngineStatus::sites)
        .exceptionally(_ -> List.of())
        .thenApply(statuses -> {
          ClusterState state = store.getState();
          Map<String, SiteRecord> sites = new TreeMap<>();
          state
              .getSites()
              .forEach(record -> sites.put(record.getPair().getSite(), SiteView.withRoles(record)));
          Map<String, List<String>> runningCopies = new TreeMap<>();
          for (SiteView view : createViews(state, statuses).toList()) {
            sites.put(view.status().site(), view.describeRoles());
            runningCopies.put(view.status().site(), view.listRunningCopies());
          }
          return new Snapshot(
              state.getMembership().version(),
              List.copyOf(sites.values()),
              state.getEvents(),
              runningCopies);
        });
  }

  private CompletableFuture<SiteView> observeSite(String site) {
    return engine
        .getStatus()
        .thenApply(status -> {
          ClusterState state = store.getState();
          var _ = state.getSite(site);
          return createViews(state, status.sites())
              .filter(view -> view.status().site().equals(site))
              .findFirst()
              .orElseThrow(() ->
                  new BordermineException(
                      ErrorCode.UNAVAILABLE, "site " + site + " has just been added"));
        });
  }

  private Stream<SiteView> createViews(ClusterState state, List<EngineStatus.SiteStatus> statuses) {
    return statuses.stream()
        .flatMap(status ->
            state
                .findSite(status.site())
                .map(record -> new SiteView(record, status, getLeadershipMillis()))
                .stream());
  }

  private void scheduleCheck() {
    loop.schedule(
        CHECK_INTERVAL,
        () ->
            Tasks.addCallbacks(
                engine.getStatus(),
                loop,
                this::logReportedChanges,
                _ -> {
                  leadershipStartNanos = loop.nanoTime();
                  scheduleCheck();
                }));
  }

  /** A change that fails is found again by the next check. */
  private void logReportedChanges(EngineStatus status) {
    CompletableFuture<?>[] changes =
        createViews(store.getState(), status.sites())
            .flatMap(view -> view.findUnloggedChange().map(this::logChange).stream())
            .toArray(CompletableFuture<?>[]::new);
    Tasks.addCallbacks(
        CompletableFuture.allOf(changes), loop, _ -> scheduleCheck(), _ -> scheduleCheck());
  }
}
