package io.bordermine.coordinator.routing;

import io.bordermine.protocol.RecentMap;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Compares the live processes of each site. Every acknowledged write passes through a process and
 * its peer, so a process proves no freshness while another one has a different peer.
 */
final class ConcurrentProcesses {
  private static final Duration MAX_SILENCE = Uplink.HEARTBEAT_INTERVAL.multipliedBy(3);
  private static final int CAPACITY = 1 << 16;

  /** The last heartbeat of each process, by site and process id. */
  private final Map<String, Map<Long, SiteCopy>> reportsBySite = new HashMap<>();

  /** Processes without a peer beside a pair that replicated, until they replicate themselves. */
  private final Set<Key> orphanedProcesses = Collections.newSetFromMap(new RecentMap<>(CAPACITY));

  /** Processes that had a conflict, until it has ended and they have every reported commit. */
  private final Set<Key> conflictedProcesses = Collections.newSetFromMap(new RecentMap<>(CAPACITY));

  private final CommittedReports committedReports;
  private final SupersededProcesses supersededProcesses;
  private final LongSupplier clock;

  private record Key(String site, long processId) {
    Key(CopyStatus status) {
      this(status.getSite(), status.getProcessId());
    }
  }

  ConcurrentProcesses(
      CommittedReports committedReports,
      SupersededProcesses supersededProcesses,
      LongSupplier clock) {
    this.committedReports = committedReports;
    this.supersededProcesses = supersededProcesses;
    this.clock = clock;
  }

  void recordHeartbeat(SiteCopy copy) {
    CopyStatus status = copy.status();
    if (status.getProcessId() == 0) {
      return;
    }
    Map<Long, SiteCopy> reports =
        reportsBySite.computeIfAbsent(status.getSite(), _ -> new LinkedHashMap<>());
    reports.put(status.getProcessId(), copy);
    reports.values().removeIf(report -> !isLive(report));
    if (isReplicating(status) && copy.isConnected()) {
      orphanedProcesses.remove(new Key(status));
      for (SiteCopy report : reports.values()) {
        CopyStatus candidate = report.status();
        if (candidate.getHealth() == CopyHealth.PEER_UNREACHABLE
            && excludesProcess(status, candidate)
            && !mayBeDelayed(status, candidate)) {
          orphanedProcesses.add(new Key(candidate));
        }
      }
    }
  }

  /** A superseded process with a further commit proves that writes have bypassed {@code other}. */
  private boolean mayBeDelayed(CopyStatus status, CopyStatus other) {
    return mayPredatePairing(status, other)
        || (supersededProcesses.isReportedByPeer(status)
            && other.getLoggedSequence() >= status.getCommitted().getSequence());
  }

  /** Returns whether {@code status} may be a delayed heartbeat from before it met {@code peer}. */
  private static boolean mayPredatePairing(CopyStatus status, CopyStatus peer) {
    return peer.getPeerProcessId() == status.getProcessId()
        && peer.getProcessId() != status.getSupersededProcessId()
        && peer.getLoggedSequence() >= status.getCommitted().getSequence();
  }

  boolean isLive(SiteCopy copy) {
    return copy.isConnected() && clock.getAsLong() - copy.heardNanos() < MAX_SILENCE.toNanos();
  }

  List<SiteCopy> listLiveProcesses(String site) {
    return reportsBySite.getOrDefault(site, Map.of()).values().stream()
        .filter(this::isLive)
        .toList();
  }

  /**
   * Returns {@code copy}, or a copy that does not serve if writes may have bypassed its process.
   */
  SiteCopy withdrawIfUncertain(SiteCopy copy) {
    CopyStatus status = copy.status();
    if (!status.hasCommitted() || status.getProcessId() == 0) {
      return copy;
    }
    var key = new Key(status);
    if (orphanedProcesses.contains(key)) {
      return copy.withdrawPosition(SupersededProcesses.PROBLEM);
    }
    List<CopyStatus> live =
        listLiveProcesses(status.getSite()).stream().map(SiteCopy::status).toList();
    if (live.stream()
            .anyMatch(other -> excludesProcess(other, status) && !isObsolete(other, status, live))
        || (conflictedProcesses.contains(key) && lacksReportedCommit(status))) {
      conflictedProcesses.add(key);
      return copy.withdrawPosition(
          "writes can bypass this process, because a node of the site has had two processes; stop the former machine");
    }
    conflictedProcesses.remove(key);
    return copy;
  }

  /**
   * Returns whether {@code other} belongs to a pair without the process of {@code status}. An
   * aggregator may have withdrawn its position, and its heartbeat may predate its peer's restart.
   */
  private static boolean excludesProcess(CopyStatus other, CopyStatus status) {
    return other.getEpoch() == status.getEpoch()
        && (other.hasCommitted() || isReplicating(other))
        && other.getPeerProcessId() != 0
        && other.getProcessId() != status.getProcessId()
        && other.getPeerProcessId() != status.getProcessId()
        && !(isReplicating(status) && status.getPeerProcessId() == other.getProcessId());
  }

  /** Returns whether {@code other} neither has nor can get a write that {@code status} lacks. */
  private boolean isObsolete(CopyStatus other, CopyStatus status, List<CopyStatus> live) {
    if (supersededProcesses.isReportedByPeer(other)) {
      return true;
    }
    List<String> possiblePeers =
        live.stream()
            .filter(peer -> !peer.getNode().equals(other.getNode()))
            .map(peer -> peer.getNode() + " " + peer.getAddress())
            .toList();
    return !isReplicating(other)
        && (isReplicating(status) || orphanedProcesses.contains(new Key(other)))
        && other.getCommitted().getSequence() <= status.getLoggedSequence()
        && Set.copyOf(possiblePeers).size() == possiblePeers.size();
  }

  private boolean lacksReportedCommit(CopyStatus status) {
    return status.getLoggedSequence()
        < committedReports.findHighestPosition(status.getSite(), status.getEpoch()).sequence();
  }

  private static boolean isReplicating(CopyStatus status) {
    return status.getHealth() == CopyHealth.REPLICATING;
  }
}
