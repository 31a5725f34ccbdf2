package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Every disk and memory that held a confirmed change is lost, so no node can know of it. */
class UnwitnessedLossTest {
  @Test
  void writeSurvivesTheRebootOfBothCopiesWithOldDisks() {
    var cluster = new SimulatedCluster(1, Shape.createFlat(1));
    var client = new RecordingClient(cluster);
    client.insertBatch(0, "milk");
    SimulatedNode coordinator = cluster.getLeader().machine;
    coordinator.crash();
    List<SimulatedNode> copies =
        cluster.sites.getFirst().nodes().stream().map(node -> node.machine).toList();
    revertDisksAfter(cluster, copies, () -> client.insertBatch(0, "tea"));
    cluster.startIfStopped(coordinator);
    cluster.waitUntilHealthy();
    Map<String, Long> counts = client.queryCounts("0.1");
    expectFailure("L12", () -> assertEquals(Map.of("milk", 1L, "tea", 1L), counts));
  }

  @Test
  void retirementThatNoSiteCanStoreIsNotConfirmed() {
    var cluster = new SimulatedCluster(1, Shape.createFlat(2).withThreeCoordinators());
    var client = new RecordingClient(cluster);
    client.insertBatch(0, "milk");
    client.insertBatch(1, "tea");
    client.queryCounts("0.1");
    SimulatedCluster.Coordinator leader = cluster.getLeader();
    List<SimulatedNode> followers =
        cluster.coordinators.stream()
            .map(coordinator -> coordinator.machine)
            .filter(machine -> !machine.equals(leader.machine))
            .toList();
    followers.getFirst().crash();
    List<SimulatedNode> copies =
        cluster.sites.stream()
            .flatMap(site -> site.nodes().stream())
            .map(node -> node.machine)
            .toList();
    copies.forEach(SimulatedNode::crash);
    revertDisksAfter(
        cluster,
        List.of(leader.machine, followers.getLast()),
        () ->
            assertThrows(
                CompletionException.class,
                () ->
                    cluster.simulation.waitFor(
                        leader.getMembership().retireSite(cluster.sites.getLast().id()),
                        SimulatedCluster.TIMEOUT)));
    cluster.startIfStopped(followers.getFirst());
    copies.forEach(cluster::startIfStopped);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.waitUntilHealthy();
    Set<String> itemsets = client.queryCounts("0.1").keySet();
    assertEquals(Set.of("milk", "tea"), itemsets);
  }

  /** Runs {@code change}, and reboots {@code machines} with their disks from before it. */
  static void revertDisksAfter(
      SimulatedCluster cluster, List<SimulatedNode> machines, Runnable change) {
    List<SimulatedDisk.Snapshot> oldDisks =
        machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    change.run();
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).losePower();
      machines.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    machines.forEach(cluster::startIfStopped);
  }
}
