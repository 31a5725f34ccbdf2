package io.bordermine.coordinator.engine.counts;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.counts.TierModel.ModelSite;
import io.bordermine.core.plan.PlanDelta;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The counterexample to each simpler rule for a site that lacks the newest plan. */
class RefutedRulesTest {
  private final ModelSite north = new ModelSite("north");
  private final ModelSite south = new ModelSite("south");
  private final TierModel tier = new TierModel(List.of(north, south));

  private void applyDelta(double quotaSupport, List<String> items, int... expandedIndexes) {
    tier.startVersion(new PlanDelta(quotaSupport, items, new long[0], expandedIndexes));
    tier.finishStep();
  }

  @Test
  void joinWithoutExcessMayExceedTheQuotaOfAnAbsentSite() {
    north.insertBaskets(100, "z");
    south.insertBaskets(40, "ab").insertBaskets(60, "z");
    applyDelta(0.1, List.of("a", "b", "z"));
    south.absent = true;
    applyDelta(0.1, List.of(), 1, 2, 3);

    tier.assertBounds(tier.approximate(30), List.of("ab"));
    assertFalse(tier.takeSnapshot().isExact(30));
  }

  @Test
  void allowanceKeepsASiteWithoutVersionFromExpandingEverySubset() {
    north.insertBaskets(70, "abcdefgh").insertBaskets(30, "z");
    south.insertBaskets(1000, "z").absent = true;
    tier.growTo(100);

    assertEquals(1, tier.plan.getPlan().size());
    assertTrue(tier.approximate(100).getUnlistedBound() >= 1030);
  }

  @Test
  void allowanceKeepsAFlashSaleAtAnAbsentSiteFromExpandingEverySubset() {
    north.insertBaskets(1000, "z");
    south.insertBaskets(10, "z");
    tier.growTo(100);
    tier.advanceSite(south.insertBaskets(300, "abcdefgh"));
    south.absent = true;
    tier.growTo(100);

    assertEquals(10, tier.plan.getPlan().size());
    tier.assertBounds(tier.approximate(100), List.of("a", "abcdefgh"));
  }

  @Test
  void expansionByUpperBoundListsAPairThatTheAbsentSiteCompletes() {
    north.insertBaskets(1000, "z");
    south.insertBaskets(1, "ab").insertBaskets(20, "z");
    tier.growTo(100);
    south.absent = true;
    tier.advanceSite(north.insertBaskets(99, "ab"));
    tier.growTo(100);

    Approximation answer = tier.approximate(100);
    assertEquals(99, requireNonNull(TierModel.listIntervals(answer).get("ab")).lower());
    assertTrue(answer.getUnlistedBound() < 100);
    tier.assertBounds(answer, List.of("ab"));
  }

  @Test
  void listedButUnexpandedItemsetRaisesTheUnlistedBound() {
    north.insertBaskets(10, "ac");
    applyDelta(0.1, List.of("a", "c"));

    Approximation answer = tier.approximate(10);
    assertEquals(Set.of("a", "c"), TierModel.listIntervals(answer).keySet());
    assertEquals(10, answer.getUnlistedBound());
  }

  @Test
  void zeroWidthsAloneDoNotMakeAnAnswerExact() {
    north.insertBaskets(50, "a").insertBaskets(50, "b");
    south.insertBaskets(40, "ab");
    applyDelta(0.1, List.of("a", "b"));
    south.absent = true;
    tier.growTo(40);

    assertEquals(
        Map.of("a", new SiteReport.Interval(90, 90), "b", new SiteReport.Interval(90, 90)),
        TierModel.listIntervals(tier.approximate(40)));
    assertFalse(tier.takeSnapshot().isExact(40));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 60})
  void absentSiteKeepsItsOwnQuotaAndExcess(int count) {
    north.insertBaskets(100, "z");
    south.insertBaskets(count, "a").insertBaskets(100 - count, "z");
    applyDelta(0.5, List.of("z"), 1);
    south.absent = true;
    applyDelta(0.05, List.of());

    assertEquals(count == 40 ? 55 : 67, tier.takeSnapshot().getUntrackedBound());
  }

  @Test
  void itemsetThatASmallerPlanDropsKeepsTheAbsentSitesCount() {
    north.insertBaskets(100, "ab");
    south.insertBaskets(40, "ab").insertBaskets(60, "a");
    tier.growTo(20);
    south.absent = true;
    north.expireBaskets(100);
    north.insertBaskets(100, "a").insertBaskets(100, "b");

    TierModel rebuilt = new TierModel(tier.sites);
    rebuilt.borrowVector(south, tier);
    rebuilt.growTo(130);
    assertEquals(3, rebuilt.plan.getPlan().size());
    tier.assertBounds(rebuilt.approximate(130), List.of("ab"));

    rebuilt.growTo(35);
    assertEquals(
        new SiteReport.Interval(40, 40),
        TierModel.listIntervals(rebuilt.approximate(35)).get("ab"));
  }

  @Test
  void batchThatAnotherTierPublishedWidensTheBounds() {
    north.insertBaskets(100, "a");
    south.insertBaskets(100, "a");
    tier.growTo(20);
    south.insertBaskets(50, "ab").expireBaskets(10);

    Approximation answer = tier.approximate(20);
    assertEquals(new SiteReport.Interval(190, 240), TierModel.listIntervals(answer).get("a"));
    tier.assertBounds(answer, List.of("b", "ab"));
  }

  @Test
  void recomputedBoundCanRiseButTheStreamsDoesNot() {
    north.insertBaskets(100, "z");
    south.insertBaskets(67, "a").insertBaskets(933, "z");
    applyDelta(0.067, List.of("z"), 1);
    Approximation first = tier.approximate(50);
    applyDelta(0.066, List.of());

    Approximation recomputed = tier.approximate(50);
    assertTrue(recomputed.getUnlistedBound() > first.getUnlistedBound());
    assertEquals(first.getUnlistedBound(), recomputed.intersect(first).getUnlistedBound());
  }
}
