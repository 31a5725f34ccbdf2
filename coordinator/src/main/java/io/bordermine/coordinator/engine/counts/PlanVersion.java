package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * What distinguishes one version of a plan chain. Its itemsets are a prefix of those of every later
 * version, so the newest {@link Plan} provides the tree for all of them.
 *
 * @param ordinal the number of deltas from the empty plan
 * @param itemCount the number of tracked items
 * @param initialItemCount the items that were tracked after the first itemsets had been added under
 *     this quota, or {@link #ALL_ITEMS} until then. Every later item was rare at that time.
 */
public record PlanVersion(
    long id,
    int ordinal,
    int size,
    int itemCount,
    int initialItemCount,
    double quotaSupport,
    int minQuota,
    BitSet expanded) {
  private static final int ALL_ITEMS = Integer.MAX_VALUE;

  public static final PlanVersion EMPTY =
      new PlanVersion(0, 0, 1, 0, ALL_ITEMS, 0, 0, new BitSet());

  PlanVersion extend(long newId, PlanDelta delta) {
    BitSet newExpanded = (BitSet) expanded.clone();
    Arrays.stream(delta.expandedIndexes()).forEach(newExpanded::set);
    int addedCount = delta.itemNames().size() + delta.candidateKeys().length;
    int newItemCount = itemCount + delta.itemNames().size();
    int earlierCount = delta.quotaSupport() == quotaSupport ? initialItemCount : ALL_ITEMS;
    return new PlanVersion(
        newId,
        ordinal + 1,
        size + addedCount,
        newItemCount,
        addedCount == 0 ? earlierCount : Math.min(earlierCount, newItemCount),
        delta.quotaSupport(),
        delta.minQuota(),
        BitSet.valueOf(newExpanded.toLongArray()));
  }

  public boolean isEmpty() {
    return ordinal == 0;
  }

  public boolean isBefore(PlanVersion other) {
    return ordinal < other.ordinal;
  }

  /**
   * Returns whether {@code later} expands an itemset that this version tracks but does not expand.
   */
  boolean lacksExpansionOf(PlanVersion later) {
    for (int index = expanded.nextClearBit(1);
        index < size;
        index = expanded.nextClearBit(index + 1)) {
      if (later.expanded.get(index)) {
        return true;
      }
    }
    return false;
  }

  public long getQuota(long basketCount) {
    return Plan.computeQuota(quotaSupport, minQuota, basketCount);
  }

  /**
   * Returns whether this version joins {@code parent} with its sibling that ends in {@code item}.
   */
  boolean isJoin(Plan tree, int parent, int item) {
    return expanded.get(parent) && isExpanded(tree.findChild(tree.getParent(parent), item));
  }

  boolean isTracked(Plan tree, int parent, int item) {
    int index = tree.findChild(parent, item);
    return index != Plan.ABSENT && index < size;
  }

  Set<String> listTrackedItems(Plan tree) {
    return new HashSet<>(tree.getItemNames().subList(0, itemCount));
  }

  boolean isExpanded(int index) {
    return index != Plan.ABSENT && expanded.get(index);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PlanVersion version && version.id == id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }
}
