package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every clock advances by 20 days while both copies of a site reboot. */
class LeaderClockJumpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesExpireOnlyIfTheLeaderHasSeenNoJump(boolean leaderReboots) {
    var cluster = new SimulatedCluster(1, new Shape(1, 0, 1, 7, Shape.createFlat(1).tuning()));
    var client = new RecordingClient(cluster);
    client.insertBatch(0, "milk");
    cluster.simulation.runFor(Duration.ofSeconds(30));
    SimulatedCluster.Site site = cluster.sites.getFirst();
    site.nodes().forEach(node -> node.machine.losePower());
    if (leaderReboots) {
      cluster.getLeader().machine.losePower();
    }
    List<SimulatedNode> machines = List.copyOf(cluster.simulation.getNodes());
    machines.forEach(machine -> machine.setClockSkew(Duration.ofDays(20)));
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.startIfStopped(cluster.coordinators.getFirst().machine);
    cluster.simulation.runFor(Duration.ofMinutes(3));
    assertEquals(
        leaderReboots ? 2 : 1, site.primary().getIngestion().getLog().getState().loggedSequence());
  }
}
