package io.bordermine.core.analysis;

import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a search may skip because a filter rejects it. Its result may also have other itemsets, with
 * partial counts, which that filter drops.
 *
 * @param groups an itemset needs an item of each
 * @param excludedItems these are removed from the baskets
 */
public record SearchRestriction(
    List<String> include, int maxLength, List<ItemGroup> groups, Set<String> excludedItems) {
  /**
   * Restricts by {@code include} and the length alone, so that a cluster's warm counts can answer.
   */
  public static SearchRestriction ofFilter(ItemsetFilter filter) {
    // Whether an itemset is closed or maximal depends on its supersets with one more item.
    long maxLength = filter.maxLength() + (filter.kind() == ItemsetKind.ALL ? 0L : 1L);
    return new SearchRestriction(
        filter.include(), (int) Math.min(Integer.MAX_VALUE, maxLength), List.of(), Set.of());
  }

  SearchRestriction withGroups(List<ItemGroup> newGroups) {
    return new SearchRestriction(include, maxLength, newGroups, excludedItems);
  }

  SearchRestriction withExcludedItems(Set<String> items) {
    return new SearchRestriction(include, maxLength, groups, items);
  }

  SearchRestriction withMaxLength(int length) {
    return new SearchRestriction(include, length, groups, excludedItems);
  }

  public SearchRestriction withoutRequirements() {
    return new SearchRestriction(List.of(), maxLength, List.of(), excludedItems);
  }

  /** Returns whether a subset of an itemset in the search can lie outside it. */
  public boolean omitsSubsets() {
    return !include.isEmpty() || !groups.isEmpty();
  }

  /** Returns {@code scope} without the excluded items. */
  public PlanScope removeItems(PlanScope scope) {
    if (excludedItems.isEmpty()) {
      return scope;
    }
    Map<String, String> values =
        new HashMap<>(scope.mapping() == null ? Map.of() : scope.mapping().getValuesByItem());
    if (scope.mapsToLevel()) {
      values.values().removeIf(excludedItems::contains);
    } else {
      excludedItems.forEach(item -> values.putIfAbsent(item, item));
      values.replaceAll((_, value) -> excludedItems.contains(value) ? ItemMapping.DROPPED : value);
    }
    return new PlanScope(scope.predicate(), new ItemMapping(values, !scope.mapsToLevel()));
  }
}
