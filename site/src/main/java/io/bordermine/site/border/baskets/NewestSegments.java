package io.bordermine.site.border.baskets;

import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.resources.PreparedPlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;

/**
 * Selects the segments that one scan must read. Each item's count in the window is known, so once
 * the newest segments add up to it, no older one has an itemset with that item.
 */
public final class NewestSegments {
  /** The search first reads the window's baskets divided by this, and then doubles them. */
  private static final int FIRST_GROUP_DIVISOR = 512;

  /** The search ends after the window's baskets divided by this. */
  private static final int SEARCH_DIVISOR = 8;

  private final PreparedPlan prepared;
  private final BorderCounts counts;
  private final PrimitiveIterator.OfLong requiredKeys;

  /** The count of each item in the selected segments. */
  private final int[] itemCounts;

  private boolean wholeWindow;

  /** Describes a scan for the itemsets with {@code keys} and their supersets. */
  public NewestSegments(PreparedPlan prepared, BorderCounts counts, LongStream keys) {
    this.prepared = prepared;
    this.counts = counts;
    requiredKeys = keys.iterator();
    itemCounts = new int[prepared.plan().getItemNames().size()];
  }

  /** Does the same for the itemsets with plan {@code indexes}. */
  public NewestSegments(PreparedPlan prepared, BorderCounts counts, BitSet indexes) {
    this(
        prepared,
        counts,
        indexes.stream()
            .mapToLong(index ->
                Plan.createKey(prepared.plan().getParent(index), prepared.plan().getItem(index))));
  }

  ScopeFilter getFilter() {
    return prepared.filter();
  }

  /**
   * Returns a suffix of {@code window}, which {@link #counts} must describe, with all occurrences.
   */
  List<Segment> selectSegments(List<Segment> window, ScanContext context) {
    long basketCount = Segment.countBaskets(window);
    int start = window.size();
    long readCount = 0;
    while (requiredKeys.hasNext()) {
      long key = requiredKeys.nextLong();
      while (!hasAllOccurrences(key)) {
        // A segment with half of the window would save too little to be worth its own pass.
        if (readCount >= basketCount / SEARCH_DIVISOR
            || window.get(start - 1).getBasketCount() > basketCount / 2) {
          wholeWindow = true;
          return window;
        }
        int end = start;
        long limit = Math.max(2 * readCount, basketCount / FIRST_GROUP_DIVISOR);
        while (readCount <= Math.min(limit, basketCount / SEARCH_DIVISOR)) {
          readCount += window.get(--start).getBasketCount();
        }
        int[] added = prepared.counter().countItems(window.subList(start, end), context);
        Arrays.setAll(itemCounts, item -> itemCounts[item] + added[item]);
      }
    }
    return window.subList(start, window.size());
  }

  /** Returns whether the selected segments have all baskets with the itemset of {@code key}. */
  public boolean hasAllOccurrences(long key) {
    Plan plan = prepared.plan();
    boolean complete = wholeWindow || isComplete(Plan.getKeyItem(key));
    for (int index = Plan.getKeyParent(key);
        !complete && index != Plan.ROOT;
        index = plan.getParent(index)) {
      complete = isComplete(plan.getItem(index));
    }
    return complete;
  }

  private boolean isComplete(int item) {
    return itemCounts[item] == counts.getTrackedCount(prepared.plan().findChild(Plan.ROOT, item));
  }
}
