package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands on a real cluster, one of whose sites is off. */
@Tag("slow")
final class OutageCommandsTest {
  @AutoClose private final ClusterFixture cluster;

  OutageCommandsTest(@TempDir Path directory) throws Exception {
    cluster = ClusterFixture.startCluster(directory, "--sites=2", "--no-count-ahead");
  }

  private Commands.Result runCommand(String line) throws Exception {
    return cluster.runCommand(line.split(" "));
  }

  private static RequestBody encodeBaskets(String text) {
    return RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void topKSearchKeepsTheBoundsOfItsEarlierThresholds() throws Exception {
    try (BordermineClient client = cluster.createClient()) {
      for (String site : client.getSites()) {
        client.insertBatch(site, "b", null, encodeBaskets("jam tea\nrye\n".repeat(500)));
      }
      assertEquals(4, client.runQuery(Map.of("minSupport", 0.02), _ -> {}).itemsetCount());
      cluster.killProcess("site-001-primary");
      cluster.killProcess("site-001-replica");

      QueryAnswer answer =
          client.runQuery(Map.of("topK", 9, "include", "tea", "stopWhenConverged", true), _ -> {});
      assertEquals(1, answer.minCount());
      assertEquals(
          List.of("1000..1000", "1000..1000"),
          answer.itemsets().stream()
              .map(row -> row.lowerBound() + ".." + row.upperBound())
              .toList());
      assertTrue(answer.unlistedUpperBound() < 40, answer::toString);
    }
  }

  @Test
  void commandsGiveBoundsAndNameTheSite() throws Exception {
    try (BordermineClient client = cluster.createClient()) {
      client.insertBatch(
          "site-000",
          "b",
          null,
          encodeBaskets(
              "tea\n".repeat(600)
                  + "jam rye\n".repeat(100)
                  + "jam\n".repeat(100)
                  + "oil\n".repeat(180)));
      client.insertBatch(
          "site-001", "b", null, encodeBaskets("tea\n".repeat(18) + "jam rye\n".repeat(2)));
      ClusterFixture.waitUntil(
          "the status has the baskets",
          () -> runCommand("status").assertSuccess().matches("(?s).*baskets +1000\n.*"));
      assertEquals(1, client.runQuery(Map.of("minSupport", 0.5), _ -> {}).itemsetCount());
    }
    cluster.killProcess("site-001-primary");
    cluster.killProcess("site-001-replica");

    Commands.Result rules =
        runCommand(
            "rules --min-support 0.09 --antecedent jam --stop-when-converged --format ndjson");
    JsonNode rule = JsonMapper.shared().readTree(rules.assertSuccess());
    assertTrue(rules.stderr().matches("(?s).*converged.*unreachable: site-001\n"), rules.stderr());
    assertTrue(
        rule.get("confidenceLowerBound").asDouble() > 0.45
            && rule.get("confidenceLowerBound").asDouble() <= 102.0 / 202
            && rule.get("confidenceUpperBound").asDouble() >= 102.0 / 202,
        rule::toString);

    String counts = runCommand("count jam rye --allow-lag unreachable").assertSuccess();
    assertTrue(counts.matches("(?s).*site-000 +100 .*site-001 +0\\.\\.([2-9]|1\\d|20) .*"), counts);
    runCommand("count jam rye --timeout-seconds 1").assertFailure(3, "site-001");
    runCommand("query --min-support 0.09 --timeout-seconds 3")
        .assertFailure(3, "--stop-when-converged");
  }
}
