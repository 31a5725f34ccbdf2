package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.policy.TierState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.StoredAdvance;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.StoredTier;
import java.util.TreeSet;

/** Converts between the tiers and the records of the reply log. See docs/storage-formats.md. */
final class StoredForms {
  private StoredForms() {}

  static StoredAdvance.Builder encodeAdvance(
      Site site, SiteState from, SiteState target, VerifiedPosition position) {
    return StoredAdvance.newBuilder()
        .setBaseVersion(from.version().id())
        .setFrom(Positions.encode(from.position()))
        .setTarget(encodeState(site, target, position));
  }

  static StoredContribution encodeContribution(Site site, Contribution contribution) {
    return encodeState(site, contribution.state(), contribution.position())
        .setVector(contribution.vector().encode())
        .setOtherChain(
            contribution.otherChain() == null ? 0 : contribution.otherChain().getVersion().id())
        .build();
  }

  private static StoredContribution.Builder encodeState(
      Site site, SiteState state, VerifiedPosition position) {
    return StoredContribution.newBuilder()
        .setSite(site.getName())
        .setJoinedVersion(site.getMember().joinedVersion())
        .setPlanVersion(state.version().id())
        .setPosition(Positions.encode(state.position()))
        .setBasketCount(state.basketCount())
        .setConfirmedMillis(position.getTimeMillis());
  }

  static StoredTier.Builder encodeTier(Tier.Description description, SearchSpace space) {
    return StoredTier.newBuilder()
        .setServing(description.state() == TierState.SERVING)
        .setSupport(description.support())
        .setCountedAhead(description.countedAhead())
        .setFreshSizeRatio(description.freshSizeRatio())
        .addAllSites(new TreeSet<>(space.sites()))
        .setMaxLength(space.maxLength());
  }

  static Tier.Description decodeDescription(long tierId, StoredTier stored) {
    return new Tier.Description(
        tierId,
        stored.getServing() ? TierState.SERVING : TierState.BUILDING,
        stored.getSupport(),
        stored.getCountedAhead(),
        stored.getFreshSizeRatio());
  }
}
