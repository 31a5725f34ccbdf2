package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.util.IdentityHashMap;
import java.util.List;

/** Divides the heap of each mapping among the tiers that share it, such as those of one level. */
public final class ScopeBytes {
  private final IdentityHashMap<ItemMapping, Integer> userCounts = new IdentityHashMap<>();

  public ScopeBytes(List<SearchSpace> spaces) {
    for (SearchSpace space : spaces) {
      if (space.scope().mapping() != null) {
        userCounts.merge(space.scope().mapping(), 1, Integer::sum);
      }
    }
  }

  public long getShare(SearchSpace space) {
    PlanScope scope = space.scope();
    return scope.estimateEntryBytes()
        / (scope.mapping() == null ? 1 : userCounts.getOrDefault(scope.mapping(), 1));
  }
}
