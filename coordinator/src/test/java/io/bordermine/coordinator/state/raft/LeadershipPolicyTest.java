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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadershipPolicyTest {
  private static final long POLL_NANOS = 100_000_000;
  private static final RaftPosition POSITION = RaftPosition.getDefaultInstance();
  private static final PeerStatus SUSPECTING =
      PeerStatus.newBuilder().setLeader("c").setLeaderSilent(true).build();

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
}
