package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nightly expiries, whose counts the sites send ahead, under random faults. */
class ForecastFaultsTest {
  private static final int NIGHT_COUNT = 8;

  @Test
  void everyPromiseHoldsWhenRefreshesUseForecasts() {
    List<Double> counts = SeededRuns.runSeeds(20, ForecastFaultsTest::runNights);
    double appliedCount = counts.stream().mapToDouble(Double::doubleValue).sum();
    System.out.printf("%d seeds: %.0f applied forecasts%n", counts.size(), appliedCount);
    assertTrue(appliedCount >= counts.size());
  }

  /** Returns the number of applied forecasts. */
  private static double runNights(long seed) {
    var random = new SplittableRandom(~seed);
    // Only large plans get forecasts, and only for dates with more than a few small batches.
    Shape shape =
        Stream.generate(() -> Shape.drawRandom(random, 3, 100_000))
            .filter(drawn ->
                drawn.tuning().border().smallBatchBaskets() == 1
                    && drawn.tuning().engine().tuning().largePlanSize() <= 8)
            .findFirst()
            .orElseThrow();
    var cluster = new SimulatedCluster(seed, shape);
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
