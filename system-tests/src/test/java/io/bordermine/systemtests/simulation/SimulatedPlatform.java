package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.RaftModel;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.Platform;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One simulated process, whose components share its event loop and its disk. */
record SimulatedPlatform(SimulatedNode machine, NodeRuntime runtime, @Nullable RaftModel raft)
    implements Platform {
  @Override
  public NodeRuntime createRuntime(String component) {
    return runtime;
  }

  @Override
  public NodeRuntime createSiteRuntime(SiteConfiguration site) {
    return runtime;
  }

  @Override
  public Optional<Disk> openSharedMemory(String processId) {
    return Optional.of(machine.mountSharedMemory());
  }

  @Override
  public Optional<Disk> openSiteMemory(SiteConfiguration site) {
    return Optional.of(machine.mountSharedMemory());
  }

  @Override
  public CoordinatorStore openReplicatedStore(
      NodeRuntime runtime, String id, List<NodeEndpoint> peers, List<SiteNodes> initialSites)
      throws IOException {
    return requireNonNull(raft).openStore(machine, runtime, peers, initialSites);
  }

  @Override
  public long getMachineId() {
    return machine.getMachineId();
  }

  @Override
  public long getMemberId(SiteConfiguration site) {
    return computeMemberId(machine);
  }

  static long computeMemberId(SimulatedNode machine) {
    return machine.getMachineId() << Integer.SIZE
        | Integer.toUnsignedLong(machine.getHost().hashCode());
  }
}
