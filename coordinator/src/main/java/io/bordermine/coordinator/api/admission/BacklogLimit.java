package io.bordermine.coordinator.api.admission;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Delays, and then refuses, large results while their client has many tasks queued. Its small
 * results then wait behind a short queue.
 */
public record BacklogLimit(int maxBacklog, Duration timeout) {
  public static final BacklogLimit DOWNLOADS = new BacklogLimit(32, Duration.ofSeconds(3));

  /** Lower, so that no cores are spent on answers whose downloads would be refused. */
  public static final BacklogLimit ANSWERS = new BacklogLimit(16, Duration.ofSeconds(3));

  private static final int MAX_SMALL_ROW_COUNT = 1 << 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Calls {@code onIdle} while it waits, and {@code rowCount} only if the backlog is long. */
  public void awaitAdmission(IntSupplier backlog, IntSupplier rowCount, Runnable onIdle) {
    if (backlog.getAsInt() < maxBacklog || rowCount.getAsInt() <= MAX_SMALL_ROW_COUNT) {
      return;
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (backlog.getAsInt() >= maxBacklog) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new BordermineException(
            ErrorCode.OVERLOADED,
            "the coordinator is busy with other large results for this token and address");
      }
      onIdle.run();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
