package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.StoredAdvance;
import io.bordermine.protocol.wire.StoredContribution;

/** Encodes contributions as records of the reply log. See docs/storage-formats.md. */
public final class StoredForms {
  private StoredForms() {}

  static StoredAdvance.Builder encodeAdvance(
      Site site, SiteState from, SiteState target, VerifiedPosition position) {
    return StoredAdvance.newBuilder()
        .setBaseVersion(from.version().id())
        .setFrom(Positions.encode(from.position()))
        .setTarget(encodeState(site, target, position));
  }

  public static StoredContribution encodeContribution(Site site, Contribution contribution) {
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
}
