package io.bordermine.systemtests.faults;

import static io.bordermine.systemtests.faults.HttpApi.JSON;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.faults.HttpApi.Reply;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checks the documented replies one by one, on a healthy cluster and after single faults. */
final class ApiContractTest {
  private static final String COORDINATOR = "coordinator-0";

  @Test
  void repliesFollowTheDocumentation(@TempDir Path directory) throws Exception {
    try (var fixture = ClusterFixture.startCluster(directory, "--sites=2")) {
      var api = new HttpApi(fixture.getClusterFile());
      checkClusterFile(fixture.getClusterFile());
      checkWrites(api);
      checkQueries(api);
      checkDeadCopy(api, fixture);
      checkUnreachableSite(api, fixture);
      checkCoordinatorRestart(api, fixture);
    }
  }

  private static void checkClusterFile(Path file) throws Exception {
    for (JsonNode process : JSON.readTree(file).get("processes")) {
      Path pidFile = Path.of(process.get("pidFile").asString());
      Path dataDirectory = Path.of(process.get("dataDirectory").asString());
      assertTrue(pidFile.isAbsolute() && dataDirectory.isAbsolute(), process::toString);
      assertTrue(!pidFile.startsWith(dataDirectory), process::toString);
      assertTrue(ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).isPresent());
    }
  }

  private static void checkWrites(HttpApi api) throws Exception {
    String site = "site-000";
    assertFields(
        "{'status': 'exact', 'cut': {'site-000': 0, 'site-001': 0}, 'minCount': 1, 'itemsets': []}",
        api.sendQuery(Map.of("minSupport", 1)));
    assertFields(
        "{'sequence': 1, 'basketCount': 2, 'duplicate': false}",
        api.insertBatch(site, "first", "a b\tb\r\n\n \nc"));
    String duplicate = "{'sequence': 1, 'basketCount': 2, 'duplicate': true}";
    assertFields(
        duplicate,
        api.sendRequest(
            "PUT",
            api.getBatchUrl(site, "first"),
            "application/x-ndjson",
            "[\"b\", \"a\"]\n[\"c\"]\n",
            _ -> {}));
    assertFields(
        "{'sequence': 2, 'basketCount': 2, 'duplicate': false}", api.expireBatch(site, "first"));
    assertFields("{'sequence': 2, 'duplicate': true}", api.expireBatch(site, "first"));
    assertFields(duplicate, api.insertBatch(site, "first", "a b\nc"));
    api.insertBatch(site, "first", "a\nb c").assertError(409, "BATCH_CONFLICT");
    api.expireBatch(site, "unknown").assertError(404, "NOT_FOUND");
    assertFields("{'sequence': 3, 'basketCount': 0}", api.insertBatch(site, "empty", ""));
    Reply log = api.sendGet("site-000-primary", "/v1/sites/site-000/log?from=2");
    assertEquals(2, log.lines().size());
    assertFields(
        "{'sequence': 2, 'type': 'expire', 'batchId': 'first', 'basketCount': 2}",
        log.parseLines().getFirst());
  }

  private static void checkQueries(HttpApi api) throws Exception {
    // UTF-16 order would put U+1F34C before U+FF21.
    api.insertBatch("site-000", "unicode", "🍌 Ａ\n".repeat(7)).parseLines();
    api.insertBatch("site-001", "codes", "4011\n".repeat(87) + "04011\n".repeat(6)).parseLines();
    // In binary floating point, 0.07 * 100 is above 7.
    for (Object minSupport : List.of("7%", "0.07", 0.07)) {
      assertFields(
          "{'status': 'exact', 'basketCount': 100, 'minCount': 7, 'itemsetCount': 4,"
              + " 'itemsets': [{'items': ['4011'], 'count': 87}]}",
          api.sendQuery(Map.of("minSupport", minSupport, "limit", 1, "allowLag", "none")));
    }
    String path = queryResultPath(api);
    List<JsonNode> rows = api.sendGet(COORDINATOR, path).parseLines();
    assertTrue(rows.contains(parseJson("{'items': ['Ａ', '🍌'], 'count': 7}")), rows::toString);
    assertEquals(
        rows.subList(1, 3), api.sendGet(COORDINATOR, path + "&offset=1&limit=2").parseLines());
    for (Map<String, ?> body :
        List.<Map<String, ?>>of(
            Map.of(),
            Map.of("minSupport", 0),
            Map.of("minSupport", "100.1%"),
            Map.of("minSupport", 0.1, "minCount", 5),
            Map.of("minSupport", 0.1, "limit", -1),
            Map.of("minSupport", 0.1, "allowLag", "all"))) {
      api.sendQuery(body).assertError(400, "INVALID_ARGUMENT");
    }
  }

  private static void checkDeadCopy(HttpApi api, ClusterFixture fixture) throws Exception {
    fixture.killProcess("site-001-replica");
    api.insertBatch("site-001", "refused", "4011").assertError(503, "REPLICA_UNAVAILABLE");
    assertFields(
        "{'status': 'exact', 'basketCount': 100, 'laggingSites': [], 'unreachableSites': []}",
        api.sendQuery(Map.of("minCount", 1, "allowLag", "none")));
  }

  private static void checkUnreachableSite(HttpApi api, ClusterFixture fixture) throws Exception {
    fixture.killProcess("site-001-primary");
    Reply refused = api.sendQuery(Map.of("minSupport", 0.07, "timeoutMs", 3000));
    refused.assertError(200, "SITE_UNREACHABLE");
    assertFields("{'sites': ['site-001']}", refused.parseLastLine().get("error"));
    assertFields(
        "{'status': 'approximate', 'basketCount': 100, 'unreachableSites': ['site-001']}",
        refused.parseLines().get(refused.lines().size() - 2));
    api.insertBatch("site-000", "later", "4011").parseLines();
    assertFields(
        "{'status': 'exact', 'basketCount': 101, 'laggingSites': ['site-001'],"
            + " 'unreachableSites': ['site-001']}",
        api.sendQuery(Map.of("minSupport", 0.07, "allowLag", "unreachable", "timeoutMs", 30_000)));
  }

  /** A restarted coordinator or copy trusts its own disk only with proof that it is current. */
  private static void checkCoordinatorRestart(HttpApi api, ClusterFixture fixture)
      throws Exception {
    String path = queryResultPath(api);
    fixture.killProcess(COORDINATOR);
    Path oldDisk = fixture.snapshotDisk(COORDINATOR);
    if (Files.isWritable(Path.of("/dev/shm"))) {
      fixture.launchProcess(COORDINATOR);
      ClusterFixture.waitUntil(
          "the coordinator is ready", () -> api.getReadinessStatus(COORDINATOR) == 200);
      assertFields(
          "{'status': 'exact', 'cut': {'site-000': 5, 'site-001': 1}}",
          api.sendQuery(Map.of("minSupport", 0.07, "allowLag", "unreachable")));
      fixture.killProcess(COORDINATOR);
    }
    fixture.restoreDisk(COORDINATOR, oldDisk);
    fixture.launchProcess("site-001-primary");
    fixture.launchProcess(COORDINATOR);
    ClusterFixture.waitUntil(
        "the coordinator listens", () -> api.getReadinessStatus(COORDINATOR) != 0);
    api.sendGet(COORDINATOR, path).assertError(410, "RESULT_EXPIRED");
    Reply refused =
        api.sendQuery(Map.of("minSupport", 0.07, "allowLag", "unreachable", "timeoutMs", 2000));
    refused.assertError(200, "SITE_UNREACHABLE");
    assertEquals(1, refused.lines().size(), refused::toString);
    assertEquals(503, api.getReadinessStatus(COORDINATOR));
    ClusterFixture.waitUntil(
        "the primary is not ready", () -> api.getReadinessStatus("site-001-primary") == 503);

    fixture.startProcesses();
    assertFields("{'sequence': 2}", api.insertBatch("site-001", "refused", "4011"));
    assertFields(
        "{'status': 'exact', 'cut': {'site-000': 5, 'site-001': 2}, 'basketCount': 102}",
        api.sendQuery(Map.of("minSupport", 0.07, "allowLag", "none")));
  }

  private static String queryResultPath(HttpApi api) throws Exception {
    Reply reply = api.sendQuery(Map.of("minSupport", 0.07, "limit", 0, "allowLag", "unreachable"));
    assertFields("{'status': 'exact', 'itemsets': []}", reply);
    return "/v1/results/" + reply.parseLastLine().get("resultId").asString() + "?format=ndjson";
  }

  private static void assertFields(String expectedJson, Reply reply) {
    assertFields(expectedJson, reply.parseLines().getLast());
  }

  private static void assertFields(String expectedJson, JsonNode actual) {
    parseJson(expectedJson)
        .forEachEntry((name, value) -> assertEquals(value, actual.get(name), actual::toString));
  }

  private static JsonNode parseJson(String singleQuoted) {
    return JSON.readTree(singleQuoted.replace('\'', '"'));
  }
}
