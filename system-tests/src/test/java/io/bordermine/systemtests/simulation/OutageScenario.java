package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run in which some sites are always off. It checks progress during each outage. */
final class OutageScenario {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutageScenario.class);
  private static final int OUTAGE_COUNT = 4;

  /** Exceeds the silence timeout, an election and the replacement of a copy. */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(25);

  private static final Duration MAX_ANSWER_TIME = Duration.ofSeconds(10);

  final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RecordingClient client;
  private final FaultInjector faults;
  final RandomWorkload workload;
  private final FrequentSetChecker sets;
  private final RandomGenerator random;
  private List<Site> reachableSites;

  /** Odd seeds use scopes. */
  OutageScenario(long seed) {
    var draw = new SplittableRandom(~seed);
    cluster =
        new SimulatedCluster(
            seed, Shape.drawRandom(draw, draw.nextInt(2, 7), 100_000), draw.nextBoolean());
    simulation = cluster.simulation;
    client = new RecordingClient(cluster);
    faults = new FaultInjector(cluster);
    workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    sets = new FrequentSetChecker(cluster, client);
    random = simulation.getRandom();
    reachableSites = cluster.sites;
  }

  CheckReport.Totals runOutages() {
    workload.loadWindows(cluster.sites);
    sendRequests(random.nextInt(15));
    for (int outage = 0; outage < OUTAGE_COUNT; outage++) {
      changeAbsentSites();
      sendRequests(random.nextInt(15));
      changeRoles();
      sendRequests(random.nextInt(15));
      simulation.runFor(DETECTION_TIME);
      checkProgress();
    }
    faults.healAll();
    cluster.waitUntilHealthy();
    simulation.runFor(DETECTION_TIME);
    sets.checkMonitoredSets();
    client.queryCounts("0.03");
    workload.checkNoInternalErrors();
    return client.checkHistory();
  }

  private void sendRequests(int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      switch (random.nextInt(5)) {
        case 0, 1 -> workload.insertBatch();
        case 2 -> workload.expireBatch();
        default -> workload.sendQuery();
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(300)));
    }
  }

  /** A site that has only lost its uplink goes on accepting writes. */
  private void changeAbsentSites() {
    List<Site> sites = new ArrayList<>(cluster.sites);
    Collections.shuffle(sites, random);
    int absentCount = random.nextInt(1, sites.size() / 2 + 1);
    reachableSites = sites.subList(absentCount, sites.size());
    simulation.getNetwork().clearFaults();
    reachableSites.forEach(site -> site.nodes().forEach(node -> faults.healMachine(node.machine)));
    for (Site site : sites.subList(0, absentCount)) {
      LOGGER.info("{} is absent from {} ms", site.id(), simulation.getNanoTime() / 1_000_000);
      switch (random.nextInt(3)) {
        case 0 -> site.nodes().forEach(node -> faults.stopMachine(node.machine));
        case 1 -> site.nodes().forEach(node -> node.machine.pause());
        default -> cutUplink(site);
      }
    }
  }

  private void cutUplink(Site site) {
    if (random.nextInt(3) == 0) {
      // The site returns without the batches that its vectors include, on disk or in memory.
      workload.expireBatches(site, _ -> true);
      simulation.schedule(DETECTION_TIME, () -> site.nodes().forEach(node -> node.machine.crash()));
    }
    for (SimulatedNode other : simulation.getNodes()) {
      if (!other.getHost().startsWith(site.id())) {
        site.nodes()
            .forEach(
                node -> simulation.getNetwork().cutLink(node.machine.getHost(), other.getHost()));
      }
    }
  }

  /** Changes the leader, or makes a spare replace a copy. No coordinator loses its disk. */
  private void changeRoles() {
    Site site = faults.chooseElement(reachableSites);
    SimulatedNode leader = cluster.getLeader().machine;
    if (random.nextInt(3) == 0 && site.nodes().size() > 2 && site.isHealthy()) {
      faults.stopMachine(faults.chooseElement(site.getCopies()).machine);
    } else if (random.nextInt(3) == 0) {
      LOGGER.info("Restarting {}", leader.getHost());
      leader.crash();
      cluster.startIfStopped(leader);
    } else if (cluster.raft != null) {
      cluster.raft.startElection(faults.chooseElement(cluster.coordinators).machine.getHost());
    }
  }

  private void checkProgress() {
    LOGGER.info("Checking progress at {} ms", simulation.getNanoTime() / 1_000_000);
    QueryEngine engine = cluster.getLeader().getEngine();
    // A watch need not send an answer when only its minCount changes.
    client.listLiveWatches().stream()
        .filter(watch -> watch.request.threshold() instanceof Threshold.MinCount)
        .forEach(this::checkConvergence);
    client.listLiveWatches().forEach(watch -> sets.checkConvergedCut(watch, reachableSites));
    for (int index = 0; index < 3; index++) {
      checkConvergence(workload.startQuery(engine, MAX_ANSWER_TIME, true));
    }
    AnswerStream watch = workload.startWatch(engine, workload.drawThreshold());
    checkConvergence(watch);
    if (random.nextBoolean()) {
      watch.subscription.cancel();
    }
    simulation.waitFor(
        client.sendLookup(engine, workload.drawLookup(AllowLag.UNREACHABLE, MAX_ANSWER_TIME)),
        SimulatedCluster.TIMEOUT);
  }

  private void checkConvergence(AnswerStream stream) {
    BooleanSupplier hasAnswered =
        () -> stream.hasEnded() || (stream.acceptsProvenSets && !stream.answers.isEmpty());
    simulation.runUntil(hasAnswered, MAX_ANSWER_TIME.plusSeconds(1));
    assertTrue(
        hasAnswered.getAsBoolean() && stream.error == null,
        () ->
            "%s after %d answers to %s"
                .formatted(stream.error, stream.answers.size(), stream.request));
    Set<String> scopeSites = stream.request.scope().sites();
    if (!scopeSites.isEmpty()
        && reachableSites.stream().map(Site::id).toList().containsAll(scopeSites)) {
      assertFalse(stream.answers.getLast().converged(), stream.request::toString);
    }
    sets.checkConvergence(stream, reachableSites);
  }
}
