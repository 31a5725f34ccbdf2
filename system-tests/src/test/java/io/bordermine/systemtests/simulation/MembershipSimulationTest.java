package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.wire.SitePair;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.server.ErrorResponses;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Membership changes in a cluster whose sites have spares. */
class MembershipSimulationTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final SimulatedCluster cluster = new SimulatedCluster(1, Shape.createFlat(2), true);
  private final Simulation simulation = cluster.simulation;
  private final RecordingClient client = new RecordingClient(cluster);
  private final Site site = cluster.sites.getFirst();
  private final Copy firstPrimary = site.nodes().get(0);
  private final Copy firstReplica = site.nodes().get(1);
  private final Copy spare = site.nodes().get(2);

  private MembershipService.Snapshot callService(
      Function<MembershipService, CompletableFuture<MembershipService.Snapshot>> call) {
    return simulation.waitFor(call.apply(cluster.getLeader().getMembership()), TIMEOUT);
  }

  private ErrorCode getErrorCode(
      Function<MembershipService, CompletableFuture<MembershipService.Snapshot>> call) {
    return ErrorResponses.toPublicError(
            assertThrows(CompletionException.class, () -> callService(call)))
        .getCode();
  }

  private void waitForCopies(Copy first, Copy second, Duration timeout) {
    assertTrue(
        simulation.runUntil(
            () -> site.getCopies().containsAll(List.of(first, second)) && site.isHealthy(),
            timeout),
        site::toString);
  }

  private void waitUntilHealthy() {
    assertTrue(simulation.runUntil(site::isHealthy, MINUTE), site::toString);
  }

  private boolean hasAllPayloads(Copy copy) {
    var index = copy.getLog().getIndex();
    return index.getTail().sequence() > 0
        && index.isComplete()
        && index.getMissingPayloads().isEmpty();
  }

  private void restartWithEmptyDisk(SimulatedNode machine) {
    machine.crash();
    machine.getDisk().wipe();
    cluster.startIfStopped(machine);
  }

  /** Flips a bit of the last payload in the first segment, unnoticed by the running node. */
  private void corruptLastBatch(Copy copy) {
    SimulatedDisk disk = copy.machine.getDisk();
    String segment = "000000000001.log";
    disk.corruptFile(segment, requireNonNull(disk.takeSnapshot().files().get(segment)).length - 1);
  }

  /** Replaces the first primary by a spare to which the survivor cannot send its log. */
  private void assignEmptySpare() {
    keepSpareEmpty();
    client.insertBatch(0, "tea");
    var _ = cluster.getLeader().getMembership().replaceNode(site.id(), firstPrimary.id, null);
    simulation.waitUntil(() -> site.getCopies().contains(spare), MINUTE);
    simulation.runFor(Duration.ofSeconds(1));
    assertEquals(0, spare.getLog().getState().loggedSequence());
  }

  /** The spare still votes. If it followed the log, it would repair a corrupt batch. */
  private void keepSpareEmpty() {
    simulation
        .getNetwork()
        .setDropFilter(message ->
            message.target().equals(spare.id)
                && message.service().matches("(follow|replication)/.*"));
  }

  private void replaceNode(Copy copy) {
    callService(service -> service.replaceNode(site.id(), copy.machine.getHost(), null));
  }

  private void restartWithOldDisk(SimulatedNode machine, SimulatedDisk.Snapshot snapshot) {
    machine.crash();
    machine.getDisk().restoreSnapshot(snapshot);
    cluster.startIfStopped(machine);
  }

  @Test
  void replacedNodeRepairsBatchThatIsCorruptedBeforeTheSpareCopiesIt() {
    assignEmptySpare();
    corruptLastBatch(firstReplica);
    simulation.getNetwork().clearFaults();
    waitForCopies(firstReplica, spare, MINUTE);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void deadCopyRepairsUndetectedCorruptionOfTheSurvivorWhenItReturns() {
    keepSpareEmpty();
    client.insertBatch(0, "tea");
    simulation.runFor(Duration.ofSeconds(5));
    corruptLastBatch(firstReplica);
    firstPrimary.machine.crash();
    simulation.runFor(MINUTE);
    simulation.getNetwork().clearFaults();
    simulation.runFor(MINUTE);
    assertFalse(site.isHealthy(), site::toString);
    assertFalse(hasAllPayloads(firstReplica) || hasAllPayloads(spare), site::toString);
    cluster.startIfStopped(firstPrimary.machine);
    simulation.waitUntil(
        () -> site.isHealthy() && site.nodes().stream().allMatch(this::hasAllPayloads), MINUTE);
    restartWithEmptyDisk(firstPrimary.machine);
    waitForCopies(firstReplica, spare, MINUTE);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void siteResumesOnceTheBatchThatBothCopiesLostIsExpired() {
    keepSpareEmpty();
    client.insertBatch(0, "jam");
    String batchId = client.insertBatch(0, "tea");
    simulation.runFor(Duration.ofSeconds(5));
    corruptLastBatch(firstReplica);
    firstPrimary.machine.crash();
    simulation.runFor(MINUTE);
    simulation.getNetwork().clearFaults();
    restartWithEmptyDisk(firstPrimary.machine);
    simulation.runFor(MINUTE);
    client.expireBatch(0, batchId);
    waitUntilHealthy();
    assertEquals(Map.of("jam", 1L), client.queryCounts("0.1"));
  }

  @Test
  void replacedNodeKeepsTheOnlyOtherCopy() {
    assignEmptySpare();
    simulation.getNetwork().cutLink(firstReplica.id, firstPrimary.id);
    simulation.runFor(Duration.ofSeconds(20));
    restartWithEmptyDisk(firstReplica.machine);
    simulation.getNetwork().clearFaults();
    waitUntilHealthy();
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void replacedNodeTakesOverIfTheSurvivorLosesItsDiskDuringASecondReplacement() {
    assignEmptySpare();
    var _ = cluster.getLeader().getMembership().replaceNode(site.id(), spare.id, null);
    simulation.runFor(Duration.ofSeconds(1));
    restartWithEmptyDisk(firstReplica.machine);
    simulation.getNetwork().clearFaults();
    waitUntilHealthy();
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void replacedCopyDoesNotPairWithEmptyDiskWhileTheOtherCopyIsSilent() {
    client.insertBatch(0, "tea");
    simulation.getNetwork().isolateHost(firstPrimary.machine.getHost());
    waitForCopies(firstReplica, spare, MINUTE);
    client.insertBatch(0, "tea");
    spare.machine.crash();
    restartWithEmptyDisk(cluster.getLeader().machine);
    restartWithEmptyDisk(firstReplica.machine);
    simulation.getNetwork().clearFaults();
    simulation.runFor(MINUTE);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    assertFalse(firstPrimary.getIngestion().getLog().isReplicating());
    cluster.startIfStopped(spare.machine);
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }

  @Test
  void deadCopyIsReplacedWhileTheCoordinatorRestarts() {
    client.insertBatch(0, "tea");
    firstPrimary.machine.crash();
    restartWithEmptyDisk(cluster.getLeader().machine);
    waitForCopies(firstReplica, spare, Duration.ofSeconds(20));
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void coordinatorWithOldDiskOmitsNoAddedOrReturnedSite() {
    client.insertBatch(0, "tea");
    callService(service -> service.retireSite(site.id()));
    SimulatedNode coordinator = cluster.getLeader().machine;
    SimulatedDisk.Snapshot snapshot = coordinator.getDisk().takeSnapshot();
    Site added = cluster.createSite();
    added.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    callService(service -> service.addSite(site.toSiteNodes()));
    callService(service -> service.addSite(added.toSiteNodes()));
    cluster.waitUntilHealthy();
    client.insertBatch(2, "jam");
    restartWithOldDisk(coordinator, snapshot);
    simulation.runFor(Duration.ofSeconds(30));
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    callService(service -> service.addSite(site.toSiteNodes()));
    callService(service -> service.confirmState(Set.of()));
    assertEquals(Map.of("tea", 1L, "jam", 1L), client.queryCounts("0.1"));
  }

  @Test
  void spareReplacesPausedPrimaryWhichIsFencedAndBecomesTheNextSpare() {
    client.insertBatch(0, "tea");
    firstPrimary.machine.pause();
    CompletableFuture<Void> fencedWrite =
        client.sendWrite(site, client.createBatch(site, List.of(List.of("jam"))), true);
    waitForCopies(firstReplica, spare, Duration.ofSeconds(20));
    assertEquals(List.of(firstReplica, spare), site.getCopies());
    client.insertBatch(0, "tea");

    firstPrimary.machine.resume();
    assertThrows(CompletionException.class, () -> simulation.waitFor(fencedWrite, TIMEOUT));
    simulation.waitUntil(firstPrimary.getLog()::isSpare, Duration.ofSeconds(10));
    firstReplica.machine.losePower();
    waitForCopies(spare, firstPrimary, Duration.ofSeconds(20));
    assertEquals(List.of(spare, firstPrimary), site.getCopies());
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
    client.checkHistory();
  }

  @Test
  void copyWithoutASecondVoterCountsButProvesNoFreshness() {
    client.insertBatch(0, "60x tea / 30x oat / 6x fig nut / 4x yam");
    client.insertBatch(1, "60x tea / 30x oat / 6x fig nut / 4x yam");
    client.queryCounts("50%");
    List.of(firstPrimary, spare).forEach(copy -> copy.machine.losePower());
    simulation.runFor(Duration.ofSeconds(15));
    var stream = client.runQuery("1%", AllowLag.UNREACHABLE);
    assertEquals(12, stream.getCounts().get("fig nut"));
    assertEquals(List.of(site.id()), stream.getExactAnswer().unreachableSites());
    assertThrows(BordermineException.class, () -> client.queryCounts("1%"));
  }

  @Test
  void copyThatOnlyLostItsUplinkIsNotReplaced() {
    simulation.getNetwork().cutLink(firstPrimary.machine.getHost(), "coordinator-0");
    simulation.runFor(MINUTE);
    assertEquals(1, callService(MembershipService::readMembership).version());
  }

  @Test
  void copyIsNotReplacedWhileItsPeerMayHaveAnOldDisk() {
    keepSpareEmpty();
    client.insertBatch(0, "tea");
    simulation.runFor(Duration.ofSeconds(1));
    firstPrimary.machine.crash();
    restartWithEmptyDisk(firstReplica.machine);
    simulation.getNetwork().clearFaults();
    simulation.runFor(MINUTE);
    NodeEndpoint replacement = site.toSiteNodes().spares().getFirst();
    assertEquals(
        ErrorCode.REPLICA_UNAVAILABLE,
        getErrorCode(service -> service.replaceNode(site.id(), firstPrimary.id, replacement)));
    assertFalse(firstReplica.getLog().isReplicating());
    cluster.startIfStopped(firstPrimary.machine);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  /** The operator has asked to move a running copy, and has stated no loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatCrashesDuringItsHandoverIsNotDeclaredLost(boolean isRepeated) {
    keepSpareEmpty();
    client.insertBatch(0, "tea");
    spare.machine.crash();
    cluster.startIfStopped(spare.machine);
    simulation.runFor(Duration.ofSeconds(20));
    SimulatedDisk.Snapshot oldDisk = firstReplica.machine.getDisk().takeSnapshot();
    assertEquals(
        List.of(firstPrimary.id, firstReplica.id),
        callService(MembershipService::readMembership).runningCopies().get(site.id()));
    var command = cluster.getLeader().getMembership().replaceNode(site.id(), firstPrimary.id, null);
    simulation.runFor(Duration.ofSeconds(1));
    site.nodes().forEach(node -> simulation.getNetwork().cutLink(node.id, "coordinator-0"));
    client.insertBatch(0, "tea");
    firstPrimary.machine.losePower();
    firstReplica.machine.losePower();
    restartWithOldDisk(firstReplica.machine, oldDisk);
    simulation.getNetwork().clearFaults();
    if (isRepeated) {
      cluster.getLeader().machine.crash();
      cluster.startIfStopped(cluster.getLeader().machine);
      simulation.runFor(Duration.ofSeconds(10));
      command =
          cluster.getLeader().getMembership().replaceNode(site.id(), firstPrimary.id, null, true);
    }
    simulation.runFor(MINUTE);
    cluster.startIfStopped(firstPrimary.machine);
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
    // Clients repeat a request after 503, and the repeat would state the loss.
    assertEquals(
        ErrorCode.INVALID_ARGUMENT, ErrorResponses.toPublicError(command.exceptionNow()).getCode());
  }

  @Test
  void survivorThatLosesItsDiskDoesNotPairWithTheEmptySpare() {
    keepSpareEmpty();
    client.insertBatch(0, "tea");
    firstPrimary.machine.crash();
    simulation.waitUntil(() -> site.getCopies().contains(spare), MINUTE);
    restartWithEmptyDisk(firstReplica.machine);
    simulation.getNetwork().clearFaults();
    simulation.runFor(MINUTE);
    assertTrue(
        firstReplica.toString().contains("waiting for node " + firstPrimary.id),
        firstReplica::toString);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));

    cluster.startIfStopped(firstPrimary.machine);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void coordinatorWithEmptyDiskAdoptsTheCopiesOfTheSite() {
    client.insertBatch(0, "tea");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(
          2,
          callService(
                  service -> service.replaceNode(site.id(), firstPrimary.machine.getHost(), null))
              .version());
    }
    waitForCopies(firstReplica, spare, MINUTE);
    client.insertBatch(0, "tea");
    restartWithEmptyDisk(cluster.getLeader().machine);
    restartWithEmptyDisk(spare.machine);
    waitForCopies(firstReplica, firstPrimary, Duration.ofSeconds(5));
    simulation.waitUntil(spare::isVoter, MINUTE);
    simulation.runFor(Duration.ofSeconds(3));
    assertEquals(List.of(firstReplica, firstPrimary), site.getCopies());
    SitePair pair = callService(MembershipService::readMembership).sites().getFirst().getPair();
    assertEquals(
        List.of(site.primary().id, site.replica().id),
        List.of(pair.getPrimary().getId(), pair.getReplica().getId()));
    assertEquals(site.getEpoch().getNumber(), pair.getEpoch());
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }

  @Test
  void coordinatorWithEmptyDiskDoesNotAnswerFromReplacedCopy() {
    client.insertBatch(0, "tea");
    simulation.getNetwork().isolateHost(firstPrimary.machine.getHost());
    waitForCopies(firstReplica, spare, MINUTE);
    client.insertBatch(0, "tea");
    cluster.getLeader().machine.crash();
    simulation.runFor(MINUTE);
    simulation.getNetwork().clearFaults();
    site.getCopies().forEach(copy -> copy.machine.pause());
    restartWithEmptyDisk(cluster.getLeader().machine);
    simulation.runFor(MINUTE);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    site.getCopies().forEach(copy -> copy.machine.resume());
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }

  @Test
  void retiredSiteReturnsWithTheRolesThatHoldItsData() {
    callService(service -> service.replaceNode(site.id(), firstPrimary.machine.getHost(), null));
    waitForCopies(firstReplica, spare, MINUTE);
    client.insertBatch(0, "tea");
    client.insertBatch(1, "jam");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(3, callService(service -> service.retireSite(site.id())).version());
    }
    assertEquals(Map.of("jam", 1L), client.queryCounts("0.1"));
    assertEquals(ErrorCode.NOT_FOUND, getErrorCode(service -> service.retireSite("unknown")));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(4, callService(service -> service.addSite(site.toSiteNodes())).version());
    }
    assertEquals(Map.of("tea", 1L, "jam", 1L), client.queryCounts("0.1"));
    assertEquals(List.of(firstReplica, spare), site.getCopies());
  }

  @Test
  void coordinatorWithEmptyDiskAddsARetiredSiteWithoutANewEpoch() {
    replaceNode(firstPrimary);
    waitForCopies(firstReplica, spare, MINUTE);
    client.insertBatch(0, "tea");
    site.nodes().forEach(node -> node.machine.pause());
    restartWithEmptyDisk(cluster.getLeader().machine);
    simulation.runFor(Duration.ofSeconds(1));
    for (int round = 0; round < 3; round++) {
      callService(service -> service.retireSite(site.id()));
      callService(service -> service.addSite(site.toSiteNodes()));
    }
    site.nodes().forEach(node -> node.machine.resume());
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
    assertEquals(List.of(firstReplica, spare), site.getCopies());
  }

  @Test
  void coordinatorWithEmptyDiskFollowsAnEpochThatOnlyTheSpareReports() {
    client.insertBatch(0, "tea");
    site.getCopies().forEach(copy -> simulation.getNetwork().cutLink(copy.id, "coordinator-0"));
    firstPrimary.machine.pause();
    restartWithEmptyDisk(cluster.getLeader().machine);
    waitForCopies(firstReplica, spare, MINUTE);
    client.insertBatch(0, "tea");
    firstPrimary.machine.resume();
    assertEquals(Map.of("tea", 2L), client.queryCounts("0.1"));
  }

  @Test
  void lastReportOfAWipedSpareDoesNotDisplaceARestoredLog() {
    client.insertBatch(0, "tea");
    SimulatedDisk.Snapshot backup = firstReplica.machine.getDisk().takeSnapshot();
    client.insertBatch(0, "jam");
    replaceNode(firstPrimary);
    waitForCopies(firstReplica, spare, MINUTE);
    simulation.runFor(Duration.ofSeconds(5));
    firstPrimary.machine.losePower();
    simulation.getNetwork().cutLink(firstReplica.machine.getHost(), spare.machine.getHost());
    restartWithEmptyDisk(spare.machine);
    restartWithOldDisk(firstReplica.machine, backup);
    simulation.runFor(Duration.ofSeconds(3));
    restartWithEmptyDisk(firstPrimary.machine);
    simulation.getNetwork().clearFaults();
    simulation.runFor(Duration.ofSeconds(5));
    callService(service -> service.restoreSite(site.id()));
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
  }

  @Test
  void restoredSiteIsRefusedUntilItJoinsAsNewMember() {
    client.insertBatch(0, "tea");
    SimulatedDisk.Snapshot backup = firstPrimary.machine.getDisk().takeSnapshot();
    client.insertBatch(0, "jam");
    assertEquals(Map.of("tea", 1L, "jam", 1L), client.queryCounts("0.1"));
    // The copies would fetch the spare's longer log.
    restartWithEmptyDisk(spare.machine);
    for (Copy copy : site.getCopies()) {
      copy.machine.crash();
      copy.machine.getDisk().restoreSnapshot(backup);
      cluster.startIfStopped(copy.machine);
    }
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));

    callService(service -> service.restoreSite(site.id()));
    waitUntilHealthy();
    client.insertBatch(0, "rye");
    var stream = client.runQuery("0.1", AllowLag.NONE);
    assertEquals(Map.of("tea", 1L, "rye", 1L), stream.getCounts());
    assertEquals(2, stream.getExactAnswer().membership().members().getFirst().joinedVersion());
  }
}
