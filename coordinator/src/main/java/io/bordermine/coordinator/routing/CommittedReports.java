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
 * The highest committed position of each history of each site. They outlast a restart of its nodes,
 * after which only a coordinator or an aggregator may know of those writes.
 */
final class CommittedReports {
  private final Map<String, NavigableMap<Long, CopyStatus>> reportsBySite = new HashMap<>();

  /** Records a heartbeat, or a report from an aggregator or another coordinator. */
  void recordStatus(CopyStatus status) {
    if (!status.hasCommitted()) {
      return;
    }
    var reports = reportsBySite.computeIfAbsent(status.getSite(), _ -> new TreeMap<>());
    CopyStatus highest = reports.get(status.getHistoryId());
    if (highest == null) {
      // A restore has abandoned them. A site whose disks return to one reports it again.
      reports.headMap(status.getHistoryId()).clear();
    } else if (highest.getCommitted().getSequence() >= status.getCommitted().getSequence()) {
      return;
    }
    reports.put(
        status.getHistoryId(),
        CopyStatus.newBuilder()
            .setSite(status.getSite())
            .setHistoryId(status.getHistoryId())
            .setCommitted(status.getCommitted())
            .build());
  }

  /** Lists a site's later histories first, so that the receiver keeps the earlier ones. */
  List<CopyStatus> listHighestReports(Predicate<String> isSiteSelected) {
    return reportsBySite.keySet().stream()
        .filter(isSiteSelected)
        .flatMap(site -> getReports(site).descendingMap().values().stream())
        .toList();
  }

  /**
   * Returns the highest reported position in {@code historyId}. Without one, it is that of a later
   * history, whose restore the coordinators have lost with a disk.
   */
  SitePosition findHighestPosition(String site, long historyId) {
    var highest = getReports(site).ceilingEntry(historyId);
    return highest == null
        ? SitePosition.ORIGIN
        : Positions.decode(highest.getValue().getCommitted());
  }

  /** Returns whether {@code status} serves the highest reported position of its history. */
  boolean includesHighestCommit(CopyStatus status) {
    return status.hasCommitted()
        && status.getCommitted().getSequence()
            >= findHighestPosition(status.getSite(), status.getHistoryId()).sequence();
  }

  long findHighestHistoryId(String site) {
    return getReports(site).isEmpty() ? 0 : getReports(site).lastKey();
  }

  private NavigableMap<Long, CopyStatus> getReports(String site) {
    return reportsBySite.getOrDefault(site, Collections.emptyNavigableMap());
  }
}
