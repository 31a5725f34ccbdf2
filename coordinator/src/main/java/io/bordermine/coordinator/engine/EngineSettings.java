package io.bordermine.coordinator.engine;

/**
 * The limits and tuning of the mining protocol.
 *
 * @param countAhead whether to build tiers in idle time, before a query needs them
 * @param maxResultItemsets the largest result that a query may have
 * @param maxTrackedItemsets the largest plan, which bounds memory on every node
 * @param maxReportedCandidates the most candidates that a site reports in one expansion step
 * @param alpha the sum of the quotas as a fraction of the floor count, below 0.95
 */
public record EngineSettings(
    boolean countAhead,
    int maxResultItemsets,
    int maxTrackedItemsets,
    int maxReportedCandidates,
    double alpha) {
  public static final int DEFAULT_MAX_RESULT_ITEMSETS = 5_000_000;
  public static final double DEFAULT_ALPHA = 0.75;

  /** Derives the memory limits from the result limit. */
  public static EngineSettings create(boolean countAhead, int maxResultItemsets, double alpha) {
    return new EngineSettings(
        countAhead, maxResultItemsets, 2 * maxResultItemsets + 1_000_000, 4_000_000, alpha);
  }
}
