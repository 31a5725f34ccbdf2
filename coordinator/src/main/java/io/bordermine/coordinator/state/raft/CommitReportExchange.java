package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Shares the last commits of the sites that do not serve, so that any leader knows what one
 * coordinator has heard; see journal/bugs/membership/l28-writes-known-to-a-follower.md.
 */
public final class CommitReportExchange {
  private final Map<String, List<CopyStatus>> reportsByPeer = new TreeMap<>();

  /** Kept until the next exchange, because a delayed poll may replace the peer's reports first. */
  private final Set<CopyStatus> newSupersessions = new LinkedHashSet<>();

  private List<CopyStatus> ownReports = List.of();
  private Runnable supersessionListener = () -> {};

  /** {@code listener} runs under this object's lock, and must only schedule an exchange. */
  public synchronized void setSupersessionListener(Runnable listener) {
    supersessionListener = listener;
  }

  /** Offers {@code reports} to the peers, and returns their last ones. */
  public synchronized List<CopyStatus> exchangeReports(List<CopyStatus> reports) {
    ownReports = reports;
    List<CopyStatus> received =
        Stream.concat(
                reportsByPeer.values().stream().flatMap(List::stream), newSupersessions.stream())
            .toList();
    newSupersessions.clear();
    return received;
  }

  /** Returns the reports for a Raft reply, which the leader awaits before it sends an answer. */
  public synchronized List<CopyStatus> listSupersessions() {
    return ownReports.stream().filter(CommitReportExchange::isSupersession).toList();
  }

  /** Must be called before the Raft reply that carries {@code reports} can commit an entry. */
  public synchronized void recordSupersessions(String peerId, List<CopyStatus> reports) {
    Set<CopyStatus> unknown = new LinkedHashSet<>(reports);
    unknown.removeIf(report -> !isSupersession(report));
    if (!unknown.isEmpty()) {
      reportsByPeer.getOrDefault(peerId, List.of()).forEach(unknown::remove);
    }
    if (newSupersessions.addAll(unknown)) {
      supersessionListener.run();
    }
  }

  private static boolean isSupersession(CopyStatus report) {
    return report.getSupersededProcessId() != 0;
  }

  public synchronized PeerStatus.Builder describeStatus(PeerStatus.Builder status) {
    return status.addAllLastCommits(ownReports);
  }

  public synchronized void recordStatus(String peerId, PeerStatus status) {
    recordSupersessions(peerId, status.getLastCommitsList());
    reportsByPeer.put(peerId, status.getLastCommitsList());
  }
}
