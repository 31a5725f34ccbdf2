package io.bordermine.node;

import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What differs between a real and a simulated process. */
public interface Platform {
  /** Creates the runtime of a component of a coordinator or an aggregator. */
  NodeRuntime createRuntime(String component) throws IOException;

  NodeRuntime createSiteRuntime(SiteConfiguration site) throws IOException;

  /** Opens the files of {@code processId} that outlive its process but not a reboot, if any can. */
  default Optional<Disk> openSharedMemory(String processId) {
    return Optional.empty();
  }

  /** Opens such files for this process's copy of {@code site}. */
  Optional<Disk> openSiteMemory(SiteConfiguration site);

  /** Returns the id by which the other nodes of {@code site} know this process; never 0. */
  long getMemberId(SiteConfiguration site);

  /** Returns an id of this machine that survives a reboot; 0 if it has none. */
  long getMachineId();

  /** Opens the store of one of three coordinators. Ratis cannot run in the simulation. */
  CoordinatorStore openReplicatedStore(
      NodeRuntime runtime, String id, List<NodeEndpoint> peers, List<SiteNodes> initialSites)
      throws IOException;
}
