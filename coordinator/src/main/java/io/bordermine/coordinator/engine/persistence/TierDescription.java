package io.bordermine.coordinator.engine.persistence;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.policy.TierState;
import io.bordermine.protocol.wire.StoredTier;
import java.util.TreeSet;

/**
 * What a checkpoint keeps of a tier besides its counts.
 *
 * @param freshSizeRatio the tracked itemsets for each frequent one when the tier was new; 0 if that
 *     is not known yet
 */
public record TierDescription(
    long id, TierState state, double support, boolean countedAhead, double freshSizeRatio) {
  static TierDescription decode(long tierId, StoredTier stored) {
    return new TierDescription(
        tierId,
        stored.getServing() ? TierState.SERVING : TierState.BUILDING,
        stored.getSupport(),
        stored.getCountedAhead(),
        stored.getFreshSizeRatio());
  }

  StoredTier.Builder encode(SearchSpace space) {
    return StoredTier.newBuilder()
        .setServing(state == TierState.SERVING)
        .setSupport(support)
        .setCountedAhead(countedAhead)
        .setFreshSizeRatio(freshSizeRatio)
        .addAllSites(new TreeSet<>(space.sites()))
        .setMaxLength(space.maxLength());
  }
}
