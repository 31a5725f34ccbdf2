package io.bordermine.coordinator.engine.growth;

import java.time.Duration;
import java.util.StringJoiner;
import java.util.function.LongSupplier;

/** Measures the stages of one step of a tier, for the log. */
final class StepTimer {
  private final LongSupplier clock;
  private final long startNanos;
  private final StringJoiner stages = new StringJoiner(", ");
  private long stageStartNanos;

  StepTimer(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
    stageStartNanos = startNanos;
  }

  void endStage(String name) {
    long now = clock.getAsLong();
    stages.add(name + " " + Duration.ofNanos(now - stageStartNanos).toMillis() + " ms");
    stageStartNanos = now;
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(stageStartNanos - startNanos);
  }

  String describeStages() {
    return stages.toString();
  }
}
