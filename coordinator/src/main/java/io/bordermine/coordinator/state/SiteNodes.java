package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.List;

/** The nodes of one site when it joins. A spare holds no copy until it replaces another node. */
public record SiteNodes(
    String site, NodeEndpoint primary, NodeEndpoint replica, List<NodeEndpoint> spares) {
  SiteRecord toRecord(long joinedVersion) {
    return SiteRecord.newBuilder()
        .setAssignment(
            SiteAssignment.newBuilder().setSite(site).setPrimary(primary).setReplica(replica))
        .setJoinedVersion(joinedVersion)
        .addAllSpares(spares)
        .build();
  }
}
