package io.bordermine.coordinator.routing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Heartbeat;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts children, checks what they may report, and tracks the site copies behind them. */
public final class ChildRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChildRegistry.class);

  private final NodeRuntime runtime;
  private final Set<ChildLink> links = new LinkedHashSet<>();

  private final Map<String, SiteCopies> copiesBySite = new LinkedHashMap<>();

  /** The last directive that each machine was sent over its current connection. */
  private final Map<Key, SiteDirective> sentDirectives = new HashMap<>();

  private final Function<String, Optional<SiteAssignment>> assignments;
  private final CommittedReports committedReports = new CommittedReports();
  private UnaryOperator<List<CopyStatus>> reportExchange = _ -> List.of();
  private @Nullable Listener listener;

  private record Key(String site, String node, long memberId) {
    Key(CopyStatus status) {
      this(status.getSite(), status.getNode(), status.getMemberId());
    }
  }

  /** Receives the children's messages on the event loop. */
  public interface Listener {
    /** Called when a copy connects, disconnects or reports another status. */
    void onCopyChanged(SiteCopy copy);

    /** Handles a reply, in which every range names the node that answered. */
    void onReply(Reply reply);

    void onRefusal(Refusal refusal);

    void onMissingPlan(ChildLink link, long version, List<Long> knownVersions);
  }

  /**
   * {@code assignments} returns what the nodes of a site are told; nothing except on the leader.
   */
  public ChildRegistry(
      NodeRuntime runtime, Function<String, Optional<SiteAssignment>> assignments) {
    this.runtime = runtime;
    this.assignments = assignments;
  }

  public void start() {
    runtime.network().listen(Uplink.SERVICE, runtime.loop(), LinkHandler::new);
  }

  /** Sets the listener. Without one, only heartbeats have an effect. */
  public void setListener(@Nullable Listener listener) {
    this.listener = listener;
    sentDirectives.clear();
  }

  /** Sends changed assignments now, because the next heartbeat is up to one interval away. */
  public void sendAssignments() {
    sendAssignmentsTo(_ -> true);
  }

  /** Leaves the copies that replicate, and the spares, until their next heartbeat. */
  public void sendUrgentAssignments() {
    sendAssignmentsTo(ChildRegistry::mayAwaitDirective);
  }

  private void sendAssignmentsTo(Predicate<CopyStatus> filter) {
    runtime
        .loop()
        .execute(() ->
            streamCopies()
                .filter(copy -> copy.isConnected() && filter.test(copy.status()))
                .forEach(this::sendAssignmentIfNeeded));
  }

  private static boolean mayAwaitDirective(CopyStatus status) {
    return (status.getHealth() != CopyHealth.REPLICATING && status.getHealth() != CopyHealth.SPARE)
        || status.hasWait();
  }

  private void sendAssignmentIfNeeded(SiteCopy copy) {
    CopyStatus status = copy.status();
    assignments
        .apply(status.getSite())
        .filter(assignment ->
            (assignment.hasDirective() && needsDirective(status, assignment.getDirective()))
                || status.getLastChange().getNumber() < assignment.getLastChange().getNumber()
                || (assignment.getRememberLeadership() && !isEchoed(assignment, status)))
        .ifPresent(assignment -> {
          sentDirectives.put(new Key(status), removePosition(assignment.getDirective()));
          copy.link().sendAssignment(assignment);
        });
  }

  /** A voter that has the current directive gets no message for its heartbeats. */
  private boolean needsDirective(CopyStatus status, SiteDirective directive) {
    return mayAwaitDirective(status)
        || status.hasSiteEpoch()
        || status.getEpoch() != directive.getKnownEpoch().getNumber()
        || directive.getHandoverMemberId() != 0
        || (status.hasCommitted()
            && status.getCommitted().getSequence() < directive.getKnownPosition().getSequence())
        || !Objects.equals(removePosition(directive), sentDirectives.get(new Key(status)));
  }

  private static SiteDirective removePosition(SiteDirective directive) {
    return directive.toBuilder().clearKnownPosition().build();
  }

  private static boolean isEchoed(SiteAssignment assignment, CopyStatus status) {
    return status.getLastLeadershipId() == assignment.getLeadershipId()
        && (!assignment.getFormerDisksFenced()
            || status.getCoordinatorMachineId() == assignment.getCoordinatorMachineId());
  }

  /** Returns the copies of {@code site} that have ever connected, ordered by node id. */
  public List<SiteCopy> getCopies(String site) {
    SiteCopies copies = copiesBySite.get(site);
    return copies == null ? List.of() : copies.getCopies();
  }

  /** Returns the one instance that follows the heartbeats of {@code site}. */
  public SiteCopies trackSite(String site) {
    return copiesBySite.computeIfAbsent(site, _ -> new SiteCopies());
  }

  /** Returns the highest position that the site has reported in {@code historyId}. */
  public SitePosition findCommittedPosition(String site, long historyId) {
    return committedReports.findHighestPosition(site, historyId);
  }

  /** Returns the last history in which {@code site} has reported a commit, or 0. */
  public long findHighestHistoryId(String site) {
    return committedReports.findHighestHistoryId(site);
  }

  /** Returns the last commits of the sites that do not serve them. */
  public List<CopyStatus> listLastCommits() {
    return committedReports.listHighestReports(site ->
        getCopies(site).stream()
            .noneMatch(copy ->
                copy.isConnected() && committedReports.includesHighestCommit(copy.status())));
  }

  /** Sets the function that offers reports to the other coordinators, and returns theirs. */
  public void setReportExchange(UnaryOperator<List<CopyStatus>> exchange) {
    reportExchange = exchange;
  }

  /** Offers the last commits to the other coordinators, and records theirs. */
  public void exchangeCommitReports() {
    reportExchange.apply(listLastCommits()).forEach(committedReports::recordStatus);
  }

  public Stream<SiteCopy> streamCopies() {
    return copiesBySite.values().stream().flatMap(copies -> copies.getCopies().stream());
  }

  public void broadcast(DownstreamMessage message) {
    byte[] bytes = message.toByteArray();
    links.forEach(link -> link.send(bytes));
  }

  private final class LinkHandler implements Connection.Handler {
    private final ChildLink link;

    /** The last node that reported for each site; on a link from a site copy, the only one. */
    private final Map<String, String> nodesBySite = new LinkedHashMap<>();

    /** Most heartbeats repeat the previous one, and need no parsing. */
    private byte @Nullable [] lastHeartbeatBytes;

    private Heartbeat lastHeartbeat = Heartbeat.getDefaultInstance();

    LinkHandler(Connection connection) {
      link = new ChildLink(connection, runtime.loop()::nanoTime);
      links.add(link);
    }

    @Override
    public void onMessage(byte[] bytes) {
      if (Arrays.equals(bytes, lastHeartbeatBytes)) {
        recordHeartbeat(lastHeartbeat);
        return;
      }
      UpstreamMessage message;
      try {
        message = UpstreamMessage.parseFrom(bytes);
      } catch (InvalidProtocolBufferException e) {
        LOGGER.warn("Closing a child connection that sent a malformed message: {}", e.toString());
        link.close();
        return;
      }
      if (message.hasHeartbeat()) {
        lastHeartbeatBytes = bytes;
        lastHeartbeat = message.getHeartbeat();
        recordHeartbeat(lastHeartbeat);
      }
      if (listener == null) {
        return;
      }
      if (message.hasReply()) {
        deliverReply(message.getReply(), listener);
      } else if (message.hasRefusal() && checkPermission(message.getRefusal().getSite())) {
        // The cause may be a shared task that was lost.
        link.clearSharedTasks();
        listener.onRefusal(message.getRefusal());
      } else if (message.hasMissingPlanVersion()) {
        listener.onMissingPlan(
            link, message.getMissingPlanVersion(), message.getKnownPlanVersionsList());
      }
    }

    private void recordHeartbeat(Heartbeat heartbeat) {
      for (CopyStatus report : heartbeat.getLastCommitsList()) {
        if (checkPermission(report.getSite())) {
          committedReports.recordStatus(report);
        }
      }
      heartbeat.getCopiesList().forEach(status -> recordStatus(checkVersion(status)));
    }

    private boolean checkPermission(String site) {
      if (link.isOpen() && !link.mayReportFor(site)) {
        LOGGER.warn("Closing a child connection whose certificate does not name site {}", site);
        link.close();
      }
      return link.isOpen();
    }

    /** An aggregator may relay a node that the handshake would refuse. It must get no request. */
    private CopyStatus checkVersion(CopyStatus status) {
      return status.getMaxVersion() == 0
              || status.getMaxVersion() >= runtime.network().getClusterVersion()
          ? status
          : status.toBuilder()
              .clearCommitted()
              .setProblem("its release precedes the finalized upgrade")
              .build();
    }

    private void recordStatus(CopyStatus status) {
      if (!checkPermission(status.getSite())) {
        return;
      }
      SiteCopies copies = trackSite(status.getSite());
      SiteCopy previous = copies.findCopy(status);
      boolean sameLink = previous != null && previous.link() == link;
      if (status.getDisconnected() && !sameLink) {
        // The copy has already moved to another aggregator.
        return;
      }
      long now = runtime.loop().nanoTime();
      committedReports.recordStatus(status);
      nodesBySite.put(status.getSite(), status.getNode());
      if (!sameLink || status.getDisconnected()) {
        sentDirectives.remove(new Key(status));
      }
      SiteCopy copy;
      if (previous != null && sameLink && previous.status().equals(status)) {
        copy = previous;
        copies.recordContact(copy, now);
      } else {
        long servingSinceNanos =
            previous != null && sameLink && previous.status().hasCommitted()
                ? previous.servingSinceNanos()
                : now;
        copy = new SiteCopy(status, link, new AtomicLong(now), servingSinceNanos);
        copies.putCopy(copy);
        if (listener != null) {
          listener.onCopyChanged(copy);
        }
      }
      if (copy.isConnected()) {
        sendAssignmentIfNeeded(copy);
      }
    }

    private void deliverReply(Reply reply, Listener receiver) {
      boolean isNamed = true;
      for (SiteRange range : reply.getRangesList()) {
        if (!checkPermission(range.getSite())) {
          return;
        }
        isNamed &= !range.getNode().isEmpty() && range.getMemberId() == 0;
      }
      receiver.onReply(isNamed ? reply : nameNodes(reply));
    }

    private Reply nameNodes(Reply reply) {
      Reply.Builder named = reply.toBuilder().clearRanges();
      for (SiteRange received : reply.getRangesList()) {
        SiteRange.Builder range = received.toBuilder();
        if (range.getNode().isEmpty()) {
          range.setNode(nodesBySite.getOrDefault(range.getSite(), ""));
        }
        named.addRanges(range.clearMemberId());
      }
      return named.build();
    }

    @Override
    public void onClose(String reason) {
      link.close();
      links.remove(link);
      nodesBySite.keySet().forEach(site -> trackSite(site).recordClosedLink());
      if (listener != null) {
        nodesBySite.keySet().stream()
            .flatMap(site -> getCopies(site).stream())
            .filter(copy -> copy.link() == link)
            .forEach(listener::onCopyChanged);
      }
    }
  }
}
