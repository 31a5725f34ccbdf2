package io.bordermine.systemtests.simulation;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Coordinator;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws scoped queries, watches, saved results, absent sites and membership changes, while the
 * coordinators restart from current, old and empty disks and on former hosts.
 */
final class CoordinatorScenario {
  private static final int STEP_COUNT = 60;

  private final SimulatedCluster cluster;
  private final RecordingClient client;
  private final FaultInjector faults;
  private final RandomWorkload workload;
  private final RandomDocuments documents;
  private final RandomGenerator random;
  private final List<Site> addedSites = new ArrayList<>();

  /** For each coordinator, an earlier disk, and the host that it has last moved away from. */
  private final Map<Coordinator, SimulatedDisk.Snapshot> backups = new HashMap<>();

  private final Map<Coordinator, HostSnapshot> formerHosts = new HashMap<>();
  private final Map<String, Long> highestSequences = new HashMap<>();

  CoordinatorScenario(long seed) {
    var shape = SimulatedCluster.Shape.createFlat(1 + (int) (seed % 3));
    cluster = new SimulatedCluster(seed, seed % 4 == 0 ? shape.withThreeCoordinators() : shape);
    client = new RecordingClient(cluster);
    faults = new FaultInjector(cluster);
    workload = new RandomWorkload(cluster, client, true);
    documents = new RandomDocuments(cluster);
    random = cluster.simulation.getRandom();
  }

  /** Returns the number of saved results that were checked at the end. */
  int runSteps() {
    workload.loadWindows(cluster.sites);
    client.queryCounts("0.5");
    for (int step = 0; step < STEP_COUNT; step++) {
      cluster.acceptLostChanges();
      runStep();
      documents.sendReads();
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(6000)));
    }
    cluster.simulation.getNodes().forEach(faults::healMachine);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    addedSites.forEach(site ->
        cluster.simulation.waitFor(
            cluster.getLeader().getMembership().addSite(site.toSiteNodes()),
            SimulatedCluster.TIMEOUT));
    cluster.waitUntilHealthy();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.acceptLostChanges();
    client.queryCounts("0.5");
    workload.checkNoInternalErrors();
    client.checkHistory();
    return documents.checkResults();
  }

  private void runStep() {
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        workload.insertBatch();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        sendQuery(Set.of());
      }
      case 2 -> workload.sendQuery();
      case 3 -> sendQuery(Set.of(faults.chooseElement(cluster.sites).id()));
      case 4 -> IntStream.range(0, random.nextInt(12)).forEach(_ -> documents.sendRequest());
      case 5, 6 -> switchSite(faults.chooseElement(cluster.sites));
      case 7 -> changeMembership();
      case 8 -> confirmCutIfSafe();
      default -> failCoordinators();
    }
  }

  private void sendQuery(Set<String> sites) {
    cluster.acceptLostChanges();
    client.sendQuery(
        cluster.getLeader().getEngine(),
        new QueryEngine.Query(
            Threshold.parseSupport("0.5"),
            QueryEngine.AllowLag.UNREACHABLE,
            Duration.ofSeconds(15),
            true,
            true,
            new QueryEngine.Scope(sites, PlanScope.ALL),
            QueryEngine.Restriction.NONE));
  }

  private static boolean isRunning(Site site) {
    return site.primary().machine.isRunning();
  }

  private void switchSite(Site site) {
    boolean running = isRunning(site);
    site.nodes()
        .forEach(copy -> {
          if (running) {
            copy.machine.crash();
          } else {
            faults.healMachine(copy.machine);
          }
        });
  }

  /** The single coordinator may also learn of the added sites from its configuration. */
  private void changeMembership() {
    MembershipService membership = cluster.getLeader().getMembership();
    if (addedSites.isEmpty()) {
      addedSites.addAll(List.of(cluster.createSite(), cluster.createSite()));
      for (Site site : addedSites) {
        client.history.startAbsenceAtOrigin(site);
        site.nodes().forEach(copy -> faults.healMachine(copy.machine));
      }
      return;
    }
    Site site = faults.chooseElement(addedSites);
    var _ =
        random.nextBoolean()
            ? membership.addSite(site.toSiteNodes())
            : membership.retireSite(site.id()).thenAccept(this::recordRetirements);
  }

  private void recordRetirements(MembershipService.Snapshot membership) {
    membership
        .events()
        .forEach(event ->
            highestSequences.merge(
                event.getSite(), event.getRetiredPosition().getSequence(), Math::max));
  }

  private static long getStoredSequence(Coordinator coordinator, Site site) {
    return coordinator
        .getStore()
        .findAssignment(site.id())
        .map(assignment -> assignment.getDirective().getKnownPosition().getSequence())
        .orElse(0L);
  }

  /** An operator may confirm the cut if no absent site was published above the stored position. */
  private void confirmCutIfSafe() {
    Coordinator leader = cluster.getLeader();
    if (cluster.sites.stream()
        .allMatch(site ->
            (isRunning(site) && !addedSites.contains(site))
                || getStoredSequence(leader, site)
                    >= highestSequences.getOrDefault(site.id(), 0L))) {
      boolean formerDisksDeleted = random.nextInt(4) == 0;
      if (formerDisksDeleted) {
        formerHosts.clear();
      }
      Set<String> siteIds = Set.copyOf(cluster.sites.stream().map(Site::id).toList());
      cluster.simulation.waitUntil(
          leader.getMembership().confirmCut(formerDisksDeleted, siteIds)::isDone,
          SimulatedCluster.TIMEOUT);
    }
  }

  /** Fails the single coordinator, or each of three in turn as soon as all are ready. */
  private void failCoordinators() {
    if (cluster.raft != null && random.nextInt(3) == 0) {
      pauseLeader();
      return;
    }
    if (cluster.raft == null && random.nextInt(4) == 0) {
      visitAnotherHost(cluster.getLeader());
      return;
    }
    boolean wipesAll = random.nextInt(4) == 0;
    for (Coordinator coordinator : cluster.coordinators) {
      cluster.simulation.waitUntil(
          () -> cluster.coordinators.stream().allMatch(Coordinator::isCaughtUp),
          SimulatedCluster.TIMEOUT);
      recordSequences();
      coordinator.machine.crash();
      if (wipesAll) {
        coordinator.machine.getDisk().wipe();
      }
      if ((wipesAll || changeDisk(coordinator)) && cluster.raft == null) {
        documents.forgetResults();
      }
      faults.healMachine(coordinator.machine);
    }
    cluster.simulation.runFor(Duration.ofSeconds(random.nextInt(4)));
    switch (random.nextInt(3)) {
      case 0 -> sendQuery(Set.of());
      case 1 -> sendQuery(Set.of(faults.chooseElement(cluster.sites).id()));
      default -> confirmCutIfSafe();
    }
    if (random.nextBoolean()) {
      restartWithoutSite();
    }
  }

  /** The sites that run on the other host are those that are off after the return. */
  private void visitAnotherHost(Coordinator coordinator) {
    recordSequences();
    formerHosts.put(coordinator, HostSnapshot.leaveHost(coordinator.machine, random.nextLong()));
    cluster.sites.stream().filter(_ -> random.nextBoolean()).forEach(this::switchSite);
    faults.healMachine(coordinator.machine);
    IntStream.range(0, 4).forEach(_ -> workload.insertBatch());
    cluster.simulation.runFor(Duration.ofSeconds(2));
    confirmCutIfSafe();
    queryAndWait();
    HostSnapshot former = formerHosts.remove(coordinator);
    if (former != null) {
      recordSequences();
      former.restoreHost(coordinator.machine);
      documents.forgetResults();
      cluster.sites.forEach(this::switchSite);
      faults.healMachine(coordinator.machine);
      queryAndWait();
    }
  }

  private void queryAndWait() {
    cluster.simulation.runFor(Duration.ofSeconds(3));
    sendQuery(Set.of());
    cluster.simulation.runFor(Duration.ofSeconds(15));
  }

  /** Shows whether what the leader has learned of a site was only in its memory. */
  private void restartWithoutSite() {
    cluster.simulation.runFor(Duration.ofSeconds(random.nextInt(4)));
    Site site = faults.chooseElement(cluster.sites);
    site.nodes().forEach(copy -> copy.machine.crash());
    SimulatedNode leader = cluster.getLeader().machine;
    recordSequences();
    leader.crash();
    faults.healMachine(leader);
    cluster.simulation.runFor(Duration.ofSeconds(3));
    sendQuery(Set.of());
    cluster.simulation.runFor(Duration.ofSeconds(3));
    switchSite(site);
  }

  private void recordSequences() {
    cluster.sites.forEach(site ->
        highestSequences.merge(site.id(), getStoredSequence(cluster.getLeader(), site), Math::max));
  }

  /** Returns whether the stopped coordinator has gone back to an earlier disk. */
  private boolean changeDisk(Coordinator coordinator) {
    SimulatedDisk disk = coordinator.machine.getDisk();
    return switch (random.nextInt(4)) {
      case 0 -> {
        SimulatedDisk.Snapshot backup = backups.put(coordinator, disk.takeSnapshot());
        Optional.ofNullable(backup).ifPresent(disk::restoreSnapshot);
        yield backup != null;
      }
      case 1 -> {
        HostSnapshot former =
            formerHosts.put(
                coordinator, HostSnapshot.leaveHost(coordinator.machine, random.nextLong()));
        if (former != null) {
          former.restoreHost(coordinator.machine);
        }
        yield former != null;
      }
      default -> false;
    };
  }

  /** The former leader gets its reads before it hears of its successor. */
  private void pauseLeader() {
    SimulatedNode leader = cluster.getLeader().machine;
    cluster.simulation.getNetwork().isolateHost(leader.getHost());
    leader.pause();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    documents.sendRequest();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    documents.sendReads();
    leader.resume();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getNetwork().clearFaults();
  }
}
