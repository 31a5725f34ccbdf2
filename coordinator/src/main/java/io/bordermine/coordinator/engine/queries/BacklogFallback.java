package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.contributions.QueuedSnapshot;
import io.bordermine.coordinator.engine.tiers.Tier;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Converges from a tier's last finished snapshot while a query's own waits behind a backlog of
 * replies. A site whose reply is in that backlog is as late as one that has not sent it.
 */
final class BacklogFallback {
  /** Without a backlog, a deep snapshot takes less than this even at a saturated leader. */
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMillis(500);

  private final QueryExecution query;
  private @Nullable Tier awaitedTier;
  private long startNanos;

  BacklogFallback(QueryExecution query) {
    this.query = query;
  }

  void startTimer(Tier tier) {
    awaitedTier = tier;
    startNanos = query.context.nanoTime();
  }

  void stopTimer() {
    awaitedTier = null;
  }

  /** Called only if the query allows lag. It tries at most once for each awaited snapshot. */
  void convergeIfDue() {
    Tier tier = awaitedTier;
    if (tier != null
        && query.context.hasElapsed(startNanos, SNAPSHOT_TIMEOUT)
        && query.context.hasElapsed(query.startRefreshTimer(tier), Execution.SLOW_SITE_DELAY)) {
      stopTimer();
      tier.getCounts()
          .streamRecentSnapshots()
          .findFirst()
          .filter(snapshot -> snapshot.getResult().isDone())
          .ifPresent(snapshot -> convergeFrom(tier, snapshot));
    }
  }

  private void convergeFrom(Tier tier, QueuedSnapshot snapshot) {
    Lag lag =
        Lag.ofSites(
            snapshot.listOutdatedSites(query.probeRound),
            /* permitsExact= */ false,
            /* isMajority= */ false);
    query.readSnapshot(
        snapshot.getResult(),
        () -> {},
        basis -> {
          if (query.isEvaluating()) {
            query.convergeIfComplete(tier, basis, lag);
          }
        });
  }
}
