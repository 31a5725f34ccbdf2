package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.UnwitnessedLossTest.revertDisksAfter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.protocol.Uplink;
import io.bordermine.server.ErrorResponses;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sites' marks reveal the changes that the coordinators have lost with their disks. */
class LostChangesTest {
  private static final Shape SINGLE = Shape.createFlat(2);

  @Test
  void lostRetirementStopsAnswersUntilTheOperatorConfirms() {
    var test = new Fixture(SINGLE.withThreeCoordinators());
    SimulatedNode leader = test.cluster.getLeader().machine;
    List<SimulatedNode> followers =
        test.coordinators.stream().filter(machine -> !machine.equals(leader)).toList();
    followers.getFirst().crash();
    revertDisksAfter(test.cluster, List.of(leader, followers.getLast()), test::retireLastSite);
    test.cluster.startIfStopped(followers.getFirst());
    test.assertRefused();
    test.retireLastSite();
    test.assertRefused();
    test.acceptLosses();
    assertEquals(Set.of("milk"), test.client.queryCounts("0.1").keySet());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldConfigurationWithoutAnAddedSiteStopsAnswers(boolean emptyDisk) {
    var test = new Fixture(SINGLE);
    SimulatedNode machine = test.coordinators.getFirst();
    test.cluster.configurationsByHost.put(machine.getHost(), test.cluster.getConfiguration());
    revertDisksAfter(test.cluster, test.coordinators, test::addSite);
    if (emptyDisk) {
      machine.losePower();
      machine.getDisk().wipe();
      test.cluster.startIfStopped(machine);
    }
    test.assertRefused();
    test.cluster.configurationsByHost.clear();
    test.rebootAllMachines();
    test.assertAnsweredOnlyAfterConfirmation();
    assertEquals(2, test.client.queryCounts("0.1").get("tea"));
  }

  @Test
  void secondRestoreOfTheSameDiskIsRefusedToo() {
    var test = new Fixture(SINGLE);
    SimulatedNode machine = test.coordinators.getFirst();
    test.saveDocument("catalog", "first");
    var oldDisk = machine.getDisk().takeSnapshot();
    test.saveDocument("catalog", "second");
    for (int restore = 0; restore < 2; restore++) {
      machine.losePower();
      machine.getDisk().restoreSnapshot(oldDisk);
      test.cluster.startIfStopped(machine);
      test.assertRefused();
    }
    test.saveDocument("catalog", "second");
    test.assertAnsweredOnlyAfterConfirmation();
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "third"})
  void catalogChangeOfAnOutdatedStateIsNotLostUnnoticed(String catalog) {
    var test = new Fixture(SINGLE);
    test.restoreNewestDisksAfter(() -> {
      test.saveDocument("catalog", catalog);
      test.saveDocument("result", "rows");
    });
    test.assertRefused();
    test.acceptLosses();
    test.assertAnswered();
  }

  @Test
  void additionToAnOutdatedStateIsNotLostUnnoticed() {
    var test = new Fixture(SINGLE.withThreeCoordinators());
    test.restoreNewestDisksAfter(() -> {
      SimulatedCluster.Site site = test.cluster.createSite();
      site.nodes().forEach(node -> test.cluster.startIfStopped(node.machine));
      test.cluster.simulation.waitFor(
          test.cluster.getLeader().getMembership().addSite(site.toSiteNodes()),
          SimulatedCluster.TIMEOUT);
    });
    test.assertRefused();
  }

  @Test
  void newestDiskEndsTheRefusalIfOnlyAResultWasSavedMeanwhile() {
    var test = new Fixture(SINGLE);
    test.restoreNewestDisksAfter(() -> test.saveDocument("result", "rows"));
    test.assertAnswered();
  }

  @Test
  void secondLossDoesNotHideTheFirst() {
    var test = new Fixture(SINGLE);
    revertDisksAfter(
        test.cluster, test.coordinators, () -> test.saveDocument("site-groups/a", "x"));
    test.assertRefused();
    test.saveDocument("catalog", "first");
    revertDisksAfter(test.cluster, test.coordinators, () -> test.saveDocument("result", "rows"));
    test.assertRefused();
  }

  @Test
  void lostChangesMayBeRepeatedInSeveralSteps() {
    var test = new Fixture(SINGLE);
    List<String> names = List.of("catalog", "site-groups/a");
    Runnable changes = () -> names.forEach(name -> test.saveDocument(name, "x"));
    revertDisksAfter(test.cluster, test.coordinators, changes);
    test.assertRefused();
    changes.run();
    test.assertAnsweredOnlyAfterConfirmation();
    revertDisksAfter(test.cluster, test.coordinators, () -> test.saveDocument("result", "rows"));
    test.assertAnswered();
  }

  @Test
  void currentConfigurationRepeatsALostAddition() {
    var test = new Fixture(SINGLE);
    revertDisksAfter(test.cluster, test.coordinators, test::addSite);
    test.assertAnsweredOnlyAfterConfirmation();
    assertEquals(2, test.client.queryCounts("0.1").get("tea"));
  }

  @Test
  void emptyDiskAnswersWithASiteThatOnlyTheConfigurationHas() {
    var test = new Fixture(SINGLE);
    test.saveDocument("catalog", "first");
    test.cluster.createSite().nodes().forEach(node -> test.cluster.startIfStopped(node.machine));
    test.coordinators.getFirst().losePower();
    test.coordinators.getFirst().getDisk().wipe();
    test.rebootAllMachines();
    test.assertAnsweredOnlyAfterConfirmation();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldConfigurationStopsAnswersAfterMoreRetirementsThanAdditions(boolean emptyDisk) {
    var test = new Fixture(Shape.createFlat(3));
    SimulatedNode machine = test.coordinators.getFirst();
    test.cluster.configurationsByHost.put(machine.getHost(), test.cluster.getConfiguration());
    revertDisksAfter(
        test.cluster,
        test.coordinators,
        () -> {
          test.addSite();
          for (SimulatedCluster.Site site : test.cluster.sites.subList(1, 3)) {
            test.cluster.simulation.waitFor(
                test.cluster.getLeader().getMembership().retireSite(site.id()),
                SimulatedCluster.TIMEOUT);
          }
        });
    if (emptyDisk) {
      machine.losePower();
      machine.getDisk().wipe();
      test.cluster.startIfStopped(machine);
    }
    test.assertRefused();
    test.cluster.configurationsByHost.clear();
    test.rebootAllMachines();
    test.assertAnsweredOnlyAfterConfirmation();
  }

  @Test
  void lostCatalogStopsAnswersWhileTheOnlySiteWithItsMarkIsOff() {
    var test = new Fixture(Shape.createFlat(3));
    List<SimulatedNode> copiesWithoutMark = test.copies.subList(0, 4);
    test.saveDocument("catalog", "first");
    copiesWithoutMark.forEach(SimulatedNode::crash);
    revertDisksAfter(
        test.cluster,
        test.coordinators,
        () -> {
          test.saveDocument("catalog", "second");
          test.copies.subList(4, 6).forEach(SimulatedNode::crash);
        });
    copiesWithoutMark.forEach(test.cluster::startIfStopped);
    test.runSeconds(30);
    var scope =
        new QueryEngine.Scope(
            Set.of(test.cluster.sites.getFirst().id()), QueryEngine.Scope.ALL.baskets(), false);
    var query =
        test.client.runUntilConverged(new Threshold.MinCount(1), scope, Duration.ofMinutes(6));
    assertNotNull(query.error);
    assertEquals(List.of(), query.answers);
    String warnings = test.cluster.getLeader().listWarnings().toString();
    assertTrue(warnings.contains("site-002-primary") && warnings.contains("confirm-cut"), warnings);
    test.copies.forEach(test.cluster::startIfStopped);
    test.assertRefused();
  }

  @Test
  void lostCatalogStopsAnswersAcrossRebootsUntilTheOperatorAcceptsIt() {
    var test = new Fixture(SINGLE);
    test.saveDocument("catalog", "first");
    revertDisksAfter(test.cluster, test.coordinators, () -> test.saveDocument("catalog", "second"));
    for (int reboot = 0; reboot < 2; reboot++) {
      test.rebootAllMachines();
      test.assertRefused();
    }
    test.acceptLosses();
    test.rebootAllMachines();
    test.assertAnswered();
    assertFalse(test.hasWarning());
  }

  @Test
  void formerDiskStopsAnswersAfterAChangeInAnotherLog() {
    var test = new Fixture(SINGLE);
    SimulatedNode machine = test.coordinators.getFirst();
    test.saveDocument("catalog", "first");
    machine.losePower();
    var formerDisk = machine.getDisk().takeSnapshot();
    machine.getDisk().wipe();
    test.rebootAllMachines();
    test.assertAnsweredOnlyAfterConfirmation();
    // The older log returns first, and then the newer one.
    for (String catalog : List.of("second", "third")) {
      test.assertAnswered();
      test.saveDocument("catalog", catalog);
      machine.losePower();
      var currentDisk = machine.getDisk().takeSnapshot();
      machine.getDisk().restoreSnapshot(formerDisk);
      formerDisk = currentDisk;
      test.rebootAllMachines();
      test.assertRefused();
      test.acceptLosses();
    }
    test.assertAnswered();
  }

  @Test
  void formerDiskStopsAnswersAfterAChangeThatIsDatedBeforeItsCreation() {
    for (Shape shape : List.of(SINGLE, SINGLE.withThreeCoordinators())) {
      var test = new Fixture(shape);
      test.saveDocument("catalog", "first");
      revertDisksAfter(
          test.cluster,
          test.coordinators,
          () -> {
            for (SimulatedNode machine : test.coordinators) {
              machine.losePower();
              machine.getDisk().wipe();
              machine.setClockSkew(Duration.ofHours(-2));
            }
            test.rebootAllMachines();
            test.runSeconds(30);
            test.saveDocument("catalog", "first");
            test.assertAnsweredOnlyAfterConfirmation();
            test.saveDocument("catalog", "second");
            test.coordinators.forEach(machine -> machine.setClockSkew(Duration.ZERO));
          });
      test.assertRefused();
      test.saveDocument("catalog", "second");
      test.assertAnsweredOnlyAfterConfirmation();
    }
  }

  @Test
  void laterChangesHideNoLossFromSitesThatWereOff() {
    var test = new Fixture(SINGLE);
    revertDisksAfter(
        test.cluster, test.coordinators, () -> test.saveDocument("site-groups/a", "x"));
    test.copies.forEach(SimulatedNode::losePower);
    test.runSeconds(5);
    for (String name : List.of("a", "b", "c")) {
      assertUnavailable(() -> test.saveDocument(name, name), "this attempt has changed nothing");
    }
    test.copies.forEach(test.cluster::startIfStopped);
    test.assertRefused();
    test.saveDocument("site-groups/a", "x");
    test.assertAnsweredOnlyAfterConfirmation();
    test.saveDocument("site-groups/a", "y");
    test.assertAnswered();
  }

  @Test
  void nodeThatReturnsLateReportsNoAcceptedLossAgain() {
    var test = new Fixture(SINGLE);
    revertDisksAfter(
        test.cluster,
        test.coordinators,
        () -> {
          test.saveDocument("catalog", "first");
          test.runSeconds(2);
          test.copies.getLast().crash();
        });
    test.assertRefused();
    test.acceptLosses();
    test.cluster.startIfStopped(test.copies.getLast());
    test.assertAnswered();
    assertFalse(test.hasWarning());
  }

  @Test
  void lostDocumentThatNoAnswerDependsOnIsOnlyReported() {
    var test = new Fixture(SINGLE);
    revertDisksAfter(test.cluster, test.coordinators, () -> test.saveDocument("result", "rows"));
    test.assertAnswered();
    assertTrue(test.hasWarning());
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog", "result"})
  void emptyDiskIsReportedAfterARebootOfTheSites(String document) {
    var test = new Fixture(SINGLE);
    test.saveDocument(document, "first");
    test.coordinators.getFirst().losePower();
    test.coordinators.getFirst().getDisk().wipe();
    test.rebootAllMachines();
    if (document.equals("catalog")) {
      test.assertRefused();
    } else {
      test.assertAnswered();
      assertTrue(test.hasWarning());
    }
  }

  @Test
  void additionDuringARefusalIsNotOmittedAfterTheLossOfThatDisk() {
    var test = new Fixture(SINGLE);
    SimulatedNode machine = test.coordinators.getFirst();
    test.cluster.configurationsByHost.put(machine.getHost(), test.cluster.getConfiguration());
    revertDisksAfter(test.cluster, test.coordinators, () -> test.saveDocument("catalog", "first"));
    test.assertRefused();
    test.addSite();
    machine.losePower();
    machine.getDisk().wipe();
    test.cluster.startIfStopped(machine);
    test.assertRefused();
  }

  @Test
  void lostOnlySiteIsReplacedAfterItsRestore() {
    var cluster = new SimulatedCluster(1, Shape.createFlat(1));
    var client = new RecordingClient(cluster);
    client.insertBatch(0, "milk");
    client.queryCounts("0.1");
    SimulatedCluster.Site lost = cluster.sites.getFirst();
    lost.nodes().forEach(node -> node.machine.losePower());
    SimulatedCluster.Site added = cluster.createSite();
    added.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    MembershipService membership = cluster.getLeader().getMembership();
    Runnable addition =
        () ->
            cluster.simulation.waitFor(
                membership.addSite(added.toSiteNodes()), SimulatedCluster.TIMEOUT);
    assertUnavailable(addition::run, "restore-site");

    for (SimulatedCluster.Copy node : lost.nodes()) {
      node.machine.getDisk().wipe();
      cluster.startIfStopped(node.machine);
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.simulation.waitFor(membership.restoreSite(lost.id()), SimulatedCluster.TIMEOUT);
    addition.run();
    cluster.simulation.waitFor(membership.retireSite(lost.id()), SimulatedCluster.TIMEOUT);
    client.insertBatch(1, "tea");
    assertEquals(Set.of("tea"), client.queryCounts("0.1").keySet());
  }

  @Test
  void changeNeedsBothCopiesOfOneSite() {
    var test = new Fixture(SINGLE);
    List<SimulatedNode> replicas = List.of(test.copies.get(1), test.copies.get(3));
    replicas.forEach(SimulatedNode::crash);
    test.runSeconds(3);
    assertUnavailable(
        () -> test.saveDocument("catalog", "first"), "this attempt has changed nothing");
    assertUnavailable(test::retireLastSite, "no site other than site-001");
    test.cluster.startIfStopped(replicas.getFirst());
    test.saveDocument("catalog", "first");
  }

  @Test
  void repeatedRequestConfirmsNoChangeThatOnlyOneCopyHasStored() {
    var test = new Fixture(SINGLE);
    test.copies.getFirst().getDisk().setFull(true);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertUnavailable(test::retireLastSite, "not confirmed");
    }
    test.copies.getFirst().getDisk().setFull(false);
    test.retireLastSite();
  }

  @Test
  void changeIsConfirmedWhileOneCopyHasNoUplink() {
    var test = new Fixture(SINGLE);
    List<String> hosts = test.copies.subList(1, 4).stream().map(SimulatedNode::getHost).toList();
    test.cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.service().equals(Uplink.SERVICE)
                && (hosts.contains(message.source()) || hosts.contains(message.target())));
    test.saveDocument("catalog", "first");
  }

  @Test
  void markSurvivesTheLossOfEachCopysDiskInTurnWhileTheCoordinatorIsOff() {
    var test = new Fixture(SINGLE);
    revertDisksAfter(
        test.cluster,
        test.coordinators,
        () -> {
          test.saveDocument("catalog", "first");
          test.coordinators.getFirst().crash();
          for (SimulatedNode copy : test.copies) {
            copy.losePower();
            copy.getDisk().wipe();
            test.cluster.startIfStopped(copy);
            test.cluster.waitUntilHealthy();
          }
        });
    test.assertRefused();
  }

  private static void assertUnavailable(Executable change, String expectedReason) {
    BordermineException error =
        ErrorResponses.toPublicError(assertThrows(RuntimeException.class, change));
    assertEquals(ErrorCode.UNAVAILABLE, error.getCode());
    assertTrue(error.toString().contains(expectedReason), error::toString);
  }

  @Test
  void currentDisksAreNeverReported() {
    for (Shape shape : List.of(SINGLE, SINGLE.withThreeCoordinators())) {
      var test = new Fixture(shape);
      for (SimulatedNode copy : test.copies) {
        copy.crash();
        test.saveDocument("catalog", copy.getHost());
        test.rebootAllMachines();
        test.assertAnswered();
        assertFalse(test.hasWarning());
      }
    }
  }

  private static final class Fixture {
    final SimulatedCluster cluster;
    final RecordingClient client;
    final List<SimulatedNode> coordinators;
    final List<SimulatedNode> copies;

    Fixture(Shape shape) {
      cluster = new SimulatedCluster(1, shape);
      client = new RecordingClient(cluster);
      coordinators = cluster.coordinators.stream().map(node -> node.machine).toList();
      copies =
          cluster.sites.stream()
              .flatMap(site -> site.nodes().stream())
              .map(node -> node.machine)
              .toList();
      client.insertBatch(0, "milk");
      client.insertBatch(1, "tea");
      assertAnswered();
    }

    void runSeconds(int seconds) {
      cluster.simulation.runFor(Duration.ofSeconds(seconds));
    }

    void rebootAllMachines() {
      for (List<SimulatedNode> machines : List.of(coordinators, copies)) {
        machines.forEach(SimulatedNode::losePower);
        machines.forEach(cluster::startIfStopped);
      }
    }

    void saveDocument(String name, String content) {
      cluster.simulation.waitFor(
          cluster.getLeader().getStore().getDocuments().saveDocument(name, content.getBytes(UTF_8)),
          SimulatedCluster.TIMEOUT);
    }

    /** Runs {@code change} on disks that lack a catalog, and then restores those that have it. */
    void restoreNewestDisksAfter(Runnable change) {
      saveDocument("catalog", "first");
      runSeconds(2);
      Runnable restoreOldDisks = snapshotDisks();
      saveDocument("catalog", "second");
      runSeconds(2);
      Runnable restoreNewestDisks = snapshotDisks();
      restoreOldDisks.run();
      assertRefused();
      change.run();
      runSeconds(2);
      restoreNewestDisks.run();
    }

    /** Returns an action that reboots the coordinators with their present disks. */
    private Runnable snapshotDisks() {
      var snapshots = coordinators.stream().map(node -> node.getDisk().takeSnapshot()).toList();
      return () -> {
        for (int index = 0; index < coordinators.size(); index++) {
          coordinators.get(index).losePower();
          coordinators.get(index).getDisk().restoreSnapshot(snapshots.get(index));
        }
        coordinators.forEach(cluster::startIfStopped);
      };
    }

    void addSite() {
      SimulatedCluster.Site site = cluster.createSite();
      site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
      cluster.simulation.waitFor(
          cluster.getLeader().getMembership().addSite(site.toSiteNodes()),
          SimulatedCluster.TIMEOUT);
      cluster.waitUntilHealthy();
      client.insertBatch(cluster.sites.size() - 1, "tea");
    }

    void retireLastSite() {
      cluster.simulation.waitFor(
          cluster.getLeader().getMembership().retireSite(cluster.sites.getLast().id()),
          SimulatedCluster.TIMEOUT);
    }

    void acceptLosses() {
      cluster.simulation.waitFor(
          cluster.getLeader().getMembership().confirmState(Set.of(StatePart.values())),
          SimulatedCluster.TIMEOUT);
    }

    boolean hasWarning() {
      return LossNotice.findWarning(cluster.getLeader().getStore().getDocuments()).isPresent();
    }

    void assertAnswered() {
      runSeconds(30);
      assertEquals(Set.of("milk", "tea"), client.queryCounts("0.1").keySet());
    }

    void assertAnsweredOnlyAfterConfirmation() {
      assertRefused();
      acceptLosses();
      assertAnswered();
    }

    void assertRefused() {
      runSeconds(30);
      String message =
          assertThrows(BordermineException.class, () -> client.queryCounts("0.1")).toString();
      assertTrue(message.contains("lack a confirmed change"), message);
      assertTrue(message.contains("`bordermine cluster confirm-state`"), message);
      assertTrue(hasWarning());
    }
  }
}
