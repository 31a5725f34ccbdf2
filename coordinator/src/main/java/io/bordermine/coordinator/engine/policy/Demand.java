package io.bordermine.coordinator.engine.policy;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.Threshold;
import java.util.OptionalLong;

/**
 * A threshold that a query waits for, because no tier has converged at it.
 *
 * @param basketCount the baskets in scope by which its tier is selected; empty for the current
 *     number. If that followed every write, a query would abandon the tier being built for it.
 */
public record Demand(SearchSpace space, Threshold threshold, OptionalLong basketCount) {
  public Demand(SearchSpace space, Threshold threshold) {
    this(space, threshold, OptionalLong.empty());
  }

  /** Sets {@code basketCount} if it is empty, or if most of those baskets have expired. */
  public Demand fixBasketCount(long currentCount) {
    return basketCount.orElse(Long.MAX_VALUE) <= 2 * currentCount
        ? this
        : new Demand(space, threshold, OptionalLong.of(currentCount));
  }
}
