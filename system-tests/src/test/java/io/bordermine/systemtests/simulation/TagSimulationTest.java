package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.workload.history.CheckReport;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the seeded scenarios with tagged baskets, and with weekdays and tags in their scopes. */
@Tag("slow")
class TagSimulationTest {
  @Test
  void everyPromiseHoldsUnderRandomFaults() {
    assertExactAnswers(
        SeededRuns.runSeeds(
            40,
            seed -> {
              var scenario = new ClusterScenario(seed, false);
              scenario.workload.enableTags();
              return seed % 4 == 0 ? scenario.runWatches() : scenario.runQueries();
            }));
  }

  @Test
  void answersConvergeDuringOutages() {
    assertExactAnswers(
        SeededRuns.runSeeds(
            12,
            seed -> {
              var scenario = new OutageScenario(seed);
              scenario.workload.enableTags();
              return scenario.runOutages();
            }));
  }

  private static void assertExactAnswers(List<CheckReport.Totals> totals) {
    assertTrue(totals.stream().mapToLong(CheckReport.Totals::exactAnswers).sum() >= totals.size());
  }
}
