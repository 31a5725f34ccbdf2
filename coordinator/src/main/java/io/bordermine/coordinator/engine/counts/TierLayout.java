package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import java.util.List;

/**
 * What the sums of a tier mean at one moment.
 *
 * @param plan the newest plan; it is {@code settled} or its direct successor
 * @param settled the version that all sites have reached, except the absent ones
 * @param basketCount the baskets in scope at {@code cut}
 * @param quotaSum the quotas of all sites, each under its own version
 * @param newestQuotaSum the quotas of the sites that have the newest version
 * @param absent the bounds of the sites that lack the settled version
 * @param emptySites in a scope with dates, the sites that have no basket in it at {@code cut}
 * @param absentSites the sites that {@code absent} bounds
 */
public record TierLayout(
    Plan plan,
    PlanVersion settled,
    SearchSpace space,
    Cut cut,
    long basketCount,
    long quotaSum,
    long newestQuotaSum,
    AbsentBounds absent,
    List<String> emptySites,
    List<String> absentSites) {
  public boolean hasAbsentBaskets() {
    return absent.getBasketCount() > 0;
  }

  /** Returns the baskets that the sites had expired, in all their history, at the cut. */
  long countExpiredBaskets() {
    return cut.positions().values().stream().mapToLong(SitePosition::expiredBaskets).sum();
  }

  /** Returns the same for the inserted baskets. */
  long countInsertedBaskets() {
    return cut.positions().values().stream().mapToLong(SitePosition::insertedBaskets).sum();
  }

  /** Returns the quotas of the sites that have the settled version or the newest. */
  public long getPresentQuotaSum() {
    return quotaSum - absent.getQuotaSum();
  }
}
