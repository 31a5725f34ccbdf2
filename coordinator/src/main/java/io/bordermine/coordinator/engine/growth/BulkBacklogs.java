package io.bordermine.coordinator.engine.growth;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.sites.Site;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The reachable sites whose bulk refresh keeps them from the newest version of a tier. Settling
 * that version would leave answers with only bounds for them, until they have counted both.
 */
final class BulkBacklogs {
  /** A site that stays slow delays the steps by this multiple of their least timeout, in all. */
  private static final int TIMEOUT_RATIO = 10;

  private final EngineContext context;
  private final TierCounts counts;

  /** A site stays after its refresh, until it has taken the step too. */
  private final Map<Site, Long> startNanosBySite = new LinkedHashMap<>();

  BulkBacklogs(EngineContext context, TierCounts counts) {
    this.context = context;
    this.counts = counts;
  }

  /** Returns whether a step that no query waits for should wait for one of these sites. */
  boolean hasAwaitedSite() {
    startNanosBySite.keySet().removeIf(site -> !lacksNewestVersion(site));
    if (!hasSiteWithinTimeout()) {
      counts.getContributions().forEach(this::addIfBacklogged);
    }
    return hasSiteWithinTimeout();
  }

  private boolean hasSiteWithinTimeout() {
    Duration timeout = context.tuning().minStepTimeout().multipliedBy(TIMEOUT_RATIO);
    return startNanosBySite.entrySet().stream()
        .anyMatch(entry ->
            !entry.getKey().isUnreachable() && !context.hasElapsed(entry.getValue(), timeout));
  }

  private void addIfBacklogged(Site site, Contribution contribution) {
    if (lacksNewestVersion(site)
        && !site.isUnreachable()
        && site.getVerifiedPosition().countChangesSince(contribution.state().position())
            > context.tuning().bulkChangeCount()) {
      startNanosBySite.putIfAbsent(site, context.nanoTime());
    }
  }

  private boolean lacksNewestVersion(Site site) {
    Contribution contribution = counts.getContributions().get(site);
    return contribution != null
        && contribution.getSummedState().version().isBefore(counts.getPlan().getVersion());
  }
}
