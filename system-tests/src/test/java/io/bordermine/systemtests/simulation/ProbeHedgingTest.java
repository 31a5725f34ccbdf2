package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.workload.replay.Distribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A packet that is lost on one copy's connection does not delay a query by TCP's timeout. */
class ProbeHedgingTest extends SimulatedClusterTest {
  private static final int QUERY_COUNT = 200;

  @Test
  void distantSiteIsProbedAtBothCopies() {
    startCluster(4);
    setUplink(0, 120, 0.08);

    Distribution millis = measureWaits();

    // One connection loses a packet in 15% of the rounds, which then take over 320 ms.
    assertTrue(millis.p90() < 220, millis::toString);
  }

  @Test
  void nearerSiteIsProbedAgainSoonAfterItsRoundTrip() {
    startCluster(4);
    setUplink(0, 40, 0.08);

    Distribution millis = measureWaits();

    assertTrue(millis.p90() < 220, millis::toString);
  }

  @Test
  void eitherCopyReportsEachAcknowledgedWrite() {
    startCluster(4);
    setUplink(0, 120, 0.3);
    measureWaits();

    for (int count = 1; count <= 50; count++) {
      client.insertBatch(0, "tea");
      assertEquals(80 + count, client.queryCounts("20%").get("tea"));
    }
  }

  /** As many unanswered probes could also be in a queue, where repeats would do harm. */
  @Test
  void otherCopiesAreProbedSoonAfterManyMachinesLosePower() {
    startCluster(200);
    insertAtEverySite("3x tea");
    client.queryCounts("50%");
    cluster.sites.subList(0, 90).forEach(site -> site.primary().machine.losePower());
    long startNanos = cluster.simulation.getNanoTime();

    assertEquals(600, client.queryCounts("50%").get("tea"));
    Duration wait = Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    assertTrue(wait.compareTo(Duration.ofMillis(600)) < 0, "wait " + wait);
  }

  private void setUplink(int siteIndex, int roundTripMillis, double packetLossRate) {
    for (var node : cluster.sites.get(siteIndex).nodes()) {
      cluster
          .simulation
          .getNetwork()
          .setWideAreaPath(
              node.machine.getHost(),
              cluster.getLeader().machine.getHost(),
              Duration.ofMillis(roundTripMillis),
              packetLossRate);
    }
  }

  private Distribution measureWaits() {
    insertAtEverySite("20x tea / 10x rye");
    List<Long> waitNanos = new ArrayList<>();
    for (int index = 0; index < QUERY_COUNT; index++) {
      long startNanos = cluster.simulation.getNanoTime();
      client.queryCounts("20%");
      waitNanos.add(cluster.simulation.getNanoTime() - startNanos);
      cluster.simulation.runFor(Duration.ofMillis(400));
    }
    return Distribution.summarizeValues(waitNanos, nanos -> nanos / 1e6);
  }
}
