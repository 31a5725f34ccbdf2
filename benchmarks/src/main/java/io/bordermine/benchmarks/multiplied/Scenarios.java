package io.bordermine.benchmarks.multiplied;

import io.bordermine.benchmarks.multiplied.Phase.Trait;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.Scenario.Workload;
import io.bordermine.workload.replay.ThresholdMix;
import java.math.BigDecimal;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.Stream;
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
  private static final BigDecimal DEEP_FACTOR = new BigDecimal("0.4");
  private static final int WARM_UP_TIMEOUT_SECONDS = 600;
  private static final int RECOVERY_TIMEOUT_SECONDS = 75;

  Scenario createForRealSites() {
    return createScenario(
        Workload.STEADY, topology.realSiteCount(), 0, false, "slow", queryTimeoutSeconds);
  }

  Scenario createForWarmUp() {
    return createScenario(
        Workload.STEADY, topology.getSiteCount(), 0, false, "slow", WARM_UP_TIMEOUT_SECONDS);
  }

  /** Returns the scenario of queries that wait for every site. */
  Scenario createForRecovery() {
    return createScenario(
        Workload.STEADY, topology.getSiteCount(), 0, false, "none", RECOVERY_TIMEOUT_SECONDS);
  }

  BigDecimal getStandardSupport() {
    return ThresholdMix.STANDARD_SUPPORT.max(lowestSupport);
  }

  /**
   * Returns a threshold for each tier that the analysts of {@code phase} use, the highest first.
   */
  List<BigDecimal> listTierSupports(Phase phase) {
    return Stream.of(
            getStandardSupport(),
            lowestSupport,
            phase.hasTrait(Trait.DAY_MIX) ? lowestSupport.multiply(DEEP_FACTOR) : lowestSupport)
        .distinct()
        .toList();
  }

  Scenario createForAnalysts(Phase phase) {
    return createScenario(
        phase.hasTrait(Trait.DAY_MIX) ? Workload.DAY : Workload.STEADY,
        topology.getSiteCount(),
        phase.analystCount(),
        phase.hasAbsentSites(),
        "slow",
        queryTimeoutSeconds);
  }

  private Scenario createScenario(
      Workload workload,
      int siteCount,
      int analystCount,
      boolean outage,
      String allowLag,
      int timeoutSeconds) {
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
        allowLag,
        timeoutSeconds,
        0,
        outage,
        midnight == null
            ? Scenario.DEFAULT_FIRST_DATE
            : midnight.toLocalDate().minusDays(WINDOW_DAYS + 1L),
        midnight != null);
  }
}
