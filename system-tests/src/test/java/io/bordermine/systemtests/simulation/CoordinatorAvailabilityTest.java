package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One absent site or one partitioned aggregator does not end all answers. */
class CoordinatorAvailabilityTest extends SimulatedClusterTest {
  @Test
  void copiesLeaveAnAggregatorThatIsCutOffFromTheCoordinator() {
    startCluster(SimulatedCluster.Shape.createFlat(4).withAggregators(2));
    insertAtEverySite("tea");
    cluster.simulation.getNetwork().isolateHost("aggregator-1");
    runSeconds(60);
    cluster.simulation.getNetwork().clearFaults();
    cluster.simulation.getNetwork().cutLink("aggregator-0", "coordinator-0");
    runSeconds(30);
    assertEquals(Map.of("tea", 4L), client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstStartDoesNotWaitForAnAbsentSite(boolean coordinatorRestarts) {
    startCluster(3);
    List<SimulatedNode> machines = new ArrayList<>(List.of(cluster.getLeader().machine));
    cluster.sites.forEach(site -> site.nodes().forEach(copy -> machines.add(copy.machine)));
    machines.forEach(SimulatedNode::losePower);
    machines.forEach(machine -> machine.getDisk().wipe());
    runSeconds(10);
    if (coordinatorRestarts) {
      cluster.startIfStopped(machines.getFirst());
      runSeconds(1);
      machines.getFirst().crash();
    }
    machines.subList(0, machines.size() - 2).forEach(cluster::startIfStopped);
    runSeconds(10);
    assertEquals(Optional.empty(), cluster.getLeader().getEngine().findProblem());
  }

  @Test
  void coordinatorThatCannotProveItsDiskWaitsUntilTheCutIsConfirmed() {
    startCluster(3);
    cluster.sites.getLast().nodes().forEach(copy -> copy.machine.crash());
    SimulatedNode coordinator = cluster.getLeader().machine;
    coordinator.losePower();
    coordinator.getDisk().wipe();
    cluster.startIfStopped(coordinator);
    runSeconds(10);
    String failure =
        assertThrows(BordermineException.class, () -> client.queryCounts("0.1")).toString();
    assertTrue(failure.contains("site-002") && failure.contains("cluster confirm-cut"), failure);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().confirmCut(false, Set.of("site-002")),
        SimulatedCluster.TIMEOUT);
    runSeconds(1);
    assertEquals(Optional.empty(), cluster.getLeader().getEngine().findProblem());
  }
}
