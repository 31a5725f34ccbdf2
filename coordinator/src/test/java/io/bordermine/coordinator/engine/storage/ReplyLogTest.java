package io.bordermine.coordinator.engine.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.protocol.wire.ForecastHeader;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplyLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int SEGMENT_BYTES = 100;

  /** The least size at which segments have parts. It holds four padded records. */
  private static final int SPLIT_SEGMENT_BYTES = 8192;

  /** One coordinator's log. Each record has its number in both the header and the payload. */
  private static final class Fixture {
    final Simulation simulation;
    final SimulatedNode node;
    final int segmentBytes;
    NodeRuntime runtime;
    ReplyLog log;

    Fixture(long seed) throws IOException {
      this(seed, SEGMENT_BYTES);
    }

    Fixture(long seed, int segmentBytes) throws IOException {
      this.segmentBytes = segmentBytes;
      simulation = new Simulation(seed);
      node = simulation.addNode("coordinator");
      runtime = node.start();
      log = openLog(runtime);
    }

    private ReplyLog openLog(NodeRuntime runtime) throws IOException {
      ReplyLog opened = new ReplyLog(runtime, segmentBytes, new SimpleMeterRegistry());
      opened.startEpoch(1);
      return opened;
    }

    void restart() throws IOException {
      runtime = node.start();
      log = openLog(runtime);
    }

    List<Chunk> appendRecords(long first, long last) {
      return LongStream.rangeClosed(first, last)
          .mapToObj(number ->
              log.appendRecord(
                  LogRecord.newBuilder().setTierId(number),
                  createPayload(number),
                  LogParts.getVectorPart((int) number % 2)))
          .toList();
    }

    private Reply createPayload(long number) {
      return Reply.newBuilder()
          .setRequestId(number)
          .setCounts(ByteString.copyFrom(new byte[segmentBytes == SEGMENT_BYTES ? 0 : 2048]))
          .build();
    }

    void syncWrites() {
      simulation.waitFor(log.syncWrites(), TIMEOUT);
      simulation.runFor(Duration.ofMillis(100));
    }

    /** Returns the number in the payload; 0 if it cannot be read. */
    long readNumber(Chunk chunk) {
      return simulation.waitFor(
          log.readPayload(chunk, Reply.parser(), runtime.workers())
              .handle((reply, failure) -> failure == null ? reply.getRequestId() : 0),
          TIMEOUT);
    }

    List<Long> readNumbers() {
      List<Long> numbers = new ArrayList<>();
      for (LogEntry entry : simulation.waitFor(log.readEntries(0, 1000), TIMEOUT)) {
        long number = readNumber(entry.chunk());
        if (number != 0) {
          assertEquals(entry.header().getTierId(), number);
          numbers.add(number);
        }
      }
      return numbers;
    }
  }

  private static LogUsage createUsage(long offset, SiteVector... used) {
    return new LogUsage(offset, offset, List.of(), List.of(used));
  }

  private static List<Long> listNumbers(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  @Test
  void smallReadPassesQueuedLargeReads() throws IOException {
    Fixture fixture = new Fixture(1);
    Reply largePayload = Reply.newBuilder().setCounts(ByteString.copyFrom(new byte[9000])).build();
    Chunk large = fixture.log.appendRecord(LogRecord.newBuilder(), largePayload, LogParts.MAIN);
    Chunk small = fixture.appendRecords(1, 1).getFirst();
    fixture.syncWrites();

    List<Chunk> completed = new ArrayList<>();
    List<Chunk> requested = new ArrayList<>(Collections.nCopies(60, large));
    requested.add(small);
    fixture.simulation.waitFor(
        CompletableFuture.allOf(
            requested.stream()
                .map(chunk ->
                    fixture
                        .log
                        .readPayload(chunk, Reply.parser(), Runnable::run)
                        .thenRun(() -> completed.add(chunk)))
                .toArray(CompletableFuture<?>[]::new)),
        TIMEOUT);

    assertTrue(completed.indexOf(small) < 20, "read number " + completed.indexOf(small));
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT_BYTES, SPLIT_SEGMENT_BYTES})
  void powerLossAtAnyDiskOperationLeavesAPrefixWithAllSyncedRecords(int segmentBytes)
      throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      Fixture fixture = new Fixture(seed, segmentBytes);
      fixture.appendRecords(1, 5);
      fixture.syncWrites();
      fixture
          .node
          .getDisk()
          .scheduleFault(seed % (segmentBytes == SEGMENT_BYTES ? 20 : 50), fixture.node::losePower);
      fixture.appendRecords(6, 15);
      fixture.simulation.runFor(Duration.ofMillis(500));
      fixture.node.losePower();
      fixture.restart();
      int count = fixture.readNumbers().size();
      assertTrue(count >= 5, "seed " + seed);
      fixture.appendRecords(count + 1, count + 3);
      fixture.syncWrites();
      assertEquals(listNumbers(1, count + 3), fixture.readNumbers(), "seed " + seed);
    }
  }

  @Test
  void corruptionOfAnyByteLosesRecordsOfOneSegmentAndAltersNone() throws IOException {
    Fixture fixture = new Fixture(1);
    List<Chunk> chunks = fixture.appendRecords(1, 9);
    fixture.syncWrites();
    SimulatedDisk disk = fixture.node.getDisk();
    SimulatedDisk.Snapshot intact = disk.takeSnapshot();
    assertEquals(3, intact.files().size());
    for (Map.Entry<String, byte[]> file : intact.files().entrySet()) {
      for (int offset = 0; offset < file.getValue().length; offset++) {
        fixture.node.crash();
        disk.restoreSnapshot(intact);
        disk.corruptFile(file.getKey(), offset);
        fixture.restart();
        int count = fixture.readNumbers().size();
        assertTrue(count >= 6 && count <= 8, count + " records");
        for (Chunk chunk : chunks.subList(0, 6)) {
          assertEquals(
              fixture.readNumber(chunk) != 0,
              fixture.log.isReadable(SiteVector.of(List.of(chunk))));
        }
      }
    }
  }

  @Test
  void fullDiskLosesOnlyItsOwnRecordsAndLeavesNoFile() throws IOException {
    Fixture fixture = new Fixture(1);
    SiteVector earlier = SiteVector.of(fixture.appendRecords(1, 3));
    fixture.syncWrites();
    fixture.node.getDisk().setFull(true);
    for (int number = 4; number <= 20; number++) {
      SiteVector lost = SiteVector.of(fixture.appendRecords(number, number));
      fixture.syncWrites();
      assertFalse(fixture.log.isReadable(earlier.append(lost)));
    }
    assertEquals(1, fixture.node.getDisk().takeSnapshot().files().size());
    fixture.node.getDisk().setFull(false);
    SiteVector later = SiteVector.of(fixture.appendRecords(21, 22));
    fixture.syncWrites();
    assertTrue(fixture.log.isReadable(earlier.append(later)));
    assertEquals(List.of(1L, 2L, 3L, 21L, 22L), fixture.readNumbers());
  }

  @Test
  void unusedSegmentIsDeletedBetweenUsedOnes() throws IOException {
    Fixture fixture = new Fixture(1);
    List<Chunk> chunks = fixture.appendRecords(1, 9);
    SiteVector used = SiteVector.of(chunks.subList(0, 1));
    fixture.simulation.waitFor(
        fixture.log.deleteUnusedFiles(createUsage(chunks.get(7).offset(), used)), TIMEOUT);
    assertEquals(List.of(1L, 2L, 3L, 7L, 8L, 9L), fixture.readNumbers());
    assertTrue(fixture.log.isReadable(used));
  }

  @Test
  void partOfOneGroupIsDeletedWhileOtherGroupsHaveNotBeenInspected() throws IOException {
    Fixture fixture = new Fixture(1, SPLIT_SEGMENT_BYTES);
    List<Chunk> chunks = fixture.appendRecords(1, 10);
    long end = fixture.log.getEndOffset();
    List<Long> groupOffsets = new ArrayList<>(Collections.nCopies(LogParts.GROUP_COUNT, 0L));
    groupOffsets.set(0, end);
    SiteVector used = SiteVector.of(chunks.subList(5, 6));
    fixture.simulation.waitFor(
        fixture.log.deleteUnusedFiles(new LogUsage(end, end, groupOffsets, List.of(used))),
        TIMEOUT);
    fixture.syncWrites();
    assertFalse(fixture.log.isReadable(SiteVector.of(chunks.subList(1, 2))));
    fixture.node.crash();
    fixture.restart();
    assertEquals(List.of(1L, 3L, 5L, 6L, 7L, 8L, 9L, 10L), fixture.readNumbers());
  }

  private static VectorStore createVectorStore(Fixture fixture) {
    return new VectorStore(
        new EngineContext(
            fixture.runtime,
            EngineSettings.create(false, 1000, EngineSettings.DEFAULT_ALPHA),
            EngineMetrics.register(new SimpleMeterRegistry()),
            new MemoryAccount(4L << 30),
            () -> {}),
        new LogReplicator(fixture.runtime, fixture.log, "coordinator", List.of(), Optional::empty));
  }

  @Test
  void failedMoveKeepsTheForecast() throws IOException {
    Fixture fixture = new Fixture(1);
    VectorStore vectors = createVectorStore(fixture);
    var header = VectorStore.createHeader(1).setForecast(ForecastHeader.newBuilder().setSite("a"));
    vectors.restoreForecast(new LogEntry(fixture.appendRecords(1, 1).getFirst(), header.build()));
    fixture.syncWrites();
    StoredForecast forecast = vectors.findLastForecast(1, "a").orElseThrow();
    SiteVector original = forecast.getChanges();
    fixture.node.getDisk().setFull(true);
    fixture.simulation.waitFor(vectors.moveForecast(forecast), TIMEOUT);
    assertEquals(1, vectors.getWriteFailureCount());
    assertTrue(vectors.isReadable(original));
    assertEquals(original, forecast.getChanges());
  }

  @Test
  void replacementIsNotDeletedBetweenItsWriteAndItsUse() throws IOException {
    Fixture fixture = new Fixture(1);
    VectorStore vectors = createVectorStore(fixture);
    SiteVector replacement = SiteVector.of(fixture.appendRecords(1, 1));
    List<SiteVector> used = new ArrayList<>();
    var replaced = vectors.replaceWhenWritten(replacement, used::add);
    fixture.appendRecords(2, 20);
    // An inspection at this moment does not list the replacement.
    LogUsage usage = createUsage(vectors.getUnreferencedOffset());
    fixture.simulation.waitFor(replaced, TIMEOUT);
    fixture.simulation.waitFor(vectors.deleteUnusedFiles(usage), TIMEOUT);
    assertEquals(List.of(replacement), used);
    assertTrue(vectors.isReadable(replacement));
  }

  @Test
  void retainedVectorOutlastsDeletionUntilItsLastReadEnds() throws IOException {
    Fixture fixture = new Fixture(1);
    VectorStore vectors = createVectorStore(fixture);
    SiteVector vector = SiteVector.of(fixture.appendRecords(1, 9).subList(4, 5));
    fixture.syncWrites();
    CompletableFuture<Void> read = new CompletableFuture<>();
    vectors.retainUntil(vector, read);
    vectors.retainUntil(vector, CompletableFuture.completedFuture(null));
    fixture.syncWrites();
    fixture.simulation.waitFor(
        vectors.deleteUnusedFiles(createUsage(vectors.getUnreferencedOffset() - 1)), TIMEOUT);
    assertEquals(listNumbers(4, 9), fixture.readNumbers());

    read.cancel(false);
    fixture.syncWrites();
    fixture.simulation.waitFor(
        vectors.deleteUnusedFiles(createUsage(vectors.getUnreferencedOffset() - 1)), TIMEOUT);
    assertEquals(listNumbers(7, 9), fixture.readNumbers());
    assertFalse(vectors.isReadable(vector));
  }
}
