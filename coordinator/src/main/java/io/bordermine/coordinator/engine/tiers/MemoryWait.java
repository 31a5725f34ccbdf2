package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.core.Threshold;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The state of a tier's step that has been denied its memory. */
final class MemoryWait {
  /** Within this time, the tiers of the queries that have ended become idle. */
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(6);

  /** After a step has been denied its memory, background growth plans none for this long. */
  private static final Duration MEMORY_RETRY_DELAY = Duration.ofSeconds(30);

  private final EngineContext context;
  private State state = new None();
  private @Nullable Threshold deniedThreshold;
  private long retryNanos;

  private sealed interface State {}

  private record None() implements State {}

  /** The step of a build has been denied its memory while no query waited. */
  private record Stalled() implements State {}

  /** A query waits for the step. */
  private record Waiting(long startNanos, boolean timedOut) implements State {}

  MemoryWait(EngineContext context) {
    this.context = context;
    retryNanos = context.nanoTime();
  }

  /** Records a denial of the step for which a query with {@code threshold} waits. */
  void recordAwaitedDenial(Threshold threshold) {
    long startNanos = state instanceof Waiting waiting ? waiting.startNanos() : context.nanoTime();
    state = new Waiting(startNanos, context.hasElapsed(startNanos, MEMORY_TIMEOUT));
    deniedThreshold = threshold;
  }

  /** Records that no query waits for memory. */
  void endWait(boolean isStalled) {
    state = isStalled ? new Stalled() : new None();
    if (mayRetry()) {
      deniedThreshold = null;
    }
  }

  void delayRetry() {
    retryNanos = context.nanoTime() + MEMORY_RETRY_DELAY.toNanos();
  }

  boolean mayRetry() {
    return context.nanoTime() >= retryNanos;
  }

  boolean isStalled() {
    return state instanceof Stalled;
  }

  boolean hasTimedOut() {
    return state instanceof Waiting waiting && waiting.timedOut();
  }

  @Nullable Threshold getDeniedThreshold() {
    return deniedThreshold;
  }
}
