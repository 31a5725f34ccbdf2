package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.TierModel.ModelSite;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The item m is in the margin. The item n rises, but is too rare to start a step. */
class StepPlannerTest {
  private static final double SUPPORT = 0.05;

  private final ModelSite site = new ModelSite("north");
  private final TierModel tier = new TierModel(List.of(site));
  private ItemTrend trend = ItemTrend.UNKNOWN;

  @BeforeEach
  void insertItems() {
    site.insertBaskets(10_000, "a");
    tier.growTo(500);
    tier.advanceSite(site.insertBaskets(500, "m"));
    trend = trend.addSample(tier.sums, tier.takeSnapshot(), 0);
    tier.advanceSite(site.insertBaskets(340, "n"));
    trend = trend.addSample(tier.sums, tier.takeSnapshot(), Duration.ofSeconds(1).toNanos());
  }

  private StepPlanner.Decision planMarginStep(long siteCapacity) {
    var goal =
        new StepPlanner.Goal(
            1,
            Floor.toThreshold(SUPPORT),
            0.93,
            SUPPORT,
            Floor.below(SUPPORT),
            CutChanges.NONE,
            new long[] {site.baskets.size()},
            Integer.MAX_VALUE,
            Integer.MAX_VALUE,
            siteCapacity,
            Map.of(),
            Integer.MAX_VALUE);
    var settings = EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA);
    return new StepPlanner(tier.sums, tier.takeSnapshot(), goal, settings).planStep(trend);
  }

  @Test
  void marginStepIncludesEarlyPollsThatAreNotDue() {
    var step = assertInstanceOf(StepPlanner.Step.class, planMarginStep(Long.MAX_VALUE));

    assertEquals(List.of("m", "n"), step.delta().itemNames());
  }

  @Test
  void marginThatDoesNotFitStartsNoStepForThem() {
    assertInstanceOf(StepPlanner.Complete.class, planMarginStep(1));
  }
}
