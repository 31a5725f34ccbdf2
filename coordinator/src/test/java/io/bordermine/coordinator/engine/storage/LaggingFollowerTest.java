package io.bordermine.coordinator.engine.storage;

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
import org.jspecify.annotations.Nullable;

/** A follower that lacks several fetches of the leader's reply log. */
abstract class LaggingFollowerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int SEGMENT_BYTES = 256 << 20;
  static final int RECORD_COUNT = 120;

  final Simulation simulation = new Simulation(1);
  final SimulatedNode follower = simulation.addNode("follower");
  @Nullable ReplyLog followerLog;

  /** Returns the leader's replicator. */
  LogReplicator startLaggingFollower(int bytesPerSecond) throws IOException {
    simulation.getNetwork().limitBandwidth("leader", "follower", bytesPerSecond);
    LogReplicator leader = startReplicator(simulation.addNode("leader"), "follower");
    simulation.waitFor(leader.startLeading(1), TIMEOUT);
    Reply payload = Reply.newBuilder().setCounts(ByteString.copyFrom(new byte[1 << 20])).build();
    for (int index = 0; index < RECORD_COUNT; index++) {
      leader.getLog().appendRecord(LogRecord.newBuilder(), payload, LogParts.MAIN);
    }
    simulation.waitFor(leader.getLog().syncWrites(), TIMEOUT);
    followerLog = startReplicator(follower, "leader").getLog();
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
}
