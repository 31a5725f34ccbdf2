package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.Cut;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the search, which remembers earlier searches, with a visit of every candidate. */
class CandidateSearchTest {
  private static final int ITEM_COUNT = 40;
  private static final long QUOTA_SUM = 1000;
  private static final long ABSENT_QUOTA_SUM = 20;
  private static final long BASKET_COUNT = 1_000_000;

  @Test
  void searchEqualsAVisitOfEveryCandidateWhileSumsAndCountsChange() {
    for (int seed = 0; seed < 30; seed++) {
      var history = new History(new Random(seed));
      for (int round = 0; round < 80; round++) {
        history.changeSums();
        assertDoesNotThrow(history::checkSearches, "seed " + seed + ", round " + round);
      }
    }
  }

  private static final class History {
    private final Random random;
    private final Map<Long, Long> excesses = new TreeMap<>();
    private final List<Long> joinKeys = new ArrayList<>();
    private final SharedPlan shared;
    private final Plan plan;
    private CountSums sums;

    History(Random random) {
      this.random = random;
      long[] pairs =
          IntStream.range(0, ITEM_COUNT)
              .boxed()
              .flatMapToLong(item ->
                  IntStream.range(0, item).mapToLong(other -> Plan.createKey(1 + item, other)))
              .filter(_ -> random.nextInt(3) == 0)
              .toArray();
      shared =
          SharedPlan.EMPTY.extend(
              new PlanDelta(
                  0.001,
                  IntStream.range(0, ITEM_COUNT).mapToObj(Integer::toString).toList(),
                  pairs,
                  IntStream.rangeClosed(1, ITEM_COUNT + pairs.length).toArray()));
      plan = shared.getPlan();
      sums = new CountSums(plan.size());
      for (int parent = 1; parent < plan.size(); parent++) {
        for (int item = 0; item < plan.getItem(parent); item++) {
          if (shared.getVersion().isJoin(plan, parent, item)) {
            joinKeys.add(Plan.createKey(parent, item));
          }
        }
      }
      long[] counts = new long[plan.size()];
      Arrays.setAll(counts, _ -> random.nextInt(3) == 0 ? 5000 : random.nextLong(1100, 1400));
      addChanges(SparseVector.fromDense(counts, 0), Map.of());
      // As after polls, only a join with a low operand has a high sum.
      Map<Long, Long> initial = new TreeMap<>();
      for (long key : joinKeys) {
        int parent = Plan.getKeyParent(key);
        int sibling = PlanMapping.findSibling(plan, parent, Plan.getKeyItem(key));
        boolean isHigh = Math.min(counts[parent], counts[sibling]) < 1400 && random.nextInt(4) == 0;
        initial.put(key, random.nextLong(1, isHigh ? 2000 : 300));
      }
      addChanges(SparseVector.EMPTY, initial);
    }

    private void addChanges(SparseVector counts, Map<Long, Long> changes) {
      changes.forEach((key, change) -> excesses.merge(key, change, Long::sum));
      var vector =
          new SparseVector(
              changes.keySet().stream().mapToLong(Long::longValue).toArray(),
              changes.values().stream().mapToLong(Long::longValue).toArray());
      sums.add(new CountChanges(counts, vector, Map.of()), 1);
    }

    /** Many changes make a partition merge before any search has read them. */
    void changeSums() {
      for (int reply = random.nextInt(8) == 0 ? 100 : 2; reply > 0; reply--) {
        long[] counts = new long[plan.size()];
        int index = random.nextInt(1, plan.size());
        counts[index] = random.nextLong(1100, 1600) - sums.totals.getTotal(index);
        Map<Long, Long> changes = new TreeMap<>();
        for (int count = random.nextInt(10); count > 0; count--) {
          long key = joinKeys.get(random.nextInt(joinKeys.size()));
          long sum = excesses.getOrDefault(key, 0L);
          changes.put(key, random.nextLong(random.nextInt(30) == 0 ? 700 : 300) - sum);
        }
        changes.values().removeIf(change -> change == 0);
        addChanges(
            random.nextInt(10) == 0 ? SparseVector.fromDense(counts, 0) : SparseVector.EMPTY,
            changes);
      }
      sums = random.nextInt(10) == 0 ? sums.copy() : sums;
    }

    private AbsentBounds createAbsentBounds() {
      var absent = new AbsentBounds(plan, shared.getVersion(), 1);
      if (random.nextBoolean()) {
        for (int count = random.nextInt(5); count > 0; count--) {
          int index = random.nextInt(1, plan.size());
          absent.addInterval(index, 0, random.nextLong(300));
          absent.addSurplus(index, random.nextLong(150));
        }
        absent.addTotals(ABSENT_QUOTA_SUM, BASKET_COUNT / 100, 200);
      }
      return absent;
    }

    void checkSearches() {
      AbsentBounds absent = createAbsentBounds();
      var layout =
          new TierLayout(
              plan,
              shared.getVersion(),
              SearchSpace.DEFAULT,
              Cut.EMPTY,
              BASKET_COUNT,
              QUOTA_SUM,
              QUOTA_SUM,
              absent,
              List.of(),
              List.of());
      var snapshot = new TierSnapshot(sums, layout);
      long maxSurplus = absent.computeMaxSurplus();
      Map<Long, Long> sound = boundJoins(absent, snapshot::getUpperBound, QUOTA_SUM, maxSurplus);
      Map<Long, Long> pollable =
          boundJoins(absent, snapshot::getLowerBound, layout.getPresentQuotaSum(), 0);
      assertEquals(
          sound.values().stream().reduce(QUOTA_SUM + maxSurplus, Math::max),
          snapshot.getUntrackedBound());
      assertEquals(pollable.values().stream().reduce(0L, Math::max), snapshot.getPollableBound());

      long minBound = snapshot.getPollableBound() - random.nextLong(200);
      pollable.values().removeIf(bound -> bound < minBound);
      SparseVector selected =
          CandidateSearch.createWithoutWidths(sums, snapshot)
              .selectJoins(minBound, Long.MAX_VALUE)
              .orElseThrow();
      assertEquals(List.copyOf(pollable.keySet()), Arrays.stream(selected.keys()).boxed().toList());
      assertEquals(
          List.copyOf(pollable.values()), Arrays.stream(selected.values()).boxed().toList());
    }

    private Map<Long, Long> boundJoins(
        AbsentBounds absent, IntToLongFunction counts, long quotaSum, long maxSurplus) {
      Map<Long, Long> bounds = new TreeMap<>();
      excesses.forEach((key, sum) -> {
        int parent = Plan.getKeyParent(key);
        int item = Plan.getKeyItem(key);
        int sibling = PlanMapping.findSibling(plan, parent, item);
        if (plan.findChild(parent, item) == Plan.ABSENT) {
          long cap = quotaSum + sum + Math.min(maxSurplus, absent.getSurplus(parent, sibling));
          bounds.put(
              key,
              Math.min(cap, Math.min(counts.applyAsLong(parent), counts.applyAsLong(sibling))));
        }
      });
      return bounds;
    }
  }
}
