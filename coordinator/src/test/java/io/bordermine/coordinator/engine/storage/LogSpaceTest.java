package io.bordermine.coordinator.engine.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log of 320 live records, of which a round of cleaning writes 10. */
class LogSpaceTest {
  private static final int RECORD_BYTES = 1000;
  private static final int LIVE_COUNT = 320;
  private static final int SMALL_SIZE = 100;
  private static final int LARGE_SIZE = 1000;
  private static final int LARGEST_SIZE = 10_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("coordinator");
  private final ReplyLog log;
  private final LogSpace space;
  private final SiteVector vector;
  private boolean hasLaggingFollower;

  LogSpaceTest() throws IOException {
    log = new ReplyLog(node.start(), RECORD_BYTES, new SimpleMeterRegistry());
    log.startEpoch(1);
    space = new LogSpace(log, SMALL_SIZE, () -> hasLaggingFollower);
    vector = appendRecords(LIVE_COUNT);
    space.setLiveBytes(vector.countBytes());
    space.setMaxPlanSize(LARGEST_SIZE);
  }

  private SiteVector appendRecords(int count) {
    Reply payload =
        Reply.newBuilder().setCounts(ByteString.copyFrom(new byte[RECORD_BYTES])).build();
    SiteVector appended = SiteVector.EMPTY;
    for (int index = 0; index < count; index++) {
      appended =
          appended.append(
              SiteVector.of(
                  List.of(log.appendRecord(LogRecord.newBuilder(), payload, LogParts.MAIN))));
    }
    simulation.waitFor(log.syncWrites(), Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(100));
    return appended;
  }

  /** The disk's reserve is a tenth of its capacity. */
  private void limitSpareRecords(int count) {
    node.getDisk()
        .setCapacityBytes(
            (node.getDisk().countStoredBytes() + (count + 1L) * vector.largestChunk().countBytes())
                * 10
                / 9);
    appendRecords(1);
  }

  /** Returns how many bulk refreshes, each as large as a record, the largest tier may request. */
  private int requestBulkRefreshes(boolean isInUse) {
    int count = 0;
    for (; count < LIVE_COUNT && space.allowsRefresh(LARGEST_SIZE, isInUse); count++) {
      space.reserveRefresh(1, "site-" + count, vector, 1);
    }
    return count;
  }

  @Test
  void unusedTierRequestsOnlyWhatFitsTheTargetSize() {
    assertEquals(LIVE_COUNT / 3.0, requestBulkRefreshes(false), 5);
    assertTrue(space.allowsRefresh(LARGEST_SIZE, true));
    space.releaseRefresh(1, "site-0");
    assertTrue(space.allowsRefresh(LARGEST_SIZE, false));
  }

  @Test
  void shortDiskPausesTheLargestTierFirstAndNeverASmallOne() {
    limitSpareRecords(100);
    assertEquals(60, requestBulkRefreshes(true), 2);
    assertTrue(space.allowsRefresh(LARGE_SIZE, true));
    appendRecords(25);
    assertFalse(space.allowsRefresh(LARGE_SIZE, true));
    assertTrue(space.allowsRefresh(SMALL_SIZE, true));
    space.retainTiers(List.of());
    assertTrue(space.allowsRefresh(LARGEST_SIZE, true));
  }

  @Test
  void nothingPausesUnlessCleaningCanEndThePause() {
    limitSpareRecords(30);
    assertTrue(space.allowsRefresh(LARGEST_SIZE, true), "without garbage");
    appendRecords(10);
    assertFalse(space.allowsRefresh(LARGEST_SIZE, true));
    space.setCleanerStalled(true);
    assertTrue(space.allowsRefresh(LARGEST_SIZE, true), "with a stalled cleaner");
    space.setCleanerStalled(false);
    node.getDisk().setAlmostFull(true);
    appendRecords(1);
    assertTrue(space.allowsRefresh(LARGEST_SIZE, true), "after a failed write");
    node.getDisk().setAlmostFull(false);
    appendRecords(1);
    assertFalse(space.allowsRefresh(LARGEST_SIZE, true));
  }

  @Test
  void laggingFollowerPausesOnlyAnUnusedTier() {
    hasLaggingFollower = true;
    assertFalse(space.allowsRefresh(LARGEST_SIZE, false));
    assertTrue(space.allowsRefresh(LARGEST_SIZE, true));
  }
}
