package io.bordermine.coordinator.routing;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * The heartbeat with the highest committed position of each node. It outlasts the node's restart,
 * after which only a coordinator may know of those writes.
 */
final class CommittedReports {
  /** No node has this id. */
  private static final String PEER_KEY = "";

  private static final Comparator<CopyStatus> BY_PROGRESS =
      Comparator.comparingLong(CopyStatus::getEpoch)
          .thenComparingLong(status -> status.getCommitted().getSequence());

  private final Map<String, Map<String, CopyStatus>> reportsBySite = new HashMap<>();

  void recordStatus(CopyStatus status) {
    if (status.hasCommitted()) {
      reportsBySite
          .computeIfAbsent(status.getSite(), _ -> new HashMap<>())
          .merge(status.getNode(), status, BinaryOperator.maxBy(BY_PROGRESS));
    }
  }

  /** Keeps the highest report that another coordinator has passed on. */
  void recordPeerReport(CopyStatus report) {
    reportsBySite
        .computeIfAbsent(report.getSite(), _ -> new HashMap<>())
        .merge(PEER_KEY, report, BinaryOperator.maxBy(BY_PROGRESS));
  }

  List<CopyStatus> listHighestReports(Predicate<String> isSiteSelected) {
    return reportsBySite.keySet().stream()
        .filter(isSiteSelected)
        .map(site -> Collections.max(requireNonNull(reportsBySite.get(site)).values(), BY_PROGRESS))
        .map(status ->
            CopyStatus.newBuilder()
                .setSite(status.getSite())
                .setEpoch(status.getEpoch())
                .setCommitted(status.getCommitted())
                .build())
        .toList();
  }

  /** Returns the highest position that a node of {@code site} has reported since an epoch. */
  SitePosition findHighestPosition(String site, long minEpoch) {
    return reportsBySite.getOrDefault(site, Map.of()).values().stream()
        .filter(status -> status.getEpoch() >= minEpoch)
        .map(status -> Positions.decode(status.getCommitted()))
        .reduce(SitePosition.ORIGIN, SitePosition::max);
  }
}
