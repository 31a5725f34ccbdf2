package io.bordermine.benchmarks.multiplied;

import io.bordermine.workload.replay.Timeline;
import java.util.Arrays;
import java.util.Locale;

/** The events of {@code replay --workload day}, in the order of time. Each names a part of it. */
enum DayEvent {
  STEADY(0),
  EXPIRY(Timeline.DAY_EXPIRY),
  FILE_LOAD(Timeline.DAY_FILE_LOAD),
  SLOW_SITE(Timeline.DAY_SLOW_SITE),
  DEAD_COPY(Timeline.DAY_DEAD_COPY),
  SITES_RETURN(Timeline.DAY_FIRST_SITE_CHANGE),
  ADDED_SITE(Timeline.DAY_ADDED_SITE),
  LAUNCH(Timeline.LAUNCH_START),
  LAUNCH_RETURN(Timeline.DAY_SECOND_SITE_CHANGE),
  PEAK(Timeline.DAY_PEAK),
  LEADER_LOSS(Timeline.DAY_LEADER_FAILURE),
  AFTER_PEAK(Timeline.DAY_PEAK_END);

  private final double fraction;

  DayEvent(double fraction) {
    this.fraction = fraction;
  }

  /** Returns the last event at or before {@code offsetNanos} of {@code day}. */
  static DayEvent findLatest(Phase day, long offsetNanos) {
    return Arrays.stream(values())
        .filter(event -> event.computeOffsetNanos(day) <= offsetNanos)
        .reduce(STEADY, (_, later) -> later);
  }

  long computeOffsetNanos(Phase day) {
    return day.computeOffsetNanos(fraction);
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
