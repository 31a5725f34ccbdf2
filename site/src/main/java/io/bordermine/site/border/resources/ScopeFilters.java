package io.bordermine.site.border.resources;

import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.protocol.LruMap;
import io.bordermine.runtime.MemoryAccount;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** The filters of recent scopes. One with a catalog takes longer to build than most tasks. */
public final class ScopeFilters {
  private static final int CAPACITY = 8;

  /** The mappings of all but the newest filter take at most the heap divided by this. */
  private static final int HEAP_DIVISOR = 32;

  private final ItemDictionary dictionary;
  private final long maxBytes;
  private final MemoryAccount.Budget budget;
  private final SequencedMap<PlanScope, ScopeFilter> filters = new LruMap<>(CAPACITY);

  ScopeFilters(ItemDictionary dictionary, ProcessMemory memory) {
    maxBytes = memory.getHeapBytes() / HEAP_DIVISOR;
    budget = memory.getAccount().createBudget(maxBytes);
    this.dictionary = dictionary;
  }

  public ScopeFilter getFilter(PlanScope scope) {
    if (scope.mapping() == null) {
      return new ScopeFilter(scope, dictionary);
    }
    synchronized (filters) {
      ScopeFilter filter = filters.computeIfAbsent(scope, _ -> new ScopeFilter(scope, dictionary));
      while (filters.size() > 1 && sumBytes() > maxBytes + filter.estimateMappingBytes()) {
        filters.pollFirstEntry();
      }
      budget.setUsedBytes(sumBytes());
      return filter;
    }
  }

  private long sumBytes() {
    Set<ItemMapping> mappings = Collections.newSetFromMap(new IdentityHashMap<>());
    return filters.values().stream()
        .filter(filter -> mappings.add(filter.getScope().mapping()))
        .mapToLong(ScopeFilter::estimateMappingBytes)
        .sum();
  }
}
