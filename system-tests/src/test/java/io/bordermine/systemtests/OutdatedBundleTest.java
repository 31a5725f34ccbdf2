package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** No old {@code cluster.json} or disk of a coordinator lowers {@code minDisclosedCount}. */
@Timeout(240)
@Tag("slow")
final class OutdatedBundleTest {
  private static final String THREE_COORDINATORS = "three-coordinators";
  private static final String COORDINATOR = "coordinator-0";
  private static final List<String> COPIES = List.of("north-primary", "north-replica");

  private ClusterFixture cluster;
  private BordermineClient analyst;
  private BordermineClient administrator;

  @BeforeEach
  void startCluster(@TempDir Path directory, TestInfo test) throws Exception {
    String hosts = "127.0.0.1 ".repeat(test.getTags().contains(THREE_COORDINATORS) ? 3 : 1);
    cluster =
        ClusterFixture.startDeployment(
            directory, "coordinator " + hosts + "\nsite north 127.0.0.1 127.0.0.1\n");
    analyst = SecurityTest.createClient(directory, "analyst");
    administrator = SecurityTest.createClient(directory, "administrator");
    String baskets = "milk\n".repeat(20) + "tea\n".repeat(3);
    administrator.insertBatch("north", "first", null, RequestBody.ofText(baskets.getBytes(UTF_8)));
  }

  @AfterEach
  void stopCluster() throws Exception {
    analyst.close();
    administrator.close();
    cluster.close();
  }

  @Test
  void lowerMinDisclosedCountOfOneCoordinatorPermitsNoLowerThreshold() throws Exception {
    assertLowestThreshold(5);
    String resultId = saveSmallCounts();
    writeMinDisclosedCount(2);
    restartProcess(COORDINATOR);
    assertDenied(() -> analyst.readResult(resultId));
    assertLowestThreshold(5);
    assertTrue(hasWarning());
  }

  @Test
  void requestFromBeforeTheFirstReportGetsTheHigherValue() throws Exception {
    restartOutdatedCoordinatorWithoutSites();
    var denial = CompletableFuture.runAsync(() -> assertDenied(() -> runQuery(analyst, 2)));
    resumeSitesAfterTheWaitForSettings();
    denial.join();
  }

  @Test
  void queryAfterARestartDoesNotWaitForAStoppedCopy() throws Exception {
    cluster.killProcess(COPIES.getLast());
    restartProcess(COORDINATOR);
    assertEquals(23, runQuery(administrator, 5).basketCount());
    long startNanos = System.nanoTime();
    assertEquals(23, runQuery(analyst, 5).basketCount());
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    assertTrue(duration.compareTo(Duration.ofSeconds(2)) < 0, duration::toString);
  }

  @Test
  @Tag(THREE_COORDINATORS)
  void formerLeaderAppliesALaterRaiseToItsRetainedResult() throws Exception {
    String formerLeader = getStatus().path("coordinator").asString();
    String resultId = runQuery(administrator, 5).resultId();
    analyst.readResult(resultId);
    cluster.pauseProcess(formerLeader);
    assertNotEquals(formerLeader, getStatus().path("coordinator").asString());
    cluster.resumeProcess(formerLeader);
    changeMinDisclosedCount(8);
    // The former leader catches up.
    Thread.sleep(Duration.ofSeconds(5));
    assertDenied(() -> analyst.readResult(resultId));
  }

  @Test
  void savedResultStaysDeniedWhileNoSiteReports() throws Exception {
    String resultId = saveSmallCounts();
    restartOutdatedCoordinatorWithoutSites();
    var denial = CompletableFuture.runAsync(() -> assertDenied(() -> analyst.readResult(resultId)));
    resumeSitesAfterTheWaitForSettings();
    denial.join();
  }

  @Test
  void oldDiskShowsNoSavedResultByItsFormerValue() throws Exception {
    changeMinDisclosedCount(2);
    String resultId = saveSmallCounts();
    analyst.readResult(resultId);
    cluster.killProcess(COORDINATOR);
    Path disk = cluster.getDataDirectory(COORDINATOR);
    Path oldDisk = disk.resolveSibling("old-disk");
    Files.move(disk, oldDisk);
    cluster.startProcesses(COORDINATOR);
    changeMinDisclosedCount(5);
    for (String copy : COPIES) {
      cluster.pauseProcess(copy);
    }
    cluster.killProcess(COORDINATOR);
    Files.move(disk, disk.resolveSibling("new-disk"));
    Files.move(oldDisk, disk);
    cluster.launchProcess(COORDINATOR);
    assertFalse(hasWarning());
    var denial = CompletableFuture.runAsync(() -> assertDenied(() -> analyst.readResult(resultId)));
    resumeSitesAfterTheWaitForSettings();
    denial.join();
  }

  @Test
  void onlyAnAdministratorsCommandChangesTheValue() throws Exception {
    assertDenied(() -> analyst.callCoordinator(createChange(2)));
    for (int count : new int[] {8, 2}) {
      changeMinDisclosedCount(count);
      assertLowestThreshold(count);
    }
    restartProcess(COORDINATOR);
    assertLowestThreshold(2);
    assertFalse(hasWarning());
  }

  private void resumeSitesAfterTheWaitForSettings() throws Exception {
    Thread.sleep(Duration.ofSeconds(8));
    for (String copy : COPIES) {
      cluster.resumeProcess(copy);
    }
  }

  private void changeMinDisclosedCount(int count) {
    assertEquals(
        count,
        administrator.callCoordinator(createChange(count)).path("minDisclosedCount").asInt());
  }

  private static ApiRequest createChange(int count) {
    return new ApiRequest(
        "POST", "/v1/settings", RequestBody.ofJson(Map.of("minDisclosedCount", count)));
  }

  private void restartOutdatedCoordinatorWithoutSites() throws Exception {
    for (String copy : COPIES) {
      cluster.pauseProcess(copy);
    }
    writeMinDisclosedCount(2);
    cluster.killProcess(COORDINATOR);
    cluster.launchProcess(COORDINATOR);
    assertTrue(hasWarning());
  }

  private void writeMinDisclosedCount(int count) throws Exception {
    JsonNode configuration = JsonMapper.shared().readTree(cluster.getClusterFile());
    configuration.withObjectProperty("settings").put("minDisclosedCount", count);
    Files.writeString(cluster.getClusterFile(), configuration.toString());
  }

  private void restartProcess(String processId) throws Exception {
    cluster.killProcess(processId);
    cluster.startProcesses(processId);
  }

  private String saveSmallCounts() {
    String resultId = runQuery(administrator, 2).resultId();
    return administrator.saveResult("small", resultId, false).path("resultId").asString();
  }

  private JsonNode getStatus() {
    return administrator.callCoordinator(ApiRequest.createGet("/v1/status"));
  }

  private boolean hasWarning() {
    return getStatus().path("warnings").toString().contains("minDisclosedCount");
  }

  private void assertLowestThreshold(int minCount) {
    assertDenied(() -> runQuery(analyst, minCount - 1));
    assertEquals(23, runQuery(analyst, minCount).basketCount());
  }

  private static QueryAnswer runQuery(BordermineClient client, int minCount) {
    return client.runQuery(Map.of("minCount", minCount), _ -> {});
  }

  private static void assertDenied(Executable request) {
    assertEquals(
        ErrorCode.PERMISSION_DENIED, assertThrows(BordermineException.class, request).getCode());
  }
}
