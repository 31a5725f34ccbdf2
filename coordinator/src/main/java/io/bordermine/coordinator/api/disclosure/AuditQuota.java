package io.bordermine.coordinator.api.disclosure;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Limits the audit lines of each client, so that it cannot rotate its earlier ones away. */
public final class AuditQuota {
  private static final long BURST_BYTES = 64 << 20;

  /** About 65 KB a second, or 250 usual requests. Filling all files then takes over four hours. */
  private static final long NANOS_PER_BYTE = 15_000;

  private final LongSupplier nanoClock;

  /** For each client, the time at which it has its whole burst again. */
  private final Map<String, Long> refillNanosByClient = new HashMap<>();

  public AuditQuota(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Fails with {@code UNAVAILABLE} if {@code byteCount} exceeds the quota of {@code clientId}. */
  public synchronized void chargeBytes(String clientId, long byteCount) {
    long nowNanos = nanoClock.getAsLong();
    refillNanosByClient.values().removeIf(refillNanos -> refillNanos - nowNanos <= 0);
    long refillNanos =
        refillNanosByClient.getOrDefault(clientId, nowNanos) + byteCount * NANOS_PER_BYTE;
    if (refillNanos - nowNanos > BURST_BYTES * NANOS_PER_BYTE) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "this client has used up its share of the audit log; send fewer or shorter requests");
    }
    refillNanosByClient.put(clientId, refillNanos);
  }
}
