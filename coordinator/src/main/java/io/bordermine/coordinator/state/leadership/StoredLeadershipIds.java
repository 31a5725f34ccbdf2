package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.protocol.wire.CopyStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The leadership ids that the reachable copies have stored. The quorum of {@link #evaluateDisk}
 * intersects that of {@link #isFenced}, so two disks are never both taken for the current one.
 */
record StoredLeadershipIds(ClusterState state, List<CopyStatus> reports) {
  /**
   * Returns the members that the disk had when its proof began. A later retirement must not shrink
   * the quorum, and a site that is added again may echo an id from before any fence.
   */
  static List<String> listQuorumSites(ClusterState state) {
    List<String> sites = state.getLeaderships().echoSites();
    return sites.isEmpty() ? state.getMembership().getSites() : sites;
  }

  /** Returns what the echoes show about a witnessed log. */
  LogProof evaluateDisk() {
    List<Long> knownIds = state.getLeaderships().ids();
    if (reports.stream()
        .filter(report -> report.getLastLeadershipId() != 0)
        .filter(report -> state.findSite(report.getSite()).isPresent())
        .anyMatch(report -> !knownIds.contains(report.getLastLeadershipId()))) {
      return LogProof.POSSIBLY_STALE;
    }
    List<String> sites = listQuorumSites(state);
    return 2
                * countSites(
                    sites, 2, report -> report.getLastLeadershipId() != 0 && report.hasCommitted())
            >= sites.size()
        ? LogProof.COMPLETE
        : LogProof.WITNESSED;
  }

  /**
   * Returns whether so many sites have stored {@code leadershipId} that no other disk passes {@link
   * #evaluateDisk}. That disk may have the members from before the doubt, or the current ones.
   *
   * <p>A site counts once both copies have the id, because either may return with an old disk. One
   * serving copy of half the sites suffices if they and the log last saw a fenced leader on {@code
   * machineId}: no other machine has a valid witness then, and this process has replaced the local
   * one. Coordinators on three machines, whose {@code machineId} is 0, need the fence only after
   * losing two disks at once, and accept one copy of most sites.
   */
  boolean isFenced(long leadershipId, long machineId) {
    Predicate<CopyStatus> stored = report -> report.getLastLeadershipId() == leadershipId;
    Predicate<CopyStatus> storedOnSameMachine =
        stored
            .and(CopyStatus::hasCommitted)
            .and(report -> report.getCoordinatorMachineId() == machineId);
    boolean sameMachine =
        machineId != 0 && List.of(0L, machineId).contains(state.getLeaderships().machineId());
    Set<String> replicatingSites =
        new CopyReports(reports).streamReplicatingSites(stored).collect(Collectors.toSet());
    return Stream.of(state.getLeaderships().fencingSites(), state.getMembership().getSites())
        .allMatch(sites ->
            2 * sites.stream().filter(replicatingSites::contains).count() > sites.size()
                || (machineId == 0 && 2 * countSites(sites, 1, stored) > sites.size())
                || (sameMachine && 2 * countSites(sites, 1, storedOnSameMachine) >= sites.size()));
  }

  private long countSites(List<String> sites, int minCopyCount, Predicate<CopyStatus> condition) {
    Map<String, Long> copyCountsBySite =
        reports.stream()
            .filter(condition.and(StoredLeadershipIds::isAssignedCopy))
            .collect(Collectors.groupingBy(CopyStatus::getSite, Collectors.counting()));
    return sites.stream()
        .filter(site -> copyCountsBySite.getOrDefault(site, 0L) >= minCopyCount)
        .count();
  }

  /** A restarted copy that waits for its site's other members counts by its stored epoch. */
  private static boolean isAssignedCopy(CopyStatus report) {
    return report.hasCommitted()
        ? !report.getUnconfirmed()
        : report.hasWait()
            && SiteEpochs.listCopies(report.getSiteEpoch()).stream()
                .anyMatch(copy -> SiteEpochs.isFromMember(report, copy));
  }
}
