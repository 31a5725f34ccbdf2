package io.bordermine.site.border.counters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ItemDictionary;
import java.util.BitSet;
import java.util.List;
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

  /** Resolving such a suspect would report an excess of an itemset that is no candidate. */
  @Test
  void reversalRemovesTheSuspectsOfLaterExpansions() {
    Plan base = Plan.EMPTY.extend(new PlanDelta(0.1, List.of("a", "b"), new long[0], new int[0]));
    Plan plan = base.extend(new PlanDelta(0.1, List.of(), new long[0], new int[] {1, 2}));
    BorderCounts counts = new BorderCounts(100, new ItemDictionary(), () -> Long.MAX_VALUE);
    counts.raiseWatermark(50);
    counts.getImplicitBounds().reserveCells(1);
    counts.updateCandidates(
        new SparseVector(new long[] {Plan.createKey(2, 0)}, new long[] {40}), 1);
    assertEquals(90, counts.getImplicitBounds().findMaxSuspectBound());
    counts.revertSteps(plan, base, new BitSet());
    assertEquals(0, counts.getImplicitBounds().findMaxSuspectBound());
  }
}
