package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.SitePosition;

/**
 * Where one site stands in a tier.
 *
 * @param basketCount the baskets in the tier's scope at {@code position}
 */
public record SiteState(PlanVersion version, SitePosition position, long basketCount) {
  /** A site that has contributed nothing. All counts of an empty log are 0, in every version. */
  public static final SiteState NONE = new SiteState(PlanVersion.EMPTY, SitePosition.ORIGIN, 0);

  public long getQuota() {
    return version.getQuota(basketCount);
  }
}
