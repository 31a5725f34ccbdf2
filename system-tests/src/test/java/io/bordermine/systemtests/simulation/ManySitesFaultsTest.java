package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Faults during cold queries and growth, with enough sites and baskets for speculation and its
 * preview. The properties {@code firstSeed} and {@code seedCount} select the runs.
 */
class ManySitesFaultsTest {
  private static final List<String> SUPPORTS = List.of("0.5", "0.2", "0.1", "0.1", "0.04");

  @Test
  void everyPromiseHoldsWhenNodesFailDuringColdQueries() {
    SeededRuns.runSeeds(3, ManySitesFaultsTest::runSeed).forEach(System.out::println);
  }

  private static CheckReport.Totals runSeed(long seed) {
    RandomGenerator random = new SplittableRandom(~seed);
    var cluster =
        new SimulatedCluster(
            seed,
            new Shape(
                random.nextInt(40, 56),
                random.nextInt(4),
                random.nextBoolean() ? 1 : 3,
                1L << random.nextInt(8, 22),
                EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)));
    var client = new RecordingClient(cluster);
    var faults = new FaultInjector(cluster);
    List<Map.Entry<Site, String>> liveBatches = new ArrayList<>();
    for (int index = 0; index < cluster.sites.size(); index++) {
      String batchId = client.insertBatch(index, createBaskets(random, 700, index % 2));
      liveBatches.add(Map.entry(cluster.sites.get(index), batchId));
    }
    List<AnswerStream> streams = new ArrayList<>();
    for (String support : SUPPORTS) {
      for (int step = 0; step < 12; step++) {
        if (step % 4 == 0) {
          streams.add(
              client.sendQuery(
                  cluster.getLeader().getEngine(),
                  Threshold.parseSupport(support),
                  faults.chooseElement(List.of(AllowLag.values())),
                  Duration.ofSeconds(60)));
        } else if (random.nextInt(3) == 0) {
          var batch = liveBatches.remove(random.nextInt(liveBatches.size()));
          var _ = client.sendWrite(batch.getKey(), batch.getValue(), false);
        } else {
          Site site = faults.chooseElement(cluster.sites);
          var baskets = createBaskets(random, random.nextInt(1500), streams.size());
          var _ = client.sendWrite(site, client.createBatch(site, baskets), true);
        }
        cluster.simulation.runFor(
            Duration.ofMillis(random.nextInt(random.nextInt(8) == 0 ? 1500 : 40)));
        faults.injectFault();
      }
      faults.healAll();
      cluster.waitUntilRecovered();
      cluster.simulation.runFor(Duration.ofSeconds(3));
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));
    client.queryCounts(SUPPORTS.getLast());
    for (AnswerStream stream : streams) {
      assertTrue(stream.error == null || stream.error.getCode() != ErrorCode.INTERNAL);
    }
    assertTrue(cluster.sumCounter("bordermine.cross.site.replies", "task", "sample") > 0);
    return client.checkHistory();
  }

  private static List<List<String>> createBaskets(
      RandomGenerator random, int basketCount, int firstItem) {
    return Stream.generate(() ->
            Stream.generate(() -> "item-" + (firstItem + random.nextInt(1 + random.nextInt(20))))
                .limit(random.nextInt(2, 11))
                .distinct()
                .toList())
        .limit(basketCount)
        .toList();
  }
}
