package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Random membership changes and automatic replacements under random faults. The properties {@code
 * firstSeed} and {@code seedCount} select the runs.
 */
class MembershipFaultsTest {
  @Test
  void everyPromiseHoldsWhileTheMembershipChanges() {
    List<Long> epochCounts =
        SeededRuns.runSeeds(
            100,
            seed ->
                runScenario(
                    new SimulatedCluster(
                        seed, Shape.createFlat(2).withAggregators((int) (seed % 3)), true)));
    long epochCount = epochCounts.stream().mapToLong(Long::longValue).sum();
    System.out.printf("%d seeds: %d epochs%n", epochCounts.size(), epochCount);
    assertTrue(epochCount >= epochCounts.size());
  }

  private static long runScenario(SimulatedCluster cluster) {
    Site transientSite = cluster.createSite();
    RecordingClient client = new RecordingClient(cluster);
    client.history.startAbsence(transientSite);
    FaultInjector faults = new FaultInjector(cluster);
    faults.healAll();
    var administrator = new RandomAdministrator(cluster, client, faults);
    Simulation simulation = cluster.simulation;
    RandomGenerator random = simulation.getRandom();
    for (int step = 0; step < 150; step++) {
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
    return cluster.sites.stream().mapToLong(site -> site.getEpoch().getNumber()).sum();
  }
}
