package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import java.time.Duration;

/** When queries have used a tier. */
final class TierUsage {
  private static final Duration MIN_REPEAT_PAUSE = Duration.ofSeconds(1);

  private final EngineContext context;
  private long lastUseNanos;
  private boolean repeated;

  TierUsage(EngineContext context) {
    this.context = context;
    lastUseNanos = context.nanoTime();
  }

  void recordUse(boolean isServing) {
    if (isServing && !wasUsedWithin(MIN_REPEAT_PAUSE)) {
      repeated = wasUsedWithin(context.tuning().activePeriod());
    }
    lastUseNanos = context.nanoTime();
  }

  /** Returns whether separate queries keep using the tier. A watch uses it without a pause. */
  boolean isRepeated() {
    return repeated && wasUsedWithin(context.tuning().activePeriod().dividedBy(2));
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  boolean wasUsedWithin(Duration duration) {
    return !context.hasElapsed(lastUseNanos, duration);
  }
}
