package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator's old disk never makes a cut go backwards at a site that is off. */
class MonotonicCutTest extends SimulatedClusterTest {
  private static final int SOUTH_INDEX = 1;

  private SimulatedNode getCoordinator() {
    return cluster.coordinators.getFirst().machine;
  }

  private void startAndPublish() {
    startCluster(2);
    insertAtEverySite("milk");
    client.queryCounts("0.1");
  }

  private void publishAtSouth() {
    client.insertBatch(SOUTH_INDEX, "jam");
    client.queryCounts("0.1");
  }

  private void stopSite(int index) {
    cluster.sites.get(index).nodes().forEach(copy -> copy.machine.crash());
  }

  private void startSite(int index) {
    cluster.sites.get(index).nodes().forEach(copy -> cluster.startIfStopped(copy.machine));
  }

  private HostSnapshot moveCoordinator() {
    HostSnapshot formerHost = HostSnapshot.leaveHost(getCoordinator(), 2);
    restartCoordinator();
    return formerHost;
  }

  /** Returns whether the coordinator has accepted the command. */
  private boolean tryConfirmCut(boolean formerDisksDeleted) {
    CompletableFuture<?> result =
        cluster.getLeader().getMembership().confirmCut(formerDisksDeleted);
    cluster.simulation.waitUntil(result::isDone, SimulatedCluster.TIMEOUT);
    return !result.isCompletedExceptionally();
  }

  /** The history check then rejects a cut that is below an earlier one. */
  private void tryQuery() {
    runSeconds(15);
    var _ = client.runQuery("0.1", AllowLag.UNREACHABLE);
  }

  private void queryFormerHostWithoutSouth(HostSnapshot formerHost) {
    formerHost.restoreHost(getCoordinator());
    stopSite(SOUTH_INDEX);
    cluster.simulation.getNetwork().setDropFilter(_ -> false);
    restartNorth();
    restartCoordinator();
    tryQuery();
  }

  private void restartCoordinator() {
    getCoordinator().crash();
    cluster.startIfStopped(getCoordinator());
  }

  private void restoreOutdatedDisk() {
    SimulatedDisk.Snapshot backup = getCoordinator().getDisk().takeSnapshot();
    publishAtSouth();
    getCoordinator().losePower();
    getCoordinator().getDisk().restoreSnapshot(backup);
    cluster.startIfStopped(getCoordinator());
  }

  private long getPublishedSequence(int siteIndex) {
    assertEquals(Optional.empty(), cluster.getLeader().getEngine().findProblem());
    return client.getStatus().published().getPosition(cluster.sites.get(siteIndex).id()).sequence();
  }

  private void assertWaitingForSite() {
    runSeconds(20);
    assertTrue(cluster.getLeader().getEngine().findProblem().isPresent());
    assertEquals(List.of(), client.runQuery("0.1", AllowLag.UNREACHABLE).answers);
  }

  @Test
  void scopedQueryStoresThePositionsOfTheOtherSites() {
    startAndPublish();
    restoreOutdatedDisk();
    runSeconds(10);
    stopSite(SOUTH_INDEX);
    var north = new QueryEngine.Scope(Set.of(cluster.sites.getFirst().id()), PlanScope.ALL);
    var stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport("0.1"),
                AllowLag.NONE,
                Duration.ofSeconds(30),
                true,
                true,
                north,
                QueryEngine.Restriction.NONE));
    cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
    assertEquals(Map.of("milk", 1L), stream.getCounts());
    restartCoordinator();
    runSeconds(10);
    assertEquals(2, getPublishedSequence(SOUTH_INDEX));
  }

  @Test
  void unheardSiteDelaysEveryScope() {
    startCluster(3);
    insertAtEverySite("milk");
    client.queryCounts("0.1");
    client.insertBatch(0, "milk");
    restoreOutdatedDisk();
    stopSite(SOUTH_INDEX);
    runSeconds(15);
    assertEquals(List.of(), querySites("site-000", "site-002").answers);
    assertEquals(List.of(), querySites("site-000", "site-001").answers);
    restartCoordinator();
    assertWaitingForSite();
  }

  @Test
  void absentAddedSiteDelaysOnlyTheScopesThatHaveIt() {
    startAndPublish();
    restoreOutdatedDisk();
    runSeconds(15);
    Site west = cluster.createSite();
    client.history.startAbsenceAtOrigin(west);
    addSite(west);
    assertEquals(Map.of("milk", 1L), querySites("site-000").getCounts());
    assertEquals(List.of(), querySites("site-000", west.id()).answers);
  }

  @Test
  void movedCoordinatorNamesTheCopiesThatItsFenceLacks() {
    startAndPublish();
    cluster.sites.getFirst().replica().machine.crash();
    var _ = moveCoordinator();
    assertWaitingForSite();
    String warnings = cluster.getLeader().listWarnings().toString();
    assertTrue(
        warnings.contains("site-000-replica") && warnings.contains("--former-disks-deleted"),
        warnings);
    assertTrue(tryConfirmCut(true));
    client.queryCounts("0.1");
  }

  @Test
  void scopeWaitsUntilTheDisksOfFormerHostsAreFenced() {
    startCluster(3);
    insertAtEverySite("milk");
    restoreOutdatedDisk();
    stopSite(SOUTH_INDEX);
    stopSite(2);
    runSeconds(15);
    assertEquals(List.of(), querySites("site-000").answers);
  }

  private RecordingClient.AnswerStream querySites(String... sites) {
    return client.runUntilConverged(
        Threshold.parseSupport("0.1"),
        new QueryEngine.Scope(Set.of(sites), PlanScope.ALL),
        SimulatedCluster.TIMEOUT.plusSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void confirmationKeepsThePositionsOfRunningSites(int delaySeconds) {
    startCluster(4);
    insertAtEverySite("milk");
    client.queryCounts("0.1");
    restoreOutdatedDisk();
    stopSite(2);
    cluster.simulation.runFor(Duration.ofSeconds(delaySeconds).plusMillis(5));
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().confirmCut(false), SimulatedCluster.TIMEOUT);
    stopSite(SOUTH_INDEX);
    restartCoordinator();
    runSeconds(10);
    assertEquals(2, getPublishedSequence(SOUTH_INDEX));
  }

  @Test
  void addedSitesDoNotMakeAnOldClusterNew() {
    startCluster(1);
    List<Site> added = List.of(cluster.createSite(), cluster.createSite());
    added.forEach(client.history::startAbsence);
    client.insertBatch(0, "milk");
    client.queryCounts("0.1");
    stopSite(0);
    getCoordinator().losePower();
    getCoordinator().getDisk().wipe();
    for (Site site : added) {
      site.nodes().forEach(copy -> cluster.startIfStopped(copy.machine));
    }
    cluster.startIfStopped(getCoordinator());
    assertWaitingForSite();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerHostDoesNotTrustItsDisk(boolean northRestarts) {
    startAndPublish();
    HostSnapshot formerHost = moveCoordinator();
    publishAtSouth();
    getCoordinator().crash();
    stopSite(SOUTH_INDEX);
    if (northRestarts) {
      restartNorth();
    }
    formerHost.restoreHost(getCoordinator());
    restartCoordinator();
    assertWaitingForSite();
    restartCoordinator();
    assertWaitingForSite();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost(
      boolean copyReboots, boolean hasMachineIds) {
    startAndPublish();
    if (!hasMachineIds) {
      getCoordinator().setMachineId(0);
      restartCoordinator();
      runSeconds(10);
      client.queryCounts("0.1");
    }
    SimulatedNode primary = cluster.sites.getFirst().primary().machine;
    cluster.sites.getFirst().replica().machine.crash();
    SimulatedDisk.Snapshot oldDisk = primary.getDisk().takeSnapshot();
    HostSnapshot formerHost = HostSnapshot.leaveHost(getCoordinator(), hasMachineIds ? 2 : 0);
    restartCoordinator();
    client.insertBatch(SOUTH_INDEX, "jam");
    // One disk cannot fence the former host, so no cut that it lacks may be published.
    assertWaitingForSite();
    assertFalse(tryConfirmCut(false));
    getCoordinator().crash();
    if (copyReboots) {
      primary.losePower();
    }
    primary.crash();
    primary.getDisk().restoreSnapshot(oldDisk);
    queryFormerHostWithoutSouth(formerHost);
  }

  @Test
  void statusShowsNoCutThatTheDiskHasRefused() {
    startAndPublish();
    getCoordinator().getDisk().setFull(true);
    client.insertBatch(SOUTH_INDEX, "jam");
    assertEquals(List.of(), client.runQuery("0.1", AllowLag.NONE).answers);
    assertEquals(1, getPublishedSequence(SOUTH_INDEX));
    getCoordinator().getDisk().setFull(false);
    runSeconds(5);
    client.queryCounts("0.1");
    assertEquals(2, getPublishedSequence(SOUTH_INDEX));
  }

  @Test
  void statusAndWatchNameTheUncertainSite() {
    startCluster(3);
    insertAtEverySite("milk");
    client.queryCounts("0.1");
    restoreOutdatedDisk();
    stopSite(SOUTH_INDEX);
    runSeconds(15);
    assertEquals(List.of("site-001"), listSitesWithoutPublishedPosition());
    String reason = client.getStatus().sites().get(SOUTH_INDEX).blockingReason();
    assertTrue(reason.contains("uncertain"), reason);
    var watch = client.startWatch(cluster.getLeader().getEngine(), Threshold.parseSupport("0.1"));
    runSeconds(1);
    assertEquals(List.of("site-001"), watch.awaitedSites);
    startSite(SOUTH_INDEX);
    runSeconds(15);
    assertEquals(List.of(), watch.awaitedSites);
    assertEquals(List.of(), listSitesWithoutPublishedPosition());
    assertEquals(2, getPublishedSequence(SOUTH_INDEX));
  }

  private List<String> listSitesWithoutPublishedPosition() {
    return client.getStatus().sites().stream()
        .filter(site -> !site.publishedPositionKnown())
        .map(site -> site.site())
        .toList();
  }

  private void restartNorth() {
    stopSite(0);
    startSite(0);
  }

  @Test
  void restartDoesNotWaitForAnAbsentSiteAfterTheOthersHaveRebooted() {
    startAndPublish();
    stopSite(SOUTH_INDEX);
    getCoordinator().crash();
    cluster.sites.getFirst().nodes().forEach(copy -> copy.machine.losePower());
    startSite(0);
    restartCoordinator();
    runSeconds(20);
    Optional<String> problem = cluster.getLeader().getEngine().findProblem();
    assertEquals(Optional.empty(), problem);
  }

  @Test
  void restartOfEveryProcessDoesNotWaitForAnAbsentSite() {
    startAndPublish();
    getCoordinator().crash();
    stopSite(SOUTH_INDEX);
    restartNorth();
    restartCoordinator();
    runSeconds(10);
    assertEquals(1, getPublishedSequence(SOUTH_INDEX));
  }

  @Test
  void confirmationWithHalfTheSitesOffDoesNotLetAFormerHostLowerTheCut() {
    startAndPublish();
    stopSite(0);
    HostSnapshot formerHost = moveCoordinator();
    client.insertBatch(SOUTH_INDEX, "jam");
    runSeconds(1);
    assertFalse(tryConfirmCut(false));
    tryQuery();
    queryFormerHostWithoutSouth(formerHost);
  }

  @Test
  void confirmationWithHalfTheSitesOffNeedsAStatementOnAnotherMachine() {
    startAndPublish();
    stopSite(0);
    var _ = moveCoordinator();
    for (int restart = 0; restart < 2; restart++) {
      runSeconds(1);
      assertFalse(tryConfirmCut(false));
      getCoordinator().losePower();
      restartCoordinator();
    }
    runSeconds(1);
    assertTrue(tryConfirmCut(true));
    runSeconds(1);
    assertEquals(1, getPublishedSequence(0));
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "3, 1, true", "3, 2, false", "4, 2, true"})
  void confirmationAfterARebootNeedsHalfTheSites(int siteCount, int absentCount, boolean expected) {
    startCluster(siteCount);
    IntStream.range(0, absentCount).forEach(this::stopSite);
    getCoordinator().losePower();
    restartCoordinator();
    runSeconds(1);
    assertEquals(expected, tryConfirmCut(false));
  }

  @Test
  void rebootDoesNotWaitForFullSiteDisksOrSecondCopies() {
    startAndPublish();
    for (Site site : cluster.sites) {
      site.replica().machine.crash();
      site.primary().machine.getDisk().setFull(true);
    }
    for (boolean reboots : new boolean[] {false, true}) {
      if (reboots) {
        getCoordinator().losePower();
      }
      restartCoordinator();
      runSeconds(15);
      assertEquals(1, getPublishedSequence(SOUTH_INDEX));
    }
  }

  @Test
  void additionOfAnAbsentSiteDelaysNothingIfNoDiskWasEverInDoubt() {
    startAndPublish();
    Site west = cluster.createSite();
    client.history.startAbsenceAtOrigin(west);
    addSite(west);
    runSeconds(1);
    assertEquals(0, getPublishedSequence(2));
  }

  @Test
  void leaderWhoseIdNoSiteHasStoredDoesNotLetAFormerHostLowerTheCut() {
    startAndPublish();
    cluster.simulation.getNetwork().setDropFilter(MonotonicCutTest::isAssignment);
    HostSnapshot formerHost = moveCoordinator();
    client.insertBatch(SOUTH_INDEX, "jam");
    tryQuery();
    queryFormerHostWithoutSouth(formerHost);
  }

  private static boolean isAssignment(SimulatedNetwork.Message message) {
    return message.source().startsWith("coordinator-")
        && message.service().equals(Uplink.SERVICE)
        && assertDoesNotThrow(() -> DownstreamMessage.parseFrom(message.payload())).hasAssignment();
  }

  @Test
  void retirementOfTheAbsentHalfDoesNotLetAFormerHostLowerTheCut() {
    startAndPublish();
    client.history.startAbsence(cluster.sites.getFirst());
    stopSite(0);
    HostSnapshot formerHost = moveCoordinator();
    client.insertBatch(SOUTH_INDEX, "jam");
    runSeconds(1);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().retireSite(cluster.sites.getFirst().id()),
        SimulatedCluster.TIMEOUT);
    tryQuery();
    queryFormerHostWithoutSouth(formerHost);
  }

  @Test
  void retirementOnAFormerHostDoesNotShrinkTheQuorumThatProvesItsDisk() {
    startCluster(3);
    Site west = cluster.sites.getLast();
    client.history.startAbsence(west);
    stopSite(0);
    HostSnapshot formerHost = moveCoordinator();
    runSeconds(1);
    assertTrue(tryConfirmCut(false));
    client.insertBatch(SOUTH_INDEX, "jam");
    tryQuery();
    assertEquals(1, getPublishedSequence(SOUTH_INDEX));
    formerHost.restoreHost(getCoordinator());
    stopSite(SOUTH_INDEX);
    stopSite(2);
    startSite(0);
    restartCoordinator();
    runSeconds(1);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().retireSite(west.id()), SimulatedCluster.TIMEOUT);
    assertWaitingForSite();
    addSite(west);
  }

  @Test
  void repeatedAdditionOfAnAbsentSiteDoesNotLowerItsSequence() {
    startCluster(SimulatedCluster.Shape.createFlat(1).withThreeCoordinators());
    Site south = cluster.createSite();
    client.history.startAbsence(south);
    startSite(SOUTH_INDEX);
    List<SimulatedNode> machines =
        cluster.coordinators.stream().map(coordinator -> coordinator.machine).toList();
    var backups = machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    addSite(south);
    cluster.waitUntilHealthy();
    publishAtSouth();
    stopSite(SOUTH_INDEX);
    machines.forEach(SimulatedNode::losePower);
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).getDisk().restoreSnapshot(backups.get(index));
      cluster.startIfStopped(machines.get(index));
    }
    runSeconds(30);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().confirmState(Set.of(StatePart.SITES)),
        SimulatedCluster.TIMEOUT);
    client.queryCounts("0.1");
    addSite(south);
    assertWaitingForSite();
  }

  private void addSite(Site site) {
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().addSite(site.toSiteNodes()), SimulatedCluster.TIMEOUT);
  }
}
