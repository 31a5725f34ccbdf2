package io.bordermine.coordinator.state.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.RaftPosition;
import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadershipPolicyTest {
  private static final long POLL_NANOS = 100_000_000;
  private static final RaftPosition POSITION = RaftPosition.getDefaultInstance();
  private static final PeerStatus SUSPECTING =
      PeerStatus.newBuilder().setLeader("c").setLeaderSilent(true).build();

  private static final PeerStatus LEADING = PeerStatus.newBuilder().setLeader("c").build();

  private final LeadershipPolicy policy = new LeadershipPolicy("a");

  private boolean pollFollower(PeerStatus status, int pollNumber) {
    policy.recordStatus("b", status, pollNumber * POLL_NANOS);
    return policy.shouldStartElection("c", POSITION, "b", status, pollNumber * POLL_NANOS);
  }

  @Test
  void electionStartsWhenBothFollowersFindTheLeaderSilent() {
    policy.recordStatus("c", PeerStatus.getDefaultInstance(), 0);
    IntStream.rangeClosed(1, 11).forEach(poll -> assertFalse(pollFollower(SUSPECTING, poll)));
    assertFalse(policy.isSilent("c", 11 * POLL_NANOS));
    assertTrue(pollFollower(SUSPECTING, 12));
    assertTrue(policy.isSilent("c", 12 * POLL_NANOS));
    assertFalse(pollFollower(SUSPECTING.toBuilder().setLeaderSilent(false).build(), 13));
    assertFalse(
        pollFollower(
            SUSPECTING.toBuilder().setPosition(LogPositions.createPosition(1, 1, 1)).build(), 14));
  }

  /**
   * Each event is a count of regular polls, or a pause of the leader in polls if it is negative.
   */
  @ParameterizedTest
  @CsvSource({
    "600, 9",
    "1300, 6",
    "1300 -3 1, 9",
    "1300 -3 700, 6",
    "1300 -7 1300, 12",
    "1300 -7 38000, 6",
    "1300 -50 1, 12",
    "1300 -50 1300, 6"
  })
  void silenceTimeoutFollowsTheLeadersPauses(String events, int expectedPollCount) {
    int poll = 0;
    for (int count : Stream.of(events.split(" ")).map(Integer::parseInt).toList()) {
      for (int end = poll + Math.abs(count); poll < end; ) {
        pollFollower(SUSPECTING, ++poll);
        if (count > 0) {
          policy.recordStatus("c", LEADING, poll * POLL_NANOS);
        }
      }
    }
    assertEquals(expectedPollCount, countPollsUntilElection(poll));
  }

  @Test
  void newLeaderGetsTheLongestTimeout() {
    for (int poll = 0; poll < 1300; poll++) {
      policy.recordStatus("c", PeerStatus.getDefaultInstance(), poll * POLL_NANOS);
    }
    policy.recordStatus("c", LEADING, 1300 * POLL_NANOS);
    assertEquals(12, countPollsUntilElection(1300));
  }

  private int countPollsUntilElection(int lastPoll) {
    return IntStream.range(1, 100)
        .filter(count -> pollFollower(SUSPECTING, lastPoll + count))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({
    "a, true, false, 0, false",
    "a, true, true, 0, true",
    "a, true, false, 1, true",
    "d, false, true, 0, true",
    "d, false, false, 0, false"
  })
  void followerWithItsTiersIsPreferredAmongEqualLogs(
      String id, boolean loading, boolean peerLoading, int lastIndex, boolean expected) {
    var candidate = new LeadershipPolicy(id);
    candidate.setLoadingTiers(loading);
    var status = PeerStatus.newBuilder().setGivenPromise(1).setLoadingTiers(peerLoading).build();
    RaftPosition position = LogPositions.createPosition(0, 0, lastIndex);
    assertEquals(expected, candidate.shouldStartElection("c", position, "b", status, 0));
  }

  @Test
  void localPauseIsNotTakenForTheLeadersSilence() {
    policy.recordStatus("c", PeerStatus.getDefaultInstance(), 0);
    assertFalse(pollFollower(SUSPECTING, 100));
  }

  @ParameterizedTest
  @CsvSource({
    "6000, 5, 600, 30",
    "6000, 5, 590, 30",
    "6000, 5, 500, -1",
    "6000, 2000, 600, -1",
    "900, 5, 600, -1",
    "5, 6000, 601, -1",
    "5, 6000, 700, 40"
  })
  void slowDiskOutweighsLessThanATenthOfTheSites(
      int syncMillis, int peerSyncMillis, int peerSiteCount, int expectedPoll) {
    policy.setReachableSiteCount(600);
    policy.setSyncDuration(Duration.ofMillis(syncMillis));
    assertEquals(expectedPoll, findTransferPoll(peerSiteCount, peerSyncMillis));
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "500, 40", "599, 1200", "600, -1"})
  void transferDelayFollowsTheShareOfUnreachableSites(int reachableSiteCount, int expectedPoll) {
    policy.setReachableSiteCount(reachableSiteCount);
    assertEquals(expectedPoll, findTransferPoll(600, 0));
  }

  /** The sites connect more slowly to a coordinator that also loads and serves the tiers. */
  @ParameterizedTest
  @CsvSource({"600, -1", "300, 92"})
  void leaderKeepsItsRoleWhileItsSitesConnect(int finalSiteCount, int expectedPoll) {
    assertEquals(
        expectedPoll,
        findTransferPoll(
            600, 0, poll -> policy.setReachableSiteCount(Math.min(5 * poll, finalSiteCount))));
  }

  @Test
  void leaderWithFlappingLinksYields() {
    assertEquals(
        45, findTransferPoll(600, 0, poll -> policy.setReachableSiteCount(poll / 5 % 2 * 300)));
  }

  private int findTransferPoll(int peerSiteCount, int peerSyncMillis) {
    return findTransferPoll(peerSiteCount, peerSyncMillis, _ -> {});
  }

  private int findTransferPoll(int peerSiteCount, int peerSyncMillis, IntConsumer beforePoll) {
    var status =
        PeerStatus.newBuilder()
            .setLeader("a")
            .setCaughtUp(true)
            .setReachableSiteCount(peerSiteCount)
            .setSyncMillis(peerSyncMillis)
            .build();
    return IntStream.range(0, 2000)
        .filter(poll -> {
          beforePoll.accept(poll);
          policy.recordStatus("b", status, poll * POLL_NANOS);
          return policy.takeTransferDecision("b");
        })
        .findFirst()
        .orElse(-1);
  }

  @Test
  void formerFollowerDefersItsCandidacyOnlyBrieflyAfterItsRecovery() {
    long recoveryNanos = Duration.ofSeconds(20).toNanos();
    assertFalse(policy.defersCandidacy(recoveryNanos));
    policy.markFormerFollower();
    policy.recordRecovery(recoveryNanos);
    long laterNanos = recoveryNanos + Duration.ofSeconds(1).toNanos();
    policy.recordRecovery(laterNanos);
    assertTrue(policy.defersCandidacy(laterNanos));
    assertFalse(policy.defersCandidacy(laterNanos + Duration.ofSeconds(1).toNanos()));
  }
}
