package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.Cut;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Distinguishes a new cluster from one whose coordinators have lost their disks. A first
 * publication needs most sites to have served. None can have happened if most sites had empty disks
 * until the current leadership gave them their assignments.
 */
final class FirstStart {
  private FirstStart() {}

  /**
   * Returns whether {@code reports} show that no leadership before {@code leadershipId} published.
   */
  static boolean isProven(ClusterState state, long leadershipId, List<CopyStatus> reports) {
    Map<String, List<CopyStatus>> reportsBySite =
        reports.stream().collect(Collectors.groupingBy(CopyStatus::getSite));
    int newSiteCount = 0;
    for (SiteRecord site : state.getSites()) {
      SiteAssignment assignment = site.getAssignment();
      List<CopyStatus> copies = reportsBySite.getOrDefault(assignment.getSite(), List.of());
      List<String> newNodes =
          copies.stream()
              .filter(copy -> copy.getFirstLeadershipId() == leadershipId)
              .map(CopyStatus::getNode)
              .toList();
      if (newNodes.contains(assignment.getPrimary().getId())
          && newNodes.contains(assignment.getReplica().getId())) {
        newSiteCount++;
      } else if (copies.stream().anyMatch(copy -> copy.getLoggedSequence() > 0)) {
        // The new sites may have been added to an existing cluster.
        return false;
      }
    }
    return 2 * newSiteCount > state.getSites().size()
        && Cut.EMPTY.includes(state.getPublishedCut());
  }
}
