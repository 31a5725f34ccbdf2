package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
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

  /** The machines that have lost their host names, and may return. */
  private final Map<Copy, Site> formerMachines = new LinkedHashMap<>();

  /** Those that never return, and for which no command is open or has succeeded. */
  private final List<Copy> unreplacedMachines = new ArrayList<>();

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
    for (Copy former : List.copyOf(unreplacedMachines)) {
      var _ = replaceDestroyedMachine(former);
    }
    CompletableFuture<?> result =
        switch (random.nextInt(10)) {
          case 0, 1 -> changeNode(this::replaceNode);
          case 2 -> changeNode(this::replaceMachine);
          case 3 -> listSpares();
          case 4, 5 -> replaceRunningNode();
          default -> retired ? addSite() : retireSite();
        };
    if (random.nextBoolean()) {
      simulation.runUntil(result::isDone, Duration.ofMillis(random.nextInt(200)));
      faults.changeLeader();
    }
  }

  /** Never accepts the loss of an addition: it repeats one when the coordinator names the sites. */
  void acceptLostChanges() {
    cluster.acceptLostChanges(store -> {
      Set<StatePart> lostParts = EnumSet.allOf(StatePart.class);
      if (store.findAssignment(transientSite.id()).isEmpty()) {
        lostParts.remove(StatePart.SITES);
      }
      var _ =
          store
              .deleteLossNotice(lostParts)
              .exceptionallyCompose(failure ->
                  failure.toString().contains("add-site or retire-site")
                      ? addRetiredSite().thenRun(() -> {})
                      : CompletableFuture.completedFuture(null));
    });
  }

  /** A command may declare the disk of its node lost. */
  private CompletableFuture<?> changeNode(BiFunction<Site, Copy, CompletableFuture<?>> command) {
    Site site = faults.chooseElement(cluster.sites);
    return faults
        .selectDamagedCopy(site)
        .<CompletableFuture<?>>map(copy -> command.apply(site, copy))
        .orElseGet(this::listSpares);
  }

  /** The command states no loss for a node that the leader hears, so all faults go on. */
  private CompletableFuture<?> replaceRunningNode() {
    Site site = faults.chooseElement(cluster.sites);
    Copy copy = faults.chooseElement(site.nodes());
    MembershipService membership = getMembership();
    return cluster
        .getLeader()
        .getEngine()
        .getStatus()
        .thenCompose(status -> {
          boolean isLive =
              status.sites().stream()
                  .flatMap(siteStatus -> siteStatus.copies().stream())
                  .anyMatch(node ->
                      node.report().getMemberId() == copy.getMemberId()
                          && node.connected()
                          && node.silenceMillis() < 2500);
          LOGGER.info("Replacing {} if it is heard: {}", copy.id, isLive);
          return isLive && !formerMachines.containsValue(site)
              ? membership.replaceNode(site.id(), copy.id, null)
              : membership.readMembership();
        });
  }

  private CompletableFuture<?> replaceNode(Site site, Copy copy) {
    LOGGER.info("Replacing {}", copy.id);
    faults.startRepair(site, copy);
    if (random.nextBoolean()) {
      silenceMachine(copy);
    }
    return getMembership()
        .replaceNode(site.id(), copy.id, null)
        .whenComplete((_, _) -> faults.endRepair(site));
  }

  /**
   * A former machine that may return counts as the site's lost disk until {@link
   * #completeMembership}. After a destroyed one, the site loses disks again once it is replaced.
   */
  private CompletableFuture<?> replaceMachine(Site site, Copy former) {
    LOGGER.info("Replacing the machine {}", former.machine.getHost());
    Copy successor = cluster.replaceMachine(site, former);
    formerMachines.put(former, site);
    faults.startRepair(site, successor);
    cluster.startIfStopped(successor.machine);
    silenceMachine(former);
    if (random.nextInt(3) == 0) {
      return declareLost(site, former);
    }
    cluster.decommission(former.machine);
    return replaceDestroyedMachine(former);
  }

  private CompletableFuture<?> replaceDestroyedMachine(Copy former) {
    Site site = requireNonNull(formerMachines.get(former));
    unreplacedMachines.remove(former);
    return declareLost(site, former)
        .whenComplete((_, failure) -> {
          if (!formerMachines.containsKey(former)) {
            return;
          }
          if (failure == null) {
            LOGGER.info("Replaced the machine {}", former.machine.getHost());
            faults.endRepair(site);
          } else {
            unreplacedMachines.add(former);
          }
        });
  }

  private void silenceMachine(Copy copy) {
    if (random.nextBoolean()) {
      copy.machine.pause();
    } else {
      faults.stopMachine(copy.machine);
    }
    simulation.runFor(Duration.ofMillis(random.nextInt(10_000)));
  }

  private CompletableFuture<?> declareLost(Site site, Copy former) {
    return getMembership()
        .replaceNode(site.id(), former.id, cluster.getConfiguration().createEndpoint(former.id));
  }

  /** Lists the removed nodes of a site that is never retired. */
  private CompletableFuture<?> listSpares() {
    Site site = faults.chooseElement(cluster.sites.subList(0, cluster.sites.size() - 1));
    LOGGER.info("Adding the spares of {}", site.id());
    return getMembership().addSite(site.toSiteNodes());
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

  /** Makes every site a member with all its nodes. The coordinators must be healthy. */
  void completeMembership() {
    formerMachines.keySet().forEach(former -> cluster.decommission(former.machine));
    simulation.runFor(Duration.ofSeconds(formerMachines.isEmpty() ? 0 : 20));
    boolean isTransientSiteRetired =
        simulation
                .waitFor(getMembership().readMembership(), SimulatedCluster.TIMEOUT)
                .sites()
                .size()
            < cluster.sites.size();
    // add-site needs another site that takes writes.
    for (Site site : cluster.sites) {
      if (site.equals(transientSite) && isTransientSiteRetired) {
        simulation.waitFor(addRetiredSite(), SimulatedCluster.TIMEOUT);
      }
      simulation.waitFor(getMembership().addSite(site.toSiteNodes()), SimulatedCluster.TIMEOUT);
      formerMachines.keySet().stream()
          .filter(former -> site.equals(formerMachines.get(former)))
          .forEach(
              former -> simulation.waitFor(declareLost(site, former), SimulatedCluster.TIMEOUT));
    }
    formerMachines.clear();
    unreplacedMachines.clear();
    cluster.sites.forEach(faults::endRepair);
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
