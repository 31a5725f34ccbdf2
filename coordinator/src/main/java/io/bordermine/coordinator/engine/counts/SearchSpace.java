package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanScope;
import java.util.Objects;
import java.util.Set;

/**
 * The itemsets that a tier is about.
 *
 * @param sites the ids of the sites; empty for all members
 * @param maxLength longer itemsets are neither counted nor bounded
 */
public record SearchSpace(Set<String> sites, PlanScope scope, int maxLength) {
  public static final SearchSpace DEFAULT =
      new SearchSpace(Set.of(), PlanScope.ALL, Integer.MAX_VALUE);

  /** Returns whether required items, groups or a maximum length leave out some itemsets. */
  public boolean isRestricted() {
    return maxLength != Integer.MAX_VALUE || scope.filtersBaskets();
  }

  /** Returns whether a result in this space contains the result in {@code other}. */
  public boolean includes(SearchSpace other) {
    return maxLength >= other.maxLength
        && (scope.requiredItems().isEmpty()
            || scope.requiredItems().equals(other.scope.requiredItems()))
        && other.scope.requiredGroups().containsAll(scope.requiredGroups())
        && scope.predicate().equals(other.scope.predicate())
        && Objects.equals(scope.mapping(), other.scope.mapping())
        && sites.equals(other.sites);
  }

  /** Returns whether every site of this space is one of {@code other}. */
  public boolean hasSitesWithin(SearchSpace other) {
    return other.sites.isEmpty() || (!sites.isEmpty() && other.sites.containsAll(sites));
  }

  /**
   * Returns whether the supersets of an itemset are outside the space. A required item is in every
   * counted basket, so its supersets would only repeat the other itemsets.
   */
  public boolean isLeaf(int length, String lastItem) {
    return length >= maxLength - scope.requiredItems().size()
        || scope.requiredItems().contains(lastItem);
  }

  /** Returns the same for the itemset that adds {@code item} to the one at index {@code parent}. */
  boolean isLeaf(Plan plan, int parent, int item) {
    return isRestricted()
        && isLeaf(1 + PlanMapping.getLength(plan, parent), plan.getItemNames().get(item));
  }
}
