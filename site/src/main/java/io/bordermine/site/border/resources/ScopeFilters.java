package io.bordermine.site.border.resources;

import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.protocol.LruMap;
import java.util.Map;

/** The filters of recent scopes. One with a catalog takes longer to build than most tasks. */
public final class ScopeFilters {
  private static final int CAPACITY = 8;

  private final ItemDictionary dictionary;
  private final Map<PlanScope, ScopeFilter> filters = new LruMap<>(CAPACITY);

  ScopeFilters(ItemDictionary dictionary) {
    this.dictionary = dictionary;
  }

  public ScopeFilter getFilter(PlanScope scope) {
    if (scope.mapping() == null) {
      return new ScopeFilter(scope, dictionary);
    }
    synchronized (filters) {
      return filters.computeIfAbsent(scope, _ -> new ScopeFilter(scope, dictionary));
    }
  }
}
