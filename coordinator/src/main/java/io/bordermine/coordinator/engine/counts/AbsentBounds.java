package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * What the sites that lack a tier's settled version add to its sums. Each of them is bounded under
 * its own plan and quota. Sites may be added concurrently; afterwards the instance is read-only.
 */
public final class AbsentBounds {
  private final Plan tree;
  private final PlanVersion settled;

  /** The arrays of bounds start at this plan index. Below it, the totals include every site. */
  private final int firstIndex;

  private final long[] lowerSums;
  private final long[] upperSums;

  /**
   * For an itemset that the tier expands and some sites do not: by how much its joins can exceed
   * the quotas of those sites.
   */
  private final Int2LongOpenHashMap joinSurpluses = new Int2LongOpenHashMap();

  /** The sum over the sites of each one's highest surplus. */
  private long surplusSum;

  /** The excesses, under the tier's plan, of the sites whose reports are not in its sums. */
  private SparseVector excesses = SparseVector.EMPTY;

  private final Map<String, Long> itemExcesses = new HashMap<>();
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

  /** Adds a site at an earlier version of the tier's chain, whose report is in the sums. */
  public void addEarlierVersion(SiteReport report) {
    PlanVersion version = report.version;
    addBounds(
        report,
        version.size(),
        index -> index < version.size() ? index : Plan.ABSENT,
        item -> item);
  }

  /** Adds a site whose report is from another chain, and is therefore not in the sums. */
  public void addOtherChain(SiteReport report) {
    int[] items = mapItems(report);
    int[] indexes = new int[settled.size()];
    for (int index = 1; index < indexes.length; index++) {
      indexes[index] = report.findChild(indexes[tree.getParent(index)], items[tree.getItem(index)]);
    }
    addBounds(report, 1, index -> indexes[index], item -> items[item]);
    addExcesses(
        report,
        invert(indexes, report.tree.size()),
        invert(items, report.tree.getItemNames().size()));
  }

  /**
   * Omits the items that the two plans order differently, because their joins do not correspond.
   */
  private int[] mapItems(SiteReport report) {
    int[] items = tree.getItemNames().stream().mapToInt(report::findItem).toArray();
    for (int item = 0, highest = Plan.ABSENT; item < items.length; item++) {
      items[item] = items[item] > highest ? items[item] : Plan.ABSENT;
      highest = Math.max(highest, items[item]);
    }
    return items;
  }

  private static int[] invert(int[] mapping, int size) {
    int[] inverse = new int[size];
    Arrays.fill(inverse, Plan.ABSENT);
    for (int index = 0; index < mapping.length; index++) {
      if (mapping[index] != Plan.ABSENT) {
        inverse[mapping[index]] = index;
      }
    }
    return inverse;
  }

  /** Bounds the itemsets from {@code start} on. The mappings lead from the tier to the report. */
  private void addBounds(
      SiteReport report, int start, IntUnaryOperator indexes, IntUnaryOperator items) {
    long[] lower = new long[settled.size() - start];
    long[] upper = new long[lower.length];
    IntToLongFunction upperBounds =
        index -> index < start ? report.counts[index] : upper[index - start];
    for (int index = start; index < settled.size(); index++) {
      int parent = tree.getParent(index);
      int item = tree.getItem(index);
      int own = indexes.applyAsInt(index);
      SiteReport.Interval interval;
      long subsetBound = Long.MAX_VALUE;
      if (own != Plan.ABSENT) {
        interval = new SiteReport.Interval(report.counts[own], report.counts[own]);
      } else if (parent == Plan.ROOT) {
        interval = report.boundItemset(List.of(tree.getItemNames().get(item)));
      } else {
        int sibling = PlanMapping.findSibling(tree, parent, item);
        subsetBound = Math.min(upperBounds.applyAsLong(parent), upperBounds.applyAsLong(sibling));
        interval =
            report.version.isExpanded(indexes.applyAsInt(parent))
                    && report.version.isExpanded(indexes.applyAsInt(sibling))
                ? report.boundCandidate(indexes.applyAsInt(parent), items.applyAsInt(item))
                : new SiteReport.Interval(0, subsetBound);
      }
      lower[index - start] = interval.lower();
      upper[index - start] = Math.min(interval.upper(), subsetBound);
    }
    synchronized (this) {
      for (int offset = 0; offset < lower.length; offset++) {
        lowerSums[start - firstIndex + offset] += lower[offset];
        upperSums[start - firstIndex + offset] += upper[offset];
      }
      long highestSurplus = 0;
      for (int index = 1; index < settled.size(); index++) {
        if (settled.isExpanded(index) && !report.version.isExpanded(indexes.applyAsInt(index))) {
          long surplus = upperBounds.applyAsLong(index) - report.quota;
          if (surplus > 0) {
            joinSurpluses.addTo(index, surplus);
            highestSurplus = Math.max(highestSurplus, surplus);
          }
        }
      }
      surplusSum += highestSurplus;
      quotaSum += report.quota;
      basketCount += report.basketCount;
    }
  }

  /**
   * Translates what the site names above its quota. The mappings lead from the report to the tier.
   */
  private void addExcesses(SiteReport report, int[] indexes, int[] items) {
    LongArrayList keys = new LongArrayList();
    LongArrayList values = new LongArrayList();
    Map<String, Long> siteItemExcesses = new HashMap<>(report.itemExcesses);
    for (int offset = -report.excesses.size(); offset < report.counts.length - 1; offset++) {
      // Negative offsets visit the site's candidates, and the others its tracked itemsets.
      long key =
          offset < 0
              ? report.excesses.keys()[~offset]
              : Plan.createKey(report.tree.getParent(offset + 1), report.tree.getItem(offset + 1));
      long excess =
          offset < 0 ? report.excesses.values()[~offset] : report.counts[offset + 1] - report.quota;
      int parent = indexes[Plan.getKeyParent(key)];
      int item = items[Plan.getKeyItem(key)];
      if (excess > 0 && parent == Plan.ROOT) {
        siteItemExcesses.put(report.tree.getItemNames().get(Plan.getKeyItem(key)), excess);
      } else if (excess > 0
          && parent != Plan.ABSENT
          && item != Plan.ABSENT
          && !settled.isTracked(tree, parent, item)
          && settled.isJoin(tree, parent, item)) {
        keys.add(Plan.createKey(parent, item));
        values.add(excess);
      }
    }
    settled.removeTrackedItems(tree, siteItemExcesses.keySet());
    SparseVector siteExcesses = CountSums.createVector(keys, values);
    synchronized (this) {
      excesses = excesses.add(siteExcesses);
      siteItemExcesses.forEach((name, excess) -> itemExcesses.merge(name, excess, Long::sum));
    }
  }

  boolean affectsTotals() {
    return Arrays.stream(upperSums).anyMatch(sum -> sum != 0);
  }

  /** Returns {@code totals} itself if no site adds to them. */
  long[] addLowerBounds(long[] totals) {
    return addSums(totals, lowerSums);
  }

  long[] addUpperBounds(long[] totals) {
    return addSums(totals, upperSums);
  }

  private long[] addSums(long[] totals, long[] sums) {
    if (Arrays.stream(sums).allMatch(sum -> sum == 0)) {
      return totals;
    }
    long[] bounds = totals.clone();
    for (int offset = 0; offset < sums.length; offset++) {
      bounds[firstIndex + offset] += sums[offset];
    }
    return bounds;
  }

  /** Returns by how much any join can exceed the quotas and excesses of the sites. */
  long computeMaxSurplus() {
    long highest = 0;
    long second = 0;
    for (long surplus : joinSurpluses.values().toLongArray()) {
      second = Math.clamp(surplus, second, highest);
      highest = Math.max(highest, surplus);
    }
    return Math.min(surplusSum, highest + second);
  }

  /** Returns the same for the join of the itemsets at two plan indexes. */
  long getSurplus(int parent, int sibling) {
    return Math.min(surplusSum, joinSurpluses.get(parent) + joinSurpluses.get(sibling));
  }

  SparseVector getExcesses() {
    return excesses;
  }

  Map<String, Long> getItemExcesses() {
    return itemExcesses;
  }

  int getFirstIndex() {
    return firstIndex;
  }

  long getQuotaSum() {
    return quotaSum;
  }

  long getBasketCount() {
    return basketCount;
  }
}
