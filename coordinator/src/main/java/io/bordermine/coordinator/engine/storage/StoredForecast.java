package io.bordermine.coordinator.engine.storage;

import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.ForecastHeader;
import java.util.Objects;

/** The negated counts of a site's oldest day. Confined to the event loop. */
public final class StoredForecast {
  final long tierId;
  ForecastHeader header;
  SiteVector changes;

  StoredForecast(long tierId, ForecastHeader header, SiteVector changes) {
    this.tierId = tierId;
    this.header = header;
    this.changes = changes;
  }

  public long getId() {
    return header.getId();
  }

  /** Returns whether the forecast's baskets have expired at {@code position}. */
  public boolean isObsoleteAt(SitePosition position) {
    return position.expiredBaskets() >= header.getObsoleteAt();
  }

  /** Returns how many of the baskets that expire between two positions it covers. */
  public long countCoveredBaskets(SitePosition from, SitePosition to) {
    return Math.max(
        0, Math.min(to.expiredBaskets(), header.getObsoleteAt()) - from.expiredBaskets());
  }

  /** Returns whether {@code copy} has computed the forecast, and has not restarted since. */
  public boolean isHeldBy(SiteCopy copy) {
    return Objects.equals(
        header.getHoldersMap().get(copy.getNode()), copy.status().getStateStartMillis());
  }

  /** Returns where the counts are now. Cleaning the log moves them. */
  public SiteVector getChanges() {
    return changes;
  }
}
