package io.bordermine.site.border;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.border.resources.BorderMetrics;
import io.bordermine.site.border.resources.RefusalException;
import io.bordermine.site.border.resources.SharedResources;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Answers the coordinators' requests from one copy of a site. Confined to the site's event loop.
 */
public final class BorderService {
  /** Commits within this delay share one heartbeat. */
  private static final Duration HEARTBEAT_DELAY = Duration.ofMillis(20);

  /** Commits and listings of the active plans within this delay share one maintenance pass. */
  private static final Duration MAINTENANCE_DELAY = Duration.ofMillis(500);

  private final NodeRuntime runtime;
  private final Settings settings;
  private final CommittedLog log;
  private final BorderMetrics metrics;
  private final Uplink uplink;
  private final RequestTracker requests;
  private final LongPolls polls;
  private volatile TaskRunner runner;

  /** The link on which a leading coordinator was last heard. */
  private Uplink.@Nullable Link leaderLink;

  /** The highest position that the state of {@link #runner} may depend on. */
  private SitePosition observedPosition = SitePosition.ORIGIN;

  private boolean heartbeatScheduled;
  private boolean maintenanceScheduled;
  private boolean closed;

  /**
   * The configuration of one copy.
   *
   * @param node the id of the process
   * @param memoryBudgetBytes the heap for this copy's counts of all plans. The counts of tracked
   *     itemsets and of candidates above the quota are kept even if they exceed it.
   * @param shared the same instance for all copies in the process
   */
  public record Settings(
      String site,
      String node,
      Uplink.Parents parents,
      long memoryBudgetBytes,
      SharedResources shared) {}

  public BorderService(
      NodeRuntime runtime, Settings settings, CommittedLog log, MeterRegistry meters) {
    this.runtime = runtime;
    this.settings = settings;
    this.log = log;
    polls = new LongPolls(runtime.loop());
    metrics = new BorderMetrics(meters, settings.site());
    uplink = new Uplink(runtime, settings.parents(), new UplinkListener());
    requests = new RequestTracker(runtime, settings.site(), settings.shared(), metrics);
    runner = createRunner();
    metrics.registerCounter("bordermine.cross.site.sent.bytes", uplink, Uplink::getSentBytes);
    metrics.registerCounter(
        "bordermine.cross.site.heartbeat.bytes", uplink, Uplink::getHeartbeatBytes);
    settings.shared().registerMeters(meters);
    metrics.registerGauge("bordermine.window.memory.bytes", () -> runner.window.getByteSize());
    metrics.registerGauge("bordermine.border.memory.bytes", () -> runner.budget.getUsedBytes());
  }

  public void start() {
    log.addListener(this::handleLogChange);
    uplink.start();
    scheduleMaintenance();
  }

  public void close() {
    closed = true;
    uplink.close();
    closeRunner("the copy is stopping");
    metrics.close();
  }

  private TaskRunner createRunner() {
    return new TaskRunner(runtime, settings, log, metrics, this::requestChain);
  }

  private void closeRunner(String reason) {
    requests.refuseAll(new RefusalException(RefusalReason.UNAVAILABLE, reason));
    runner.close();
  }

  /** Returns the sequence up to which the dictionary has the window's items. It is thread-safe. */
  public long getLoadedSequence() {
    return runner.maintenance.getLoadedSequence();
  }

  private void scheduleMaintenance() {
    if (!maintenanceScheduled) {
      maintenanceScheduled = true;
      runtime.loop().schedule(MAINTENANCE_DELAY, this::runMaintenance);
    }
  }

  private void runMaintenance() {
    maintenanceScheduled = false;
    SitePosition committed = closed ? null : observeCommittedPosition();
    if (committed != null) {
      updateBudgetShare();
      settings.shared().chargeItems();
      if (!runner.maintenance.runMaintenance(committed)) {
        scheduleMaintenance();
      }
    }
  }

  private void updateBudgetShare() {
    SharedResources shared = settings.shared();
    runner.budget.setShare(
        shared.budgetShares.updateShare(settings.site(), observedPosition.getBasketCount()));
    shared.memory.observeCopyCount(shared.budgetShares.getCopyCount());
  }

  private void handleLogChange() {
    if (closed) {
      return;
    }
    long expiredBaskets = observedPosition.expiredBaskets();
    if (observeCommittedPosition() == null) {
      // Recovery may replace operations that a running task is about to read.
      requests.refuseAll(createUnavailableRefusal());
    }
    polls.recordExpiry(observedPosition.expiredBaskets() - expiredBaskets);
    // A request may change the log's state, so it must not run inside this notification.
    runtime.loop().execute(this::resumePolls);
    scheduleMaintenance();
    if (!heartbeatScheduled) {
      heartbeatScheduled = true;
      runtime.loop().schedule(HEARTBEAT_DELAY, this::sendScheduledHeartbeat);
    }
  }

  private void resumePolls() {
    Duration holdTime = polls.getHoldTime();
    if (holdTime.isPositive()) {
      runtime.loop().schedule(holdTime, this::resumePolls);
    } else if (!closed) {
      polls.takePolls().forEach(poll -> handleRequest(poll.link(), poll.request()));
    }
  }

  private void sendScheduledHeartbeat() {
    heartbeatScheduled = false;
    uplink.sendHeartbeat();
  }

  /** Returns the committed position, and discards all derived state if the history has changed. */
  private @Nullable SitePosition observeCommittedPosition() {
    SitePosition committed = log.getState().committed();
    if (committed != null && !committed.equals(observedPosition)) {
      if (!runner.window.containsPosition(observedPosition)) {
        closeRunner("recovery has replaced the log");
        runner = createRunner();
      }
      observedPosition = committed;
      runner.window.observeSequence(committed.sequence());
      updateBudgetShare();
    }
    return committed;
  }

  private void requestChain(long version) {
    if (leaderLink != null) {
      leaderLink.send(
          UpstreamMessage.newBuilder()
              .setMissingPlanVersion(version)
              .addAllKnownPlanVersions(runner.registry.listKnownVersions())
              .build());
    }
  }

  private void handleRequest(Uplink.Link link, Request request) {
    if (!request.hasProbe() || log.getState().committed() == null) {
      executeRequest(link, request);
      return;
    }
    log.confirmRead(confirmed -> {
      if (confirmed) {
        executeRequest(link, request);
      } else {
        requests.sendRefusal(
            link,
            request,
            new RefusalException(
                RefusalReason.UNAVAILABLE,
                "no second node of the site confirms this copy's epoch"));
      }
    });
  }

  private void executeRequest(Uplink.Link link, Request request) {
    try {
      SiteRange range = confirmRange(request);
      if (request.hasProbe()) {
        requests.sendReply(link, request, Reply.newBuilder().addRanges(range));
      } else if (request.getAdvance().getAwaitsCommit()
          && (range.getTo().getSequence() <= range.getFrom().getSequence()
              || polls.getHoldTime().isPositive())) {
        polls.addPoll(link, request);
      } else if (request.hasLookup()) {
        // The tracker keeps the request, whose parsed itemsets are large.
        requests.startRequest(
            link,
            request.toBuilder().setLookup(LookupTask.getDefaultInstance()).build(),
            job -> runner.submitLookup(request.getLookup(), range, job));
      } else {
        requests.startRequest(link, request, job -> runner.runTask(request, range, job));
      }
    } catch (RefusalException e) {
      requests.sendRefusal(link, request, e);
    }
  }

  /** Checks that the log contains the request's positions, and returns the range of the reply. */
  private SiteRange confirmRange(Request request) {
    if (request.getRangesCount() != 1 || !request.getRanges(0).getSite().equals(settings.site())) {
      throw new RefusalException(
          RefusalReason.UNAVAILABLE, "ranges must have one element, for site " + settings.site());
    }
    SiteRange.Builder range = request.getRanges(0).toBuilder();
    requireCommittedPosition();
    // A delayed probe of an earlier epoch may name a position that a restore has since discarded.
    confirmPosition(
        range.getFrom(), request.hasProbe() && range.getEpoch() >= log.getHistoryEpoch());
    confirmPosition(range.getTo(), false);
    SitePosition committed = requireCommittedPosition();
    if (request.hasProbe()) {
      long loggedSequence = log.getState().loggedSequence();
      range.setUncommittedSequence(loggedSequence > committed.sequence() ? loggedSequence : 0);
      range.setHasUndatedBaskets(log.hasUndatedBaskets());
      range.setTo(Positions.encode(committed));
      if (range.getTo().equals(range.getFrom())) {
        range.clearTo();
      }
    }
    if (request.getAdvance().getAwaitsCommit()) {
      range.setTo(Positions.encode(committed));
    }
    return range.setEpoch(log.getState().epoch()).build();
  }

  private void confirmPosition(Position position, boolean published) {
    if (position.getSequence() < 0 || !log.confirmPosition(Positions.decode(position), published)) {
      throw new RefusalException(
          RefusalReason.UNKNOWN_POSITION,
          "the log lacks sequence %d with chain hash %x"
              .formatted(position.getSequence(), position.getChainHash()));
    }
  }

  private SitePosition requireCommittedPosition() {
    SitePosition committed = observeCommittedPosition();
    if (committed == null) {
      throw createUnavailableRefusal();
    }
    return committed;
  }

  private RefusalException createUnavailableRefusal() {
    return new RefusalException(RefusalReason.UNAVAILABLE, log.getState().describeUnavailability());
  }

  private final class UplinkListener implements Uplink.Listener {
    @Override
    public void onMessage(Uplink.Link link, DownstreamMessage message) {
      if (closed) {
        return;
      }
      switch (message.getBodyCase()) {
        case REQUEST -> {
          leaderLink = link;
          handleRequest(link, message.getRequest());
        }
        case CANCELLED_REQUEST_ID -> {
          polls.cancelRequest(message.getCancelledRequestId());
          requests.cancelRequest(message.getCancelledRequestId());
        }
        case PLAN_CHAIN -> runner.registry.acceptChain(message.getPlanChain());
        case ASSIGNMENT -> log.assign(message.getAssignment());
        case ACTIVE_PLANS -> {
          leaderLink = link;
          log.observeAnnouncement(message.getActivePlans());
          runner.registry.acceptActivePlans(message.getActivePlans());
          polls.retainPlans(message.getActivePlans());
          scheduleMaintenance();
        }
        default -> {} // A message of a newer protocol version.
      }
    }

    @Override
    public Heartbeat createHeartbeat() {
      CommittedLog.State state = log.getState();
      CopyStatus.Builder status =
          CopyStatus.newBuilder()
              .setSite(settings.site())
              .setNode(settings.node())
              .setEpoch(state.epoch())
              .setProblem(state.problem())
              .setItemsetCapacity(runner.budget.getItemsetCapacity())
              .setStateStartMillis(runner.startMillis)
              .setLoggedSequence(state.loggedSequence());
      if (state.committed() != null) {
        status.setCommitted(Positions.encode(state.committed()));
      }
      log.describeAssignment(status);
      return Heartbeat.newBuilder().addCopies(status).build();
    }
  }
}
