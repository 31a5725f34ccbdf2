package io.bordermine.coordinator.routing;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.HashMap;
import java.util.Map;

/**
 * The last heartbeat with a committed position of each node. It outlasts the node's restart, after
 * which only a coordinator may know of those writes.
 */
final class CommittedReports {
  private final Map<String, Map<String, CopyStatus>> reportsBySite = new HashMap<>();

  void recordStatus(CopyStatus status) {
    if (status.hasCommitted()) {
      reportsBySite
          .computeIfAbsent(status.getSite(), _ -> new HashMap<>())
          .put(status.getNode(), status);
    }
  }

  /** Returns the highest position that a node of {@code site} has reported since an epoch. */
  SitePosition findHighestPosition(String site, long minEpoch) {
    return reportsBySite.getOrDefault(site, Map.of()).values().stream()
        .filter(status -> status.getEpoch() >= minEpoch)
        .map(status -> Positions.decode(status.getCommitted()))
        .reduce(SitePosition.ORIGIN, SitePosition::max);
  }
}
