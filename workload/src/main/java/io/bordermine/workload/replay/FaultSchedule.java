package io.bordermine.workload.replay;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The faults of a scenario. Every process of a replay derives the same schedule. */
final class FaultSchedule {
  /** The end of a fault that lasts until the timed part is over. */
  private static final long UNTIL_REPAIR = Long.MAX_VALUE / 2;

  /** The time for the processes of the added site to start, as a fraction of the day. */
  private static final double STARTUP_LENGTH = 0.03;

  private static final double POWER_LOSS_LENGTH = 0.2;

  private FaultSchedule() {}

  enum Kind {
    /** All processes of the sites are killed. */
    OUTAGE,
    /** Both copies of the site are paused for three seconds in every four. */
    SLOW_SITE,
    /** The primary of the site is killed. */
    DEAD_COPY,
    /** A quarter of the site machines go silent; each site keeps a copy. */
    SITE_POWER_LOSS,
    LEADER_POWER_LOSS,
    /** All coordinators are killed, and started at once. */
    COORDINATOR_RESTART
  }

  /** The times are offsets from the start of the timed part. */
  record Entry(Kind kind, List<String> sites, long startNanos, long endNanos) {}

  static List<Entry> listFaults(Scenario scenario) {
    if (!scenario.faults()) {
      return List.of();
    }
    if (scenario.workload() == Scenario.Workload.FAILOVER) {
      return List.of(
          createEntry(
              scenario,
              Kind.SITE_POWER_LOSS,
              List.of(),
              Timeline.SITE_POWER_LOSS,
              Timeline.SITE_POWER_LOSS + POWER_LOSS_LENGTH),
          createEntry(
              scenario,
              Kind.LEADER_POWER_LOSS,
              List.of(),
              Timeline.LEADER_POWER_LOSS,
              Timeline.LEADER_POWER_LOSS + POWER_LOSS_LENGTH));
    }
    if (scenario.workload() == Scenario.Workload.LIMITS) {
      return Stream.concat(
              Stream.of(Timeline.LIMITS_FIRST_LEADER_FAILURE, Timeline.LIMITS_FROZEN_LEADER)
                  .map(start ->
                      createEntry(
                          scenario,
                          Kind.LEADER_POWER_LOSS,
                          List.of(),
                          start,
                          start + Timeline.LIMITS_LEADER_FAILURE_LENGTH)),
              Stream.of(
                  createEntry(
                      scenario,
                      Kind.COORDINATOR_RESTART,
                      List.of(),
                      Timeline.LIMITS_RESTART,
                      Timeline.LIMITS_RESTART)))
          .toList();
    }
    FaultSites sites = FaultSites.selectSites(scenario.siteCount());
    long outageStart = -Scenario.OUTAGE_LEAD.toNanos();
    if (scenario.workload() != Scenario.Workload.DAY) {
      return List.of(new Entry(Kind.OUTAGE, sites.outage(), outageStart, UNTIL_REPAIR));
    }
    return List.of(
        new Entry(Kind.OUTAGE, List.of(sites.absent()), outageStart, UNTIL_REPAIR),
        new Entry(
            Kind.OUTAGE,
            sites.firstGroup(),
            outageStart,
            scenario.computeOffsetNanos(Timeline.DAY_FIRST_SITE_CHANGE)),
        createEntry(
            scenario,
            Kind.OUTAGE,
            sites.secondGroup(),
            Timeline.DAY_FIRST_SITE_CHANGE,
            Timeline.DAY_SECOND_SITE_CHANGE),
        new Entry(
            Kind.OUTAGE,
            sites.firstGroup(),
            scenario.computeOffsetNanos(Timeline.DAY_SECOND_SITE_CHANGE),
            UNTIL_REPAIR),
        new Entry(
            Kind.OUTAGE,
            List.of(sites.added()),
            outageStart,
            scenario.computeOffsetNanos(Timeline.DAY_ADDED_SITE - STARTUP_LENGTH)),
        createEntry(
            scenario,
            Kind.SLOW_SITE,
            List.of(sites.slow()),
            Timeline.DAY_SLOW_SITE,
            Timeline.DAY_DEAD_COPY),
        createEntry(
            scenario,
            Kind.DEAD_COPY,
            List.of(sites.replaced()),
            Timeline.DAY_DEAD_COPY,
            Timeline.DAY_PEAK_END),
        createEntry(
            scenario,
            Kind.LEADER_POWER_LOSS,
            List.of(),
            Timeline.DAY_LEADER_FAILURE,
            Timeline.DAY_PEAK_END));
  }

  private static Entry createEntry(
      Scenario scenario, Kind kind, List<String> sites, double start, double end) {
    return new Entry(
        kind, sites, scenario.computeOffsetNanos(start), scenario.computeOffsetNanos(end));
  }

  static Optional<Entry> findLeaderFault(Scenario scenario) {
    return listFaults(scenario).stream()
        .filter(fault -> fault.kind() == Kind.LEADER_POWER_LOSS)
        .findFirst();
  }

  /** Returns the site that is no member until {@link Timeline#DAY_ADDED_SITE}. */
  static Optional<String> findAddedSite(Scenario scenario) {
    return scenario.faults() && scenario.workload() == Scenario.Workload.DAY
        ? Optional.of(FaultSites.selectSites(scenario.siteCount()).added())
        : Optional.empty();
  }
}
