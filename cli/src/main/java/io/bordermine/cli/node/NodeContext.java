package io.bordermine.cli.node;

import io.bordermine.cli.configuration.ClusterConfiguration;
import io.bordermine.cli.configuration.ProcessConfiguration;
import io.bordermine.cli.configuration.Role;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The configuration and the shared resources of one process. */
record NodeContext(
    ClusterConfiguration cluster,
    Path clusterFile,
    String processId,
    Path dataDirectory,
    ProcessExecutors executors,
    TcpNetwork network,
    MeterRegistry metrics) {
  NodeRuntime createRuntime(String subdirectory) throws IOException {
    return executors.createRuntime(network, new FileDisk(dataDirectory.resolve(subdirectory)));
  }

  List<Address> listAddresses(Role role, String service) {
    return cluster.listProcesses(role).stream()
        .map(peer -> new Address(peer.getHost(), peer.nodePort(), service))
        .toList();
  }

  NodeEndpoint createEndpoint(String id) {
    ProcessConfiguration process = cluster.getProcess(id);
    return NodeEndpoint.newBuilder()
        .setId(id)
        .setHost(process.getHost())
        .setNodePort(process.nodePort())
        .setUrl(process.url().toString())
        .build();
  }
}
