package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.QueryEngine;

/** One query of a watch. It refreshes only the tier that it needs. */
final class WatchExecution extends QueryExecution {
  private final ThresholdWatch watch;
  private boolean counted;

  WatchExecution(
      LeaderSession session, ClientRequest request, QueryEngine.Query query, ThresholdWatch watch) {
    super(session, request, query, watch::deliverAnswer);
    this.watch = watch;
  }

  @Override
  boolean isInteractive() {
    return false;
  }

  @Override
  void advance() {
    super.advance();
    if (!counted) {
      refreshTiers();
    }
  }

  /** A query waits for each superseded tier that precedes the first one that it could grow. */
  private void refreshTiers() {
    TierSet tiers = session.getTiers();
    for (Tier tier : tiers.getTiers()) {
      if (tier.covers(watch.getThreshold())) {
        tier.refreshStaleSites(session.getProber());
        if (!tiers.isSuperseded(tier)) {
          return;
        }
      }
    }
  }

  @Override
  void onExactCounts(TierCounts counts) {
    counted = true;
    session.getMonitor().recordAnswer(watch, FrequentSet.select(counts, watch.getThreshold()));
  }
}
