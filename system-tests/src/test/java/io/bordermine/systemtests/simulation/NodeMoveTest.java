package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.core.BordermineException;
import io.bordermine.node.NodeContext;
import io.bordermine.node.SiteNode;
import io.bordermine.node.SiteServices;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that move to other hosts, and spares that join or leave a site. */
class NodeMoveTest {
  private static final String SITE = "site-000";
  private static final String PRIMARY = SITE + "-primary";
  private static final String REPLICA = SITE + "-replica";
  private static final String SPARE = SITE + "-spare";
  private static final Shape FLAT = Shape.createFlat(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void formerHostOfASpareCopiesNothing(boolean coordinatorReachable) throws IOException {
    var test = new Fixture(FLAT, true);
    test.getMachine(SPARE).crash();
    SiteNode newHost = test.startNode(SPARE, "new-host");
    test.replaceNode(SPARE, SPARE);
    if (!coordinatorReachable) {
      test.simulation.getNetwork().cutLink("coordinator-0", SPARE);
    }
    test.cluster.startIfStopped(test.getMachine(SPARE));
    test.client.insertBatch(0, "jam");
    test.runForSeconds(30);
    assertEquals(2, newHost.getIngestion().getLog().getState().loggedSequence());
    var formerLog = test.site.nodes().getLast().getIngestion().getLog();
    assertEquals(1, formerLog.getState().loggedSequence());
    assertTrue(!coordinatorReachable || !formerLog.isSpare());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void formerHostDoesNotHideTheDeathOfTheNewHost(int aggregatorCount) throws IOException {
    var test = new Fixture(FLAT.withAggregators(aggregatorCount), true);
    test.startNode(REPLICA, "new-host");
    test.replaceNode(REPLICA, REPLICA);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine("new-host").crash();
    test.runForSeconds(30);
    assertEquals(SPARE, test.readNodes().replica().getId());
    test.client.insertBatch(0, "tea");
    assertEquals(Map.of("tea", 2L), test.client.queryCounts("0.1"));
  }

  @Test
  void bothCopiesMoveToEmptyDisksOnlyAfterTheLossIsAccepted() throws IOException {
    var test = new Fixture(FLAT, false);
    test.site.nodes().forEach(node -> node.machine.crash());
    test.configureNode(REPLICA, "second-host");
    SiteNode primary = test.startNode(PRIMARY, "first-host");
    test.startNode(REPLICA, "second-host");
    assertRefused("has an empty disk", () -> test.replaceNode(PRIMARY, PRIMARY));

    test.waitFor(test.getService().restoreSite(SITE));
    test.replaceNode(PRIMARY, PRIMARY);
    test.replaceNode(REPLICA, REPLICA);
    assertTrue(primary.getIngestion().getLog().isReplicating());
  }

  @Test
  void changedConfigurationGivesNoCopyToAnotherNode() throws IOException {
    var test = new Fixture(FLAT, false);
    test.site.nodes().forEach(node -> node.machine.crash());
    test.configureNode("other", "other-host");
    test.configureSite(PRIMARY, "other");
    SiteNode primary = test.startNode(PRIMARY, test.getMachine(PRIMARY));
    test.startNode("other", "other-host");
    assertFalse(primary.getIngestion().getLog().isReplicating());
    test.replaceNode(REPLICA, "other");
    assertTrue(primary.getIngestion().getLog().isReplicating());
  }

  @Test
  void addedSpareIsReadyOnceItCanReplaceACopy() throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    test.configureNode(SPARE, "new-host");
    test.configureSite(PRIMARY, REPLICA, SPARE);
    SiteNode spare = test.startNode(SPARE, "new-host");
    assertTrue(spare.getNotReadyReason().contains("add-site"), spare::getNotReadyReason);
    SiteNodes nodes = test.configuration.createSiteNodes(test.configuration.sites().getFirst());
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(2, test.waitFor(test.getService().addSite(nodes)).version());
    }
    assertEquals("", spare.getNotReadyReason());
    test.getMachine(REPLICA).crash();
    test.runForSeconds(30);
    assertEquals(SPARE, test.readNodes().replica().getId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostSpareIsRemovedAfterAPowerCut(boolean formerCopy) {
    var test = new Fixture(FLAT, true);
    String lost = formerCopy ? PRIMARY : SPARE;
    test.getMachine(lost).crash();
    test.runForSeconds(30);
    if (formerCopy) {
      test.replaceNode(lost, null);
      assertEquals(1, test.readNodes().spares().size());
    }
    for (SimulatedNode machine : test.simulation.getNodes()) {
      if (machine.isRunning()) {
        machine.losePower();
        test.cluster.startIfStopped(machine);
      }
    }
    test.runForSeconds(30);
    assertEquals(test.replaceNode(lost, null), test.replaceNode(lost, null));
    test.client.insertBatch(0, "tea");
    assertEquals(Map.of("tea", 2L), test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void siteIsRestoredWithoutItsLostSpare(boolean formerCopy) {
    var test = new Fixture(FLAT, true);
    if (formerCopy) {
      test.replaceNode(PRIMARY, null);
    }
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    String lost = formerCopy ? PRIMARY : SPARE;
    test.getMachine(lost).crash();
    test.runForSeconds(6);
    for (var copy : test.site.getCopies()) {
      copy.machine.losePower();
      copy.machine.getDisk().wipe();
      test.cluster.startIfStopped(copy.machine);
    }
    test.runForSeconds(10);
    assertRefused(lost, () -> test.waitFor(test.getService().restoreSite(SITE)));
    test.replaceNode(lost, null);
    test.waitFor(test.getService().restoreSite(SITE));
    test.client.insertBatch(0, "jam");
    assertEquals(Map.of("jam", 1L), test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void spareThatIsAddedAgainCanBeRemovedAgain(boolean otherSpareAdded) {
    var test = new Fixture(FLAT.withThreeCoordinators(), true);
    test.getMachine(SPARE).crash();
    test.runForSeconds(6);
    test.replaceNode(SPARE, null);
    if (otherSpareAdded) {
      test.configureNode("other", "other-host");
      test.configureSite(PRIMARY, REPLICA, SPARE, "other");
    }
    SiteNodes nodes = test.configuration.createSiteNodes(test.configuration.sites().getFirst());
    test.waitFor(test.getService().addSite(nodes));
    test.replaceNode(SPARE, null);
    assertFalse(test.readNodes().listNodeIds().contains(SPARE));
  }

  @Test
  void repeatedReplacementUnderLoadKeepsTheFormerCopy() {
    var test = new Fixture(FLAT, true);
    test.getMachine(PRIMARY).crash();
    test.runForSeconds(30);
    for (int count = 0; count < 20; count++) {
      test.client.insertBatch(0, "tea");
      test.client.queryCounts("0.1");
      test.simulation.waitFor(test.getService().replaceNode(SITE, PRIMARY, null), TIMEOUT);
    }
    assertTrue(test.readNodes().listNodeIds().contains(PRIMARY));
  }

  @Test
  void retiredSiteReturnsWithOtherPorts() throws IOException {
    var test = new Fixture(Shape.createFlat(2).withThreeCoordinators(), true);
    test.replaceNode(PRIMARY, null);
    test.waitFor(test.getService().retireSite(SITE));
    test.site.nodes().forEach(node -> node.machine.crash());
    List<String> ids = List.of(PRIMARY, REPLICA, SPARE);
    ids.forEach(id -> test.configureNode(id, id, 11));
    SiteNodes nodes = test.configuration.createSiteNodes(test.configuration.sites().getFirst());
    test.waitFor(test.getService().addSite(nodes));
    assertEquals(List.of(REPLICA, SPARE, PRIMARY), test.readNodes().listNodeIds());
    test.startNode(PRIMARY, test.getMachine(PRIMARY));
    test.startNode(SPARE, test.getMachine(SPARE));
    SiteNode primary = test.startNode(REPLICA, test.getMachine(REPLICA));
    assertTrue(primary.getIngestion().getLog().isReplicating(), primary::getNotReadyReason);
    assertEquals(1, primary.getIngestion().getLog().getState().loggedSequence());
  }

  @Test
  void replacementOfASpareCanBeRepeated() {
    var test = new Fixture(FLAT, true);
    test.configureNode("other", "other-host");
    assertEquals(test.replaceNode(SPARE, "other"), test.replaceNode(SPARE, "other"));
    assertRefused("has no node", () -> test.replaceNode("unknown", "other"));
    assertRefused("is not running", () -> test.replaceNode(PRIMARY, "other"));
  }

  @Test
  void copyIsNotDeclaredLostUntilTheSpareHasReportedOrIsRemoved() {
    var test = new Fixture(FLAT, true);
    test.site.nodes().forEach(node -> node.machine.losePower());
    test.cluster.startIfStopped(test.getMachine(REPLICA));
    test.runForSeconds(15);
    test.configureNode("other", "other-host");
    assertRefused("may be behind a spare", () -> test.replaceNode(PRIMARY, "other"));
    test.replaceNode(SPARE, null);
    test.replaceNode(PRIMARY, "other");
    assertEquals(List.of(REPLICA, "other"), test.readNodes().listNodeIds());
  }

  @Test
  void formerSpareWithAnEmptyDiskIsNotReadyWithoutItsAssignment() throws IOException {
    var test = new Fixture(FLAT, true);
    test.getMachine(PRIMARY).crash();
    test.runForSeconds(30);
    test.cluster.getLeader().machine.crash();
    test.getMachine(SPARE).crash();
    test.getMachine(SPARE).getDisk().wipe();
    assertFalse(test.startNode(SPARE, test.getMachine(SPARE)).getNotReadyReason().isEmpty());
  }

  @Test
  void replacedMachineThatBootsDoesNotBecomeASecondPrimary() throws IOException {
    var test = new Fixture(FLAT, false);
    SimulatedNode formerMachine = test.simulation.addNode("former-machine");
    formerMachine.getDisk().restoreSnapshot(test.getMachine(PRIMARY).getDisk().takeSnapshot());
    SiteNode former = test.startNode(PRIMARY, formerMachine);
    for (int count = 0; count < 20; count++) {
      test.client.insertBatch(0, "tea");
      assertNull(former.getIngestion().getLog().getState().committed());
      assertEquals(Map.of("tea", count + 2L), test.client.queryCounts("0.1"));
    }
    formerMachine.crash();
    test.client.insertBatch(0, "tea");
    assertEquals(Map.of("tea", 22L), test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedMachineThatResumesGivesNoOutdatedAnswer(boolean replicaRestarts) throws IOException {
    var test = new Fixture(FLAT, false);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine(PRIMARY).pause();
    if (replicaRestarts) {
      test.getMachine(REPLICA).crash();
      test.startNode(REPLICA, test.getMachine(REPLICA));
    }
    SimulatedNode machine = test.simulation.addNode("new-machine");
    SiteNode successor = test.startNode(PRIMARY, machine);
    // The leader must not learn of the write, only of the new process.
    List<SimulatedNode> copies = List.of(machine, test.getMachine(REPLICA));
    copies.forEach(copy -> test.simulation.getNetwork().cutLink(copy.getHost(), "coordinator-0"));
    assertTrue(successor.getIngestion().getLog().isReplicating());
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    copies.forEach(SimulatedNode::pause);
    test.getMachine(PRIMARY).resume();
    test.runForSeconds(15);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerReplicaDoesNotUndoASupersession(boolean formerReplicaPauses) throws IOException {
    var test = new Fixture(FLAT, true);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    if (formerReplicaPauses) {
      test.getMachine(REPLICA).pause();
    }
    test.replaceNode(REPLICA, null);
    // Without this link, the former replica cannot replace the paused primary.
    test.simulation.getNetwork().cutLink(REPLICA, "coordinator-0");
    test.runForSeconds(10);
    test.getMachine(PRIMARY).pause();
    SimulatedNode machine = test.simulation.addNode("new-machine");
    SiteNode successor = test.startNode(PRIMARY, machine);
    List<SimulatedNode> copies = List.of(machine, test.getMachine(SPARE));
    copies.forEach(copy -> test.simulation.getNetwork().cutLink(copy.getHost(), "coordinator-0"));
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    copies.forEach(SimulatedNode::crash);
    test.simulation.getNetwork().clearFaults();
    test.getMachine(PRIMARY).resume();
    if (formerReplicaPauses) {
      test.getMachine(REPLICA).resume();
    }
    test.runForSeconds(15);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedSpareDoesNotImposeItsEpoch(boolean sparePauses) {
    var test = new Fixture(FLAT, true);
    loseReplacementOfReplica(test, sparePauses);
    test.replaceNode(SPARE, null);
    test.client.insertBatch(0, "rye");
    SiteNodes expected = test.readNodes();
    if (sparePauses) {
      test.getMachine(SPARE).resume();
    }
    test.cluster.startIfStopped(test.getMachine(SPARE));
    test.runForSeconds(30);
    assertEquals(expected, test.readNodes());
    assertEquals(Map.of("tea", 1L, "rye", 1L), test.client.queryCounts("0.1"));

    // The primary then surveys the spare, and the coordinator adds it from the configuration.
    for (String host : List.of("coordinator-0", PRIMARY, REPLICA)) {
      test.getMachine(host).losePower();
      test.cluster.startIfStopped(test.getMachine(host));
    }
    test.runForSeconds(30);
    test.client.insertBatch(0, "rye");
    assertEquals(Map.of("tea", 1L, "rye", 2L), test.client.queryCounts("0.1"));
  }

  @Test
  void replacedSpareDoesNotImposeItsEpoch() throws IOException {
    var test = new Fixture(FLAT, true);
    loseReplacementOfReplica(test, false);
    test.configureNode("other", "other-host");
    test.configureSite(PRIMARY, REPLICA, SPARE, "other");
    test.startNode("other", "other-host");
    test.replaceNode(SPARE, "other");
    test.client.insertBatch(0, "rye");
    test.cluster.startIfStopped(test.getMachine(SPARE));
    test.runForSeconds(30);
    assertEquals(List.of(PRIMARY, REPLICA, "other"), test.readNodes().listNodeIds());
    assertEquals(Map.of("tea", 1L, "rye", 1L), test.client.queryCounts("0.1"));
  }

  @Test
  void spareThatIsReplacedByAStoppedNodeDoesNotImposeItsEpoch() throws IOException {
    var test = new Fixture(FLAT, true);
    loseReplacementOfReplica(test, false);
    test.configureNode("other", "other-host");
    test.configureSite(PRIMARY, REPLICA, SPARE, "other");
    test.replaceNode(SPARE, "other");
    expectReturnOfSpare(test);
  }

  @Test
  void spareThatMovesWithItsDiskToAnotherIdKeepsItsRecords() throws IOException {
    var test = new Fixture(FLAT, true);
    List<SimulatedNode> machines =
        List.of(
            test.getMachine("coordinator-0"), test.getMachine(PRIMARY), test.getMachine(REPLICA));
    var oldDisks = machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    test.client.insertBatch(0, "jam");
    test.runForSeconds(5);
    test.simulation.getNodes().forEach(SimulatedNode::losePower);
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    machines.forEach(test.cluster::startIfStopped);
    test.runForSeconds(30);
    test.configureNode("other", "other-host");
    test.configureSite(PRIMARY, REPLICA, SPARE, "other");
    test.replaceNode(SPARE, "other");
    SimulatedNode newHost = test.simulation.addNode("other-host");
    newHost.getDisk().restoreSnapshot(test.getMachine(SPARE).getDisk().takeSnapshot());
    test.startNode("other", newHost);
    test.runForSeconds(30);
    assertEquals(Map.of("tea", 1L, "jam", 1L), test.client.queryCounts("0.1"));
  }

  @Test
  void lostSpareBesideAnEmptyCopyMovesToARunningHost() throws IOException {
    var test = new Fixture(FLAT, true);
    test.simulation.getNodes().forEach(SimulatedNode::losePower);
    test.getMachine(REPLICA).getDisk().wipe();
    for (String host : List.of("coordinator-0", PRIMARY, REPLICA)) {
      test.cluster.startIfStopped(test.getMachine(host));
    }
    test.runForSeconds(30);
    test.startNode(SPARE, "new-host");
    test.replaceNode(SPARE, SPARE);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
  }

  @Test
  void spareThatIsRemovedBesideASilentSpareDoesNotImposeItsEpoch() throws IOException {
    var test = new Fixture(FLAT, true);
    test.configureNode("other", "other-host");
    test.configureSite(PRIMARY, REPLICA, SPARE, "other");
    test.waitFor(
        test.getService()
            .addSite(test.configuration.createSiteNodes(test.configuration.sites().getFirst())));
    loseReplacementOfReplica(test, false);
    test.replaceNode(SPARE, null);
    expectReturnOfSpare(test);
  }

  @Test
  void primaryWhoseOldConfigurationLacksTheSpareWaitsForIt() throws IOException {
    var test = new Fixture(FLAT, false);
    restoreMachineFromBeforeTheSpare(test, PRIMARY);
    assertFalse(test.site.nodes().getFirst().getIngestion().getLog().isReplicating());
    test.cluster.startIfStopped(test.getMachine("coordinator-0"));
    test.startNode(SPARE, test.getMachine("new-host"));
    test.runForSeconds(30);
    assertEquals(Map.of("tea", 2L), test.client.queryCounts("0.1"));
  }

  @Test
  void coordinatorWhoseOldConfigurationLacksTheSpareDistrustsTheReplacedCopy() throws IOException {
    var test = new Fixture(FLAT, false);
    restoreMachineFromBeforeTheSpare(test, "coordinator-0");
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
    test.cluster.startIfStopped(test.getMachine(PRIMARY));
    test.startNode(SPARE, test.getMachine("new-host"));
    test.runForSeconds(30);
    assertEquals(Map.of("tea", 2L), test.client.queryCounts("0.1"));
  }

  @Test
  void emptyPrimaryDoesNotVouchForAReplacedCopyThatKnowsOfTheSpare() throws IOException {
    var test = new Fixture(FLAT, false);
    restoreMachineFromBeforeTheSpare(test, "coordinator-0");
    test.getMachine(PRIMARY).getDisk().wipe();
    test.cluster.startIfStopped(test.getMachine(PRIMARY));
    test.runForSeconds(30);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryThatReportsFirstDoesNotVouchForTheReplacedCopy(boolean empty) throws IOException {
    var test = new Fixture(FLAT, false);
    SimulatedNode primary = test.getMachine(PRIMARY);
    var oldDisk = primary.getDisk().takeSnapshot();
    restoreMachineWhileTheReplicaIsIsolated(test, "coordinator-0");
    primary.getDisk().restoreSnapshot(oldDisk);
    if (empty) {
      primary.getDisk().wipe();
    }
    List.of(test.getMachine("coordinator-0"), primary).forEach(test.cluster::startIfStopped);
    test.runForSeconds(10);
    test.simulation.getNetwork().clearFaults();
    test.runForSeconds(30);
    expectFailure(
        "W131",
        () -> assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1")));
  }

  @Test
  void moveOfAnEmptyPrimaryDoesNotEndTheWaitForAnUnknownSpare() throws IOException {
    var test = new Fixture(FLAT, false);
    restoreMachineFromBeforeTheSpare(test, "coordinator-0");
    test.startNode(PRIMARY, "third-host");
    var _ =
        test.getService().replaceNode(SITE, PRIMARY, test.configuration.createEndpoint(PRIMARY));
    test.runForSeconds(60);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @Test
  void removalOfAFormerSpareDoesNotEndTheWaitForItsSuccessor() throws IOException {
    var test = new Fixture(FLAT, true);
    List<SimulatedNode> machines =
        List.of(test.getMachine("coordinator-0"), test.getMachine(PRIMARY));
    var oldDisks = machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    test.getMachine(SPARE).losePower();
    test.runForSeconds(10);
    test.replaceNode(SPARE, null);
    test.configureNode("other", "other-host");
    test.configureSite(PRIMARY, REPLICA, "other");
    test.startNode("other", "other-host");
    test.waitFor(
        test.getService()
            .addSite(test.configuration.createSiteNodes(test.configuration.sites().getFirst())));
    test.simulation.getNetwork().isolateHost(REPLICA);
    test.runForSeconds(30);
    test.client.insertBatch(0, "tea");

    test.getMachine("other-host").losePower();
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).losePower();
      machines.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    test.simulation.getNetwork().clearFaults();
    machines.forEach(test.cluster::startIfStopped);
    test.runForSeconds(30);
    var _ = test.getService().replaceNode(SITE, SPARE, null);
    test.runForSeconds(30);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));

    test.startNode("other", test.getMachine("other-host"));
    test.runForSeconds(30);
    Map<String, Long> counts = test.client.queryCounts("0.1");
    expectFailure("L64", () -> assertEquals(Map.of("tea", 2L), counts));
  }

  @Test
  void oldPrimaryWaitsForASpareThatTheReplacedCopyNeverHeardOf() throws IOException {
    var test = new Fixture(FLAT, false);
    test.simulation.getNetwork().isolateHost(REPLICA);
    restoreMachineFromBeforeTheSpare(test, PRIMARY);
    boolean acceptsWrites = test.site.nodes().getFirst().getIngestion().getLog().isReplicating();
    expectFailure("L55", () -> assertFalse(acceptsWrites));
  }

  @Test
  void oldCoordinatorWaitsForASpareThatTheReplacedCopyNeverHeardOf() throws IOException {
    var test = new Fixture(FLAT, false);
    test.simulation.getNetwork().isolateHost(REPLICA);
    restoreMachineFromBeforeTheSpare(test, "coordinator-0");
    expectFailure(
        "W107",
        () -> assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1")));
  }

  /** Afterwards only {@code host} runs, and the replica, which has missed its replacement. */
  private static void restoreMachineFromBeforeTheSpare(Fixture test, String host)
      throws IOException {
    restoreMachineWhileTheReplicaIsIsolated(test, host);
    test.simulation.getNetwork().clearFaults();
    test.cluster.startIfStopped(test.getMachine(host));
    test.runForSeconds(30);
  }

  private static void restoreMachineWhileTheReplicaIsIsolated(Fixture test, String host)
      throws IOException {
    var oldDisk = test.getMachine(host).getDisk().takeSnapshot();
    test.configureNode(SPARE, "new-host");
    test.configureSite(PRIMARY, REPLICA, SPARE);
    test.startNode(SPARE, "new-host");
    SiteNodes nodes = test.configuration.createSiteNodes(test.configuration.sites().getFirst());
    test.waitFor(test.getService().addSite(nodes));
    test.simulation.getNetwork().isolateHost(REPLICA);
    test.runForSeconds(30);
    test.client.insertBatch(0, "tea");
    assertEquals(Map.of("tea", 2L), test.client.queryCounts("0.1"));

    List.of("coordinator-0", PRIMARY, "new-host")
        .forEach(name -> test.getMachine(name).losePower());
    test.getMachine(host).getDisk().restoreSnapshot(oldDisk);
  }

  @Test
  void removedSpareDoesNotImposeTheEpochOfAnEarlierSkip() {
    var test = new Fixture(FLAT, true);
    List<SimulatedNode> machines =
        Stream.of("coordinator-0", PRIMARY, REPLICA).map(test::getMachine).toList();
    var oldDisks = machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    SiteNodes nodes = test.readNodes();
    loseReplacementOfReplica(test, false);
    test.replaceNode(SPARE, null);
    test.cluster.startIfStopped(test.getMachine(SPARE));
    test.waitFor(test.getService().addSite(nodes));
    test.replaceNode(REPLICA, SPARE);

    test.getMachine(SPARE).losePower();
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).losePower();
      machines.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    machines.forEach(test.cluster::startIfStopped);
    test.runForSeconds(30);
    test.replaceNode(SPARE, null);
    assertFalse(test.readNodes().listNodeIds().contains(SPARE));
    expectRestoredRoleOfSpare(test);
  }

  private static void expectReturnOfSpare(Fixture test) throws IOException {
    test.startNode("other", "other-host");
    expectRestoredRoleOfSpare(test);
  }

  private static void expectRestoredRoleOfSpare(Fixture test) {
    test.client.insertBatch(0, "rye");
    test.cluster.startIfStopped(test.getMachine(SPARE));
    test.runForSeconds(30);
    List<String> nodeIds = test.readNodes().listNodeIds();
    expectFailure(
        "C41", () -> assertFalse(nodeIds.contains(SPARE), "the removed spare is a member again"));
  }

  /** Afterwards only the silent spare has the later epoch and the batch that was written in it. */
  private static void loseReplacementOfReplica(Fixture test, boolean sparePauses) {
    List<SimulatedNode> machines =
        List.of(test.getMachine("coordinator-0"), test.getMachine(PRIMARY));
    var oldDisks = machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    test.getMachine(REPLICA).losePower();
    test.runForSeconds(30);
    test.client.insertBatch(0, "jam");
    if (sparePauses) {
      test.getMachine(SPARE).pause();
    } else {
      test.getMachine(SPARE).losePower();
    }
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).losePower();
      machines.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    machines.forEach(test.cluster::startIfStopped);
    test.cluster.startIfStopped(test.getMachine(REPLICA));
    test.runForSeconds(30);
  }

  /** To the leader, the old process looks like a survivor whose peer is down. */
  @Test
  void replacedMachineGivesNoOutdatedAnswerIfTheLeaderHearsNoCurrentCopy() throws IOException {
    var test = new Fixture(FLAT, false);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine(PRIMARY).pause();
    SimulatedNode machine = test.simulation.addNode("new-machine");
    List<SimulatedNode> copies = List.of(machine, test.getMachine(REPLICA));
    copies.forEach(copy -> test.simulation.getNetwork().cutLink(copy.getHost(), "coordinator-0"));
    SiteNode successor = test.startNode(PRIMARY, machine);
    assertTrue(successor.getIngestion().getLog().isReplicating());
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    copies.forEach(SimulatedNode::pause);
    test.getMachine(PRIMARY).resume();
    test.runForSeconds(15);
    expectFailure(
        "W32",
        () ->
            assertThrows(
                BordermineException.class,
                () -> test.client.queryCounts("0.1"),
                "an exact answer counts the expired batch"));
  }

  @Test
  void replacedMachineGivesNoOutdatedAnswerIfOnlyTheFollowersHearACurrentCopy() throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine(PRIMARY).pause();
    SimulatedNode machine = test.simulation.addNode("new-machine");
    List<SimulatedNode> copies = List.of(machine, test.getMachine(REPLICA));
    String leaderHost = test.cluster.getLeader().machine.getHost();
    copies.forEach(copy -> test.simulation.getNetwork().cutLink(copy.getHost(), leaderHost));
    SiteNode successor = test.startNode(PRIMARY, machine);
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    copies.forEach(SimulatedNode::pause);
    test.getMachine(PRIMARY).resume();
    test.runForSeconds(15);
    assertEquals(leaderHost, test.cluster.getLeader().machine.getHost());
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6, 7})
  void replacedMachineBehindTheSameAggregatorGivesNoOutdatedAnswer(int pauseSeconds)
      throws IOException {
    var test = new Fixture(FLAT.withAggregators(2), false);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine(PRIMARY).pause();
    SimulatedNode machine = test.simulation.addNode("new-machine");
    SiteNode successor = test.startNode(PRIMARY, machine);
    List<SimulatedNode> copies = List.of(machine, test.getMachine(REPLICA));
    for (String aggregator : List.of("aggregator-0", "aggregator-1")) {
      copies.forEach(copy -> test.simulation.getNetwork().cutLink(copy.getHost(), aggregator));
    }
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    copies.forEach(SimulatedNode::pause);
    test.simulation.schedule(Duration.ofSeconds(pauseSeconds), test.getMachine(PRIMARY)::resume);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @Test
  void replacedMachineGivesNoOutdatedAnswerBeforeTheFollowersReport() throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    expireBatchUnknownToLeader(test, List.of(), Duration.ZERO);
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  /** The new process cannot name its predecessor. */
  @Test
  void replacedMachineGivesNoOutdatedAnswerIfTheFollowersHearOnlyTheNewProcess()
      throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine(PRIMARY).pause();
    SimulatedNode machine = test.simulation.addNode("new-machine");
    var network = test.simulation.getNetwork();
    String leaderHost = test.cluster.getLeader().machine.getHost();
    List.of(machine.getHost(), REPLICA).forEach(host -> network.cutLink(host, leaderHost));
    listFollowerHosts(test).forEach(follower -> network.cutLink(REPLICA, follower));
    SiteNode successor = test.startNodeWithoutWaiting(PRIMARY, machine);
    test.simulation.waitUntil(successor.getIngestion().getLog()::isReplicating, TIMEOUT);
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    test.runForSeconds(1);
    List.of(machine, test.getMachine(REPLICA)).forEach(SimulatedNode::pause);
    test.getMachine(PRIMARY).resume();
    test.runForSeconds(3);
    assertEquals(leaderHost, test.cluster.getLeader().machine.getHost());
    expectFailure(
        "W32", () -> assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1")));
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 50, 100, 400})
  void followersWithdrawAReplacedMachineBeforeTheNextAnswer(int writeDelayMillis)
      throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    expireBatchUnknownToLeader(test, List.of(), Duration.ofMillis(writeDelayMillis));
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pollOfTheOnlyInformedFollowerWithdrawsAReplacedMachine(int followerIndex)
      throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    expireBatchUnknownToLeader(
        test, List.of(listFollowerHosts(test).get(followerIndex)), Duration.ofMillis(25));
    test.simulation.runFor(Duration.ofMillis(250));
    assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1"));
  }

  /** To the leader, the informed follower looks like one that is down. */
  @Test
  void replacedMachineGivesNoOutdatedAnswerIfTheInformedFollowerPauses() throws IOException {
    var test = new Fixture(FLAT.withThreeCoordinators(), false);
    List<String> followers = listFollowerHosts(test);
    test.simulation
        .getNetwork()
        .cutLink(followers.getLast(), test.cluster.getLeader().machine.getHost());
    expireBatchUnknownToLeader(test, List.of(followers.getFirst()), Duration.ofMillis(25));
    test.getMachine(followers.getLast()).pause();
    expectFailure(
        "W32", () -> assertThrows(BordermineException.class, () -> test.client.queryCounts("0.1")));
  }

  private static List<String> listFollowerHosts(Fixture test) {
    return Stream.of("coordinator-0", "coordinator-1", "coordinator-2")
        .filter(host -> !host.equals(test.cluster.getLeader().machine.getHost()))
        .toList();
  }

  /** Replaces the primary's machine, expires the batch, and resumes the former process. */
  private static void expireBatchUnknownToLeader(
      Fixture test, List<String> uninformedFollowers, Duration writeDelay) throws IOException {
    assertEquals(Map.of("tea", 1L), test.client.queryCounts("0.1"));
    test.getMachine(PRIMARY).pause();
    SimulatedNode machine = test.simulation.addNode("new-machine");
    String leaderHost = test.cluster.getLeader().machine.getHost();
    var network = test.simulation.getNetwork();
    for (String host : List.of(machine.getHost(), REPLICA)) {
      network.cutLink(host, leaderHost);
      uninformedFollowers.forEach(follower -> network.cutLink(host, follower));
    }
    test.runForSeconds(5);
    SiteNode successor = test.startNodeWithoutWaiting(PRIMARY, machine);
    test.simulation.waitUntil(successor.getIngestion().getLog()::isReplicating, TIMEOUT);
    test.simulation.runFor(writeDelay);
    test.simulation.waitFor(successor.getIngestion().expireBatch(test.firstBatchId), TIMEOUT);
    test.getMachine(REPLICA).pause();
    test.getMachine(PRIMARY).resume();
  }

  private static void assertRefused(String expectedMessagePart, Runnable command) {
    String message = assertThrows(CompletionException.class, command::run).toString();
    assertTrue(message.contains(expectedMessagePart), message);
  }

  /** One site with one batch. Only the nodes that the test starts get the new configuration. */
  private static final class Fixture {
    final SimulatedCluster cluster;
    final Simulation simulation;
    final RecordingClient client;
    final SimulatedCluster.Site site;
    final String firstBatchId;
    ClusterConfiguration configuration;

    Fixture(Shape shape, boolean spares) {
      cluster = new SimulatedCluster(1, shape, spares);
      simulation = cluster.simulation;
      client = new RecordingClient(cluster);
      site = cluster.sites.getFirst();
      configuration = site.cluster().get();
      firstBatchId = client.insertBatch(0, "tea");
      runForSeconds(5);
    }

    void runForSeconds(int seconds) {
      simulation.runFor(Duration.ofSeconds(seconds));
    }

    SimulatedNode getMachine(String host) {
      return simulation.getNodes().stream()
          .filter(machine -> machine.getHost().equals(host))
          .findFirst()
          .orElseThrow();
    }

    void configureNode(String id, String host) {
      configureNode(id, host, 1);
    }

    void configureNode(String id, String host, int port) {
      List<ProcessConfiguration> processes = new ArrayList<>(configuration.processes());
      processes.removeIf(process -> process.id().equals(id));
      URI url = URI.create("https://" + host + ":" + port);
      processes.add(new ProcessConfiguration(id, Role.SITE, url, port + 1, null, id, id + ".pid"));
      configuration = configuration.withTopology(processes, configuration.sites());
    }

    void configureSite(String... ids) {
      configuration =
          configuration.withTopology(
              configuration.processes(),
              List.of(SiteConfiguration.fromProcessIds(SITE, List.of(ids), null)));
    }

    SiteNode startNode(String id, String host) throws IOException {
      configureNode(id, host);
      return startNode(id, simulation.addNode(host));
    }

    SiteNode startNode(String id, SimulatedNode machine) throws IOException {
      SiteNode node = startNodeWithoutWaiting(id, machine);
      runForSeconds(10);
      return node;
    }

    SiteNode startNodeWithoutWaiting(String id, SimulatedNode machine) throws IOException {
      var platform = new SimulatedPlatform(machine, machine.start(), null);
      var context =
          new NodeContext(configuration, id, platform, FLAT.tuning(), new SimpleMeterRegistry());
      return SiteServices.start(context).nodes().getFirst();
    }

    /** Returns the membership version after the command. */
    long replaceNode(String id, @Nullable String replacementId) {
      NodeEndpoint replacement =
          replacementId == null ? null : configuration.createEndpoint(replacementId);
      return waitFor(getService().replaceNode(SITE, id, replacement)).version();
    }

    SiteNodes readNodes() {
      return SiteNodes.fromRecord(waitFor(getService().readMembership()).sites().getFirst());
    }

    MembershipService getService() {
      return cluster.getLeader().getMembership();
    }

    MembershipService.Snapshot waitFor(CompletableFuture<MembershipService.Snapshot> command) {
      MembershipService.Snapshot snapshot = simulation.waitFor(command, TIMEOUT);
      runForSeconds(10);
      return snapshot;
    }
  }
}
