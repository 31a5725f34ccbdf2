package io.bordermine.systemtests;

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
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Scopes, comparisons and saved results on a cluster, through HTTP and the command line. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class ScopesTest {
  private static final String CATALOG =
      """
      {'items': [
        {'code': 'tea', 'name': 'Thé vert', 'category': 'drinks', 'levels': {'department': 'food'}},
        {'code': 'ale', 'name': 'The ale', 'category': 'drinks', 'levels': {'department': 'liquor'}},
        {'code': 'jam', 'category': 'spreads', 'levels': {'department': 'food'}},
        {'code': 'drinks', 'name': 'Gift card'}]}
      """;

  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient client;

  ScopesTest(@TempDir Path directory) throws Exception {
    cluster =
        ClusterFixture.startCluster(
            directory, "--sites=3", "--site-processes=2", "--coordinators=3", "--no-count-ahead");
    client = cluster.createClient();
    insertBaskets("site-000", "2026-03-02", "tea jam\ntea ale\nrye\n");
    insertBaskets("site-000", "2026-03-09", "tea jam\nale jam\nale jam\nale\n");
    insertBaskets("site-001", "2026-03-09", "tea jam\ntea\n");
    insertBaskets("site-002", "2026-03-02", "rye\n");
    sendRequest("PUT", "/v1/catalog", CATALOG);
    assertEquals(
        "the north: site-000 site-001\n",
        cluster.runCommand("site-group", "the north", "site-001,site-000").assertSuccess());
  }

  private void insertBaskets(String site, String date, String text) {
    client.insertBatch(
        site,
        date,
        LocalDate.parse(date),
        RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
  }

  private static Map<String, Object> parseFields(String json) {
    return JsonMapper.shared().readerForMapOf(Object.class).readValue(json.replace('\'', '"'));
  }

  private JsonNode sendRequest(String method, String path, String body) {
    return client.callCoordinator(
        new ApiRequest(method, path, RequestBody.ofJson(parseFields(body))));
  }

  private QueryAnswer runQuery(String scope) {
    return client.runQuery(parseFields("{'minSupport': '50%', 'scope': {" + scope + "}}"), _ -> {});
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'sites': ['site-001']                                       | 2 | site-001          | jam tea:1, jam:1, tea:2
          'siteGroup': 'the north'                                    | 9 | site-000 site-001 | jam:5, tea:5
          'siteGroup': 'the north', 'sites': ['site-000', 'site-002'] | 7 | site-000          | ale:4, jam:4
          'siteGroup': 'the north', 'toDate': '2026-03-02'            | 3 | site-000 site-001 | tea:2
          'sites': ['site-002'], 'fromDate': '2026-03-03'             | 0 | site-002          | ""
          'sites': ['site-000'], 'level': 'category'                  | 7 | site-000          | drinks spreads:4, drinks:6, spreads:4
          'sites': ['site-000'], 'level': 'department'                | 7 | site-000          | food:5, liquor:4
          """)
  void queryCountsOnlyTheScope(String scope, long basketCount, String sites, String itemsets) {
    QueryAnswer answer = runQuery(scope);
    assertEquals(basketCount, answer.basketCount());
    assertEquals(sites, String.join(" ", answer.cut().keySet()));
    assertEquals(
        itemsets,
        answer.itemsets().stream()
            .map(row -> String.join(" ", row.items()) + ":" + row.count())
            .sorted()
            .collect(Collectors.joining(", ")));
    assertEquals(scope.contains("level"), answer.catalogVersion() > 0);
    String item = itemsets.isEmpty() ? "tea" : answer.itemsets().getFirst().items().getFirst();
    JsonNode counts =
        sendRequest(
            "POST", "/v1/counts", "{'itemsets': [['%s']], 'scope': {%s}}".formatted(item, scope));
    assertEquals(
        itemsets.isEmpty() ? 0 : answer.itemsets().getFirst().count(),
        counts.at("/itemsets/0/count").asLong());
    assertEquals(basketCount, counts.path("basketCount").asLong());
    assertEquals(sites, String.join(" ", counts.path("cut").propertyNames()));
    assertEquals(
        JsonMapper.shared().valueToTree(parseFields("{" + scope + "}")), counts.path("scope"));
  }

  @Test
  void answerAndStatusNameASiteWhoseFeedHasStopped() throws Exception {
    assertEquals(List.of("site-002"), runQuery("'fromDate': '2026-03-03'").sitesWithoutBaskets());
    assertEquals(
        List.of("site-001"),
        runQuery("'siteGroup': 'the north', 'toDate': '2026-03-02'").sitesWithoutBaskets());
    assertEquals(List.of(), runQuery("'toDate': '2026-03-09'").sitesWithoutBaskets());
    String status = cluster.runCommand("status").assertSuccess();
    assertTrue(status.contains("1 with problems"), status);
    assertTrue(
        status.matches(
            "(?s).*site-002 .* 2026-03-02  \\S+Z  no basket after 2026-03-02, but other sites have 2026-03-09.*"),
        status);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sites': []",
        "'sites': ['site-009']",
        "'siteGroup': 'south'",
        "'level': 'aisle'",
        "'site': 'site-000'",
        "'fromDate': '3/2/2026'",
        "'toDate': '2026-02-30'",
        "'fromDate': '2026-03-09', 'toDate': '2026-03-02'",
        "'siteGroup': 'the north', 'sites': ['site-002']",
        "'siteGroup': 'the north', 'sites': ['site-000', 'site-009']"
      })
  void refusesAnInvalidScope(String scope) {
    assertEquals(
        ErrorCode.INVALID_ARGUMENT,
        assertThrows(BordermineException.class, () -> runQuery(scope)).getCode());
  }

  @Test
  void refusesAnUnknownValueOfALevel() throws Exception {
    cluster
        .runCommand("count", "--level=category", "Drinks")
        .assertFailure(2, "include [drinks, spreads]");
    var query = parseFields("{'topK': 1, 'exclude': 'tea', 'scope': {'level': 'category'}}");
    assertEquals(
        ErrorCode.INVALID_ARGUMENT,
        assertThrows(BordermineException.class, () -> client.runQuery(query, _ -> {})).getCode());
  }

  @Test
  void watchFollowsItsGroupAndTheCatalog() {
    sendRequest("PUT", "/v1/site-groups/watched", "{'sites': ['site-002']}");
    var request =
        ApiRequest.createPost(
            "/v1/watch",
            parseFields("{'minCount': 2, 'scope': {'siteGroup': 'watched', 'level': 'category'}}"));
    try {
      client.callCoordinator(
          request,
          body -> {
            Iterator<String> added =
                new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8))
                    .lines()
                    .map(JsonMapper.shared()::readTree)
                    .filter(line -> line.has("added"))
                    .map(line -> line.at("/added/0/items/0").asString(""))
                    .iterator();
            assertEquals("", added.next());
            sendRequest("PUT", "/v1/site-groups/watched", "{'sites': ['site-001']}");
            assertEquals("drinks", added.next());
            sendRequest("PUT", "/v1/catalog", CATALOG.replace("drinks", "beverages"));
            assertEquals("beverages", added.next());
            return true;
          });
    } finally {
      sendRequest("PUT", "/v1/catalog", CATALOG);
    }
    assertTrue(client.getSiteGroups().deleteEntry("watched"));
    assertFalse(client.getSiteGroups().deleteEntry("watched"));
  }

  @Test
  void comparisonCountsInfrequentItemsetsInTheOtherScope() throws Exception {
    assertEquals(
        """
        baseCount  count  baseSupport  support   change  ratio  pValue  items
                2      1       0.6667     0.25  -0.4167  0.375  0.4857  tea
                1      3       0.3333     0.75   0.4167   2.25  0.4857  ale
                1      3       0.3333     0.75   0.4167   2.25  0.4857  jam
                0      2            0      0.5      0.5 Infinity  0.4286  ale, jam
        """
            .replaceAll(" +", " ")
            .lines()
            .map(String::strip)
            .sorted()
            .toList(),
        cluster
            .runCommand(
                "compare",
                "--min-count=2",
                "--sites=site-000",
                "--from-date=2026-03-09",
                "--base-to-date=2026-03-08")
            .assertSuccess()
            .replaceAll(" +", " ")
            .lines()
            .map(String::strip)
            .sorted()
            .toList());
  }

  @Test
  void substitutesIncludeAnItemThatIsNeverBoughtWithTheItem() throws Exception {
    String expected =
        """
        items,itemCount,count,expectedCount,lift,pValue
        "[""rye""]",2,0,1.0,0.0,0.22222222222222
        """;
    String output =
        cluster
            .runCommand(
                "substitutes",
                "tea",
                "--min-count=2",
                "--exclude=ale",
                "--max-p-value=0.5",
                "--from-date=2026-03-01",
                "--format=csv",
                "--save=Valentine's week, 50% off?")
            .assertSuccess();
    assertEquals(expected, output.replaceAll("(\\.\\d{14})\\d+", "$1"));
    assertEquals(
        output,
        cluster
            .runCommand(
                "substitutes",
                "--saved=Valentine's week, 50% off?",
                "--max-p-value=0.5",
                "--format=csv")
            .assertSuccess());
    assertTrue(client.getSavedResults().deleteEntry("Valentine's week, 50% off?"));
  }

  @Test
  void exportHasMetadataAndTheNamesOfItsLevel() throws Exception {
    List<String> lines =
        cluster
            .runCommand(
                "query",
                "--top-k=1",
                "--sites=site-001",
                "--level=category",
                "--names",
                "--metadata",
                "--format=excel")
            .assertSuccess()
            .lines()
            .toList();
    assertTrue(lines.getFirst().startsWith("\ufeff\"# {"), lines.getFirst());
    JsonNode metadata =
        JsonMapper.shared()
            .readTree(lines.getFirst().replaceAll("^.\"# |\"$", "").replace("\"\"", "\""));
    assertEquals("category", metadata.at("/scope/level").asString());
    assertEquals(1, metadata.at("/cut/site-001").asInt());
    assertEquals("drinks,drinks,2,1.0", lines.getLast().replace("\"", ""));
  }

  @Test
  void rulesTakeFiltersThatExceedAUrl() throws Exception {
    Stream<String> exclusions = IntStream.range(0, 400).mapToObj("--exclude=%030d"::formatted);
    String output =
        cluster
            .runCommand(
                Stream.concat(
                        Stream.of(
                            "rules",
                            "--min-count=1",
                            "--sites=site-000",
                            "--max-lift=0.6",
                            "--order=asc",
                            "--consequent=ale",
                            "--format=ndjson"),
                        exclusions)
                    .toArray(String[]::new))
            .assertSuccess();
    assertEquals(7.0 / 12, JsonMapper.shared().readTree(output).path("lift").asDouble());
  }

  @Test
  void searchIgnoresCaseAndAccents() {
    JsonNode reply =
        client.callCoordinator(
            ApiRequest.createGet("/v1/catalog/search", Map.of("text", "VERT the")));
    assertEquals(List.of("tea"), reply.findValuesAsString("code"));
    reply =
        client.callCoordinator(
            ApiRequest.createGet("/v1/catalog/search", Map.of("text", "drinks")));
    assertEquals(List.of("drinks", "ale", "tea"), reply.findValuesAsString("code"));
  }

  @Test
  void savedRulesKeepTheirConditionsAndOrder() throws Exception {
    String expected =
        cluster
            .runCommand(
                "rules",
                "--min-count=1",
                "--consequent=tea",
                "--sort=support",
                "--order=asc",
                "--format=csv",
                "--save=view")
            .assertSuccess();
    assertEquals(
        expected, cluster.runCommand("rules", "--saved=view", "--format=csv").assertSuccess());
    assertNotEquals(
        expected,
        cluster
            .runCommand("rules", "--saved=view", "--consequent=jam", "--format=csv")
            .assertSuccess());
    assertTrue(client.getSavedResults().deleteEntry("view"));
  }

  @Test
  void savedResultsSurviveExpiryFailoverAndRestart() throws Exception {
    insertBaskets("site-002", "2026-02-01", "tea jam\ntea jam\njam\ntea ale\n");
    String resultId =
        client
            .runQuery(
                parseFields(
                    "{'minCount': 1, 'include': 'tea', 'includeCategory': 'spreads', 'scope': {'toDate': '2026-02-01'}}"),
                _ -> {})
            .resultId();
    String comparisonId =
        client
            .runComparison(parseFields("{'minCount': 2, 'scope': {'toDate': '2026-02-01'}}"))
            .path("resultId")
            .asString();
    Map<String, String> expectedByPath = new HashMap<>();
    String savedId = client.saveResult("week 5", resultId, false).path("resultId").asString();
    assertEquals(savedId, client.saveResult("week 5", resultId, false).path("resultId").asString());
    assertThrows(BordermineException.class, () -> client.saveResult("week 5", comparisonId, false));
    expectedByPath.put(savedId, "{\"items\":[\"jam\",\"tea\"],\"count\":2}\n");
    expectedByPath.put(savedId + "/rules", downloadText(resultId + "/rules"));
    expectedByPath.put(
        client.saveResult("change", comparisonId, false).path("resultId").asString(),
        downloadText(comparisonId));
    client.expireBatch("site-002", "2026-02-01");

    String leader =
        client.callCoordinator(ApiRequest.createGet("/v1/status")).path("coordinator").asString();
    cluster.killProcess(leader);
    expectedByPath.forEach((path, expected) -> assertEquals(expected, downloadText(path)));
    for (String id : List.of("coordinator-0", "coordinator-1", "coordinator-2")) {
      if (!id.equals(leader)) {
        cluster.killProcess(id);
      }
    }
    cluster.startProcesses();
    expectedByPath.forEach((path, expected) -> assertEquals(expected, downloadText(path)));
    assertEquals(
        expectedByPath.get(savedId + "/rules"),
        cluster.runCommand("rules", "--saved=week 5", "--format=ndjson").assertSuccess());

    assertEquals(
        "change: deleted\n", cluster.runCommand("saved", "change", "--delete").assertSuccess());
    assertTrue(client.getSavedResults().deleteEntry("week 5"));
    assertEquals(List.of(), client.getSavedResults().listEntries());
    assertEquals(
        ErrorCode.RESULT_EXPIRED,
        assertThrows(BordermineException.class, () -> downloadText(savedId)).getCode());
  }

  private String downloadText(String path) {
    return client.callCoordinator(
        ApiRequest.createGet("/v1/results/" + path),
        body -> new String(body.readAllBytes(), StandardCharsets.UTF_8));
  }
}
