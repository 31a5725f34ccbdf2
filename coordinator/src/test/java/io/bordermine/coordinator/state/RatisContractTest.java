package io.bordermine.coordinator.state;

import static io.bordermine.coordinator.state.RaftGroupFixture.waitUntil;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.raft.RaftNode;
import io.bordermine.coordinator.state.raft.RaftSettings;
import io.bordermine.coordinator.state.raft.RaftStateMachine;
import io.bordermine.coordinator.state.raft.RaftTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.storage.RaftStorage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test states a behavior of Ratis that this package relies on or works around. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init")
class RatisContractTest {
  private static final Duration TWO_ELECTION_TIMEOUTS = Duration.ofMillis(3500);

  @TempDir Path directory;
  private final ScriptedPeers peers = new ScriptedPeers();
  private RaftSettings settings;
  private RaftStateMachine stateMachine;
  private RaftServer server;
  private RaftServer.Division division;

  @BeforeEach
  void startServer() throws IOException {
    settings =
        new RaftSettings(
            "a", Stream.of("b", "c").map(StoreFixtures::createEndpoint).toList(), directory);
    RaftProperties properties = settings.createProperties();
    RaftConfigKeys.Rpc.setType(properties, peers);
    Parameters parameters = new Parameters();
    parameters.put(peers.name(), peers, ScriptedPeers.class);
    stateMachine = new RaftStateMachine(() -> {});
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf("a"))
            .setGroup(settings.createGroup())
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    server.start();
    division = server.getDivision(RaftSettings.GROUP_ID);
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  private void electServer() throws InterruptedException {
    peers.grantingVotes = true;
    waitUntil(division.getInfo()::isLeaderReady);
    peers.grantingVotes = false;
  }

  private void sendEmptyAppend() throws IOException {
    server.appendEntries(RaftTransport.createEmptyAppend("b", 1));
  }

  private static void repeatForTwoElectionTimeouts(Tasks.IoAction action) throws Exception {
    for (int step = 0; step < 70; step++) {
      action.run();
      Thread.sleep(TWO_ELECTION_TIMEOUTS.dividedBy(70));
    }
  }

  @Test
  void emptyAppendsPreventAnElectionUntilOneIsRequestedWithoutAPreVote() throws Exception {
    electServer();
    stopServer();
    startServer();
    sendEmptyAppend();
    repeatForTwoElectionTimeouts(() -> {
      sendEmptyAppend();
      assertTrue(division.getInfo().isFollower());
    });
    assertTrue(division.getInfo().getRoleInfoProto().getRoleElapsedTimeMs() >= 3000);
    assertEquals(-1, division.getRaftLog().getLastCommittedIndex());
    peers.voteRequests.clear();
    server.startLeaderElection(
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(RaftTransport.createRequestHeader("b"))
            .setLeaderLastEntry(division.getRaftLog().getLastEntryTermIndex().toProto())
            .build());
    waitUntil(() -> !peers.voteRequests.isEmpty());
    assertFalse(peers.voteRequests.element().getPreVote());
  }

  @Test
  void candidateRequestsVotesUntilItCannotPersistItsTerm() throws Exception {
    waitUntil(() -> peers.voteRequests.size() >= 4);
    Files.createDirectories(settings.getLogDirectory().resolve("raft-meta.tmp/child"));
    peers.grantingVotes = true;
    waitUntil(() -> division.getInfo().getCurrentTerm() == 1);
    Thread.sleep(TWO_ELECTION_TIMEOUTS);
    assertTrue(division.getInfo().isCandidate());
    assertEquals(1, division.getInfo().getCurrentTerm());
    assertTrue(peers.voteRequests.stream().allMatch(RequestVoteRequestProto::getPreVote));
  }

  @Test
  void refreshedResponseTimesKeepALeaderButSuppressItsHeartbeats() throws Exception {
    electServer();
    repeatForTwoElectionTimeouts(() ->
        peers.appenders.forEach(appender -> appender.getFollower().updateLastRpcResponseTime()));
    assertTrue(division.getInfo().isLeader());
    assertTrue(peers.heartbeatCount.get() < 8, "heartbeatCount " + peers.heartbeatCount);
    waitUntil(() -> {
      peers.appenders.forEach(LogAppender::triggerHeartbeat);
      // Untriggered heartbeats do not reach this count within the timeout.
      return peers.heartbeatCount.get() > 300;
    });
    peers.failingAppends = true;
    waitUntil(() -> !division.getInfo().isLeader());
  }

  @Test
  void heartbeatsDoNotRepairAFollowerWhoseLogHasShrunk() throws Exception {
    electServer();
    waitUntil(() ->
        peers.appenders.stream().allMatch(appender -> appender.getFollower().getMatchIndex() == 0));
    peers.reportingEmptyLogs = true;
    peers.entryCount.set(0);
    peers.heartbeatCount.set(0);
    waitUntil(() -> peers.heartbeatCount.get() >= 4 || peers.entryCount.get() > 0);
    assertEquals(0, peers.entryCount.get());
  }

  @Test
  void votesFromEmptyLogsAreIgnoredUnlessTheyOmitTheLastEntry() throws Exception {
    electServer();
    stateMachine.takeSnapshot();
    stopServer();
    peers.voteRequests.clear();
    peers.reportingEmptyLogs = true;
    peers.grantingVotes = true;
    startServer();
    waitUntil(() -> peers.voteRequests.size() > 4);
    assertEquals(1, division.getInfo().getCurrentTerm());
    peers.reportingEmptyLogs = false;
    electServer();
  }

  @Test
  void groupFileIsOptionalTermFileIsTextAndCorruptEntryFailsTheStart() throws Exception {
    electServer();
    stopServer();
    Path logDirectory = settings.getLogDirectory();
    assertTrue(RaftNode.isTermFileValid(logDirectory.resolve("raft-meta")));
    RaftNode.writeTerm(logDirectory.resolve("raft-meta"), 7);
    Files.delete(logDirectory.resolve("raft-meta.conf"));
    Path segment = logDirectory.resolve("log_inprogress_0");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[12] ^= 1;
    Files.write(segment, bytes);
    assertThrows(CompletionException.class, this::startServer);
    stopServer();
    assertArrayEquals(bytes, Files.readAllBytes(segment));
    Files.delete(segment);
    startServer();
    assertEquals(7, division.getInfo().getCurrentTerm());
    assertNull(division.getRaftLog().getLastEntryTermIndex());
    assertEquals(3, division.getGroup().getPeers().size());
  }
}
