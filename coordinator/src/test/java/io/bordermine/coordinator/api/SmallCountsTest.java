package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.assertJson;
import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.createPlan;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.runtime.security.Token;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class SmallCountsTest {
  private static final int BASKET_COUNT = 30;
  private static final CountSnapshot COUNTS =
      new CountSnapshot(createPlan(4), new long[] {30, 20, 5, 4, 1});

  @AutoClose private final ApiFixture api;

  SmallCountsTest(@TempDir Path directory) throws Exception {
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
    api.onSubmit = listener -> listener.onAnswer(createExactAnswer(BASKET_COUNT));
  }

  private Answer createExactAnswer(long basketCount) {
    long minCount = api.queries.getLast().threshold().getMinCount(basketCount);
    return createAnswer(ItemsetListing.ofExact(COUNTS, minCount), basketCount, false);
  }

  private JsonNode runQuery(String body) throws Exception {
    return parseLines(api.sendRequest("POST", "/v1/queries", body)).getLast();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/queries", "/v1/watch"})
  void deniesLowThresholdsBeforeMining(String path) throws Exception {
    for (String body : List.of("{'minCount': 4}", "{'minSupport': 0.13}")) {
      HttpResponse<String> response = api.sendRequest("POST", path, body);
      assertEquals(403, response.statusCode());
      assertTrue(response.body().contains("is minCount 5"), response.body());
    }
    assertEquals(List.of(), api.queries);
  }

  @Test
  void acceptsTheSuggestedSupportBeforeTheHeartbeatReportsTheBaskets() throws Exception {
    String message = runQuery("{'minSupport': 0.1}").at("/error/message").asString();
    assertTrue(message.contains("minSupport 16.66666%"), message);
    assertEquals(2, runQuery("{'minSupport': '16.66666%'}").get("itemsetCount").asInt());
  }

  @Test
  void deniesAnAnswerWhoseBasketsHaveExpiredMeanwhile() throws Exception {
    api.reportedBasketCount = 1000;
    assertEquals("PERMISSION_DENIED", runQuery("{'minSupport': 0.1}").at("/error/code").asString());
    assertEquals(403, api.sendRequest("POST", "/v1/watch", "{'minSupport': 0.1}").statusCode());
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 10_000})
  void topKStopsAtTheMinimum(long basketCount) throws Exception {
    api.onSubmit = listener -> listener.onAnswer(createExactAnswer(basketCount));
    api.reportedBasketCount = basketCount;
    assertJson(
        "[{'items': ['i000000'], 'count': 20}, {'items': ['i000001'], 'count': 5}]",
        runQuery("{'topK': 10}").get("itemsets"));
    assertTrue(
        api.queries.stream().allMatch(query -> query.threshold().getMinCount(basketCount) >= 5));
    api.role = Token.Role.ADMINISTRATOR;
    assertEquals(4, runQuery("{'topK': 10}").get("itemsetCount").asInt());
  }

  @Test
  void analystCannotDownloadSmallCountsOfAnAdministrator() throws Exception {
    api.role = Token.Role.ADMINISTRATOR;
    String low = "/v1/results/" + runQuery("{'minCount': 1}").get("resultId").asString();
    String high = "/v1/results/" + runQuery("{'minCount': 5}").get("resultId").asString();
    assertEquals(4, parseLines(api.sendGet(low)).size());
    api.role = Token.Role.ANALYST;
    assertEquals(403, api.sendGet(low).statusCode());
    assertEquals(403, api.sendGet(low + "/rules").statusCode());
    assertEquals(2, parseLines(api.sendGet(high)).size());
  }

  @Test
  void deniesALowThresholdInADateRangeBeforeMining() throws Exception {
    api.reportedBasketCount = 1000;
    JsonNode reply = runQuery("{'minSupport': 0.1, 'scope': {'toDate': '2026-03-02'}}");
    assertTrue(reply.at("/error/message").asString().contains("of 30 baskets"), reply.toString());
    assertEquals(List.of(), api.queries);
  }

  @Test
  void masksTheOtherScopeOfAComparisonAlsoWhenSaved() throws Exception {
    var base = new CountSnapshot(createPlan(1), new long[] {30, 9});
    api.onSubmit =
        listener ->
            listener.onAnswer(
                api.queries.size() == 1
                    ? createExactAnswer(BASKET_COUNT)
                    : createAnswer(ItemsetListing.ofExact(base, 5), BASKET_COUNT, false));
    var counts =
        Map.of(
            "site-000", new QueryEngine.SiteCounts(new long[] {2}, new long[] {2}, BASKET_COUNT));
    api.onCount =
        _ ->
            new QueryEngine.ItemsetCounts(
                Cut.EMPTY, Membership.createInitial(counts.keySet()), counts, List.of(), List.of());
    api.role = Token.Role.ADMINISTRATOR;
    api.reportedBasketCount = BASKET_COUNT;
    JsonNode comparison =
        api.openStream("/v1/comparisons", "{'minCount': 5, 'scope': {'sites': ['site-000']}}")
            .next();
    assertEquals(2, comparison.at("/itemsets/1/baseCount").asInt());
    JsonNode first =
        api.openStream("/v1/results/" + comparison.get("resultId").asString(), "{'sort': 'ratio'}")
            .next();
    assertEquals(2.5, first.get("ratio").asDouble());
    List<String> paths =
        List.of(
            "/v1/results/" + comparison.get("resultId").asString(),
            saveResult("weeks", comparison));

    api.role = Token.Role.ANALYST;
    for (String path : paths) {
      JsonNode row = parseLines(api.sendGet(path + "?sort=ratio")).getLast();
      assertEquals(
          List.of("0", "4", "1.25", "Infinity"),
          Stream.of(
                  "baseCountLowerBound",
                  "baseCountUpperBound",
                  "ratioLowerBound",
                  "ratioUpperBound")
              .map(name -> row.get(name).asString())
              .toList());
    }
  }

  @Test
  void hidesASavedResultWithALowThreshold() throws Exception {
    api.role = Token.Role.ADMINISTRATOR;
    String path = saveResult("low", runQuery("{'minCount': 1}"));
    saveResult("high", runQuery("{'minCount': 5}"));
    api.role = Token.Role.ANALYST;
    assertEquals(
        List.of("high"),
        parseLines(api.sendGet("/v1/saved-results")).getFirst().findValuesAsString("name"));
    assertEquals(403, api.sendGet(path + "?metadata=true&limit=0").statusCode());
    assertEquals(403, api.sendGet("/v1/saved-results/low").statusCode());
    assertEquals(403, api.sendRequest("DELETE", "/v1/saved-results/low", "").statusCode());
    assertEquals(
        403,
        api.sendRequest("PUT", "/v1/site-groups/north", "{'sites': ['site-000']}").statusCode());
  }

  /** Returns the path of the saved rows. */
  private String saveResult(String name, JsonNode answer) throws Exception {
    var reply =
        api.sendRequest(
            "PUT", "/v1/saved-results/" + name, "{'resultId': " + answer.get("resultId") + "}");
    return "/v1/results/" + parseLines(reply).getFirst().get("resultId").asString();
  }

  @Test
  void masksTheBoundsOfApproximateAnswers() throws Exception {
    var snapshot =
        new CountSnapshot(
            createPlan(2), new long[] {0, 6, 3}, new long[] {0, 5, 2}, new long[] {0, 9, 7});
    api.onSubmit =
        listener ->
            listener.onAnswer(
                createAnswer(new ItemsetListing(snapshot, 5, new int[] {2}, false), 30, false));
    JsonNode answer = api.openStream("/v1/queries", "{'minCount': 5}").next();
    assertJson(
        """
        [{'items': ['i000000'], 'lowerBound': 5, 'upperBound': 9, 'estimate': 6},
         {'items': ['i000001'], 'lowerBound': 0, 'upperBound': 7, 'estimate': 4}]
        """,
        answer.get("itemsets"));
    assertEquals(
        answer.get("itemsets").valueStream().toList(),
        parseLines(api.sendGet("/v1/results/" + answer.get("resultId").asString())));
  }

  @Test
  void masksSiteCountsOnlyForAnalysts() throws Exception {
    long[] large = {90, 0};
    long[] small = {2, 1};
    var counts =
        Map.of(
            "a",
            new QueryEngine.SiteCounts(large, large, 900),
            "b",
            new QueryEngine.SiteCounts(small, small, 20));
    api.onCount =
        _ ->
            new QueryEngine.ItemsetCounts(
                Cut.EMPTY, Membership.createInitial(counts.keySet()), counts, List.of(), List.of());
    String body = "{'itemsets': [['x'], ['y']]}";
    assertJson(
        """
        [{'items': ['x'], 'count': 92, 'siteCounts':
           {'a': {'lowerBound': 88, 'upperBound': 92}, 'b': {'lowerBound': 0, 'upperBound': 4}}},
         {'items': ['y'], 'lowerBound': 0, 'upperBound': 4, 'siteCounts':
           {'a': {'lowerBound': 0, 'upperBound': 4}, 'b': {'lowerBound': 0, 'upperBound': 4}}}]
        """,
        api.openStream("/v1/counts", body).next().get("itemsets"));
    api.role = Token.Role.ADMINISTRATOR;
    assertJson(
        "{'items': ['y'], 'count': 1, 'siteCounts': {'a': 0, 'b': 1}}",
        api.openStream("/v1/counts", body).next().at("/itemsets/1"));
  }
}
