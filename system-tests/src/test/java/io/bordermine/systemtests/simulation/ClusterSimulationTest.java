package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.workload.history.CheckReport;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Runs the seeded scenarios. The properties {@code firstSeed} and {@code seedCount} select them.
 */
class ClusterSimulationTest {
  @Test
  void everyPromiseHoldsUnderRandomFaults() {
    runSeeds(false, ClusterScenario::runQueries);
  }

  @Test
  void everyPromiseHoldsThroughRetirementsReplacementsAndARestore() {
    runSeeds(true, ClusterScenario::runAdministration);
  }

  @Test
  void watchesReachTheOraclesSetUnderRandomFaults() {
    AtomicLong summaryCount = new AtomicLong();
    runSeeds(
        false,
        scenario -> {
          CheckReport.Totals totals = scenario.runWatches();
          summaryCount.addAndGet(scenario.countDriftSummaries());
          return totals;
        });
    System.out.printf("%d drift summaries%n", summaryCount.get());
    assertTrue(summaryCount.get() > 0);
  }

  private static void runSeeds(
      boolean spares, Function<ClusterScenario, CheckReport.Totals> runner) {
    List<CheckReport.Totals> totals =
        SeededRuns.runSeeds(200, seed -> runner.apply(new ClusterScenario(seed, spares)));
    int seedCount = totals.size();
    long exactCount = totals.stream().mapToLong(CheckReport.Totals::exactAnswers).sum();
    System.out.printf(
        "%d seeds: checked %d exact and %d approximate answers%n",
        seedCount,
        exactCount,
        totals.stream().mapToLong(CheckReport.Totals::approximateAnswers).sum());
    assertTrue(exactCount >= seedCount);
  }

  @Test
  void equalSeedsGiveEqualRuns() {
    for (long seed = 0; seed < 5; seed++) {
      ClusterScenario first = new ClusterScenario(seed, false);
      ClusterScenario second = new ClusterScenario(seed, false);
      assertEquals(first.runQueries(), second.runQueries());
      assertEquals(first.getEventCount(), second.getEventCount());
    }
  }
}
