package io.bordermine.coordinator.routing;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The highest committed positions of each site. They outlast a restart of its nodes, after which
 * only a coordinator may know of those writes.
 */
final class CommittedReports {
  /**
   * Each site's reports by epoch, with decreasing sequences. A site that has lost its disks may
   * continue in a lower epoch, so a higher epoch alone replaces no report.
   */
  private final Map<String, NavigableMap<Long, CopyStatus>> reportsBySite = new HashMap<>();

  /** Records a heartbeat, or a report from an aggregator or another coordinator. */
  void recordStatus(CopyStatus status) {
    if (!status.hasCommitted()) {
      return;
    }
    var reports = reportsBySite.computeIfAbsent(status.getSite(), _ -> new TreeMap<>());
    long sequence = status.getCommitted().getSequence();
    var highest = reports.ceilingEntry(status.getEpoch());
    if (highest != null && highest.getValue().getCommitted().getSequence() >= sequence) {
      return;
    }
    reports
        .headMap(status.getEpoch())
        .values()
        .removeIf(report -> report.getCommitted().getSequence() <= sequence);
    reports.put(
        status.getEpoch(),
        CopyStatus.newBuilder()
            .setSite(status.getSite())
            .setEpoch(status.getEpoch())
            .setCommitted(status.getCommitted())
            .build());
  }

  List<CopyStatus> listHighestReports(Predicate<String> isSiteSelected) {
    return reportsBySite.keySet().stream()
        .filter(isSiteSelected)
        .flatMap(site -> getReports(site).values().stream())
        .toList();
  }

  /** Returns the highest position that a node of {@code site} has reported since an epoch. */
  SitePosition findHighestPosition(String site, long minEpoch) {
    var highest = getReports(site).ceilingEntry(minEpoch);
    return highest == null
        ? SitePosition.ORIGIN
        : Positions.decode(highest.getValue().getCommitted());
  }

  long findHighestEpoch(String site) {
    return getReports(site).isEmpty() ? 0 : getReports(site).lastKey();
  }

  private NavigableMap<Long, CopyStatus> getReports(String site) {
    return reportsBySite.getOrDefault(site, Collections.emptyNavigableMap());
  }
}
