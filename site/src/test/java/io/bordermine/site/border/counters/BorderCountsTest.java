package io.bordermine.site.border.counters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ItemDictionary;
import org.junit.jupiter.api.Test;

/**
 * A recount reports its difference from the explicit counts, so they must hold every reported
 * excess.
 */
class BorderCountsTest {
  private static final int QUOTA = 10;
  private static final SparseVector CANDIDATE =
      new SparseVector(new long[] {Plan.createKey(2, 0)}, new long[] {QUOTA + 1});

  private final BorderCounts counts =
      new BorderCounts(QUOTA, new ItemDictionary(), () -> Long.MAX_VALUE);

  @Test
  void reportedExcessSurvivesAWatermarkAboveTheQuota() {
    assertEquals(1, counts.resolveCandidates(CANDIDATE).excesses().size());
    counts.raiseWatermark(QUOTA + 1);
    assertEquals(1, counts.getExplicitCount());
  }

  @Test
  void excessThatStaysImplicitIsNotReported() {
    counts.raiseWatermark(QUOTA + 1);
    assertEquals(0, counts.resolveCandidates(CANDIDATE).excesses().size());
  }
}
