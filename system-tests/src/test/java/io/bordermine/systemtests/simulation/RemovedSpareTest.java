package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site serves again once its dead spare has been removed, and that spare changes nothing. */
class RemovedSpareTest extends MembershipScenario {
  private void startWithDeadSpare(Shape shape) {
    startCluster(shape, true);
    cutPower(SPARE);
    runSeconds(10);
  }

  private void rebootHosts(String... hosts) {
    cutPower(hosts);
    startHosts(hosts);
    runSeconds(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void spareIsRemovedAfterAReboot(int rebootedCopyCount) {
    startWithDeadSpare(Shape.createFlat(2));
    rebootHosts(Arrays.copyOf(new String[] {COORDINATOR, PRIMARY, REPLICA}, 1 + rebootedCopyCount));
    replaceNode(SPARE, null);
    assertNextWriteCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void spareIsRemovedRightAfterItIsSwitchedOff(int aggregatorCount) {
    startCluster(FLAT.withAggregators(aggregatorCount), true);
    cutPower(SPARE);
    replaceNode(SPARE, null);
    assertEquals(List.of(PRIMARY, REPLICA), readNodeIds());
  }

  @Test
  void deadCopyIsRemovedIfItsSuccessorIsNamed() {
    startCluster(FLAT, true);
    cutPower(PRIMARY);
    runSeconds(30);
    assertEquals(replaceNode(PRIMARY, SPARE), replaceNode(PRIMARY, SPARE));
    assertFalse(readNodeIds().contains(PRIMARY));
    assertNextWriteCounts();
  }

  @Test
  void spareThatDoesNotReturnFromAPowerCutIsAwaitedUntilItIsRemoved() {
    startCluster(FLAT, true);
    cutPower(SPARE);
    rebootHosts(COORDINATOR, PRIMARY, REPLICA);
    assertFalse(takesWrites());
    assertStatusContains(
        "node site-000-spare at site-000-spare:2", "replace-node site-000 site-000-spare");
    assertEquals(replaceNode(SPARE, null), replaceNode(SPARE, null));
    assertEquals(List.of(PRIMARY, REPLICA), readNodeIds());
    assertNextWriteCounts();
    startHosts(SPARE);
    runSeconds(10);
    assertTrue(getCopy(SPARE).getNotReadyReason().contains("add-site"), site::toString);
    addSite();
    cutPower(PRIMARY);
    runSeconds(10);
    client.insertBatch(0, "tea");
    cutPower(REPLICA);
    runSeconds(30);
    assertTeaCount(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {PRIMARY, SPARE})
  void droppedNodeIsNotAwaitedAfterAPowerCut(String lost) {
    startCluster(FLAT, true);
    cutPower(lost);
    runSeconds(30);
    rebootHosts(COORDINATOR, lost.equals(SPARE) ? PRIMARY : SPARE, REPLICA);
    assertNextWriteCounts();
    assertEquals(replaceNode(lost, null), replaceNode(lost, null));
    assertFalse(readNodeIds().contains(lost));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void siteIsRestoredWithoutItsLostSpare(boolean formerCopy) {
    startCluster(FLAT, true);
    if (formerCopy) {
      replaceNode(PRIMARY, null);
    }
    assertTeaCount(1);
    String lost = formerCopy ? PRIMARY : SPARE;
    getMachine(lost).crash();
    runSeconds(6);
    for (Copy copy : site.getCopies()) {
      copy.machine.losePower();
      copy.machine.getDisk().wipe();
      cluster.startIfStopped(copy.machine);
    }
    runSeconds(10);
    assertRefused(lost, this::restoreSite);
    replaceNode(lost, null);
    restoreSite();
    client.insertBatch(0, "jam");
    assertEquals(Map.of("jam", 1L), client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void spareThatIsAddedAgainCanBeRemovedAgain(boolean otherSpareAdded) {
    startWithDeadSpare(FLAT.withThreeCoordinators());
    replaceNode(SPARE, null);
    if (otherSpareAdded) {
      configureNode("other", "other-host");
      configureSite(PRIMARY, REPLICA, SPARE, "other");
    }
    addSite();
    replaceNode(SPARE, null);
    assertFalse(readNodeIds().contains(SPARE));
  }

  @Test
  void siteIsAddedAgainWithoutItsRemovedSpare() {
    startWithDeadSpare(Shape.createFlat(2));
    replaceNode(SPARE, null);
    waitFor(getService().retireSite(SITE));
    for (String host : List.of(PRIMARY, REPLICA)) {
      getMachine(host).crash();
      startHosts(host);
    }
    configureSite(PRIMARY, REPLICA);
    addSite();
    assertNextWriteCounts();
  }

  @Test
  void copyThatMissedTheRemovalDelaysNoWrite() {
    startWithDeadSpare(FLAT);
    simulation.getNetwork().cutLink(COORDINATOR, REPLICA);
    runSeconds(1);
    replaceNode(SPARE, null);
    // A single coordinator would list a configured spare again.
    configureSite(PRIMARY, REPLICA);
    cluster.configurationsByHost.put(COORDINATOR, configuration);
    cutPower(COORDINATOR, PRIMARY);
    simulation.getNetwork().clearFaults();
    rebootHosts(COORDINATOR);
    rebootHosts(PRIMARY);
    assertNextWriteCounts();
  }

  /** Afterwards only the silent spare has the later epoch and the batch that was written in it. */
  private void loseReplacementOfReplica(boolean sparePauses) {
    Runnable restoreDisks = saveDisks(COORDINATOR, PRIMARY);
    cutPower(REPLICA);
    runSeconds(30);
    client.insertBatch(0, "jam");
    if (sparePauses) {
      getMachine(SPARE).pause();
    } else {
      cutPower(SPARE);
    }
    restoreDisks.run();
    startHosts(COORDINATOR, PRIMARY, REPLICA);
    runSeconds(30);
  }

  private void assertReturnOfSpareChangesNothing() {
    client.insertBatch(0, "rye");
    List<String> expected = readNodeIds();
    assertFalse(expected.contains(SPARE));
    getMachine(SPARE).resume();
    startHosts(SPARE);
    runSeconds(30);
    assertEquals(expected, readNodeIds());
    assertEquals(Map.of("tea", 1L, "rye", 1L), client.queryCounts("0.1"));
    rebootHosts(COORDINATOR, PRIMARY, REPLICA);
    client.insertBatch(0, "rye");
    assertEquals(Map.of("tea", 1L, "rye", 2L), client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedSpareDoesNotImposeItsEpoch(boolean sparePauses) {
    startCluster(FLAT, true);
    loseReplacementOfReplica(sparePauses);
    replaceNode(SPARE, null);
    assertReturnOfSpareChangesNothing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedSpareDoesNotImposeItsEpoch(boolean replacementRuns) {
    startCluster(FLAT, true);
    loseReplacementOfReplica(false);
    Copy other = addMachine("other", "other-host");
    configureSite(PRIMARY, REPLICA, SPARE, "other");
    if (replacementRuns) {
      startNode(other);
    }
    replaceNode(SPARE, "other");
    startNode(other);
    assertReturnOfSpareChangesNothing();
  }

  @Test
  void spareThatIsRemovedBesideASilentSpareDoesNotImposeItsEpoch() {
    startCluster(FLAT, true);
    Copy other = addMachine("other", "other-host");
    configureSite(PRIMARY, REPLICA, SPARE, "other");
    addSite();
    loseReplacementOfReplica(false);
    replaceNode(SPARE, null);
    startNode(other);
    assertReturnOfSpareChangesNothing();
  }

  @Test
  void removedSpareDoesNotImposeAnEpochFromAfterAnEarlierRemoval() {
    startCluster(FLAT, true);
    Runnable restoreDisks = saveDisks(COORDINATOR, PRIMARY, REPLICA);
    loseReplacementOfReplica(false);
    replaceNode(SPARE, null);
    startHosts(SPARE);
    runSeconds(10);
    addSite();
    replaceNode(REPLICA, SPARE);
    cutPower(SPARE);
    restoreDisks.run();
    startHosts(COORDINATOR, PRIMARY, REPLICA);
    runSeconds(30);
    replaceNode(SPARE, null);

    assertReturnOfSpareChangesNothing();
  }
}
