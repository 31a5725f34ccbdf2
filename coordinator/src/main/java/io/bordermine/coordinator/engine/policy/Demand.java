package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.Threshold;
import java.util.OptionalLong;

/**
 * A threshold that a query waits for, because no tier has converged at it.
 *
 * @param basketCount the baskets in scope by which its tier is selected; empty for the current
 *     number. If that followed every write, a query would abandon the tier being built for it.
 * @param maxWiderTierSize a larger tier does not serve it, unless it has the same required items
 */
public record Demand(
    SearchSpace space, Threshold threshold, OptionalLong basketCount, int maxWiderTierSize) {
  public Demand(SearchSpace space, Threshold threshold) {
    this(space, threshold, OptionalLong.empty(), Integer.MAX_VALUE);
  }

  public Demand limitWiderTiers(int maxSize) {
    return new Demand(space, threshold, basketCount, maxSize);
  }

  /** Returns whether a tier of {@code tierSpace} with {@code size} itemsets may answer it. */
  public boolean acceptsTier(SearchSpace tierSpace, int size) {
    return tierSpace.includes(space)
        && (size <= maxWiderTierSize
            || tierSpace.scope().requiredItems().equals(space.scope().requiredItems()));
  }

  public Demand withBasketCount(OptionalLong count) {
    return new Demand(space, threshold, count, maxWiderTierSize);
  }

  /** Sets {@code basketCount} if it is empty, or if most of those baskets have expired. */
  public Demand fixBasketCount(long currentCount) {
    return basketCount.orElse(Long.MAX_VALUE) <= 2 * currentCount
        ? this
        : withBasketCount(OptionalLong.of(currentCount));
  }
}
