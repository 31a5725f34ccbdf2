package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bounds of one site on the itemsets of a tier that its report lacks. A bound depends only on
 * the report and on the itemset's subsets, so each step of the tier adds just its own itemsets. One
 * thread uses an instance at a time.
 */
public final class AbsentSite {
  final SiteReport report;

  /** Whether the report is from another chain of versions, and thus not in the tier's sums. */
  private final boolean borrowed;

  /** The plan index of the first bound. */
  final int firstIndex;

  final IntArrayList lowerBounds = new IntArrayList();
  final IntArrayList upperBounds = new IntArrayList();

  /** The itemsets that the tier expands and the site does not, with bounds above its quota. */
  final IntArrayList surplusIndexes = new IntArrayList();

  /** For a borrowed report: what it names above its quota, under the keys of the tier's plan. */
  final LongArrayList excessKeys = new LongArrayList();

  final LongArrayList excesses = new LongArrayList();
  final Map<String, Long> itemExcesses = new HashMap<>();

  /** For a borrowed report: its plan index and its item id for each of the tier's. */
  private final IntArrayList reportIndexes = IntArrayList.of(Plan.ROOT);

  private final IntArrayList reportItems = new IntArrayList();
  private final int[] tierItems;
  private int highestReportItem = Plan.ABSENT;
  private PlanVersion bounded = PlanVersion.EMPTY;

  public AbsentSite(SiteReport report, boolean borrowed) {
    this.report = report;
    this.borrowed = borrowed;
    firstIndex = borrowed ? 1 : report.version.size();
    tierItems = new int[borrowed ? report.tree.getItemNames().size() : 0];
    Arrays.fill(tierItems, Plan.ABSENT);
    if (borrowed) {
      itemExcesses.putAll(report.itemExcesses);
      report.visitExcesses(
          Plan.ROOT,
          (item, excess) -> itemExcesses.put(report.tree.getItemNames().get(item), excess));
    }
  }

  /**
   * Adds the bounds that {@code version}, a prefix of {@code tree}, needs beyond the earlier ones.
   */
  void extendTo(Plan tree, PlanVersion version) {
    if (!bounded.isBefore(version)) {
      return;
    }
    if (borrowed) {
      mapItemsets(tree, version);
    }
    // The headroom spares small steps a copy, and doubling would waste much more.
    int boundCount = version.size() - firstIndex;
    if (boundCount > upperBounds.elements().length) {
      lowerBounds.ensureCapacity(boundCount + boundCount / 32);
      upperBounds.ensureCapacity(boundCount + boundCount / 32);
    }
    for (int index = firstIndex + upperBounds.size(); index < version.size(); index++) {
      addBounds(tree, index);
    }
    BitSet expanded = (BitSet) version.expanded().clone();
    expanded.andNot(bounded.expanded());
    if (!borrowed) {
      expanded.andNot(report.version.expanded());
    }
    expanded.stream()
        .filter(index -> index != Plan.ROOT && !report.version.isExpanded(toReportIndex(index)))
        .filter(index -> getUpperBound(index) > report.quota)
        .forEach(surplusIndexes::add);
    bounded = version;
  }

  long getUpperBound(int index) {
    return index < firstIndex ? report.counts[index] : upperBounds.getInt(index - firstIndex);
  }

  private int toReportIndex(int index) {
    return borrowed ? reportIndexes.getInt(index) : index < firstIndex ? index : Plan.ABSENT;
  }

  /**
   * Omits the items that the two plans order differently, because their joins do not correspond.
   */
  private void mapItemsets(Plan tree, PlanVersion version) {
    for (int item = reportItems.size(); version.isTracked(tree, Plan.ROOT, item); item++) {
      int own = report.findItem(tree.getItemNames().get(item));
      reportItems.add(own > highestReportItem ? own : Plan.ABSENT);
      if (own > highestReportItem) {
        highestReportItem = own;
        tierItems[own] = item;
      }
    }
    for (int index = reportIndexes.size(); index < version.size(); index++) {
      int parent = index;
      int own =
          report.findChild(
              reportIndexes.getInt(tree.getParent(index)), reportItems.getInt(tree.getItem(index)));
      reportIndexes.add(own);
      if (own != Plan.ABSENT) {
        // A join adds an item with a lower id, which has been mapped by now.
        report.visitExcesses(own, (item, excess) -> addExcess(parent, tierItems[item], excess));
      }
    }
  }

  private void addExcess(int parent, int item, long excess) {
    if (item != Plan.ABSENT) {
      excessKeys.add(Plan.createKey(parent, item));
      excesses.add(excess);
    }
  }

  private void addBounds(Plan tree, int index) {
    int parent = tree.getParent(index);
    int item = tree.getItem(index);
    int own = toReportIndex(index);
    SiteReport.Interval interval;
    long subsetBound = Long.MAX_VALUE;
    if (own != Plan.ABSENT) {
      interval = new SiteReport.Interval(report.counts[own], report.counts[own]);
    } else if (parent == Plan.ROOT) {
      interval = report.boundItemset(List.of(tree.getItemNames().get(item)));
    } else {
      int sibling = PlanMapping.findSibling(tree, parent, item);
      subsetBound = Math.min(getUpperBound(parent), getUpperBound(sibling));
      interval =
          report.version.isExpanded(toReportIndex(parent))
                  && report.version.isExpanded(toReportIndex(sibling))
              ? report.boundCandidate(
                  toReportIndex(parent), borrowed ? reportItems.getInt(item) : item)
              : new SiteReport.Interval(0, subsetBound);
    }
    lowerBounds.add(Math.toIntExact(interval.lower()));
    upperBounds.add(Math.toIntExact(Math.min(interval.upper(), subsetBound)));
  }
}
