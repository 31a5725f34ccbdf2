package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.sites.Site;
import java.time.Duration;
import java.util.List;
import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;

/**
 * Records when a query had the probes, and the counts, of half, 90% and all of its reachable sites.
 * It does nothing unless a flight recording enables its event; see journal/measurements/waits.md.
 */
final class WaitTrace {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(15);

  /** The samples in between visit only the sites that were awaited. */
  private static final Duration FULL_SAMPLE_INTERVAL = Duration.ofMillis(500);

  private final Execution query;
  private final QueryWaitEvent probes = new QueryWaitEvent("probe");
  private final QueryWaitEvent counts = new QueryWaitEvent("counts");
  private List<Site> unprobedSites = List.of();
  private List<Site> uncountedSites = List.of();
  private int reachableSiteCount;
  private long sampleNanos;
  private long fullSampleNanos;
  private boolean hasEnded;

  @Name("bordermine.QueryWait")
  @Description("One query, with the times at which its sites had completed a phase, or 0")
  @Enabled(false)
  @StackTrace(false)
  static final class QueryWaitEvent extends Event {
    String phase;
    int planSize;
    @Timespan long halfNanos;
    @Timespan long ninetyPercentNanos;
    @Timespan long allNanos;

    @Description("A site that was among the last, or that lags")
    String lastSite = "";

    int laggingSiteCount;

    QueryWaitEvent(String phase) {
      this.phase = phase;
      begin();
    }
  }

  WaitTrace(Execution query) {
    this.query = query;
  }

  void sampleIfDue() {
    if (probes.isEnabled() && !hasEnded && query.context.hasElapsed(sampleNanos, SAMPLE_INTERVAL)) {
      sampleSites();
    }
  }

  /** Ends the trace with the first exact or converged answer, whose tier has {@code planSize}. */
  void recordAnswer(int planSize) {
    if (probes.isEnabled() && !hasEnded) {
      hasEnded = true;
      sampleSites();
      for (QueryWaitEvent event : List.of(probes, counts)) {
        event.planSize = planSize;
        event.commit();
      }
    }
  }

  private void sampleSites() {
    sampleNanos = query.context.nanoTime();
    if (reachableSiteCount == 0
        || query.context.hasElapsed(fullSampleNanos, FULL_SAMPLE_INTERVAL)) {
      fullSampleNanos = sampleNanos;
      unprobedSites = query.sites.stream().filter(site -> !site.isUnreachable()).toList();
      uncountedSites = unprobedSites;
      reachableSiteCount = unprobedSites.size();
    }
    unprobedSites = unprobedSites.stream().filter(site -> !query.hasAnsweredProbe(site)).toList();
    uncountedSites = uncountedSites.stream().filter(query.selectAwaitedSites()).toList();
    updateEvent(probes, unprobedSites);
    updateEvent(counts, uncountedSites);
  }

  private void updateEvent(QueryWaitEvent event, List<Site> awaited) {
    event.halfNanos = updateTime(event.halfNanos, 2 * awaited.size() <= reachableSiteCount);
    event.ninetyPercentNanos =
        updateTime(event.ninetyPercentNanos, 10 * awaited.size() <= reachableSiteCount);
    event.allNanos = updateTime(event.allNanos, awaited.isEmpty());
    event.laggingSiteCount = awaited.size();
    if (!awaited.isEmpty()) {
      event.lastSite = awaited.getFirst().getName();
    }
  }

  /** A step makes the query wait for all sites again, which resets the time. */
  private long updateTime(long previousNanos, boolean isReached) {
    if (!isReached) {
      return 0;
    }
    return previousNanos > 0 ? previousNanos : Math.max(1, sampleNanos - query.startNanos);
  }
}
