package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.StrictJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** In a new cluster, both forms of an accent are one text, in every request. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class ComposedAccentsTest {
  private static final String COMPOSED = "caf\u00E9";
  private static final String DECOMPOSED = "cafe\u0301";
  private static final LocalDate DATE = LocalDate.of(2026, 3, 2);

  private final Path directory;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient client;

  ComposedAccentsTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster =
        ClusterFixture.startCluster(directory.resolve("cluster"), "--site-ids", "north,south");
    client = cluster.createClient();
    String lines =
        """
        {"items": ["%1$s", "tea"], "tags": {"place": "%1$s"}}
        {"items": ["%1$s", "%2$s"], "tags": {"place": "%2$s"}, "values": [1, 2]}
        """
            .formatted(DECOMPOSED, COMPOSED);
    client.insertBatch("north", "till", DATE, RequestBody.ofNdjson(lines.getBytes(UTF_8)));
    Path file =
        Files.writeString(directory.resolve("sales.csv"), "receipt,item\n1," + DECOMPOSED + "\n");
    cluster.runCommand("ingest", file.toString(), "--site=south", "--date=" + DATE).assertSuccess();
    Map<String, ?> entry =
        Map.of(
            "code", DECOMPOSED, "name", "Coffee", "levels", Map.of(DECOMPOSED, DECOMPOSED + "s"));
    client.callCoordinator(
        new ApiRequest("PUT", "/v1/catalog", RequestBody.ofJson(Map.of("items", List.of(entry)))));
  }

  private JsonNode countItem(String item, Map<String, ?> scope) {
    Map<String, ?> request =
        Map.of("itemsets", List.of(List.of(item)), "scope", scope, "names", true);
    return client.callCoordinator(ApiRequest.createPost("/v1/counts", request)).at("/itemsets/0");
  }

  @ParameterizedTest
  @ValueSource(strings = {COMPOSED, DECOMPOSED})
  void countHasTheBasketsOfTillsAndFilesUnderTheRequestedSpelling(String item) {
    JsonNode row = countItem(item, Map.of());
    assertEquals(3, row.path("count").asInt());
    assertEquals(item, row.at("/items/0").asString());
    assertEquals("Coffee", row.at("/names/0").asString());
  }

  @ParameterizedTest
  @ValueSource(strings = {COMPOSED, DECOMPOSED})
  void tagsAndLevelsHaveOneSpelling(String text) {
    Map<String, ?> tagScope = Map.of("tags", Map.of("place", List.of(text)));
    assertEquals(2, countItem(text, tagScope).path("count").asInt());
    assertEquals(3, countItem(text + "s", Map.of("level", text)).path("count").asInt());
  }

  @ParameterizedTest
  @ValueSource(strings = {COMPOSED, DECOMPOSED})
  void filterOfTheCommandFindsTheItem(String item) throws Exception {
    Commands.Result result =
        cluster.runCommand("query", "--min-count=1", "--include=" + item, "--format=ndjson");
    result.assertSuccess();
    assertEquals(2, result.stdout().lines().filter(line -> line.contains(COMPOSED)).count());
  }

  /** The sites of an upgraded cluster may have stored either form. */
  @Test
  void changeOfAnEarlierConfigurationKeepsTextAsItIs() throws Exception {
    String text = Files.readString(cluster.getClusterFile());
    Path file =
        Files.writeString(
            directory.resolve("earlier.json"),
            text.replaceAll(",\\s*\"composedAccents\" : true", ""));
    ClusterConfiguration earlier = StrictJson.readFile(file, ClusterConfiguration.class);
    ClusterConfiguration changed =
        earlier.withTopology(earlier.processes(), earlier.sites()).withSettings(earlier.settings());
    // Release 0.5.0 refuses a file with that field.
    assertFalse(StrictJson.formatValue(changed).contains("composedAccents"));
  }
}
