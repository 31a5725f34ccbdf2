package io.bordermine.systemtests.simulation;

import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Draws the commands of an administrator, each of which may coincide with a leader change. */
final class RandomAdministrator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RandomAdministrator.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RecordingClient client;
  private final FaultInjector faults;
  private final RandomGenerator random;
  private final Site transientSite;
  private final List<CompletableFuture<?>> retirements = new ArrayList<>();
  private boolean retired;

  RandomAdministrator(SimulatedCluster cluster, RecordingClient client, FaultInjector faults) {
    this.cluster = cluster;
    this.client = client;
    this.faults = faults;
    simulation = cluster.simulation;
    random = simulation.getRandom();
    transientSite = cluster.sites.getLast();
  }

  void sendCommand() {
    CompletableFuture<?> result =
        random.nextBoolean() ? replaceNode() : retired ? addSite() : retireSite();
    if (random.nextBoolean()) {
      simulation.runUntil(result::isDone, Duration.ofMillis(random.nextInt(200)));
      faults.changeLeader();
    }
  }

  private CompletableFuture<?> replaceNode() {
    Site site = faults.chooseElement(cluster.sites);
    // The command declares the disk of a silent node lost.
    String host = faults.selectDamagedCopy(site).machine.getHost();
    LOGGER.info("Replacing {}", host);
    return getMembership().replaceNode(site.id(), host, null);
  }

  private CompletableFuture<?> retireSite() {
    LOGGER.info("Retiring {}", transientSite.id());
    retired = true;
    client.history.startAbsence(transientSite);
    retirements.add(getMembership().retireSite(transientSite.id()));
    return retirements.getLast();
  }

  /** The site's nodes may start only after the command. */
  private CompletableFuture<?> addSite() {
    if (random.nextBoolean()) {
      transientSite.nodes().forEach(node -> faults.stopMachine(node.machine));
    }
    return addRetiredSite();
  }

  /** Makes every site a member. The coordinators must be healthy. */
  void completeMembership() {
    if (simulation
            .waitFor(getMembership().readMembership(), SimulatedCluster.TIMEOUT)
            .sites()
            .size()
        < cluster.sites.size()) {
      simulation.waitFor(addRetiredSite(), SimulatedCluster.TIMEOUT);
    }
    retired = false;
    retirements.clear();
    client.history.endAbsence(transientSite);
  }

  private CompletableFuture<?> addRetiredSite() {
    LOGGER.info("Adding {}", transientSite.id());
    retired = false;
    long finishedCount = retirements.stream().filter(CompletableFuture::isDone).count();
    return getMembership()
        .addSite(transientSite.toSiteNodes())
        .thenRun(() -> {
          if (retirements.size() == finishedCount) {
            client.history.endAbsence(transientSite);
          }
        });
  }

  /** Returns the log segments of the replica of {@code site}, which must be healthy. */
  SimulatedDisk.Snapshot takeBackup(Site site) {
    SimulatedDisk.Snapshot backup = site.replica().machine.getDisk().takeSnapshot();
    backup.files().keySet().removeIf(name -> !name.endsWith(".log"));
    return backup;
  }

  /**
   * Replaces all disks of a healthy site as docs/backup.md says. An answer must have included an
   * operation after {@code backupSequence}.
   */
  void restoreBackup(Site site, SimulatedDisk.Snapshot backup, long backupSequence) {
    LOGGER.info("Restoring {} to sequence {}", site.id(), backupSequence);
    client.history.recordRestore(
        site,
        backupSequence,
        simulation.waitFor(getMembership().readMembership(), SimulatedCluster.TIMEOUT).version());
    Copy primary = site.primary();
    for (Copy node : site.nodes()) {
      faults.stopMachine(node.machine);
      node.machine.getDisk().wipe();
    }
    primary.machine.getDisk().restoreSnapshot(backup);
    site.nodes().forEach(node -> faults.healMachine(node.machine));
    faults.discardSnapshots();
  }

  /** Runs {@code restore-site}, which is not idempotent, until it has taken effect once. */
  void acceptRestoredSite(Site site) {
    for (int attempt = 0; attempt < 100; attempt++) {
      var membership = getMembership().readMembership();
      simulation.waitUntil(membership::isDone, SimulatedCluster.TIMEOUT);
      if (!membership.isCompletedExceptionally()) {
        if (membership.join().events().stream()
            .anyMatch(event -> event.getType().equals("restore"))) {
          return;
        }
        var _ = getMembership().restoreSite(site.id());
        if (random.nextBoolean()) {
          faults.changeLeader();
        }
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
    throw new AssertionError("restore-site is refused for " + site);
  }

  private MembershipService getMembership() {
    return cluster.getLeader().getMembership();
  }
}
