package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.RaftPosition;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides from the peer polls when leadership should move without Raft's election timeout. No
 * decision affects safety. Thread-safe, without I/O or a clock.
 */
public final class LeadershipPolicy {
  /** Tolerates a collection pause of 1 s between two polls. */
  private static final Duration MAX_LEADER_SILENCE = Duration.ofMillis(1100);

  /** Silence is also counted in replies of the other peer, so that a local pause is not silence. */
  private static final int MIN_SILENT_POLL_COUNT = 5;

  /** Longer than the sites take to reconnect after a short outage. */
  private static final Duration LARGE_ADVANTAGE_DELAY = Duration.ofSeconds(4);

  /** Answers continue without a few sites, so a failover for them is not urgent. */
  private static final Duration SMALL_ADVANTAGE_DELAY = Duration.ofMinutes(2);

  private final String id;
  private final Map<String, PeerState> peers = new TreeMap<>();
  private int reachableSiteCount;

  private static final class PeerState {
    long replyNanos;
    int silentPollCount;
    // When the peer last reached no more sites than this leader, and under a tenth more.
    long noAdvantageNanos;
    long noLargeAdvantageNanos;
  }

  public LeadershipPolicy(String id) {
    this.id = id;
  }

  public synchronized void setReachableSiteCount(int siteCount) {
    reachableSiteCount = siteCount;
  }

  /** Completes {@code status}, whose leader is set, for a peer's policy. */
  public synchronized PeerStatus.Builder describeStatus(PeerStatus.Builder status, long nowNanos) {
    return status
        .setReachableSiteCount(reachableSiteCount)
        .setLeaderSilent(isSilent(status.getLeader(), nowNanos));
  }

  public synchronized void recordStatus(String peerId, PeerStatus status, long nowNanos) {
    boolean continuous = peers.containsKey(peerId) && !isSilent(peerId, nowNanos);
    peers
        .values()
        .forEach(other ->
            other.silentPollCount = Math.min(other.silentPollCount + 1, MIN_SILENT_POLL_COUNT));
    PeerState peer = peers.computeIfAbsent(peerId, _ -> new PeerState());
    peer.replyNanos = nowNanos;
    peer.silentPollCount = 0;
    int advantage =
        continuous && status.getCaughtUp() && status.getLeader().equals(id)
            ? status.getReachableSiteCount() - reachableSiteCount
            : 0;
    if (advantage <= 0) {
      peer.noAdvantageNanos = nowNanos;
    }
    if (advantage <= reachableSiteCount / 10) {
      peer.noLargeAdvantageNanos = nowNanos;
    }
  }

  /**
   * Returns whether this leader should yield to {@code peerId} now, and restarts the delay if so.
   */
  public synchronized boolean takeTransferDecision(String peerId) {
    PeerState peer = peers.get(peerId);
    if (peer == null
        || (peer.replyNanos - peer.noLargeAdvantageNanos < LARGE_ADVANTAGE_DELAY.toNanos()
            && peer.replyNanos - peer.noAdvantageNanos < SMALL_ADVANTAGE_DELAY.toNanos())) {
      return false;
    }
    peer.noAdvantageNanos = peer.replyNanos;
    peer.noLargeAdvantageNanos = peer.replyNanos;
    return true;
  }

  /**
   * Returns whether this follower at {@code position} and the follower {@code peerId} with {@code
   * status} agree that {@code leaderId} is dead, and this one is the better candidate.
   */
  public synchronized boolean shouldStartElection(
      String leaderId, RaftPosition position, String peerId, PeerStatus status, long nowNanos) {
    if (leaderId.equals(id) || leaderId.equals(peerId)) {
      return false;
    }
    boolean leaderIsDead =
        status.getGivenPromise() != 0 || (status.getLeaderSilent() && isSilent(leaderId, nowNanos));
    int order = LogPositions.LAST_ENTRY_ORDER.compare(position, status.getPosition());
    return leaderIsDead && (order > 0 || (order == 0 && id.compareTo(peerId) < 0));
  }

  private boolean isSilent(String peerId, long nowNanos) {
    PeerState peer = peers.get(peerId);
    return peer != null
        && peer.silentPollCount >= MIN_SILENT_POLL_COUNT
        && nowNanos - peer.replyNanos > MAX_LEADER_SILENCE.toNanos();
  }
}
