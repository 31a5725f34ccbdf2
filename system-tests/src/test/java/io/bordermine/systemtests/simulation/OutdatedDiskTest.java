package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.bordermine.protocol.Uplink;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines return with disks and bundles from before a spare took over a copy. */
class OutdatedDiskTest extends MembershipScenario {
  /** The spare replaces the isolated replica. Then all others lose power, and one its disk. */
  private void restoreMachineFromBeforeTheSpare(String host) {
    Runnable restoreDisk = saveDisks(host);
    startFurtherNode(SPARE, PRIMARY, REPLICA);
    addSite();
    simulation.getNetwork().isolateHost(REPLICA);
    runSeconds(30);
    assertNextWriteCounts();
    cutPower(COORDINATOR, PRIMARY, SPARE);
    restoreDisk.run();
  }

  private void reconnectReplica() {
    simulation.getNetwork().clearFaults();
    runSeconds(30);
  }

  private void assertRecovery() {
    startHosts(COORDINATOR, PRIMARY, SPARE);
    runSeconds(30);
    assertTeaCount(2);
  }

  @Test
  void primaryWhoseOldConfigurationLacksTheSpareWaitsForIt() {
    startCluster(FLAT, false);
    restoreMachineFromBeforeTheSpare(PRIMARY);
    startHosts(PRIMARY);
    reconnectReplica();
    assertFalse(takesWrites());
    assertRecovery();
  }

  @Test
  void coordinatorWhoseOldConfigurationLacksTheSpareDistrustsTheReplacedCopy() {
    startCluster(FLAT, false);
    restoreMachineFromBeforeTheSpare(COORDINATOR);
    startHosts(COORDINATOR);
    reconnectReplica();
    assertNoExactAnswer();
    assertRecovery();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 10", "true, 0", "true, 10"})
  void primaryDoesNotVouchForTheReplacedCopy(boolean empty, int leadSeconds) {
    startCluster(FLAT, false);
    Runnable restorePrimary = saveDisks(PRIMARY);
    restoreMachineFromBeforeTheSpare(COORDINATOR);
    restorePrimary.run();
    if (empty) {
      getMachine(PRIMARY).getDisk().wipe();
    }
    startHosts(COORDINATOR, PRIMARY);
    runSeconds(leadSeconds);
    reconnectReplica();
    assertNoExactAnswer();
    assertFalse(takesWrites());
    assertStatusContains("node site-000-spare at site-000-spare:2");
    assertRecovery();
  }

  @Test
  void moveOfAnEmptyPrimaryDoesNotEndTheWaitForAnUnknownSpare() {
    startCluster(FLAT, false);
    restoreMachineFromBeforeTheSpare(COORDINATOR);
    startHosts(COORDINATOR);
    reconnectReplica();
    startNode(addMachine(PRIMARY, "third-host"));
    assertRefused("waiting for node site-000-spare", () -> replaceNode(PRIMARY, PRIMARY));
    assertNoExactAnswer();
    startHosts(SPARE);
    runSeconds(10);
    replaceNode(PRIMARY, PRIMARY);
    assertTeaCount(2);
  }

  /** A spare that only one copy knew of could take over unnoticed by the other. */
  @ParameterizedTest
  @ValueSource(strings = {PRIMARY, COORDINATOR})
  void spareIsNotAdmittedWhileACopyIsIsolated(String restoredHost) {
    startCluster(FLAT, false);
    Runnable restoreDisk = saveDisks(restoredHost);
    simulation.getNetwork().isolateHost(REPLICA);
    Copy spare = startFurtherNode(SPARE, PRIMARY, REPLICA);
    addSite();
    runSeconds(30);
    assertFalse(takesWrites());
    assertNotEquals("", spare.getNotReadyReason());
    cutPower(COORDINATOR, PRIMARY, SPARE);
    restoreDisk.run();
    startHosts(COORDINATOR, PRIMARY);
    reconnectReplica();
    assertNextWriteCounts();
    client.checkHistory();
  }

  @Test
  void removalOfAFormerSpareDoesNotEndTheWaitForItsSuccessor() {
    startCluster(FLAT, true);
    Runnable restoreDisks = saveDisks(COORDINATOR, PRIMARY);
    cutPower(SPARE);
    runSeconds(10);
    replaceNode(SPARE, null);
    startFurtherNode("other", PRIMARY, REPLICA);
    addSite();
    simulation.getNetwork().isolateHost(REPLICA);
    runSeconds(30);
    client.insertBatch(0, "tea");
    cutPower("other");
    restoreDisks.run();
    startHosts(COORDINATOR, PRIMARY);
    reconnectReplica();
    replaceNode(SPARE, null);
    assertNoExactAnswer();
    assertFalse(takesWrites());
    startHosts("other");
    runSeconds(30);
    assertTeaCount(2);
  }

  /** The statement on the replica stands for ever, and the old disk names no other member. */
  @Test
  void diskFromBeforeALostMachineWaitsForTheReplacement() {
    startCluster(FLAT, false);
    Runnable restoreDisk = saveDisks(PRIMARY);
    cutPower(REPLICA);
    startFurtherNode("other", PRIMARY);
    replaceNode(REPLICA, "other");
    simulation.getNetwork().setDropFilter(message -> message.service().equals(Uplink.SERVICE));
    client.insertBatch(0, "tea");
    cutPower("other");
    restoreDisk.run();
    startHosts(PRIMARY);
    reconnectReplica();
    assertFalse(takesWrites());
    assertNoExactAnswer();
    startHosts("other");
    assertTeaCount(2);
  }
}
