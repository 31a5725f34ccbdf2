package io.bordermine.coordinator.routing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.NodeAddresses;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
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

  /** The last heartbeat from each address of each node, by site. */
  private final Map<String, SortedMap<String, SiteCopy>> reportsBySite = new HashMap<>();

  /**
   * Those reports that are not {@linkplain #isDisplaced displaced}, without uncertain positions.
   */
  private final Map<String, List<SiteCopy>> copiesBySite = new LinkedHashMap<>();

  private final Function<String, Optional<SiteAssignment>> memberships;
  private final Function<String, Optional<SiteAssignment>> assignments;
  private final CommittedReports committedReports = new CommittedReports();
  private final SupersededProcesses supersededProcesses = new SupersededProcesses(committedReports);
  private final ConcurrentProcesses concurrentProcesses;
  private UnaryOperator<List<CopyStatus>> reportExchange = _ -> List.of();
  private @Nullable Listener listener;

  /** Receives the children's messages on the event loop. */
  public interface Listener {
    /** Called when a copy connects, disconnects or reports another status. */
    void onCopyChanged(SiteCopy copy);

    /** Handles a reply, in which every range names the node that answered. */
    void onReply(Reply reply);

    /** Returns whether the reply to {@code requestId}, from a site copy, must name its process. */
    default boolean needsProcessId(long requestId) {
      return false;
    }

    /** Called when a connected process turns out to be superseded, after it may have replied. */
    default void onProcessSuperseded() {}

    void onRefusal(Refusal refusal);

    void onMissingPlan(ChildLink link, long version, List<Long> knownVersions);
  }

  /**
   * @param assignments returns what the nodes of a site may be told; nothing except on the leader
   * @param memberships returns the stored assignment of a site; nothing on an aggregator
   */
  public ChildRegistry(
      NodeRuntime runtime,
      Function<String, Optional<SiteAssignment>> assignments,
      Function<String, Optional<SiteAssignment>> memberships) {
    this.memberships = memberships;
    this.runtime = runtime;
    this.assignments = assignments;
    concurrentProcesses =
        new ConcurrentProcesses(committedReports, supersededProcesses, runtime.loop()::nanoTime);
  }

  public void start() {
    runtime.network().listen(Uplink.SERVICE, runtime.loop(), LinkHandler::new);
  }

  /** Sets the listener. Without one, only heartbeats have an effect. */
  public void setListener(@Nullable Listener listener) {
    this.listener = listener;
    sendAssignments();
  }

  /** Sends changed assignments now, because the next heartbeat is up to one interval away. */
  public void sendAssignments() {
    runtime.loop().execute(() -> streamCopies().forEach(this::sendAssignmentIfNeeded));
  }

  private void sendAssignmentIfNeeded(SiteCopy copy) {
    CopyStatus status = copy.status();
    assignments
        .apply(status.getSite())
        .filter(assignment ->
            status.getHealth() != CopyHealth.REPLICATING
                || status.hasNewerAssignment()
                || (assignment.getMemberNodesCount() > 0
                    && status.getSpareCount() != assignment.getMemberNodesCount() - 2)
                || status.getLastChange().getNumber() < assignment.getLastChange().getNumber()
                || (assignment.getRememberLeadership() && !isEchoed(assignment, status))
                || status.getInquiryId() != assignment.getInquiryId()
                || status.getEpoch() != assignment.getEpoch())
        .ifPresent(copy.link()::sendAssignment);
  }

  private static boolean isEchoed(SiteAssignment assignment, CopyStatus status) {
    return status.getLastLeadershipId() == assignment.getLeadershipId()
        && (!assignment.getFormerDisksFenced()
            || status.getCoordinatorMachineId() == assignment.getCoordinatorMachineId());
  }

  /** Returns the copies of {@code site} that have ever connected, ordered by node id. */
  public Collection<SiteCopy> getCopies(String site) {
    return copiesBySite.getOrDefault(site, List.of());
  }

  /** Returns the connected processes of {@code site} that do not stand for their nodes. */
  public List<SiteCopy> listDisplacedCopies(String site) {
    Collection<SiteCopy> copies = getCopies(site);
    return Stream.concat(
            reportsBySite.getOrDefault(site, Collections.emptySortedMap()).values().stream(),
            concurrentProcesses.listLiveProcesses(site).stream())
        .distinct()
        .filter(report ->
            report.isConnected() && copies.stream().noneMatch(copy -> isSameProcess(copy, report)))
        .map(this::withdrawIfUncertain)
        .toList();
  }

  private static boolean isSameProcess(SiteCopy first, SiteCopy second) {
    return formatKey(first.status()).equals(formatKey(second.status()))
        && first.status().getProcessId() == second.status().getProcessId();
  }

  private static String formatKey(CopyStatus status) {
    return status.getNode() + " " + status.getAddress();
  }

  private SiteCopy withdrawIfUncertain(SiteCopy report) {
    // Both must see the position, because each remembers that the process has offered one.
    SiteCopy compared = concurrentProcesses.withdrawIfUncertain(report);
    SiteCopy checked = supersededProcesses.withdrawIfSuperseded(report);
    return compared.status().hasCommitted() ? checked : compared;
  }

  /** Returns whether {@code report} is from a rejected process of a node that has a serving one. */
  private boolean hidesServingProcess(SiteCopy report, SiteCopy previous) {
    return !isSameProcess(report, previous)
        && concurrentProcesses.isLive(previous)
        && withdrawIfUncertain(previous).status().hasCommitted()
        && report.status().getPeerProcessId() != 0
        && !withdrawIfUncertain(report).status().hasCommitted();
  }

  /** A higher epoch shows that the membership, and not the address, is outdated. */
  private static boolean isDisplaced(CopyStatus status, SiteAssignment membership) {
    return status.getEpoch() <= membership.getEpoch()
        && membership.getMemberNodesList().stream()
            .anyMatch(node -> NodeAddresses.isFromOtherAddress(status, node));
  }

  /** Returns the highest committed position in the heartbeats since the last accepted loss. */
  public SitePosition findCommittedPosition(SiteAssignment assignment) {
    return committedReports.findHighestPosition(
        assignment.getSite(), assignment.getAcceptedLossEpoch());
  }

  /** Returns the highest epoch in which {@code site} has reported a commit, or 0. */
  public long findCommittedEpoch(String site) {
    return committedReports.findHighestEpoch(site);
  }

  /** Returns the last commits of the sites that do not serve. */
  public List<CopyStatus> listLastCommits() {
    return committedReports.listHighestReports(site ->
        getCopies(site).stream()
            .noneMatch(copy -> copy.isConnected() && copy.status().hasCommitted()));
  }

  /** Sets the function that offers reports to the other coordinators, and returns theirs. */
  public void setReportExchange(UnaryOperator<List<CopyStatus>> exchange) {
    reportExchange = exchange;
  }

  /** Also ages the reports of superseded processes, so it must be called once a second. */
  public void runPeriodicExchange() {
    supersededProcesses.countPeriodicExchange();
    exchangeCommitReports();
  }

  /** Offers the last commits and recently superseded processes, and records the peers' reports. */
  public void exchangeCommitReports() {
    List<CopyStatus> reports =
        reportExchange.apply(
            Stream.concat(
                    listLastCommits().stream(), supersededProcesses.listRecentReports().stream())
                .toList());
    reports.stream().filter(CopyStatus::hasCommitted).forEach(committedReports::recordStatus);
    supersededProcesses.recordPeerReports(reports);
    withdrawProcesses(supersededProcesses.takeNewProcesses());
  }

  /** A process that has exited, as in an ordinary restart, needs no withdrawal. */
  private void withdrawProcesses(List<SupersededProcesses.Key> processes) {
    List<SupersededProcesses.Key> connected = processes.stream().filter(this::isConnected).toList();
    connected.forEach(process -> notifyOfChanges(process.site(), updateCopies(process.site())));
    if (listener != null && !connected.isEmpty()) {
      listener.onProcessSuperseded();
    }
  }

  private boolean isConnected(SupersededProcesses.Key process) {
    return Stream.concat(
            getCopies(process.site()).stream(),
            concurrentProcesses.listLiveProcesses(process.site()).stream())
        .anyMatch(
            copy -> copy.isConnected() && copy.status().getProcessId() == process.processId());
  }

  /** Derives the copies of {@code site} from its reports, and returns the former copies. */
  private Collection<SiteCopy> updateCopies(String site) {
    Collection<SiteCopy> formerCopies = getCopies(site);
    SiteAssignment membership = memberships.apply(site).orElse(SiteAssignment.getDefaultInstance());
    copiesBySite.put(
        site,
        reportsBySite.getOrDefault(site, Collections.emptySortedMap()).values().stream()
            .filter(report -> !isDisplaced(report.status(), membership))
            .map(this::withdrawIfUncertain)
            .toList());
    return formerCopies;
  }

  private void notifyOfChanges(String site, Collection<SiteCopy> formerCopies) {
    for (SiteCopy current : getCopies(site)) {
      if (listener != null
          && formerCopies.stream()
              .noneMatch(former ->
                  former.link() == current.link() && former.status().equals(current.status()))) {
        listener.onCopyChanged(current);
      }
    }
  }

  public Stream<SiteCopy> streamCopies() {
    return copiesBySite.values().stream().flatMap(List::stream);
  }

  public void broadcast(DownstreamMessage message) {
    byte[] bytes = message.toByteArray();
    links.forEach(link -> link.send(bytes));
  }

  private final class LinkHandler implements Connection.Handler {
    private final ChildLink link;

    /** The last node that reported for each site; on a link from a site copy, the only one. */
    private final Map<String, String> nodesBySite = new LinkedHashMap<>();

    /** On a link from a site copy: the id of its process. */
    private long processId;

    LinkHandler(Connection connection) {
      link = new ChildLink(connection, runtime.loop()::nanoTime);
      links.add(link);
    }

    @Override
    public void onMessage(byte[] bytes) {
      UpstreamMessage message;
      try {
        message = UpstreamMessage.parseFrom(bytes);
      } catch (InvalidProtocolBufferException e) {
        LOGGER.warn("Closing a child connection that sent a malformed message: {}", e.toString());
        link.close();
        return;
      }
      message.getHeartbeat().getLastCommitsList().stream()
          .filter(report -> checkPermission(report.getSite()))
          .forEach(committedReports::recordStatus);
      message.getHeartbeat().getCopiesList().forEach(this::recordStatus);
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

    private boolean checkPermission(String site) {
      if (link.isOpen() && !link.mayReportFor(site)) {
        LOGGER.warn("Closing a child connection whose certificate does not name site {}", site);
        link.close();
      }
      return link.isOpen();
    }

    private void recordStatus(CopyStatus status) {
      if (!checkPermission(status.getSite())) {
        return;
      }
      Map<String, SiteCopy> copies =
          reportsBySite.computeIfAbsent(status.getSite(), _ -> new TreeMap<>());
      String key = formatKey(status);
      SiteCopy previous = copies.get(key);
      boolean sameLink = previous != null && previous.link() == link;
      if (status.getDisconnected() && !sameLink) {
        // The copy has already moved to another aggregator.
        return;
      }
      long now = runtime.loop().nanoTime();
      SiteCopy copy =
          new SiteCopy(
              status,
              link,
              now,
              previous != null && sameLink && previous.status().hasCommitted()
                  ? previous.servingSinceNanos()
                  : now);
      committedReports.recordStatus(status);
      supersededProcesses.recordStatus(status);
      concurrentProcesses.recordHeartbeat(copy);
      if (previous == null || !hidesServingProcess(copy, previous)) {
        copies.put(key, copy);
      }
      Collection<SiteCopy> formerCopies = updateCopies(status.getSite());
      nodesBySite.put(status.getSite(), status.getNode());
      processId = status.getProcessId();
      // The answer to an inquiry may release the assignment for all nodes of the site.
      (status.getInquiryId() == 0 ? List.of(copy) : copies.values())
          .forEach(ChildRegistry.this::sendAssignmentIfNeeded);
      // One heartbeat can also withdraw or restore the other copy.
      notifyOfChanges(status.getSite(), formerCopies);
      if (supersededProcesses.hasNewProcesses()) {
        // The leader may not hear this copy, and must know before its next answer.
        exchangeCommitReports();
      }
    }

    private void deliverReply(Reply reply, Listener receiver) {
      Reply.Builder named = reply.toBuilder().clearRanges();
      for (SiteRange received : reply.getRangesList()) {
        SiteRange.Builder range = received.toBuilder();
        if (!checkPermission(range.getSite())) {
          return;
        }
        if (range.getNode().isEmpty()) {
          range.setNode(nodesBySite.getOrDefault(range.getSite(), ""));
        }
        if (receiver.needsProcessId(reply.getRequestId())) {
          range.setProcessId(processId);
        }
        // A request names only a node, so an aggregator may have sent it to a former process.
        if (!supersededProcesses.containsProcess(range.getSite(), range.getProcessId())) {
          named.addRanges(range);
        }
      }
      receiver.onReply(named.build());
    }

    @Override
    public void onClose(String reason) {
      link.close();
      links.remove(link);
      if (listener != null) {
        nodesBySite.keySet().stream()
            .flatMap(site -> getCopies(site).stream())
            .filter(copy -> copy.link() == link)
            .forEach(listener::onCopyChanged);
      }
    }
  }
}
