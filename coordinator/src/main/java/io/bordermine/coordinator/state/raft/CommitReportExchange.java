package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Shares the last commits of the sites that do not serve, so that any leader knows what one
 * coordinator has heard; see journal/bugs/membership/l28-writes-known-to-a-follower.md. Also shares
 * the configured settings.
 */
public final class CommitReportExchange {
  private final Map<String, List<CopyStatus>> reportsByPeer = new TreeMap<>();
  private final Map<String, SharedSettings> settingsByPeer = new TreeMap<>();
  private List<CopyStatus> ownReports = List.of();
  private SharedSettings ownSettings = SharedSettings.getDefaultInstance();

  /** Offers {@code reports} to the peers, and returns their last ones. */
  public synchronized List<CopyStatus> exchangeReports(List<CopyStatus> reports) {
    ownReports = reports;
    return reportsByPeer.values().stream().flatMap(List::stream).toList();
  }

  /** Does the same with the {@code configured} settings. */
  public synchronized List<SharedSettings> exchangeSettings(SharedSettings configured) {
    ownSettings = configured;
    return List.copyOf(settingsByPeer.values());
  }

  public synchronized PeerStatus.Builder describeStatus(PeerStatus.Builder status) {
    return status.addAllLastCommits(ownReports).setConfiguredSettings(ownSettings);
  }

  public synchronized void recordStatus(String peerId, PeerStatus status) {
    reportsByPeer.put(peerId, status.getLastCommitsList());
    if (!status.getConfiguredSettings().equals(SharedSettings.getDefaultInstance())) {
      settingsByPeer.put(peerId, status.getConfiguredSettings());
    }
  }
}
