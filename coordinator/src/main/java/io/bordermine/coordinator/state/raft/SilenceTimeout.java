package io.bordermine.coordinator.state.raft;

import java.time.Duration;

/**
 * How long one peer may be silent before it counts as dead. It follows the recent intervals between
 * that peer's replies. See journal/decisions/failover-at-full-size.md.
 */
final class SilenceTimeout {
  /** Tolerates a collection pause of 1 s between two polls. */
  private static final long MAX_NANOS = Duration.ofMillis(1100).toNanos();

  /** Five polls, and ten times the goal for a collection pause. */
  private static final long MIN_NANOS = Duration.ofMillis(500).toNanos();

  /** The timeout is this multiple of the longest recent interval. */
  private static final int SLACK_RATIO = 2;

  /** The timeout falls by the elapsed time divided by this: to its minimum in two minutes. */
  private static final int DECAY_DIVISOR = 200;

  private long timeoutNanos = MAX_NANOS;

  void recordInterval(long intervalNanos) {
    timeoutNanos =
        Math.clamp(
            Math.max(timeoutNanos - intervalNanos / DECAY_DIVISOR, SLACK_RATIO * intervalNanos),
            MIN_NANOS,
            MAX_NANOS);
  }

  /** Returns whether the peer has only paused, for a time that the longest timeout tolerates. */
  boolean isFalseAlarm(long intervalNanos) {
    return isExceeded(intervalNanos) && intervalNanos <= MAX_NANOS;
  }

  boolean isExceeded(long silenceNanos) {
    return silenceNanos > timeoutNanos;
  }

  void reset() {
    timeoutNanos = MAX_NANOS;
  }
}
