package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the sites that lack a tier's settled version add to its sums. Each of them is bounded under
 * its own plan and quota. Sites may be added concurrently, but not while {@link AbsentCohorts} are.
 * Afterwards the instance is read-only.
 */
public final class AbsentBounds {
  final Plan tree;
  final PlanVersion settled;

  /** The arrays of bounds start at this plan index. Below it, the totals include every site. */
  private final int firstIndex;

  private final long[] lowerSums;
  private final long[] upperSums;

  /**
   * For an itemset that the tier expands and some sites do not: by how much its joins can exceed
   * the quotas of those sites.
   */
  private final Int2LongOpenHashMap joinSurpluses = new Int2LongOpenHashMap();

  /** By plan index: the highest of its children's surpluses. */
  private final Int2LongOpenHashMap highestChildSurpluses = new Int2LongOpenHashMap();

  /** The sum over the sites of each one's highest surplus. */
  private long surplusSum;

  /** Negative until it has been computed for the sites so far. */
  private long maxSurplus;

  private @Nullable BitSet surplusRows;

  /** The excesses, under the tier's plan, of the sites whose reports are not in its sums. */
  private SparseVector excesses = SparseVector.EMPTY;

  private final Map<String, Long> itemExcesses = new HashMap<>();
  private @Nullable Set<String> trackedItems;

  /** This many of the upper sums are known to be 0. */
  private int zeroCount;

  private long quotaSum;
  private long basketCount;

  /** {@code firstIndex} is the lowest plan index whose total lacks one of the sites. */
  public AbsentBounds(Plan tree, PlanVersion settled, int firstIndex) {
    this.tree = tree;
    this.settled = settled;
    this.firstIndex = firstIndex;
    lowerSums = new long[settled.size() - firstIndex];
    upperSums = new long[lowerSums.length];
  }

  /** Adds {@code site}. It keeps its bounds for other versions of the same tier. */
  public void addSite(AbsentSite site) {
    synchronized (site) {
      site.extendTo(tree, settled);
      addBounds(site, selectCandidateExcesses(site));
    }
  }

  private SparseVector selectCandidateExcesses(AbsentSite site) {
    LongArrayList keys = new LongArrayList();
    LongArrayList values = new LongArrayList();
    for (int offset = 0; offset < site.excessKeys.size(); offset++) {
      long key = site.excessKeys.getLong(offset);
      int parent = Plan.getKeyParent(key);
      int item = Plan.getKeyItem(key);
      if (settled.isJoin(tree, parent, item) && !settled.isTracked(tree, parent, item)) {
        keys.add(key);
        values.add(site.excesses.getLong(offset));
      }
    }
    return CountSums.createVector(keys, values);
  }

  private synchronized void addBounds(AbsentSite site, SparseVector siteExcesses) {
    for (int index = site.firstIndex; index < settled.size(); index++) {
      addInterval(
          index,
          site.lowerBounds.getInt(index - site.firstIndex),
          site.upperBounds.getInt(index - site.firstIndex));
    }
    long highestSurplus = 0;
    for (int offset = 0; offset < site.surplusIndexes.size(); offset++) {
      int index = site.surplusIndexes.getInt(offset);
      highestSurplus =
          Math.max(
              highestSurplus, addSurplus(index, site.getUpperBound(index) - site.report.quota));
    }
    excesses = excesses.add(siteExcesses);
    site.itemExcesses.forEach((name, excess) -> itemExcesses.merge(name, excess, Long::sum));
    addTotals(site.report.quota, site.report.basketCount, highestSurplus);
  }

  void addInterval(int index, long lower, long upper) {
    lowerSums[index - firstIndex] += lower;
    upperSums[index - firstIndex] += upper;
  }

  /** Returns {@code surplus}, or 0 if the itemset at {@code index} has no joins. */
  long addSurplus(int index, long surplus) {
    if (surplus == 0 || !settled.isExpanded(index)) {
      return 0;
    }
    long sum = joinSurpluses.addTo(index, surplus) + surplus;
    highestChildSurpluses.mergeLong(tree.getParent(index), sum, Math::max);
    return surplus;
  }

  /**
   * Completes the addition of sites that exceed their quotas for no join by more than {@code
   * surplus}.
   */
  void addTotals(long quota, long baskets, long surplus) {
    quotaSum += quota;
    basketCount += baskets;
    surplusSum += surplus;
    maxSurplus = -1;
    surplusRows = null;
  }

  /** Returns the lowest plan index to whose total a site may add, or {@code planSize} if none. */
  synchronized int findFirstBoundedIndex(int planSize) {
    while (zeroCount < upperSums.length && upperSums[zeroCount] == 0) {
      zeroCount++;
    }
    return zeroCount == upperSums.length ? planSize : firstIndex + zeroCount;
  }

  /** Returns the lower bounds from {@code start}, which is at most the first bounded index. */
  long[] addLowerBounds(long[] totals, int start) {
    return addSums(totals, lowerSums, start);
  }

  long[] addUpperBounds(long[] totals, int start) {
    return addSums(totals, upperSums, start);
  }

  private long[] addSums(long[] totals, long[] sums, int start) {
    long[] bounds = Arrays.copyOfRange(totals, start, totals.length);
    for (int index = Math.max(start, firstIndex); index < settled.size(); index++) {
      bounds[index - start] += sums[index - firstIndex];
    }
    return bounds;
  }

  /** Returns the settled version's items, some of which an absent site names as untracked. */
  synchronized Set<String> getTrackedItems() {
    if (trackedItems == null) {
      trackedItems = basketCount == 0 ? Set.of() : settled.listTrackedItems(tree);
    }
    return trackedItems;
  }

  /** Returns by how much any join can exceed the quotas and excesses of the sites. */
  synchronized long computeMaxSurplus() {
    if (maxSurplus < 0) {
      long highest = 0;
      long second = 0;
      for (long surplus : joinSurpluses.values().toLongArray()) {
        second = Math.clamp(surplus, second, highest);
        highest = Math.max(highest, surplus);
      }
      maxSurplus = Math.min(surplusSum, highest + second);
    }
    return maxSurplus;
  }

  /** Returns the same for all joins of the itemset at the plan index {@code parent}. */
  long getRowSurplus(int parent) {
    return highestChildSurpluses.get(tree.getParent(parent)) + joinSurpluses.get(parent);
  }

  /** Returns the same for the join of the itemsets at two plan indexes. */
  long getSurplus(int parent, int sibling) {
    return Math.min(surplusSum, joinSurpluses.get(parent) + joinSurpluses.get(sibling));
  }

  /**
   * Returns the plan indexes whose joins can have a surplus. A join adds an item with a lower id,
   * so the surplus of a new item affects no older one.
   */
  synchronized BitSet getSurplusRows() {
    if (surplusRows == null) {
      surplusRows = new BitSet();
      for (int parent : highestChildSurpluses.keySet().toIntArray()) {
        int offset = tree.getChildStart(parent);
        while (!joinSurpluses.containsKey(tree.getChild(offset))) {
          offset++;
        }
        for (; offset < tree.getChildEnd(parent); offset++) {
          surplusRows.set(tree.getChild(offset));
        }
      }
    }
    return surplusRows;
  }

  SparseVector getExcesses() {
    return excesses;
  }

  Map<String, Long> getItemExcesses() {
    return itemExcesses;
  }

  long getQuotaSum() {
    return quotaSum;
  }

  long getBasketCount() {
    return basketCount;
  }
}
