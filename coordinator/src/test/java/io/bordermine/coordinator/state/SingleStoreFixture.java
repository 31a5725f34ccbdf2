package io.bordermine.coordinator.state;

import io.bordermine.coordinator.ClusterStateStore.LeaderState;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.core.Cut;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The store of a single coordinator on a simulated machine. */
final class SingleStoreFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  final Simulation simulation;
  final SimulatedNode node;
  final List<SiteNodes> sites;
  final @Nullable SimulatedDisk memory;
  final FailingDisk.Faults faults = new FailingDisk.Faults();
  NodeRuntime runtime;
  CoordinatorStore store;
  StoreFixtures.RoleRecorder recorder;

  /** What the sites have last heard, and report after a restart. */
  long echoedLeadershipId;

  SingleStoreFixture(long seed, int siteCount) throws IOException {
    this(seed, siteCount, null);
  }

  SingleStoreFixture(long seed, int siteCount, @Nullable SimulatedDisk memory) throws IOException {
    this.memory = memory;
    simulation = new Simulation(seed);
    node = simulation.addNode("coordinator");
    sites = StoreFixtures.createSites(siteCount);
    restartStore();
  }

  final void restartStore() throws IOException {
    node.crash();
    NodeRuntime started = node.start();
    runtime =
        new NodeRuntime(
            started.loop(),
            started.network(),
            new FailingDisk(started.disk(), faults),
            started.diskExecutor(),
            started.workers(),
            started.backgroundWorkers(),
            started.parallelism(),
            started.random());
    store =
        CoordinatorStore.openSingle(
            runtime, "coordinator", sites, memory == null ? null : memory.mount());
    var created = new StoreFixtures.RoleRecorder(store);
    recorder = created;
    simulation.waitUntil(() -> created.findState().isPresent(), TIMEOUT);
    store.reportEvidence(StoreFixtures.createEchoes(sites.size(), echoedLeadershipId));
    simulation.runFor(Duration.ofSeconds(1));
    echoedLeadershipId = StoreFixtures.getLeadershipId(store);
    StoreFixtures.attachSites(store);
  }

  LeaderState getState() {
    return recorder.findState().orElseThrow();
  }

  <T> T waitFor(CompletableFuture<T> future) {
    return simulation.waitFor(future, TIMEOUT);
  }

  CompletableFuture<Void> startPublish(Cut cut) {
    return store.publish(getState().term(), getState().membership().version(), cut);
  }

  void publishCut(Cut cut) {
    waitFor(startPublish(cut));
  }
}
