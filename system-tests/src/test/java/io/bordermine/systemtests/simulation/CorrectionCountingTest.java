package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.BatchLimits;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.InsertOptions.Mode;
import io.bordermine.site.partitions.Load;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Exact answers follow corrections, and a correction costs only its own baskets. */
class CorrectionCountingTest {
  private static final int DAY_SIZE = 3000;

  private final SimulatedCluster cluster = new SimulatedCluster(1, Shape.createFlat(1));
  private final RecordingClient client = new RecordingClient(cluster);

  @Test
  void correctionCountsOnlyTheChangedBaskets() {
    insertReceipts("day", 0, Mode.ADD, 0, 0, DAY_SIZE, "\"tea\"");
    assertEquals(Map.of("tea", (long) DAY_SIZE), client.queryCounts("0.1"));
    long updatedCount = countUpdatedBaskets();
    for (int round = 1; round <= 10; round++) {
      insertReceipts("replace-" + round, 0, Mode.REPLACE_RECEIPTS, 0, round, 1, "\"rye\"");
      insertReceipts("void-" + round, 0, Mode.REPLACE_RECEIPTS, 0, 100 + round, 1, "");
      assertEquals(Map.of("tea", DAY_SIZE - 2L * round), client.queryCounts("0.1"));
    }
    assertTrue(
        countUpdatedBaskets() - updatedCount < DAY_SIZE / 10,
        () -> countUpdatedBaskets() + " baskets");
  }

  @Test
  void stagedBasketsCountOnlyFromTheirActivation() {
    insertReceipts("first", 0, Mode.ADD, 0, 0, 100, "\"tea\"");
    insertReceipts("second", 1, Mode.ADD, 0, 0, 100, "\"tea\"");
    insertReceipts("fix.1", 0, Mode.STAGE, 0, 0, 70, "\"jam\"");
    assertEquals(Map.of("tea", 200L), client.queryCounts("0.1"));
    insertReceipts("fix", 1, Mode.REPLACE_DATES, 1, 0, 30, "\"rye\"");
    insertReceipts("void", 0, Mode.REPLACE_RECEIPTS, 0, 0, 5, "");
    assertEquals(Map.of("jam", 65L, "rye", 30L), client.queryCounts("0.1"));
    for (String batchId : List.of("first", "fix.1")) {
      cluster.simulation.waitFor(getIngestion().expireBatch(batchId), SimulatedCluster.TIMEOUT);
    }
    assertEquals(Map.of("rye", 30L), client.queryCounts("0.1"));
  }

  @Test
  void stagedBasketsAreOnNoDate() {
    insertReceipts("small", 0, Mode.ADD, 0, 0, 1, "\"tea\"");
    insertReceipts("fix.1", 0, Mode.STAGE, 0, 0, 70, "\"jam\"");
    assertEquals(List.of(1L), fetchBasketCountsByDay());
    insertReceipts("fix", 1, Mode.REPLACE_DATES, 1, 0, 30, "\"rye\"");
    assertEquals(List.of(30L, 70L), fetchBasketCountsByDay());
  }

  @Test
  void undatedBasketsRefuseAScopeWithDates() {
    var load = Load.of(Load.Operation.CREATE, IdFields.UNSTATED, null);
    var batch =
        EncodedBatch.of(NdjsonParser.parse("[\"tea\"]".getBytes(UTF_8), BatchLimits.INGESTION));
    cluster.simulation.waitFor(
        getIngestion().insertBatch("trial", null, batch, InsertOptions.of(load, false, 0, false)),
        SimulatedCluster.TIMEOUT);
    assertEquals(Map.of("tea", 1L), client.queryCounts("0.1"));
    AnswerStream refused = queryDates();
    assertEquals(List.of(), refused.answers);
    assertEquals(ErrorCode.INVALID_ARGUMENT, requireNonNull(refused.error).getCode());

    cluster.simulation.waitFor(getIngestion().expireBatch("trial"), SimulatedCluster.TIMEOUT);
    insertReceipts("dated", 0, Mode.ADD, 0, 0, 2, "\"jam\"");
    assertEquals(1, queryDates().getExactAnswer().itemsets().getRowCount());
  }

  private AnswerStream queryDates() {
    var dates = new PlanScope(LocalDate.EPOCH, LocalDate.MAX, null, List.of());
    AnswerStream stream =
        client.sendQuery(
            cluster.getLeader().getEngine(),
            new QueryEngine.Query(
                Threshold.parseSupport("10%"),
                QueryEngine.AllowLag.NONE,
                SimulatedCluster.TIMEOUT,
                false,
                false,
                new QueryEngine.Scope(Set.of(), dates),
                QueryEngine.Restriction.NONE));
    cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
    return stream;
  }

  private List<Long> fetchBasketCountsByDay() {
    var _ = client.queryCounts("0.1");
    var scope =
        new QueryEngine.Scope(
            Set.of(), new PlanScope(LocalDate.EPOCH, LocalDate.MAX, null, List.of()));
    return cluster
        .simulation
        .waitFor(
            cluster
                .getLeader()
                .getEngine()
                .describeWindows(
                    new QueryEngine.WindowRequest(
                        scope, true, List.of(), null, Map.of(), SimulatedCluster.TIMEOUT)),
            SimulatedCluster.TIMEOUT)
        .values()
        .stream()
        .flatMap(window -> Objects.requireNonNull(window.dates()).countsByDay().values().stream())
        .sorted()
        .toList();
  }

  private long countUpdatedBaskets() {
    return cluster.sumCounter("bordermine.border.updated.baskets");
  }

  private IngestionService getIngestion() {
    return cluster.sites.getFirst().primary().getIngestion();
  }

  private void insertReceipts(
      String batchId, int day, Mode mode, int partCount, int firstId, int count, String items) {
    String body =
        IntStream.range(firstId, firstId + count)
            .mapToObj(id -> "{\"id\":%d,\"items\":[%s]}\n".formatted(id, items))
            .collect(Collectors.joining());
    var batch = EncodedBatch.of(NdjsonParser.parse(body.getBytes(UTF_8), BatchLimits.INGESTION));
    cluster.simulation.waitFor(
        getIngestion()
            .insertBatch(
                batchId,
                SimulatedHistory.START_DATE.plusDays(day),
                batch,
                new InsertOptions(mode, false, partCount)),
        SimulatedCluster.TIMEOUT);
  }
}
