package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.SitePair;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.core.Cut;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Distinguishes a new cluster from one whose coordinators have lost their disks. A first
 * publication needs most founding sites to have served. None can have happened if most of them had
 * empty disks until the current leadership gave them their assignments. Sites that were added later
 * are no evidence: they also have empty disks in an old cluster.
 */
final class FirstStart {
  private FirstStart() {}

  /**
   * Returns whether {@code reports} show that no leadership before {@code leadershipId} published.
   */
  static boolean isProven(
      ClusterState state, Set<String> foundingSites, long leadershipId, List<CopyStatus> reports) {
    Map<String, List<CopyStatus>> reportsBySite =
        reports.stream().collect(Collectors.groupingBy(CopyStatus::getSite));
    Cut published = state.getPublishedCut();
    int newSiteCount = 0;
    for (SiteRecord site : state.getSites()) {
      SitePair pair = site.getPair();
      List<CopyStatus> copies = reportsBySite.getOrDefault(pair.getSite(), List.of());
      List<String> newNodes =
          copies.stream()
              .filter(copy -> copy.getFirstLeadershipId() == leadershipId)
              .map(CopyStatus::getNode)
              .toList();
      if (newNodes.contains(pair.getPrimary().getId())
          && newNodes.contains(pair.getReplica().getId())) {
        newSiteCount += foundingSites.contains(pair.getSite()) ? 1 : 0;
      } else if (published.getPosition(pair.getSite()).sequence() > 0
          || copies.stream().anyMatch(copy -> copy.getLoggedSequence() > 0)) {
        return false;
      }
    }
    return 2 * newSiteCount > foundingSites.size();
  }
}
