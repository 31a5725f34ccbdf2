package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Draws replacements, old and empty disks, backups and {@code restore-site} together. In each round
 * all nodes of a site but one lose data, and the site must keep the log of that one. The properties
 * {@code firstSeed} and {@code seedCount} select the runs.
 */
@Tag("slow")
class SiteDiskFaultsTest {
  @Test
  void longestLogOfAnyNodeSurvives() {
    SeededRuns.runSeeds(60, seed -> new Scenario(seed).runRounds());
  }

  private static final class Scenario {
    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final FaultInjector faults;
    private final RandomGenerator random;
    private final Site site;
    private final Map<Copy, SimulatedDisk.Snapshot> oldDisks = new HashMap<>();
    private long batchCount;

    Scenario(long seed) {
      cluster = new SimulatedCluster(seed, Shape.createFlat(1), true);
      client = new RecordingClient(cluster);
      faults = new FaultInjector(cluster);
      random = cluster.simulation.getRandom();
      site = cluster.sites.getFirst();
    }

    long runRounds() {
      for (int round = 0; round < 4; round++) {
        insertBatches();
        site.nodes().forEach(node -> oldDisks.put(node, node.machine.getDisk().takeSnapshot()));
        insertBatches();
        if (random.nextBoolean()) {
          loseAllLogsButOne();
        } else {
          restoreBackup();
        }
        assertEquals(Map.of("tea", batchCount), client.queryCounts("0.1"));
        cluster.waitUntilHealthy();
      }
      return batchCount;
    }

    private void insertBatches() {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        client.insertBatch(0, "tea");
        batchCount++;
        if (random.nextInt(3) == 0) {
          client.queryCounts("0.1");
        }
        if (random.nextInt(3) == 0) {
          String host = faults.chooseElement(site.getCopies()).machine.getHost();
          // A new leader refuses until it has heard the survivor.
          var replacement = cluster.getLeader().getMembership().replaceNode(site.id(), host, null);
          cluster.simulation.waitUntil(replacement::isDone, SimulatedCluster.TIMEOUT);
        }
        cluster.waitUntilHealthy();
      }
    }

    private void loseAllLogsButOne() {
      Copy survivor = faults.chooseElement(site.nodes());
      List<Copy> others = site.nodes().stream().filter(node -> node != survivor).toList();
      others.forEach(node -> faults.stopMachine(node.machine));
      if (random.nextBoolean()) {
        faults.stopMachine(survivor.machine);
        cluster.startIfStopped(survivor.machine);
      }
      if (random.nextBoolean()) {
        faults.changeLeader();
      }
      for (Copy node : others) {
        if (random.nextBoolean()) {
          node.machine.getDisk().wipe();
        } else {
          node.machine.getDisk().restoreSnapshot(requireNonNull(oldDisks.get(node)));
        }
        cluster.startIfStopped(node.machine);
        runRandomTime();
      }
    }

    /** The spare loses its disk within seconds of the copies, so the backup is the longest log. */
    private void restoreBackup() {
      SimulatedDisk.Snapshot backup =
          new RandomAdministrator(cluster, client, faults).takeBackup(site);
      long backupCount = batchCount;
      insertBatches();
      client.queryCounts("0.1");
      Copy primary = site.primary();
      Copy replica = site.replica();
      Copy spare =
          site.nodes().stream()
              .filter(node -> node != primary && node != replica)
              .findAny()
              .orElseThrow();
      SimulatedNetwork network = cluster.simulation.getNetwork();
      for (Copy copy : List.of(primary, replica)) {
        faults.stopMachine(copy.machine);
        copy.machine.getDisk().wipe();
        network.cutLink(spare.machine.getHost(), copy.machine.getHost());
      }
      network.cutLink(primary.machine.getHost(), replica.machine.getHost());
      primary.machine.getDisk().restoreSnapshot(backup);
      cluster.startIfStopped(primary.machine);
      runRandomTime();
      faults.stopMachine(spare.machine);
      spare.machine.getDisk().wipe();
      cluster.startIfStopped(replica.machine);
      runRandomTime();
      faults.healAll();
      cluster.simulation.runFor(Duration.ofSeconds(15));
      cluster.simulation.waitFor(
          cluster.getLeader().getMembership().restoreSite(site.id()), SimulatedCluster.TIMEOUT);
      batchCount = backupCount;
    }

    private void runRandomTime() {
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(8000)));
    }
  }
}
