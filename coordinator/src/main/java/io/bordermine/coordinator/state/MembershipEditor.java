package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import java.util.List;

/** Validates membership changes against {@code state} and turns them into log entries. */
record MembershipEditor(ClusterState state, long timeMillis) {
  StateChange.Builder createCluster(List<SiteNodes> sites) {
    if (state.isInitialized()) {
      return StateChange.newBuilder();
    }
    return createChange("create", "", "created the cluster with " + sites.size() + " sites")
        .addAllSites(sites.stream().map(site -> site.toRecord(getNextVersion())).toList());
  }

  private long getNextVersion() {
    return state.getMembership().version() + 1;
  }

  private StateChange.Builder createChange(String type, String site, String description) {
    return StateChange.newBuilder()
        .addEvents(
            MembershipEvent.newBuilder()
                .setVersion(getNextVersion())
                .setTimeMillis(timeMillis)
                .setType(type)
                .setSite(site)
                .setDescription(description));
  }
}
