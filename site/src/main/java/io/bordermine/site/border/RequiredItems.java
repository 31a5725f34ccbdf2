package io.bordermine.site.border;

import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Items of which every itemset of a scan contains at least one. Their counts in the window are
 * known, so once the newest segments add up to those counts, the scan can skip all older ones.
 */
final class RequiredItems {
  /** The search reads groups of segments with the window's baskets divided by this. */
  private static final int GROUP_DIVISOR = 64;

  /** The search ends after the window's baskets divided by this. */
  private static final int SEARCH_DIVISOR = 8;

  private final PreparedPlan prepared;
  private final BorderCounts counts;
  private final BitSet itemIndexes = new BitSet();

  /** Describes a scan that counts only supersets of the itemsets with plan {@code indexes}. */
  RequiredItems(PreparedPlan prepared, BorderCounts counts, IntStream indexes) {
    this.prepared = prepared;
    this.counts = counts;
    indexes.map(this::findRarestItemIndex).forEach(itemIndexes::set);
  }

  ScopeFilter getFilter() {
    return prepared.filter();
  }

  private int findRarestItemIndex(int index) {
    int parent = prepared.plan().getParent(index);
    return parent == Plan.ROOT ? index : findRarestItemIndex(parent);
  }

  /**
   * Returns a suffix of {@code window}, which {@link #counts} must describe, with all occurrences.
   */
  List<Segment> selectSegments(List<Segment> window, ScanContext context) {
    long basketCount = Segment.countBaskets(window);
    long missingCount = itemIndexes.stream().mapToLong(counts::getTrackedCount).sum();
    int start = window.size();
    for (long readCount = 0; missingCount > 0 && readCount < basketCount / SEARCH_DIVISOR; ) {
      int end = start;
      for (long limit = readCount + basketCount / GROUP_DIVISOR; readCount <= limit; ) {
        readCount += window.get(--start).getBasketCount();
      }
      int[] itemCounts = prepared.counter().countItems(window.subList(start, end), context);
      missingCount -=
          itemIndexes.stream().mapToLong(index -> itemCounts[prepared.plan().getItem(index)]).sum();
    }
    return missingCount == 0 ? window.subList(start, window.size()) : window;
  }
}
