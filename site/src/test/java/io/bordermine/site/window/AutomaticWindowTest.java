package io.bordermine.site.window;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestBatches;
import io.bordermine.site.TestDirectives;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AutomaticWindowTest {
  private static final LocalDate DAY_ZERO =
      LocalDate.ofInstant(SimulatedNode.START_TIME, ZoneOffset.UTC);

  private SimulatedSite site = SimulatedSite.startPair(90);

  /** What the shutdowns of the site have added to the coordinator's monotonic clock. */
  private Duration shutdownTime = Duration.ZERO;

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
      site.assertRefused(ErrorCode.OUTSIDE_WINDOW, insertBatch("future", 100));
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

  @Test
  void oneWrongClockMisdatesNoBatch() {
    for (int windowDays : new int[] {0, 90}) {
      for (int hours : new int[] {87_600, 30, -30, -87_600}) {
        site = SimulatedSite.startPair(windowDays);
        site.runSeconds(60);
        for (Node node : List.of(site.primary, site.replica)) {
          node.machine.setClockSkew(Duration.ofHours(hours));
          site.runSeconds(12);
          assertDatedToday("no-coordinator-" + node.machine.getHost());
          node.machine.setClockSkew(Duration.ZERO);
        }
        setClocks(0, hours);
        assertDatedToday("coordinator");
        setClocks(hours, 0);
        assertDatedToday("primary");
        site.primary.restartWith(SimulatedDisk::wipe);
        setClocks(hours, 0);
        assertDatedToday("new-primary");
      }
    }
  }

  @Test
  void outdatedReadingOfACorrectedClockDoesNotOutvoteTheRightOne() {
    int[] skewsHours = {-9000, -700, 700, 9000};
    for (int outdatedHours : skewsHours) {
      for (int hours : skewsHours) {
        if (hours != outdatedHours) {
          site = SimulatedSite.startPair(90);
          setClocks(0, 0);
          setClocks(0, outdatedHours);
          for (Node node : List.of(site.primary, site.replica)) {
            node.machine.setClockSkew(Duration.ofHours(hours));
            site.runSeconds(1);
            assertDatedToday(node.machine.getHost() + "_" + outdatedHours + "_" + hours);
            node.machine.setClockSkew(Duration.ZERO);
          }
        }
      }
    }
  }

  @Test
  void recordOfAWrongClockMisdatesNoBatchAfterTheStoredReadingIsLost() {
    setClocks(87_600, 0);
    assertDatedToday("wrong-clock");
    site.primary.machine.setClockSkew(Duration.ZERO);
    site.primary.restartWith(SimulatedDisk::wipe);
    site.runSeconds(10);
    assertDatedToday("no-coordinator");
  }

  @Test
  void copiesThatBothStartWithAResetClockMisdateNoBatch() {
    setClocks(0, 0);
    restartSiteAfterHours(-87_600);
    assertDatedToday("no-coordinator");
    setClocks(-87_600, 0);
    assertDatedToday("coordinator");
  }

  @Test
  void expiryResumesAfterAShutdownIfTheCoordinatorsClockAgrees() {
    site.waitFor(insertBatch("oldest", -90));
    setClocks(0, 0);
    shutDownSiteUntilHour(96);
    assertTrue(
        site.primary.getProblem().contains("coordinator's clock"), site.primary.getProblem());
    setClocks(96, 0);
    assertEquals(List.of(), getExpiredIds());
    setClocks(96, 96);
    assertEquals(List.of("oldest"), getExpiredIds());
    assertEquals("", site.primary.getProblem());
  }

  @Test
  void restartDoesNotTurnAJumpIntoAShutdown() {
    site.waitFor(insertBatch("oldest", -90));
    setClocks(0, 0);
    setClocks(96, 96);
    restartSiteAfterHours(96);
    setClocks(96, 96);
    assertTrue(site.primary.getProblem().contains("must confirm"), site.primary.getProblem());
    assertEquals(List.of(), getExpiredIds());
  }

  @Test
  void daysBeginAtMidnightInTheConfiguredTimeZone() {
    site.timeZone = ZoneId.of("America/Los_Angeles");
    restartSiteAfterHours(0);
    setClocks(0, 0);
    assertEquals(DAY_ZERO.minusDays(1), getDate(site.insertBatch("undated")));
    site.waitFor(insertBatch("oldest", -91));
    site.waitFor(insertBatch("next", -90));
    setClocks(7, 7);
    assertEquals(List.of(), getExpiredIds());
    setClocks(8, 8);
    assertEquals(List.of("oldest"), getExpiredIds());
  }

  @Test
  void coordinatorThatResumesAtTheTimeOfAShutdownMisdatesNoBatch() {
    for (int days : new int[] {10, 40}) {
      site = SimulatedSite.startPair(7);
      setClocks(0, 0);
      restartSiteAfterHours(24 * days);
      setClocks(24 * days, 0);
      assertEquals(DAY_ZERO.plusDays(days), getDate(site.insertBatch("undated")));
      site.waitFor(insertBatch("dated", days));
    }
  }

  @Test
  void twoClocksThatNeverAgreedDateNoBatch() {
    setClocks(0, 0);
    site.primary.machine.setClockSkew(Duration.ofHours(-13));
    site.primary.restartWith(_ -> {});
    site.runSeconds(12);
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch("undated"));
    site.assertRefused(
        ErrorCode.UNAVAILABLE, site.primary.getService().insertBatch("undated", null, batch));
    site.waitFor(insertBatch("dated", 0));
    setClocks(-13, 0);
    assertDatedToday("coordinator");
  }

  @Test
  void jumpOfLessThanADayMisdatesNoBatchWithoutACoordinator() {
    site.runSeconds(12);
    site.primary.machine.setClockSkew(Duration.ofHours(-13));
    site.runSeconds(12);
    assertDatedToday("undated");
  }

  @Test
  void clocksThatAreAllSetBackMisdateNoBatch() {
    setClocks(0, 0);
    site.replica.machine.setClockSkew(Duration.ofDays(-10));
    setClocks(-240, -240);
    assertDatedToday("running");
    restartSiteAfterHours(-240);
    setClocks(-240, -240);
    assertDatedToday("restarted");
  }

  @Test
  void correctionOfAClockThatNoOtherConfirmedMisdatesNoBatch() {
    site.primary.machine.setClockSkew(Duration.ofDays(375));
    site.primary.restartWith(SimulatedDisk::wipe);
    setClocks(9000, 0);
    setClocks(0, 0);
    assertDatedToday("running");
    site.primary.restartWith(_ -> {});
    setClocks(0, 0);
    assertDatedToday("restarted");
  }

  @Test
  void jumpDuringARestartWithoutARebootNeedsConfirmation() {
    site.hasSharedMemory = true;
    restartSiteAfterHours(0);
    site.waitFor(insertBatch("oldest", -90));
    setClocks(0, 0);
    restartSiteAfterHours(96);
    setClocks(96, 96);
    assertTrue(site.primary.getProblem().contains("must confirm"), site.primary.getProblem());
    assertEquals(List.of(), getExpiredIds());

    List.of(site.primary, site.replica).forEach(node -> node.machine.losePower());
    restartSiteAfterHours(96);
    setClocks(96, 96);
    assertEquals(List.of(), getExpiredIds());
  }

  @Test
  void emptyDiskOfAnIdlePrimaryDoesNotSuspendExpiry() {
    site.waitFor(insertBatch("batch", -50));
    for (int hours : new int[] {0, 480, 960}) {
      shutDownSiteUntilHour(hours);
      setClocks(hours, hours);
    }
    site.primary.restartWith(SimulatedDisk::wipe);
    setClocks(960, 960);
    assertEquals("", site.primary.getProblem());
    advanceDays(40, 41);
    assertEquals(List.of("batch"), getExpiredIds());
  }

  @Test
  void rebootsOfOneCopyAtATimeDuringAJumpLoseNothing() {
    site.waitFor(insertBatch("oldest", -90));
    setClocks(0, 0);
    site.runSeconds(12);
    site.primary.machine.crash();
    site.replica.machine.setClockSkew(Duration.ofDays(20));
    site.primary.machine.setClockSkew(Duration.ofDays(20));
    site.primary.start();
    setClocks(480, 480);
    setClocks(480, 480);
    site.insertBatch("stamped-after-the-jump");
    for (Node node : List.of(site.replica, site.primary)) {
      node.restartWith(SimulatedDisk::wipe);
      setClocks(480, 480);
      setClocks(480, 480);
    }
    assertJumpAwaitsConfirmation();
  }

  @Test
  void oldDiskOfAnIdlePrimaryCountsAsALongShutdown() {
    site.waitFor(insertBatch("batch", -50));
    setClocks(0, 0);
    SimulatedDisk.Snapshot oldDisk = site.primary.disk.takeSnapshot();
    for (int hours : new int[] {480, 960}) {
      restartSiteAfterHours(hours);
      setClocks(hours, hours);
    }
    site.primary.restartWith(disk -> disk.restoreSnapshot(oldDisk));
    setClocks(960, 960);
    assertTrue(site.primary.getProblem().contains("must confirm"), site.primary.getProblem());
    site.waitFor(site.primary.getService().confirmClock());
    advanceDays(40, 41);
    assertEquals(List.of("batch"), getExpiredIds());
  }

  @Test
  void clockThatWasWrongAtTheStartMisdatesNoBatchWithoutAWindow() {
    for (int days : new int[] {10, -10}) {
      site = SimulatedSite.startPair(0);
      site.primary.machine.setClockSkew(Duration.ofDays(days));
      site.primary.restartWith(_ -> {});
      site.runSeconds(12);
      site.primary.machine.setClockSkew(Duration.ZERO);
      site.runSeconds(12);
      assertDatedToday("without-coordinator");
      setClocks(0, 24 * days);
      assertDatedToday("wrong-coordinator");
    }
  }

  @Test
  void correctionOfBothCopiesClocksMisdatesNoBatch() {
    for (Node node : List.of(site.primary, site.replica)) {
      node.machine.crash();
      node.machine.setClockSkew(Duration.ofDays(300));
      node.disk.wipe();
      node.start();
    }
    setClocks(300 * 24, 0);
    site.replica.machine.setClockSkew(Duration.ZERO);
    setClocks(0, 0);
    assertDatedToday("undated");
  }

  @ParameterizedTest
  @CsvSource({"-8, 8", "-8, -16", "8, -8", "8, 16"})
  void threeDifferentClocksWithoutACorroboratedReadingDateNoBatch(
      int primarySkewDays, int replicaSkewDays) {
    for (Node node : List.of(site.primary, site.replica)) {
      node.machine.crash();
      node.machine.setClockSkew(Duration.ofDays(primarySkewDays));
      node.disk.wipe();
      node.start();
    }
    setClocks(24 * primarySkewDays, 0);
    site.replica.machine.setClockSkew(Duration.ofDays(replicaSkewDays));
    setClocks(24 * primarySkewDays, 0);
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch("undated"));
    site.assertRefused(
        ErrorCode.UNAVAILABLE, site.primary.getService().insertBatch("undated", null, batch));
    site.waitFor(insertBatch("dated", 0));
    site.replica.machine.setClockSkew(Duration.ZERO);
    site.runSeconds(12);
    assertDatedToday("undated");
  }

  @Test
  void jumpDuringARebootOfEveryMachineLosesNothing() {
    site.waitFor(insertBatch("oldest", -90));
    setClocks(0, 0);
    restartSiteAfterHours(480);
    setClocks(480, 480);
    assertJumpAwaitsConfirmation();
  }

  @Test
  void copiesThatAgreeWithoutACoordinatorConfirmNoReading() {
    for (Node node : List.of(site.primary, site.replica)) {
      node.machine.crash();
      node.machine.setClockSkew(Duration.ofDays(300));
      node.disk.wipe();
      node.start();
    }
    site.runSeconds(20);
    setClocks(300 * 24, 0);
    site.replica.machine.setClockSkew(Duration.ZERO);
    setClocks(0, 0);
    assertDatedToday("undated");
  }

  @Test
  void wrongClockOfTheReplicaDoesNotSuspendExpiryAfterAShutdown() {
    site.waitFor(insertBatch("oldest", -90));
    setClocks(0, 0);
    long nowMillis = site.primary.machine.getCurrentTimeMillis();
    site.replica.runOnLoop(
        log -> log.observeAnnouncement(TestDirectives.createAnnouncement(nowMillis)));
    site.runSeconds(12);
    site.replica.machine.setClockSkew(Duration.ofDays(5));
    site.runSeconds(12);
    shutDownSiteUntilHour(72);
    setClocks(72, 72);
    assertEquals("", site.primary.getProblem());
    assertEquals(List.of("oldest"), getExpiredIds());
  }

  @ParameterizedTest
  @CsvSource({"0, false", "12, false", "12, true"})
  void jumpThatTheCoordinatorFollowsDuringARebootLosesNothing(
      int secondsBeforeJump, boolean primaryDiskLost) {
    site.waitFor(insertBatch("oldest", -90));
    site.runSeconds(12);
    long nowMillis = site.primary.machine.getCurrentTimeMillis();
    for (Node node : List.of(site.primary, site.replica)) {
      node.runOnLoop(log -> log.observeAnnouncement(TestDirectives.createAnnouncement(nowMillis)));
    }
    site.runSeconds(secondsBeforeJump);
    site.replica.machine.setClockSkew(Duration.ofDays(20));
    setClocks(480, 0);
    if (primaryDiskLost) {
      site.primary.machine.crash();
      site.primary.disk.wipe();
    }
    restartSiteAfterHours(480);
    setClocks(480, 480);
    assertJumpAwaitsConfirmation();
  }

  @Test
  void wrongReadingOfAnEarlierReleaseMisdatesNoBatch() throws IOException {
    restartWithEarlierReleaseReading(Duration.ofDays(300), 0, "00");
    assertDatedToday("undated");
  }

  /** The bytes after the reading are those of 0.1.0, of 0.2.0 and 0.3.0, and of 0.4.0. */
  @ParameterizedTest
  @ValueSource(strings = {"", "00", "000300", "000301"})
  void readingOfAnEarlierReleaseStillDetectsAJump(String suffixHex) throws IOException {
    site.waitFor(insertBatch("oldest", -90));
    restartWithEarlierReleaseReading(Duration.ZERO, 300 * 24, suffixHex);
    assertEquals(List.of(), getExpiredIds());
    assertTrue(site.primary.getProblem().contains("300 days"), site.primary.getProblem());
  }

  private void restartWithEarlierReleaseReading(
      Duration readingSkew, int clockSkewHours, String suffixHex) throws IOException {
    site.primary.machine.crash();
    site.replica.machine.crash();
    long millis = SimulatedNode.START_TIME.plus(readingSkew).toEpochMilli();
    new StateFile(site.primary.disk.mount(), "clock")
        .writeContent(HexFormat.of().parseHex("%016x%s".formatted(millis, suffixHex)));
    restartSiteAfterHours(clockSkewHours);
    setClocks(clockSkewHours, clockSkewHours);
  }

  /** Expects no expiry until a confirmation, which hides only {@code oldest}, and undoes that. */
  private void assertJumpAwaitsConfirmation() {
    assertEquals(List.of(), getExpiredIds());
    assertTrue(site.primary.getProblem().contains("must confirm"), site.primary.getProblem());
    site.waitFor(site.primary.getService().confirmClock());
    site.runSeconds(2);
    assertEquals(List.of("oldest"), getExpiredIds());
    long windowCount = site.primary.getCommitted().getBasketCount();
    site.replica.machine.setClockSkew(Duration.ZERO);
    setClocks(0, 0);
    site.waitFor(site.primary.getService().reinsertRetained(DayRange.ALL));
    assertEquals(
        windowCount + TestBatches.createBatch("oldest").getBasketCount(),
        site.primary.getCommitted().getBasketCount());
  }

  /** Unlike {@link #restartSiteAfterHours}, it lets the time pass at the coordinator. */
  private void shutDownSiteUntilHour(int hours) {
    shutdownTime = Duration.ofHours(hours);
    restartSiteAfterHours(hours);
  }

  private void restartSiteAfterHours(int hours) {
    site.primary.machine.crash();
    site.replica.machine.crash();
    for (Node node : List.of(site.primary, site.replica)) {
      node.machine.setClockSkew(Duration.ofHours(hours));
      node.start();
    }
    site.runSeconds(12);
  }

  private void assertDatedToday(String batchId) {
    assertEquals(DAY_ZERO, getDate(site.insertBatch(batchId)), batchId);
    site.waitFor(insertBatch(batchId + "-dated", 0));
  }

  private LocalDate getDate(WriteResult result) {
    return LocalDate.ofEpochDay(
        site.primary.getLog().getIndex().getHeader(result.sequence()).epochDay());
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
    long uptimeMillis = shutdownTime.plusNanos(site.simulation.getNanoTime()).toMillis();
    long coordinatorMillis = SimulatedNode.START_TIME.plus(elapsed).toEpochMilli();
    var announcement = TestDirectives.createAnnouncement(coordinatorMillis, uptimeMillis);
    site.primary.runOnLoop(log -> log.observeAnnouncement(announcement));
    site.runSeconds(12);
  }

  private List<String> getExpiredIds() {
    return site.replica.getCommittedHeaders().stream()
        .filter(header -> !header.isInsert())
        .map(RecordHeader::batchId)
        .toList();
  }
}
