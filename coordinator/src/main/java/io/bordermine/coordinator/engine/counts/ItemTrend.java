package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How fast the supports of a tier's single items rise, from samples of its counts. Immutable. */
public final class ItemTrend {
  public static final ItemTrend UNKNOWN = new ItemTrend(null, null, null, null);

  /** A rate is measured over one to two such periods, which smooths the arrival of batches. */
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(5);

  /** A larger relative change of the window is a bulk load, which does not go on at its rate. */
  private static final double MAX_WINDOW_CHANGE = 0.25;

  /**
   * Shares are measured over at least this time, which is short because a launch starts abruptly.
   */
  private static final Duration MIN_SHARE_PERIOD = Duration.ofMillis(500);

  /** Lower shares are not stored. */
  private static final double MIN_SHARE = 0.001;

  private final @Nullable Sample baseline;
  private final @Nullable Sample nextBaseline;
  private final @Nullable Sample current;
  private final @Nullable Arrivals arrivals;

  /**
   * The supports at one time.
   *
   * @param siteCount the sites whose baskets are counted
   * @param initialItemCount see {@link PlanVersion}
   * @param tracked by item id
   * @param named the caps of the untracked items that some site names
   * @param polled the items that a step is adding. Their caps lack the sites that have taken it.
   * @param quota the cap of all other items
   */
  private record Sample(
      long timeNanos,
      double basketCount,
      long insertedCount,
      long siteCount,
      int initialItemCount,
      double[] tracked,
      Map<String, Double> named,
      List<String> polled,
      double quota) {
    double getCap(String name) {
      return named.getOrDefault(name, quota);
    }

    double getSupportOrCap(int item, String name) {
      return item < tracked.length ? tracked[item] : getCap(name);
    }
  }

  /**
   * The baskets that were inserted shortly before the sample {@code end}.
   *
   * @param shares by item name, the fraction of those baskets that have the item
   */
  private record Arrivals(Sample end, double basketsPerSecond, Map<String, Double> shares) {}

  private ItemTrend(
      @Nullable Sample baseline,
      @Nullable Sample nextBaseline,
      @Nullable Sample current,
      @Nullable Arrivals arrivals) {
    this.arrivals = arrivals;
    this.baseline = baseline;
    this.nextBaseline = nextBaseline;
    this.current = current;
  }

  /** Returns the trend with a further sample, of {@code sums} and their {@code snapshot}. */
  public ItemTrend addSample(CountSums sums, TierSnapshot snapshot, long timeNanos) {
    TierLayout layout = snapshot.getLayout();
    double basketCount = Math.max(1, layout.basketCount());
    Plan plan = layout.plan();
    int itemCount = layout.settled().itemCount();
    double[] tracked = new double[itemCount];
    for (int item = 0; item < itemCount; item++) {
      tracked[item] = snapshot.getLowerBound(plan.findChild(Plan.ROOT, item)) / basketCount;
    }
    Map<String, Double> named = HashMap.newHashMap(sums.getItemExcesses().size());
    // Without the absent sites' quotas, every cap would seem to rise when those sites arrive.
    long absentQuotaSum = layout.quotaSum() - layout.getPresentQuotaSum();
    CandidateSearch.createWithoutWidths(sums, snapshot)
        .visitItemCaps((name, cap) -> named.put(name, (cap + absentQuotaSum) / basketCount));
    Sample sample =
        new Sample(
            timeNanos,
            basketCount,
            layout.countInsertedBaskets(),
            layout.cut().positions().values().stream()
                .filter(position -> position.sequence() > 0)
                .count(),
            layout.settled().initialItemCount(),
            tracked,
            named,
            List.copyOf(plan.getItemNames().subList(itemCount, plan.getItemNames().size())),
            layout.quotaSum() / basketCount);
    Arrivals latest = measureArrivals(sample, plan.getItemNames());
    if (nextBaseline != null && nextBaseline.siteCount() != sample.siteCount()) {
      // The earlier baselines give no rate, so the earlier rates hold until the next sample.
      return new ItemTrend(baseline, sample, current, latest);
    }
    if (nextBaseline == null || timeNanos - nextBaseline.timeNanos() > SAMPLE_PERIOD.toNanos()) {
      return new ItemTrend(nextBaseline, sample, sample, latest);
    }
    boolean keepsBaseline = baseline != null && baseline.siteCount() == sample.siteCount();
    return new ItemTrend(keepsBaseline ? baseline : nextBaseline, nextBaseline, sample, latest);
  }

  private Arrivals measureArrivals(Sample to, List<String> itemNames) {
    if (arrivals == null || hasWindowJump(arrivals.end(), to)) {
      return new Arrivals(to, 0, Map.of());
    }
    Sample from = arrivals.end();
    long insertedCount = to.insertedCount() - from.insertedCount();
    double expiredCount = from.basketCount() + insertedCount - to.basketCount();
    if (expiredCount > insertedCount || to.siteCount() != from.siteCount()) {
      // The deviations of expired baskets, or of a site's whole window, would hide the arrivals.
      return new Arrivals(to, arrivals.basketsPerSecond(), arrivals.shares());
    }
    if (insertedCount <= 0 || to.timeNanos() - from.timeNanos() < MIN_SHARE_PERIOD.toNanos()) {
      return arrivals;
    }
    DoubleBinaryOperator computeShare =
        (earlier, later) ->
            Math.min(
                1,
                (later * to.basketCount() - earlier * (from.basketCount() - expiredCount))
                    / insertedCount);
    Map<String, Double> shares = new HashMap<>();
    to.named()
        .forEach((name, cap) -> {
          double share = computeShare.applyAsDouble(from.getCap(name), cap);
          if (share >= MIN_SHARE) {
            shares.put(name, share);
          }
        });
    for (int item = 0; item < to.tracked().length; item++) {
      String name = itemNames.get(item);
      double share =
          computeShare.applyAsDouble(from.getSupportOrCap(item, name), to.tracked()[item]);
      if (item >= from.tracked().length) {
        // The earlier cap was above the count, so their difference hides a part of the increase.
        shares.put(name, Math.max(share, getArrivalShare(name)));
      } else if (share >= MIN_SHARE) {
        shares.put(name, share);
      }
    }
    Stream.concat(from.polled().stream(), to.polled().stream())
        .forEach(name -> shares.put(name, getArrivalShare(name)));
    shares.values().removeIf(share -> share < MIN_SHARE);
    return new Arrivals(to, insertedCount / computeSeconds(from, to), shares);
  }

  /**
   * Returns the fraction of the latest baskets that have the item, or 0 if it is small or unknown.
   */
  public double getArrivalShare(String name) {
    return arrivals == null ? 0 : arrivals.shares().getOrDefault(name, 0.0);
  }

  public double getBasketsPerSecond() {
    return arrivals == null ? 0 : arrivals.basketsPerSecond();
  }

  /**
   * Returns whether the item with id {@code item}, in the plan or in its next step, rises and was
   * rare when the tier was built. Few of the window's older baskets have such an item, unlike one
   * on sale. The plan records that, so every leader finds the same items.
   */
  public boolean isNewItem(int item, String name) {
    return item >= getFirstNewItem() && computeRate(item, name) >= EarlyPolls.MIN_RATE;
  }

  /** Returns the lowest id that a new item may have. */
  int getFirstNewItem() {
    return current == null ? Integer.MAX_VALUE : current.initialItemCount();
  }

  /**
   * Returns whether the rarest item of each itemset that {@code step} adds to {@code base}, or
   * expands, is new. The sites then read only their newest batches.
   */
  public boolean hasOnlyNewItemsets(Plan base, StepPlanner.Step step) {
    PlanDelta delta = step.delta();
    List<String> names = base.getItemNames();
    return delta.quotaSupport() == base.getQuotaSupport()
        && delta.itemNames().stream().allMatch(name -> isNewItem(names.size(), name))
        && IntStream.concat(
                Arrays.stream(delta.candidateKeys()).mapToInt(Plan::getKeyParent),
                Arrays.stream(delta.expandedIndexes()).filter(index -> index < base.size()))
            .map(index -> findRarestItem(base, index))
            .allMatch(item -> isNewItem(item, names.get(item)));
  }

  private static int findRarestItem(Plan plan, int index) {
    return plan.getParent(index) == Plan.ROOT
        ? plan.getItem(index)
        : findRarestItem(plan, plan.getParent(index));
  }

  /** Returns the number of items whose counts the last sample has. */
  int getItemCount() {
    return current == null ? 0 : current.tracked().length;
  }

  /** Returns the relative increase a second of {@code item}, or of its cap if it is not tracked. */
  public double computeRate(int item, String name) {
    return baseline == null || current == null
        ? 0
        : computeRate(
            baseline.getSupportOrCap(item, name),
            current.getSupportOrCap(item, name),
            baseline,
            current);
  }

  /** Returns the same for an item that has no id yet. */
  double computeRate(String name) {
    return computeRate(Integer.MAX_VALUE, name);
  }

  private static double computeRate(double earlier, double later, Sample from, Sample to) {
    return later <= earlier || isBulkLoad(from, to)
        ? 0
        : (later - earlier) / later / computeSeconds(from, to);
  }

  /** One batch must not count as a high rate merely because two samples were close together. */
  private static double computeSeconds(Sample from, Sample to) {
    return Math.max(1, (to.timeNanos() - from.timeNanos()) / 1e9);
  }

  /** A site's first baskets arrive at once, and with them the items that only it sells. */
  private static boolean isBulkLoad(Sample from, Sample to) {
    return to.siteCount() != from.siteCount() || hasWindowJump(from, to);
  }

  private static boolean hasWindowJump(Sample from, Sample to) {
    return Math.abs(to.basketCount() / from.basketCount() - 1) > MAX_WINDOW_CHANGE;
  }
}
