package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Site;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The catch-ups of one tier. A catch-up is an advance over a bulk change, over missed steps, or the
 * first one after a takeover or an outage. A site's tiers catch up in the order of their sizes,
 * because they share its cores and its uplink, and the leader's network, loop and disk. See
 * journal/decisions/tier-urgency.md.
 */
final class CatchUps {
  private final EngineContext context;
  private final Map<Site, Long> holdStartNanosBySite = new HashMap<>();

  /** The first restart of each site's refresh since its last reply. */
  private final Map<Site, Long> restartNanosBySite = new HashMap<>();

  /** The sites whose catch-up is requested or unapplied. */
  private final Set<Site> startedSites = new HashSet<>();

  /** The sites that have been asked in this term, and since their last outage. */
  private final Set<Site> followedSites = new HashSet<>();

  CatchUps(EngineContext context) {
    this.context = context;
  }

  /** Records that {@code site} should wait, and returns false from {@code timeout} on. */
  boolean holdSite(Site site, Duration timeout) {
    if (holdStartNanosBySite.putIfAbsent(site, context.nanoTime()) == null) {
      context.metrics().heldCatchUps().increment();
    }
    return isHeld(site, timeout);
  }

  /** A hold also ends by its {@code timeout} in a tier that no longer asks for refreshes. */
  boolean isHeld(Site site, Duration timeout) {
    Long startNanos = holdStartNanosBySite.get(site);
    return startNanos != null && !context.hasElapsed(startNanos, timeout);
  }

  boolean isStarted(Site site) {
    return startedSites.contains(site);
  }

  boolean isFollowed(Site site) {
    return followedSites.contains(site);
  }

  /** The first request to a site is always a catch-up. */
  void recordRequest(Site site, boolean isCatchUp) {
    holdStartNanosBySite.remove(site);
    if (followedSites.add(site) || isCatchUp) {
      startedSites.add(site);
    }
  }

  /** Records a restart, or returns false if the first one was more than {@code period} ago. */
  boolean restartSite(Site site, Duration period) {
    return !context.hasElapsed(
        restartNanosBySite.computeIfAbsent(site, _ -> context.nanoTime()), period);
  }

  boolean isRestarted(Site site) {
    return restartNanosBySite.containsKey(site);
  }

  /** Records that a reply of {@code site} has been applied. */
  void recordReply(Site site) {
    restartNanosBySite.remove(site);
    recordEnd(site);
  }

  /** Records that the advance of {@code site} has ended, with or without a reply. */
  void recordEnd(Site site) {
    startedSites.remove(site);
  }

  /** Records that {@code site} cannot count, or is no longer a member. */
  void recordAbsence(Site site) {
    holdStartNanosBySite.remove(site);
    restartNanosBySite.remove(site);
    followedSites.remove(site);
  }
}
