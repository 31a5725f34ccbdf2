package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.PlanMapping;
import io.bordermine.coordinator.engine.counts.StepPlanner;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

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

  /** By the length of their parent, and by its node, the itemsets that the step expands. */
  private final NavigableMap<Integer, Int2ObjectMap<Family>> families = new TreeMap<>();

  private long budget;

  private record Member(int node, int item, double count, boolean isNew) {}

  private record Family(int parent, double parentCount, List<Member> members) {}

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
    while (!prediction.families.isEmpty() && prediction.budget > 0) {
      var level = prediction.families.pollFirstEntry();
      int[] parents = level.getValue().keySet().toIntArray();
      Arrays.sort(parents);
      for (int offset = 0; offset < parents.length && prediction.budget > 0; offset++) {
        prediction.joinSiblings(level.getValue().get(parents[offset]), level.getKey() + 1);
      }
    }
    return prediction.builder.build(step.delta());
  }

  private void addStep(StepPlanner.Step step) {
    PlanDelta delta = step.delta();
    for (long key : delta.candidateKeys()) {
      builder.addJoin(Plan.getKeyParent(key), Plan.getKeyItem(key));
    }
    Family family = null;
    for (int node : delta.expandedIndexes()) {
      int offset = node - base.size();
      long key =
          offset < 0
              ? Plan.createKey(base.getParent(node), base.getItem(node))
              : offset < delta.itemNames().size()
                  ? Plan.createKey(Plan.ROOT, base.getItemNames().size() + offset)
                  : delta.candidateKeys()[offset - delta.itemNames().size()];
      int parent = Plan.getKeyParent(key);
      builder.expandNode(node);
      // Items are too rarely independent, and their pairs come with the step's excesses.
      if (parent == Plan.ROOT) {
        continue;
      }
      if (family == null || family.parent() != parent) {
        family = getFamily(parent, getCount(parent), PlanMapping.getLength(base, parent));
      }
      double count = offset < 0 ? getCount(node) : (double) step.polledBounds()[offset];
      family.members().add(new Member(node, Plan.getKeyItem(key), count, true));
    }
  }

  private double getCount(int index) {
    return (double) snapshot.getLowerBound(index);
  }

  private Family getFamily(int parent, double parentCount, int parentLength) {
    return families
        .computeIfAbsent(parentLength, _ -> new Int2ObjectOpenHashMap<>())
        .computeIfAbsent(parent, _ -> new Family(parent, parentCount, new ArrayList<>()));
  }

  private void joinSiblings(Family family, int length) {
    int parent = family.parent();
    List<Member> members = family.members();
    if (parent < base.size()) {
      for (int offset = base.getChildStart(parent); offset < base.getChildEnd(parent); offset++) {
        int child = base.getChild(offset);
        if (base.isExpanded(child)) {
          members.add(new Member(child, base.getItem(child), getCount(child), false));
        }
      }
    }
    // Most members cannot reach the estimate even with the most frequent one.
    double maxCount = 0;
    for (Member member : members) {
      maxCount = Math.max(maxCount, member.count());
    }
    double partnerCount = maxCount;
    members.removeIf(member -> estimateJoin(member.count(), partnerCount, family) < minEstimate);
    members.sort(Comparator.comparingDouble(member -> -member.count()));
    for (Member first : members) {
      for (int rank = 0; first.isNew() && rank < members.size() && budget > 0; rank++) {
        Member second = members.get(rank);
        double estimate = estimateJoin(first.count(), second.count(), family);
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

  private static double estimateJoin(double firstCount, double secondCount, Family family) {
    return firstCount * secondCount / Math.max(1, family.parentCount());
  }

  private void addJoin(Member parent, int item, double estimate, int parentLength) {
    int node = builder.addJoin(parent.node(), item);
    budget--;
    if (!snapshot.getLayout().space().isLeaf(parentLength + 1, builder.getItemName(item))) {
      builder.expandNode(node);
      getFamily(parent.node(), parent.count(), parentLength)
          .members()
          .add(new Member(node, item, estimate, true));
    }
  }
}
