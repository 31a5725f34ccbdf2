package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.core.SitePosition;

/**
 * What one site, or the sum of a tier's sites, adds to the policy's view of the tier.
 *
 * @param windowSize the baskets at the verified positions
 * @param countedBaskets the baskets in scope at the counted positions
 * @param backlog the inserted and expired baskets that reachable sites have yet to count
 * @param absentSequenceSum the counted sequences of the unreachable sites
 * @param incompleteCount the reachable sites that lack the settled version
 */
record SiteTotals(
    long windowSize,
    long countedBaskets,
    long backlog,
    long absentSequenceSum,
    int incompleteCount) {
  static final SiteTotals ZERO = new SiteTotals(0, 0, 0, 0, 0);

  static SiteTotals ofSite(Site site, Contribution contribution, PlanVersion settled) {
    SitePosition verified = site.getVerified().getPosition();
    SiteState counted = contribution.state();
    if (site.isUnreachable()) {
      return new SiteTotals(
          verified.getBasketCount(), counted.basketCount(), 0, counted.position().sequence(), 0);
    }
    boolean isIncomplete =
        verified.sequence() > 0 && contribution.getSummedState().version().isBefore(settled);
    return new SiteTotals(
        verified.getBasketCount(),
        counted.basketCount(),
        verified.countChangesSince(counted.position()),
        0,
        isIncomplete ? 1 : 0);
  }

  SiteTotals add(SiteTotals other, int sign) {
    return new SiteTotals(
        windowSize + sign * other.windowSize,
        countedBaskets + sign * other.countedBaskets,
        backlog + sign * other.backlog,
        absentSequenceSum + sign * other.absentSequenceSum,
        incompleteCount + sign * other.incompleteCount);
  }
}
