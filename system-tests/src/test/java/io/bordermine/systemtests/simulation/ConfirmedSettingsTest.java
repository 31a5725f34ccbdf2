package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.server.ErrorResponses;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site acts only on settings that the leader confirms, and follows its own membership. */
class ConfirmedSettingsTest {
  private static final int WINDOW_DAYS = 10;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new Shape(3, 1, 1, WINDOW_DAYS, Shape.createFlat(3).tuning()), true);
  private final Site site = cluster.sites.getLast();
  private final RecordingClient client = new RecordingClient(cluster);

  /** A window of 0 days is none. */
  @ParameterizedTest
  @CsvSource({"90, false", "0, false", "90, true"})
  void retiredSiteExpiresNothingByAFormerWindow(int windowDays, boolean restarts) {
    fillWindow();
    retireSite();
    changeSettings(windowDays, "UTC");
    advanceDays(12);
    if (restarts) {
      site.nodes().forEach(node -> node.machine.crash());
      site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    }
    addSite(site);
    assertBasketCount(WINDOW_DAYS + 1);
  }

  @Test
  void retiredSiteFollowsAChangedZone() {
    fillWindow();
    retireSite();
    changeSettings(WINDOW_DAYS, "Pacific/Pago_Pago");
    advanceDays(1);
    addSite(site);
    assertBasketCount(WINDOW_DAYS + 1);
  }

  @Test
  void siteWithoutALeaderTakesWritesButNeitherExpiresNorRefusesAnOldDate() {
    fillWindow();
    site.nodes().forEach(node -> cluster.simulation.getNetwork().cutLink("aggregator-0", node.id));
    site.nodes().forEach(node -> cluster.simulation.getNetwork().cutLink("coordinator-0", node.id));
    changeSettings(90, "UTC");
    cluster.simulation.runFor(Duration.ofMinutes(2));
    for (int day = 1; day <= 12; day++) {
      advanceDays(1);
      waitFor(sendInsert(site, day));
    }
    waitFor(sendInsert(site, -5));
    waitFor(sendInsert(site, -85));
    assertRefused(ErrorCode.OUTSIDE_WINDOW, sendInsert(site, 14));
    cluster.simulation.getNetwork().clearFaults();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertRefused(ErrorCode.OUTSIDE_WINDOW, sendInsert(site, -80));
    assertBasketCount(WINDOW_DAYS + 1 + 12 + 1);
  }

  @Test
  void expiryResumesWithTheNextAnnouncement() {
    fillWindow();
    cluster.getLeader().machine.pause();
    advanceDays(1);
    ReplicatedLog log = site.primary().getLog();
    cluster.getLeader().machine.resume();
    cluster.simulation.waitUntil(log::isWindowConfirmed, SimulatedCluster.TIMEOUT);
    cluster.simulation.waitUntil(log.getIndex()::hasRetainedBatches, Duration.ofMillis(200));
  }

  @Test
  void windowThatIsEnabledWhileAnIdleSiteRestartsExpires() throws IOException {
    changeSettings(0, "UTC");
    // A site that has never had a window has no reading from one.
    for (Copy node : site.nodes()) {
      node.machine.losePower();
      node.machine.getDisk().mount().delete("clock");
    }
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.waitUntilHealthy();
    waitFor(sendInsert(site, -WINDOW_DAYS));
    advanceDays(2);
    site.nodes().forEach(node -> node.machine.crash());
    changeSettings(WINDOW_DAYS, "UTC");
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    assertBasketCount(0);
  }

  @Test
  void longerWindowEndsAnExpiryInProgress() {
    int batchCount = 4000;
    for (int count = 0; count < batchCount; count += 500) {
      waitFor(
          CompletableFuture.allOf(
              Stream.generate(() -> sendInsert(site, -5))
                  .limit(500)
                  .toArray(CompletableFuture[]::new)));
    }
    changeSettings(1, "UTC");
    ReplicatedLog log = site.primary().getLog();
    cluster.simulation.waitUntil(log.getIndex()::hasRetainedBatches, SimulatedCluster.TIMEOUT);
    changeSettings(WINDOW_DAYS, "UTC");
    cluster.simulation.waitUntil(
        () -> log.getWindow().windowDays() == WINDOW_DAYS, SimulatedCluster.TIMEOUT);
    assertTrue(log.getIndex().getTail().getBasketCount() > 0, "the expiry has already ended");
    cluster.simulation.waitFor(
        site.primary().getIngestion().reinsertRetained(DayRange.ALL), Duration.ofSeconds(30));
    assertBasketCount(batchCount);
  }

  @Test
  void spareStoresTheSettingsForItsBackup() throws IOException {
    changeSettings(90, "UTC");
    waitFor(sendInsert(site, -30));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    Copy spare = site.nodes().getLast();
    assertFalse(site.getCopies().contains(spare));
    byte[] mark =
        new StateFile(spare.machine.getDisk().mount(), LogBackup.FOLLOWED_MARK_FILE).readContent();
    assertNotNull(mark);
    // Its echo could outlast a restore of the coordinators, and be taken for a lost change.
    CopyStatus.Builder status = CopyStatus.newBuilder();
    spare.getLog().describeAssignment(status);
    assertFalse(status.hasLastChange());
    assertEquals(90, ChangeMark.parseFrom(mark).getSettings().getWindowDays());
  }

  @Test
  void retiredSiteRefusesNewWritesUntilItIsAddedAgain() {
    String stored = client.insertBatch(2, "tea");
    retireSite();
    assertRetired(sendInsert(site, 0));
    assertRetired(client.sendWrite(site, stored, false));
    waitFor(client.sendWrite(site, stored, true));

    cluster.getLeader().machine.crash();
    for (Copy copy : site.getCopies()) {
      cluster.simulation.waitUntil(
          () -> site.nodes().stream().allMatch(Copy::isVoter), SimulatedCluster.TIMEOUT);
      copy.machine.losePower();
      cluster.simulation.runFor(Duration.ofSeconds(20));
      assertRetired(sendInsert(site, 0));
      cluster.startIfStopped(copy.machine);
    }
    cluster.startIfStopped(cluster.getLeader().machine);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    addSite(site);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    waitFor(sendInsert(site, 0));
    assertBasketCount(2);
  }

  @Test
  void addedSiteRefusesNoDateByItsConfiguration() {
    changeSettings(90, "UTC");
    Site added = cluster.createSite();
    added.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    var _ = cluster.getLeader().getMembership().addSite(added.toSiteNodes());
    String batchId = createBatch(added, -30);
    while (true) {
      CompletableFuture<Void> write = client.sendWrite(added, batchId, true);
      cluster.simulation.waitUntil(write::isDone, SimulatedCluster.TIMEOUT);
      if (!write.isCompletedExceptionally()) {
        break;
      }
      assertEquals(
          503, ErrorResponses.toPublicError(write.exceptionNow()).getCode().getHttpStatus());
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    assertBasketCount(1);
  }

  /** The site has no stored settings, as after an upgrade from release 0.4.0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstSettingsIncludeTheWindowOfALateSite(boolean changedByAdministrator) throws IOException {
    if (changedByAdministrator) {
      changeSettings(WINDOW_DAYS, "UTC");
    }
    waitFor(sendInsert(site, -WINDOW_DAYS));
    var settings = new ClusterSettings(90, null, false, 1, null, 20, null);
    for (Copy node : site.nodes()) {
      node.machine.losePower();
      node.machine.getDisk().mount().delete(LogBackup.MARK_FILE);
      cluster.configurationsByHost.put(
          node.machine.getHost(), cluster.getConfiguration().withSettings(settings));
    }
    site.nodes().forEach(node -> cluster.startIfStopped(node.machine));
    cluster.waitUntilHealthy();
    advanceDays(2);
    var stored = cluster.getLeader().getSettings().getSettings();
    assertEquals(changedByAdministrator ? WINDOW_DAYS : 90, stored.getWindowDays());
    assertEquals(changedByAdministrator ? 5 : 20, stored.getMinDisclosedCount());
    assertBasketCount(changedByAdministrator ? 0 : 1);
  }

  @Test
  void configurationOfANewSiteChangesNoSetting() {
    Site added = cluster.createSite();
    var settings = new ClusterSettings(null, null, false, 1, null);
    for (Copy node : added.nodes()) {
      cluster.configurationsByHost.put(
          node.machine.getHost(), cluster.getConfiguration().withSettings(settings));
      cluster.startIfStopped(node.machine);
    }
    addSite(added);
    cluster.waitUntilHealthy();
    assertEquals(WINDOW_DAYS, cluster.getLeader().getSettings().getSettings().getWindowDays());
  }

  private void fillWindow() {
    for (int day = -WINDOW_DAYS; day <= 0; day++) {
      waitFor(sendInsert(site, day));
    }
  }

  private void advanceDays(int dayCount) {
    for (int step = 0; step < 2 * dayCount; step++) {
      for (SimulatedNode machine : cluster.simulation.getNodes()) {
        machine.advanceClocks(Duration.ofHours(12));
      }
      cluster.simulation.runFor(Duration.ofSeconds(12));
    }
  }

  private void retireSite() {
    waitFor(cluster.getLeader().getMembership().retireSite(site.id()));
  }

  private void addSite(Site added) {
    waitFor(cluster.getLeader().getMembership().addSite(added.toSiteNodes()));
  }

  private void changeSettings(int windowDays, String timeZone) {
    waitFor(
        cluster
            .getLeader()
            .getSettings()
            .changeSettings(settings -> settings.setWindowDays(windowDays).setTimeZone(timeZone)));
  }

  private String createBatch(Site target, int day) {
    LocalDate date = SimulatedHistory.START_DATE.plusDays(day);
    String batchId = client.createBatch(target, RecordingClient.parseBaskets("tea"));
    client.history.datesByBatchId.put(batchId, date);
    return batchId;
  }

  private CompletableFuture<Void> sendInsert(Site target, int day) {
    return client.sendWrite(target, createBatch(target, day), true);
  }

  private void waitFor(CompletableFuture<?> future) {
    cluster.simulation.waitFor(future, SimulatedCluster.TIMEOUT);
  }

  private void assertBasketCount(long expected) {
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertEquals(expected == 0 ? Map.of() : Map.of("tea", expected), client.queryCounts("50%"));
  }

  private void assertRetired(CompletableFuture<?> write) {
    String message = assertRefused(ErrorCode.UNAVAILABLE, write).getMessage();
    assertTrue(String.valueOf(message).contains("is retired"), message);
  }

  private BordermineException assertRefused(ErrorCode expected, CompletableFuture<?> write) {
    var error =
        ErrorResponses.toPublicError(assertThrows(CompletionException.class, () -> waitFor(write)));
    assertEquals(expected, error.getCode(), error::toString);
    return error;
  }
}
