package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.protocol.Uplink;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Both copies of a site lose acknowledged writes that no answer has included. If any node knows of
 * them, the site must not assign their sequences again before {@code restore-site}.
 */
@SuppressWarnings("NullAway.Init")
class LostHistoryTest extends SimulatedClusterTest {
  private Site site;
  private List<SimulatedDisk.Snapshot> oldDisks;
  private boolean hasKnownWrongAnswer;

  private void startAndTakeSnapshots(SimulatedCluster.Shape shape) {
    startCluster(shape);
    site = cluster.sites.getFirst();
    client.insertBatch(0, "milk");
    client.queryCounts("0.1");
    oldDisks = site.nodes().stream().map(node -> node.machine.getDisk().takeSnapshot()).toList();
  }

  private void insertTea() {
    client.insertBatch(0, "tea");
    client.insertBatch(0, "tea");
  }

  private void restoreOldDisks(Consumer<SimulatedNode> stop) {
    client.history.recordRestore(site, 1, 1);
    for (int index = 0; index < oldDisks.size(); index++) {
      SimulatedNode machine = site.nodes().get(index).machine;
      stop.accept(machine);
      machine.getDisk().restoreSnapshot(oldDisks.get(index));
    }
  }

  private void restoreSiteAndInsertCoffee() {
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.coordinators.forEach(coordinator -> cluster.startIfStopped(coordinator.machine));
    assertFalse(
        cluster.simulation.runUntil(
            site.primary().getIngestion().getLog()::isReplicating, SimulatedCluster.TIMEOUT));
    assertTrue(site.primary().toString().contains("restore-site"), site.primary()::toString);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().restoreSite(site.id()), SimulatedCluster.TIMEOUT);
    client.history.recordRestoreAcceptance();
    cluster.waitUntilHealthy();
    client.insertBatch(0, "coffee");
    client.insertBatch(0, "coffee");
    assertEquals(Map.of("milk", 1L, "coffee", 2L), client.queryCounts("0.1"));
  }

  private void assertStoppedUntilRestore() {
    restoreSiteAndInsertCoffee();
    site.nodes().forEach(node -> node.machine.crash());
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.waitUntilHealthy();
    client.insertBatch(0, "coffee");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countedWritesStopTheSite(boolean leaderRestarts) {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1));
    insertTea();
    runSeconds(15);
    restoreOldDisks(SimulatedNode::losePower);
    if (leaderRestarts) {
      cluster.getLeader().machine.crash();
    }
    assertStoppedUntilRestore();
  }

  @Test
  void writesThatOnlyAFollowerHasHeardOfStopTheSite() {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1).withThreeCoordinators());
    SimulatedNode leader = cluster.getLeader().machine;
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE) && message.target().equals(leader.getHost()));
    insertTea();
    runSeconds(2);
    restoreOldDisks(SimulatedNode::losePower);
    leader.crash();
    cluster.simulation.getNetwork().setDropFilter(_ -> false);
    runSeconds(15);
    assertStoppedUntilRestore();
  }

  @Test
  void writesThatOnlyAFollowerHasHeardOfStopASiteThatReturnsAtOnce() {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1).withThreeCoordinators());
    String leaderHost = cluster.getLeader().machine.getHost();
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE) && message.target().equals(leaderHost));
    insertTea();
    runSeconds(2);
    restoreOldDisks(SimulatedNode::losePower);
    cluster.simulation.getNetwork().setDropFilter(_ -> false);
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(10);
    assertStoppedUntilRestore();
  }

  /** Only the first leader knows of the writes, and it is cut off while the site returns. */
  private void reuseSequencesAndElectFormerLeader(int batchCount, Runnable beforeElection) {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1).withThreeCoordinators());
    String formerHost = cluster.getLeader().machine.getHost();
    List<String> otherHosts =
        cluster.coordinators.stream()
            .map(node -> node.machine.getHost())
            .filter(host -> !host.equals(formerHost))
            .toList();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    Predicate<SimulatedNetwork.Message> isReplyLog =
        message -> message.service().equals("coordinator-replies");
    network.setDropFilter(
        isReplyLog.or(message ->
            message.service().equals(Uplink.SERVICE) && otherHosts.contains(message.target())));
    insertTea();
    runSeconds(2);
    network.isolateHost(formerHost);
    restoreOldDisks(SimulatedNode::losePower);
    network.setDropFilter(isReplyLog);
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(30);
    client.history.recordRestoreAcceptance();
    for (int index = 0; index < batchCount; index++) {
      client.insertBatch(0, "coffee");
    }
    beforeElection.run();

    network.clearFaults();
    network.setDropFilter(isReplyLog);
    for (int attempt = 0;
        attempt < 20 && !cluster.getLeader().machine.getHost().equals(formerHost);
        attempt++) {
      runSeconds(1);
      requireNonNull(cluster.raft).startElection(formerHost);
      runSeconds(1);
    }
    runSeconds(5);
    assertEquals(formerHost, cluster.getLeader().machine.getHost());
  }

  @Override
  @AfterEach
  void checkHistory() {
    if (!hasKnownWrongAnswer) {
      super.checkHistory();
    }
  }

  private void restartSite() {
    site.nodes().forEach(node -> node.machine.crash());
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(15);
  }

  private void expectAnswerFromLostHistory() {
    var answers = client.runQuery("0.1", AllowLag.UNREACHABLE).answers;
    hasKnownWrongAnswer = true;
    expectFailure("W598", () -> assertEquals(List.of(), answers));
  }

  @Test
  void formerLeaderAnswersNothingIfTheSiteIsOffAtItsReturn() {
    reuseSequencesAndElectFormerLeader(2, () -> site.nodes().forEach(node -> node.machine.crash()));
    expectAnswerFromLostHistory();
  }

  @Test
  void formerLeaderAnswersNothingIfTheSiteRestartsWithAShorterLog() {
    reuseSequencesAndElectFormerLeader(1, () -> {});
    restartSite();
    expectAnswerFromLostHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerLeaderAnswersNothingFromAHistoryThatItsSuccessorHasReplaced(boolean siteRestarts) {
    reuseSequencesAndElectFormerLeader(2, () -> {});
    assertTrue(site.primary().toString().contains("restore-site"), site::toString);
    if (siteRestarts) {
      restartSite();
    }
    assertEquals(List.of(), client.runQuery("0.1", AllowLag.UNREACHABLE).answers);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().restoreSite(site.id()), SimulatedCluster.TIMEOUT);
    cluster.waitUntilHealthy();
    assertEquals(Map.of("milk", 1L, "coffee", 2L), client.queryCounts("0.1"));
  }

  @Test
  void writesThatOnlyAnAggregatorHasHeardOfStopTheSite() {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1).withAggregators(2));
    cluster.getLeader().machine.crash();
    insertTea();
    runSeconds(2);
    restoreOldDisks(SimulatedNode::losePower);
    runSeconds(15);
    assertStoppedUntilRestore();
  }

  /** Leaves the aggregators with a commit of epoch 3, and the coordinator with an empty disk. */
  private void raiseEpochAndWipeCoordinator(Runnable writeBatches) {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1).withAggregators(2));
    SimulatedCluster.Coordinator leader = cluster.getLeader();
    for (int epoch = 0; epoch < 3; epoch++) {
      cluster.simulation.waitFor(
          leader.getMembership().restoreSite(site.id()), SimulatedCluster.TIMEOUT);
      runSeconds(10);
    }
    writeBatches.run();
    runSeconds(2);
    leader.machine.losePower();
    leader.machine.getDisk().wipe();
    restoreOldDisks(SimulatedNode::losePower);
  }

  @Test
  void oneRestoreAbandonsAHigherEpochThatOnlyAnAggregatorKnows() {
    raiseEpochAndWipeCoordinator(this::insertTea);
    assertStoppedUntilRestore();
  }

  @Test
  void aggregatorThatReturnsAfterARestoreDoesNotStopTheSite() {
    raiseEpochAndWipeCoordinator(() -> {
      insertTea();
      insertTea();
    });
    List<SimulatedNode> aggregators =
        cluster.simulation.getNodes().stream()
            .filter(machine -> machine.getHost().startsWith("aggregator"))
            .toList();
    aggregators.getFirst().pause();
    aggregators.getLast().crash();
    cluster.startIfStopped(aggregators.getLast());
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.startIfStopped(cluster.coordinators.getFirst().machine);
    runSeconds(30);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().restoreSite(site.id()), SimulatedCluster.TIMEOUT);
    client.history.recordRestoreAcceptance();
    runSeconds(10);
    client.insertBatch(0, "coffee");
    aggregators.getFirst().resume();
    runSeconds(30);
    site.nodes().forEach(node -> node.machine.crash());
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(30);
    assertTrue(site.primary().getLog().isReplicating(), site::toString);
  }

  @Test
  void higherEpochAtAnAggregatorHidesNoLaterWrites() {
    raiseEpochAndWipeCoordinator(() -> {});
    new FaultInjector(cluster).healAll();
    cluster.waitUntilHealthy();
    cluster.getLeader().machine.crash();
    insertTea();
    runSeconds(2);
    restoreOldDisks(SimulatedNode::losePower);
    runSeconds(15);
    assertStoppedUntilRestore();
  }

  @Test
  void writesThatOnlyHeartbeatsNamedOutlastARollingRestartOfTheCoordinators() {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1).withThreeCoordinators());
    // An idle leader has no long poll, and no request reaches the site, so no tier counts the
    // writes.
    runSeconds(400);
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE) && message.target().startsWith(site.id()));
    insertTea();
    runSeconds(3);
    restoreOldDisks(SimulatedNode::losePower);
    cluster.simulation.getNetwork().setDropFilter(_ -> false);
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators) {
      runSeconds(15);
      coordinator.machine.crash();
      cluster.startIfStopped(coordinator.machine);
    }
    runSeconds(15);
    assertStoppedUntilRestore();
  }

  @Test
  void oldCoordinatorDiskAnswersNothingFromTheHistoryBeforeARestore() {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1));
    insertTea();
    runSeconds(15);
    SimulatedNode coordinator = cluster.getLeader().machine;
    SimulatedDisk.Snapshot oldDisk = coordinator.getDisk().takeSnapshot();
    restoreOldDisks(SimulatedNode::losePower);
    restoreSiteAndInsertCoffee();

    coordinator.losePower();
    SimulatedDisk.Snapshot currentDisk = coordinator.getDisk().takeSnapshot();
    coordinator.getDisk().restoreSnapshot(oldDisk);
    // The site answers a probe before the tiers are restored.
    coordinator.setMaxWorkerDelay(Duration.ofSeconds(10));
    cluster.startIfStopped(coordinator);
    runSeconds(90);
    coordinator.setMaxWorkerDelay(Duration.ZERO);
    assertEquals(List.of(), client.runQuery("0.1", AllowLag.UNREACHABLE).answers);

    coordinator.losePower();
    coordinator.getDisk().restoreSnapshot(currentDisk);
    site.nodes().forEach(node -> node.machine.crash());
  }

  @Test
  void writesWithoutACoordinatorStopTheSiteIfItsMachinesHaveNotRebooted() {
    startAndTakeSnapshots(SimulatedCluster.Shape.createFlat(1));
    cluster.getLeader().machine.crash();
    insertTea();
    restoreOldDisks(SimulatedNode::crash);
    assertStoppedUntilRestore();
  }
}
