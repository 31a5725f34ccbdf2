package io.bordermine.node;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.protocol.Uplink;
import io.micrometer.core.instrument.MeterRegistry;

/** The configuration and the shared resources of one process. */
public record NodeContext(
    ClusterConfiguration cluster,
    String processId,
    Platform platform,
    NodeTuning tuning,
    MeterRegistry metrics) {
  Uplink.Parents getCoordinatorParents() {
    return new Uplink.Parents(cluster.listUplinkAddresses(Role.COORDINATOR), true);
  }
}
