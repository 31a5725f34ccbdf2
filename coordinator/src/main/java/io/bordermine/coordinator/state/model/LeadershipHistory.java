package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The recent leaderships that a {@link ClusterState} descends from. Sites echo the last one that
 * they have heard, which shows whether the coordinators have run from other disks.
 *
 * @param awaitingEcho whether the state is complete only if the sites' echoes say so
 */
public record LeadershipHistory(List<Long> ids, boolean awaitingEcho) {
  static final LeadershipHistory EMPTY = new LeadershipHistory(List.of(), false);

  /** The echo of an older leadership is taken for an unknown one, which is safe. */
  private static final int MAX_ID_COUNT = 256;

  LeadershipHistory applyChange(StateChange change) {
    List<Long> nextIds =
        change.getLeadershipIdsCount() == 0
            ? ids
            : Stream.concat(ids.stream(), change.getLeadershipIdsList().stream())
                .skip(Math.max(0, ids.size() + change.getLeadershipIdsCount() - MAX_ID_COUNT))
                .toList();
    return new LeadershipHistory(
        nextIds, change.hasAwaitingEcho() ? change.getAwaitingEcho() : awaitingEcho);
  }

  /**
   * Returns what {@code reports} show about a witnessed log. A leadership on other disks has
   * reached a copy of each site, or after {@code confirm-cut} of most sites. It is ruled out when
   * both copies of half the sites have not heard of it.
   */
  public LogProof evaluateEchoes(ClusterState state, List<CopyStatus> reports) {
    Map<String, Integer> copyCountsBySite = new HashMap<>();
    for (CopyStatus report : reports) {
      Optional<SiteAssignment> assignment =
          state.findSite(report.getSite()).map(SiteRecord::getAssignment);
      if (report.getLastLeadershipId() == 0 || assignment.isEmpty()) {
        continue;
      }
      if (!ids.contains(report.getLastLeadershipId())) {
        return LogProof.POSSIBLY_STALE;
      }
      if (report.getEpoch() == assignment.get().getEpoch()
          && List.of(assignment.get().getPrimary().getId(), assignment.get().getReplica().getId())
              .contains(report.getNode())) {
        copyCountsBySite.merge(report.getSite(), 1, Integer::sum);
      }
    }
    long siteCount = copyCountsBySite.values().stream().filter(count -> count == 2).count();
    return 2 * siteCount >= state.getSites().size() ? LogProof.COMPLETE : LogProof.WITNESSED;
  }
}
