package io.bordermine.node.process;

import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.coordinator.state.raft.RaftSettings;
import io.bordermine.node.Platform;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.PartialDirectory;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The threads, sockets and files of this process. Only a site process has a {@code memberId}. */
record SystemPlatform(
    String clusterId,
    Path dataDirectory,
    long memberId,
    ProcessExecutors executors,
    TcpNetwork network)
    implements Platform {
  @Override
  public NodeRuntime createRuntime(String component) throws IOException {
    return executors.createRuntime(network, new FileDisk(dataDirectory.resolve(component)));
  }

  @Override
  public NodeRuntime createSiteRuntime(SiteConfiguration site) throws IOException {
    Path directory = SiteConfiguration.resolveLogDirectory(dataDirectory, site.id());
    DirectoryIdentity.claimDirectory(directory, clusterId, List.of(site.id()));
    // A killed restore leaves baskets that no erasure or expiry would reach.
    PartialDirectory.deleteAbandonedDirectories(directory.toAbsolutePath().resolveSibling(""));
    Network siteNetwork =
        site.link() == null
            ? network
            : network.withLinkLimit(
                site.link(), address -> address.service().equals(Uplink.SERVICE));
    return executors.createRuntime(siteNetwork, new FileDisk(directory));
  }

  @Override
  public CoordinatorStore openReplicatedStore(
      NodeRuntime runtime, String id, List<NodeEndpoint> peers, List<SiteNodes> initialSites)
      throws IOException {
    return CoordinatorStore.openReplicated(
        runtime,
        new RaftSettings(id, peers, dataDirectory.resolve("raft")),
        initialSites,
        openSharedMemory(id).orElse(null));
  }

  @Override
  public Optional<Disk> openSharedMemory(String processId) {
    return SharedMemory.openDirectory(clusterId + "/" + processId);
  }

  /** The key has the directory, so that a copy of a cluster on this machine has its own files. */
  @Override
  public Optional<Disk> openSiteMemory(SiteConfiguration site) {
    Path directory = SiteConfiguration.resolveLogDirectory(dataDirectory, site.id());
    return SharedMemory.openDirectory(clusterId + "/" + directory.toAbsolutePath().normalize());
  }

  @Override
  public long getMachineId() {
    return MachineIdentity.readMachineId();
  }

  @Override
  public long getMemberId(SiteConfiguration site) {
    return memberId;
  }
}
