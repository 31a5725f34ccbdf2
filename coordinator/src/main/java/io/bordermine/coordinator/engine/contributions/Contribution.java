package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.core.SitePosition;
import org.jspecify.annotations.Nullable;

/**
 * What a tier has from one site.
 *
 * @param position the position of {@code state}, with its freshness
 * @param otherChain if not null, the site was absent before it counted anything for this tier, and
 *     {@code state} and {@code vector} are borrowed from a tier with this plan
 */
public record Contribution(
    SiteState state,
    VerifiedPosition position,
    SiteVector vector,
    @Nullable SharedPlan otherChain) {
  static Contribution createEmpty(Site site) {
    return new Contribution(
        SiteState.NONE, site.acceptVerified(SitePosition.ORIGIN, 0), SiteVector.EMPTY, null);
  }

  /** Returns the state that the tier's sums include. */
  public SiteState getSummedState() {
    return otherChain == null ? state : SiteState.NONE;
  }

  /** Returns whether the site has counted something, but not {@code version} or a successor. */
  boolean lacks(PlanVersion version) {
    return otherChain != null || (!state.version().isEmpty() && state.version().isBefore(version));
  }
}
