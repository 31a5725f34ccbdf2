package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.policy.TierState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.StoredPlan;
import java.util.TreeSet;

/** The keys and the shared parts of the tier checkpoint's entries. See docs/storage-formats.md. */
final class StoredForms {
  static final String PLAN_PREFIX = "plan-";

  private StoredForms() {}

  static String getPlanKey(long tierId) {
    return PLAN_PREFIX + "%016x".formatted(tierId);
  }

  static String getSumsKey(long tierId) {
    return "sums-%016x".formatted(tierId);
  }

  static StoredContribution.Builder encodeState(
      Site site, SiteState state, VerifiedPosition position) {
    return StoredContribution.newBuilder()
        .setSite(site.getName())
        .setJoinedVersion(site.getMember().joinedVersion())
        .setPlanVersion(state.version().id())
        .setPosition(Positions.encode(state.position()))
        .setBasketCount(state.basketCount())
        .setConfirmedMillis(position.getTimeMillis());
  }

  static StoredPlan encodePlan(Tier.Description description, SearchSpace space, SharedPlan plan) {
    return StoredPlan.newBuilder()
        .setFormatVersion(VectorStore.FORMAT_VERSION)
        .setTierId(description.id())
        .setServing(description.state() == TierState.SERVING)
        .setSupport(description.support())
        .setCountedAhead(description.countedAhead())
        .setFreshSizeRatio(description.freshSizeRatio())
        .addAllSites(new TreeSet<>(space.sites()))
        .setMaxLength(space.maxLength())
        .setChain(plan.getChain())
        .build();
  }

  static Tier.Description decodeDescription(StoredPlan stored) {
    return new Tier.Description(
        stored.getTierId(),
        stored.getServing() ? TierState.SERVING : TierState.BUILDING,
        stored.getSupport(),
        stored.getCountedAhead(),
        stored.getFreshSizeRatio());
  }
}
