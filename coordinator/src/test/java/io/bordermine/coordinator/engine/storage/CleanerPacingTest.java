package io.bordermine.coordinator.engine.storage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The cleaner's wait for a follower that lags by several fetches. */
class CleanerPacingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int SEGMENT_BYTES = 256 << 20;
  private static final int RECORD_COUNT = 120;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode follower = simulation.addNode("follower");

  /** Returns the leader's replicator. */
  private LogReplicator startLaggingFollower() throws IOException {
    LogReplicator leader = startReplicator(simulation.addNode("leader"), "follower");
    simulation.waitFor(leader.startLeading(1), TIMEOUT);
    Reply payload = Reply.newBuilder().setCounts(ByteString.copyFrom(new byte[1 << 20])).build();
    for (int index = 0; index < RECORD_COUNT; index++) {
      leader.getLog().appendRecord(LogRecord.newBuilder(), payload, LogParts.MAIN);
    }
    simulation.waitFor(leader.getLog().syncWrites(), TIMEOUT);
    startReplicator(follower, "leader");
    simulation.runFor(Duration.ofSeconds(1));
    return leader;
  }

  private static LogReplicator startReplicator(SimulatedNode node, String peer) throws IOException {
    NodeRuntime runtime = node.start();
    var replicator =
        new LogReplicator(
            runtime,
            new ReplyLog(runtime, SEGMENT_BYTES, new SimpleMeterRegistry()),
            node.getHost(),
            List.of(NodeEndpoint.newBuilder().setId(peer).setHost(peer).build()),
            () -> Optional.of("leader"));
    replicator.start(
        new LogReplicator.Listener() {
          @Override
          public void onRecords() {}

          @Override
          public void onRewind() {}

          @Override
          public long getAppliedOffset() {
            return 0;
          }

          @Override
          public List<SiteVector> listUnreadRecords() {
            return List.of();
          }
        });
    return replicator;
  }

  @Test
  void followerWithAFullDiskIsNotAwaited() throws IOException {
    simulation.getNetwork().limitBandwidth("leader", "follower", 30 << 20);
    LogReplicator leader = startLaggingFollower();
    follower.getDisk().setAlmostFull(true);
    CompletableFuture<Void> wait = leader.awaitFollowers(() -> false);
    simulation.runFor(Duration.ofSeconds(6));
    assertTrue(wait.isDone());
  }

  @Test
  void slowFollowerIsAwaitedUnlessCleaningIsUrgent() throws IOException {
    simulation.getNetwork().limitBandwidth("leader", "follower", 4 << 20);
    LogReplicator leader = startLaggingFollower();
    CompletableFuture<Void> wait = leader.awaitFollowers(() -> false);
    CompletableFuture<Void> urgentWait = leader.awaitFollowers(() -> true);
    simulation.runFor(Duration.ofMillis(300));
    assertFalse(wait.isDone());
    assertTrue(urgentWait.isDone());
  }
}
