package io.bordermine.workload.replay;

import java.util.List;
import java.util.stream.LongStream;

/** The times of the events in the timed part of a workload, as fractions of its duration. */
public final class Timeline {
  static final double SALE_START = 0.25;
  static final double SALE_EXPIRY_START = 0.75;
  public static final double LAUNCH_START = 0.5;
  static final double ROLLOUT_START = 0.25;

  /** The fraction of the duration over which the batches of a sale or a launch are spread. */
  public static final double EVENT_LENGTH = 0.25;

  public static final double DAY_EXPIRY = 0.05;
  public static final double DAY_FILE_LOAD = 0.12;
  public static final double DAY_SLOW_SITE = 0.2;
  public static final double DAY_DEAD_COPY = 0.28;
  public static final double DAY_FIRST_SITE_CHANGE = 1.0 / 3;
  public static final double DAY_ADDED_SITE = 0.42;
  public static final double DAY_SECOND_SITE_CHANGE = 2.0 / 3;
  public static final double DAY_PEAK = 0.8;
  public static final double DAY_LEADER_FAILURE = 0.85;
  public static final double DAY_PEAK_END = 0.95;

  /** Each power loss follows the start of its phase, which then has the queries in progress. */
  static final double SITE_POWER_LOSS = 0.02;

  static final double LEADER_PHASE = 0.5;
  static final double LEADER_POWER_LOSS = 0.52;

  static final double LIMITS_FIRST_LEADER_FAILURE = 0.14;
  static final double LIMITS_LEADER_FAILURE_LENGTH = 0.04;

  /** The sites that were disconnected must have returned by then. */
  static final double LIMITS_OUTAGE_END = 0.32;

  static final double LIMITS_EXPIRY = 0.4;
  static final int LIMITS_EXPIRED_DAY_COUNT = 14;
  static final double LIMITS_LAUNCH = 0.57;

  /** The phase begins before the fault, so that it has the queries in progress. */
  static final double LIMITS_FROZEN_LEADER_PHASE = 0.66;

  static final double LIMITS_FROZEN_LEADER = 0.67;
  static final double LIMITS_LAUNCH_END = 0.76;
  static final double LIMITS_RESTART_PHASE = 0.81;
  static final double LIMITS_RESTART = 0.82;

  private static final double EXPIRY_PERIOD_SECONDS = 35;
  private static final double SECONDS_BEFORE_EXPIRY = 5;

  private Timeline() {}

  /** Returns the times at which every site expires its oldest day. */
  static List<Double> listExpiries(Scenario scenario) {
    if (scenario.workload() != Scenario.Workload.EXPIRY) {
      return scenario.workload() == Scenario.Workload.DAY ? List.of(DAY_EXPIRY) : List.of();
    }
    long count =
        scenario.automaticExpiry()
            ? 1
            : Math.max(1, Math.round(scenario.durationSeconds() / EXPIRY_PERIOD_SECONDS));
    return LongStream.range(0, count)
        .mapToObj(index -> (index + SECONDS_BEFORE_EXPIRY / EXPIRY_PERIOD_SECONDS) / count)
        .toList();
  }
}
