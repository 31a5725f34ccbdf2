package io.bordermine.site.border.plans;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.BudgetShares;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final int QUOTA = 40;
  private static final long BUDGET_BYTES = 64_000;

  @Test
  void otherPlansDoNotRaiseAWatermarkToTheQuota() {
    assertEquals(3 * QUOTA / 4, enforceExhaustedBudget(3000));
  }

  @Test
  void largeTableLosesItsLastMargin() {
    assertEquals(QUOTA, enforceExhaustedBudget(5000));
  }

  @Test
  void largeWindowsHaveSimilarShares() {
    BudgetShares shares = new BudgetShares();
    shares.updateShare("small", 1_000_000);
    assertEquals(1.2, shares.updateShare("large", 20_000_000), 0.01);
    assertEquals(0.8, shares.updateShare("small", 1_000_000), 0.01);
  }

  @Test
  void smallWindowsHaveProportionalShares() {
    BudgetShares shares = new BudgetShares();
    shares.updateShare("small", 10_000);
    assertEquals(1.72, shares.updateShare("large", 90_000), 0.01);
  }

  /** Returns the watermark of {@code candidateCount} candidates at the quota. */
  private static int enforceExhaustedBudget(int candidateCount) {
    MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, () -> 1, 1, BorderTuning.DEFAULT);
    budget.setUsedBytes(2 * BUDGET_BYTES, 0);
    BorderCounts counts = new BorderCounts(QUOTA, new ItemDictionary(), () -> Long.MAX_VALUE);
    counts.addCandidates(
        new SparseVector(
            LongStream.range(0, candidateCount).map(item -> 1L << 32 | item).toArray(),
            LongStream.range(0, candidateCount).map(_ -> QUOTA).toArray()));
    budget.enforceLimit(counts, 0);
    return counts.getWatermark();
  }
}
