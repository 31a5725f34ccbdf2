package io.bordermine.benchmarks;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.counts.AbsentBounds;
import io.bordermine.coordinator.engine.counts.AbsentSite;
import io.bordermine.coordinator.engine.counts.Approximation;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.ItemTrend;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.counts.TierStatistics;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Prints the thread CPU time of a deep tier's snapshot, statistics, answers and planning. The
 * synthetic tier has 8M itemsets and 44M candidates with excesses, and needs {@code -Xmx4g}.
 */
public final class SnapshotBenchmark {
  private static final int ITEM_COUNT = 40_000;
  private static final int PAIRS_PER_ITEM = 30;
  private static final int TRIPLES_PER_PAIR = 7;
  private static final int CANDIDATES_PER_ITEM = 400;
  private static final long BASKET_COUNT = 4_500_000_000L;
  private static final double SUPPORT = 0.0000174;
  private static final long FLOOR_COUNT = Floor.toCount(Floor.below(SUPPORT), BASKET_COUNT);
  private static final double QUOTA_SUPPORT = EngineSettings.DEFAULT_ALPHA * Floor.below(SUPPORT);
  private static final long QUOTA_SUM = (long) (QUOTA_SUPPORT * BASKET_COUNT);
  private static final int RUN_COUNT = 15;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SharedPlan base = createPlan();
  private final SharedPlan plan =
      base.extend(
          new PlanDelta(
              QUOTA_SUPPORT, List.of("new"), new long[0], new int[] {base.getPlan().size()}));
  private final CountSums sums = new CountSums(plan.getPlan().size());

  private SnapshotBenchmark() {}

  public static void main(String[] arguments) {
    var benchmark = new SnapshotBenchmark();
    benchmark.addCounts();
    benchmark.measureCase("no absent site", 0, 0);
    benchmark.measureCase("1% absent", BASKET_COUNT / 100, 0);
    benchmark.measureCase("1% absent, with a new item", BASKET_COUNT / 100, 8000);
  }

  private static SharedPlan createPlan() {
    var keys = new LongArrayList();
    for (int item = 0; item < ITEM_COUNT; item++) {
      for (int other = 0; other < Math.min(item, PAIRS_PER_ITEM); other++) {
        keys.add(Plan.createKey(1 + item, other));
      }
    }
    for (int pair = 0, pairCount = keys.size(); pair < pairCount; pair++) {
      for (int other = 0;
          other < Math.min(Plan.getKeyItem(keys.getLong(pair)), TRIPLES_PER_PAIR);
          other++) {
        keys.add(Plan.createKey(1 + ITEM_COUNT + pair, other));
      }
    }
    return SharedPlan.EMPTY.extend(
        new PlanDelta(
            QUOTA_SUPPORT,
            IntStream.range(0, ITEM_COUNT).mapToObj(Integer::toString).toList(),
            keys.toLongArray(),
            IntStream.rangeClosed(1, ITEM_COUNT + keys.size()).toArray()));
  }

  private void addCounts() {
    Plan tree = plan.getPlan();
    long[] counts = new long[tree.size()];
    Arrays.setAll(counts, _ -> (long) (0.8 * FLOOR_COUNT / Math.sqrt(1 - random.nextDouble())));
    counts[tree.size() - 1] = 10 * FLOOR_COUNT;
    sums.add(new CountChanges(SparseVector.fromDense(counts, 0), SparseVector.EMPTY, Map.of()), 1);
    long slack = FLOOR_COUNT - QUOTA_SUM;
    for (int index = 1; index < tree.size(); index++) {
      int parent = index;
      int firstItem = tree.getChildEnd(index) - tree.getChildStart(index);
      long[] keys =
          IntStream.range(firstItem, Math.min(tree.getItem(index), CANDIDATES_PER_ITEM))
              .mapToLong(item -> Plan.createKey(parent, item))
              .toArray();
      long[] excesses = new long[keys.length];
      Arrays.setAll(excesses, _ -> 1 + (long) (random.nextExponential() * slack / 8) % slack);
      sums.add(new CountChanges(SparseVector.EMPTY, new SparseVector(keys, excesses), Map.of()), 1);
    }
  }

  /** The absent site lacks the last item, which exceeds its quota by {@code absentExcess}. */
  private void measureCase(String name, long absentBasketCount, long absentExcess) {
    var absent = new AbsentBounds(plan.getPlan(), plan.getVersion(), base.getPlan().size());
    if (absentBasketCount > 0) {
      var state = new SiteState(base.getVersion(), SitePosition.ORIGIN, absentBasketCount);
      var changes =
          new CountChanges(SparseVector.EMPTY, SparseVector.EMPTY, Map.of("new", absentExcess));
      absent.addSite(new AbsentSite(new SiteReport(plan.getPlan(), state, changes), false));
    }
    var layout =
        new TierLayout(
            plan.getPlan(),
            plan.getVersion(),
            SearchSpace.DEFAULT,
            Cut.EMPTY,
            BASKET_COUNT,
            QUOTA_SUM,
            QUOTA_SUM,
            absent,
            List.of(),
            List.of());
    var snapshot = new TierSnapshot(sums, layout);
    System.out.printf("%s: untracked bound %d%n", name, snapshot.getUntrackedBound());
    printTime("snapshot", () -> new TierSnapshot(sums, layout));
    printTime(
        "statistics",
        () ->
            TierStatistics.compute(
                sums,
                snapshot,
                SUPPORT,
                CutChanges.NONE,
                ItemTrend.UNKNOWN.addSample(sums, snapshot, 0)));
    printTime("answer in an expiry", () -> createAnswerInExpiry(snapshot, 200));
    Approximation first = createAnswerInExpiry(snapshot, 7);
    printTime("later answer at its cut", () -> createAnswerInExpiry(snapshot, 8).intersect(first));
    double lowerSupport = 0.99 * Floor.below(SUPPORT);
    var goal =
        new StepPlanner.Goal(
            1,
            Floor.toThreshold(lowerSupport),
            1,
            lowerSupport,
            lowerSupport,
            CutChanges.NONE,
            new long[] {BASKET_COUNT},
            1000,
            1_000_000,
            Long.MAX_VALUE,
            Map.of(),
            0);
    EngineSettings settings =
        EngineSettings.create(
                true, 2 * EngineSettings.DEFAULT_MAX_RESULT_ITEMSETS, EngineSettings.DEFAULT_ALPHA)
            .withTuning(EngineTuning.createForHeap(16L << 30));
    printTime(
        "planning",
        () -> new StepPlanner(sums, snapshot, goal, settings).planStep(ItemTrend.UNKNOWN));
  }

  /** Each query has its own uncounted changes during an expiry, so none shares its intervals. */
  private Approximation createAnswerInExpiry(TierSnapshot snapshot, int divisor) {
    long expiredCount = BASKET_COUNT / divisor + random.nextInt(1000);
    return Approximation.createConverged(
        snapshot, new CutChanges(0, expiredCount, -expiredCount), 5 * FLOOR_COUNT / 4, 5);
  }

  private static void printTime(String name, Supplier<Object> task) {
    long[] nanos = new long[RUN_COUNT];
    for (int run = 0; run < RUN_COUNT; run++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      var _ = task.get();
      nanos[run] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
    Arrays.sort(nanos);
    System.out.printf("  %s: median %.1f ms%n", name, nanos[RUN_COUNT / 2] / 1e6);
  }
}
