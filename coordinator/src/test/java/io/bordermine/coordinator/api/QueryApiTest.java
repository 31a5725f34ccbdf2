package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.assertJson;
import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.ZstdInputStream;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Timeout(120)
class QueryApiTest {
  private static final QueryApi.Limits LIMITS = QueryApi.Limits.createDefault();

  @TempDir Path directory;
  private ApiFixture api;

  @BeforeEach
  void startServer() throws IOException {
    api = new ApiFixture(directory, LIMITS);
  }

  @AfterEach
  void stopServer() {
    api.close();
  }

  @Test
  void flushesEachAnswerBeforeTheNextExists() throws Exception {
    api.onSubmit = listener -> listener.onAnswer(createAnswer(3, false));

    Iterator<JsonNode> lines = api.openStream("/v1/queries", "{'minSupport': 1e-6, 'limit': 1}");

    assertJson(
        """
        {'status': 'approximate', 'cut': {'site-000': 7}, 'cutAgeMs': null, 'basketCount': 1000000,
         'membership': {'version': 1, 'siteCount': 1, 'joinedVersions': {}}, 'minCount': 1,
         'itemsetCount': 3, 'unlistedUpperBound': 0, 'converged': false,
         'laggingSites': [], 'unreachableSites': [],
         'itemsets': [{'items': ['i000000'], 'lowerBound': 0, 'upperBound': 3, 'estimate': 3}]}
        """,
        ((ObjectNode) lines.next()).without(List.of("resultId", "progress")));
    api.listeners.getFirst().onAnswer(createAnswer(2, true));
    assertJson("[{'items': ['i000000'], 'count': 2}]", lines.next().get("itemsets"));
    assertFalse(lines.hasNext());
  }

  @Test
  void lossOfLeadershipIsRetryableBeforeAndAfterTheFirstLine() throws Exception {
    var error = new BordermineException(ErrorCode.UNAVAILABLE, "not the leader");
    api.onSubmit = listener -> listener.onError(error);
    assertEquals(503, api.sendQuery().statusCode());

    api.onSubmit =
        listener -> {
          listener.onAnswer(createAnswer(1, false));
          listener.onError(error);
        };
    assertJson(
        "{'status': 'error', 'error': {'code': 'UNAVAILABLE', 'message': 'not the leader', 'stage': 'checking'}}",
        ((ObjectNode) parseLines(api.sendQuery()).get(1)).retain("status", "error"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST | queries | `` | must be a JSON object
          POST | queries | {'minSupport': | not valid JSON
          POST | queries | {'minCount': 1} 2 | not valid JSON
          POST | queries | {'minCount': 1, 'minCount': 2} | not valid JSON
          POST | queries | {} | one of minSupport, minCount and topK
          POST | queries | {'minSupport': 0} | above 0 and at most 1
          POST | queries | {'minSupport': 1e999999999} | above 0 and at most 1
          POST | queries | {'minSupport': 1e99999999999} | the request body
          POST | queries | {'minSupport': 1.00000000000000000001} | above 0 and at most 1
          POST | queries | {'minSupport': 0.1, 'minCount': 2} | not both
          POST | queries | {'minCount': 0.5} | minCount must be a 64-bit integer
          POST | queries | {'minCount': 1e999999999} | minCount must be a 64-bit integer
          POST | queries | {'minCount': 1, 'limit': -1} | limit must be
          POST | queries | {'minCount': 1, 'allowLag': 'all'} | [none, slow, unreachable]
          POST | queries | {'minCount': 1, 'include': [4011]} | array of strings
          POST | queries | {'min_support': 0.1} | unknown parameter 'min_support'
          POST | queries | {'topK': 5, 'kind': 'maximal'} | requires minSupport or minCount
          POST | watch | {'minCount': 1, 'resumeToken': 'x'} | resumeToken must be
          POST | counts | {'itemsets': ['tea']} | itemsets[0] must be an array of strings
          POST | counts | {'itemsets': [[]]} | the length of itemsets[0]
          PUT | catalog | {'items': [{'code': 4011}]} | items[0].code
          PUT | catalog | {'items': [{'code': 'a'}, {'code': 'a', 'name': 'b'}]} | code 'a'
          POST | queries | {'minCount': 1, 'excludeCategory': ['Fruit']} | catalog has no categories
          POST | queries?limit=%FF | {'minCount': 1} | not percent-encoded UTF-8
          GET | results/x?include=M%FCsli | `` | not percent-encoded UTF-8
          GET | status?site=a | `` | takes no URL parameters
          GET | results/x?format=xml | `` | format must be one of
          GET | results/x?limit=1&limit=2 | `` | limit must be one value
          GET | results/x?minLength=3&maxLength=2 | `` | maxLength must be
          GET | results/x/rules?minConfidence=60 | `` | minConfidence must be a fraction
          """)
  void rejectsInvalidRequests(String method, String target, String body, String expectedMessage)
      throws Exception {
    HttpResponse<String> response = api.sendRequest(method, "/v1/" + target, body);

    assertEquals(400, response.statusCode(), response.body());
    assertTrue(response.body().contains(expectedMessage), response.body());
  }

  @Test
  void rejectsMisspeltCategoryAtEveryEndpoint() throws Exception {
    api.sendRequest(
        "PUT",
        "/v1/catalog",
        "{'items': [{'code': 'a', 'category': 'Bread'}, {'code': 'b', 'category': 'Drinks'}]}");
    String result = api.createResult(createAnswer(3, true));
    for (String name : List.of("includeCategory", "excludeCategory")) {
      String body = "{'minCount': 1, '" + name + "': ['drink']}";
      for (var response :
          List.of(
              api.sendGet(result + "?" + name + "=drink"),
              api.sendGet(result + "/rules?" + name + "=drink"),
              api.sendRequest("POST", "/v1/queries", body),
              api.sendRequest("POST", "/v1/watch", body))) {
        assertEquals(400, response.statusCode());
        assertTrue(
            response.body().contains(name + " is 'drink'")
                && response.body().contains("[Drinks, Bread]"),
            response.body());
      }
    }
  }

  @Test
  void statusCountsBasketsBeforeAnyCutIsPublished() throws Exception {
    api.reportedBasketCount = 42;
    assertJson(
        "{'basketCount': 42, 'publishedBasketCount': 0}",
        ((ObjectNode) parseLines(api.sendGet("/v1/status")).getFirst())
            .retain("basketCount", "publishedBasketCount"));
  }

  @Test
  void statusHasNoPublishedSequenceOfAnUncertainSite() throws Exception {
    api.publishedPositionKnown = false;
    var status = (ObjectNode) parseLines(api.sendGet("/v1/status")).getFirst();
    assertTrue(status.at("/sites/0/publishedSequence").isNull());
    assertJson(
        "{'cut': {'site-000': null}, 'publishedBasketCount': null}",
        status.retain("cut", "publishedBasketCount"));
  }

  @Test
  void rejectsOversizedBody() throws Exception {
    assertEquals(413, api.sendRequest("POST", "/v1/queries", " ".repeat(1048577)).statusCode());
  }

  @Test
  void compressesAWholeResultOnlyForClientsThatAcceptZstd() throws Exception {
    String result = api.createResult(createAnswer(10_000, true));

    var plain = api.openDownload(result, "gzip, zstd;q=0");
    var compressed = api.openDownload(result, "gzip, zstd;q=0.5");

    assertEquals(Optional.of("zstd"), compressed.headers().firstValue("Content-Encoding"));
    try (var decompressed = new ZstdInputStream(compressed.body())) {
      assertArrayEquals(plain.body().readAllBytes(), decompressed.readAllBytes());
    }
  }

  @Test
  void filteredResultDoesNotChangeWithTheCatalog() throws Exception {
    String catalog = "{'items': [{'code': 'i000001', 'name': 'Tea', 'category': 'Drinks'}]}";
    api.sendRequest("PUT", "/v1/catalog", catalog);
    assertJson(catalog, parseLines(api.sendGet("/v1/catalog")).getFirst());
    api.onSubmit = listener -> listener.onAnswer(createAnswer(3, true));
    JsonNode answer =
        api.openStream("/v1/queries", "{'minCount': 1, 'search': 'tea', 'names': true}").next();
    assertJson("[{'items': ['i000001'], 'names': ['Tea'], 'count': 2}]", answer.get("itemsets"));

    api.sendRequest("PUT", "/v1/catalog", "{'items': []}");

    assertEquals(
        "{\"items\":[\"i000001\"],\"count\":2}\n",
        api.sendGet("/v1/results/" + answer.get("resultId").asString()).body());
  }

  @Test
  void followerRedirectsToTheLeaderAndToTheOwnerOfAResult() throws Exception {
    var router =
        new LeaderRouter("follower", Map.of("leader", api.getUrl()), () -> Optional.of("leader"));
    try (var follower = new ApiFixture(directory.resolve("follower"), LIMITS, router)) {
      String result = api.createResult(createAnswer(5, true));
      assertEquals(5, parseLines(follower.sendQuery()).getLast().get("itemsetCount").asInt());

      var page = follower.sendGet(result + "?exclude=i000000&exclude=i000001&offset=1&limit=1");

      assertEquals("{\"items\":[\"i000003\"],\"count\":2}\n", page.body());
      assertEquals(Optional.of("3"), page.headers().firstValue("X-Total-Count"));
      api.close();
      assertEquals(410, follower.sendGet(result).statusCode());
    }
  }

  private static JsonNode resumeWatch(ApiFixture server, JsonNode lastLine, int rowCount)
      throws Exception {
    server.onSubmit = listener -> listener.onAnswer(createAnswer(rowCount, true));
    String body = "{'minCount': 1, 'resumeToken': " + lastLine.get("resumeToken") + "}";
    return getDifference(server.openStream("/v1/watch", body).next());
  }

  private static JsonNode getDifference(JsonNode line) {
    return ((ObjectNode) line).deepCopy().retain("status", "added", "removed");
  }

  @Test
  void watchReportsChangesAndResumesOnAnyCoordinator() throws Exception {
    String removal = "{'status': 'change', 'added': [], 'removed': [{'items': ['i000001']}]}";
    api.onSubmit = listener -> listener.onAnswer(createAnswer(2, true));
    Iterator<JsonNode> lines = api.openStream("/v1/watch", "{'minCount': 1}");
    JsonNode snapshot = lines.next();
    assertEquals("snapshot", snapshot.get("status").asString());
    assertEquals(2, snapshot.get("added").size());

    api.listeners.getFirst().onAnswer(createAnswer(2, true));
    api.listeners.getFirst().onAnswer(createAnswer(1, true));

    JsonNode change = lines.next();
    assertJson(removal, getDifference(change));
    assertJson(removal, resumeWatch(api, snapshot, 1));
    try (var successor = new ApiFixture(directory.resolve("successor"), LIMITS)) {
      assertJson(
          "{'status': 'change', 'added': [], 'removed': []}", resumeWatch(successor, change, 1));
      assertJson(
          "{'status': 'snapshot', 'added': [{'items': ['i000000'], 'count': 1}], 'removed': []}",
          resumeWatch(successor, snapshot, 1));
    }
  }
}
