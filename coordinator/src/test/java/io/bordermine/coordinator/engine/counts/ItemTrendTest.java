package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.counts.TierModel.ModelSite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The item n is in a tenth of the arriving baskets of two sites. A third site is empty. */
class ItemTrendTest {
  private static final int MIN_COUNT = 100;
  private static final int NEW_ITEM = 1;

  private final List<ModelSite> sites =
      List.of(new ModelSite("north"), new ModelSite("south"), new ModelSite("west"));
  private final TierModel tier = new TierModel(sites);
  private ItemTrend trend = ItemTrend.UNKNOWN;
  private int sampleCount;

  @BeforeEach
  void startLaunch() {
    sites.subList(0, 2).forEach(site -> site.insertBaskets(10_000, "a"));
    tier.growTo(MIN_COUNT);
    for (int round = 0; round < 6; round++) {
      insertBatches();
      takeSample();
    }
  }

  private void insertBatches() {
    for (ModelSite site : sites.subList(0, 2)) {
      tier.advanceSite(site.insertBaskets(90, "a").insertBaskets(10, "n"));
    }
  }

  private void takeSample() {
    long timeNanos = Duration.ofSeconds(sampleCount++).toNanos();
    trend = trend.addSample(tier.sums, tier.takeSnapshot(), timeNanos);
  }

  @Test
  void sampleDuringTheStepForAnItemDoesNotRaiseItsShare() {
    assertTrue(tier.startStep(MIN_COUNT));
    insertBatches();
    takeSample();
    tier.finishStep();
    insertBatches();
    takeSample();

    assertEquals(0.1, trend.getArrivalShare("n"), 0.03);
  }

  @Test
  void joiningSiteKeepsTheRatesAndStartsNone() {
    tier.advanceSite(sites.get(2).insertBaskets(500, "w"));

    for (int round = 0; round < 3; round++) {
      takeSample();
      assertTrue(trend.isNewItem(NEW_ITEM, "n"));
      assertEquals(0.1, trend.getArrivalShare("n"), 0.03);
      assertFalse(trend.isNewItem(NEW_ITEM, "w"));
      insertBatches();
    }
  }
}
