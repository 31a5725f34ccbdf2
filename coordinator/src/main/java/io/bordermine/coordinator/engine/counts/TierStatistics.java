package io.bordermine.coordinator.engine.counts;

/**
 * The summary of a tier's counts on which background work is decided.
 *
 * @param pollableSupport the support above which the reachable sites have nothing more to count
 * @param lowestSupport a lower support needs a lower quota
 */
public record TierStatistics(
    SizeCurve curve,
    double pollableSupport,
    double lowestSupport,
    ItemTrend trend,
    boolean hasEarlyPolls,
    int planSize,
    long candidateCount,
    long byteSize) {
  public static TierStatistics compute(
      CountSums sums, TierSnapshot snapshot, double support, CutChanges widening, ItemTrend trend) {
    TierLayout layout = snapshot.getLayout();
    long bound =
        snapshot.getPollableBound()
            + snapshot.getAllowedWidth(Floor.toCount(support, layout.basketCount()), widening);
    return new TierStatistics(
        new SizeCurve(snapshot),
        (double) (bound - snapshot.getDeferredIncrease()) / Math.max(1, layout.basketCount()),
        (layout.getPresentQuotaSum() + bound - snapshot.getPollableBound())
            / StepPlanner.MAX_QUOTA_FRACTION
            / Math.max(1, layout.basketCount()),
        trend,
        EarlyPolls.selectPolls(sums, snapshot, Floor.toCount(support, layout.basketCount()), trend)
            .areDue(),
        layout.settled().size(),
        sums.getExcesses().countEntries(),
        StepPlanner.estimateByteSize(sums, layout.plan().size()));
  }

  /** Returns the tracked itemsets for each one that is frequent at {@code support}. */
  public double computeSizeRatio(double support) {
    return planSize / (countFrequent(support) + 1.0);
  }

  public int countFrequent(double support) {
    return curve.getProvenSize(Floor.toCount(support, curve.getBasketCount()));
  }
}
