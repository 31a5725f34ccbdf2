package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.ItemTrend;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds to a step the itemsets with a new item that will reach the threshold within two minutes. No
 * site names them yet, but without them a launch needs a step every few seconds, and each query
 * waits for the slowest site's part of it.
 *
 * <p>An itemset's <em>share</em> is the fraction of the arriving baskets that have it. A new item
 * is taken to be independent of the rest of its basket, so its subtree repeats the itemsets of
 * lower item ids that have a high share. See journal/decisions/launch-prediction.md.
 */
public final class NewItemPrediction {
  private static final double HORIZON_SECONDS = 120;

  /** A new item gets supersets if its count doubles within the horizon. */
  private static final double MIN_RATE = 1 / HORIZON_SECONDS;

  /**
   * The horizon is divided by {@link #HORIZON_RATIO} until the prediction fits its budget, which is
   * at most this.
   */
  private static final int MAX_ITEMSET_COUNT = 10_000;

  /** A wrong prediction must not make a plan so large that it is rebuilt. */
  private static final int MAX_GROWTH_DIVISOR = 4;

  private static final int MIN_BUDGET = 100;

  private static final double HORIZON_RATIO = 2;

  private final TierSnapshot snapshot;
  private final Plan base;
  private final long minCount;
  private final DeltaBuilder builder;

  /** The nodes of the joins that {@link #builder} has received, by their keys. */
  private final Long2IntOpenHashMap nodesByKey = new Long2IntOpenHashMap();

  private long remainingCount;

  /** An expanded item. Unless it is new, {@code projectedCount} is 0. */
  private record Item(int id, int node, double share, double projectedCount) {}

  /** The itemset that adds {@code item} to its parent. */
  private record Itemset(int item, double share, List<Itemset> children) {}

  private NewItemPrediction(TierSnapshot snapshot, PlanDelta step, long minCount, long maxCount) {
    this.snapshot = snapshot;
    this.minCount = minCount;
    base = snapshot.getLayout().plan();
    remainingCount = maxCount;
    builder = new DeltaBuilder(base, step.itemNames());
    for (long key : step.candidateKeys()) {
      nodesByKey.put(key, builder.addJoin(Plan.getKeyParent(key), Plan.getKeyItem(key)));
    }
    Arrays.stream(step.expandedIndexes()).forEach(builder::expandNode);
  }

  /** Returns {@code step}, which was planned from {@code snapshot}, with the predicted itemsets. */
  public static PlanDelta extendStep(
      TierSnapshot snapshot, PlanDelta step, ItemTrend trend, long minCount, long maxPlanSize) {
    TierLayout layout = snapshot.getLayout();
    long maxCount =
        Math.min(
            Math.clamp(layout.plan().size() / MAX_GROWTH_DIVISOR, MIN_BUDGET, MAX_ITEMSET_COUNT),
            (maxPlanSize
                    - layout.plan().size()
                    - step.itemNames().size()
                    - step.candidateKeys().length)
                / 4);
    for (double seconds = HORIZON_SECONDS;
        seconds >= 1 && maxCount > 0 && !layout.space().isRestricted();
        seconds /= HORIZON_RATIO) {
      List<Item> items = listItems(snapshot, step, trend, seconds);
      double highestCount = items.stream().mapToDouble(Item::projectedCount).max().orElse(0);
      if (highestCount < minCount) {
        break;
      }
      var prediction = new NewItemPrediction(snapshot, step, minCount, maxCount);
      prediction.addItems(items, minCount / highestCount);
      if (prediction.remainingCount >= 0) {
        return prediction.builder.build(step);
      }
    }
    return step;
  }

  private static List<Item> listItems(
      TierSnapshot snapshot, PlanDelta step, ItemTrend trend, double seconds) {
    TierLayout layout = snapshot.getLayout();
    Plan base = layout.plan();
    int trackedCount = base.getItemNames().size();
    List<Item> items = new ArrayList<>();
    for (int id = 0; id < trackedCount + step.itemNames().size(); id++) {
      boolean isTracked = id < trackedCount;
      String name =
          isTracked ? base.getItemNames().get(id) : step.itemNames().get(id - trackedCount);
      int node = isTracked ? base.findChild(Plan.ROOT, id) : base.size() + id - trackedCount;
      if (base.isExpanded(node) || Arrays.binarySearch(step.expandedIndexes(), node) >= 0) {
        double count =
            (double) (isTracked ? snapshot.getLowerBound(node) : layout.getPresentQuotaSum());
        double share = trend.getArrivalShare(name);
        boolean isNew = trend.isNewItem(id, name) && trend.computeRate(id, name) >= MIN_RATE;
        items.add(
            new Item(
                id,
                node,
                share,
                isNew ? count + share * trend.getBasketsPerSecond() * seconds : 0));
      }
    }
    return items;
  }

  /** No new item needs an itemset with a share below {@code minShare}. */
  private void addItems(List<Item> items, double minShare) {
    List<Itemset> earlier = new ArrayList<>();
    IntSet earlierIds = new IntOpenHashSet();
    for (Item item : items) {
      List<Itemset> children =
          item.projectedCount() > 0
              ? addSupersets(item, item.node(), earlier, earlierIds)
              : listTrackedChildren(item.node(), item.share(), minShare);
      if (item.share() >= minShare) {
        earlier.add(new Itemset(item.id(), item.share(), children));
        earlierIds.add(item.id());
      }
    }
  }

  private List<Itemset> listTrackedChildren(int index, double share, double minShare) {
    if (index >= base.size() || share < minShare) {
      return List.of();
    }
    List<Itemset> children = new ArrayList<>();
    for (int offset = base.getChildStart(index); offset < base.getChildEnd(index); offset++) {
      int child = base.getChild(offset);
      double childShare =
          share * snapshot.getLowerBound(child) / Math.max(1, snapshot.getLowerBound(index));
      if (childShare >= minShare) {
        children.add(
            new Itemset(
                base.getItem(child), childShare, listTrackedChildren(child, childShare, minShare)));
      }
    }
    return children;
  }

  /**
   * Adds and returns the children of {@code parent}, which is {@code newItem} with the parent of
   * {@code sources}. {@code siblingItems} are the items of its expanded siblings.
   */
  private List<Itemset> addSupersets(
      Item newItem, int parent, List<Itemset> sources, IntSet siblingItems) {
    List<Itemset> selected =
        sources.stream()
            .filter(source ->
                source.share() * newItem.projectedCount() >= minCount
                    && siblingItems.contains(source.item()))
            .toList();
    IntSet selectedItems = IntOpenHashSet.toSet(selected.stream().mapToInt(Itemset::item));
    List<Itemset> children = new ArrayList<>();
    for (int offset = 0; offset < selected.size() && remainingCount >= 0; offset++) {
      Itemset source = selected.get(offset);
      int node =
          nodesByKey.computeIfAbsent(
              Plan.createKey(parent, source.item()),
              (long _) -> builder.addJoin(parent, source.item()));
      remainingCount -= node < base.size() ? 0 : 1;
      builder.expandNode(node);
      children.add(
          new Itemset(
              source.item(),
              newItem.share() * source.share(),
              addSupersets(newItem, node, source.children(), selectedItems)));
    }
    return children;
  }
}
