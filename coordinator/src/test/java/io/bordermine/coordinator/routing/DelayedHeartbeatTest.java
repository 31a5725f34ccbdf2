package io.bordermine.coordinator.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.Position;
import io.bordermine.runtime.Connection;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A heartbeat from before the restart of the replica arrives after it. */
class DelayedHeartbeatTest {
  private final Connection unusedConnection =
      (Connection)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Connection.class},
              (_, _, _) -> {
                throw new UnsupportedOperationException();
              });
  private final ChildLink link = new ChildLink(unusedConnection, () -> 0);

  @ParameterizedTest
  @CsvSource({"1, 0, true", "2, 0, true", "3, 0, false", "2, 21, false"})
  void replicaServesUnlessTheHeartbeatIsProvablyLater(
      long primarySequence, long supersededId, boolean expectedServing) {
    var reports = new CommittedReports();
    var processes = new ConcurrentProcesses(reports, new SupersededProcesses(reports), () -> 0);
    SiteCopy replica =
        createCopy(createStatus("replica", 21, 10, 2).setHealth(CopyHealth.PEER_UNREACHABLE));
    CopyStatus.Builder primary =
        createStatus("primary", 10, 20, primarySequence)
            .setHealth(CopyHealth.REPLICATING)
            .setSupersededProcessId(supersededId);
    processes.recordHeartbeat(replica);
    processes.recordHeartbeat(createCopy(primary));
    processes.recordHeartbeat(createCopy(primary.setDisconnected(true)));
    assertEquals(expectedServing, processes.withdrawIfUncertain(replica).status().hasCommitted());
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void replicaServesUnlessItsFormerProcessHasALaterCommit(
      long formerSequence, boolean expectedServing) {
    var reports = new CommittedReports();
    var superseded = new SupersededProcesses(reports);
    var processes = new ConcurrentProcesses(reports, superseded, () -> 0);
    superseded.recordStatus(createStatus("primary", 10, 21, 2).setSupersededProcessId(20).build());
    SiteCopy replica =
        createCopy(createStatus("replica", 21, 10, 2).setHealth(CopyHealth.PEER_UNREACHABLE));
    CopyStatus.Builder former =
        createStatus("replica", 20, 10, formerSequence).setHealth(CopyHealth.REPLICATING);
    processes.recordHeartbeat(replica);
    processes.recordHeartbeat(createCopy(former));
    processes.recordHeartbeat(createCopy(former.setDisconnected(true)));
    assertEquals(expectedServing, processes.withdrawIfUncertain(replica).status().hasCommitted());
  }

  /** The primary's heartbeats are lost, so nothing shows which process is the later one. */
  @Test
  void knownBugReplicaServesAfterTheHeartbeatOfAnUnreportedFormerProcess() {
    var reports = new CommittedReports();
    var processes = new ConcurrentProcesses(reports, new SupersededProcesses(reports), () -> 0);
    SiteCopy replica =
        createCopy(createStatus("replica", 21, 10, 2).setHealth(CopyHealth.PEER_UNREACHABLE));
    CopyStatus.Builder former =
        createStatus("replica", 20, 10, 2).setHealth(CopyHealth.REPLICATING);
    processes.recordHeartbeat(replica);
    processes.recordHeartbeat(createCopy(former));
    processes.recordHeartbeat(createCopy(former.setDisconnected(true)));
    assertEquals(
        SupersededProcesses.PROBLEM, processes.withdrawIfUncertain(replica).status().getProblem());
    abort("known bug C45: the only running copy is withdrawn");
  }

  private SiteCopy createCopy(CopyStatus.Builder status) {
    return new SiteCopy(status.build(), link, 0, 0);
  }

  private static CopyStatus.Builder createStatus(
      String node, long processId, long peerProcessId, long sequence) {
    return CopyStatus.newBuilder()
        .setSite("north")
        .setNode(node)
        .setProcessId(processId)
        .setPeerProcessId(peerProcessId)
        .setLoggedSequence(sequence)
        .setCommitted(Position.newBuilder().setSequence(sequence));
  }
}
