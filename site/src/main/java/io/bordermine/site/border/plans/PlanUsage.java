package io.bordermine.site.border.plans;

import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * What the coordinator's messages say about its need for one plan version. Confined to the loop.
 */
final class PlanUsage {
  /** The leader asks a site that has returned for the largest tier last. */
  private static final Duration CATCH_UP_PERIOD = Duration.ofMinutes(2);

  private final EventLoop loop;
  private int requestCount;
  private long lastRequestNanos;
  private long lastListingNanos;
  private boolean requested;
  private boolean listed;
  private boolean everListed;
  private boolean active;
  private boolean evictable;
  private boolean reached;
  private long baseVersion;
  private OptionalLong reconnectionNanos = OptionalLong.empty();

  PlanUsage(EventLoop loop) {
    this.loop = loop;
    lastRequestNanos = loop.nanoTime();
    lastListingNanos = lastRequestNanos;
  }

  void beginRequest() {
    requestCount++;
  }

  void endRequest(boolean answered) {
    requestCount--;
    requested |= answered;
    lastRequestNanos = loop.nanoTime();
  }

  /** A listing holds until the next one, however long the coordinators were silent. */
  void recordListing(boolean isActive, boolean isPending, boolean isEvictable) {
    if (listed || isActive || isPending) {
      lastListingNanos = loop.nanoTime();
    }
    listed = isActive || isPending;
    everListed |= listed;
    active = isActive;
    evictable = isEvictable;
    reached |= isActive;
  }

  /** Records that the copy had this version's counts when it heard a leader again. */
  void recordReconnection() {
    reconnectionNanos = OptionalLong.of(loop.nanoTime());
  }

  /** Returns whether the site may be catching up from this version after a disconnection. */
  boolean mayBeCatchUpBase() {
    return listed
        && reconnectionNanos.isPresent()
        && loop.nanoTime() - reconnectionNanos.getAsLong() < CATCH_UP_PERIOD.toNanos();
  }

  /** Records that the site is moving here from {@code version}. */
  void recordBase(long version) {
    baseVersion = version;
  }

  /** Records that the coordinator has applied this site's reply for the version. */
  void markReached() {
    reached = true;
  }

  boolean isReached() {
    return reached;
  }

  /** Returns whether an advance from {@code version} to this one may still come, or come again. */
  boolean needsBase(long version) {
    return !reached && baseVersion == version;
  }

  /** A new leader may continue from an earlier version, and then stops listing this one. */
  boolean isCurrent() {
    return reached && (listed || isInUse());
  }

  /**
   * Returns whether the coordinator has no use for the version. A request may precede the first
   * listing by up to {@code listingDelay}.
   */
  boolean isObsolete(Duration listingDelay) {
    return !listed && (everListed || !wasRequestedWithin(listingDelay));
  }

  boolean isActive() {
    return active;
  }

  /** Returns whether the version belongs only to finished scoped tiers. */
  boolean isEvictable() {
    return evictable;
  }

  long getLastRequestNanos() {
    return lastRequestNanos;
  }

  boolean isInUse() {
    return requestCount > 0;
  }

  boolean wasAnsweredWithin(Duration period) {
    return requested && wasRequestedWithin(period);
  }

  boolean wasRequestedWithin(Duration period) {
    return isInUse() || loop.nanoTime() - lastRequestNanos <= period.toNanos();
  }

  boolean wasListedWithin(Duration period) {
    return loop.nanoTime() - lastListingNanos <= period.toNanos();
  }
}
