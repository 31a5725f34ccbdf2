package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Changes the catalog and the settings while sites are off, each site loses one disk at a time, and
 * all coordinators return with old or empty disks. No answer may lack a confirmed change.
 */
@Tag("slow")
class ChangeMarkFaultsTest {
  private static final int STEP_COUNT = 80;

  @Test
  void noAnswerLacksAConfirmedChange() {
    List<Integer> lossCounts = SeededRuns.runSeeds(60, seed -> new Scenario(seed).runSteps());
    assertTrue(
        lossCounts.size() < 20 || Collections.frequency(lossCounts, 0) < lossCounts.size() / 2);
  }

  private static final class Scenario {
    final SimulatedCluster cluster;
    final RecordingClient client;
    final RandomGenerator random;
    final Map<SimulatedNode, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();

    /** Each change writes the next value, so a lower one shows a loss. */
    int lastValue = 10;

    int confirmedCatalog;
    int confirmedCount;
    int acceptedLossCount;

    Scenario(long seed) {
      Shape shape = Shape.createFlat(1 + (int) (seed % 3)).withAggregators((int) (seed % 2));
      cluster = new SimulatedCluster(seed, seed % 5 == 0 ? shape.withThreeCoordinators() : shape);
      client = new RecordingClient(cluster);
      random = cluster.simulation.getRandom();
    }

    /** Returns the number of losses that the operator has accepted. */
    int runSteps() {
      client.insertBatch(0, "milk");
      for (int step = 0; step < STEP_COUNT; step++) {
        Site site = cluster.sites.get(random.nextInt(cluster.sites.size()));
        switch (random.nextInt(11)) {
          case 0, 1 -> changeState();
          case 2 ->
              site.nodes().stream()
                  .filter(_ -> random.nextInt(4) > 0)
                  .forEach(node -> node.machine.losePower());
          case 3, 4 -> site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
          case 5 -> {
            // Without a leader, only the other copy can restore the mark.
            boolean withoutLeader = random.nextBoolean();
            listCoordinators().stream().filter(_ -> withoutLeader).forEach(SimulatedNode::crash);
            site.nodes().forEach(node -> replaceCopyDisk(site, node.machine));
            if (withoutLeader) {
              replaceDisks(listCoordinators());
            }
          }
          case 6 -> replaceDisks(listCoordinators());
          case 7 ->
              cluster
                  .simulation
                  .getNodes()
                  .forEach(machine -> oldDisks.put(machine, machine.getDisk().takeSnapshot()));
          case 8 -> repairIfAllSitesRun();
          case 9 -> loseChangeThatOnlyOneSiteHasMarked(site);
          default -> slowLeaderDisk();
        }
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
        checkAnswer(Set.of(cluster.sites.get(random.nextInt(cluster.sites.size())).id()));
      }
      cluster.simulation.getNodes().forEach(cluster::startIfStopped);
      cluster.waitUntilHealthy();
      repairIfAllSitesRun();
      assertTrue(checkAnswer(Set.of()), cluster::toString);
      return acceptedLossCount;
    }

    private List<SimulatedNode> listCoordinators() {
      return cluster.coordinators.stream().map(coordinator -> coordinator.machine).toList();
    }

    private void loseChangeThatOnlyOneSiteHasMarked(Site witness) {
      runSites(witness::equals);
      UnwitnessedLossTest.revertDisksAfter(
          cluster,
          listCoordinators(),
          () -> {
            changeState();
            runSites(_ -> false);
          });
      runSites(site -> !site.equals(witness));
    }

    /** Starts the selected sites, and stops the others. */
    private void runSites(Predicate<Site> isSelected) {
      for (Site site : cluster.sites) {
        site.nodes().stream()
            .map(node -> node.machine)
            .forEach(isSelected.test(site) ? cluster::startIfStopped : SimulatedNode::crash);
      }
      cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    /** A change races with the handover. */
    private void slowLeaderDisk() {
      if (cluster.raft != null
          && cluster.coordinators.stream().allMatch(SimulatedCluster.Coordinator::isCaughtUp)) {
        SimulatedCluster.Coordinator leader = cluster.getLeader();
        cluster.raft.syncDurationsByHost.clear();
        cluster.raft.syncDurationsByHost.put(leader.machine.getHost(), Duration.ofSeconds(6));
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(2900, 3300)));
        changeState();
        cluster.simulation.runFor(Duration.ofSeconds(15));
        assertNotEquals(leader, cluster.getLeader());
      }
    }

    private void changeState() {
      int value = ++lastValue;
      if (random.nextBoolean()) {
        boolean isCatalog = random.nextInt(3) > 0;
        if (succeeds(saveDocument(isCatalog ? DocumentStore.CATALOG_NAME : "result", value))
            && isCatalog) {
          confirmedCatalog = value;
        }
      } else if (succeeds(
          cluster
              .getLeader()
              .getSettings()
              .changeSettings(settings -> settings.setMinDisclosedCount(value)))) {
        confirmedCount = value;
      }
    }

    private CompletableFuture<?> saveDocument(String name, int value) {
      return cluster
          .getLeader()
          .getStore()
          .getDocuments()
          .saveDocument(name, Integer.toString(value).getBytes(UTF_8));
    }

    private boolean succeeds(CompletableFuture<?> request) {
      cluster.simulation.waitUntil(request::isDone, SimulatedCluster.TIMEOUT);
      return !request.isCompletedExceptionally();
    }

    private void replaceCopyDisk(Site site, SimulatedNode machine) {
      if (site.isHealthy()) {
        replaceDisks(List.of(machine));
        cluster.simulation.runFor(Duration.ofSeconds(15));
      }
    }

    private void replaceDisks(List<SimulatedNode> machines) {
      boolean empty = random.nextInt(3) == 0;
      for (SimulatedNode machine : machines) {
        machine.losePower();
        if (empty) {
          machine.getDisk().wipe();
        } else if (oldDisks.containsKey(machine)) {
          machine.getDisk().restoreSnapshot(oldDisks.get(machine));
        }
      }
      machines.forEach(cluster::startIfStopped);
    }

    /** An operator repeats the catalog. The settings must return by themselves. */
    private void repairIfAllSitesRun() {
      cluster.simulation.runFor(Duration.ofSeconds(30));
      if (cluster.sites.stream().allMatch(Site::isHealthy)
          && cluster.getLeader().listWarnings().toString().contains("queries are refused")) {
        assertTrue(succeeds(saveDocument(DocumentStore.CATALOG_NAME, ++lastValue)));
        confirmedCatalog = lastValue;
        assertTrue(
            succeeds(
                cluster
                    .getLeader()
                    .getMembership()
                    .confirmState(
                        Set.of(StatePart.CATALOG, StatePart.SETTINGS, StatePart.SAVED_RESULTS))));
        acceptedLossCount++;
      }
    }

    /** Returns whether the leader has answered. */
    private boolean checkAnswer(Set<String> sites) {
      SimulatedCluster.Coordinator leader = cluster.getLeader();
      var query =
          client.sendQuery(
              leader.getEngine(),
              new QueryEngine.Query(
                  Threshold.parseSupport("0.5"),
                  QueryEngine.AllowLag.UNREACHABLE,
                  Duration.ofSeconds(15),
                  true,
                  true,
                  new QueryEngine.Scope(sites, PlanScope.ALL),
                  QueryEngine.Restriction.NONE));
      cluster.simulation.waitUntil(query::hasEnded, SimulatedCluster.TIMEOUT);
      if (!query.answers.isEmpty()) {
        int catalog =
            leader
                .getStore()
                .getDocuments()
                .findDocument(DocumentStore.CATALOG_NAME)
                .map(document -> Integer.parseInt(document.content().toStringUtf8()))
                .orElse(0);
        assertTrue(
            catalog >= confirmedCatalog,
            "catalog %d, expected %d".formatted(catalog, confirmedCatalog));
        int count = leader.getSettings().getSettings().getMinDisclosedCount();
        assertTrue(
            count >= confirmedCount,
            "minDisclosedCount %d, expected %d".formatted(count, confirmedCount));
      }
      return !query.answers.isEmpty();
    }
  }
}
