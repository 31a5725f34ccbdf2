package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tier that drops a site's vector may borrow the same vector from the tier that it came from. */
class BorrowedVectorTest {
  private static final PlanScope DATES =
      new PlanScope(SimulatedHistory.START_DATE.minusDays(3), LocalDate.MAX, null, List.of());

  @Test
  void boundsHoldWhileASiteWithReclaimedHistoryCountsAgain() {
    List<Boolean> reclaimed = SeededRuns.runSeeds(20, BorrowedVectorTest::runSeed);
    assertTrue(reclaimed.contains(true));
  }

  /** Returns whether a tier had to count the site again. */
  private static boolean runSeed(long seed) {
    var cluster = new SimulatedCluster(seed, Shape.createFlat(3));
    var client = new RecordingClient(cluster);
    var random = cluster.simulation.getRandom();
    var network = cluster.simulation.getNetwork();
    Site absent = cluster.sites.getFirst();
    client.insertBatch(0, "500x tea");
    List<String> expiredIds =
        IntStream.range(0, 40)
            .mapToObj(_ ->
                client.insertBatch(
                    0, random.longs(100).mapToObj(item -> List.of("tea", "item" + item)).toList()))
            .toList();
    client.insertBatch(1, "500x tea");
    client.insertBatch(2, "500x tea");
    sendQuery(cluster, client, Set.of());
    cluster.simulation.runFor(Duration.ofSeconds(5));

    String leader = cluster.getLeader().machine.getHost();
    absent.nodes().forEach(node -> network.cutLink(node.machine.getHost(), leader));
    expiredIds.forEach(batchId -> client.expireBatch(0, batchId));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.insertBatch(1, "4000x jam");
    // Only the tier of two sites is refreshed from now on, and it grows without the absent site.
    for (int step = 0; step < 80; step++) {
      if (step == 40) {
        network.clearFaults();
        absent.nodes().forEach(node -> node.machine.crash());
        absent.nodes().forEach(node -> cluster.startIfStopped(node.machine));
        absent.nodes().forEach(node -> node.machine.setMaxWorkerDelay(Duration.ofSeconds(3)));
      }
      client.insertBatch(1, "tea");
      sendQuery(cluster, client, Set.of("site-000", "site-001"));
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
    }
    client.checkHistory();
    return cluster
        .meters
        .find("bordermine.cross.site.refusals")
        .tag("reason", "history_reclaimed")
        .counters()
        .stream()
        .anyMatch(counter -> counter.count() > 0);
  }

  private static void sendQuery(
      SimulatedCluster cluster, RecordingClient client, Set<String> sites) {
    client.sendQuery(
        cluster.getLeader().getEngine(),
        new QueryEngine.Query(
            Threshold.parseSupport("0.3"),
            AllowLag.SLOW,
            Duration.ofSeconds(1),
            false,
            true,
            new QueryEngine.Scope(sites, DATES, false),
            QueryEngine.Restriction.NONE));
  }
}
