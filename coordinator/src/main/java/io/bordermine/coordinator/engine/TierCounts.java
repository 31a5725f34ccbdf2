package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A plan with the chain-wide totals and summed excesses at one cut. Not thread-safe. */
final class TierCounts {
  private final SitePosition[] cut;
  private final ExcessTable excesses;
  private final Map<String, Long> itemExcesses;
  private SharedPlan plan;
  private long[] totals;
  private long basketCount;
  private long untrackedBound = -1;

  /** Creates counts of 0, to which the sites' counts at {@code cut} must be added. */
  TierCounts(SharedPlan plan, SitePosition[] cut) {
    this(plan, cut, new long[plan.getPlan().size()], new ExcessTable(), Map.of());
  }

  private TierCounts(
      SharedPlan plan,
      SitePosition[] cut,
      long[] totals,
      ExcessTable excesses,
      Map<String, Long> itemExcesses) {
    this.plan = plan;
    this.cut = cut.clone();
    this.totals = totals;
    this.excesses = excesses;
    this.itemExcesses = new HashMap<>(itemExcesses);
    this.basketCount = Cuts.countBaskets(cut);
  }

  TierCounts copy() {
    TierCounts copy = new TierCounts(plan, cut, totals.clone(), excesses.copy(), itemExcesses);
    copy.untrackedBound = getUntrackedBound();
    return copy;
  }

  SharedPlan getSharedPlan() {
    return plan;
  }

  Plan getPlan() {
    return plan.getPlan();
  }

  /** Returns the live cut, which the caller must not modify. */
  SitePosition[] getCut() {
    return cut;
  }

  long getBasketCount() {
    return basketCount;
  }

  /** Returns the live totals by plan index, which the caller must not modify. */
  long[] getTotals() {
    return totals;
  }

  ExcessTable getExcesses() {
    return excesses;
  }

  Map<String, Long> getItemExcesses() {
    return itemExcesses;
  }

  long getQuotaSum() {
    return Arrays.stream(cut)
        .mapToLong(position -> getPlan().getQuota(position.getBasketCount()))
        .sum();
  }

  /** Returns the number of tracked itemsets whose total is at least {@code minCount}. */
  int countFrequent(long minCount) {
    int count = 0;
    for (int index = 1; index < totals.length; index++) {
      count += totals[index] >= minCount ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns a count that no untracked itemset exceeds, so the result for any higher threshold is
   * exact. Every untracked itemset has a subset that is a candidate or is tracked but not expanded.
   */
  long getUntrackedBound() {
    if (getPlan().getVersion() == Plan.EMPTY.getVersion()) {
      // No site has reported its excesses yet.
      return basketCount;
    }
    if (untrackedBound < 0) {
      long bound =
          getQuotaSum()
              + itemExcesses.values().stream().reduce(excesses.getUpperBound(), Math::max);
      Plan tree = getPlan();
      for (int index = 1; index < totals.length; index++) {
        if (totals[index] > bound && !tree.isExpanded(index)) {
          bound = totals[index];
        }
      }
      untrackedBound = Math.min(bound, basketCount);
    }
    return untrackedBound;
  }

  void add(CountChanges changes) {
    changes.counts().addTo(totals);
    excesses.add(changes.excesses());
    changes.addItemExcessesTo(itemExcesses);
    untrackedBound = -1;
  }

  /** Moves the cut. The site's changes up to {@code position} must be added in the same step. */
  void setPosition(int site, SitePosition position) {
    basketCount += position.getBasketCount() - cut[site].getBasketCount();
    cut[site] = position;
    untrackedBound = -1;
  }

  /** Moves to {@code extended}, given the sum of all sites' replies to its last {@code delta}. */
  void extend(SharedPlan extended, PlanDelta delta, CountChanges changes) {
    plan = extended;
    totals = Arrays.copyOf(totals, getPlan().size());
    delta.itemNames().forEach(itemExcesses::remove);
    excesses.removeKeys(delta.candidateKeys());
    add(changes);
  }

  /** Tightens the untracked bound, and returns the summed excesses of at least {@code minSum}. */
  SparseVector selectExcesses(long minSum) {
    untrackedBound = -1;
    return excesses.selectAtLeast(minSum);
  }
}
