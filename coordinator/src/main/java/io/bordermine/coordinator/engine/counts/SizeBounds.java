package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.CountInterval;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Bounds the size of a result from the levels that an unfinished plan has counted. Dense baskets
 * show their exponential number of subsets after two levels, long before those could be counted.
 */
final class SizeBounds {
  /** The search for a fitting threshold ends when its interval is within this factor. */
  private static final double SEARCH_PRECISION = 1.1;

  private final TierSnapshot snapshot;
  private final Plan plan;
  private final SearchSpace space;
  private final int maxDepth;
  private final double maxSize;

  /** A stack: for each call of {@link #computeMinSize}, the baskets that its children lack. */
  private final LongArrayList losses = new LongArrayList();

  /** Sizes above {@code maxSize} are not told apart. */
  SizeBounds(TierSnapshot snapshot, long maxSize) {
    this.snapshot = snapshot;
    this.maxSize = (double) maxSize;
    plan = snapshot.getLayout().plan();
    space = snapshot.getLayout().space();
    maxDepth = space.maxLength() - space.scope().requiredItems().size();
  }

  /** Returns whether more than {@code maxSize} itemsets certainly reach {@code minCount}. */
  boolean provesExcess(long minCount) {
    // A basket without the required items is empty, so the root stands for those that have them.
    int root = Plan.ROOT;
    for (int item = 0; item < plan.getItemNames().size(); item++) {
      root = isRequired(item) ? plan.findChild(Plan.ROOT, item) : root;
    }
    return root == Plan.ROOT
        ? computeMinSize(root, getBasketCount(), getBasketCount(), 0, minCount) - 1 > maxSize
        : computeMinSize(
                Plan.ROOT, snapshot.getLowerBound(root), snapshot.getUpperBound(root), 0, minCount)
            > maxSize;
  }

  /** Returns about the highest count from {@code failedCount} on that {@link #provesExcess}. */
  long findExceedingCount(long failedCount, long fittingCount) {
    return bisectCounts(failedCount, fittingCount, this::provesExcess).lowerBound();
  }

  /**
   * Narrows the interval whose lower end {@code exceeds} the limit, and whose upper end does not.
   */
  private static CountInterval bisectCounts(long low, long high, LongPredicate exceeds) {
    while (high > Math.max((double) low + 1, SEARCH_PRECISION * low)) {
      long middle = Math.clamp((long) Math.sqrt((double) low * high), low + 1, high - 1);
      if (exceeds.test(middle)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return new CountInterval(low, high);
  }

  private long getBasketCount() {
    return snapshot.getLayout().basketCount();
  }

  private boolean isRequired(int item) {
    return space.scope().requiredItems().contains(plan.getItemNames().get(item));
  }

  /**
   * Returns a lower bound on the frequent itemsets in the subtree of {@code index}. Each added item
   * removes at most the baskets that lack it, so items whose losses fit together combine freely.
   */
  private double computeMinSize(int index, long lower, long upper, int depth, long minCount) {
    if (depth >= maxDepth || plan.getChildStart(index) == plan.getChildEnd(index)) {
      return 1;
    }
    double size = 1;
    int firstLoss = losses.size();
    long slack = lower - minCount;
    for (int offset = plan.getChildStart(index), end = plan.getChildEnd(index);
        offset < end && size <= maxSize;
        offset++) {
      int child = plan.getChild(offset);
      long count = snapshot.getLowerBound(child);
      if (count >= minCount && (depth > 0 || !isRequired(plan.getItem(child)))) {
        size += computeMinSize(child, count, snapshot.getUpperBound(child), depth + 1, minCount);
        if (upper - count <= slack) {
          losses.add(upper - count);
        }
      }
    }
    // The subsets of a single item are in the size already.
    if (losses.size() - firstLoss > 1) {
      size =
          Math.max(
              size, SizeCurve.countSubsets(countFittingLosses(firstLoss, slack), maxDepth - depth));
    }
    losses.size(firstLoss);
    return size;
  }

  /** Returns the most {@link #losses} from {@code start} on whose sum is within {@code slack}. */
  private int countFittingLosses(int start, long slack) {
    Arrays.sort(losses.elements(), start, losses.size());
    int end = start;
    for (; end < losses.size() && losses.getLong(end) <= slack; end++) {
      slack -= losses.getLong(end);
    }
    return end - start;
  }

  /**
   * Returns a low threshold above {@code failedCount} whose result probably fits. {@code joins} has
   * the bounds of the candidates that reach {@code failedCount}. No untracked item exceeds {@code
   * itemBound}.
   */
  long findFittingCount(long failedCount, SparseVector joins, long itemBound) {
    long low = Math.max(failedCount, itemBound);
    return bisectCounts(
            low,
            Math.max(low, getBasketCount()) + 1,
            count -> estimateMaxSize(Plan.ROOT, 0, count, joins) - 1 > maxSize)
        .upperBound();
  }

  /** Assumes that an uncounted subtree has every combination of the siblings that it may join. */
  private double estimateMaxSize(int index, int depth, long minCount, SparseVector joins) {
    double size = 1;
    int offset = plan.getChildStart(index);
    int join = Arrays.binarySearch(joins.keys(), Plan.createKey(index, 0));
    join = join < 0 ? ~join : join;
    boolean areJoinsKnown = true;
    for (int rank = 0; depth < maxDepth && size <= maxSize + 1; ) {
      boolean hasChild = offset < plan.getChildEnd(index);
      boolean hasJoin = join < joins.size() && Plan.getKeyParent(joins.keys()[join]) == index;
      int child = Plan.ABSENT;
      long bound;
      if (hasChild
          && (!hasJoin || plan.getChildItem(offset) < Plan.getKeyItem(joins.keys()[join]))) {
        child = plan.getChild(offset++);
        bound = snapshot.getLowerBound(child);
      } else if (hasJoin) {
        bound = joins.values()[join++];
      } else {
        break;
      }
      if (bound >= minCount) {
        areJoinsKnown &= child != Plan.ABSENT && plan.isExpanded(child);
        size +=
            areJoinsKnown
                ? estimateMaxSize(child, depth + 1, minCount, joins)
                : SizeCurve.countSubsets(rank, maxDepth - depth - 1);
        rank++;
      }
    }
    return size;
  }
}
