package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;

/**
 * The single items, and the joins of items that are new to a tier, that have barely passed the
 * quotas. A launch crosses the whole margin before an ordinary step ends, while a step for new
 * items reads only the newest batches.
 */
final class EarlyPolls {
  /** Fractions of the distance from the quota sum to the threshold. */
  private static final double TARGET = 0.1;

  private static final double TRIGGER = 0.2;

  /** More joins than this come from dense data, where polling early would multiply the plan. */
  private static final int MAX_JOIN_COUNT = 20_000;

  private static final double MAX_PLAN_GROWTH = 1.25;

  private final int firstNewIndex;
  private final long minBound;
  private final SparseVector joins;
  private final boolean enabled;
  private final boolean due;

  /** There are no early polls if {@code firstNewIndex} is above the plan's size. */
  EarlyPolls(CountSums sums, TierSnapshot snapshot, long minCount, int firstNewIndex) {
    this.firstNewIndex = firstNewIndex;
    TierLayout layout = snapshot.getLayout();
    long quotaSum = layout.getPresentQuotaSum();
    long slack = Math.max(0, minCount - quotaSum);
    CandidateSearch search =
        CandidateSearch.createWithoutWidths(sums, layout, snapshot.lowerBounds);
    minBound = quotaSum + 1 + (long) (TARGET * slack);
    joins = search.selectJoins(firstNewIndex, minBound);
    long trigger = quotaSum + 1 + (long) (TRIGGER * slack);
    enabled =
        firstNewIndex <= layout.settled().size()
            && joins.size() <= MAX_JOIN_COUNT
            && layout.settled().size() < MAX_PLAN_GROWTH * firstNewIndex;
    due =
        enabled
            && (Arrays.stream(joins.values()).anyMatch(bound -> bound >= trigger)
                || search.sumItemCaps().values().stream().anyMatch(cap -> cap >= trigger));
  }

  /**
   * Returns the bound from which a step polls or expands the itemset at plan index {@code index}.
   */
  long lowerBound(int index, long ordinaryBound) {
    return enabled && index >= firstNewIndex ? Math.min(minBound, ordinaryBound) : ordinaryBound;
  }

  SparseVector addJoins(SparseVector polled) {
    return enabled ? polled.add(joins.removeKeys(polled.keys())) : polled;
  }

  boolean areDue() {
    return due;
  }
}
