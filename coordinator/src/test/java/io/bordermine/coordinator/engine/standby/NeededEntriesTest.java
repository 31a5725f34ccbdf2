package io.bordermine.coordinator.engine.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.engine.storage.Chunk;
import io.bordermine.coordinator.engine.storage.LogEntry;
import io.bordermine.protocol.wire.ForecastHeader;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.StoredAdvance;
import io.bordermine.protocol.wire.StoredCheckpoint;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.StoredManifest;
import io.bordermine.protocol.wire.StoredTier;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The offset of each entry is its index. */
class NeededEntriesTest {
  private static LogRecord.Builder createAdvance(long tierId, String site) {
    return LogRecord.newBuilder()
        .setTierId(tierId)
        .setAdvance(
            StoredAdvance.newBuilder().setTarget(StoredContribution.newBuilder().setSite(site)));
  }

  private static LogRecord.Builder createManifest(long tierId) {
    return LogRecord.newBuilder()
        .setTierId(tierId)
        .setTier(StoredTier.newBuilder().setManifest(StoredManifest.getDefaultInstance()));
  }

  private static LogRecord.Builder createCheckpoint(long tierId, long manifestOffset) {
    return LogRecord.newBuilder()
        .setTierId(tierId)
        .setCheckpoint(StoredCheckpoint.newBuilder().setManifestOffset(manifestOffset));
  }

  private static List<Long> listNeededOffsets(LogRecord.Builder... headers) {
    List<LogEntry> log =
        IntStream.range(0, headers.length)
            .mapToObj(index -> new LogEntry(new Chunk(index, 1, 0, 0), headers[index].build()))
            .toList();
    NeededEntries needed = new NeededEntries();
    needed.prependSegment(log.subList(3, log.size()));
    needed.prependSegment(log.subList(0, 3));
    return needed.takeEntries(log.size()).stream().map(entry -> entry.chunk().offset()).toList();
  }

  @Test
  void checkpointSupersedesItsTiersEntriesExceptForecastsAndLastReplies() {
    assertEquals(
        List.of(1L, 3L, 4L, 6L, 7L, 8L),
        listNeededOffsets(
            createManifest(1),
            LogRecord.newBuilder().setTierId(1).setForecast(ForecastHeader.getDefaultInstance()),
            createAdvance(1, "north"),
            createAdvance(1, "south"),
            createManifest(2),
            LogRecord.newBuilder(),
            createManifest(1),
            createAdvance(1, "north"),
            createCheckpoint(1, 6)));
  }

  @Test
  void checkpointWithoutItsManifestLeavesTheEarlierOne() {
    assertEquals(
        List.of(1L, 2L, 3L, 4L, 6L),
        listNeededOffsets(
            createManifest(1),
            createManifest(1),
            createCheckpoint(1, 1),
            createAdvance(1, "north"),
            createAdvance(1, "north"),
            LogRecord.newBuilder(),
            createCheckpoint(1, 5)));
  }
}
