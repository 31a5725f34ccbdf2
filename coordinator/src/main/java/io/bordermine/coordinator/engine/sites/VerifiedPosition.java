package io.bordermine.coordinator.engine.sites;

import io.bordermine.core.SitePosition;

/** A position that a site has confirmed, and when it was last known to be the site's latest. */
public final class VerifiedPosition {
  private final SitePosition position;
  private long round;
  private long timeMillis;

  /** {@code timeMillis} is 0 if it is unknown. */
  public VerifiedPosition(SitePosition position, long timeMillis) {
    this.position = position;
    this.timeMillis = timeMillis;
  }

  public SitePosition getPosition() {
    return position;
  }

  public long getSequence() {
    return position.sequence();
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  /** Returns whether the position includes all that was acknowledged before {@code probeRound}. */
  public boolean isFresh(long probeRound) {
    return round >= probeRound;
  }

  VerifiedPosition createSuccessor(SitePosition later) {
    VerifiedPosition successor = new VerifiedPosition(later, timeMillis);
    successor.round = round;
    return successor;
  }

  void rewindTime(long millis) {
    timeMillis = Math.max(0, timeMillis - millis);
  }

  void confirm(long probeRound, long confirmedMillis) {
    round = Math.max(round, probeRound);
    timeMillis = Math.max(timeMillis, confirmedMillis);
  }
}
