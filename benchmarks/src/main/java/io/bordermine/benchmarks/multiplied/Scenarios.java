package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.Scenario.Workload;
import java.math.BigDecimal;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Expresses the benchmark's options as scenarios for the writers and analysts of a replay.
 *
 * @param midnight when the sites' automatic window expires a day; null if the writers do that
 */
record Scenarios(
    Topology topology,
    long seed,
    long basketCount,
    BigDecimal lowestSupport,
    int queryTimeoutSeconds,
    @Nullable ZonedDateTime midnight) {
  private static final int WINDOW_DAYS = Chain.WINDOW_INTERVALS / Chain.DAY_INTERVALS;
  private static final double THINK_SECONDS = 3;
  private static final int WARM_UP_TIMEOUT_SECONDS = 600;

  Scenario createForRealSites() {
    return createScenario(Workload.STEADY, topology.realSiteCount(), 0, false, queryTimeoutSeconds);
  }

  Scenario createForWarmUp() {
    return createScenario(
        Workload.STEADY, topology.getSiteCount(), 0, false, WARM_UP_TIMEOUT_SECONDS);
  }

  Scenario createForAnalysts(Phase phase) {
    return createScenario(
        phase.hasTrait(Trait.DAY_MIX) ? Workload.DAY : Workload.STEADY,
        topology.getSiteCount(),
        phase.analystCount(),
        phase.hasTrait(Trait.OUTAGE),
        queryTimeoutSeconds);
  }

  private Scenario createScenario(
      Workload workload, int siteCount, int analystCount, boolean outage, int timeoutSeconds) {
    return new Scenario(
        workload,
        seed,
        siteCount,
        basketCount * siteCount / topology.getSiteCount(),
        1,
        0,
        0,
        analystCount,
        THINK_SECONDS,
        0,
        lowestSupport,
        "slow",
        timeoutSeconds,
        0,
        outage,
        midnight == null
            ? Scenario.DEFAULT_FIRST_DATE
            : midnight.toLocalDate().minusDays(WINDOW_DAYS + 1L),
        midnight != null);
  }
}
