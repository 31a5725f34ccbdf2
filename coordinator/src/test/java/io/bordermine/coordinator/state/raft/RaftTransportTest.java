package io.bordermine.coordinator.state.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.state.io.PeerChannel;
import io.bordermine.coordinator.state.log.LogPositions;
import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the appenders of Ratis see of a follower that is paused, or that has a newer term. */
@Timeout(60)
class RaftTransportTest {
  private static final AppendEntriesRequestProto REQUEST =
      AppendEntriesRequestProto.newBuilder()
          .setServerRequest(
              RaftTransport.createRequestHeader("a")
                  .setReplyId(RaftPeerId.valueOf("b").toByteString()))
          .build();

  @AutoClose private final TcpNetwork network = new TcpNetwork("test", null, 1);
  @AutoClose private final ProcessExecutors executors = new ProcessExecutors(1, 1);
  private final NodeRuntime runtime;
  private final RaftTransport transport;

  RaftTransportTest(@TempDir Path directory) throws IOException {
    runtime = executors.createRuntime(network, new FileDisk(directory));
    var follower =
        NodeEndpoint.newBuilder()
            .setId("b")
            .setHost("127.0.0.1")
            .setNodePort(network.bind("127.0.0.1", 0));
    var gate = new RecoveryGate("a", List.of("b"), new Random(1));
    var position = LogPositions.createPosition(1, 1, 1);
    gate.recordStatus("b", PeerStatus.newBuilder().setPosition(position).build(), position);
    transport = new RaftTransport(runtime, List.of(follower.build()), gate, () -> false);
  }

  private void serveRejections(Executor executor) {
    byte[] rejection =
        AppendEntriesReplyProto.newBuilder()
            .setResult(AppendResult.NOT_LEADER)
            .build()
            .toByteArray();
    var _ =
        PeerChannel.serveRequests(
            runtime,
            PeerChannel.RAFT_SERVICE,
            executor,
            _ -> PeerReply.newBuilder().setPayload(ByteString.copyFrom(rejection)));
  }

  @Test
  void timeoutIsNotTakenForAnInterruptOfTheAppender() {
    serveRejections(_ -> {});
    IOException error = assertThrows(IOException.class, () -> transport.appendEntries(REQUEST));
    assertTrue(String.valueOf(error.getMessage()).startsWith("no reply"), error.toString());
    assertFalse(error instanceof InterruptedIOException, error.toString());
  }

  /** A resumed leader interrupts its appenders while it holds the lock that a rejection needs. */
  @Test
  void rejectionLeavesTimeForTheStepDownAndThenArrives() throws IOException {
    serveRejections(Runnable::run);
    for (int call = 0; call < 3; call++) {
      long startNanos = System.nanoTime();
      assertEquals(AppendResult.NOT_LEADER, transport.appendEntries(REQUEST).getResult());
      assertTrue(System.nanoTime() - startNanos >= Duration.ofMillis(100).toNanos());
    }
  }
}
