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
      session
          .getMonitor()
          .findTier(watch.getThreshold())
          .ifPresent(tier -> tier.refreshStaleSites(session.getProber()));
    }
  }

  @Override
  void onExactCounts(TierCounts counts) {
    counted = true;
    session.getMonitor().recordAnswer(watch, FrequentSet.select(counts, watch.getThreshold()));
  }
}
