package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The edge cases of exact mining, and the work that each may cause. */
class BorderMaintenanceTest extends SimulatedClusterTest {
  private static String joinItems(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "i" + index)
        .collect(Collectors.joining(" "));
  }

  private EngineStatus getStatus() {
    return cluster.simulation.waitFor(
        cluster.getLeader().getEngine().getStatus(), SimulatedCluster.TIMEOUT);
  }

  @Test
  void emptyWindowHasNoFrequentItemsets() {
    startCluster(3);
    assertEquals(Map.of(), client.queryCounts("0.5"));
    String batchId = client.insertBatch(1, "tea");
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.5"));
    client.expireBatch(1, batchId);
    assertEquals(Map.of(), client.queryCounts("0.5"));
  }

  @Test
  void countExactlyAtTheThresholdIsFrequent() {
    startCluster(2);
    client.insertBatch(0, "3x tea jam / 47x rye");
    client.insertBatch(1, "4x tea jam / 40x rye / 6x oil");
    assertEquals(
        Map.of("jam", 7L, "tea", 7L, "jam tea", 7L, "rye", 87L), client.queryCounts("0.07"));
  }

  @Test
  void expiryAloneMakesAnItemsetFrequent() {
    startCluster(2);
    client.insertBatch(0, "5x tea jam");
    String batchId = client.insertBatch(1, "95x rye");
    assertEquals(Map.of("rye", 95L), client.queryCounts("0.5"));
    client.expireBatch(1, batchId);
    assertEquals(Map.of("jam", 5L, "tea", 5L, "jam tea", 5L), client.queryCounts("0.5"));
  }

  @Test
  void moreThan65536ItemsAreCounted() {
    startCluster(2);
    client.insertBatch(
        0, IntStream.range(0, 70_000).mapToObj(index -> List.of("i" + index)).toList());
    client.insertBatch(1, "i69998 i69999");
    assertEquals(70_001, client.queryCounts("0.00001").size());
  }

  @Test
  void veryLongBasketIsCounted() {
    startCluster(2);
    client.insertBatch(0, "9x i7 i4999");
    assertEquals(3, client.queryCounts("0.5").size());
    client.insertBatch(1, joinItems(5000));
    assertEquals(Map.of("i7", 10L, "i4999", 10L, "i4999 i7", 10L), client.queryCounts("0.5"));
  }

  @Test
  void warmQueryScansNoWindow() {
    startCluster(3);
    insertAtEverySite("40x tea jam / 50x rye jam / 10x oil tea");
    client.queryCounts("0.2");
    runSeconds(60);
    long scanCount = cluster.sumCounter("bordermine.window.scans");
    client.expireBatch(0, client.insertBatch(0, "3x rye tea"));
    client.insertBatch(1, "2x tea jam / new");
    assertEquals(122, client.queryCounts("0.3").get("jam tea"));
    assertEquals(scanCount, cluster.sumCounter("bordermine.window.scans"));
  }

  @Test
  void flashSaleAtOneSiteCausesNoPoll() {
    startCluster(20);
    insertAtEverySite("25x tea / 25x jam / 25x rye / 25x oil");
    client.queryCounts("0.2");
    long pollCount = cluster.sumCounter("bordermine.polled.itemsets");
    client.insertBatch(7, "60x tea jam rye oil");
    assertEquals(4, client.queryCounts("0.2").size());
    runSeconds(10);
    assertEquals(pollCount, cluster.sumCounter("bordermine.polled.itemsets"));
  }

  @Test
  void bulkOrderIsRefusedOnlyWhenItIsFrequentInTheChain() {
    startCluster(2);
    client.insertBatch(0, "2x " + joinItems(18));
    client.insertBatch(1, "8x rye");
    assertEquals(Map.of("rye", 8L), client.queryCounts("0.3"));
    BordermineException error =
        assertThrows(BordermineException.class, () -> client.queryCounts("0.2"));
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode());
    assertTrue(
        error.toString().contains("minCount 3 (minSupport 30%) would fit"), error.toString());
    assertEquals(Map.of("rye", 8L), client.queryCounts("0.3"));
  }

  @Test
  void refusalSuggestsTheLowestThresholdThatFits() {
    startCluster(
        SimulatedCluster.Shape.createFlat(1)
            .withEngine(new EngineSettings(false, 100, 400, 10_000, 0.75)));
    client.insertBatch(0, "99x rye tea / 1x " + joinItems(500));
    assertEquals(3, client.queryCounts("0.1").size());
    BordermineException error =
        assertThrows(BordermineException.class, () -> client.queryCounts("0.01"));
    assertTrue(error.toString().contains("minCount 2 (minSupport 2%) would fit"), error.toString());
    assertEquals(3, client.queryCounts("0.02").size());
  }

  @Test
  void expansionProceedsInChunksWhenSitesWouldReportTooMuch() {
    startCluster(
        SimulatedCluster.Shape.createFlat(2)
            .withEngine(new EngineSettings(false, 10_000, 40_000, 20, 0.75)));
    insertAtEverySite("5x " + joinItems(10));
    assertEquals(1023, client.queryCounts("0.5").size());
    assertTrue(cluster.sumCounter("bordermine.expansion.steps") > 1023 / 20);
  }

  @Test
  void growthForAHighThresholdKeepsALowFloor() {
    startCluster(
        SimulatedCluster.Shape.createFlat(1)
            .withEngine(EngineSettings.create(false, 1_000_000, 0.75)));
    client.insertBatch(0, "10x " + joinItems(18) + " / 40x rye");
    assertEquals(1 << 18, client.queryCounts("0.1").size());
    client.insertBatch(0, "40x tea");
    assertEquals(Map.of("rye", 40L, "tea", 40L), client.queryCounts("0.4"));
    assertTrue(getStatus().tiers().stream().allMatch(tier -> tier.floorSupport() < 0.1));
  }

  @Test
  void planShrinksAfterItsItemsetsExpire() {
    startCluster(2);
    insertAtEverySite("50x rye");
    String batchId = client.insertBatch(0, "50x " + joinItems(12));
    assertEquals(4096, client.queryCounts("0.2").size());
    client.expireBatch(0, batchId);
    runSeconds(30);
    assertEquals(
        List.of(1),
        getStatus().tiers().stream().map(EngineStatus.TierStatus::trackedItemsetCount).toList());
  }

  @Test
  void countAheadMakesALowerThresholdWarm() {
    startCluster(
        SimulatedCluster.Shape.createFlat(2)
            .withEngine(EngineSettings.create(true, 100_000, 0.75)));
    insertAtEverySite("49980x rye / 20x tea jam");
    runSeconds(30);
    long stepCount = cluster.sumCounter("bordermine.expansion.steps");
    assertEquals(40, client.runQuery("0.025%", AllowLag.NONE).getCounts().get("jam tea"));
    assertEquals(stepCount, cluster.sumCounter("bordermine.expansion.steps"));
  }

  @Test
  void lookupCountsInfrequentItemsetsBySite() {
    startCluster(SimulatedCluster.Shape.createFlat(2).withAggregators(1));
    client.insertBatch(0, "2x tea jam / rye");
    client.insertBatch(1, "tea jam rye");
    var counts =
        cluster
            .simulation
            .waitFor(
                cluster
                    .getLeader()
                    .getEngine()
                    .countItemsets(
                        new QueryEngine.CountRequest(
                            List.of(List.of("jam", "tea"), List.of("rye", "tea"), List.of("oil")),
                            QueryEngine.AllowLag.NONE,
                            SimulatedCluster.TIMEOUT,
                            QueryEngine.Scope.ALL,
                            null)),
                SimulatedCluster.TIMEOUT)
            .countsBySite();
    assertArrayEquals(new long[] {2, 0, 0}, Objects.requireNonNull(counts.get("site-000")).lower());
    assertArrayEquals(new long[] {1, 1, 0}, Objects.requireNonNull(counts.get("site-001")).upper());
  }
}
