package io.bordermine.coordinator.engine.sites;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides when a site's other copy is probed too. Among hundreds of sites, most rounds lose a
 * packet, which TCP repeats only after 200 ms or more. See journal/decisions/probe-hedging.md.
 */
final class ProbeHedging {
  static final Duration MAX_DELAY = Duration.ofMillis(200);
  private static final Duration MIN_DELAY = Duration.ofMillis(80);

  /** A repeat after a longer round trip than this would take over {@link #MAX_DELAY}. */
  private static final Duration MIN_DISTANT_ROUND_TRIP = MAX_DELAY.dividedBy(2);

  /** At most one site in this many always gets two probes, which bounds their cost. */
  private static final int SITES_PER_DISTANT_SITE = 16;

  /** Queues make single round trips longer, so an estimate rises by only this part of the rest. */
  private static final int RISE_DIVISOR = 64;

  private final Map<Site, RoundTrip> roundTrips = new HashMap<>();
  private Set<Site> distantSites = Set.of();
  private int newSampleCount;

  private static final class RoundTrip {
    long nanos = Long.MAX_VALUE;
  }

  void recordRoundTrip(Site site, long nanos) {
    RoundTrip estimate = roundTrips.computeIfAbsent(site, _ -> new RoundTrip());
    estimate.nanos = Math.min(nanos, estimate.nanos + (nanos - estimate.nanos) / RISE_DIVISOR);
    if (++newSampleCount >= 8 * roundTrips.size()) {
      newSampleCount = 0;
      distantSites = selectDistantSites();
    }
  }

  private Set<Site> selectDistantSites() {
    return roundTrips.entrySet().stream()
        .filter(entry -> entry.getValue().nanos > MIN_DISTANT_ROUND_TRIP.toNanos())
        .sorted(
            Comparator.<Map.Entry<Site, RoundTrip>>comparingLong(entry -> -entry.getValue().nanos)
                .thenComparing(entry -> entry.getKey().getName()))
        .limit(Math.ceilDiv(roundTrips.size(), SITES_PER_DISTANT_SITE))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  void removeSite(Site site) {
    roundTrips.remove(site);
  }

  /** Returns the time from the first probe of {@code site} to that of its other copy. */
  long getDelayNanos(Site site) {
    RoundTrip estimate = roundTrips.get(site);
    if (estimate == null) {
      return MAX_DELAY.toNanos();
    }
    return distantSites.contains(site)
        ? 0
        : Math.clamp(estimate.nanos * 3 / 2, MIN_DELAY.toNanos(), MAX_DELAY.toNanos());
  }
}
