package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.BatchLimits;
import io.bordermine.node.NodeTuning;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.InsertOptions.Mode;
import io.bordermine.site.replication.WriteRequest;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts stay exact when the log drops a batch that has been revised since they were taken. */
class DroppedBatchTest {
  private static final int RETAINED_RECORD_COUNT = 10;

  /** More than the sequences of one merged segment. */
  private static final int SMALL_BATCH_COUNT = 300;

  private final SimulatedCluster cluster = startCluster();
  private final SimulatedCluster.Site site = cluster.sites.getFirst();
  private final RecordingClient client = new RecordingClient(cluster);
  private int nextReceiptId;
  private int corruptedReplyCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerCopyCountsNoDroppedBatch(boolean staged) {
    if (staged) {
      insertReceipts("old.1", Mode.STAGE, 0, 10, "\"tea\"");
      insertReceipts("old", Mode.REPLACE_DATES, 10, 1, "\"tea\"");
    } else {
      insertReceipts("old", Mode.ADD, 0, 10, "\"tea\"");
      insertReceipts("old.1", Mode.REPLACE_RECEIPTS, 0, 5, "");
    }
    nextReceiptId = 100;
    // They are too many for a relocation, and so keep the base below the former copy's window.
    IntStream.range(0, 100).forEach(index -> insertTea("kept-" + index, 1));
    assertEquals(Map.of("tea", staged ? 111L : 105L), client.queryCounts("50%"));
    Copy former = site.primary();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    former.machine.pause();
    cluster.simulation.waitUntil(
        () -> !site.getCopies().contains(former), SimulatedCluster.TIMEOUT);
    former.machine.resume();
    cluster.waitUntilHealthy();

    dropBatches("old.1", "old");
    assertEquals(2, former.getLog().getBaseSequence());
    for (Copy copy : site.getCopies()) {
      cluster.simulation.waitUntil(
          () -> site.nodes().stream().allMatch(Copy::isVoter), SimulatedCluster.TIMEOUT);
      copy.machine.crash();
      cluster.simulation.runFor(Duration.ofSeconds(20));
      cluster.startIfStopped(copy.machine);
    }
    cluster.waitUntilHealthy();
    assertEquals(former, site.primary());
    // The other copy must not answer in its place.
    cluster.simulation.getNetwork().cutLink(site.replica().id, "coordinator-0");
    assertEquals(100, lookUpTea());
    assertEquals(Map.of("tea", 100L), client.queryCounts("10%"));
    assertNoMismatch();
  }

  @Test
  void refreshSubtractsOnlyTheRemainingBaskets() {
    countCorrectedBatch();
    cluster.getLeader().machine.pause();
    dropBatches("old", "void");
    cluster.getLeader().machine.resume();
    assertEquals(Map.of("tea", 40_000L + SMALL_BATCH_COUNT), client.queryCounts("50%"));
    assertNoMismatch();
  }

  @Test
  void lookupSubtractsOnlyTheRemainingBaskets() {
    countCorrectedBatch();
    // Without its tiers, the coordinator refreshes none of the site's counts.
    cluster.getLeader().machine.losePower();
    cluster.getLeader().machine.getDisk().wipe();
    dropBatches("old", "void");
    cluster.startIfStopped(cluster.getLeader().machine);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertEquals(40_000 + SMALL_BATCH_COUNT, lookUpTea());
    assertNoMismatch();
  }

  /** A site of release 0.5.0 may send such a refresh, or have sent it before an upgrade. */
  @Test
  void coordinatorDiscardsATierWhoseBasketsContradictTheLog() {
    insertTea("first", 20);
    assertEquals(Map.of("tea", 20L), client.queryCounts("50%"));
    cluster.simulation.getNetwork().addTap(this::corruptFirstRefresh);
    insertTea("second", 10);
    assertEquals(Map.of("tea", 30L), client.queryCounts("50%"));
    assertEquals(1, corruptedReplyCount);
  }

  @Test
  void copyThatCannotReadItsWindowIsNotAskedWithoutEnd() {
    insertTea("first", 20);
    cluster.simulation.getNetwork().addTap(this::refuseCountsOfPrimary);
    assertEquals(20, lookUpTea());
    assertEquals(Map.of("tea", 20L), client.queryCounts("50%"));
    assertTrue(
        corruptedReplyCount > 0 && corruptedReplyCount < 100, corruptedReplyCount + " refusals");
  }

  private void refuseCountsOfPrimary(SimulatedNetwork.Message message) {
    Reply reply = parseUpstreamMessage(message).getReply();
    if (message.source().equals(site.primary().id)
        && (!reply.getCounts().isEmpty()
            || reply.getRangesList().stream()
                .anyMatch(range -> range.getLookupCountsCount() > 0))) {
      Refusal.Builder refusal =
          Refusal.newBuilder()
              .setRequestId(reply.getRequestId())
              .setSite(site.id())
              .setReason(RefusalReason.HISTORY_RECLAIMED);
      replacePayload(
          message,
          IntStream.range(0, message.payload().length)
              .mapToObj(length ->
                  UpstreamMessage.newBuilder().setRefusal(refusal.setMessage("x".repeat(length)))));
    }
  }

  private static UpstreamMessage parseUpstreamMessage(SimulatedNetwork.Message message) {
    try {
      return message.service().equals(Uplink.SERVICE) && message.target().startsWith("coordinator")
          ? UpstreamMessage.parseFrom(message.payload())
          : UpstreamMessage.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A tap can change a message only in place, so it takes the first candidate of equal length. */
  private void replacePayload(
      SimulatedNetwork.Message message, Stream<UpstreamMessage.Builder> candidates) {
    byte[] replacement =
        candidates
            .map(candidate -> candidate.build().toByteArray())
            .filter(bytes -> bytes.length == message.payload().length)
            .findFirst()
            .orElseThrow();
    System.arraycopy(replacement, 0, message.payload(), 0, replacement.length);
    corruptedReplyCount++;
  }

  private void corruptFirstRefresh(SimulatedNetwork.Message message) {
    Reply reply = parseUpstreamMessage(message).getReply();
    if (corruptedReplyCount == 0 && !reply.getCounts().isEmpty()) {
      SparseVector counts = VectorCodec.decode(reply.getCounts());
      replacePayload(
          message,
          IntStream.range(1, 10)
              .mapToObj(error -> VectorCodec.encode(counts.mapValues((_, count) -> count - error)))
              .map(wrong ->
                  UpstreamMessage.newBuilder().setReply(reply.toBuilder().setCounts(wrong))));
    }
  }

  /** Leaves the batch's first revision in a merged segment, and its second in the counts. */
  private void countCorrectedBatch() {
    insertTea("old", 10);
    IntStream.range(0, SMALL_BATCH_COUNT).forEach(index -> insertTea("small-" + index, 1));
    insertTea("large", 40_000);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    insertReceipts("void", Mode.REPLACE_RECEIPTS, 0, 5, "");
    assertEquals(Map.of("tea", 40_005L + SMALL_BATCH_COUNT), client.queryCounts("50%"));
  }

  private void dropBatches(String... batchIds) {
    // Ends the leader's long poll, whose reply would move the counts past the expiry.
    insertReceipts("jam", Mode.ADD, nextReceiptId++, 1, "\"jam\"");
    cluster.simulation.runFor(Duration.ofSeconds(1));
    List.of(batchIds).forEach(this::expireBatch);
    for (int round = 0; round < 4; round++) {
      for (int index = 0; index < RETAINED_RECORD_COUNT / 2; index++) {
        insertTea("filler-%d-%d".formatted(round, index), 1);
        expireBatch("filler-%d-%d".formatted(round, index));
      }
      cluster.simulation.runFor(Duration.ofSeconds(3));
    }
    assertTrue(site.nodes().stream().allMatch(node -> node.getLog().getBaseSequence() > 0));
  }

  private void assertNoMismatch() {
    assertEquals(
        List.of(), List.copyOf(cluster.meters.find("bordermine.window.mismatches").meters()));
  }

  private long lookUpTea() {
    var request =
        new QueryEngine.CountRequest(
            List.of(List.of("tea")),
            QueryEngine.AllowLag.NONE,
            SimulatedCluster.TIMEOUT,
            QueryEngine.Scope.ALL,
            null);
    return cluster
        .simulation
        .waitFor(cluster.getLeader().getEngine().countItemsets(request), SimulatedCluster.TIMEOUT)
        .countsBySite()
        .values()
        .stream()
        .mapToLong(counts -> counts.lower()[0])
        .sum();
  }

  private void expireBatch(String batchId) {
    cluster.simulation.waitFor(
        site.primary().getIngestion().expireBatch(new WriteRequest.Expiry(batchId, true, Set.of())),
        SimulatedCluster.TIMEOUT);
  }

  private void insertTea(String batchId, int count) {
    insertReceipts(batchId, Mode.ADD, nextReceiptId, count, "\"tea\"");
    nextReceiptId += count;
  }

  private void insertReceipts(String batchId, Mode mode, int firstId, int count, String items) {
    String body =
        IntStream.range(firstId, firstId + count)
            .mapToObj(id -> "{\"id\":%d,\"items\":[%s]}\n".formatted(id, items))
            .collect(Collectors.joining());
    cluster.simulation.waitFor(
        site.primary()
            .getIngestion()
            .insertBatch(
                batchId,
                SimulatedHistory.START_DATE,
                EncodedBatch.of(NdjsonParser.parse(body.getBytes(UTF_8), BatchLimits.INGESTION)),
                new InsertOptions(mode, false, mode == Mode.REPLACE_DATES ? 1 : 0)),
        SimulatedCluster.TIMEOUT);
  }

  private static SimulatedCluster startCluster() {
    NodeTuning tuning = Shape.createFlat(1).tuning();
    var log = new LogSettings(4096, 1024, 16_384, Duration.ofSeconds(1), RETAINED_RECORD_COUNT);
    return new SimulatedCluster(
        1,
        new Shape(
            1,
            0,
            1,
            null,
            new NodeTuning(tuning.engine(), log, tuning.border(), tuning.borderBytes())),
        true);
  }
}
