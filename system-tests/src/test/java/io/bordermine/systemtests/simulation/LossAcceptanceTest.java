package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After the loss of a coordinator's disk, no statement accepts a loss that it does not name. */
class LossAcceptanceTest extends MembershipScenario {
  @BeforeEach
  void startThreeSites() {
    startCluster(Shape.createFlat(3), false);
    client.insertBatch(2, "tea");
    assertTeaCount(2);
  }

  private Site getLastSite() {
    return cluster.sites.getLast();
  }

  private void wipeCoordinator() {
    cutPower(COORDINATOR);
    getMachine(COORDINATOR).getDisk().wipe();
    startHosts(COORDINATOR);
    runSeconds(30);
  }

  private void saveDocument(String name, String content) {
    simulation.waitFor(
        cluster.getLeader().getStore().getDocuments().saveDocument(name, content.getBytes(UTF_8)),
        TIMEOUT);
  }

  private void confirmState(StatePart... lostParts) {
    waitFor(getService().confirmState(Set.of(lostParts)));
  }

  private void assertNoAnswer() {
    assertEquals(List.of(), client.runQuery("0.1", AllowLag.UNREACHABLE).answers);
  }

  @Test
  void restoreBesideAnAbsentSiteLowersNoCut() {
    saveDocument("catalog", "first");
    getLastSite().nodes().forEach(node -> node.machine.crash());
    wipeCoordinator();
    assertEquals(
        1,
        simulation.waitFor(cluster.getLeader().getSettings().readSettings(), TIMEOUT).getVersion());
    saveDocument("catalog", "first");
    assertRefused("site-002 would be at sequence 0", () -> waitFor(getService().confirmCut(false)));
    assertRefused(
        "--accept-lower-cut site-002", () -> waitFor(getService().confirmCut(true, Set.of(SITE))));
    assertRefused("[site-002] are uncertain", () -> confirmState(StatePart.values()));
    assertNoAnswer();

    getLastSite().nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(20);
    confirmState();
    assertTeaCount(2);
    assertFalse(cluster.getLeader().listWarnings().toString().contains("old disks"));
    client.checkHistory();
  }

  @Test
  void confirmCutAcceptsNoLostChangeWhenTheAbsentSiteReportsMeanwhile() {
    saveDocument("catalog", "first");
    cutPower(COORDINATOR);
    getMachine(COORDINATOR).getDisk().wipe();
    getLastSite().nodes().forEach(node -> node.machine.pause());
    startHosts(COORDINATOR);
    runSeconds(3);
    var confirmation = getService().confirmCut(false);
    simulation.runFor(Duration.ofSeconds(1));
    getLastSite().nodes().forEach(node -> node.machine.resume());
    waitFor(confirmation);
    assertNoAnswer();
  }

  @Test
  void eachPartThatStillDiffersMustBeNamed() {
    List.of("catalog", "site-groups/a", "saved-results/b")
        .forEach(name -> saveDocument(name, "first"));
    waitFor(getService().retireSite(getLastSite().id()));
    wipeCoordinator();
    assertRefused("--accept-loss-of sites,catalog,site-groups,saved-results ", this::confirmState);
    saveDocument("site-groups/a", "first");
    saveDocument("catalog", "second");
    waitFor(getService().retireSite(getLastSite().id()));
    assertRefused("--accept-loss-of catalog,saved-results ", () -> confirmState(StatePart.CATALOG));
    assertNoAnswer();
    confirmState(StatePart.CATALOG, StatePart.SAVED_RESULTS);
    assertTeaCount(1);
  }

  @Test
  void siteGroupSurvivesTheLossOfTheOnlyCoordinatorDisk() {
    saveDocument("site-groups/a", "first");
    wipeCoordinator();
    var group = cluster.getLeader().getStore().getDocuments().findDocument("site-groups/a");
    expectFailure("L14", () -> assertTrue(group.isPresent()));
  }

  @Test
  void formerCopyThatReturnsWithAnEarlierMarkRevealsNoConfirmedLossAgain() {
    startCluster(FLAT, true);
    saveDocument("catalog", "first");
    runSeconds(5);
    cutPower(PRIMARY);
    getMachine(COORDINATOR).crash();
    startHosts(COORDINATOR);
    runSeconds(20);
    saveDocument("catalog", "second");
    wipeCoordinator();
    saveDocument("catalog", "second");
    confirmState();
    // It reports its own mark before it gets that of a copy.
    List.of(SPARE, REPLICA).forEach(copy -> simulation.getNetwork().cutLink(PRIMARY, copy));
    startHosts(PRIMARY);
    runSeconds(30);
    assertTeaCount(1);
    assertFalse(cluster.getLeader().listWarnings().toString().contains("old disks"));
  }

  @Test
  void secondLossDoesNotHideWhatTheFirstHasLost() {
    saveDocument("catalog", "first");
    wipeCoordinator();
    wipeCoordinator();
    assertRefused("--accept-loss-of catalog ", this::confirmState);
  }

  @ParameterizedTest
  @CsvSource({
    "none,false",
    "higher,false",
    "lower,false",
    "none,true",
    "higher,true",
    "lower,true"
  })
  void higherMarkOfAnEarlierForkHidesNoLostChange(String delayedMark, boolean knowsEarlierLoss) {
    List<Copy> higherNodes = List.copyOf(getLastSite().nodes());
    List<Copy> lowerNodes =
        cluster.sites.subList(0, 2).stream().flatMap(other -> other.nodes().stream()).toList();
    saveDocument("site-groups/a", "first");
    runSeconds(5);
    lowerNodes.forEach(node -> node.machine.crash());
    for (int index = 0; index < 12; index++) {
      saveDocument("site-groups/a", index % 2 == 0 ? "other" : "first");
    }
    if (knowsEarlierLoss) {
      wipeCoordinator();
      saveDocument("site-groups/a", "first");
      waitFor(
          getService()
              .confirmCut(true, Set.of(cluster.sites.get(0).id(), cluster.sites.get(1).id())));
      confirmState();
      runSeconds(5);
    }
    higherNodes.forEach(node -> node.machine.crash());
    cutPower(COORDINATOR);
    lowerNodes.forEach(node -> cluster.startIfStopped(node.machine));
    getMachine(COORDINATOR).getDisk().wipe();
    startHosts(COORDINATOR);
    runSeconds(30);
    saveDocument("site-groups/a", "first");
    waitFor(getService().confirmCut(true, Set.of(getLastSite().id())));
    confirmState();
    saveDocument("site-groups/a", "second");
    runSeconds(5);

    cutPower(COORDINATOR);
    getMachine(COORDINATOR).getDisk().wipe();
    if (delayedMark.equals("lower")) {
      lowerNodes.forEach(node -> node.machine.crash());
    }
    if (!delayedMark.equals("higher")) {
      higherNodes.forEach(node -> cluster.startIfStopped(node.machine));
    }
    startHosts(COORDINATOR);
    runSeconds(30);
    lowerNodes.forEach(node -> cluster.startIfStopped(node.machine));
    higherNodes.forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(30);
    saveDocument("site-groups/a", "first");
    assertRefused("--accept-loss-of site-groups ", this::confirmState);
    assertNoAnswer();
    confirmState(StatePart.SITE_GROUPS);
    assertTeaCount(2);
  }

  @Test
  void confirmationOfAHigherMarkHidesNoLostChangeOfAnotherFork() {
    List<Site> higherSites = List.of(getLastSite());
    List<Site> lowerSites = cluster.sites.subList(0, 2);
    saveDocument("site-groups/a", "first");
    runSeconds(5);
    listMachines(lowerSites).forEach(SimulatedNode::crash);
    for (int index = 0; index < 12; index++) {
      saveDocument("site-groups/a", index % 2 == 0 ? "other" : "first");
    }
    restoreCoordinatorWithout(higherSites);
    saveDocument("site-groups/a", "second");
    runSeconds(5);
    restoreCoordinatorWithout(lowerSites);

    listMachines(lowerSites).forEach(cluster::startIfStopped);
    runSeconds(30);
    assertNoAnswer();
    assertRefused("--accept-loss-of site-groups ", this::confirmState);
    saveDocument("site-groups/a", "second");
    confirmState();
    runSeconds(30);
    assertTeaCount(2);
    assertFalse(cluster.getLeader().listWarnings().toString().contains("old disks"));
  }

  private static List<SimulatedNode> listMachines(List<Site> sites) {
    return sites.stream()
        .flatMap(member -> member.nodes().stream())
        .map(node -> node.machine)
        .toList();
  }

  /** Wipes the coordinator, restores the first site group, and confirms the cut and the state. */
  private void restoreCoordinatorWithout(List<Site> stoppedSites) {
    cutPower(COORDINATOR);
    listMachines(cluster.sites).forEach(cluster::startIfStopped);
    listMachines(stoppedSites).forEach(SimulatedNode::crash);
    wipeCoordinator();
    saveDocument("site-groups/a", "first");
    waitFor(getService().confirmCut(true, stoppedSites.stream().map(Site::id).collect(toSet())));
    confirmState();
  }

  @Test
  void olderMarkOfTheSameHistoryNamesNoLoss() {
    saveDocument("catalog", "first");
    runSeconds(5);
    getLastSite().nodes().forEach(node -> node.machine.crash());
    getMachine(COORDINATOR).crash();
    startHosts(COORDINATOR);
    runSeconds(20);
    saveDocument("catalog", "second");
    wipeCoordinator();
    getLastSite().nodes().forEach(node -> cluster.startIfStopped(node.machine));
    runSeconds(30);
    saveDocument("catalog", "second");
    confirmState();
    assertTeaCount(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostAdditionIsNamedWhetherItsSiteRunsOrNot(boolean siteRuns) {
    waitFor(getService().retireSite(getLastSite().id()));
    Runnable restoreOldDisk = saveDisks(COORDINATOR);
    waitFor(getService().addSite(getLastSite().toSiteNodes()));
    if (!siteRuns) {
      getLastSite().nodes().forEach(node -> node.machine.crash());
    }
    restoreOldDisk.run();
    startHosts(COORDINATOR);
    runSeconds(30);
    waitFor(getService().confirmCut(false));
    assertRefused(siteRuns ? "no members: [site-002]" : "no members: []", this::confirmState);
    assertNoAnswer();
  }

  @Test
  void replacedMachineGivesNoOutdatedAnswerAfterTheLossOfItsStatement() {
    Copy former = getCopy(PRIMARY);
    former.machine.pause();
    List<Copy> copies = List.of(startNode(cluster.replaceMachine(site, former)), getCopy(REPLICA));
    replaceNode(PRIMARY, PRIMARY);
    client.expireBatch(0, firstBatchId);
    assertTeaCount(1);
    cutPower(COORDINATOR);
    copies.forEach(copy -> copy.machine.pause());
    former.machine.resume();
    wipeCoordinator();
    assertNoAnswer();
    assertRefused("take no writes: [site-000]", this::confirmState);

    former.machine.pause();
    copies.forEach(copy -> copy.machine.resume());
    runSeconds(30);
    confirmState();
    assertTeaCount(1);
  }

  @Test
  void pairOfTheNewMachineSupersedesTheReplacedOneAfterALoss() {
    Copy former = getCopy(PRIMARY);
    former.machine.pause();
    List<Copy> copies = List.of(startNode(cluster.replaceMachine(site, former)), getCopy(REPLICA));
    replaceNode(PRIMARY, PRIMARY);
    wipeCoordinator();
    confirmState();
    getMachine(COORDINATOR).crash();
    client.expireBatch(0, firstBatchId);
    copies.forEach(copy -> copy.machine.pause());
    former.machine.resume();
    startHosts(COORDINATOR);
    runSeconds(30);
    assertNoExactAnswer();
  }
}
