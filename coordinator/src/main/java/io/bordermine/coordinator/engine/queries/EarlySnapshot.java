package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.contributions.QueuedSnapshot;
import io.bordermine.coordinator.engine.tiers.Tier;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a lagging answer before sites may lag: its snapshot, its durable cut and its listing.
 * They are used only if none of the late sites has arrived by then, so no site lags that otherwise
 * would not. See journal/decisions/early-snapshot.md.
 */
final class EarlySnapshot {
  /** A snapshot and a durable cut take about the remaining 250 ms at a loaded leader. */
  private static final Duration START_DELAY = Execution.SLOW_SITE_DELAY.minusMillis(250);

  /** The start if no late site is expected in time. Bulk loads delay snapshots by a second too. */
  private static final Duration PREDICTED_START_DELAY = Duration.ofMillis(700);

  /** Before {@link #START_DELAY}, hundreds of sites may be late, and each check visits them. */
  private static final Duration PREDICTION_INTERVAL = Duration.ofMillis(50);

  private final QueryExecution query;
  private final ApproximationSender approximations;
  private final LagFinder lagFinder;
  private final boolean allowsLag;
  private @Nullable Attempt attempt;
  private boolean isPassScheduled;
  private long nextCheckNanos;

  private record Attempt(Tier tier, Lag lag, QueuedSnapshot snapshot) {}

  EarlySnapshot(
      QueryExecution query, ApproximationSender approximations, QueryEngine.AllowLag allowLag) {
    this.query = query;
    this.approximations = approximations;
    lagFinder = new LagFinder(query, allowLag);
    allowsLag = allowLag != QueryEngine.AllowLag.NONE;
    nextCheckNanos = query.startNanos + PREDICTED_START_DELAY.toNanos();
  }

  void takeIfDue(Tier tier) {
    if (allowsLag
        && query.context.nanoTime() - nextCheckNanos >= 0
        && !query.isPastSlowSiteDelay()
        && query.isInteractive()
        && query.isIdle()
        && query.getDemand().isEmpty()) {
      nextCheckNanos =
          Math.min(
              query.context.nanoTime() + PREDICTION_INTERVAL.toNanos(),
              query.startNanos + START_DELAY.toNanos());
      lagFinder
          .predictLag(tier)
          .filter(lag -> lag.hasLateSites() && !lag.isMajority())
          .filter(lag -> attempt == null || !attempt.tier.equals(tier) || !attempt.lag.equals(lag))
          .filter(lag ->
              query.context.hasElapsed(query.startNanos, START_DELAY) || isLikelyFinal(tier, lag))
          .ifPresent(lag -> startAttempt(tier, lag));
    }
  }

  private boolean isLikelyFinal(Tier tier, Lag lag) {
    return query
        .streamSites(lag.sites())
        .allMatch(site ->
            site.isUnreachable()
                || !query.hasAnsweredProbe(site)
                || tier.hasLongAdvance(site, Execution.SLOW_SITE_DELAY));
  }

  private void startAttempt(Tier tier, Lag lag) {
    schedulePassAtDeadline();
    // A snapshot that waits for its turn is found in a later pass.
    query
        .findSnapshot(tier, getSnapshot(tier))
        .or(() -> query.queueSnapshot(tier))
        .ifPresent(snapshot -> {
          var started = new Attempt(tier, lag, snapshot);
          attempt = started;
          query.publishCutEarly(snapshot);
          query.readSnapshot(
              snapshot.getResult(),
              () -> {},
              basis -> {
                if (started.equals(attempt) && !basis.needsGrowth()) {
                  approximations.prepareLaggingAnswer(tier, basis, lag);
                }
              });
        });
  }

  /** The next regular pass could be 20 ms later. */
  private void schedulePassAtDeadline() {
    if (!isPassScheduled) {
      isPassScheduled = true;
      long elapsedNanos = query.context.nanoTime() - query.startNanos;
      query
          .context
          .loop()
          .schedule(
              Execution.SLOW_SITE_DELAY.minusNanos(elapsedNanos - 1), query.context.onProgress());
    }
  }

  private Optional<QueuedSnapshot> getSnapshot(Tier tier) {
    return Optional.ofNullable(attempt)
        .filter(last -> last.tier.equals(tier))
        .map(Attempt::snapshot);
  }

  void releaseSnapshot() {
    attempt = null;
  }

  /** Returns the last attempt's snapshot, at most once. */
  Optional<QueuedSnapshot> claimSnapshot(Tier tier) {
    Optional<QueuedSnapshot> snapshot = getSnapshot(tier);
    attempt = null;
    return snapshot;
  }
}
