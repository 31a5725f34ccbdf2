package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Queries whose unrestricted results, with 2^40 itemsets, exceed every limit. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
final class RestrictedQueryTest {
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient client;

  RestrictedQueryTest(@TempDir Path directory) throws Exception {
    cluster =
        ClusterFixture.startCluster(
            directory, "--sites=2", "--site-processes=2", "--no-count-ahead");
    client = cluster.createClient();
    String longBasket =
        IntStream.range(0, 40)
            .mapToObj(item -> "x" + item)
            .collect(Collectors.joining(" ", "", "\n"));
    insertBaskets("site-000", longBasket.repeat(10) + "tea jam rye\ntea jam\n");
    insertBaskets("site-001", "tea jam\ntea oil\njam\njam\njam rye\nrye\n");
  }

  private void insertBaskets(String site, String text) {
    client.insertBatch(
        site, "batch", null, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
  }

  private QueryAnswer runQuery(Map<String, ?> query) {
    return client.runQuery(query, _ -> {});
  }

  private String listItemsets(Map<String, ?> query) {
    return runQuery(query).itemsets().stream()
        .map(itemset -> String.join(" ", itemset.items()) + ":" + itemset.count())
        .sorted()
        .collect(Collectors.joining(", "));
  }

  @Test
  void includeRestrictsTheSearch() {
    assertEquals(
        "jam rye tea:1, jam tea:3, oil tea:1, rye tea:1, tea:4",
        listItemsets(Map.of("minCount", 1, "include", "tea")));
    assertEquals(
        "jam rye tea:1, jam tea:3",
        listItemsets(Map.of("minCount", 1, "include", List.of("tea", "jam", "tea"))));
    assertEquals("jam tea:3", listItemsets(Map.of("topK", 1, "include", "tea", "minLength", 2)));
    assertEquals("", listItemsets(Map.of("topK", 20, "include", "unknown")));
    assertEquals(
        "", listItemsets(Map.of("minCount", 1, "include", List.of("tea", "jam"), "maxLength", 1)));
  }

  @Test
  void wordsAndCategoriesRestrictTheSearchForTopK() {
    assertEquals("jam tea:3, tea:4", listItemsets(Map.of("topK", 2, "search", "TE")));
    assertEquals("jam rye:2", listItemsets(Map.of("topK", 1, "search", "ry ja")));
    assertEquals("", listItemsets(Map.of("topK", 20, "search", "unknown")));

    var items =
        List.of(
            Map.of("code", "oil", "name", "Olive oil"),
            Map.of("code", "rye", "category", "bakery"));
    client.callCoordinator(
        new ApiRequest("PUT", "/v1/catalog", RequestBody.ofJson(Map.of("items", items))));
    assertEquals("oil tea:1, oil:1", listItemsets(Map.of("topK", 20, "search", "olive")));
    QueryAnswer answer = runQuery(Map.of("topK", 3, "includeCategory", "bakery", "maxLength", 2));
    // Only one of the four baskets with tea has an item of that category.
    JsonNode rule =
        client.callCoordinator(
            ApiRequest.createGet(
                "/v1/results/" + answer.resultId() + "/rules", Map.of("consequent", "tea")));
    assertEquals(
        List.of(1, 3, 4),
        Stream.of("count", "antecedentCount", "consequentCount")
            .map(field -> rule.get(field).asInt())
            .toList());
  }

  @Test
  void antecedentRestrictsTheSearchOfTheRulesCommand() throws Exception {
    String rules =
        Commands.runBordermine(
                "rules",
                "--cluster=" + cluster.getClusterFile(),
                "--min-count=1",
                "--antecedent=oil",
                "--format=csv")
            .assertSuccess();
    assertEquals(2, rules.lines().count(), rules);
  }

  @Test
  void kindIsJudgedAmongAllFrequentItemsets() {
    assertEquals(
        "jam tea:3, oil tea:1, tea:4",
        listItemsets(Map.of("minCount", 1, "include", "tea", "maxLength", 2, "kind", "closed")));
    assertEquals(
        "oil tea:1",
        listItemsets(Map.of("minCount", 1, "include", "tea", "maxLength", 2, "kind", "maximal")));
  }

  @Test
  void maxLengthRestrictsTheSearch() {
    QueryAnswer answer = runQuery(Map.of("minCount", 10, "maxLength", 2));
    assertEquals(40 + 40 * 39 / 2, answer.itemsetCount());
    var error =
        assertThrows(
            BordermineException.class,
            () ->
                client.downloadResult(
                    answer.resultId(), Map.of("kind", "maximal"), InputStream::readAllBytes));
    assertEquals(ErrorCode.INVALID_ARGUMENT, error.getCode());
  }

  @Test
  void rulesCountTheirSubsetsAtTheResultsCut() {
    QueryAnswer answer = runQuery(Map.of("topK", 1, "include", "tea", "minLength", 2));
    client.insertBatch(
        "site-000", "later", null, RequestBody.ofText("jam\n".getBytes(StandardCharsets.UTF_8)));
    var request =
        ApiRequest.createGet(
            "/v1/results/" + answer.resultId() + "/rules", Map.of("antecedent", "tea"));
    JsonNode rule = client.callCoordinator(request);
    assertEquals(
        List.of(3.0, 4.0, 6.0, 2.25),
        Stream.of("count", "antecedentCount", "consequentCount", "lift")
            .map(field -> rule.get(field).asDouble())
            .toList());
  }
}
