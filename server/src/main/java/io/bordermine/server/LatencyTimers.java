package io.bordermine.server;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** Timers that Prometheus scrapes as histograms. */
public final class LatencyTimers {
  private LatencyTimers() {}

  /** Returns a builder of a timer whose buckets have the upper bounds {@code bucketMillis}. */
  public static Timer.Builder createBuilder(String name, long... bucketMillis) {
    return Timer.builder(name)
        .serviceLevelObjectives(
            LongStream.of(bucketMillis).mapToObj(Duration::ofMillis).toArray(Duration[]::new));
  }
}
