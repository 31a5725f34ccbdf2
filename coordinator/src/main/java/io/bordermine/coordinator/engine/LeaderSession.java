package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.monitor.FrequentSetMonitor;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.queries.ApproximationBudget;
import io.bordermine.coordinator.engine.queries.ClientRequest;
import io.bordermine.coordinator.engine.queries.Execution;
import io.bordermine.coordinator.engine.queries.QuerySources;
import io.bordermine.coordinator.engine.queries.ThresholdWatch;
import io.bordermine.coordinator.engine.sites.CutPublisher;
import io.bordermine.coordinator.engine.sites.Prober;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.standby.StandbyTiers;
import io.bordermine.coordinator.engine.storage.LogReplicator;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.engine.tiers.JoiningSites;
import io.bordermine.coordinator.engine.tiers.Templates;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.coordinator.engine.tiers.TierManager;
import io.bordermine.coordinator.routing.ChildLink;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.BordermineException;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Connects and drives the parts of the engine during one term of leadership. */
final class LeaderSession implements ChildRegistry.Listener {
  private static final Duration BUSY_TICK = Duration.ofMillis(20);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(5);

  /** Without queries, unmonitored tiers catch up this often, long before batches are reclaimed. */
  private static final Duration IDLE_REFRESH_INTERVAL = Duration.ofHours(6);

  /** Passes are at least this far apart, so that many sites' events share one. */
  private static final long PASS_INTERVAL_NANOS_PER_SITE = 3_000;

  /** A pass spends about a tenth of this on each open request. */
  private static final long PASS_INTERVAL_NANOS_PER_REQUEST = 30_000;

  private final EngineContext context;
  private final ChildRegistry children;
  private final ClusterStateStore store;
  private final SiteDirectory directory;
  private final RequestDispatcher dispatcher;
  private final Prober prober;
  private final CutPublisher publisher;
  private final TierManager tiers;
  private final FrequentSetMonitor monitor;
  final JoiningSites joiningSites;
  private final QuerySources sources;
  private final long uptimeId;
  private final List<Execution> executions = new ArrayList<>();
  private final List<ThresholdWatch> watches = new ArrayList<>();
  private ActivePlans announcedPlans = ActivePlans.getDefaultInstance();
  private long nextAnnouncementNanos;
  private long activeUntilNanos;
  private long nextPassNanos;
  private long lastClockMillis;
  private boolean idleRefresh;
  private boolean passScheduled;
  private boolean tickScheduled;
  private boolean closed;
  private volatile Optional<String> uncertainty = Optional.empty();

  LeaderSession(
      NodeRuntime runtime,
      EngineSettings settings,
      MemoryAccount account,
      EngineMetrics metrics,
      ChildRegistry children,
      ClusterStateStore store,
      LogReplicator replicator,
      long uptimeId) {
    this.uptimeId = uptimeId;
    this.children = children;
    this.store = store;
    context = new EngineContext(runtime, settings, metrics, account, this::schedulePass);
    directory = new SiteDirectory(runtime.loop(), children, store);
    dispatcher = new RequestDispatcher(context);
    prober = new Prober(context, directory, dispatcher);
    publisher = new CutPublisher(runtime.loop(), directory, prober, store);
    tiers =
        new TierManager(
            context,
            directory,
            dispatcher,
            publisher,
            new VectorStore(context, replicator),
            this::refuseDemand);
    monitor = new FrequentSetMonitor(context, directory, dispatcher, tiers);
    joiningSites = new JoiningSites(context, directory, dispatcher, prober, tiers);
    sources =
        new QuerySources(
            context,
            directory,
            dispatcher,
            prober,
            publisher,
            tiers,
            monitor,
            new ApproximationBudget(settings.tuning(), account));
    nextAnnouncementNanos = context.nanoTime();
    activeUntilNanos = context.nanoTime();
    nextPassNanos = context.nanoTime();
  }

  void start(StandbyTiers standby, ClusterStateStore.LeaderState state) {
    applyMembership(state);
    store.setChangeListener(children::sendAssignments);
    // After a failover, a message to every copy would delay the queries that have waited.
    Runnable announcement =
        publisher.isCertain() ? children::sendUrgentAssignments : children::sendAssignments;
    announcement.run();
    tiers.restoreTiers(standby, state.term(), announcement);
    runMaintenance();
  }

  /**
   * Keeps the tiers, and starts the open requests again, because an answer covers one membership.
   */
  void updateMembership(ClusterStateStore.LeaderState state) {
    applyMembership(state);
    children.sendAssignments();
  }

  private void applyMembership(ClusterStateStore.LeaderState state) {
    Set<Site> previousSites = new LinkedHashSet<>(directory.getSites());
    directory.updateMembership(state);
    publisher.updateMembership(state, previousSites);
    uncertainty = publisher.describeUncertainty();
    if (!previousSites.equals(Set.copyOf(directory.getSites()))) {
      tiers.updateSites();
      joiningSites.applyVectors();
      monitor.reset();
      watches.forEach(ThresholdWatch::forgetAnswer);
      directory.getSites().forEach(previousSites::remove);
      previousSites.forEach(dispatcher::removeSite);
      previousSites.forEach(prober::removeSite);
    }
    directory.getSites().forEach(prober::markChanged);
    restartExecutions();
    children.setListener(this);
    schedulePass();
  }

  private void restartExecutions() {
    executions.forEach(Execution::close);
    executions.replaceAll(execution -> execution.getRequest().createExecution(sources));
  }

  /** Ends the term, and fails its requests and watches. */
  void close(BordermineException error) {
    closed = true;
    children.setListener(null);
    dispatcher.forgetCalls();
    joiningSites.close();
    tiers.close();
    context.memory().setTierBytes(0);
    executions.forEach(Execution::close);
    executions.forEach(execution -> execution.getRequest().fail(error));
    watches.forEach(watch -> watch.fail(error));
  }

  /** Any thread may call it. */
  Optional<String> describeUncertainty() {
    return uncertainty;
  }

  /**
   * Raises the position that the copies must have from the published one to the highest known one.
   * Copies that lost a counted position would assign its sequence to other baskets. So restarted
   * copies get no assignment until the stored tiers have revealed their positions.
   */
  Optional<SiteAssignment> addKnownPosition(SiteAssignment assignment) {
    if (!tiers.hasStoredPositions()
        && children.getCopies(assignment.getSite()).stream()
            .noneMatch(copy -> copy.status().hasCommitted())) {
      return Optional.empty();
    }
    SiteDirective directive = addKnownState(assignment.getSite(), assignment.getDirective());
    return Optional.of(addLastChange(assignment.toBuilder().setDirective(directive).build()));
  }

  /** A retired site gets the marks, and so the settings, but no directive. */
  Optional<SiteAssignment> announceRetirement(String site) {
    return Optional.of(addLastChange(SiteAssignment.newBuilder().setSite(site).build()))
        .filter(assignment -> assignment.getLastChange().getSiteRetired());
  }

  private SiteAssignment addLastChange(SiteAssignment assignment) {
    return store.describeLastChange(
        assignment,
        children.getCopies(assignment.getSite()).stream()
            .map(copy -> copy.status().getLastChange())
            .toList());
  }

  private SiteDirective addKnownState(String siteName, SiteDirective logged) {
    SiteEpoch loggedEpoch = logged.getKnownEpoch();
    // The store knows of a restore before the directory does.
    Optional<Site> site =
        directory
            .findSite(siteName)
            .filter(found -> found.getKnownEpoch().getHistoryId() == loggedEpoch.getHistoryId());
    SitePosition known =
        Stream.of(
                site.map(Site::getVerifiedPosition).orElse(SitePosition.ORIGIN),
                children.findCommittedPosition(siteName, loggedEpoch.getHistoryId()))
            .reduce(Positions.decode(logged.getKnownPosition()), SitePosition::max);
    return logged.toBuilder()
        .setKnownPosition(Positions.encode(known))
        .setKnownEpoch(
            site.map(Site::getKnownEpoch)
                .filter(epoch -> SiteEpochs.isSuccessor(epoch, loggedEpoch))
                .orElse(loggedEpoch))
        .build();
  }

  Templates getTemplates() {
    return tiers.getTemplates();
  }

  EngineStatus getStatus() {
    return StatusReport.create(
        sources,
        children.streamCopies(),
        executions.size(),
        site ->
            store
                .findAssignment(site)
                .map(assignment -> addKnownState(site, assignment.getDirective()))
                .orElse(SiteDirective.getDefaultInstance()));
  }

  void submit(ClientRequest request) {
    executions.add(request.createExecution(sources));
    schedulePass();
  }

  void addWatch(ThresholdWatch watch) {
    watches.add(watch);
    watch.startRequestIfDue(sources).ifPresent(this::submit);
  }

  private void refuseDemand(Demand demand, BordermineException error) {
    executions.stream()
        .filter(execution -> execution.getDemand().equals(Optional.of(demand)))
        .forEach(execution -> execution.refuseDemand(error));
  }

  private boolean isActive() {
    return context.nanoTime() < activeUntilNanos;
  }

  private boolean isFollowingCommits(Tier tier) {
    return isActive() && tiers.isKeptCurrent(tier) && !(idleRefresh && monitor.isMonitored(tier));
  }

  private void schedulePass() {
    if (!passScheduled) {
      passScheduled = true;
      context
          .loop()
          .schedule(
              Duration.ofNanos(Math.max(0, nextPassNanos - context.nanoTime())), this::runPass);
    }
  }

  private void runPass() {
    passScheduled = false;
    nextPassNanos =
        context.nanoTime()
            + PASS_INTERVAL_NANOS_PER_SITE * directory.getSites().size()
            + PASS_INTERVAL_NANOS_PER_REQUEST * executions.size();
    if (closed) {
      return;
    }
    if (executions.stream().anyMatch(Execution::isInteractive)) {
      // Each batch has to be counted once anyway, and the next query then waits only for its probe.
      idleRefresh = false;
      activeUntilNanos = context.nanoTime() + context.tuning().activePeriod().toNanos();
    }
    publisher.resolveUncertainSites();
    uncertainty = publisher.describeUncertainty();
    tiers.collectProgress();
    advanceExecutions();
    joiningSites.advancePreparations();
    tiers.advance(
        executions.stream()
            .flatMap(execution -> execution.getDemand().stream())
            .distinct()
            .toList(),
        this::isFollowingCommits);
    // The tiers of an old disk may belong to a history that a site has abandoned. Only a probe from
    // their positions reveals that.
    if (publisher.isCertain() || tiers.hasStoredPositions()) {
      prober.startRequestedRound();
      if (isActive() || !publisher.isCertain() || dispatcher.hasOpenCalls()) {
        prober.probeChangedSites();
      }
    }
    scheduleTickIfBusy();
  }

  private void advanceExecutions() {
    for (Execution execution : List.copyOf(executions)) {
      execution.failIfTimedOut();
      if (!execution.getRequest().isFinished() && execution.isCutCertain()) {
        execution.advance();
      }
      if (execution.getRequest().isFinished()) {
        execution.close();
        executions.remove(execution);
      }
    }
    prober.cancelRoundsBefore(
        executions.isEmpty() ? Long.MAX_VALUE : executions.getFirst().getProbeRound());
  }

  private void scheduleTickIfBusy() {
    if (!tickScheduled && (!executions.isEmpty() || dispatcher.hasOpenCalls())) {
      tickScheduled = true;
      context
          .loop()
          .schedule(
              BUSY_TICK,
              () -> {
                tickScheduled = false;
                dispatcher.sendDueRequests();
                schedulePass();
              });
    }
  }

  private void runMaintenance() {
    if (closed) {
      return;
    }
    context.loop().schedule(MAINTENANCE_INTERVAL, this::runMaintenance);
    followClockCorrection();
    directory.checkSilence();
    context
        .metrics()
        .siteVisits()
        .increment((double) directory.getSites().stream().mapToLong(Site::takeVisitCount).sum());
    if (context.hasElapsed(activeUntilNanos, IDLE_REFRESH_INTERVAL)) {
      idleRefresh = true;
      activeUntilNanos = context.nanoTime() + Site.UNREACHABLE_SILENCE.toNanos();
    }
    tiers.runMaintenance();
    watches.removeIf(ThresholdWatch::isCancelled);
    if (tiers.isRestored()) {
      monitor.advance(
          watches.stream().map(ThresholdWatch::getDemand).toList(), this::isFollowingCommits);
      watches.forEach(watch -> watch.startRequestIfDue(sources).ifPresent(this::submit));
      if (monitor.isMonitoring() || !watches.isEmpty() || directory.hasUnverifiedLoad()) {
        prober.probeChangedSites();
      }
      announcePlans();
    }
    schedulePass();
  }

  /** Times only rise, so after the clock is set back they would understate every age. */
  private void followClockCorrection() {
    long nowMillis = context.loop().currentTimeMillis();
    if (nowMillis < lastClockMillis) {
      long correctionMillis = lastClockMillis + MAINTENANCE_INTERVAL.toMillis() - nowMillis;
      directory.getSites().forEach(site -> site.rewindTimes(correctionMillis));
      publisher.rewindCutTime(correctionMillis);
      monitor.reset();
    }
    lastClockMillis = nowMillis;
  }

  private void announcePlans() {
    ActivePlans described = tiers.describePlans();
    ActivePlans plans =
        described.toBuilder()
            .setSettings(store.getCurrentSettings())
            .addAllPendingVersions(
                joiningSites
                    .streamVersionIds()
                    .filter(id -> !described.getVersionsList().contains(id))
                    .toList())
            .build();
    if (!plans.equals(announcedPlans) || context.nanoTime() >= nextAnnouncementNanos) {
      announcedPlans = plans;
      nextAnnouncementNanos = context.nanoTime() + ANNOUNCEMENT_INTERVAL.toNanos();
      children.broadcast(
          DownstreamMessage.newBuilder()
              .setActivePlans(
                  plans.toBuilder()
                      .setTimeMillis(context.loop().currentTimeMillis())
                      .setUptimeMillis(context.loop().getUptimeMillis())
                      .setUptimeId(uptimeId))
              .build());
    }
  }

  @Override
  public void onCopyChanged(SiteCopy copy) {
    String siteName = copy.status().getSite();
    store.reportSiteCopies(
        siteName,
        children.getCopies(siteName).stream()
            .filter(SiteCopy::isConnected)
            .map(SiteCopy::status)
            .toList());
    directory
        .findSite(siteName)
        .ifPresent(site -> {
          prober.markChanged(site);
          directory.updateReachability(site);
          schedulePass();
        });
  }

  @Override
  public void onReply(Reply reply) {
    dispatcher.deliverReply(reply);
  }

  @Override
  public void onRefusal(Refusal refusal) {
    dispatcher.deliverRefusal(refusal);
  }

  @Override
  public void onMissingPlan(ChildLink link, long version, List<Long> knownVersions) {
    link.sendBulk(tiers.createChainMessage(version, knownVersions));
  }
}
