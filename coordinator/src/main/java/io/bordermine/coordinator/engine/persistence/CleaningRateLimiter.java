package io.bordermine.coordinator.engine.persistence;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.storage.LogSpace;
import io.bordermine.coordinator.engine.storage.VectorStore;
import java.time.Duration;

/**
 * Decides how fast the cleaner cycles through the live bytes of the reply log. With r bytes cleaned
 * for each byte of a refresh, the log levels at 1 + 1 / (2r) times its live bytes. A threshold
 * instead of this rate would merge all vectors at once. See journal/decisions/reply-log.md.
 */
final class CleaningRateLimiter {
  private static final double MIN_RATIO = 1.5;

  /** Applies while it is cheap, which leaves room for a burst, and near the target size. */
  private static final double MAX_RATIO = 4;

  /** Cleaning a segment of the largest size in this time, which is 8 MiB a second, is cheap. */
  private static final Duration CHEAP_SEGMENT_PERIOD = Duration.ofSeconds(32);

  private static final Duration ACCOUNTING_INTERVAL = Duration.ofSeconds(1);

  private final EngineContext context;
  private final VectorStore vectors;

  private long owedBytes;
  private long accountedRefreshBytes;
  private long accountedNanos;

  CleaningRateLimiter(EngineContext context, VectorStore vectors) {
    this.context = context;
    this.vectors = vectors;
    accountedNanos = context.nanoTime();
  }

  /** Returns whether the refreshes so far call for more cleaning. */
  boolean isCleaningOwed() {
    long addedBytes = vectors.getRefreshBytes() - accountedRefreshBytes;
    if (addedBytes > 0 && context.hasElapsed(accountedNanos, ACCOUNTING_INTERVAL)) {
      double cheapBytes =
          (double) context.tuning().logSegmentBytes()
              * (context.nanoTime() - accountedNanos)
              / CHEAP_SEGMENT_PERIOD.toNanos();
      LogSpace space = vectors.getSpace();
      double minRatio = space.approachesTargetSize() ? MAX_RATIO : MIN_RATIO;
      double dueBytes = Math.clamp(cheapBytes, minRatio * addedBytes, MAX_RATIO * addedBytes);

      owedBytes =
          space.hasGarbage(2) ? Math.min(space.getLiveBytes(), owedBytes + (long) dueBytes) : 0;
      accountedRefreshBytes = vectors.getRefreshBytes();
      accountedNanos = context.nanoTime();
    }
    return owedBytes > 0;
  }

  /** Cleaning that was not owed earns no more credit than one round. */
  void recordCleaning(long byteCount) {
    owedBytes = Math.max(0, owedBytes) - byteCount;
  }
}
