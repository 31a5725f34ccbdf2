package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Failovers among tiers of overlapping site sets, which have grown apart while sites were off. A
 * follower derives the sums of one such tier from those of another.
 */
@Tag("slow")
class StandbyFaultsTest {
  private static final int STEP_COUNT = 100;

  @Test
  void everyPromiseHoldsWhenSiteSetsGrowApartBeforeFailovers() {
    SeededRuns.runSeeds(20, StandbyFaultsTest::runSeed);
  }

  @Test
  void followerSubtractsNoReportUnderThePlanOfAnotherTier() {
    var cluster = new SimulatedCluster(1, Shape.createFlat(8).withThreeCoordinators());
    var client = new RecordingClient(cluster);
    for (int site = 0; site < 8; site++) {
      client.insertBatch(site, site < 4 ? "100x tea" : "1000x tea");
    }
    client.queryCounts("0.3");
    querySites(cluster, client, 0, 1, 2);
    List<Site> absentSites = cluster.sites.subList(1, 3);
    absentSites.forEach(site -> site.nodes().forEach(node -> node.machine.crash()));
    // Only the tier of the first site set tracks this item.
    client.insertBatch(0, "300x jam");
    querySites(cluster, client, 0, 1, 2);
    querySites(cluster, client, 1, 2, 3);

    cluster.getLeader().machine.crash();
    absentSites.forEach(site -> site.nodes().forEach(node -> cluster.startIfStopped(node.machine)));
    cluster.waitUntilHealthy();
    cluster.simulation.runFor(Duration.ofSeconds(15));
    client.insertBatch(3, "200x jam");

    assertEquals(
        Map.of("tea", 300L, "jam", 200L), querySites(cluster, client, 1, 2, 3).getCounts());
    client.checkHistory();
  }

  private static AnswerStream querySites(
      SimulatedCluster cluster, RecordingClient client, int... siteIndexes) {
    AnswerStream stream =
        sendQuery(
            cluster,
            client,
            Threshold.parseSupport("0.3"),
            AllowLag.NONE,
            IntStream.of(siteIndexes).mapToObj(cluster.sites::get));
    cluster.simulation.runFor(Duration.ofSeconds(15));
    return stream;
  }

  private static AnswerStream sendQuery(
      SimulatedCluster cluster,
      RecordingClient client,
      Threshold threshold,
      AllowLag allowLag,
      Stream<Site> sites) {
    var scope =
        new QueryEngine.Scope(
            sites.map(Site::id).collect(Collectors.toSet()), PlanScope.ALL, false);
    return client.sendQuery(
        cluster.getLeader().getEngine(),
        new QueryEngine.Query(
            threshold,
            allowLag,
            Duration.ofSeconds(30),
            false,
            false,
            scope,
            QueryEngine.Restriction.NONE));
  }

  private static CheckReport.Totals runSeed(long seed) {
    var random = new SplittableRandom(~seed);
    var cluster =
        new SimulatedCluster(
            seed, Shape.drawRandom(random, random.nextInt(4, 8), 100_000).withThreeCoordinators());
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    client.queryCounts("0.25");
    for (int step = 0; step < STEP_COUNT; step++) {
      Site site = faults.chooseElement(cluster.sites);
      switch (random.nextInt(20)) {
        case 0, 1, 2 -> site.nodes().forEach(node -> node.machine.crash());
        case 3 -> site.nodes().forEach(node -> faults.healMachine(node.machine));
        case 4 -> faults.changeLeader();
        case 5 -> faults.injectFault();
        case 6 -> {
          cluster.coordinators.forEach(coordinator -> faults.healMachine(coordinator.machine));
          faults.healOneMachine();
        }
        case 7, 8, 9, 10 -> workload.insertBatch();
        case 11 -> workload.expireBatch();
        case 12, 13 -> workload.sendQuery();
        default ->
            sendQuery(
                cluster,
                client,
                workload.drawThreshold(),
                faults.chooseElement(List.of(AllowLag.values())),
                cluster.sites.stream().filter(_ -> random.nextInt(5) < 3));
      }
      if (step % 25 == 24) {
        faults.healAll();
      }
      cluster.simulation.runFor(
          Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 4000 : 200)));
    }
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts("0.05");
    workload.checkNoInternalErrors();
    return client.checkHistory();
  }
}
