package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One run whose cluster shape, baskets, queries and faults all derive from a seed. */
final class ClusterScenario {
  private static final int STEP_COUNT = 150;

  /** No result at 50% is larger, because a basket has at most 127 subsets. */
  private static final int LOW_RESULT_LIMIT = 254;

  private static final Duration QUIESCENCE_TIME = Duration.ofSeconds(30);

  final SimulatedCluster cluster;
  private final RecordingClient client;
  private final FaultInjector faults;
  final RandomWorkload workload;
  private final RandomGenerator random;
  private final int maxResultItemsets;

  /** Accepts the changes that a single coordinator has lost, as an operator would. */
  private Runnable lossAcceptor;

  /** Odd seeds use scopes. */
  ClusterScenario(long seed, boolean administered) {
    SplittableRandom draw = new SplittableRandom(~seed);
    int siteCount = administered ? draw.nextInt(2, 4) : draw.nextInt(1, 6);
    maxResultItemsets = draw.nextInt(4) == 0 ? LOW_RESULT_LIMIT : 100_000;
    cluster =
        new SimulatedCluster(
            seed,
            SimulatedCluster.Shape.drawRandom(draw, siteCount, maxResultItemsets),
            administered && draw.nextInt(3) > 0);
    client = new RecordingClient(cluster);
    lossAcceptor = cluster::acceptLostChanges;
    faults = new FaultInjector(cluster);
    workload = new RandomWorkload(cluster, client, seed % 2 == 1);
    random = cluster.simulation.getRandom();
  }

  /** Checks safety throughout and liveness after healing, and returns what was checked. */
  CheckReport.Totals runQueries() {
    double faultRate = drawFaultRate();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(faultRate);
    }
    checkRecovery();
    return checkStreams();
  }

  /** Does the same while an administrator changes the membership and restores a site. */
  CheckReport.Totals runAdministration() {
    var administrator = new RandomAdministrator(cluster, client, faults);
    lossAcceptor = administrator::acceptLostChanges;
    Site site = cluster.sites.getFirst();
    runCommands(administrator);
    SimulatedDisk.Snapshot backup = administrator.takeBackup(site);
    long backupSequence = site.replica().getIngestion().getLog().getIndex().getTail().sequence();
    runCommands(administrator);
    administrator.restoreBackup(site, backup, backupSequence);
    for (int stepCount = random.nextInt(20); stepCount > 0; stepCount--) {
      runStep(0);
      if (random.nextInt(10) == 0) {
        faults.changeLeader();
      }
    }
    administrator.acceptRestoredSite(site);
    client.history.recordRestoreAcceptance();
    // Until the replica has copied the restored log, the site has only one disk.
    cluster.waitUntilHealthy();
    requestRulesDuringOutage(site);
    runCommands(administrator);
    return checkStreams();
  }

  /** The restored site reaches sequences of earlier answers again, with other baskets. */
  private void requestRulesDuringOutage(Site site) {
    client.insertBatch(0, "40x item-0 item-1 / 30x item-2 item-3");
    client.runQuery("0.5", AllowLag.NONE);
    site.nodes().forEach(node -> node.machine.pause());
    cluster.simulation.runFor(Duration.ofSeconds(12));
    workload.requestAllRules();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    faults.healAll();
    cluster.waitUntilHealthy();
  }

  private void runCommands(RandomAdministrator administrator) {
    double faultRate = drawFaultRate();
    for (int step = 0; step < STEP_COUNT / 3; step++) {
      runStep(faultRate);
      if (random.nextInt(10) == 0) {
        administrator.sendCommand();
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
      }
    }
    faults.healAll();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    administrator.completeMembership();
    checkRecovery();
  }

  private double drawFaultRate() {
    return random.nextInt(4) == 0 ? 0 : random.nextDouble(0.2);
  }

  private void runStep(double faultRate) {
    lossAcceptor.run();
    if (random.nextDouble() < faultRate) {
      faults.injectFault();
    }
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> workload.insertBatch();
      case 6, 7, 8, 9 -> workload.expireBatch();
      case 10, 11, 12, 13, 14, 15 -> workload.sendQuery();
      case 16 -> faults.healAll();
      default -> faults.healOneMachine();
    }
    cluster.simulation.runFor(
        Duration.ofMillis(random.nextInt(random.nextInt(10) == 0 ? 4000 : 100)));
  }

  private void checkRecovery() {
    faults.healAll();
    cluster.waitUntilRecovered();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.acceptLostChanges();
    IntStream.range(0, cluster.sites.size()).forEach(site -> client.insertBatch(site, "tea jam"));
    checkQuiescentSets();
    AnswerStream stream = client.runQuery("0.1", AllowLag.NONE);
    if (stream.error != null) {
      assertEquals(ErrorCode.RESULT_TOO_LARGE, stream.error.getCode(), stream.error::toString);
      assertTrue(
          new FrequentSetChecker(cluster, client).countFrequentItemsets(stream.request)
              > maxResultItemsets,
          stream.error::toString);
      client.queryCounts("0.5");
    }
  }

  /** Does the same with watches alone, and a window large enough for drift steps above 1. */
  CheckReport.Totals runWatches() {
    workload.loadWindows(cluster.sites);
    double faultRate = random.nextInt(4) == 0 ? 0 : random.nextDouble(0.3);
    for (int step = 0; step < STEP_COUNT / 2; step++) {
      if (step % 25 == 0) {
        Threshold threshold =
            random.nextBoolean()
                ? new Threshold.MinCount(random.nextInt(50, 500))
                : Threshold.parseSupport(random.nextInt(10, 70) + "%");
        workload.startWatch(cluster.getLeader().getEngine(), threshold);
      }
      if (random.nextDouble() < faultRate) {
        faults.injectFault();
      }
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3, 4 -> workload.insertBatch();
        case 5, 6, 7 -> workload.expireBatch();
        case 8 -> checkQuiescentSets();
        default -> faults.healOneMachine();
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(2000)));
    }
    checkQuiescentSets();
    return checkStreams();
  }

  private void checkQuiescentSets() {
    faults.healAll();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    // A copy reports a failed write until the next one succeeds.
    IntStream.range(0, cluster.sites.size())
        .filter(site -> !cluster.sites.get(site).isHealthy())
        .forEach(site -> client.insertBatch(site, "tea jam"));
    cluster.waitUntilHealthy();
    cluster.simulation.runFor(QUIESCENCE_TIME);
    new FrequentSetChecker(cluster, client).checkMonitoredSets();
  }

  private CheckReport.Totals checkStreams() {
    workload.checkNoInternalErrors();
    return client.checkHistory();
  }
}
