package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Small inputs on which other miners have failed, and each kind of query, on a real cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
final class QueryCasesTest {
  private static final JsonMapper JSON = JsonMapper.shared();

  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient client;

  QueryCasesTest(@TempDir Path directory) throws Exception {
    cluster = ClusterFixture.startCluster(directory, "--sites=2", "--site-processes=2");
    client = cluster.createClient();
  }

  @AfterEach
  void expireAllBatches() {
    for (String site : client.getSites()) {
      client.readLog(site, 1).forEach(entry -> client.expireBatch(site, entry.batchId()));
    }
  }

  /** A slash separates baskets, which go to the sites in turn, and {@code 7x} repeats one. */
  private void insertBaskets(String baskets) {
    String[] groups = baskets.split(" / ", -1);
    for (int index = 0; index < groups.length; index++) {
      String[] parts = groups[index].split("x ", -1);
      int repeatCount = parts.length == 1 ? 1 : Integer.parseInt(parts[0]);
      byte[] text = (parts[parts.length - 1] + "\n").repeat(repeatCount).getBytes(UTF_8);
      client.insertBatch(
          "site-00" + index % 2, UUID.randomUUID().toString(), null, RequestBody.ofText(text));
    }
  }

  private QueryAnswer runQuery(String minSupport, String kind) {
    return client.runQuery(Map.of("minSupport", minSupport, "kind", kind), _ -> {});
  }

  private static void assertItemsets(String expected, QueryAnswer answer) {
    assertEquals(
        expected,
        answer.itemsets().stream()
            .map(itemset -> String.join(" ", itemset.items()) + ":" + itemset.count())
            .sorted()
            .collect(Collectors.joining(", ")));
  }

  /** Returns each rule's sides, count, confidence, lift, leverage and conviction. */
  private List<String> readRules(QueryAnswer answer, String minConfidence) {
    String path = "/v1/results/" + answer.resultId() + "/rules";
    var request = ApiRequest.createGet(path, Map.of("minConfidence", minConfidence));
    return new String(client.callCoordinator(request, InputStream::readAllBytes), UTF_8)
        .lines()
        .map(JSON::readTree)
        .map(rule ->
            Stream.of(
                    "antecedent/0 consequent/0 count confidence lift leverage conviction"
                        .split(" "))
                .map(field -> rule.at("/" + field).asString("undefined"))
                .collect(Collectors.joining(" ")))
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tea tea tea jam / jam rye / jam rye rye / oil | 0.5 | jam rye:2, jam:3, rye:2
          7x tea jam / 93x rye | 0.07 | jam tea:7, jam:7, rye:93, tea:7
          51x tea jam / 299949x rye | 0.00017 | jam tea:51, jam:51, rye:299949, tea:51
          2x tea / 8x rye | 0.25 | rye:8
          """)
  void repeatedItemsCountOnceAndThresholdsAreExact(
      String baskets, String support, String expected) {
    insertBaskets(baskets);
    assertItemsets(expected, runQuery(support, "all"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "closed", "maximal"})
  void emptyResultStatesItsCounts(String kind) {
    insertBaskets("tea / jam / rye");
    QueryAnswer answer = runQuery("0.5", kind);
    assertItemsets("", answer);
    assertEquals(List.of(3L, 2L), List.of(answer.basketCount(), answer.minCount()));
    assertEquals(List.of(), readRules(answer, "0"));
  }

  @Test
  void itemInEveryBasketIsListedAndHasUndefinedConviction() {
    insertBaskets("bag tea / bag tea / bag jam / bag");
    assertItemsets("bag tea:2, bag:4, tea:2", runQuery("0.5", "all"));
    assertItemsets("bag tea:2, bag:4", runQuery("0.5", "closed"));
    assertItemsets("bag tea:2", runQuery("0.5", "maximal"));
    assertEquals(
        List.of("bag tea 2 0.5 1.0 0.0 1.0", "tea bag 2 1.0 1.0 0.0 undefined"),
        readRules(runQuery("0.5", "all"), "0.5"));
  }

  @Test
  void maximalItemsetsKeepTheirCountsAndYieldRules() {
    insertBaskets("2x tea jam / 3x tea rye / 4x rye");
    assertItemsets("jam tea:2, jam:2, rye tea:3, rye:7, tea:5", runQuery("0.2", "all"));
    assertItemsets("jam tea:2, rye tea:3, rye:7, tea:5", runQuery("0.2", "closed"));
    assertItemsets("jam tea:2, rye tea:3", runQuery("0.2", "maximal"));
    assertEquals(
        List.of(
            "jam tea 2 1.0 1.8 %s Infinity".formatted(8 / 81.0),
            "tea rye 3 0.6 %s %s %s".formatted(27 / 35.0, -8 / 81.0, 5 / 9.0)),
        readRules(runQuery("0.2", "maximal"), "0.6"));
  }

  @Test
  void ruleWithConfidenceOneHasInfiniteConviction() {
    insertBaskets("2x tea jam / jam / rye");
    assertEquals(
        List.of("tea jam 2 1.0 %s 0.125 Infinity".formatted(4 / 3.0)),
        readRules(runQuery("0.5", "all"), "1"));
  }

  @Test
  void longBasketsAreRefusedAndTheClusterKeepsServing() {
    String items =
        Stream.iterate(1, item -> item + 1)
            .limit(45)
            .map(" i%02d"::formatted)
            .collect(Collectors.joining());
    insertBaskets("2x" + items + " / 8x rye");
    var error = assertThrows(BordermineException.class, () -> runQuery("0.2", "all"));
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode());
    assertItemsets("rye:8", runQuery("0.3", "all"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-0.1", "50"})
  void thresholdOutsideItsRangeIsRefused(String support) {
    var error = assertThrows(BordermineException.class, () -> runQuery(support, "all"));
    assertTrue(String.valueOf(error.getMessage()).contains("a fraction above 0 and at most 1"));
  }

  @Test
  void emptyCsvCellsAreNotItems(@TempDir Path directory) throws Exception {
    String csv = "green tea,rye loaf,nan,oil\ngreen tea,,,\nnan,green tea,,\nrye loaf,,,\n";
    Path file = Files.writeString(directory.resolve("baskets.csv"), csv);
    Commands.runBordermine(
            "ingest",
            file,
            "--input-format=basket-csv",
            "--spread",
            "--cluster",
            cluster.getClusterFile())
        .assertSuccess();
    assertItemsets("green tea nan:2, green tea:3, nan:2, rye loaf:2", runQuery("0.5", "all"));
  }

  @Test
  void topKNeedsNoThreshold() {
    insertBaskets("2x tea jam / 3x tea rye / 400x rye / oil bag");
    assertItemsets(
        "jam tea:2, rye tea:3", client.runQuery(Map.of("topK", 2, "minLength", 2), _ -> {}));
  }

  @Test
  void countsAnyItemsetAtEachSite() {
    insertBaskets("2x tea jam / 3x tea jam rye / 4x rye");
    var body = Map.of("itemsets", List.of(List.of("tea", "jam", "tea"), List.of("unknown")));
    JsonNode reply =
        client.callCoordinator(new ApiRequest("POST", "/v1/counts", RequestBody.ofJson(body)));
    String expected =
        """
        [{"items": ["jam", "tea"], "count": 5, "siteCounts": {"site-000": 2, "site-001": 3}},
         {"items": ["unknown"], "count": 0, "siteCounts": {"site-000": 0, "site-001": 0}}]
        """;
    assertEquals(JSON.readTree(expected), reply.get("itemsets"));
    assertEquals(6, reply.at("/siteBasketCounts/site-000").asInt());
  }

  @Test
  void watchReportsAnInsertWithoutAnyQuery() {
    insertBaskets("2x tea / jam");
    var request =
        new ApiRequest("POST", "/v1/watch", RequestBody.ofJson(Map.of("minSupport", 0.5)));
    JsonNode change =
        client.callCoordinator(
            request,
            body -> {
              Iterator<JsonNode> events =
                  new BufferedReader(new InputStreamReader(body, UTF_8))
                      .lines()
                      .map(JSON::readTree)
                      .filter(line -> line.has("added"))
                      .iterator();
              assertEquals("tea", events.next().at("/added/0/items/0").asString());
              insertBaskets("4x jam");
              return events.next();
            });
    assertEquals("[{\"items\":[\"jam\"],\"count\":5}]", change.get("added").toString());
    assertEquals("[{\"items\":[\"tea\"]}]", change.get("removed").toString());
  }
}
