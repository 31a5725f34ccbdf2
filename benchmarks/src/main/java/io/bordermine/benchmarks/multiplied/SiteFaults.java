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

  private final MultiplierClient multiplier;
  private final FaultSites sites;

  SiteFaults(MultiplierClient multiplier, Topology topology) {
    this.multiplier = multiplier;
    // The clones of a real site depend on the one with its name, so that one has no faults.
    sites = FaultSites.selectSites(topology.getSiteCount(), topology.realSiteCount());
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

  /** Pauses the slow site for three seconds in every four, until {@code endNanos}. */
  void runSlowSite(long endNanos) {
    for (long due = System.nanoTime(); due - endNanos < 0; due += PAUSE_PERIOD.toNanos()) {
      Tasks.sleepUntil(due);
      multiplier.updateConditions(current -> current.withPausedSites(Set.of(sites.slow())));
      Tasks.sleepUntil(due + PAUSE.toNanos());
      multiplier.updateConditions(current -> current.withPausedSites(Set.of()));
    }
  }

  void setPrimaryDead(boolean dead) {
    multiplier.updateConditions(current -> current.withDeadPrimary(dead ? sites.replaced() : ""));
  }

  /** Reconnects the group of sites that is off, and disconnects the other. */
  void swapOffGroups() {
    boolean firstOff = multiplier.getConditions().offSites().containsAll(sites.firstGroup());
    disconnectGroup(firstOff ? sites.secondGroup() : sites.firstGroup());
  }

  private void disconnectGroup(List<String> group) {
    Set<String> offSites = new HashSet<>(group);
    offSites.add(sites.absent());
    multiplier.updateConditions(current -> current.withOffSites(offSites));
  }
}
