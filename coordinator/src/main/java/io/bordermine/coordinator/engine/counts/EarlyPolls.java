package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;

/**
 * What will reach a tier's threshold soon, at the rate at which its rarest item rises. A launch
 * crosses the whole margin before an ordinary step ends, while a step for new items reads only the
 * newest batches. See journal/decisions/polling-by-rate.md.
 */
final class EarlyPolls {
  /** A step is due when something will reach the threshold within this many seconds. */
  private static final double TRIGGER_SECONDS = 20;

  /** It polls all that will do so within this many, so that steps are rare. */
  private static final double TARGET_SECONDS = 120;

  /**
   * However fast an item rises, its bounds must have come these fractions of the way from the quota
   * sum to the threshold. Just above the quota sum, a bound says little about the count.
   */
  private static final double MIN_TRIGGER = 0.25;

  private static final double MIN_TARGET = 0.01;

  /** Slower items are left to the margin. */
  static final double MIN_RATE = 0.05 / TRIGGER_SECONDS;

  /** More itemsets than this come from dense data, where polling early would multiply the plan. */
  static final int MAX_ITEMSET_COUNT = 50_000;

  private final long minCount;
  private final long quotaSum;

  /** By plan index, for the itemsets whose rarest item rises: the bound from which to poll. */
  private final Int2LongMap minBounds = new Int2LongOpenHashMap();

  private final Map<String, Long> minItemCaps = new HashMap<>();
  private final LongArrayList joinKeys = new LongArrayList();
  private final LongArrayList joinBounds = new LongArrayList();
  private boolean due;
  private boolean overflowed;

  /** A sale of popular items can exceed the limit, which must not end the polls for new items. */
  static EarlyPolls selectPolls(
      CountSums sums, TierSnapshot snapshot, long minCount, ItemTrend trend) {
    var all = new EarlyPolls(sums, snapshot, minCount, trend, 0);
    return all.overflowed
        ? new EarlyPolls(sums, snapshot, minCount, trend, trend.getFirstNewItem())
        : all;
  }

  /** Leaves out the itemsets whose rarest item has an id below {@code firstItem}. */
  EarlyPolls(CountSums sums, TierSnapshot snapshot, long minCount, ItemTrend trend, int firstItem) {
    TierLayout layout = snapshot.getLayout();
    this.minCount = minCount;
    quotaSum = layout.getPresentQuotaSum();
    minBounds.defaultReturnValue(Long.MAX_VALUE);
    if (trend.getItemCount() == 0 || minCount <= quotaSum) {
      return;
    }
    CandidateSearch search = CandidateSearch.createWithoutWidths(sums, snapshot);
    search.visitItemCaps((name, cap) -> {
      double rate = trend.computeRate(name);
      if (rate >= MIN_RATE) {
        minItemCaps.put(name, computeTarget(rate));
        due |= cap >= computeTrigger(rate);
      }
    });
    for (int item = firstItem; item < trend.getItemCount(); item++) {
      double rate = trend.computeRate(item, layout.plan().getItemNames().get(item));
      if (rate >= MIN_RATE) {
        addSubtree(snapshot, search, layout.plan().findChild(Plan.ROOT, item), rate);
      }
    }
    if (isTooLarge()) {
      minBounds.clear();
      minItemCaps.clear();
      joinKeys.clear();
      joinBounds.clear();
      due = false;
      overflowed = true;
    }
  }

  private boolean isTooLarge() {
    return minBounds.size() + joinKeys.size() > MAX_ITEMSET_COUNT;
  }

  private long computeTrigger(double rate) {
    return computeBound(rate * TRIGGER_SECONDS, MIN_TRIGGER);
  }

  private long computeTarget(double rate) {
    return computeBound(rate * TARGET_SECONDS, MIN_TARGET);
  }

  /**
   * Returns the bound that reaches the threshold when it rises by the fraction {@code increase}.
   */
  private long computeBound(double increase, double minFraction) {
    return Math.max(
        (long) (minCount / (1 + increase)),
        quotaSum + 1 + (long) (minFraction * (minCount - quotaSum)));
  }

  private void addSubtree(TierSnapshot snapshot, CandidateSearch search, int index, double rate) {
    PlanVersion settled = snapshot.getLayout().settled();
    long target = computeTarget(rate);
    if (index >= settled.size() || snapshot.getLowerBound(index) < target || isTooLarge()) {
      return;
    }
    long trigger = computeTrigger(rate);
    minBounds.put(index, target);
    if (!settled.isExpanded(index)) {
      due |= snapshot.getLowerBound(index) >= trigger && !search.isLeaf(index);
      return;
    }
    search.visitJoins(
        index,
        target,
        (parent, item, bound) -> {
          joinKeys.add(Plan.createKey(parent, item));
          joinBounds.add(bound);
          due |= bound >= trigger;
        });
    Plan plan = snapshot.getLayout().plan();
    for (int offset = plan.getChildStart(index); offset < plan.getChildEnd(index); offset++) {
      addSubtree(snapshot, search, plan.getChild(offset), rate);
    }
  }

  /** Returns the count from which a step expands the itemset at plan index {@code index}. */
  long selectMinCount(int index, long ordinaryBound) {
    return minBounds.isEmpty() ? ordinaryBound : Math.min(minBounds.get(index), ordinaryBound);
  }

  /** Returns the cap from which a step polls the untracked item {@code name}. */
  long selectMinCap(String name, long ordinaryBound) {
    return Math.min(minItemCaps.getOrDefault(name, Long.MAX_VALUE), ordinaryBound);
  }

  /** Makes a step due for {@code polls}, unless they are none or too many. */
  void addPolls(JoiningExcesses.Polls polls) {
    if (polls.isEmpty() || polls.joinKeys().length + polls.itemNames().size() > MAX_ITEMSET_COUNT) {
      return;
    }
    due = true;
    polls.itemNames().forEach(name -> minItemCaps.put(name, 0L));
    LongSet knownKeys = new LongOpenHashSet(joinKeys);
    for (long key : polls.joinKeys()) {
      if (knownKeys.add(key)) {
        joinKeys.add(key);
        joinBounds.add(quotaSum + 1);
      }
    }
  }

  /** Adds to {@code itemCaps} the items that only a joining site names. */
  void addUnnamedItems(Map<String, Long> itemCaps) {
    minItemCaps.keySet().forEach(name -> itemCaps.putIfAbsent(name, quotaSum));
  }

  SparseVector addJoins(SparseVector polled) {
    return polled.add(CountSums.createVector(joinKeys, joinBounds).removeKeys(polled.keys()));
  }

  boolean areDue() {
    return due;
  }
}
