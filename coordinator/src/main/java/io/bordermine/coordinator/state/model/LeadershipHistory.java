package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.state.wire.StateChange;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recent leaderships that a {@link ClusterState} descends from, and what they could not rule
 * out. The components are described at the fields of {@code StateChange}.
 */
public record LeadershipHistory(
    List<Long> ids,
    boolean awaitingEcho,
    List<String> echoSites,
    List<String> fencingSites,
    boolean possiblyIncomplete,
    long machineId,
    long uncertaintyVersion) {
  static final LeadershipHistory EMPTY =
      new LeadershipHistory(List.of(), false, List.of(), List.of(), false, 0, 0);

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
        nextIds,
        change.hasAwaitingEcho() ? change.getAwaitingEcho() : awaitingEcho,
        change.getEchoSitesCount() > 0 || change.hasAwaitingEcho()
            ? List.copyOf(change.getEchoSitesList())
            : echoSites,
        change.getFencingSitesCount() + change.getConfirmedSitesCount() > 0
            ? List.copyOf(change.getFencingSitesList())
            : fencingSites,
        change.hasPossiblyIncomplete() ? change.getPossiblyIncomplete() : possiblyIncomplete,
        change.hasMachineId() ? change.getMachineId() : machineId,
        Math.max(uncertaintyVersion, change.getUncertaintyVersion()));
  }

  StateChange.Builder toSnapshot() {
    return StateChange.newBuilder()
        .addAllLeadershipIds(ids)
        .setAwaitingEcho(awaitingEcho)
        .addAllEchoSites(echoSites)
        .addAllFencingSites(fencingSites)
        .setPossiblyIncomplete(possiblyIncomplete)
        .setMachineId(machineId)
        .setUncertaintyVersion(uncertaintyVersion);
  }
}
