package io.bordermine.coordinator.engine.prediction;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SubspaceSearch;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanScope;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Predicts the plan of a scope from the counts of a warm tier, its <em>template</em>. That needs no
 * round trip, so a week, one item's partners or the pairs of categories usually take one scan.
 */
public final class TemplatePrediction {
  /** An itemset with less than this fraction of the support rarely has caps that reach it. */
  private static final double MIN_SUPPORT_RATIO = 0.5;

  /**
   * A set of sites needs a second step for its own assortment anyway, so its plan can be narrow.
   */
  private static final double MIN_SITE_SET_SUPPORT_RATIO = 0.75;

  /**
   * Unrelated items occur together this much more often than by chance, because of long baskets.
   */
  private static final double USUAL_LIFT = 2;

  /** The most itemsets that are predicted by independence alone. */
  private static final int MAX_INDEPENDENT_ITEMSETS = 100_000;

  private final TierSnapshot template;
  private final Plan plan;
  private final SearchSpace space;
  private final double basketCount;
  private final double minSupport;
  private final int maxDepth;
  private final boolean isFirstPlan;
  private final List<String> itemNames;
  private final SampleSums.Selection selection;
  private final LongOpenHashSet addedHashes = new LongOpenHashSet();
  private long maxSize;

  private TemplatePrediction(TierSnapshot template, Prediction.Goal goal, long maxSize) {
    this.template = template;
    this.maxSize = maxSize;
    plan = template.getLayout().plan();
    space = goal.space();
    isFirstPlan = goal.base().getItemNames().isEmpty();
    basketCount = (double) Math.max(1, template.getLayout().basketCount());
    minSupport =
        goal.support()
            * (space.scope().equals(PlanScope.ALL)
                ? MIN_SITE_SET_SUPPORT_RATIO
                : MIN_SUPPORT_RATIO);
    maxDepth = Math.max(1, space.maxLength() - space.scope().requiredItems().size());
    itemNames = new ArrayList<>();
    selection = new SampleSums.Selection(itemNames);
  }

  /** Returns whether a tier of {@code template} says enough about the itemsets of {@code space}. */
  public static boolean canPredict(SearchSpace template, SearchSpace space) {
    if (template.isRestricted()) {
      return false;
    }
    return Objects.equals(template.scope().mapping(), space.scope().mapping())
        || (template.scope().mapping() == null
            && space.maxLength() <= 2
            && space.scope().mapsToLevel()
            && !space.scope().filtersBaskets());
  }

  /**
   * Returns nothing if no itemset is predicted, or if the plan would exceed {@code maxPlanSize}.
   */
  public static Optional<Prediction> predictPlan(
      TierSnapshot template, Prediction.Goal goal, long maxPlanSize) {
    long maxSize = maxPlanSize - goal.base().size();
    var prediction = new TemplatePrediction(template, goal, maxSize);
    ItemMapping mapping = goal.space().scope().mapping();
    if (mapping != null && template.getLayout().space().scope().mapping() == null) {
      prediction.addCategories(mapping);
    } else {
      prediction.addItemsets();
    }
    int size = prediction.selection.size();
    return size == 0 || size >= maxSize
        ? Optional.empty()
        : Optional.of(new PredictionBuilder(prediction.selection, goal, 0).build());
  }

  /**
   * Returns about the highest support of an itemset in {@code scope}, if {@code template} tracks
   * the required items. A group without a tracked item lies below the template's bound.
   */
  public static Optional<Double> findScopeSupport(TierSnapshot template, PlanScope scope) {
    return findSupport(template, scope.requiredItems())
        .map(support ->
            scope.requiredGroups().stream()
                .mapToDouble(group -> estimateGroupSupport(template, group))
                .reduce(support, Math::min));
  }

  private static double estimateGroupSupport(TierSnapshot template, ItemGroup group) {
    Plan tree = template.getLayout().plan();
    List<String> names = tree.getItemNames();
    long count =
        IntStream.range(0, names.size())
            .filter(item -> group.containsItem(names.get(item)))
            .mapToLong(item -> template.getLowerBound(tree.findChild(Plan.ROOT, item)))
            .reduce(Math.max(1, template.getPollableBound() / 2), Math::max);
    return (double) count / Math.max(1, template.getLayout().basketCount());
  }

  /** Returns the support of {@code items} together, if {@code template} tracks that itemset. */
  private static Optional<Double> findSupport(TierSnapshot template, List<String> items) {
    Plan tree = template.getLayout().plan();
    int index = Plan.ROOT;
    for (int item :
        items.stream()
            .map(tree.getItemNames()::indexOf)
            .sorted(Comparator.reverseOrder())
            .toList()) {
      index = index == Plan.ABSENT ? index : tree.findChild(index, item);
    }
    long basketCount = template.getLayout().basketCount();
    long count =
        index == Plan.ROOT ? basketCount : index == Plan.ABSENT ? 0 : template.getLowerBound(index);
    return count > 0 ? Optional.of((double) count / basketCount) : Optional.empty();
  }

  private double getSupport(int index) {
    return template.getLowerBound(index) / basketCount;
  }

  private void addItemsets() {
    itemNames.addAll(plan.getItemNames());
    long[] itemHashes = itemNames.stream().mapToLong(SampleSums::hashItem).toArray();
    List<String> required = space.scope().requiredItems();
    if (required.isEmpty() && space.scope().filtersBaskets()) {
      // Among the baskets of a group, other itemsets are at least about as frequent as by chance.
      // A search that lowers its threshold again has found fewer, perhaps for an unknown word.
      double scale = isFirstPlan ? findScopeSupport(template, space.scope()).orElse(0.0) : 0;
      maxSize = Math.min(maxSize, MAX_INDEPENDENT_ITEMSETS);
      addDescendants(Plan.ROOT, 0, 0, Math.min(1, USUAL_LIFT * scale), itemHashes);
      return;
    }
    if (required.isEmpty()) {
      addDescendants(Plan.ROOT, 0, 0, 1, itemHashes);
      return;
    }
    double requiredSupport =
        findSupport(template, required).orElse(template.getPollableBound() / basketCount / 2);
    for (String name : required) {
      if (!itemNames.contains(name)) {
        itemNames.add(name);
      }
      addItemset(SampleSums.hashItem(name), 1, itemNames.indexOf(name), requiredSupport);
    }
    addKnownPartners(itemHashes);
    maxSize = Math.min(maxSize, selection.size() + MAX_INDEPENDENT_ITEMSETS);
    required.stream()
        .mapToInt(plan.getItemNames()::indexOf)
        .filter(item -> item >= 0)
        .forEach(item -> itemHashes[item] = 0);
    addDescendants(Plan.ROOT, 0, 0, Math.min(1, USUAL_LIFT * requiredSupport), itemHashes);
  }

  /**
   * Adds the template's itemsets with their supports times {@code scale}, but no item of hash 0.
   */
  private void addDescendants(int index, long hash, int depth, double scale, long[] itemHashes) {
    for (int offset = plan.getChildStart(index);
        offset < plan.getChildEnd(index) && depth < maxDepth && selection.size() < maxSize;
        offset++) {
      int child = plan.getChild(offset);
      int item = plan.getChildItem(offset);
      double support = scale * getSupport(child);
      if (support >= minSupport && itemHashes[item] != 0) {
        addItemset(hash + itemHashes[item], depth + 1, item, support);
        addDescendants(child, hash + itemHashes[item], depth + 1, scale, itemHashes);
      }
    }
  }

  /** Adds the itemsets that the template has counted together with the required items. */
  private void addKnownPartners(long[] itemHashes) {
    List<String> required = space.scope().requiredItems();
    new SubspaceSearch(template.getLayout(), space)
        .visitItemsets((index, depth) -> {
          if (depth > 0 && getSupport(index) >= minSupport) {
            long hash = 0;
            int partner = 0;
            for (int node = index; node != Plan.ROOT; node = plan.getParent(node)) {
              if (!required.contains(itemNames.get(plan.getItem(node)))) {
                partner = plan.getItem(node);
                hash += itemHashes[partner];
              }
            }
            addItemset(hash, depth, partner, getSupport(index));
          }
        });
  }

  /** The template lacks the rare items, so these sums are low, and every category is kept. */
  private void addCategories(ItemMapping mapping) {
    Map<String, Double> supports = new HashMap<>();
    for (int offset = plan.getChildStart(Plan.ROOT);
        offset < plan.getChildEnd(Plan.ROOT);
        offset++) {
      String category =
          mapping.getValuesByItem().get(plan.getItemNames().get(plan.getChildItem(offset)));
      if (category != null) {
        supports.merge(category, Math.max(0, getSupport(plan.getChild(offset))), Double::sum);
      }
    }
    supports.entrySet().stream()
        .sorted(
            Map.Entry.<String, Double>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry::getKey))
        .forEach(entry -> itemNames.add(entry.getKey()));
    double[] sorted =
        itemNames.stream().mapToDouble(name -> supports.getOrDefault(name, 0.0)).toArray();
    long[] hashes = itemNames.stream().mapToLong(SampleSums::hashItem).toArray();
    maxSize = Math.min(maxSize, sorted.length + MAX_INDEPENDENT_ITEMSETS);
    for (int item = 0; item < sorted.length; item++) {
      addItemset(hashes[item], 1, item, sorted[item]);
    }
    for (int item = 1; item < sorted.length && maxDepth > 1; item++) {
      for (int other = 0; other < item && selection.size() < maxSize; other++) {
        double support = USUAL_LIFT * sorted[item] * sorted[other];
        if (support < minSupport) {
          break;
        }
        addItemset(hashes[item] + hashes[other], 2, other, support);
      }
    }
  }

  private void addItemset(long hash, int length, int item, double support) {
    if (addedHashes.add(hash)) {
      selection.addItemset(hash, length, item, (float) support);
    }
  }
}
