package io.bordermine.systemtests;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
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

/** A coordinator starts with another {@code cluster.json} than the running sites have read. */
@Timeout(240)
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
    // Longer than the coordinator waits for the first reports.
    Thread.sleep(Duration.ofSeconds(8));
    for (String copy : COPIES) {
      cluster.resumeProcess(copy);
    }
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
    writeMinDisclosedCount(8);
    restartProcess(COPIES.getLast());
    ClusterFixture.waitUntil("the report", this::hasWarning);
    // A follower reads the reports once a second.
    Thread.sleep(Duration.ofSeconds(5));
    assertDenied(() -> analyst.readResult(resultId));
  }

  @Test
  void savedResultStaysDeniedWhileNoSiteReports() throws Exception {
    String resultId = saveSmallCounts();
    restartOutdatedCoordinatorWithoutSites();
    expectFailure("S27", () -> assertDenied(() -> analyst.readResult(resultId)));
  }

  @Test
  void rollingRestartRaisesWithItsFirstProcessAndLowersWithItsLast() throws Exception {
    writeMinDisclosedCount(8);
    for (String processId : List.of(COPIES.getFirst(), COPIES.getLast(), COORDINATOR)) {
      restartProcess(processId);
      ClusterFixture.waitUntil("the report", () -> hasWarning() != processId.equals(COORDINATOR));
      assertLowestThreshold(8);
    }
    writeMinDisclosedCount(2);
    for (String processId : List.of(COORDINATOR, COPIES.getFirst(), COPIES.getLast())) {
      assertLowestThreshold(8);
      restartProcess(processId);
    }
    ClusterFixture.waitUntil("the last report", () -> !hasWarning());
    assertLowestThreshold(2);
    assertFalse(hasWarning());
  }

  private void restartOutdatedCoordinatorWithoutSites() throws Exception {
    for (String copy : COPIES) {
      cluster.pauseProcess(copy);
    }
    writeMinDisclosedCount(2);
    cluster.killProcess(COORDINATOR);
    cluster.launchProcess(COORDINATOR);
    assertFalse(hasWarning());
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
