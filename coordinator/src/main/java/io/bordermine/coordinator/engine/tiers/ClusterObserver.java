package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.policy.BuildHistory;
import io.bordermine.coordinator.engine.policy.ClusterView;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.SitePosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Derives the policy's view of the cluster from the heartbeats. */
final class ClusterObserver {
  private static final Duration LOAD_OBSERVATION_PERIOD = Duration.ofSeconds(3);

  private final EngineContext context;
  private final SiteDirectory directory;
  private boolean defersBuilds = true;
  private long observedChanges;
  private long observationNanos;
  private long siteCapacity = Long.MAX_VALUE;

  ClusterObserver(EngineContext context, SiteDirectory directory) {
    this.context = context;
    this.directory = directory;
    observationNanos = context.nanoTime();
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
    defersBuilds =
        changes - observedChanges
                > positions.stream().mapToLong(SitePosition::getBasketCount).sum() / 100
            || directory.hasUnverifiedLoad()
            || 2 * directory.selectUnreachableSites(directory.getSites()).size() > positions.size();
    observedChanges = changes;
    observationNanos = context.nanoTime();
    siteCapacity =
        directory.getSites().stream()
            .flatMap(site -> site.getServingCopies().stream())
            .mapToLong(copy -> copy.status().getItemsetCapacity())
            .filter(capacity -> capacity > 0)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  long getSiteCapacity() {
    return siteCapacity;
  }

  /** Returns the baskets that the sites of {@code space} have ever expired. */
  long countExpiredBaskets(SearchSpace space) {
    return directory.countExpiredBaskets(space.sites());
  }

  ClusterView createView(BuildHistory history, Map<SearchSpace, SizeCurve> restrictedCurves) {
    return new ClusterView(
        directory.getSites().size(),
        space -> directory.countVerifiedBaskets(space.sites()),
        defersBuilds,
        siteCapacity,
        history,
        restrictedCurves);
  }
}
