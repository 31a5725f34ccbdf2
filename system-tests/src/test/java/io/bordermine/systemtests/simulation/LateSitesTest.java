package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Sites that miss the deadline of a step, and then arrive one by one. */
class LateSitesTest extends SimulatedClusterTest {
  private static final String COMPUTATIONS = "bordermine.absent.bound.computations";
  private static final int LATE_SITE_COUNT = 33;

  /** Each computation holds several arrays as long as the plan. */
  @Test
  void arrivalsDuringAComputationOfBoundsStartNoOther() {
    startCluster(2 * LATE_SITE_COUNT);
    insertAtEverySite("20x tea jam / 10x rye");
    client.queryCounts("20%");
    runSeconds(5);
    SimulatedCluster.Coordinator leader = cluster.getLeader();
    leader.machine.setMaxWorkerDelay(Duration.ofMillis(40));
    long initialCount = cluster.sumCounter(COMPUTATIONS);
    for (int index = 0; index < LATE_SITE_COUNT; index++) {
      Duration delay = Duration.ofMillis(6000 + 60L * index);
      cluster
          .sites
          .get(index)
          .nodes()
          .forEach(
              node -> cluster.simulation.getNetwork().delayMessages(node.machine.getHost(), delay));
    }
    client.insertBatch(LATE_SITE_COUNT, "6000x oil");
    assertEquals(6000, client.queryCounts("20%").get("oil"));
    runSeconds(15);

    long count = cluster.sumCounter(COMPUTATIONS) - initialCount;
    assertTrue(count >= 1 && count <= LATE_SITE_COUNT / 4, count + " computations");
  }
}
