package io.bordermine.node;

import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.protocol.Uplink;
import io.bordermine.runtime.Address;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** The configuration and the shared resources of one process. */
public record NodeContext(
    ClusterConfiguration cluster,
    String processId,
    Platform platform,
    NodeTuning tuning,
    MeterRegistry metrics) {
  Uplink.Parents getCoordinatorParents() {
    return new Uplink.Parents(listUplinkAddresses(Role.COORDINATOR), true);
  }

  List<Address> listUplinkAddresses(Role role) {
    return cluster.listProcesses(role).stream()
        .map(peer -> new Address(peer.getHost(), peer.nodePort(), Uplink.SERVICE))
        .toList();
  }
}
