package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.workload.history.CheckReport;
import io.micrometer.core.instrument.Meter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs the seeded scenarios. The properties {@code firstSeed} and {@code seedCount} select them.
 */
@Tag("slow")
class ClusterSimulationTest {
  /** Fewer seeds, as in the repeat of one failure, need not reach every mechanism. */
  private static final int MIN_SEED_COUNT_FOR_COVERAGE = 50;

  /** For each counter, with its tag values, the number of seeds in which it was incremented. */
  private final Map<String, Integer> seedCountsByCounter = new ConcurrentSkipListMap<>();

  @Test
  void everyPromiseHoldsUnderRandomFaults() {
    runSeeds(
        200,
        seed -> {
          var scenario = new ClusterScenario(seed, false);
          return recordCoverage(scenario.runQueries(), scenario.cluster);
        },
        "tier.evictions",
        "request.errors result_too_large",
        "window.scan.preemptions",
        "cross.site.refusals too_many_candidates",
        "border.checkpoints restored");
  }

  /** A primary's clock turns wrong just as the coordinator's is corrected. */
  @Test
  void outdatedCoordinatorReadingMisdatesNoBatch() {
    HiddenFailureDetector.runScenario(() -> new ClusterScenario(2284, false).runQueries());
  }

  @Test
  void everyPromiseHoldsThroughRetirementsReplacementsAndARestore() {
    runSeeds(60, seed -> new ClusterScenario(seed, true).runAdministration());
  }

  /** The coordinator starts from a disk from before a retired site was added again. */
  @Test
  void lostAdditionIsNamedAndRepeated() {
    HiddenFailureDetector.runScenario(() -> new ClusterScenario(910, true).runAdministration());
  }

  @Test
  void watchesReachTheOraclesSetUnderRandomFaults() {
    runSeeds(
        200,
        seed -> {
          var scenario = new ClusterScenario(seed, false);
          return recordCoverage(scenario.runWatches(), scenario.cluster);
        },
        "drift.summaries",
        "proven.sets");
  }

  @Test
  void queriesCountsAndWatchesConvergeDuringOutages() {
    runSeeds(
        60,
        seed -> {
          var scenario = new OutageScenario(seed);
          return recordCoverage(scenario.runOutages(), scenario.cluster);
        },
        "border.checkpoints restored");
  }

  @Test
  void cutsAndSavedResultsSurviveOldDisksAndFormerHosts() {
    List<Integer> resultCounts =
        SeededRuns.runSeeds(120, seed -> new CoordinatorScenario(seed).runSteps());
    assertTrue(
        resultCounts.size() < MIN_SEED_COUNT_FOR_COVERAGE || Collections.max(resultCounts) > 10);
  }

  @Test
  void equalSeedsGiveEqualRuns() {
    for (long seed = 0; seed < 5; seed++) {
      ClusterScenario first = new ClusterScenario(seed, false);
      ClusterScenario second = new ClusterScenario(seed, false);
      assertEquals(first.runQueries(), second.runQueries());
      assertEquals(
          first.cluster.simulation.getEventCount(), second.cluster.simulation.getEventCount());
    }
  }

  private void runSeeds(
      int defaultSeedCount, LongFunction<CheckReport.Totals> scenario, String... expectedCounters) {
    List<CheckReport.Totals> totals = SeededRuns.runSeeds(defaultSeedCount, scenario);
    long exactCount = totals.stream().mapToLong(CheckReport.Totals::exactAnswers).sum();
    System.out.printf(
        "%d seeds: checked %d exact and %d approximate answers; seeds by counter: %s%n",
        totals.size(),
        exactCount,
        totals.stream().mapToLong(CheckReport.Totals::approximateAnswers).sum(),
        seedCountsByCounter);
    assertTrue(exactCount >= totals.size());
    for (String counter : expectedCounters) {
      assertTrue(
          totals.size() < MIN_SEED_COUNT_FOR_COVERAGE || seedCountsByCounter.containsKey(counter),
          "no seed reaches " + counter);
    }
  }

  private CheckReport.Totals recordCoverage(CheckReport.Totals totals, SimulatedCluster cluster) {
    cluster.meters.getMeters().stream()
        .filter(meter ->
            meter.getId().getType() == Meter.Type.COUNTER
                && meter.measure().iterator().next().getValue() > 0)
        .map(meter -> formatCounter(meter.getId()))
        .distinct()
        .forEach(counter -> seedCountsByCounter.merge(counter, 1, Integer::sum));
    return totals;
  }

  private static String formatCounter(Meter.Id id) {
    return id.getName().replace("bordermine.", "")
        + id.getTags().stream()
            .filter(tag -> !Set.of("site", "host").contains(tag.getKey()))
            .map(tag -> " " + tag.getValue().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining());
  }
}
