package io.bordermine.node;

import io.bordermine.coordinator.api.QueryApi;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.protocol.Uplink;
import io.bordermine.runtime.Address;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Objects;

/** The configuration and the shared resources of one process. */
public record NodeContext(
    ClusterConfiguration cluster,
    String processId,
    Platform platform,
    NodeTuning tuning,
    MeterRegistry metrics) {
  /** Returns the configured value, or 1 in a cluster without tokens. */
  int getMinDisclosedCount() {
    return cluster.caFile() == null
        ? 1
        : Objects.requireNonNullElse(
            cluster.settings().minDisclosedCount(), QueryApi.Limits.DEFAULT_MIN_DISCLOSED_COUNT);
  }

  Uplink.Parents getCoordinatorParents() {
    return new Uplink.Parents(listUplinkAddresses(Role.COORDINATOR), true);
  }

  List<Address> listUplinkAddresses(Role role) {
    return cluster.listProcesses(role).stream()
        .map(peer -> new Address(peer.getHost(), peer.nodePort(), Uplink.SERVICE))
        .toList();
  }
}
