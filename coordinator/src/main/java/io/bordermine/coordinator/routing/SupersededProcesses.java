package io.bordermine.coordinator.routing;

import io.bordermine.protocol.RecentMap;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.Map;

/**
 * The processes whose peer has since reconciled with another process of the same node. One that
 * still runs, as on a machine that was replaced under its host name, misses acknowledged writes.
 */
final class SupersededProcesses {
  /** Each restart of a copy adds an entry. */
  private static final int CAPACITY = 1 << 16;

  private final Map<Key, Supersession> processes = new RecentMap<>(CAPACITY);

  private final Map<NodeKey, Pairing> pairings = new RecentMap<>(CAPACITY);

  private final CommittedReports committedReports;

  private record Key(String site, long processId) {}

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
    }
    if (status.getSupersededProcessId() != 0) {
      processes.put(
          new Key(status.getSite(), status.getSupersededProcessId()),
          new Supersession(status.getEpoch(), false));
    }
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
    if (former != null
        && former.processId != status.getProcessId()
        && former.peerProcessId != status.getPeerProcessId()) {
      processes.put(
          new Key(status.getSite(), former.peerProcessId),
          new Supersession(status.getEpoch(), true));
    }
  }

  /** Returns {@code copy}, or a copy that does not serve if its process is superseded. */
  SiteCopy withdrawIfSuperseded(SiteCopy copy) {
    CopyStatus status = copy.status();
    if (!status.hasCommitted()
        || !processes.containsKey(new Key(status.getSite(), status.getProcessId()))) {
      return copy;
    }
    return new SiteCopy(
        status.toBuilder()
            .clearCommitted()
            .setProblem("another process has replaced this one; stop the former machine")
            .build(),
        copy.link(),
        copy.heardNanos(),
        copy.servingSinceNanos());
  }
}
