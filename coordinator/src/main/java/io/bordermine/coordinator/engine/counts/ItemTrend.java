package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How fast the supports of a tier's single items rise, from samples of its counts. Immutable. */
public final class ItemTrend {
  public static final ItemTrend UNKNOWN = new ItemTrend(null, null, null);

  /** A rate is measured over one to two such periods, which smooths the arrival of batches. */
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(5);

  /** A larger relative change of the window is a bulk load, which does not go on at its rate. */
  private static final double MAX_WINDOW_CHANGE = 0.25;

  private final @Nullable Sample baseline;
  private final @Nullable Sample nextBaseline;
  private final @Nullable Sample current;

  /**
   * The supports at one time.
   *
   * @param tracked by item id
   * @param named the caps of the untracked items that some site names
   * @param quota the cap of all other items
   */
  private record Sample(
      long timeNanos,
      double basketCount,
      double[] tracked,
      Map<String, Double> named,
      double quota) {
    double getCap(String name) {
      return named.getOrDefault(name, quota);
    }
  }

  private ItemTrend(
      @Nullable Sample baseline, @Nullable Sample nextBaseline, @Nullable Sample current) {
    this.baseline = baseline;
    this.nextBaseline = nextBaseline;
    this.current = current;
  }

  /** Returns the trend with a further sample, of {@code sums} and their {@code snapshot}. */
  public ItemTrend addSample(CountSums sums, TierSnapshot snapshot, long timeNanos) {
    TierLayout layout = snapshot.getLayout();
    double basketCount = Math.max(1, layout.basketCount());
    Plan plan = layout.plan();
    int itemCount = 0;
    while (layout.settled().isTracked(plan, Plan.ROOT, itemCount)) {
      itemCount++;
    }
    double[] tracked = new double[itemCount];
    for (int item = 0; item < itemCount; item++) {
      tracked[item] = snapshot.getLowerBound(plan.findChild(Plan.ROOT, item)) / basketCount;
    }
    Map<String, Double> named = new HashMap<>();
    CandidateSearch.createWithoutWidths(sums, snapshot)
        .sumItemCaps()
        .forEach((name, cap) -> named.put(name, cap / basketCount));
    Sample sample =
        new Sample(
            timeNanos, basketCount, tracked, named, layout.getPresentQuotaSum() / basketCount);
    if (nextBaseline == null || timeNanos - nextBaseline.timeNanos() > SAMPLE_PERIOD.toNanos()) {
      return new ItemTrend(nextBaseline, sample, sample);
    }
    return new ItemTrend(baseline == null ? nextBaseline : baseline, nextBaseline, sample);
  }

  /** Returns the number of items whose counts the last sample has. */
  int getItemCount() {
    return current == null ? 0 : current.tracked().length;
  }

  /** Returns the relative increase a second of the tracked {@code item}. */
  double computeRate(int item, String name) {
    if (baseline == null || current == null) {
      return 0;
    }
    double earlier =
        item < baseline.tracked().length ? baseline.tracked()[item] : baseline.getCap(name);
    return computeRate(earlier, current.tracked()[item], baseline, current);
  }

  /** Returns the same for the cap of an untracked item. */
  double computeRate(String name) {
    return baseline == null || current == null
        ? 0
        : computeRate(baseline.getCap(name), current.getCap(name), baseline, current);
  }

  private static double computeRate(double earlier, double later, Sample from, Sample to) {
    // One batch must not count as a high rate merely because two samples were close together.
    double seconds = Math.max(1, (to.timeNanos() - from.timeNanos()) / 1e9);
    boolean isBulkLoad = Math.abs(to.basketCount() / from.basketCount() - 1) > MAX_WINDOW_CHANGE;
    return later <= earlier || isBulkLoad ? 0 : (later - earlier) / later / seconds;
  }
}
