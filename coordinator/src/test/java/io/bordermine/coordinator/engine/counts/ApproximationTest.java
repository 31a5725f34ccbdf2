package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.counts.TierModel.ModelSite;
import io.bordermine.core.result.ItemsetListing;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApproximationTest {
  private static final long MIN_COUNT = 100;

  @Test
  void answerSharesItsSnapshotUnlessMoreThanADayHasExpired() {
    ModelSite site = new ModelSite("north");
    site.insertBaskets(400, "a").insertBaskets(500, "b");
    TierModel tier = new TierModel(List.of(site));
    tier.growTo(MIN_COUNT);
    TierSnapshot snapshot = tier.takeSnapshot();

    assertSame(snapshot.getCounts(), listAfterExpiry(snapshot, 10).snapshot());
    assertArrayEquals(new long[] {450, 360}, listAfterExpiry(snapshot, 90).toTable().counts());
  }

  private static ItemsetListing listAfterExpiry(TierSnapshot snapshot, long basketCount) {
    var expiry = new CutChanges(0, basketCount, -basketCount);
    return Approximation.createConverged(snapshot, expiry, MIN_COUNT, 1).getListing();
  }

  @Test
  void unlistedBoundBelowTheMinimumCountDoesNotRiseAtOneCut() {
    ModelSite site = new ModelSite("north");
    site.insertBaskets(40, "a").insertBaskets(60, "b");
    TierModel tier = new TierModel(List.of(site));
    tier.growTo(30);
    TierSnapshot snapshot = tier.takeSnapshot();
    Approximation first =
        Approximation.create(snapshot, CutChanges.NONE, MIN_COUNT, 1, new float[0]);
    // Counts from an earlier cut give a weaker bound for the same baskets.
    Approximation recomputed =
        Approximation.create(snapshot, new CutChanges(5, 5, 0), MIN_COUNT, 1, new float[0]);

    assertEquals(first.getUnlistedBound(), recomputed.intersect(first).getUnlistedBound());
  }

  @Test
  void rowThatProvesInfrequentDoesNotRaiseTheUnlistedBound() {
    ModelSite site = new ModelSite("north");
    site.insertBaskets((int) MIN_COUNT - 2, "a").insertBaskets(160, "b");
    TierModel tier = new TierModel(List.of(site));
    tier.growTo(10);
    TierSnapshot snapshot = tier.takeSnapshot();
    Approximation first =
        Approximation.create(snapshot, new CutChanges(2, 0, 0), MIN_COUNT, 1, new float[0]);
    Approximation next =
        Approximation.create(snapshot, CutChanges.NONE, MIN_COUNT, 1, new float[0])
            .intersect(first);

    assertEquals(2, first.getListing().countRows());
    assertEquals(1, next.getListing().countRows());
    assertTrue(
        next.getUnlistedBound() >= MIN_COUNT - 2, "unlisted bound " + next.getUnlistedBound());
    assertTrue(next.getUnlistedBound() <= first.getUnlistedBound());
  }
}
