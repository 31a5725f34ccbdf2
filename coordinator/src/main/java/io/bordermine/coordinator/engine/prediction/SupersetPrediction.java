package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.PlanMapping;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds to a step the supersets that the following steps would probably poll. When a bundle of ten
 * items reaches the threshold, its subsets would otherwise take one step for each length.
 *
 * <p>The join of the siblings {@code G+a} and {@code G+b} is estimated as if {@code a} and {@code
 * b} were independent within the baskets of {@code G}.
 */
public final class SupersetPrediction {
  /** Items that share baskets with the same prefix are usually correlated, so estimates are low. */
  private static final double MIN_ESTIMATE_RATIO = 0.85;

  /** A step grows by its own size or by this many itemsets, whichever is more. */
  private static final int MIN_BUDGET = 20_000;

  private final TierSnapshot snapshot;
  private final Plan base;
  private final DeltaBuilder builder;
  private final double minEstimate;

  /** By the length of their parent, the itemsets that the step expands. */
  private final List<Level> levels = new ArrayList<>();

  /** The siblings that {@link #selectMembers} has found, by descending count. */
  private final List<Member> members = new ArrayList<>();

  private long budget;

  private record Member(int node, int item, double count, boolean isNew) {}

  /** Itemsets of one length. A step has up to millions, so they are columns and not objects. */
  private static final class Level {
    /** The parent's node above an offset in the other arrays. Sorting them groups the siblings. */
    long[] entries = {};

    int[] nodes = {};
    int[] items = {};
    double[] counts = {};
    double[] parentCounts = {};
    int size;

    void addItemset(int parent, double parentCount, int node, int item, double count) {
      if (size == entries.length) {
        int capacity = 2 * size + 1;
        entries = Arrays.copyOf(entries, capacity);
        nodes = Arrays.copyOf(nodes, capacity);
        items = Arrays.copyOf(items, capacity);
        counts = Arrays.copyOf(counts, capacity);
        parentCounts = Arrays.copyOf(parentCounts, capacity);
      }
      entries[size] = Plan.createKey(parent, size);
      nodes[size] = node;
      items[size] = item;
      counts[size] = count;
      parentCounts[size++] = parentCount;
    }
  }

  private SupersetPrediction(TierSnapshot snapshot, StepPlanner.Step step, long maxPlanSize) {
    this.snapshot = snapshot;
    base = snapshot.getLayout().plan();
    builder = new DeltaBuilder(base, step.delta().itemNames());
    minEstimate = MIN_ESTIMATE_RATIO * step.minBound();
    budget =
        Math.min(
            Math.max(MIN_BUDGET, step.delta().expandedIndexes().length),
            (maxPlanSize - base.size() - step.polledBounds().length) / 4);
  }

  /**
   * Returns the delta of {@code step}, which was planned from {@code snapshot}, with the supersets.
   */
  public static PlanDelta extendStep(
      TierSnapshot snapshot, StepPlanner.Step step, long maxPlanSize) {
    SupersetPrediction prediction = new SupersetPrediction(snapshot, step, maxPlanSize);
    prediction.addStep(step);
    for (int length = 1; length < prediction.levels.size() && prediction.budget > 0; length++) {
      prediction.joinLevel(prediction.levels.set(length, new Level()), length + 1);
    }
    return prediction.builder.build(step.delta());
  }

  private void addStep(StepPlanner.Step step) {
    PlanDelta delta = step.delta();
    for (long key : delta.candidateKeys()) {
      builder.addJoin(Plan.getKeyParent(key), Plan.getKeyItem(key));
    }
    for (int node : delta.expandedIndexes()) {
      addExpansion(step, node);
    }
  }

  private void addExpansion(StepPlanner.Step step, int node) {
    int offset = node - base.size();
    int itemCount = step.delta().itemNames().size();
    long key =
        offset < 0
            ? Plan.createKey(base.getParent(node), base.getItem(node))
            : offset < itemCount
                ? Plan.createKey(Plan.ROOT, base.getItemNames().size() + offset)
                : step.delta().candidateKeys()[offset - itemCount];
    int parent = Plan.getKeyParent(key);
    builder.expandNode(node);
    // Items are too rarely independent, and their pairs come with the step's excesses.
    if (parent != Plan.ROOT) {
      double count = offset < 0 ? getCount(node) : (double) step.polledBounds()[offset];
      getLevel(PlanMapping.getLength(base, parent))
          .addItemset(parent, getCount(parent), node, Plan.getKeyItem(key), count);
    }
  }

  private double getCount(int index) {
    return (double) snapshot.getLowerBound(index);
  }

  private Level getLevel(int parentLength) {
    while (levels.size() <= parentLength) {
      levels.add(new Level());
    }
    return levels.get(parentLength);
  }

  /** Joins the itemsets of {@code level}, which have {@code length} items, with their siblings. */
  private void joinLevel(Level level, int length) {
    long[] entries = level.entries;
    Arrays.sort(entries, 0, level.size);
    for (int start = 0, end = 0; start < level.size && budget > 0; start = end) {
      int parent = Plan.getKeyParent(entries[start]);
      while (end < level.size && Plan.getKeyParent(entries[end]) == parent) {
        end++;
      }
      double parentCount = level.parentCounts[(int) entries[start]];
      selectMembers(level, start, end, parentCount);
      joinMembers(parentCount, length);
    }
  }

  /**
   * Fills {@link #members} from a range of entries with one parent, and from their siblings that
   * the base expands. Most are left out, because they cannot reach the estimate even with the most
   * frequent one.
   */
  private void selectMembers(Level level, int start, int end, double parentCount) {
    int parent = Plan.getKeyParent(level.entries[start]);
    int childStart = parent < base.size() ? base.getChildStart(parent) : 0;
    int childEnd = parent < base.size() ? base.getChildEnd(parent) : 0;
    double maxCount = 0;
    for (int entry = start; entry < end; entry++) {
      maxCount = Math.max(maxCount, level.counts[(int) level.entries[entry]]);
    }
    for (int offset = childStart; offset < childEnd; offset++) {
      int child = base.getChild(offset);
      maxCount = base.isExpanded(child) ? Math.max(maxCount, getCount(child)) : maxCount;
    }
    members.clear();
    for (int entry = start; entry < end; entry++) {
      int offset = (int) level.entries[entry];
      if (estimateJoin(level.counts[offset], maxCount, parentCount) >= minEstimate) {
        members.add(
            new Member(level.nodes[offset], level.items[offset], level.counts[offset], true));
      }
    }
    // Each join needs a new member.
    if (members.isEmpty()) {
      return;
    }
    for (int offset = childStart; offset < childEnd; offset++) {
      int child = base.getChild(offset);
      if (base.isExpanded(child)
          && estimateJoin(getCount(child), maxCount, parentCount) >= minEstimate) {
        members.add(new Member(child, base.getChildItem(offset), getCount(child), false));
      }
    }
    members.sort((first, second) -> Double.compare(second.count(), first.count()));
  }

  private void joinMembers(double parentCount, int length) {
    for (Member first : members) {
      for (int rank = 0; first.isNew() && rank < members.size() && budget > 0; rank++) {
        Member second = members.get(rank);
        double estimate = estimateJoin(first.count(), second.count(), parentCount);
        if (estimate < minEstimate) {
          break;
        }
        if (second.item() < first.item()) {
          addJoin(first, second.item(), estimate, length);
        } else if (!second.isNew()) {
          addJoin(second, first.item(), estimate, length);
        }
      }
    }
  }

  private static double estimateJoin(double firstCount, double secondCount, double parentCount) {
    return firstCount * secondCount / Math.max(1, parentCount);
  }

  private void addJoin(Member parent, int item, double estimate, int parentLength) {
    int node = builder.addJoin(parent.node(), item);
    budget--;
    if (!snapshot.getLayout().space().isLeaf(parentLength + 1, builder.getItemName(item))) {
      builder.expandNode(node);
      getLevel(parentLength).addItemset(parent.node(), parent.count(), node, item, estimate);
    }
  }
}
