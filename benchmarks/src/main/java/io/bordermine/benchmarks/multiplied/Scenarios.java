package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.Scenario.Workload;
import java.math.BigDecimal;

/** Expresses the benchmark's options as scenarios for the writers and analysts of a replay. */
record Scenarios(
    Topology topology,
    long seed,
    long basketCount,
    BigDecimal lowestSupport,
    int queryTimeoutSeconds) {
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
        Scenario.DEFAULT_FIRST_DATE,
        false);
  }
}
