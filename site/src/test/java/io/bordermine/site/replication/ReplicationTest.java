package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private static final Connection.Peer OTHER_SITE =
      new Connection.Peer() {
        @Override
        public boolean hasRole(String role) {
          return role.equals("site");
        }

        @Override
        public boolean hostsSite(String site) {
          return site.equals("site-001");
        }
      };

  private final SimulatedSite site = SimulatedSite.startPair(0);
  private final Node primary = site.primary;
  private final Node replica = site.replica;

  @Test
  void concurrentRepeatsReturnTheFirstSequence() {
    int basketCount = TestBatches.createBatch("a").getBasketCount();
    var writes =
        List.of(
            primary.insertBatch("first"),
            primary.insertBatch("a"),
            primary.insertBatch("a"),
            primary.getService().expireBatch("a"),
            primary.getService().expireBatch("a"),
            primary.insertBatch("a"));
    assertEquals(
        List.of(
            new WriteResult(2, basketCount, false),
            new WriteResult(2, basketCount, true),
            new WriteResult(3, basketCount, false),
            new WriteResult(3, basketCount, true),
            new WriteResult(2, basketCount, true)),
        writes.stream().skip(1).map(site::waitFor).toList());
    EncodedBatch otherContent = EncodedBatch.of(TestBatches.createBatch("b"));
    site.assertRefused(
        ErrorCode.BATCH_CONFLICT, primary.getService().insertBatch("a", null, otherContent));
    site.assertRefused(ErrorCode.NOT_FOUND, primary.getService().expireBatch("b"));
    assertEquals(3, replica.getCommitted().sequence());
  }

  @Test
  void isolatedPrimaryDoesNotDenyABatchThatItsSuccessorMayHold() {
    site.simulation.getNetwork().isolateHost("primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.getService().expireBatch("a"));
  }

  @Test
  void isolatedPrimaryDoesNotAcknowledgeARepeat() {
    site.insertBatch("a");
    site.simulation.getNetwork().isolateHost("primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("a"));
  }

  @Test
  void refusalWaitsUntilTheRecordsBeforeItAreCommitted() {
    // The records queue up during one exchange, and then need several.
    replica.machine.pause();
    IntStream.range(0, 40)
        .forEach(number -> {
          var _ = primary.insertBatch("earlier-" + number);
        });
    var original = EncodedBatch.of(TestBatches.addIds(TestBatches.createBatch("a"), "r"));
    var changed = EncodedBatch.of(TestBatches.addIds(TestBatches.createBatch("b"), "r"));
    var _ = primary.getService().insertBatch("original", LocalDate.of(2020, 1, 1), original);
    var conflict = primary.getService().insertBatch("changed", LocalDate.of(2020, 1, 1), changed);
    site.runSeconds(1);
    replica.machine.resume();
    site.assertRefused(ErrorCode.BATCH_CONFLICT, conflict);
    assertEquals(41, primary.getCommitted().sequence());
  }

  @Test
  void writesShareSyncsAndExcessWritesAreRefused() {
    long syncCount = primary.disk.getSyncCount();
    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, WriteQueue.MAX_PENDING_WRITES)
            .mapToObj(i -> primary.insertBatch("batch-" + i))
            .toList();
    site.assertRefused(ErrorCode.OVERLOADED, primary.insertBatch("excess"));
    assertEquals(writes.size(), site.waitFor(writes.getLast()).sequence());
    // Each group syncs its segment and the commit file.
    long groupCount = (primary.disk.getSyncCount() - syncCount) / 2;
    assertTrue(groupCount < writes.size() / 2);
    assertFalse(site.insertBatch("excess").duplicate());
  }

  @Test
  void fullDiskRefusesWritesAndStillServes() throws IOException {
    for (Node node : List.of(primary, replica)) {
      String batchId = node.machine.getHost();
      node.restartWith(disk -> disk.setFull(true));
      site.waitUntilWritable();
      ErrorCode code = node == primary ? ErrorCode.UNAVAILABLE : ErrorCode.REPLICA_UNAVAILABLE;
      site.assertRefused(code, primary.insertBatch(batchId));
      assertTrue(primary.getProblem().contains("No space left"), primary.getProblem());
      assertTrue(primary.isServing() && replica.isServing());
      node.disk.setFull(false);
      site.runSeconds(2);
      site.insertBatch(batchId);
    }
    assertEquals(2, replica.getCommitted().sequence());
    replica.assertBatchesIntact();
  }

  /** Refutes "the incarnation is a stored counter", which would repeat after a wipe. */
  @Test
  void delayedAppendFromEarlierIncarnationIsIgnored() {
    List<byte[]> requests = recordMessagesFrom("primary", "replication");
    primary.restartWith(SimulatedDisk::wipe);
    replica.restartWith(SimulatedDisk::wipe);
    site.waitUntilWritable();
    site.insertBatch("a");
    primary.machine.crash();
    replica.restartWith(SimulatedDisk::wipe);
    // The replica listens only in an epoch. Its new primary cannot reach it.
    site.simulation
        .getNetwork()
        .setDropFilter(message ->
            message.source().equals("primary") && message.service().startsWith("replication"));
    List<byte[]> delayedRequests = List.copyOf(requests);
    primary.restartWith(SimulatedDisk::wipe);
    site.runSeconds(1);

    List<byte[]> replies = new ArrayList<>();
    NodeRuntime runtime = site.spare.machine.start();
    Connection.Handler handler =
        new Connection.Handler() {
          @Override
          public void onMessage(byte[] message) {
            replies.add(message);
          }

          @Override
          public void onClose(String reason) {}
        };
    Address address = new Address("replica", 0, "replication/" + SimulatedSite.SITE);
    Connection connection = runtime.network().connect(address, runtime.loop(), handler);
    for (byte[] request : delayedRequests) {
      connection.send(request);
      site.runSeconds(1);
    }
    assertEquals(1, replies.size());
    assertEquals(0, replica.getLog().getState().loggedSequence());
    assertFalse(replica.isServing());
  }

  @Test
  void replicaDoesNotAnswerTheCertificateOfAnotherSite() {
    site.insertBatch("a");
    primary.machine.crash();
    // Only the connections of the former process, which close meanwhile, were authorized.
    site.runSeconds(1);
    site.simulation.getNetwork().setIdentity("primary", OTHER_SITE);
    List<byte[]> messages = recordMessagesFrom("replica", "");
    primary.restartWith(SimulatedDisk::wipe);
    site.runSeconds(10);
    // An empty message opens a connection.
    assertEquals(List.of(0), messages.stream().map(message -> message.length).distinct().toList());
  }

  @Test
  void primarySendsNoRecordToTheCertificateOfAnotherSite() {
    site.insertBatch("a");
    site.simulation.getNetwork().setIdentity("replica", OTHER_SITE);
    replica.restartWith(SimulatedDisk::wipe);
    site.runSeconds(10);
    assertEquals(0, replica.getLog().getState().loggedSequence());
    assertTrue(primary.getProblem().contains("certificate"), primary.getProblem());
  }

  @Test
  void replacedPrimaryAcknowledgesNothingWithAnOldDiskOfTheSurvivor() {
    site.insertBatch("a");
    SimulatedDisk.Snapshot old = replica.disk.takeSnapshot();
    primary.machine.crash();
    site.configureSpare();
    site.spare.start();
    site.endMembership(primary.getMember(), site.spare);
    site.waitUntilPair(replica, site.spare);
    site.insertBatch("b");

    site.simulation.getNetwork().isolateHost("spare");
    site.coordinatorReachable = false;
    primary.start();
    replica.restartWith(disk -> disk.restoreSnapshot(old));
    for (int round = 0; round < 2; round++) {
      site.runSeconds(30);
      assertFalse(primary.isServing() || replica.isServing());
      site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, primary.insertBatch("c"));
      site.sendDirective(site.getDirective().toBuilder());
    }
    site.simulation.getNetwork().clearFaults();
    site.waitUntilWritable();
    assertEquals("b", site.getPrimary().getCommittedHeaders().getLast().batchId());
  }

  @Test
  void otherMachineUnderTheNameOfACopyJoinsOnlyAfterReplaceNode() {
    site.insertBatch("a");
    SiteMember former = replica.getMember();
    replica.machine.setMachineId(2);
    replica.restartWith(SimulatedDisk::wipe);
    site.runSeconds(30);
    assertFalse(replica.isServing());
    assertTrue(
        primary.getProblem().contains("replace-node site-000 replica"), primary.getProblem());
    site.endMembership(former, replica);
    site.waitUntilPair(primary, replica);
    assertEquals(1, replica.getCommitted().sequence());
  }

  private List<byte[]> recordMessagesFrom(String host, String service) {
    List<byte[]> messages = new ArrayList<>();
    site.simulation
        .getNetwork()
        .addTap(message -> {
          if (message.source().equals(host) && message.service().startsWith(service)) {
            messages.add(message.payload());
          }
        });
    return messages;
  }
}
