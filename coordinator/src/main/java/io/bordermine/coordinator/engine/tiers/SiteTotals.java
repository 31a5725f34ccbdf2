package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.contributions.Contribution;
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
 * @param omittedCount the unreachable sites with baskets that have counted nothing
 * @param incompleteCount the reachable sites that lack the settled version
 */
record SiteTotals(
    long windowSize,
    long countedBaskets,
    long backlog,
    long absentSequenceSum,
    int omittedCount,
    int incompleteCount) {
  static final SiteTotals ZERO = new SiteTotals(0, 0, 0, 0, 0, 0);

  static SiteTotals ofSite(Site site, Contribution contribution, PlanVersion settled) {
    SitePosition verified = site.getVerified().getPosition();
    SiteState counted = contribution.state();
    if (site.isUnreachable()) {
      return new SiteTotals(
          verified.getBasketCount(),
          counted.basketCount(),
          0,
          counted.position().sequence(),
          counted.version().isEmpty() && verified.getBasketCount() > 0 ? 1 : 0,
          0);
    }
    boolean isIncomplete =
        verified.sequence() > 0 && contribution.getSummedState().version().isBefore(settled);
    return new SiteTotals(
        verified.getBasketCount(),
        counted.basketCount(),
        // A site without counts scans its window, whatever it has expired before.
        counted.version().isEmpty()
            ? verified.getBasketCount()
            : verified.countChangesSince(counted.position()),
        0,
        0,
        isIncomplete ? 1 : 0);
  }

  SiteTotals add(SiteTotals other, int sign) {
    return new SiteTotals(
        windowSize + sign * other.windowSize,
        countedBaskets + sign * other.countedBaskets,
        backlog + sign * other.backlog,
        absentSequenceSum + sign * other.absentSequenceSum,
        omittedCount + sign * other.omittedCount,
        incompleteCount + sign * other.incompleteCount);
  }
}
