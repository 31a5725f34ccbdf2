package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that move to other hosts or get other names, and spares that join a site. */
class NodeMoveTest extends MembershipScenario {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void formerHostOfASpareCopiesNothing(boolean coordinatorReachable) {
    startCluster(FLAT, true);
    getMachine(SPARE).crash();
    Copy newHost = startNode(addMachine(SPARE, "new-host"));
    replaceNode(SPARE, SPARE);
    if (!coordinatorReachable) {
      simulation.getNetwork().cutLink(COORDINATOR, SPARE);
    }
    startHosts(SPARE);
    client.insertBatch(0, "jam");
    runSeconds(30);
    assertEquals(2, newHost.getLog().getState().loggedSequence());
    assertEquals(1, getCopy(SPARE).getLog().getState().loggedSequence());
    assertFalse(getCopy(SPARE).getLog().isSpare());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void formerHostDoesNotHideTheDeathOfTheNewHost(int aggregatorCount) {
    startCluster(FLAT.withAggregators(aggregatorCount), true);
    Copy newHost = startNode(addMachine(REPLICA, "new-host"));
    assertRefused("stop its process", () -> replaceNode(REPLICA, REPLICA));
    getMachine(REPLICA).pause();
    runSeconds(6);
    replaceNode(REPLICA, REPLICA);
    getMachine(REPLICA).resume();

    replaceNode(SPARE, REPLICA);
    assertTrue(site.getCopies().contains(newHost), site::toString);
    assertTeaCount(1);
    newHost.machine.crash();
    runSeconds(30);
    assertEquals(List.of(PRIMARY, SPARE, REPLICA), readNodeIds());
    assertNextWriteCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeOfAPairMovesToAnotherHost(boolean movesDisk) {
    startCluster(FLAT, false);
    cutPower(PRIMARY);
    Copy newHost = addMachine(PRIMARY, "new-host");
    if (movesDisk) {
      newHost.machine.getDisk().restoreSnapshot(getMachine(PRIMARY).getDisk().takeSnapshot());
    }
    startNode(newHost);
    assertFalse(takesWrites());
    assertStatusContains(
        "node site-000-primary at site-000-primary:2", "replace-node site-000 site-000-primary");
    assertEquals(replaceNode(PRIMARY, PRIMARY), replaceNode(PRIMARY, PRIMARY));
    assertNextWriteCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothCopiesMoveOnlyWithRestoreSite(boolean moveDisks) {
    startCluster(FLAT, false);
    assertTeaCount(1);
    cutPower(PRIMARY, REPLICA);
    List<Copy> newHosts =
        List.of(addMachine(PRIMARY, "first-host"), addMachine(REPLICA, "second-host"));
    for (Copy newHost : newHosts) {
      if (moveDisks) {
        newHost.machine.getDisk().restoreSnapshot(getMachine(newHost.id).getDisk().takeSnapshot());
      }
      startNode(newHost);
    }
    assertRefused("restore-site", () -> replaceNode(PRIMARY, PRIMARY));
    assertFalse(takesWrites());
    restoreSite();
    client.insertBatch(0, "tea");
    assertTeaCount(moveDisks ? 2 : 1);
  }

  /** The id of a packed process changes with its host name. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothMachinesAreRenamedAtOnce(boolean idsChange) {
    startCluster(FLAT, false);
    List<Copy> copies = List.copyOf(site.nodes());
    cutPower(PRIMARY, REPLICA);
    for (Copy copy : copies) {
      String name = "renamed-" + copy.id;
      simulation.getNetwork().reassignHostName(copy.id, "nowhere");
      simulation.getNetwork().reassignHostName(name, copy.id);
      copy.id = idsChange ? name : copy.id;
      configureNode(copy.id, name);
    }
    configureSite(copies.getFirst().id, copies.getLast().id);
    copies.forEach(this::startNode);
    assertNextWriteCounts();
    for (Copy copy : copies) {
      replaceNode(copy.machine.getHost(), copy.id);
    }
    assertEquals(
        Set.copyOf(getConfiguredNodes().listNodes()),
        Set.copyOf(
            SiteNodes.fromRecord(
                    simulation.waitFor(getService().readMembership(), TIMEOUT).sites().getFirst())
                .listNodes()));
    assertTeaCount(2);
  }

  @Test
  void changedConfigurationGivesNoCopyToAnotherNode() {
    startCluster(FLAT, false);
    site.nodes().forEach(node -> node.machine.crash());
    startFurtherNode("other", PRIMARY);
    startNode(getCopy(PRIMARY));
    assertFalse(takesWrites());
    replaceNode(REPLICA, "other");
    assertNextWriteCounts();
  }

  @Test
  void nodeOfANewSiteThatNeverStartsIsReplaced() {
    startCluster(FLAT, false);
    SimulatedCluster.Site added = cluster.createSite();
    cluster.startIfStopped(added.nodes().getFirst().machine);
    waitFor(getService().addSite(added.toSiteNodes()));
    configuration = cluster.getConfiguration();
    configureNode("other", "other");
    configuration =
        configuration.withTopology(
            configuration.processes(),
            List.of(
                SiteConfiguration.fromProcessIds(
                    added.id(), List.of(added.id() + "-primary", "other"), null)));
    startNode(cluster.addMachine(added, "other", "other"));
    waitFor(
        getService()
            .replaceNode(
                added.id(), added.id() + "-replica", configuration.createEndpoint("other")));
    client.insertBatch(1, "tea");
    assertTeaCount(2);
  }

  @Test
  void runningCopyOfAPairMovesWithoutAnotherRestart() {
    startCluster(FLAT, false);
    assertRefused("has no running spare", () -> replaceNode(PRIMARY, null));
    startFurtherNode("other", REPLICA);
    assertEquals(replaceNode(PRIMARY, "other"), replaceNode(PRIMARY, "other"));
    assertEquals(List.of(REPLICA, "other"), readNodeIds());
    cutPower(PRIMARY);
    assertNextWriteCounts();
  }

  @Test
  void copyMovesToTheNamedOneOfTwoSpares() {
    startCluster(FLAT, true);
    Copy other = startFurtherNode("other", PRIMARY, REPLICA, SPARE);
    addSite();
    assertEquals("", other.getNotReadyReason());
    assertRefused("holds the other copy", () -> replaceNode(PRIMARY, REPLICA));
    replaceNode(PRIMARY, "other");
    assertEquals(List.of(REPLICA, "other", PRIMARY, SPARE), readNodeIds());
    assertNextWriteCounts();
  }

  @Test
  void addedSpareIsReadyOnceItCanReplaceACopy() {
    startCluster(FLAT.withThreeCoordinators(), false);
    Copy spare = startFurtherNode(SPARE, PRIMARY, REPLICA);
    assertTrue(spare.getNotReadyReason().contains("add-site"), spare::getNotReadyReason);
    assertEquals(2, addSite());
    assertEquals(2, addSite());
    assertEquals("", spare.getNotReadyReason());
    getMachine(REPLICA).crash();
    runSeconds(30);
    assertEquals(List.of(PRIMARY, SPARE, REPLICA), readNodeIds());
  }

  @Test
  void retiredSiteReturnsWithOtherPorts() {
    startCluster(Shape.createFlat(2).withThreeCoordinators(), true);
    replaceNode(PRIMARY, null);
    waitFor(getService().retireSite(SITE));
    site.nodes().forEach(node -> node.machine.crash());
    site.nodes().forEach(node -> configureNode(node.id, node.id, 11));
    addSite();
    assertEquals(List.of(REPLICA, SPARE, PRIMARY), readNodeIds());
    site.nodes().forEach(this::startNode);
    assertNextWriteCounts();
  }

  @Test
  void replacementOfASpareCanBeRepeated() {
    startCluster(FLAT, true);
    configureNode("other", "other-host");
    assertEquals(replaceNode(SPARE, "other"), replaceNode(SPARE, "other"));
    assertRefused("has no node", () -> replaceNode("unknown", "other"));
    assertRefused("is not running", () -> replaceNode(PRIMARY, "other"));
  }

  @Test
  void repeatedReplacementUnderLoadKeepsTheFormerCopy() {
    startCluster(FLAT, true);
    for (int count = 0; count < 20; count++) {
      client.insertBatch(0, "tea");
      client.queryCounts("0.1");
      simulation.waitFor(getService().replaceNode(SITE, PRIMARY, null), TIMEOUT);
    }
    assertEquals(List.of(REPLICA, SPARE, PRIMARY), readNodeIds());
  }

  @Test
  void formerSpareWithAnEmptyDiskIsNotReadyBeforeItHasCaughtUp() {
    startCluster(FLAT, true);
    getMachine(PRIMARY).crash();
    runSeconds(30);
    getMachine(COORDINATOR).crash();
    getMachine(SPARE).crash();
    getMachine(SPARE).getDisk().wipe();
    simulation.getNetwork().isolateHost(REPLICA);
    assertNotEquals("", startNode(getCopy(SPARE)).getNotReadyReason());
    simulation.getNetwork().clearFaults();
    runSeconds(10);
    assertEquals("", getCopy(SPARE).getNotReadyReason());
    assertEquals(1, getCopy(SPARE).getLog().getState().loggedSequence());
  }

  @Test
  void spareThatMovesWithItsDiskToAnotherIdKeepsItsRecords() {
    startCluster(FLAT, true);
    Runnable restoreDisks = saveDisks(COORDINATOR, PRIMARY, REPLICA);
    client.insertBatch(0, "jam");
    runSeconds(5);
    cutPower(SPARE);
    restoreDisks.run();
    startHosts(COORDINATOR, PRIMARY, REPLICA);
    runSeconds(30);
    Copy other = addMachine("other", "other-host");
    configureSite(PRIMARY, REPLICA, SPARE, "other");
    other.machine.getDisk().restoreSnapshot(getMachine(SPARE).getDisk().takeSnapshot());
    startNode(other);
    replaceNode(SPARE, "other");
    assertEquals(Map.of("tea", 1L, "jam", 1L), client.queryCounts("0.1"));
  }

  @Test
  void lostSpareBesideAnEmptyCopyMovesToARunningHost() {
    startCluster(FLAT, true);
    cutPower(COORDINATOR, PRIMARY, REPLICA, SPARE);
    getMachine(REPLICA).getDisk().wipe();
    startHosts(COORDINATOR, PRIMARY, REPLICA);
    runSeconds(30);
    startNode(addMachine(SPARE, "new-host"));
    replaceNode(SPARE, SPARE);
    assertTeaCount(1);
  }
}
