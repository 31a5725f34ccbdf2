package io.bordermine.coordinator.engine.context;

import io.bordermine.core.Threshold;
import java.util.function.IntSupplier;

/**
 * The limits of the mining protocol.
 *
 * @param countAhead whether to build tiers in idle time, before a query needs them
 * @param maxResultItemsets the largest result that a query may have
 * @param maxTrackedItemsets the largest plan, which bounds memory on every node
 * @param maxReportedCandidates the most candidates that a site reports in one step
 * @param alpha the sum of the quotas as a fraction of the floor count, below 0.95
 * @param usualThreshold the threshold of most queries, which gets a small tier of its own
 * @param minDisclosedCountSource no approximate answer that an analyst may read depends on a lower
 *     count than its value, which is 1 in a cluster without tokens
 */
public record EngineSettings(
    boolean countAhead,
    int maxResultItemsets,
    int maxTrackedItemsets,
    int maxReportedCandidates,
    double alpha,
    Threshold usualThreshold,
    EngineTuning tuning,
    IntSupplier minDisclosedCountSource) {
  public static final int DEFAULT_MAX_RESULT_ITEMSETS = 5_000_000;
  public static final double DEFAULT_ALPHA = 0.75;
  public static final String DEFAULT_USUAL_SUPPORT = "0.05%";

  public EngineSettings(
      boolean countAhead,
      int maxResultItemsets,
      int maxTrackedItemsets,
      int maxReportedCandidates,
      double alpha) {
    this(
        countAhead,
        maxResultItemsets,
        maxTrackedItemsets,
        maxReportedCandidates,
        alpha,
        Threshold.parseSupport(DEFAULT_USUAL_SUPPORT),
        EngineTuning.DEFAULT,
        () -> 1);
  }

  /** Derives the plan limit from the result limit. */
  public static EngineSettings create(boolean countAhead, int maxResultItemsets, double alpha) {
    return new EngineSettings(
        countAhead,
        maxResultItemsets,
        Math.clamp(3L * maxResultItemsets + 1_000_000, 0, Integer.MAX_VALUE),
        4_000_000,
        alpha);
  }

  public EngineSettings withUsualThreshold(Threshold threshold) {
    return new EngineSettings(
        countAhead,
        maxResultItemsets,
        maxTrackedItemsets,
        maxReportedCandidates,
        alpha,
        threshold,
        tuning,
        minDisclosedCountSource);
  }

  public EngineSettings withTuning(EngineTuning newTuning) {
    return new EngineSettings(
        countAhead,
        maxResultItemsets,
        maxTrackedItemsets,
        maxReportedCandidates,
        alpha,
        usualThreshold,
        newTuning,
        minDisclosedCountSource);
  }

  public EngineSettings withMinDisclosedCount(IntSupplier source) {
    return new EngineSettings(
        countAhead,
        maxResultItemsets,
        maxTrackedItemsets,
        maxReportedCandidates,
        alpha,
        usualThreshold,
        tuning,
        source);
  }

  public int minDisclosedCount() {
    return minDisclosedCountSource.getAsInt();
  }
}
