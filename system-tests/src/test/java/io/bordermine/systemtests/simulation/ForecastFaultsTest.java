package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.node.NodeTuning;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.workload.history.CheckReport;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nightly expiries, whose counts the sites send ahead, under random faults. */
class ForecastFaultsTest {
  private static final int NIGHT_COUNT = 8;
  private static final int MIN_WINDOW_BASKETS = 200;

  @Test
  void everyPromiseHoldsWhenRefreshesUseForecasts() {
    List<Double> counts = SeededRuns.runSeeds(20, ForecastFaultsTest::runNights);
    double appliedCount = counts.stream().mapToDouble(Double::doubleValue).sum();
    System.out.printf("%d seeds: %.0f applied forecasts%n", counts.size(), appliedCount);
    assertTrue(appliedCount >= counts.size());
  }

  @Test
  void newLeaderAppliesTheForecastsOfItsPredecessor() {
    SeededRuns.runSeeds(8, ForecastFaultsTest::runFailover);
  }

  @Test
  void restartedSitesAreAskedForTheirForecastsAgain() {
    SeededRuns.runSeeds(3, seed -> runExpiryAfter(seed, 3, ForecastFaultsTest::restartSites));
  }

  @Test
  void newLeaderAsksTheSitesThatRestartedBeforeItsTerm() {
    SeededRuns.runSeeds(
        3,
        seed ->
            runExpiryAfter(
                seed,
                3,
                cluster -> {
                  cluster.coordinators.forEach(coordinator -> coordinator.machine.crash());
                  restartSites(cluster);
                  cluster.coordinators.forEach(
                      coordinator -> cluster.startIfStopped(coordinator.machine));
                  cluster.simulation.runFor(Duration.ofSeconds(30));
                }));
  }

  private static void restartSites(SimulatedCluster cluster) {
    for (SimulatedCluster.Site site : cluster.sites) {
      site.nodes().forEach(node -> node.machine.crash());
      site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));
  }

  /** Only large plans get forecasts, and only for dates with more than a few small batches. */
  private static Shape drawShape(SplittableRandom random) {
    return Stream.generate(() -> Shape.drawRandom(random, 3, 100_000))
        .filter(drawn ->
            drawn.tuning().border().smallBatchBaskets() == 1
                && drawn.tuning().engine().tuning().largePlanSize() <= 8)
        .findFirst()
        .orElseThrow();
  }

  /** Refreshes make the cleaner move the forecasts. */
  private static CheckReport.Totals runFailover(long seed) {
    return runExpiryAfter(
        seed,
        100,
        cluster -> {
          long forecastCount = countForecasts(cluster);
          cluster.getLeader().machine.losePower();
          cluster.simulation.runFor(Duration.ofSeconds(10));
          assertEquals(forecastCount, countForecasts(cluster));
        });
  }

  /** A site declines a forecast while its oldest day exceeds a twentieth of its window. */
  private static void fillWindow(
      SimulatedCluster cluster, RecordingClient client, SimulatedCluster.Site site) {
    long basketCount =
        client.history.writes.stream()
            .filter(write -> write.site().equals(site.id()))
            .mapToLong(write -> write.basketCount())
            .sum();
    if (basketCount < MIN_WINDOW_BASKETS) {
      client.insertBatch(
          cluster.sites.indexOf(site), (MIN_WINDOW_BASKETS - basketCount) + "x item-0");
      client.queryCounts("0.05");
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private static long countForecasts(SimulatedCluster cluster) {
    return cluster.sumCounter("bordermine.cross.site.replies", "task", "forecast");
  }

  /** Checks that an expiry after {@code fault} uses every site's forecast. */
  private static CheckReport.Totals runExpiryAfter(
      long seed, int batchCount, Consumer<SimulatedCluster> fault) {
    Shape drawn = drawShape(new SplittableRandom(~seed));
    NodeTuning tuning =
        new NodeTuning(
            EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)
                .withTuning(SimulatedTuning.createEngineTuning(8, 512)),
            drawn.tuning().log(),
            drawn.tuning().border(),
            1 << 24);
    var cluster = new SimulatedCluster(seed, new Shape(3, 0, 3, null, tuning));
    Counter applied = cluster.meters.counter("applied.forecasts");
    cluster.simulation.getNetwork().addTap(new ForecastCounter(applied));
    var client = new RecordingClient(cluster);
    var workload = new RandomWorkload(cluster, client, false);
    workload.loadWindows(cluster.sites);
    cluster.sites.forEach(site -> workload.loadOldDates(site, NIGHT_COUNT));
    client.queryCounts("0.05");
    for (int batch = 0; batch < batchCount; batch++) {
      client.insertBatch(batch % 3, "item-0");
      client.queryCounts("0.05");
      cluster.simulation.runFor(Duration.ofMillis(500));
    }
    cluster.sites.forEach(site -> fillWindow(cluster, client, site));
    fault.accept(cluster);
    cluster.sites.forEach(workload::expireOldestDate);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    client.queryCounts("0.05");
    assertTrue(applied.count() >= 3, applied.count() + " applied forecasts");
    return client.checkHistory();
  }

  /** Returns the number of applied forecasts. */
  private static double runNights(long seed) {
    var random = new SplittableRandom(~seed);
    var cluster = new SimulatedCluster(seed, drawShape(random));
    Counter applied = cluster.meters.counter("applied.forecasts");
    cluster.simulation.getNetwork().addTap(new ForecastCounter(applied));
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    var workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    workload.loadWindows(cluster.sites);
    cluster.sites.forEach(site -> workload.loadOldDates(site, NIGHT_COUNT));
    client.queryCounts("0.05");
    for (int night = 0; night < NIGHT_COUNT; night++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      workload.insertBatch();
      faults.injectFault();
      cluster.sites.forEach(workload::expireOldestDate);
      for (int step = 0; step < 3; step++) {
        workload.sendQuery();
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(300)));
      }
      faults.injectFault();
      workload.sendQuery();
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(15_000)));
      faults.healAll();
    }
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts("0.05");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return applied.count();
  }
}
