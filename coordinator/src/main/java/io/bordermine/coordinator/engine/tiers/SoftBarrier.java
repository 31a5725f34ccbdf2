package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Waits for the reachable sites, except those that take far longer than the rest of the chain. */
final class SoftBarrier {
  /** The slowest link takes about three times as long as a fast one for a large step. */
  private static final int MAX_DELAY_RATIO = 4;

  private final EngineContext context;
  private final long startNanos;
  private OptionalLong deadlineNanos = OptionalLong.empty();

  SoftBarrier(EngineContext context) {
    this.context = context;
    this.startNanos = context.nanoTime();
  }

  boolean isPassed(Collection<Site> sites, Predicate<Site> isPending) {
    List<Site> reachable = sites.stream().filter(site -> !site.isUnreachable()).toList();
    List<Site> pending = reachable.stream().filter(isPending).toList();
    long now = context.nanoTime();
    if (deadlineNanos.isEmpty()
        && 2 * SiteDirectory.countVerifiedBaskets(pending)
            < SiteDirectory.countVerifiedBaskets(reachable)) {
      deadlineNanos =
          OptionalLong.of(
              startNanos
                  + MAX_DELAY_RATIO * (now - startNanos)
                  + context.tuning().minStepTimeout().toNanos());
    }
    return pending.isEmpty() || now > deadlineNanos.orElse(Long.MAX_VALUE);
  }
}
