package io.bordermine.site.window;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.replication.WriteResult;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AutomaticWindowTest {
  private static final LocalDate DAY_ZERO =
      LocalDate.ofInstant(SimulatedNode.START_TIME, ZoneOffset.UTC);

  private SimulatedSite site = SimulatedSite.startPair(90);

  @Test
  void expiresByDateAlsoWhenNoBatchArrives() {
    site.insertBatch("undated");
    site.waitFor(insertBatch("late", -88));
    advanceDays(0, 2);
    assertEquals(List.of(), getExpiredIds());
    advanceDays(2, 3);
    assertEquals(List.of("late"), getExpiredIds());
    advanceDays(3, 90);
    assertEquals(List.of("late"), getExpiredIds());
    advanceDays(90, 91);
    assertEquals(List.of("late", "undated"), getExpiredIds());
    assertTrue(site.waitFor(insertBatch("late", -88)).duplicate());
  }

  @Test
  void refusesDatesOutsideTheWindow() {
    setClocks(0, 0);
    site.assertRefused(ErrorCode.OUTSIDE_WINDOW, insertBatch("old", -91));
    site.assertRefused(ErrorCode.OUTSIDE_WINDOW, insertBatch("future", 2));
    assertEquals(1, site.waitFor(insertBatch("oldest", -90)).sequence());
    assertEquals(2, site.waitFor(insertBatch("tomorrow", 1)).sequence());
  }

  @Test
  void withoutWindowAcceptsAnyDateAndExpiresNothing() {
    site = SimulatedSite.startPair(0);
    site.waitFor(insertBatch("old", -5000));
    advanceDays(0, 2);
    assertEquals(List.of(), getExpiredIds());
  }

  @Test
  void expiresNothingWithoutTheCoordinatorsClock() {
    site.waitFor(insertBatch("oldest", -90));
    for (int hours = 12; hours <= 120; hours += 12) {
      site.primary.machine.setClockSkew(Duration.ofHours(hours));
      site.runSeconds(10);
    }
    assertEquals(List.of(), getExpiredIds());
    setClocks(120, 120);
    assertEquals(List.of("oldest"), getExpiredIds());
  }

  @Test
  void oneWrongClockDeletesNothingAndRefusesNoCorrectDate() {
    setClocks(0, 0);
    for (int[] hours : new int[][] {{9000, 0}, {-9000, 0}, {0, 9000}, {0, -9000}}) {
      setClocks(hours[0], hours[1]);
      assertTrue(site.primary.getProblem().contains("suspended"), site.primary.getProblem());
      site.insertBatch("undated" + hours[0] + hours[1]);
      site.waitFor(insertBatch("dated" + hours[0] + hours[1], 0));
    }
    setClocks(0, 0);
    assertEquals("", site.primary.getProblem());

    setClocks(9000, 0);
    site.waitFor(site.primary.getService().confirmClock());
    site.runSeconds(10);
    assertEquals(List.of(), getExpiredIds());
  }

  @Test
  void jumpOfBothClocksNeedsConfirmationEvenAfterRestart() {
    for (int batch = 0; batch < 300; batch++) {
      site.insertBatch("batch-" + batch);
    }
    setClocks(0, 0);
    setClocks(2400, 2400);
    site.insertBatch("after-jump");
    site.primary.restartWith(_ -> {});
    setClocks(2400, 2400);
    assertTrue(site.primary.getProblem().contains("must confirm"), site.primary.getProblem());
    assertEquals(List.of(), getExpiredIds());

    site.waitFor(site.primary.getService().confirmClock());
    site.runSeconds(2);
    assertEquals(300, getExpiredIds().size());
    assertEquals("", site.primary.getProblem());
  }

  private CompletableFuture<WriteResult> insertBatch(String batchId, int day) {
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch(batchId));
    return site.primary.getService().insertBatch(batchId, DAY_ZERO.plusDays(day), batch);
  }

  /** Moves both clocks in steps that are too small to count as jumps. */
  private void advanceDays(int fromDay, int toDay) {
    for (int hours = 24 * fromDay; hours <= 24 * toDay; hours += 12) {
      setClocks(hours, hours);
    }
  }

  private void setClocks(int siteSkewHours, int coordinatorSkewHours) {
    site.primary.machine.setClockSkew(Duration.ofHours(siteSkewHours));
    Duration elapsed =
        Duration.ofHours(coordinatorSkewHours).plusNanos(site.simulation.getNanoTime());
    long coordinatorMillis = SimulatedNode.START_TIME.plus(elapsed).toEpochMilli();
    site.primary.runOnLoop(log -> log.observeCoordinatorTime(coordinatorMillis));
    site.runSeconds(12);
  }

  private List<String> getExpiredIds() {
    return site.replica.getCommittedHeaders().stream()
        .filter(header -> !header.isInsert())
        .map(RecordHeader::batchId)
        .toList();
  }
}
