package io.bordermine.coordinator.routing;

import static java.util.Objects.requireNonNull;

import io.bordermine.protocol.RecentMap;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The processes whose peer has since reconciled with another process of the same node. One that
 * still runs, as on a machine that was replaced under its host name, misses acknowledged writes.
 */
final class SupersededProcesses {
  static final String PROBLEM = "another process has replaced this one; stop the former machine";

  /** Each restart of a copy adds an entry. */
  private static final int CAPACITY = 1 << 16;

  /** The coordinators exchange reports once a second. */
  private static final int EXCHANGE_COUNT = 60;

  private final Map<Key, Supersession> processes = new RecentMap<>(CAPACITY);

  private final Map<NodeKey, Pairing> pairings = new RecentMap<>(CAPACITY);

  /** A later heartbeat of one of these shows no restart, only that the process still runs. */
  private final Set<Key> pairedProcesses = Collections.newSetFromMap(new RecentMap<>(CAPACITY));

  /** The supersessions to report to the peers, with the exchanges that each has left. */
  private final Map<Key, Integer> remainingExchanges = new RecentMap<>(CAPACITY);

  private final List<Key> newProcesses = new ArrayList<>();
  private final CommittedReports committedReports;
  private Set<CopyStatus> lastPeerReports = Set.of();

  record Key(String site, long processId) {}

  private record NodeKey(String site, String node, long epoch) {}

  private record Pairing(long processId, long peerProcessId) {}

  /**
   * The evidence that a process is superseded.
   *
   * @param inferred whether only the order of two heartbeats shows it, which a delay can reverse
   */
  private record Supersession(long epoch, boolean inferred) {}

  SupersededProcesses(CommittedReports committedReports) {
    this.committedReports = committedReports;
  }

  void recordStatus(CopyStatus status) {
    supersedeFormerPeer(status);
    var peer = new Key(status.getSite(), status.getPeerProcessId());
    Supersession supersession = processes.get(peer);
    if (supersession != null && status.getEpoch() >= supersession.epoch && isCurrentCopy(status)) {
      processes.remove(peer);
      remainingExchanges.remove(peer);
    }
    if (status.getSupersededProcessId() != 0) {
      addSupersession(
          new Key(status.getSite(), status.getSupersededProcessId()),
          new Supersession(status.getEpoch(), false));
    }
  }

  private void addSupersession(Key key, Supersession supersession) {
    if (processes.put(key, supersession) == null) {
      remainingExchanges.put(key, EXCHANGE_COUNT);
      newProcesses.add(key);
    }
  }

  boolean hasNewProcesses() {
    return !newProcesses.isEmpty();
  }

  /** Returns the processes that have become superseded since the last call. */
  List<Key> takeNewProcesses() {
    List<Key> taken = List.copyOf(newProcesses);
    newProcesses.clear();
    return taken;
  }

  void countPeriodicExchange() {
    remainingExchanges.replaceAll((_, count) -> count - 1);
  }

  /** Returns the reports for one exchange with coordinators that may not hear the copies. */
  List<CopyStatus> listRecentReports() {
    remainingExchanges
        .entrySet()
        .removeIf(entry -> entry.getValue() < 0 || !processes.containsKey(entry.getKey()));
    return remainingExchanges.keySet().stream()
        .map(key ->
            CopyStatus.newBuilder()
                .setSite(key.site)
                .setEpoch(requireNonNull(processes.get(key)).epoch)
                .setSupersededProcessId(key.processId)
                .build())
        .toList();
  }

  /** Applies each report once, because the copy may have accepted the process again since. */
  void recordPeerReports(List<CopyStatus> reports) {
    for (CopyStatus report : reports) {
      var key = new Key(report.getSite(), report.getSupersededProcessId());
      if (key.processId != 0
          && !lastPeerReports.contains(report)
          && processes.putIfAbsent(key, new Supersession(report.getEpoch(), true)) == null) {
        newProcesses.add(key);
      }
    }
    lastPeerReports = Set.copyOf(reports);
  }

  /** A spare or a superseded process still names its last peer, which may have a successor. */
  private boolean isCurrentCopy(CopyStatus status) {
    Supersession supersession = processes.get(new Key(status.getSite(), status.getProcessId()));
    return status.hasCommitted()
        && (supersession == null
            || (supersession.inferred
                && status.getLoggedSequence()
                    >= committedReports
                        .findHighestPosition(status.getSite(), status.getEpoch())
                        .sequence()));
  }

  /** A restarted node does not know the peer of its former process, so it cannot name it. */
  private void supersedeFormerPeer(CopyStatus status) {
    if (status.getPeerProcessId() == 0
        || processes.containsKey(new Key(status.getSite(), status.getProcessId()))) {
      return;
    }
    Pairing former =
        pairings.put(
            new NodeKey(status.getSite(), status.getNode(), status.getEpoch()),
            new Pairing(status.getProcessId(), status.getPeerProcessId()));
    if (pairedProcesses.add(new Key(status.getSite(), status.getProcessId()))
        && former != null
        && former.processId != status.getProcessId()
        && former.peerProcessId != status.getPeerProcessId()) {
      addSupersession(
          new Key(status.getSite(), former.peerProcessId),
          new Supersession(status.getEpoch(), true));
    }
  }

  boolean containsProcess(String site, long processId) {
    return processes.containsKey(new Key(site, processId));
  }

  /** Returns whether the other copy has itself named the process as superseded. */
  boolean isReportedByPeer(CopyStatus status) {
    Supersession supersession = processes.get(new Key(status.getSite(), status.getProcessId()));
    return supersession != null && !supersession.inferred;
  }

  /** Returns {@code copy}, or a copy that does not serve if its process is superseded. */
  SiteCopy withdrawIfSuperseded(SiteCopy copy) {
    CopyStatus status = copy.status();
    if (!status.hasCommitted()
        || !processes.containsKey(new Key(status.getSite(), status.getProcessId()))) {
      return copy;
    }
    // A peer may have restarted since the first reports.
    remainingExchanges.put(new Key(status.getSite(), status.getProcessId()), EXCHANGE_COUNT);
    return copy.withdrawPosition(PROBLEM);
  }
}
