package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.policy.ClusterView;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.SitePosition;
import java.time.Duration;
import java.util.List;

/** Derives the policy's view of the cluster from the heartbeats. */
final class ClusterObserver {
  private static final Duration LOAD_OBSERVATION_PERIOD = Duration.ofSeconds(3);

  /** After a tier has proved too large, count-ahead stays above its support by this factor. */
  private static final double BACKOFF_SUPPORT_RATIO = 1.5;

  private final EngineContext context;
  private final SiteDirectory directory;
  private boolean loading = true;
  private long observedChanges;
  private long observationNanos;
  private long siteCapacity = Long.MAX_VALUE;
  private double minCountAheadSupport;
  private long limitEndNanos;

  ClusterObserver(EngineContext context, SiteDirectory directory) {
    this.context = context;
    this.directory = directory;
    observationNanos = context.nanoTime();
    limitEndNanos = observationNanos;
  }

  void observeSites() {
    if (!context.hasElapsed(observationNanos, LOAD_OBSERVATION_PERIOD)) {
      return;
    }
    List<SitePosition> positions =
        directory.getSites().stream().map(Site::getLatestPosition).toList();
    long changes =
        positions.stream()
            .mapToLong(position -> position.countChangesSince(SitePosition.ORIGIN))
            .sum();
    loading =
        changes - observedChanges
                > positions.stream().mapToLong(SitePosition::getBasketCount).sum() / 100
            || directory.hasUnverifiedLoad();
    observedChanges = changes;
    observationNanos = context.nanoTime();
    siteCapacity =
        directory.getSites().stream()
            .flatMap(site -> site.getServingCopies().stream())
            .mapToLong(copy -> copy.status().getItemsetCapacity())
            .filter(capacity -> capacity > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    if (observationNanos > limitEndNanos) {
      minCountAheadSupport = 0;
    }
  }

  void limitCountAhead(double failedSupport, Duration duration) {
    minCountAheadSupport = Math.max(minCountAheadSupport, BACKOFF_SUPPORT_RATIO * failedSupport);
    limitEndNanos = context.nanoTime() + duration.toNanos();
  }

  ClusterView getView() {
    return new ClusterView(
        directory.getSites().size(),
        space -> SiteDirectory.countVerifiedBaskets(directory.selectSites(space.sites())),
        loading,
        siteCapacity,
        minCountAheadSupport);
  }
}
