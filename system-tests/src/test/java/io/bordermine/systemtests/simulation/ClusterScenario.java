package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run whose cluster shape, baskets, queries and faults all derive from a seed. */
final class ClusterScenario {
  private static final int STEP_COUNT = 150;
  private static final Duration QUIESCENCE_TIME = Duration.ofSeconds(30);
  private static final List<String> SUPPORTS =
      List.of("1", "0.5", "0.25", "0.2", "0.1", "0.07", "0.05", "0.03");

  private final SimulatedCluster cluster;
  private final RecordingClient client;
  private final FaultInjector faults;
  private final RandomGenerator random;
  private final List<Map.Entry<Site, String>> liveBatches = new ArrayList<>();
  private final List<AnswerStream> streams = new ArrayList<>();
  private int firstItem;

  ClusterScenario(long seed, boolean spares) {
    SplittableRandom draw = new SplittableRandom(~seed);
    cluster =
        new SimulatedCluster(
            seed,
            SimulatedCluster.Shape.drawRandom(
                draw, spares ? draw.nextInt(2, 4) : draw.nextInt(1, 6)),
            spares);
    client = new RecordingClient(cluster);
    faults = new FaultInjector(cluster);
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
    runCommands(administrator);
    return checkStreams();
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
    if (random.nextDouble() < faultRate) {
      faults.injectFault();
    }
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> insertBatch();
      case 6, 7, 8, 9 -> expireBatch();
      case 10, 11, 12, 13, 14, 15 -> sendQuery();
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
    IntStream.range(0, cluster.sites.size()).forEach(site -> client.insertBatch(site, "tea jam"));
    checkQuiescentSets();
    client.queryCounts("0.1");
  }

  /** Does the same with watches alone, and a window large enough for drift steps above 1. */
  CheckReport.Totals runWatches() {
    for (int site = 0; site < cluster.sites.size(); site++) {
      for (int batch = 0; batch < 4; batch++) {
        liveBatches.add(
            Map.entry(
                cluster.sites.get(site),
                client.insertBatch(
                    site,
                    Stream.generate(this::createBasket).limit(random.nextInt(200)).toList())));
      }
    }
    double faultRate = random.nextInt(4) == 0 ? 0 : random.nextDouble(0.3);
    for (int step = 0; step < STEP_COUNT / 2; step++) {
      if (step % 25 == 0) {
        Threshold threshold =
            random.nextBoolean()
                ? new Threshold.MinCount(random.nextInt(50, 500))
                : Threshold.parseSupport(random.nextInt(10, 70) + "%");
        streams.add(client.startWatch(cluster.getLeader().getEngine(), threshold));
      }
      if (random.nextDouble() < faultRate) {
        faults.injectFault();
      }
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3, 4 -> insertBatch();
        case 5, 6, 7 -> expireBatch();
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
    client.checkFrequentSets();
  }

  long countDriftSummaries() {
    return cluster.sumCounter("bordermine.drift.summaries");
  }

  private CheckReport.Totals checkStreams() {
    for (AnswerStream stream : streams) {
      assertTrue(stream.error == null || stream.error.getCode() != ErrorCode.INTERNAL);
    }
    return client.checkHistory();
  }

  long getEventCount() {
    return cluster.simulation.getEventCount();
  }

  private void insertBatch() {
    Site site = faults.chooseElement(cluster.sites);
    firstItem += random.nextInt(8) == 0 ? 1 : 0;
    int size = random.nextInt(random.nextBoolean() ? 4 : random.nextInt(8) == 0 ? 600 : 60);
    List<List<String>> baskets =
        random.nextInt(8) == 0
            ? Collections.nCopies(size, createBasket())
            : Stream.generate(this::createBasket).limit(size).toList();
    String batchId = client.createBatch(site, baskets);
    for (int attempt = random.nextInt(5) == 0 ? 2 : 1; attempt > 0; attempt--) {
      var _ =
          client
              .sendWrite(site, batchId, true)
              .thenRun(() -> liveBatches.add(Map.entry(site, batchId)));
    }
  }

  private List<String> createBasket() {
    return Stream.generate(() -> "item-" + (firstItem + random.nextInt(1 + random.nextInt(12))))
        .limit(random.nextInt(1, 8))
        .distinct()
        .toList();
  }

  private void expireBatch() {
    if (!liveBatches.isEmpty()) {
      Map.Entry<Site, String> batch = liveBatches.remove(random.nextInt(liveBatches.size()));
      var _ = client.sendWrite(batch.getKey(), batch.getValue(), false);
    }
  }

  private void sendQuery() {
    QueryEngine engine =
        (random.nextInt(4) == 0 ? faults.chooseElement(cluster.coordinators) : cluster.getLeader())
            .getEngine();
    Threshold threshold =
        random.nextInt(4) == 0
            ? new Threshold.MinCount(random.nextInt(1, 60))
            : Threshold.parseSupport(faults.chooseElement(SUPPORTS));
    AnswerStream stream =
        random.nextInt(30) == 0
            ? client.startWatch(engine, threshold)
            : client.sendQuery(
                engine,
                threshold,
                faults.chooseElement(List.of(AllowLag.values())),
                Duration.ofMillis(random.nextInt(30_000)));
    streams.add(stream);
    if (random.nextInt(15) == 0) {
      cluster.simulation.schedule(
          Duration.ofMillis(random.nextInt(200)), stream.subscription::cancel);
    }
  }
}
