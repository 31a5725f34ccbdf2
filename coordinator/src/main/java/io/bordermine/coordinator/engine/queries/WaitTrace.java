package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.sites.Site;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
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
  /** A sample visits all sites. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(10);

  private final Execution query;
  private final QueryWaitEvent probes = new QueryWaitEvent("probe");
  private final QueryWaitEvent counts = new QueryWaitEvent("counts");
  private long sampleNanos;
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
    List<Site> reachable = query.sites.stream().filter(site -> !site.isUnreachable()).toList();
    updateEvent(probes, reachable, site -> !query.hasAnsweredProbe(site));
    updateEvent(counts, reachable, query.selectAwaitedSites());
  }

  private void updateEvent(QueryWaitEvent event, List<Site> sites, Predicate<Site> isAwaited) {
    List<Site> awaited = sites.stream().filter(isAwaited).toList();
    event.halfNanos = updateTime(event.halfNanos, 2 * awaited.size() <= sites.size());
    event.ninetyPercentNanos =
        updateTime(event.ninetyPercentNanos, 10 * awaited.size() <= sites.size());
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
