package io.bordermine.coordinator.engine.storage;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.ForecastHeader;

/** The negated counts of a site's oldest day. Confined to the event loop. */
public final class StoredForecast {
  final long tierId;
  final ForecastHeader header;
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

  /** Returns where the counts are now. Cleaning the log moves them. */
  public SiteVector getChanges() {
    return changes;
  }
}
