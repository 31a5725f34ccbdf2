package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The faults of one site after which a spare takes over, and those after which it must not. */
class CopyFailoverTest extends SpareSiteTest {

  @BeforeEach
  void insertFirstBatch() {
    client.insertBatch(0, "tea");
    runSeconds(3);
  }

  @Test
  void writesResumeWithinFiveSecondsOfACopysDeath() {
    for (int round = 0; round < 24; round++) {
      SimulatedNode victim = site.getCopies().get(round % 2).machine;
      List.<Runnable>of(victim::crash, victim::losePower, victim::pause).get(round % 3).run();
      waitUntilHealthy(
          5, () -> site.getCopies().stream().noneMatch(copy -> copy.machine == victim));
      client.insertBatch(0, "tea");
      victim.resume();
      cluster.startIfStopped(victim);
      simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(8000, 10_000)));
    }
    assertEquals(Map.of("tea", 25L), client.queryCounts("0.1"));
    client.checkHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void spareReplacesACopyWhoseDiskFailsWrites(int copyIndex) {
    site.nodes().get(copyIndex).machine.getDisk().setFull(true);
    var _ = client.sendWrite(site, client.createBatch(site, List.of()), true);
    waitForSpareAsCopy(5);
    assertEquals(List.of(site.nodes().get(1 - copyIndex), spare), site.getCopies());
    assertSecondBatchCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void spareReplacesACopyWhenTheLinkBetweenTheCopiesFails(int senderIndex) {
    cutLink(site.nodes().get(senderIndex), site.nodes().get(1 - senderIndex));
    waitForSpareAsCopy(5);
    List<Copy> copies = site.getCopies();
    // The pair drops the replaced copy at most once.
    long maxEpoch = site.getEpoch().getNumber() + 1;
    assertFalse(
        simulation.runUntil(
            () ->
                !site.getCopies().equals(copies)
                    || !site.isHealthy()
                    || site.getEpoch().getNumber() > maxEpoch,
            Duration.ofSeconds(60)),
        site::toString);
    assertSecondBatchCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void copyThatReachesOnlyTheCoordinatorIsTheOneReplaced(int copyIndex) {
    site.nodes().forEach(node -> cutLink(site.nodes().get(copyIndex), node));
    waitForSpareAsCopy(5);
    assertEquals(List.of(site.nodes().get(1 - copyIndex), spare), site.getCopies());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void survivorWithAFullDiskAnswersAndWritesOnceItHasSpace(int survivorIndex) {
    Copy survivor = site.nodes().get(survivorIndex);
    Copy lost = site.nodes().get(1 - survivorIndex);
    spare.machine.crash();
    runSeconds(15);
    survivor.machine.getDisk().setFull(true);
    var _ = client.sendWrite(site, client.createBatch(site, List.of()), true);
    runSeconds(1);
    lost.machine.crash();
    cluster.startIfStopped(spare.machine);
    runSeconds(30);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
    assertTrue(survivor.toString().contains("replace-node " + site.id() + " " + lost.id));
    survivor.machine.getDisk().setFull(false);
    replaceNode(lost);
    waitForSpareAsCopy(5);
    assertEquals(List.of(survivor, spare), site.getCopies());
    assertSecondBatchCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullCopiesAnswerAndWriteOnceOneHasSpace(boolean primaryDies) {
    List.of(first, second).forEach(copy -> copy.machine.getDisk().setFull(true));
    if (primaryDies) {
      first.machine.crash();
    } else {
      var _ = client.sendWrite(site, client.createBatch(site, List.of()), true);
    }
    runSeconds(30);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
    second.machine.getDisk().setFull(false);
    assertSecondBatchCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manualReplacementWithAFullSurvivorKeepsExactAnswers(boolean primaryDies) {
    List.of(first, second).forEach(copy -> copy.machine.getDisk().setFull(true));
    if (primaryDies) {
      first.machine.crash();
    }
    runSeconds(30);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
    var _ =
        cluster.getLeader().getMembership().replaceNode(site.id(), first.machine.getHost(), null);
    runSeconds(30);
    AnswerStream query =
        client.sendQuery(
            cluster.getLeader().getEngine(), Threshold.parseSupport("0.1"), AllowLag.NONE, TIMEOUT);
    simulation.waitUntil(query::hasEnded, TIMEOUT.multipliedBy(2));

    second.machine.getDisk().setFull(false);
    runSeconds(30);
    assertSecondBatchCounts();
    assertEquals(Map.of("tea", 1L), query.getCounts());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fullSurvivorAnswersAfterTheReplacedCopyHasStopped(int survivorIndex) {
    // A spare with free space would replace the survivor instead.
    List<Copy> fullNodes = List.of(site.nodes().get(survivorIndex), spare);
    Copy replaced = site.nodes().get(1 - survivorIndex);
    fullNodes.forEach(node -> node.machine.getDisk().setFull(true));
    startReplacement(replaced);
    replaced.machine.crash();
    runSeconds(30);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));

    fullNodes.forEach(node -> node.machine.getDisk().setFull(false));
    runSeconds(30);
    assertSecondBatchCounts();
    client.checkHistory();
  }

  @Test
  void replacedCopyThatHearsNobodyButTheCoordinatorAnswersNoProbe() {
    site.nodes().forEach(node -> cutLink(node, first));
    waitForSpareAsCopy(5);
    client.insertBatch(0, "tea");
    List.of(second, spare).forEach(node -> node.machine.pause());
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
  }

  @Test
  void fullCopiesAnswerAfterTheCoordinatorRestartsDuringAReplacement() {
    List.of(first, second).forEach(copy -> copy.machine.getDisk().setFull(true));
    startReplacement(first);
    restartMachine(cluster.getLeader().machine);
    runSeconds(30);
    AnswerStream query =
        client.sendQuery(
            cluster.getLeader().getEngine(), Threshold.parseSupport("0.1"), AllowLag.NONE, TIMEOUT);
    simulation.waitUntil(query::hasEnded, TIMEOUT.multipliedBy(2));

    second.machine.getDisk().setFull(false);
    runSeconds(30);
    assertSecondBatchCounts();
    assertEquals(Map.of("tea", 1L), query.getCounts());
  }

  @Test
  void fullCopiesAnswerAfterALostSpareIsReplaced() {
    spare.machine.crash();
    List.of(first, second).forEach(copy -> copy.machine.getDisk().setFull(true));
    runSeconds(30);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
    NodeEndpoint replacement =
        site.toSiteNodes().primary().toBuilder().setId("new-spare").setHost("new-spare").build();
    simulation.waitFor(
        cluster
            .getLeader()
            .getMembership()
            .replaceNode(site.id(), spare.machine.getHost(), replacement),
        TIMEOUT);
    runSeconds(30);
    AnswerStream query =
        client.sendQuery(
            cluster.getLeader().getEngine(), Threshold.parseSupport("0.1"), AllowLag.NONE, TIMEOUT);
    simulation.waitUntil(query::hasEnded, TIMEOUT.multipliedBy(2));

    List.of(first, second).forEach(copy -> copy.machine.getDisk().setFull(false));
    runSeconds(30);
    assertSecondBatchCounts();
    assertEquals(Map.of("tea", 1L), query.getCounts());
  }

  @Test
  void spareRepairsTheSurvivorBeforeItTakesOver() {
    second
        .machine
        .getDisk()
        .corruptFile("000000000001.log", (int) second.getIngestion().getLog().getDiskBytes() - 1);
    first.machine.crash();
    simulation.waitUntil(() -> site.getCopies().contains(spare) && site.isHealthy(), TIMEOUT);
    assertSecondBatchCounts();
  }

  @Test
  void nothingIsReplacedWhileNoTwoNodesReachEachOther() {
    site.nodes().forEach(sender -> site.nodes().forEach(receiver -> cutLink(sender, receiver)));
    long epoch = site.getEpoch().getNumber();
    runSeconds(120);
    assertEquals(epoch, site.getEpoch().getNumber());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorReplacesAMachineThatDoesNotReturnFromAPowerCut(boolean coordinatorRestarts) {
    site.nodes().forEach(node -> node.machine.losePower());
    if (coordinatorRestarts) {
      restartMachine(cluster.getLeader().machine);
    }
    List.of(second, spare).forEach(node -> restartMachine(node.machine));
    runSeconds(60);
    assertFalse(second.isVoter());
    assertTrue(second.toString().contains("replace-node"), second::toString);
    replaceNode(first);
    waitForSpareAsCopy(5);
    assertSecondBatchCounts();
  }

  @Test
  void spareMakesUpForTheOldDiskOfTheSurvivorOfAPowerCut() {
    SimulatedDisk.Snapshot old = second.machine.getDisk().takeSnapshot();
    cluster.getLeader().machine.crash();
    client.insertBatch(0, "tea");
    runSeconds(1);
    site.nodes().forEach(node -> node.machine.losePower());
    second.machine.getDisk().restoreSnapshot(old);
    List.of(cluster.getLeader().machine, second.machine, spare.machine)
        .forEach(this::restartMachine);
    runSeconds(60);
    replaceNode(first);
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }

  @Test
  void restoredSiteNeverAcceptsAWriteBeforeTheLossIsAccepted() {
    SimulatedDisk.Snapshot backup = first.machine.getDisk().takeSnapshot();
    assertSecondBatchCounts();
    site.nodes().forEach(node -> node.machine.crash());
    first.machine.getDisk().restoreSnapshot(backup);
    // The copies would fetch the spare's longer log.
    List.of(second, spare).forEach(node -> node.machine.getDisk().wipe());
    site.nodes().forEach(node -> restartMachine(node.machine));
    assertFalse(simulation.runUntil(first.getIngestion().getLog()::isReplicating, TIMEOUT));
    simulation.waitUntil(() -> first.toString().contains("restore-site"), TIMEOUT);
    simulation.waitFor(cluster.getLeader().getMembership().restoreSite(site.id()), TIMEOUT);
    waitUntilHealthy(5, () -> true);
    assertSecondBatchCounts();
  }

  private void assertSecondBatchCounts() {
    client.insertBatch(0, "tea");
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }

  private void replaceNode(Copy copy) {
    simulation.waitFor(
        cluster.getLeader().getMembership().replaceNode(site.id(), copy.machine.getHost(), null),
        TIMEOUT);
  }

  private void startReplacement(Copy copy) {
    var _ =
        cluster.getLeader().getMembership().replaceNode(site.id(), copy.machine.getHost(), null);
    runSeconds(30);
    assertTrue(site.isHealthy());
  }

  private void restartMachine(SimulatedNode machine) {
    machine.crash();
    cluster.startIfStopped(machine);
  }

  private void cutLink(Copy sender, Copy receiver) {
    simulation.getNetwork().cutLink(sender.machine.getHost(), receiver.machine.getHost());
  }

  private void waitForSpareAsCopy(int timeoutSeconds) {
    waitUntilHealthy(timeoutSeconds, () -> site.getCopies().contains(spare));
  }

  private void waitUntilHealthy(int timeoutSeconds, BooleanSupplier condition) {
    assertTrue(
        simulation.runUntil(
            () -> condition.getAsBoolean() && site.isHealthy(), Duration.ofSeconds(timeoutSeconds)),
        site::toString);
  }
}
