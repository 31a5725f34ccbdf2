package io.bordermine.cli.follow;

import io.bordermine.cli.sites.SiteRequests;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sites whose last load has failed. They are probed in the background, so they delay no other.
 */
public final class SiteOutages {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private final Map<String, Outage> outages = new HashMap<>();

  private static final class Outage {
    int failureCount;
    long nextProbeNanos;
    boolean blocked;
    @Nullable CompletableFuture<?> probe;
  }

  /** A site with a full disk passes its probe, so each failed load doubles the delay. */
  public void recordFailure(String site, long nowNanos) {
    Outage outage = outages.computeIfAbsent(site, _ -> new Outage());
    outage.nextProbeNanos =
        nowNanos
            + (PROBE_INTERVAL.toNanos() << Math.min(outage.failureCount++, MAX_BACKOFF_EXPONENT));
    outage.blocked = true;
  }

  public void recordSuccess(String site) {
    outages.remove(site);
  }

  public boolean hasFailed(String site) {
    return outages.containsKey(site);
  }

  public Set<String> getBlockedSites() {
    return outages.entrySet().stream()
        .filter(entry -> entry.getValue().blocked)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Call it only between passes, or a file could overtake an earlier one of its site. */
  public void probeSites(SiteRequests requests, long nowNanos) {
    outages.forEach((site, outage) -> {
      if (outage.probe != null && outage.probe.isDone()) {
        outage.blocked = outage.probe.isCompletedExceptionally();
        outage.probe = null;
        outage.nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
      } else if (outage.blocked && outage.probe == null && nowNanos - outage.nextProbeNanos >= 0) {
        // The primary answers it only once its replica has confirmed.
        outage.probe =
            requests.startRequest(
                client -> client.withRetryTimeout(Duration.ZERO).getLoader(site).getDayRule());
      }
    });
  }
}
