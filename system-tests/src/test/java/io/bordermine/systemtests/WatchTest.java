package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(180)
final class WatchTest {
  private static final int MAX_LINE_COUNT = 7;

  @Test
  void changeFromDriftSummariesHasTheExactCount(@TempDir Path directory) throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      var request =
          new ApiRequest("POST", "/v1/watch", RequestBody.ofJson(Map.of("minCount", 1000)));
      insertBaskets(client, 10_000, 999);
      JsonNode change =
          client.callCoordinator(
              request,
              body -> {
                Iterator<JsonNode> events = readEvents(body);
                assertEquals(1, events.next().get("added").size());
                String refreshes = readRefreshMetric(cluster);
                insertBaskets(client, 30, 0);
                // A change of the set is followed by a refresh, so this batch shows the summaries.
                assertDoesNotThrow(() -> Thread.sleep(3000));
                assertEquals(refreshes, readRefreshMetric(cluster));
                insertBaskets(client, 60, 1);
                return events.next();
              });
      assertEquals("[{\"items\":[\"tea\"],\"count\":1000}]", change.get("added").toString());
      assertEquals(11_090, change.get("basketCount").asInt());
      assertFalse(change.has("converged"));
    }
  }

  @Test
  void closedItemsetsChangeWhileTheFrequentSetDoesNot(@TempDir Path directory) throws Exception {
    try (var cluster = ClusterFixture.startCluster(directory, "--sites=1", "--no-count-ahead");
        BordermineClient client = cluster.createClient()) {
      var fields = RequestBody.ofJson(Map.of("minCount", 100, "kind", "closed"));
      insertText(client, "pairs", "jam tea\n".repeat(200));
      JsonNode change =
          client.callCoordinator(
              new ApiRequest("POST", "/v1/watch", fields),
              body -> {
                Iterator<JsonNode> events = readEvents(body);
                assertEquals(1, events.next().get("added").size());
                insertText(client, "single", "tea\n");
                assertEquals(
                    "[{\"items\":[\"tea\"],\"count\":201}]", events.next().get("added").toString());
                client.expireBatch("site-000", "single");
                return events.next();
              });
      assertEquals("[{\"items\":[\"tea\"]}]", change.get("removed").toString());
    }
  }

  /** Heartbeats count toward the line limit, so a missing event ends the iteration. */
  private static Iterator<JsonNode> readEvents(InputStream body) {
    return new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8))
        .lines()
        .limit(MAX_LINE_COUNT)
        .map(JsonMapper.shared()::readTree)
        .filter(line -> line.has("added"))
        .iterator();
  }

  private static void insertBaskets(BordermineClient client, int ryeCount, int teaCount) {
    insertText(client, "b" + ryeCount, "rye\n".repeat(ryeCount) + "tea\n".repeat(teaCount));
  }

  private static void insertText(BordermineClient client, String batchId, String text) {
    client.insertBatch(
        "site-000", batchId, null, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
  }

  private static String readRefreshMetric(ClusterFixture cluster) throws IOException {
    try (InputStream metrics =
        cluster.getUrl("coordinator-0").resolve("/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("bordermine_site_refreshes"))
          .findFirst()
          .orElseThrow();
    }
  }
}
