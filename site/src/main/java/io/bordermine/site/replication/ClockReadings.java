package io.bordermine.site.replication;

import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;

/** The last reading of each clock that a copy knows of. Confined to the site's event loop. */
public final class ClockReadings {
  /** Clocks that differ by more are not both right. */
  private static final long MAX_SKEW_MILLIS = Duration.ofMinutes(5).toMillis();

  /** The origin of a reading. */
  public enum Source {
    COORDINATOR,
    /** The replica's clock, on the primary. */
    REPLICA,
    /** This node's clock, when it last agreed with the replica's. */
    AGREED,
    /** This node's trusted time, once another clock has confirmed it. */
    TRUSTED,
    /** The same of the other copy. */
    PEER_TRUSTED,
    /** The leader's monotonic clock. */
    LEADER_UPTIME
  }

  private final EventLoop loop;
  private final Map<Source, Long> offsetsMillis = new EnumMap<>(Source.class);
  private long leaderUptimeId;

  ClockReadings(EventLoop loop) {
    this.loop = loop;
  }

  public void recordTime(Source source, long timeMillis) {
    offsetsMillis.put(source, timeMillis - getMonotonicMillis());
    if (source == Source.REPLICA && agreesWithReplica()) {
      recordTime(Source.AGREED, loop.currentTimeMillis());
    }
  }

  void recordLeaderClocks(ActivePlans announcement) {
    recordTime(Source.COORDINATOR, announcement.getTimeMillis());
    recordTime(Source.LEADER_UPTIME, announcement.getUptimeMillis());
    leaderUptimeId = announcement.getUptimeId();
  }

  /** Returns the id of the clock of {@link Source#LEADER_UPTIME}, or 0 if it is unknown. */
  public long getLeaderUptimeId() {
    return leaderUptimeId;
  }

  /** Returns the reading for the other copy, or 0. */
  long getTrustedMillis() {
    return estimateTime(Source.TRUSTED).orElse(0);
  }

  void recordPeerTrustedTime(long trustedMillis) {
    if (trustedMillis != 0) {
      recordTime(Source.PEER_TRUSTED, trustedMillis);
    }
  }

  /** Returns whether this node's clock is within minutes of the replica's, if that is known. */
  public boolean agreesWithReplica() {
    long own = loop.currentTimeMillis();
    return Math.abs(estimateTime(Source.REPLICA).orElse(own) - own) <= MAX_SKEW_MILLIS;
  }

  /** Returns the last reading of {@code source} plus the monotonic time since then. */
  public OptionalLong estimateTime(Source source) {
    Long offset = offsetsMillis.get(source);
    return offset == null ? OptionalLong.empty() : OptionalLong.of(offset + getMonotonicMillis());
  }

  /**
   * Returns the median of this node's, the replica's and the coordinator's clocks. This node's
   * stands in for an unknown one.
   */
  public long computeMedianMillis() {
    long own = loop.currentTimeMillis();
    long replica = estimateTime(Source.REPLICA).orElse(own);
    return Math.clamp(
        estimateTime(Source.COORDINATOR).orElse(own),
        Math.min(own, replica),
        Math.max(own, replica));
  }

  public long getMonotonicMillis() {
    return loop.getUptimeMillis();
  }
}
