package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site serves again once its dead spare has been removed. */
class RemovedSpareTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, Shape.createFlat(2), true);
  private final RecordingClient client = new RecordingClient(cluster);
  private final SimulatedCluster.Site site = cluster.sites.getFirst();

  @BeforeEach
  void stopSpare() {
    client.insertBatch(0, "tea");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    site.nodes().getLast().machine.losePower();
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void removalEndsTheInquiryAfterAReboot(int rebootedCopyCount) {
    List<SimulatedNode> machines =
        List.of(cluster.getLeader().machine, site.primary().machine, site.replica().machine)
            .subList(0, 1 + rebootedCopyCount);
    machines.forEach(SimulatedNode::losePower);
    machines.forEach(cluster::startIfStopped);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    removeSpare();
    assertServing();
  }

  @Test
  void siteIsAddedAgainWithoutItsRemovedSpare() {
    SiteNodes nodes = SiteNodes.fromRecord(removeSpare().sites().getFirst());
    runCommand(service -> service.retireSite(site.id()));
    for (SimulatedNode machine : List.of(site.primary().machine, site.replica().machine)) {
      machine.crash();
      cluster.startIfStopped(machine);
    }
    runCommand(service -> service.addSite(nodes));
    assertServing();
  }

  @Test
  void copyThatMissedTheRemovalDoesNotKeepTheInquiryOpen() {
    SimulatedNode leader = cluster.getLeader().machine;
    cluster.simulation.getNetwork().cutLink(leader.getHost(), site.replica().machine.getHost());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    removeSpare();
    // A single coordinator would add a listed spare again.
    ClusterConfiguration configuration = cluster.getConfiguration();
    List<SiteConfiguration> sites = new ArrayList<>(configuration.sites());
    sites.set(
        0,
        SiteConfiguration.fromProcessIds(
            site.id(), sites.getFirst().getProcessIds().subList(0, 2), null));
    cluster.configurationsByHost.put(
        leader.getHost(), configuration.withTopology(configuration.processes(), sites));
    List<SimulatedNode> machines = List.of(leader, site.primary().machine);
    machines.forEach(SimulatedNode::losePower);
    cluster.simulation.getNetwork().clearFaults();
    cluster.startIfStopped(leader);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.startIfStopped(site.primary().machine);
    cluster.simulation.runFor(Duration.ofSeconds(60));
    boolean acceptsWrites = site.primary().getIngestion().getLog().isReplicating();
    site.replica().machine.crash();
    cluster.startIfStopped(site.replica().machine);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertServing();
    expectFailure("C52", () -> assertTrue(acceptsWrites));
  }

  private MembershipService.Snapshot removeSpare() {
    return runCommand(service -> service.replaceNode(site.id(), site.id() + "-spare", null));
  }

  private MembershipService.Snapshot runCommand(
      Function<MembershipService, CompletableFuture<MembershipService.Snapshot>> command) {
    MembershipService.Snapshot snapshot =
        cluster.simulation.waitFor(command.apply(cluster.getLeader().getMembership()), TIMEOUT);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return snapshot;
  }

  private void assertServing() {
    client.insertBatch(0, "tea");
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }
}
