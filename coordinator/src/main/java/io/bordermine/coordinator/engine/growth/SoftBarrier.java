package io.bordermine.coordinator.engine.growth;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Waits for the reachable sites, except those that take far longer than the rest of the chain. */
final class SoftBarrier {
  /** The slowest link takes about three times as long as a fast one for a large step. */
  private static final int MAX_DELAY_RATIO = 4;

  /** While one site is known to be awaited, the others are visited this rarely. */
  private static final long SCAN_INTERVAL_NANOS_PER_SITE = 50_000;

  private final EngineContext context;
  private final long startNanos;
  private final Predicate<Site> isPending;
  private final Runnable onMajority;
  private final long delayPerSiteNanos;
  private final List<Site> remainingSites;
  private long arrivedBaskets;
  private long nextScanNanos;
  private OptionalLong deadlineNanos = OptionalLong.empty();

  /**
   * A site that is not pending at some call of {@link #isPassed} is no longer waited for. {@code
   * onMajority} runs once the sites with half of the baskets have arrived. Each late site extends
   * the deadline by {@code delayPerSiteNanos}.
   */
  SoftBarrier(
      EngineContext context,
      Collection<Site> sites,
      Predicate<Site> isPending,
      Runnable onMajority,
      long delayPerSiteNanos) {
    this.delayPerSiteNanos = delayPerSiteNanos;
    this.onMajority = onMajority;
    this.context = context;
    this.startNanos = context.nanoTime();
    this.nextScanNanos = startNanos;
    this.isPending = isPending;
    this.remainingSites = new ArrayList<>(sites);
  }

  boolean isPassed() {
    if (context.nanoTime() - nextScanNanos < 0
        && remainingSites.stream()
            .anyMatch(site -> isPending.test(site) && !site.isUnreachable())) {
      return false;
    }
    remainingSites.removeIf(site -> {
      boolean hasArrived = !isPending.test(site);
      arrivedBaskets += hasArrived ? site.getVerified().getPosition().getBasketCount() : 0;
      return hasArrived;
    });
    List<Site> awaited = remainingSites.stream().filter(site -> !site.isUnreachable()).toList();
    long now = context.nanoTime();
    if (deadlineNanos.isEmpty() && SiteDirectory.countVerifiedBaskets(awaited) < arrivedBaskets) {
      onMajority.run();
      deadlineNanos =
          OptionalLong.of(
              startNanos
                  + MAX_DELAY_RATIO * (now - startNanos)
                  + context.tuning().minStepTimeout().toNanos());
    }
    nextScanNanos = now + SCAN_INTERVAL_NANOS_PER_SITE * remainingSites.size();
    return awaited.isEmpty()
        || now - awaited.size() * delayPerSiteNanos > deadlineNanos.orElse(Long.MAX_VALUE);
  }
}
