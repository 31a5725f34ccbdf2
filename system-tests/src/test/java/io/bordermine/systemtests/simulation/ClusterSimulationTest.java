package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.workload.history.CheckReport;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the seeded scenarios. The properties {@code firstSeed} and {@code seedCount} select them.
 */
class ClusterSimulationTest {
  @Test
  void everyPromiseHoldsUnderRandomFaults() {
    runSeeds(ClusterScenario::run);
  }

  @Test
  void watchesReachTheOraclesSetUnderRandomFaults() {
    AtomicLong summaryCount = new AtomicLong();
    runSeeds(scenario -> {
      CheckReport.Totals totals = scenario.runWatches();
      summaryCount.addAndGet(scenario.countDriftSummaries());
      return totals;
    });
    System.out.printf("%d drift summaries%n", summaryCount.get());
    assertTrue(summaryCount.get() > 0);
  }

  private static void runSeeds(Function<ClusterScenario, CheckReport.Totals> runner) {
    long firstSeed = Long.getLong("firstSeed", 0);
    long seedCount = Long.getLong("seedCount", 200);
    List<CheckReport.Totals> totals =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(seed -> runSeed(seed, runner))
            .toList();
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
      ClusterScenario first = new ClusterScenario(seed);
      ClusterScenario second = new ClusterScenario(seed);
      assertEquals(first.run(), second.run());
      assertEquals(first.getEventCount(), second.getEventCount());
    }
  }

  private static CheckReport.Totals runSeed(
      long seed, Function<ClusterScenario, CheckReport.Totals> runner) {
    try {
      return runner.apply(new ClusterScenario(seed));
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "repeat with: mvn test -pl system-tests -am -Dtest=ClusterSimulationTest -DseedCount=1 -DfirstSeed="
              + seed,
          e);
    }
  }
}
