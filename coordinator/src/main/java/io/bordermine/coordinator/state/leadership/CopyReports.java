package io.bordermine.coordinator.state.leadership;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The last heartbeats of the reachable copies. Not thread-safe. */
public final class CopyReports {
  private final Map<String, List<CopyStatus>> reportsBySite = new TreeMap<>();

  public CopyReports(List<CopyStatus> reports) {
    replaceAllReports(reports);
  }

  public void replaceAllReports(List<CopyStatus> reports) {
    reportsBySite.clear();
    reportsBySite.putAll(reports.stream().collect(Collectors.groupingBy(CopyStatus::getSite)));
  }

  public void replaceSiteReports(String site, List<CopyStatus> reports) {
    reportsBySite.put(site, reports);
  }

  public List<CopyStatus> listReports() {
    return reportsBySite.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Returns the sites that take writes, and whose two copies have a durable record that satisfies
   * {@code condition}.
   */
  Stream<String> streamReplicatingSites(Predicate<CopyStatus> condition) {
    return reportsBySite.entrySet().stream()
        .filter(entry ->
            includesPair(
                entry.getValue().stream()
                    .filter(condition.and(report -> report.getHealth() == CopyHealth.REPLICATING))
                    .toList()))
        .map(Map.Entry::getKey);
  }

  /** One report suffices, because the other copy's uplink may be down. */
  private static boolean includesPair(List<CopyStatus> reports) {
    return reports.stream()
        .anyMatch(report ->
            report.getPeerHasRecord()
                || reports.stream()
                    .anyMatch(other ->
                        other.getEpoch() == report.getEpoch()
                            && !other.getNode().equals(report.getNode())));
  }
}
