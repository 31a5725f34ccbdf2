package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Random membership changes and automatic replacements under random faults. The properties {@code
 * firstSeed} and {@code seedCount} select the runs.
 */
class MembershipFaultsTest {
  @Test
  void everyPromiseHoldsWhileTheMembershipChanges() {
    List<Long> moveCounts =
        SeededRuns.runSeeds(
            100,
            seed ->
                runScenario(
                    new SimulatedCluster(
                        seed, Shape.createFlat(2).withAggregators((int) (seed % 3)), true)));
    long moveCount = moveCounts.stream().mapToLong(Long::longValue).sum();
    System.out.printf("%d seeds: %d moved copies%n", moveCounts.size(), moveCount);
    assertTrue(moveCount >= moveCounts.size());
  }

  /** Returns how often a healthy site's copies were on other machines than before. */
  private static long runScenario(SimulatedCluster cluster) {
    Site transientSite = cluster.createSite();
    RecordingClient client = new RecordingClient(cluster);
    client.history.startAbsence(transientSite);
    FaultInjector faults = new FaultInjector(cluster);
    faults.healAll();
    var administrator = new RandomAdministrator(cluster, client, faults);
    Simulation simulation = cluster.simulation;
    RandomGenerator random = simulation.getRandom();
    Map<String, Set<Copy>> copiesBySite = new HashMap<>();
    long moveCount = 0;
    for (int step = 0; step < 150; step++) {
      for (Site healthy : cluster.sites.stream().filter(Site::isHealthy).toList()) {
        Set<Copy> copies = Set.copyOf(healthy.getCopies());
        Set<Copy> previous = copiesBySite.put(healthy.id(), copies);
        moveCount += previous == null || previous.equals(copies) ? 0 : 1;
      }
      administrator.acceptLostChanges();
      Site site = faults.chooseElement(cluster.sites);

      switch (random.nextInt(20)) {
        case 0, 1 -> faults.injectFault();
        case 2 -> faults.healAll();
        case 3, 4 -> faults.healOneMachine();
        case 5, 6 -> administrator.sendCommand();
        case 7, 8, 9, 10, 11 ->
            client.sendQuery(
                cluster.getLeader().getEngine(),
                Threshold.parseSupport("0.1"),
                faults.chooseElement(List.of(AllowLag.values())),
                Duration.ofSeconds(20));
        default -> {
          List<String> basket =
              random.ints(3, 0, 6).distinct().mapToObj(item -> "item-" + item).toList();
          var _ = client.sendWrite(site, client.createBatch(site, List.of(basket)), true);
        }
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(random.nextInt(10) == 0 ? 25_000 : 100)));
    }
    faults.healAll();
    simulation.runFor(Duration.ofSeconds(30));
    administrator.completeMembership();
    simulation.runFor(Duration.ofSeconds(30));
    for (int index = 0; index < cluster.sites.size(); index++) {
      client.insertBatch(index, "tea jam");
    }
    cluster.waitUntilHealthy();
    cluster.acceptLostChanges();
    client.queryCounts("0.1");
    client.checkHistory();
    return moveCount;
  }
}
