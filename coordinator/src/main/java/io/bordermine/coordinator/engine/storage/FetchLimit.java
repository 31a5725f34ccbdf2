package io.bordermine.coordinator.engine.storage;

import io.bordermine.protocol.wire.LogRequest;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * The size of the next fetch on one connection. It follows the link's rate, because a fetch that
 * outlasts its timeout is lost whole, and its repeat on a new connection would be too.
 */
final class FetchLimit {
  static final int MAX_BYTES = 16 << 20;
  private static final int INITIAL_BYTES = 1 << 20;
  private static final int MIN_BYTES = 64 << 10;

  /** A quarter of a fetch's timeout, so that twice the size still arrives in time. */
  private static final Duration TARGET_DURATION = Duration.ofSeconds(5);

  private int byteCount = INITIAL_BYTES;
  private OptionalLong lastFetchNanos = OptionalLong.empty();

  /** A peer requests a fetch once the last has arrived, so their interval is its duration. */
  int recordRequest(LogRequest.Kind kind, long nowNanos) {
    if (kind == LogRequest.Kind.FETCH || kind == LogRequest.Kind.FOLLOW) {
      lastFetchNanos.ifPresent(lastNanos -> {
        boolean isFast = nowNanos - lastNanos < TARGET_DURATION.toNanos();
        byteCount = Math.clamp(isFast ? 2L * byteCount : byteCount / 2, MIN_BYTES, MAX_BYTES);
      });
      lastFetchNanos = OptionalLong.of(nowNanos);
    }
    return byteCount;
  }
}
