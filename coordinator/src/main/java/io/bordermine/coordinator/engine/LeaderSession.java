package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.routing.ChildLink;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The engine's state for one term of leadership and one membership. */
final class LeaderSession implements ChildRegistry.Listener {
  private static final Duration BUSY_TICK = Duration.ofMillis(20);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(5);

  /**
   * For this long after a query, the tiers follow every commit. Each batch has to be counted once
   * anyway, and the next query then waits only for its probe.
   */
  private static final Duration ACTIVE_PERIOD = Duration.ofMinutes(2);

  /** Without queries, unmonitored tiers catch up this often, long before batches are reclaimed. */
  private static final Duration IDLE_REFRESH_INTERVAL = Duration.ofHours(6);

  private final ChildRegistry children;
  private final SessionContext context;
  private final Prober prober;
  private final CutPublisher publisher;
  private final TierSet tiers;
  private final TierMaintenance maintenance;
  private final Checkpointer checkpointer;
  private final FrequentSetMonitor monitor;
  private final List<Execution> executions = new ArrayList<>();
  private ActivePlans announcedPlans = ActivePlans.getDefaultInstance();
  private long nextAnnouncementNanos;
  private long activeUntilNanos;
  private boolean idleRefresh;
  private boolean advanceScheduled;
  private boolean tickScheduled;
  private boolean closed;
  private volatile boolean cutCertain;

  LeaderSession(
      NodeRuntime runtime,
      EngineSettings settings,
      EngineMetrics metrics,
      ChildRegistry children,
      EpochVerifier epochs,
      ClusterStateStore store,
      ClusterStateStore.LeaderState state,
      Set<ThresholdWatch> watches) {
    SiteDirectory sites =
        new SiteDirectory(runtime.loop(), children, epochs, store, state.membership());
    this.children = children;
    this.context =
        new SessionContext(
            runtime,
            settings,
            metrics,
            sites,
            new RequestDispatcher(runtime.random()),
            this::scheduleAdvance);
    this.tiers = new TierSet(context);
    this.prober =
        new Prober(
            context,
            sites.toPositions(state.published()),
            site -> tiers.getTiers().forEach(tier -> tier.markStale(site)));
    this.publisher = new CutPublisher(sites, prober, store, state);
    this.maintenance = new TierMaintenance(context, prober, tiers);
    this.checkpointer = new Checkpointer(context, store, tiers, prober);
    this.monitor = new FrequentSetMonitor(context, prober, tiers, watches);
    this.nextAnnouncementNanos = context.nanoTime();
    this.activeUntilNanos = context.nanoTime();
  }

  void start() {
    children.setListener(this);
    checkpointer.restore();
    runMaintenance();
  }

  /** Ends the session and returns the requests that it has not answered. */
  List<ClientRequest> close() {
    closed = true;
    children.setListener(null);
    tiers.close();
    context.dispatcher().cancelAll();
    return executions.stream()
        .map(execution -> execution.request)
        .filter(request -> !request.isFinished())
        .toList();
  }

  boolean isClosed() {
    return closed;
  }

  /** Any thread may call it. */
  boolean isCutCertain() {
    return cutCertain;
  }

  SessionContext getContext() {
    return context;
  }

  Prober getProber() {
    return prober;
  }

  CutPublisher getPublisher() {
    return publisher;
  }

  TierSet getTiers() {
    return tiers;
  }

  FrequentSetMonitor getMonitor() {
    return monitor;
  }

  int getRequestCount() {
    return executions.size();
  }

  void submit(ClientRequest request) {
    executions.add(request.createExecution(this));
    scheduleAdvance();
  }

  private boolean isActive() {
    return context.nanoTime() < activeUntilNanos;
  }

  private boolean isFollowingCommits(Tier tier) {
    return isActive() && !(idleRefresh && monitor.isMonitored(tier));
  }

  private void scheduleAdvance() {
    if (!advanceScheduled) {
      advanceScheduled = true;
      context.loop().execute(this::advance);
    }
  }

  private void advance() {
    advanceScheduled = false;
    if (closed) {
      return;
    }
    if (executions.stream().anyMatch(Execution::isInteractive)) {
      idleRefresh = false;
      activeUntilNanos = context.nanoTime() + ACTIVE_PERIOD.toNanos();
    }
    publisher.resolveUncertainSites();
    cutCertain = publisher.isCertain();
    tiers.collectResults();
    // Queries come before refreshes, so that a new tier answers them at the cut where it is exact.
    advanceExecutions();
    prober.startRequestedRound();
    if (isActive() || !publisher.isCertain()) {
      prober.probeChangedSites();
    }
    if (isActive()) {
      tiers.getTiers().stream()
          .filter(this::isFollowingCommits)
          .forEach(tier -> tier.refreshStaleSites(prober));
    }
    scheduleTickIfBusy();
  }

  private void advanceExecutions() {
    for (Execution execution : List.copyOf(executions)) {
      execution.failIfTimedOut();
      if (!execution.request.isFinished() && publisher.isCertain() && checkpointer.isRestored()) {
        execution.advance();
      }
      if (execution.request.isFinished()) {
        execution.cancelCalls();
        executions.remove(execution);
      }
    }
    prober.cancelRoundsBefore(
        executions.isEmpty() ? Long.MAX_VALUE : executions.getFirst().probeRound);
    for (Expansion expansion : tiers.getExpansions()) {
      // Growth is completed in any case, because the next query would start it again.
      if (!expansion.getGoal().background()
          && expansion.getReplacedTier() == null
          && executions.stream()
              .noneMatch(execution -> execution.getAwaitedExpansion() == expansion)) {
        expansion.cancel();
      }
    }
  }

  private void scheduleTickIfBusy() {
    if (!tickScheduled && (!executions.isEmpty() || context.dispatcher().hasOpenCalls())) {
      tickScheduled = true;
      context
          .loop()
          .schedule(
              BUSY_TICK,
              () -> {
                tickScheduled = false;
                context.dispatcher().sendDueRequests();
                scheduleAdvance();
              });
    }
  }

  private void runMaintenance() {
    if (closed) {
      return;
    }
    context.loop().schedule(MAINTENANCE_INTERVAL, this::runMaintenance);
    if (!checkpointer.isRestored()) {
      return;
    }
    if (context.nanoTime() - activeUntilNanos > IDLE_REFRESH_INTERVAL.toNanos()) {
      idleRefresh = true;
      activeUntilNanos = context.nanoTime() + SiteDirectory.UNREACHABLE_SILENCE.toNanos();
    }
    if (isActive()) {
      tiers.getTiers().forEach(tier -> tier.observeCurrentCut(prober.getVerifiedCut()));
    }

    maintenance.run();
    monitor.advance(this::isFollowingCommits);
    checkpointer.saveIfDue();
    announcePlans();
    scheduleAdvance();
  }

  private void announcePlans() {
    ActivePlans plans =
        ActivePlans.newBuilder()
            .addAllVersions(
                tiers.streamActivePlans().map(plan -> plan.getPlan().getVersion()).toList())
            .addAllPendingVersions(
                tiers.streamPendingPlans().map(plan -> plan.getPlan().getVersion()).toList())
            .build();
    if (!plans.equals(announcedPlans) || context.nanoTime() >= nextAnnouncementNanos) {
      announcedPlans = plans;
      nextAnnouncementNanos = context.nanoTime() + ANNOUNCEMENT_INTERVAL.toNanos();
      children.broadcast(
          DownstreamMessage.newBuilder()
              .setActivePlans(plans.toBuilder().setTimeMillis(context.loop().currentTimeMillis()))
              .build());
    }
  }

  @Override
  public void onCopyChanged(SiteCopy copy) {
    int site = context.sites().findIndex(copy.status().getSite());
    if (site >= 0) {
      context.sites().invalidateCopies(site);
      prober.markChanged(site);
      scheduleAdvance();
    }
  }

  @Override
  public void onReply(Reply reply) {
    context.dispatcher().findCall(reply.getRequestId()).ifPresent(call -> call.onReply(reply));
  }

  @Override
  public void onRefusal(Refusal refusal) {
    context
        .dispatcher()
        .findCall(refusal.getRequestId())
        .ifPresent(call -> call.onRefusal(refusal));
  }

  @Override
  public void onMissingPlan(ChildLink link, long version, List<Long> knownVersions) {
    link.sendBulk(
        Stream.concat(tiers.streamActivePlans(), tiers.streamPendingPlans())
            .filter(plan -> plan.getPlan().getVersion() == version)
            .findFirst()
            .map(plan -> plan.getChainMessage(knownVersions))
            .orElseGet(() ->
                DownstreamMessage.newBuilder()
                    .setPlanChain(PlanChain.newBuilder().setVersion(version))
                    .build()
                    .toByteArray()));
  }
}
