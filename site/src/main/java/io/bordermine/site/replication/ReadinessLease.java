package io.bordermine.site.replication;

import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time for which a node may be ready without news of the site. An erasure outwaits it, so a
 * node that was paused or cut off is not ready with erased items. Thread-safe.
 */
final class ReadinessLease {
  /** Outlasts two heartbeats and a failover, so that the surviving nodes stay ready. */
  static final Duration DURATION = Duration.ofSeconds(8);

  private final EventLoop loop;
  private final AtomicLong endNanos;

  ReadinessLease(EventLoop loop) {
    this.loop = loop;
    endNanos = new AtomicLong(loop.nanoTime());
  }

  /**
   * Records that the log has every write that was acknowledged before {@code requestNanos}. That is
   * the time of a request, because its reply may have waited through a pause.
   */
  void extendFrom(long requestNanos) {
    extendFrom(requestNanos, DURATION);
  }

  /** A spare's lease ends with that of the copy that it follows. */
  void extendFrom(long requestNanos, Duration duration) {
    endNanos.accumulateAndGet(
        requestNanos + duration.toNanos(), (end, next) -> next - end > 0 ? next : end);
  }

  Duration getRemainingTime() {
    return Duration.ofNanos(Math.max(0, endNanos.get() - loop.nanoTime()));
  }
}
