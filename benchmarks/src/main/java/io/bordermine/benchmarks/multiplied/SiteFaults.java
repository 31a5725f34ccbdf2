package io.bordermine.benchmarks.multiplied;

import io.bordermine.workload.replay.FaultSites;
import io.bordermine.workload.replay.Tasks;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Disconnects and pauses the clones that have the names of a replay's fault sites. */
final class SiteFaults {
  /** Exceeds the coordinators' silence timeout of 10 s. */
  private static final Duration OUTAGE_LEAD = Duration.ofSeconds(12);

  private static final Duration PAUSE = Duration.ofSeconds(3);
  private static final Duration PAUSE_PERIOD = Duration.ofSeconds(4);
  private static final double SLOW_SITE_START = 0.2;
  private static final double SLOW_SITE_END = 0.28;

  private final MultiplierClient multiplier;
  private final FaultSites sites;

  SiteFaults(MultiplierClient multiplier, int siteCount) {
    this.multiplier = multiplier;
    sites = FaultSites.selectSites(siteCount);
  }

  /** Returns when the coordinators have noticed the change, if there is one. */
  void prepareOutage(boolean outage) {
    Set<String> previous = multiplier.getConditions().offSites();
    if (outage) {
      disconnectGroup(sites.firstGroup());
    } else {
      endOutage();
    }
    if (!previous.equals(multiplier.getConditions().offSites())) {
      Tasks.sleepUntil(System.nanoTime() + OUTAGE_LEAD.toNanos());
    }
  }

  void endOutage() {
    multiplier.updateConditions(current -> current.withOffSites(Set.of()));
  }

  /** Runs the day's slow site, and its two changes of the sites that are off. */
  void runDay(Phase phase, long startNanos) {
    for (long due = startNanos + phase.computeOffsetNanos(SLOW_SITE_START);
        due - startNanos < phase.computeOffsetNanos(SLOW_SITE_END);
        due += PAUSE_PERIOD.toNanos()) {
      Tasks.sleepUntil(due);
      multiplier.updateConditions(current -> current.withPausedSites(Set.of(sites.slow())));
      Tasks.sleepUntil(due + PAUSE.toNanos());
      multiplier.updateConditions(current -> current.withPausedSites(Set.of()));
    }
    Tasks.sleepUntil(startNanos + phase.computeOffsetNanos(1.0 / 3));
    disconnectGroup(sites.secondGroup());
    Tasks.sleepUntil(startNanos + phase.computeOffsetNanos(2.0 / 3));
    disconnectGroup(sites.firstGroup());
  }

  private void disconnectGroup(List<String> group) {
    Set<String> offSites = new HashSet<>(group);
    offSites.add(sites.absent());
    multiplier.updateConditions(current -> current.withOffSites(offSites));
  }
}
