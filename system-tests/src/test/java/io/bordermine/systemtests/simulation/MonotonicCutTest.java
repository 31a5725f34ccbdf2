package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        cluster.getLeader().getMembership().confirmCut(), SimulatedCluster.TIMEOUT);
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
    getCoordinator().crash();
    SimulatedDisk.Snapshot disk = getCoordinator().getDisk().takeSnapshot();
    SimulatedDisk.Snapshot memory = getCoordinator().getSharedMemory().takeSnapshot();
    getCoordinator().getSharedMemory().wipe();
    restartCoordinator();
    publishAtSouth();
    getCoordinator().crash();
    stopSite(SOUTH_INDEX);
    if (northRestarts) {
      restartNorth();
    }
    getCoordinator().getDisk().restoreSnapshot(disk);
    getCoordinator().getSharedMemory().restoreSnapshot(memory);
    restartCoordinator();
    assertWaitingForSite();
    restartCoordinator();
    assertWaitingForSite();
  }

  private void restartNorth() {
    stopSite(0);
    cluster.sites.getFirst().nodes().forEach(copy -> cluster.startIfStopped(copy.machine));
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
}
