package io.bordermine.coordinator.engine.growth;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Priority;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Waits for the reachable sites, except those that take far longer than the rest of the chain. */
public final class SoftBarrier {
  /** The slowest link takes about three times as long as a fast one for a large step. */
  private static final int MAX_DELAY_RATIO = 4;

  /** A step that delays warm queries is small, so no link needs much longer than another. */
  private static final int MAX_WARM_DELAY_RATIO = 2;

  /** Such a step has the least timeout divided by this. */
  private static final int WARM_TIMEOUT_DIVISOR = 3;

  /**
   * It gets that timeout only while the other sites have this many times the late ones' baskets.
   */
  private static final int MIN_ARRIVED_RATIO = 20;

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

  /** The time until the sites with half of the baskets had arrived. */
  private OptionalLong medianNanos = OptionalLong.empty();

  /**
   * A site that is not pending at some call of {@link #isPassed} is no longer waited for. {@code
   * onMajority} runs once the sites with half of the baskets have arrived. Each late site extends
   * the deadline by {@code delayPerSiteNanos}.
   */
  public SoftBarrier(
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

  /** With {@link Priority#WARM}, late sites get about as long as a query gives them. */
  public boolean isPassed(Priority priority) {
    return isPassed(priority, _ -> false);
  }

  /** A site that {@code isOverdue} has had its time before this barrier, and gets no timeout. */
  boolean isPassed(Priority priority, Predicate<Site> isOverdue) {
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
    long lateBaskets = SiteDirectory.countVerifiedBaskets(awaited);
    if (medianNanos.isEmpty() && lateBaskets < arrivedBaskets) {
      onMajority.run();
      medianNanos = OptionalLong.of(now - startNanos);
    }
    nextScanNanos = now + SCAN_INTERVAL_NANOS_PER_SITE * remainingSites.size();
    if (awaited.isEmpty() || medianNanos.isEmpty()) {
      return awaited.isEmpty();
    }
    long timeoutNanos =
        awaited.stream().allMatch(isOverdue) ? 0 : computeTimeoutNanos(priority, lateBaskets);
    return now - startNanos > timeoutNanos + awaited.size() * delayPerSiteNanos;
  }

  private long computeTimeoutNanos(Priority priority, long lateBaskets) {
    long minNanos = context.tuning().minStepTimeout().toNanos();
    return priority == Priority.WARM && MIN_ARRIVED_RATIO * lateBaskets <= arrivedBaskets
        ? MAX_WARM_DELAY_RATIO * medianNanos.getAsLong() + minNanos / WARM_TIMEOUT_DIVISOR
        : MAX_DELAY_RATIO * medianNanos.getAsLong() + minNanos;
  }
}
