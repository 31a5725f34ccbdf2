package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.DiskFault;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.partitions.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of three machines that hears no coordinator after its first epoch. */
class FailoverTest {
  private final SimulatedSite site = SimulatedSite.startWithSpare(0);
  private final SimulatedNetwork network = site.simulation.getNetwork();
  private final Node first = site.primary;
  private final Node second = site.replica;
  private final Node third = site.spare;
  private final List<Node> nodes = List.of(first, second, third);
  private int batchCount;

  @BeforeEach
  void stopCoordinator() {
    site.coordinatorReachable = false;
    writeWithin(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({
    "0,crash",
    "1,crash",
    "2,crash",
    "0,power",
    "1,power",
    "2,power",
    "0,pause",
    "1,pause",
    "2,pause",
    "0,isolate",
    "1,isolate",
    "2,isolate",
    "0,full",
    "1,full",
    "2,full"
  })
  void writesResumeWithinFiveSecondsOfLosingAnyMachine(int index, String fault) {
    Node lost = nodes.get(index);
    switch (fault) {
      case "crash" -> lost.machine.crash();
      case "power" -> lost.machine.losePower();
      case "pause" -> lost.machine.pause();
      case "isolate" -> network.isolateHost(lost.machine.getHost());
      default -> lost.disk.setFull(true);
    }
    writeWithin(Duration.ofSeconds(5));
    site.runSeconds(20);
    writeWithin(Duration.ofMillis(200));

    network.clearFaults();
    lost.disk.setFull(false);
    lost.machine.resume();
    if (!lost.machine.isRunning()) {
      lost.start();
    }
    site.waitUntil(() -> lost.getLog().getRole() == SiteRole.VOTING_SPARE);
  }

  /** C56: the copy returns before, during or after its replacement. */
  @ParameterizedTest
  @CsvSource({"0,2400", "0,2600", "0,2800", "0,4000", "1,2400", "1,2600", "1,2800", "1,4000"})
  void writesResumeAfterAShortPauseOfACopy(int index, int pauseMillis) {
    nodes.get(index).machine.pause();
    site.simulation.runUntil(() -> false, Duration.ofMillis(pauseMillis));
    nodes.get(index).machine.resume();
    writeWithin(Duration.ofSeconds(5));
    site.runSeconds(20);
    writeWithin(Duration.ofMillis(200));
  }

  @Test
  void replicaNamesItsDeadPrimaryInsteadOfRedirecting() {
    SimulatedSite pair = SimulatedSite.startPair(0);
    assertDoesNotThrow(pair.replica.getService()::getRedirectUrl);
    pair.primary.machine.losePower();
    pair.runSeconds(4);
    var failure =
        assertThrows(BordermineException.class, pair.replica.getService()::getRedirectUrl);
    assertEquals(ErrorCode.REPLICA_UNAVAILABLE, failure.getCode());
    assertTrue(
        String.valueOf(failure.getMessage()).matches(".*node primary .* is down.*"),
        failure::toString);

    pair.primary.start();
    pair.waitUntilWritable();
    assertDoesNotThrow(pair.replica.getService()::getRedirectUrl);
  }

  @Test
  void brokenLinkBetweenTheCopiesMovesOneOfThem() {
    network.cutLink("primary", "replica");
    writeWithin(Duration.ofSeconds(5));
    assertEquals(SiteRole.REPLICA, third.getLog().getRole());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesContinueThroughRollingRestarts(boolean wipesDisks) {
    for (int round = 0; round < 3; round++) {
      for (Node node : nodes) {
        node.machine.crash();
        writeWithin(Duration.ofMillis(500));
        node.restartWith(wipesDisks ? SimulatedDisk::wipe : _ -> {});
        site.waitUntil(node.getLog()::isSpare);
        writeWithin(Duration.ofMillis(200));
      }
    }
  }

  @Test
  void changesOfTheSpareFailNoWrite() {
    for (int step = 0; step < 3000; step++) {
      if (step % 1000 == 0) {
        third.machine.crash();
      } else if (step % 1000 == 800) {
        assertEquals(2, first.getLog().getEpoch().getMembersCount());
        third.start();
      }
      site.insertBatch("batch-" + step);
    }
    for (int step = 0; step < 100 || !third.getLog().isSpare(); step++) {
      assertTrue(step < 1000, third::toString);
      site.insertBatch("last-" + step);
    }
  }

  @Test
  void copyRestartsWhileTheSpareIsDown() {
    third.machine.losePower();
    site.runSeconds(12);
    for (Node node : List.of(first, second)) {
      node.restartWith(_ -> {});
      writeWithin(Duration.ofSeconds(1));
      node.restartWith(SimulatedDisk::wipe);
      writeWithin(Duration.ofSeconds(1));
    }
    assertEquals(batchCount, first.getCommitted().sequence());
  }

  @Test
  void spareWhoseDiskStallsAtItsAdmissionDelaysNoLaterRestart() {
    third.restartWith(_ -> {});
    site.waitUntil(() -> third.getLog().getRole() == SiteRole.FOLLOWER);
    third.machine.setSyncDuration(Duration.ofHours(1));
    site.runSeconds(15);
    first.restartWith(_ -> {});
    writeWithin(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatRestartsBesideAFullSpareReturnsToThePair(boolean spareHasFailed) {
    third.disk.setFull(true);
    writeWithin(Duration.ofSeconds(1));
    site.runSeconds(spareHasFailed ? 1 : 0);
    second.machine.crash();
    site.runSeconds(1);
    second.start();
    writeWithin(Duration.ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void spareThatReturnsReplacesACopyThatIsAlreadyFull(int index) {
    third.machine.crash();
    site.runSeconds(12);
    nodes.get(index).disk.setFull(true);
    var _ = first.insertBatch("refused");
    site.runSeconds(1);
    third.start();
    writeWithin(Duration.ofSeconds(5));
  }

  @Test
  void spareThatCannotStoreTheEpochOfAFailoverIsPassedOver() {
    third.disk.setFault(DiskFault.FAILED_WRITES);
    second.restartWith(_ -> {});
    writeWithin(Duration.ofSeconds(2));
  }

  @Test
  void recordThatAFailedPrimaryHasNeverSentDelaysNoEpoch() {
    site.runSeconds(1);
    second.machine.pause();
    first.disk.setFault(DiskFault.FAILED_READS);
    var _ = first.insertBatch("unsent");
    site.waitUntil(() -> first.getLog().getIndex().getTail().sequence() == 2);
    second.restartWith(_ -> {});
    writeWithin(Duration.ofSeconds(5));
  }

  @Test
  void requiredCopyThatCannotStoreAnEpochIsNamedWithItsCommand() {
    site.removeSpare();
    second.disk.setFault(DiskFault.FAILED_WRITES);
    first.restartWith(_ -> {});
    site.runSeconds(5);
    assertTrue(
        first
            .getProblem()
            .matches("node replica .* cannot store .* replace-node site-000 replica`.*"),
        first.getProblem());
    second.machine.crash();
    site.configureSpare();
    third.start();
    site.endMembership(second.getMember(), third);
    writeWithin(Duration.ofSeconds(2));
  }

  @Test
  void copyRestartsBesideAStalledSpare() {
    third.machine.setSyncDuration(Duration.ofHours(1));
    for (int index = 0; index < 30; index++) {
      writeWithin(Duration.ofSeconds(1));
      site.runSeconds(1);
    }
    second.restartWith(_ -> {});
    writeWithin(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @CsvSource({"0,2", "1,2", "2,1"})
  void nodeRestartsBesideAnIdleFailedDisk(int failedIndex, int restartedIndex) {
    site.runSeconds(5);
    nodes.get(failedIndex).disk.setFault(DiskFault.FAILED_WRITES);
    site.runSeconds(30);
    nodes.get(restartedIndex).restartWith(_ -> {});
    site.runSeconds(2);
    writeWithin(Duration.ofSeconds(1));
  }

  @Test
  void handoverBesideAnIdleFailedSpareKeepsTheSiteWritable() {
    site.runSeconds(5);
    third.disk.setFault(DiskFault.FAILED_WRITES);
    site.runSeconds(30);
    site.sendDirective(
        site.getDirective().toBuilder()
            .setKnownEpoch(second.getLog().getEpoch())
            .setHandoverMemberId(second.getMember().getId()));
    site.runSeconds(2);
    writeWithin(Duration.ofSeconds(1));
  }

  /** Refutes "a peer that never stopped can confirm the epoch". */
  @Test
  void replacedCopyNeitherReadsNorPairsWithAnOldDisk() {
    SimulatedDisk.Snapshot old = second.disk.takeSnapshot();
    first.machine.pause();
    site.waitUntilPair(second, third);
    long sequence = site.insertBatch("acknowledged").sequence();
    third.machine.pause();
    network.isolateHost("spare");
    second.restartWith(disk -> disk.restoreSnapshot(old));
    first.machine.resume();
    assertFalse(site.waitFor(first.confirmRead()));
    assertFalse(site.simulation.runUntil(second::isServing, SimulatedSite.TIMEOUT));
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, first.insertBatch("refused"));
    assertTrue(
        second
            .getProblem()
            .contains(
                "node spare at spare:0; start it or, if its machine is lost,"
                    + " run `cluster replace-node site-000 spare`"),
        second.getProblem());
    network.clearFaults();
    third.machine.resume();
    site.waitUntilWritable();
    assertEquals(
        "acknowledged", site.getPrimary().getLog().getIndex().getHeader(sequence).batchId());
  }

  @Test
  void copyWithoutASecondVoterCountsButConfirmsNoRead() {
    assertTrue(site.waitFor(first.confirmRead()));
    second.machine.losePower();
    third.machine.losePower();
    assertFalse(site.waitFor(first.confirmRead()));
    site.runSeconds(5);
    assertTrue(first.isServing() && first.getStatus().getUnconfirmed());
  }

  @Test
  void copyWhoseEpochHasNoSpareConfirmsReadsAlone() {
    third.machine.losePower();
    site.runSeconds(12);
    second.machine.losePower();
    site.runSeconds(30);
    assertTrue(site.waitFor(first.confirmRead()));
  }

  /** Only a coordinator knows the published position, and whether a machine was replaced. */
  @Test
  void nodesThatAllRestartWaitForACoordinator() {
    nodes.forEach(node -> node.restartWith(_ -> {}));
    assertFalse(site.simulation.runUntil(first::isServing, SimulatedSite.TIMEOUT));
    assertTrue(first.getProblem().contains("restore the uplink"), first.getProblem());
    site.sendDirective(site.getDirective().toBuilder());
    site.waitUntilPair(first, second);
  }

  @Test
  void spareThatDoesNotReturnFromAPowerCutIsAwaitedUntilItsMembershipEnds() {
    nodes.forEach(node -> node.machine.losePower());
    site.coordinatorReachable = true;
    first.start();
    second.start();
    assertFalse(site.simulation.runUntil(first::isServing, SimulatedSite.TIMEOUT));
    assertTrue(first.getProblem().contains("replace-node site-000 spare"), first.getProblem());
    site.endMembership(third.getMember(), null);
    writeWithin(Duration.ofSeconds(1));
    third.start();
    site.waitUntil(third.getLog()::isSpare);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void handoverMakesACopyTheSpare(int index) {
    site.handOverCopy(nodes.get(index));
    writeWithin(Duration.ofMillis(200));
    site.waitUntil(nodes.get(index).getLog()::isSpare);
  }

  private void writeWithin(Duration timeout) {
    assertTrue(tryWrite(timeout), () -> "no write within " + timeout + ": " + nodes);
  }

  /** Submits a new batch to each node every 50 ms, as a client that repeats its requests. */
  private boolean tryWrite(Duration timeout) {
    String batchId = "write-" + batchCount++;
    var acknowledged = new CompletableFuture<WriteResult>();
    long deadline = site.simulation.getNanoTime() + timeout.toNanos();
    while (!acknowledged.isDone() && site.simulation.getNanoTime() < deadline) {
      nodes.stream()
          .filter(node -> node.machine.isRunning())
          .forEach(node -> {
            var _ = node.insertBatch(batchId).thenAccept(acknowledged::complete);
          });
      site.simulation.runUntil(acknowledged::isDone, Duration.ofMillis(50));
    }
    return acknowledged.isDone();
  }
}
