package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;

/**
 * Bounds the itemsets that the settled version does not track. Each has a subset that is a
 * candidate, or is tracked but not expanded.
 */
final class CandidateSearch {
  private final Totals totals;
  private final ExcessTable excesses;
  private final Map<String, Long> itemExcesses;
  private final TierLayout layout;
  private final Plan plan;
  private final PlanVersion settled;
  private final IntToLongFunction counts;
  private final long quotaSum;
  private final long maxSurplus;
  private final BitSet surplusRows;
  private final long[] minSums = new long[ExcessTable.PAGE_ROWS];

  /** Whether the count at a plan index keeps all joins of that itemset within the cutoff. */
  private final IntPredicate isLow;

  /** Only higher bounds are of interest. */
  private long cutoff;

  private int nextSurplusRow;

  /** Receives a join with its bound. */
  interface JoinVisitor {
    void accept(int parent, int item, long bound);
  }

  private CandidateSearch(
      CountSums sums, TierLayout layout, IntToLongFunction counts, long quotaSum, long maxSurplus) {
    totals = sums.totals;
    excesses = sums.getExcesses();
    itemExcesses = sums.getItemExcesses();
    this.layout = layout;
    this.plan = layout.plan();
    this.settled = layout.settled();
    this.counts = counts;
    this.quotaSum = quotaSum;
    this.maxSurplus = maxSurplus;
    isLow = index -> counts.applyAsLong(index) <= cutoff;
    surplusRows = maxSurplus == 0 ? new BitSet() : layout.absent().getSurplusRows();
  }

  /** Returns a search whose bounds hold. */
  static CandidateSearch createSound(CountSums sums, TierSnapshot snapshot) {
    TierLayout layout = snapshot.getLayout();
    return new CandidateSearch(
        sums,
        layout,
        snapshot.getCounts()::getUpperBound,
        layout.quotaSum(),
        layout.absent().computeMaxSurplus());
  }

  /** Returns a search that leaves out the absent sites' widths, which no poll can reduce. */
  static CandidateSearch createWithoutWidths(CountSums sums, TierSnapshot snapshot) {
    TierLayout layout = snapshot.getLayout();
    return new CandidateSearch(
        sums, layout, snapshot.getCounts()::getLowerBound, layout.getPresentQuotaSum(), 0);
  }

  /** Returns the highest bound. */
  long computeBound() {
    if (settled.isEmpty()) {
      // Some sites have not reported their excesses yet.
      return layout.basketCount();
    }
    cutoff = quotaSum;
    visitItems((_, cap) -> cutoff = cap);
    // A step in progress has polled these at some sites, which then have no quota for them.
    long waitingQuotaSum = quotaSum - layout.newestQuotaSum();
    for (int index = settled.size(); index < plan.size(); index++) {
      int parent = plan.getParent(index);
      int item = plan.getItem(index);
      long cap = waitingQuotaSum + totals.getTotal(index);
      if (parent == Plan.ROOT) {
        String name = plan.getItemNames().get(item);
        cutoff =
            Math.max(
                cutoff,
                cap
                    + itemExcesses.getOrDefault(name, 0L)
                    + layout.absent().getItemExcesses().getOrDefault(name, 0L));
      } else {
        cutoff = Math.max(cutoff, boundJoin(parent, item, cap + sumExcesses(parent, item)));
      }
    }
    BitSet expanded = settled.expanded();
    for (int index = expanded.nextClearBit(1);
        index < settled.size();
        index = expanded.nextClearBit(index + 1)) {
      if (counts.applyAsLong(index) > cutoff && !isLeaf(index)) {
        cutoff = counts.applyAsLong(index);
      }
    }
    // The joins of an expanded itemset that no site names stay within the quotas and surpluses.
    long unnamedBound = quotaSum + maxSurplus;
    for (int index = 1; index < settled.size() && cutoff < unnamedBound; index++) {
      if (counts.applyAsLong(index) > cutoff && !isLeaf(index)) {
        cutoff = Math.min(counts.applyAsLong(index), unnamedBound);
      }
    }
    visitNamedJoins((_, _, bound) -> cutoff = bound);
    return Math.min(cutoff, layout.basketCount());
  }

  /** Returns the untracked items that some site names, with their bounds. */
  Map<String, Long> sumItemCaps() {
    Map<String, Long> caps = new HashMap<>();
    visitItemCaps(caps::put);
    return caps;
  }

  /** Visits the same items. One may come twice, the second time with its full cap. */
  void visitItemCaps(ObjLongConsumer<String> visitor) {
    cutoff = Long.MIN_VALUE;
    visitItems(visitor);
  }

  /**
   * Visits the named items above the cutoff. One may come twice, the second time with its full cap.
   */
  private void visitItems(ObjLongConsumer<String> visitor) {
    Set<String> tracked = layout.absent().getTrackedItems();
    BiConsumer<String, Long> filter =
        (name, excess) -> {
          if (quotaSum + excess > cutoff && !tracked.contains(name)) {
            visitor.accept(name, quotaSum + excess);
          }
        };
    itemExcesses.forEach(filter);
    layout
        .absent()
        .getItemExcesses()
        .forEach(
            (name, excess) -> filter.accept(name, excess + itemExcesses.getOrDefault(name, 0L)));
  }

  /**
   * Returns the joins whose bounds reach {@code minBound}, which must exceed the quota sum, or
   * nothing if they are more than {@code maxCount}.
   */
  Optional<SparseVector> selectJoins(long minBound, long maxCount) {
    LongArrayList keys = new LongArrayList();
    LongArrayList bounds = new LongArrayList();
    cutoff = minBound - 1;
    visitNamedJoins((parent, item, bound) -> {
      if (keys.size() / 2 <= maxCount) {
        keys.add(Plan.createKey(parent, item));
        bounds.add(bound);
      }
    });
    // Of a join that has come twice, this keeps the full bound.
    long[] sortedKeys = keys.toLongArray();
    long[] sortedBounds = bounds.toLongArray();
    SparseVector.sortPairs(sortedKeys, sortedBounds);
    int size = 0;
    for (int offset = 0; offset < sortedKeys.length; offset++) {
      sortedKeys[size] = sortedKeys[offset];
      sortedBounds[size] = sortedBounds[offset];
      size += offset + 1 < sortedKeys.length && sortedKeys[offset + 1] == sortedKeys[size] ? 0 : 1;
    }
    return size > maxCount
        ? Optional.empty()
        : Optional.of(
            new SparseVector(Arrays.copyOf(sortedKeys, size), Arrays.copyOf(sortedBounds, size)));
  }

  /** Counts the same joins without storing them. One that an absent site names may count twice. */
  long countJoins(long minBound) {
    long[] count = {0};
    cutoff = minBound - 1;
    visitNamedJoins((_, _, _) -> count[0]++);
    return count[0];
  }

  /**
   * Visits the joins of {@code parent} that sites in the sums name, if they reach {@code minBound}.
   */
  void visitJoins(int parent, long minBound, JoinVisitor visitor) {
    cutoff = minBound - 1;
    long minSum = computeMinSum(parent);
    if (excesses.getPageBound(parent) >= minSum && !isLow.test(parent)) {
      Arrays.fill(minSums, Long.MAX_VALUE);
      minSums[parent % ExcessTable.PAGE_ROWS] = minSum;
      excesses.visitPage(
          parent,
          minSums,
          (_, item, sum) -> {
            visitJoin(parent, item, sum, visitor);
            return Plan.ABSENT;
          });
    }
  }

  /** Returns the lowest excess sum with which a join of {@code parent} can exceed the cutoff. */
  private long computeMinSum(int parent) {
    long surplus =
        surplusRows.get(parent) ? Math.min(maxSurplus, layout.absent().getRowSurplus(parent)) : 0;
    return Math.max(1, cutoff + 1 - quotaSum - surplus);
  }

  /** Visits the page of rows that begins at {@code start}, unless the table rules it out. */
  private void visitPage(int start, JoinVisitor visitor) {
    if (!isPageOpen(start, cutoff + 1 - quotaSum - maxSurplus)) {
      return;
    }
    long lowestMinSum = Long.MAX_VALUE;
    for (int row = 0; row < ExcessTable.PAGE_ROWS; row++) {
      minSums[row] = computeMinSum(start + row);
      lowestMinSum = Math.min(lowestMinSum, minSums[row]);
    }
    if (isPageOpen(start, lowestMinSum)) {
      excesses.visitPage(
          start, minSums, (parent, item, sum) -> visitCandidate(parent, item, sum, visitor));
    }
  }

  private boolean isPageOpen(int start, long minSum) {
    return excesses.findRowAbove(start, start + 1, minSum - 1, isLow) == start;
  }

  private int visitCandidate(int parent, int item, long sum, JoinVisitor visitor) {
    // The cutoff may have risen within the page.
    if (quotaSum + sum + maxSurplus <= cutoff) {
      return Plan.ABSENT;
    }
    if (isLow.test(parent)) {
      return parent;
    }
    int sibling = PlanMapping.findSibling(plan, parent, item);
    if (sibling != Plan.ABSENT && isLow.test(sibling)) {
      return sibling;
    }
    visitJoin(parent, item, sum, visitor);
    return Plan.ABSENT;
  }

  boolean isLeaf(int index) {
    return layout.space().isLeaf(plan, plan.getParent(index), plan.getItem(index));
  }

  /** Visits the joins above the cutoff. One may come twice, the second time with its full bound. */
  private void visitNamedJoins(JoinVisitor visitor) {
    int end = settled.size();
    nextSurplusRow = 0;
    for (int index = 1; (index = findOpenRow(index, end)) < end; ) {
      int start = index - index % ExcessTable.PAGE_ROWS;
      visitPage(start, visitor);
      index = start + ExcessTable.PAGE_ROWS;
    }
    SparseVector borrowed = layout.absent().getExcesses();
    for (int offset = 0; offset < borrowed.size(); offset++) {
      int parent = Plan.getKeyParent(borrowed.keys()[offset]);
      int item = Plan.getKeyItem(borrowed.keys()[offset]);
      long excess = borrowed.values()[offset];
      if (quotaSum + maxSurplus + excesses.getPageBound(parent) + excess > cutoff) {
        visitJoin(parent, item, excesses.getSum(parent, item) + excess, visitor);
      }
    }
  }

  /** Returns the first row in a range that has a surplus or a high excess sum, or {@code end}. */
  private int findOpenRow(int start, int end) {
    if (nextSurplusRow < start) {
      int found = surplusRows.nextSetBit(start);
      nextSurplusRow = found < 0 ? end : Math.min(found, end);
    }
    return excesses.findRowAbove(start, nextSurplusRow, cutoff - quotaSum, isLow);
  }

  private void visitJoin(int parent, int item, long excessSum, JoinVisitor visitor) {
    long bound = boundJoin(parent, item, quotaSum + excessSum);
    // An absent site still has an excess for a join that the others track.
    if (bound > cutoff && !settled.isTracked(plan, parent, item)) {
      visitor.accept(parent, item, bound);
    }
  }

  private long sumExcesses(int parent, int item) {
    SparseVector absent = layout.absent().getExcesses();
    int offset = Arrays.binarySearch(absent.keys(), Plan.createKey(parent, item));
    return excesses.getSum(parent, item) + (offset < 0 ? 0 : absent.values()[offset]);
  }

  /** Returns 0 if the bound is of no interest, or if the settled version has no such join. */
  private long boundJoin(int parent, int item, long capSum) {
    int sibling =
        capSum + maxSurplus > cutoff && settled.isExpanded(parent)
            ? PlanMapping.findSibling(plan, parent, item)
            : Plan.ABSENT;
    if (!settled.isExpanded(sibling)) {
      return 0;
    }
    long surplus = Math.min(maxSurplus, layout.absent().getSurplus(parent, sibling));
    return Math.min(
        capSum + surplus, Math.min(counts.applyAsLong(parent), counts.applyAsLong(sibling)));
  }
}
