package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus.FrequentSetStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Without queries, frequent sets stay current through summaries instead of refreshes. */
class DriftSummaryTest extends SimulatedClusterTest {
  private static final int ACTIVE_SECONDS = 130;

  private long countRefreshes() {
    return cluster.sumCounter("bordermine.site.refreshes");
  }

  private AnswerStream startWatch(Threshold threshold) {
    AnswerStream watch = client.startWatch(cluster.getLeader().getEngine(), threshold);
    runSeconds(5);
    return watch;
  }

  private FrequentSetStatus getBaseSet() {
    return client.getFrequentSets().stream()
        .filter(FrequentSetStatus::base)
        .findFirst()
        .orElseThrow();
  }

  /** O172. The last commit also lifts an interval with an absent site's width to the threshold. */
  @Test
  void watchReportsAChangeWhoseSetCannotBeProven() {
    startCluster(3);
    insertAtEverySite("100x rye / 30x tea");
    var threshold = new Threshold.MinCount(100);
    client.runUntilConverged(threshold, QueryEngine.Scope.ALL, Duration.ofSeconds(5));
    cluster.sites.getFirst().nodes().forEach(node -> node.machine.losePower());
    runSeconds(12);
    client.insertBatch(1, "75x oil");
    runSeconds(15);
    var watch = client.startWatch(cluster.getLeader().getEngine(), threshold);
    runSeconds(5);
    assertEquals(1, watch.answers.getLast().itemsets().getRowCount());

    client.insertBatch(1, "10x oil / 20x tea");
    runSeconds(10);

    ItemsetTable table = watch.answers.getLast().itemsets();
    assertTrue(
        IntStream.range(0, table.getRowCount())
            .mapToObj(table::getItems)
            .anyMatch(List.of("tea")::equals));
  }

  @Test
  void watchRefreshesOnlyWhenItsSetChanges() {
    startCluster(SimulatedCluster.Shape.createFlat(3).withAggregators(1));
    insertAtEverySite("600x rye / 400x tea jam");
    AnswerStream watch = startWatch(Threshold.parseSupport("0.3"));
    for (int batch = 0; batch < 11; batch++) {
      insertAtEverySite("30x rye");
      runSeconds(5);
    }
    client.insertBatch(0, "10x rye");
    runSeconds(5);
    assertEquals(1, watch.answers.size());
    assertEquals(0, countRefreshes());

    // Only minCount moves: from 1,200 to 1,201.
    client.insertBatch(1, "rye");
    runSeconds(5);
    assertEquals(2, watch.answers.size());
    assertEquals(Map.of("rye", 2801L), watch.getCounts());
    assertEquals(3, countRefreshes());
  }

  @Test
  void changesBelowOneStepAtEverySiteAddUp() {
    startCluster(4);
    insertAtEverySite("900x rye / 700x tea");
    AnswerStream watch = startWatch(new Threshold.MinCount(3200));
    for (int batch = 0; batch < 20; batch++) {
      assertEquals(1, watch.answers.size());
      insertAtEverySite("5x tea");
      runSeconds(5);
    }
    assertEquals(Map.of("rye", 3600L, "tea", 3200L), watch.getCounts());
  }

  @Test
  void untrackedItemAndPairBecomeFrequent() {
    startCluster(2);
    insertAtEverySite("900x rye / 900x tea");
    AnswerStream watch = startWatch(new Threshold.MinCount(1000));
    for (String itemset : List.of("rye tea", "jam")) {
      for (int batch = 0; batch < 20; batch++) {
        insertAtEverySite("25x " + itemset);
        runSeconds(5);
      }
      assertEquals(1000, watch.getCounts().get(itemset));
    }
  }

  @Test
  void roundedExcessesDoNotHideNewItem() {
    startCluster(4);
    insertAtEverySite("10000x rye");
    AnswerStream watch = startWatch(new Threshold.MinCount(920));
    // The quota is 123 and the excess step 32, so each site's estimated cap is 219.
    insertAtEverySite("230x jam");
    runSeconds(10);
    assertEquals(920, watch.getCounts().get("jam"));
  }

  @Test
  void baseSetChangesWithoutRefreshes() {
    startCluster(2);
    insertAtEverySite("19971x rye / 20x tea / 9x jam");
    assertEquals(2, client.queryCounts("0.05%").size());
    runSeconds(ACTIVE_SECONDS);
    FrequentSetStatus before = getBaseSet();
    long refreshCount = countRefreshes();
    insertAtEverySite("2x jam");
    runSeconds(10);
    assertEquals(List.of(2, 3), List.of(before.itemsetCount(), getBaseSet().itemsetCount()));
    assertTrue(getBaseSet().currentAtMillis() > before.currentAtMillis() + 5000);
    assertEquals(refreshCount, countRefreshes());
  }
}
