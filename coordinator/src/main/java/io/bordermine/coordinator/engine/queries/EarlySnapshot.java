package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.core.Cut;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the snapshot for a lagging answer, and publishes its cut, shortly before sites may lag. It
 * is used only if none of the late sites has arrived by then, so no site lags that otherwise would
 * not. See journal/decisions/early-snapshot.md.
 */
final class EarlySnapshot {
  /** A snapshot and a durable cut take about this long at a loaded leader. */
  private static final Duration LEAD_TIME = Duration.ofMillis(250);

  private static final Duration START_DELAY = Execution.SLOW_SITE_DELAY.minus(LEAD_TIME);

  private final QueryExecution query;
  private final LagFinder lagFinder;
  private final boolean allowsLag;
  private @Nullable Attempt attempt;
  private boolean isReading;

  /** The query's minimum cut after the attempt. Another answer may raise it above the snapshot. */
  private Cut minimumCut = Cut.EMPTY;

  private record Attempt(
      Tier tier,
      PlanVersion settled,
      long structureRevision,
      Lag lag,
      CompletableFuture<TierSnapshot> snapshot) {
    boolean matches(Tier otherTier, Lag otherLag) {
      return tier.equals(otherTier)
          && settled.equals(tier.getCounts().getSettled())
          && structureRevision == tier.getCounts().getStructureRevision()
          && lag.sites().equals(otherLag.sites());
    }
  }

  EarlySnapshot(QueryExecution query, QueryEngine.AllowLag allowLag) {
    this.query = query;
    lagFinder = new LagFinder(query, allowLag);
    allowsLag = allowLag != QueryEngine.AllowLag.NONE;
  }

  void takeIfDue(Tier tier) {
    if (allowsLag
        && !isReading
        && query.context.hasElapsed(query.startNanos, START_DELAY)
        && !query.isPastSlowSiteDelay()
        && query.isInteractive()
        && query.isWaiting()
        && query.getDemand().isEmpty()) {
      lagFinder
          .predictLag(tier)
          .filter(lag -> lag.sites().size() > lag.unreachableSites().size())
          .filter(lag -> attempt == null || !attempt.matches(tier, lag))
          .ifPresent(lag -> takeSnapshot(tier, lag));
    }
  }

  private void takeSnapshot(Tier tier, Lag lag) {
    if (attempt == null) {
      // The next regular pass could be 20 ms later.
      query
          .context
          .loop()
          .schedule(
              Execution.SLOW_SITE_DELAY.minusNanos(query.context.nanoTime() - query.startNanos - 1),
              query.context.onProgress());
    }
    TierCounts counts = tier.getCounts();
    attempt =
        new Attempt(
            tier, counts.getSettled(), counts.getStructureRevision(), lag, counts.takeSnapshot());
    minimumCut = query.getMinimumCut();
    isReading = true;
    query.readSnapshot(
        attempt.snapshot(),
        () -> isReading = false,
        basis -> {
          if (query.isIdle()
              && !query.isPastSlowSiteDelay()
              && minimumCut.equals(query.getMinimumCut())) {
            query.publishCutEarly(basis.cut(), basis.cutTimeMillis());
            minimumCut = basis.cut();
          }
        });
  }

  /** Returns the snapshot, at most once, if a new one would have the same {@code lag}. */
  Optional<CompletableFuture<TierSnapshot>> claimSnapshot(Tier tier, Lag lag) {
    Optional<Attempt> last = Optional.ofNullable(attempt);
    attempt = null;
    return last.filter(
            taken -> taken.matches(tier, lag) && minimumCut.equals(query.getMinimumCut()))
        .map(Attempt::snapshot);
  }
}
