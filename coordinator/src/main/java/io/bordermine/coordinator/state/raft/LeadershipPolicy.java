package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.runtime.health.DiskMonitor;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Decides from the peer polls when leadership should move without Raft's election timeout. No
 * decision affects safety. Thread-safe, without I/O or a clock.
 */
public final class LeadershipPolicy {
  /** After a needless suspicion, all peers keep their longest timeout for this time. */
  private static final Duration FALSE_ALARM_PERIOD = Duration.ofHours(1);

  /** Silence is also counted in replies of the other peer, so that a local pause is not silence. */
  private static final int MIN_SILENT_POLL_COUNT = 5;

  /** Longer than the sites take to reconnect after a short outage. */
  private static final Duration LARGE_ADVANTAGE_DELAY = Duration.ofSeconds(4);

  /** Answers continue without a few sites, so a failover for them is not urgent. */
  private static final Duration SMALL_ADVANTAGE_DELAY = Duration.ofMinutes(2);

  /** An answer at a new cut waits for up to two syncs of the leader's disk. */
  private static final long MIN_SLOW_SYNC_MILLIS = 1000;

  /** Disks that are about equally slow must not pass the leadership back and forth. */
  private static final int SLOW_SYNC_RATIO = 4;

  /** Longer than the effect of one slow sync. */
  private static final Duration SLOW_DISK_DELAY = Duration.ofSeconds(3);

  /** Two of the first election timeouts of Ratis. */
  private static final Duration FORMER_LEADER_PRIORITY = Duration.ofMillis(1500);

  private final String id;
  private final Map<String, PeerState> peers = new TreeMap<>();
  private int reachableSiteCount;
  private int syncMillis;
  private boolean loadingTiers;
  private boolean formerFollower;
  private OptionalLong recoveryNanos = OptionalLong.empty();
  private OptionalLong falseAlarmNanos = OptionalLong.empty();

  private static final class PeerState {
    final SilenceTimeout timeout = new SilenceTimeout();
    boolean leading;
    long replyNanos;
    int silentPollCount;
    // When the peer last reached no more sites than this leader, and under a tenth more.
    long noAdvantageNanos;
    long noLargeAdvantageNanos;
    // The sites that this leader reached at `noLargeAdvantageNanos`.
    int ownSiteCount;
    // When the peer was last no remedy for a slow disk of this leader.
    long noFasterDiskNanos;
  }

  public LeadershipPolicy(String id) {
    this.id = id;
  }

  public synchronized void setReachableSiteCount(int siteCount) {
    reachableSiteCount = siteCount;
  }

  public synchronized void setLoadingTiers(boolean loading) {
    loadingTiers = loading;
  }

  /** Records that this coordinator did not lead in the last term before its start. */
  synchronized void markFormerFollower() {
    formerFollower = true;
  }

  /** Records that this coordinator may take part in elections. Only the first call counts. */
  synchronized void recordRecovery(long nowNanos) {
    if (recoveryNanos.isEmpty()) {
      recoveryNanos = OptionalLong.of(nowNanos);
    }
  }

  /**
   * Returns whether this coordinator leaves the first election after a restart to the former
   * leader. That one has the longest reply log, which any other would have to fetch before it
   * answers.
   */
  synchronized boolean defersCandidacy(long nowNanos) {
    return formerFollower
        && nowNanos - recoveryNanos.orElse(nowNanos) < FORMER_LEADER_PRIORITY.toNanos();
  }

  /** Sets how long a sync of this coordinator's disk currently takes. */
  public synchronized void setSyncDuration(Duration duration) {
    syncMillis = Math.clamp(duration.toMillis(), 0, Integer.MAX_VALUE);
  }

  /** Completes {@code status}, whose leader is set, for a peer's policy. */
  public synchronized PeerStatus.Builder describeStatus(PeerStatus.Builder status, long nowNanos) {
    return status
        .setReachableSiteCount(reachableSiteCount)
        .setSyncMillis(syncMillis)
        .setLoadingTiers(loadingTiers)
        .setLeaderSilent(isSilent(status.getLeader(), nowNanos));
  }

  public synchronized void recordStatus(String peerId, PeerStatus status, long nowNanos) {
    boolean continuous = peers.containsKey(peerId) && !isSilent(peerId, nowNanos);
    adaptTimeout(peerId, status.getLeader().equals(peerId), nowNanos);
    peers
        .values()
        .forEach(other ->
            other.silentPollCount = Math.min(other.silentPollCount + 1, MIN_SILENT_POLL_COUNT));
    PeerState peer = peers.computeIfAbsent(peerId, _ -> new PeerState());
    peer.replyNanos = nowNanos;
    peer.silentPollCount = 0;
    boolean eligible =
        continuous
            && status.getCaughtUp()
            && status.getLeader().equals(id)
            && status.getSyncMillis() < DiskMonitor.FAILED_SYNC_DURATION.toMillis();
    int advantage = eligible ? status.getReachableSiteCount() - reachableSiteCount : 0;
    // A tenth of the sites outweighs a slow disk, which outweighs fewer sites.
    if (advantage <= 0 || isMuchSlower(status.getSyncMillis(), syncMillis)) {
      peer.noAdvantageNanos = nowNanos;
    }
    // After a start or an outage, the sites connect to the busy leader last.
    if (advantage <= reachableSiteCount / 10
        || reachableSiteCount - peer.ownSiteCount > status.getReachableSiteCount() / 10) {
      peer.ownSiteCount = reachableSiteCount;
      peer.noLargeAdvantageNanos = nowNanos;
    }
    if (!eligible
        || !isMuchSlower(syncMillis, status.getSyncMillis())
        || -advantage > status.getReachableSiteCount() / 10) {
      peer.noFasterDiskNanos = nowNanos;
    }
  }

  private void adaptTimeout(String peerId, boolean leading, long nowNanos) {
    PeerState peer = peers.get(peerId);
    if (peer == null) {
      return;
    }
    long intervalNanos = nowNanos - peer.replyNanos;
    if (isSilent(peerId, nowNanos) && peer.timeout.isFalseAlarm(intervalNanos)) {
      falseAlarmNanos = OptionalLong.of(nowNanos);
    }
    peer.timeout.recordInterval(intervalNanos);
    // A follower's intervals say nothing about its pauses under a leader's load.
    if (leading != peer.leading
        || (falseAlarmNanos.isPresent()
            && nowNanos - falseAlarmNanos.getAsLong() < FALSE_ALARM_PERIOD.toNanos())) {
      peer.timeout.reset();
    }
    peer.leading = leading;
  }

  private static boolean isMuchSlower(long syncMillis, long otherSyncMillis) {
    return syncMillis >= MIN_SLOW_SYNC_MILLIS && syncMillis >= SLOW_SYNC_RATIO * otherSyncMillis;
  }

  /**
   * Returns whether this leader should yield to {@code peerId} now, and restarts all delays if so.
   */
  public synchronized boolean takeTransferDecision(String peerId) {
    PeerState peer = peers.get(peerId);
    if (peer == null
        || (peer.replyNanos - peer.noLargeAdvantageNanos < LARGE_ADVANTAGE_DELAY.toNanos()
            && peer.replyNanos - peer.noAdvantageNanos < SMALL_ADVANTAGE_DELAY.toNanos()
            && peer.replyNanos - peer.noFasterDiskNanos < SLOW_DISK_DELAY.toNanos())) {
      return false;
    }
    // Two followers that are asked at once would split the vote.
    for (PeerState other : peers.values()) {
      other.noAdvantageNanos = peer.replyNanos;
      other.noLargeAdvantageNanos = peer.replyNanos;
      other.noFasterDiskNanos = peer.replyNanos;
    }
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
    // Raft needs the longer log. A coordinator without its tiers would answer only after seconds.
    boolean winsTie =
        loadingTiers == status.getLoadingTiers() ? id.compareTo(peerId) < 0 : !loadingTiers;
    return leaderIsDead && (order > 0 || (order == 0 && winsTie));
  }

  /** Returns whether {@code peerId} has been silent for long enough to lose a leadership. */
  synchronized boolean isSilent(String peerId, long nowNanos) {
    PeerState peer = peers.get(peerId);
    return peer != null
        && peer.silentPollCount >= MIN_SILENT_POLL_COUNT
        && peer.timeout.isExceeded(nowNanos - peer.replyNanos);
  }
}
