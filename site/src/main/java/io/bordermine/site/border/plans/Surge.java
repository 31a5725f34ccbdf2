package io.bordermine.site.border.plans;

import io.bordermine.core.plan.Plan;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.resources.PreparedPlan;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the items that are far more popular in an update than in the window. Their candidates would
 * saturate the sketch and force a recount of the whole plan, so the update omits the rows of their
 * subtrees and recounts only those. See journal/decisions/new-items.md.
 */
final class Surge {
  /** A surging item's support in the update is at least this multiple of that in the window. */
  private static final int MIN_SUPPORT_RATIO = 4;

  /** Its count in the update is at least this multiple of the quota. */
  private static final int MIN_QUOTA_RATIO = 2;

  /** How many baskets a scan discards in the time that an update takes for one occurrence. */
  private static final int BASKETS_PER_OCCURRENCE = 64;

  private Surge() {}

  /** Returns the plan indexes whose rows are cheaper to recount than to update by {@code added}. */
  static BitSet findRows(
      PreparedPlan prepared,
      BorderCounts counts,
      long quota,
      List<Segment> added,
      ScanContext context) {
    long windowBaskets = counts.getTrackedCount(Plan.ROOT);
    long minOccurrenceCount = windowBaskets / BASKETS_PER_OCCURRENCE;
    BitSet rows = new BitSet();
    if (counts.getWatermark() == 0
        || added.stream().mapToLong(Segment::getByteSize).sum()
            <= Short.BYTES * minOccurrenceCount) {
      return rows;
    }
    Plan plan = prepared.plan();
    int[] addedCounts = prepared.counter().countItems(added, context);
    double minShare = (double) MIN_SUPPORT_RATIO * Segment.countBaskets(added) / windowBaskets;
    long occurrenceCount = 0;
    for (int item = 0; item < addedCounts.length; item++) {
      int index = plan.findChild(Plan.ROOT, item);
      if (plan.isExpanded(index)
          && addedCounts[item] >= MIN_QUOTA_RATIO * quota
          && addedCounts[item] >= minShare * counts.getTrackedCount(index)) {
        occurrenceCount += addedCounts[item];
        addSubtree(plan, index, rows);
      }
    }
    return occurrenceCount > minOccurrenceCount ? rows : new BitSet();
  }

  private static void addSubtree(Plan plan, int index, BitSet rows) {
    rows.set(index);
    for (int offset = plan.getChildStart(index); offset < plan.getChildEnd(index); offset++) {
      addSubtree(plan, plan.getChild(offset), rows);
    }
  }
}
