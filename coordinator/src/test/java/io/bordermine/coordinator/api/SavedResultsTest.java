package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.endpoints.SavedResults;
import io.bordermine.coordinator.api.endpoints.SavedView;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.runtime.security.Token;
import java.io.ByteArrayInputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
final class SavedResultsTest {
  private static final String PATH = "/v1/saved-results/week";

  /** The archive of {@link #createResult} in format 1. */
  private static final String FIRST_FORMAT_ROWS =
      """
      AAACBXsidmVyc2lvbiI6MSwiYmFza2V0Q291bnQiOjEwMDAwMDAsIm1pbkJhc2tldENvdW50IjoxMDAwMDAwLCJt
      YXhCYXNrZXRDb3VudCI6MTAwMDAwMCwibWluQ291bnQiOjEsInVubGlzdGVkVXBwZXJCb3VuZCI6MCwic2VhcmNo
      ZWRMZW5ndGgiOjIxNDc0ODM2NDcsImV4YWN0Ijp0cnVlLCJmaWx0ZXIiOnsia2luZCI6IkFMTCIsIm1pbkxlbmd0
      aCI6MSwibWF4TGVuZ3RoIjoyMTQ3NDgzNjQ3LCJpbmNsdWRlIjpbXSwiZXhjbHVkZSI6W10sImluY2x1ZGVDYXRl
      Z29yaWVzIjpbXSwiZXhjbHVkZUNhdGVnb3JpZXMiOltdLCJzZWFyY2giOiIiLCJub3JtYWxpemVzU2VhcmNoIjpu
      dWxsfSwiY2F0YWxvZyI6W10sIm1hcHBlZCI6ZmFsc2UsInRvcEsiOjAsIml0ZW1OYW1lcyI6WyJpMDAwMDAwIiwi
      aTAwMDAwMSIsImkwMDAwMDIiLCJpMDAwMDAzIiwiaTAwMDAwNCIsImkwMDAwMDUiLCJpMDAwMDA2IiwiaTAwMDAw
      NyIsImkwMDAwMDgiLCJpMDAwMDA5Il0sImhhc1N1YnNldHMiOmZhbHNlLCJoYXNCYXNlIjpmYWxzZX0AAAAsAQoK
      AQEBAQEBAQEBAQEBAAECAwQFBgcICQEAAQEBAQEBAQEBAAAAAAAAAAAAAAAAAAAAAA==
      """;

  @AutoClose private final ApiFixture api;
  private final String resultId;

  SavedResultsTest(@TempDir Path directory) throws Exception {
    api =
        ApiFixture.startSecured(
            directory, QueryApi.Limits.createDefault().withMinDisclosedCount(1));
    resultId = createResult();
  }

  private String createResult() throws Exception {
    return api.createResult(ApiFixture.createAnswer(10, true)).substring("/v1/results/".length());
  }

  private HttpResponse<String> sendPut(String id, String otherFields) throws Exception {
    return api.sendRequest("PUT", PATH, "{'resultId': '%s'%s}".formatted(id, otherFields));
  }

  private static JsonNode parseReply(HttpResponse<String> response) {
    assertEquals(200, response.statusCode(), response.body());
    return ApiFixture.parseLines(response).getFirst();
  }

  @Test
  void onlyTheAuthorOrAnAdministratorReplacesOrDeletes() throws Exception {
    api.role = Token.Role.ADMINISTRATOR;
    parseReply(sendPut(resultId, ""));
    api.role = Token.Role.ANALYST;
    assertFalse(parseReply(api.sendGet(PATH)).path("editable").asBoolean());
    assertEquals(403, sendPut(createResult(), ", 'replace': true").statusCode());
    assertEquals(403, sendPut(resultId, ", 'replace': true, 'view': {'search': 'i'}").statusCode());
    assertEquals(403, sendPut(resultId, ", 'view': {'search': 'i'}").statusCode());
    assertEquals(403, api.sendRequest("DELETE", PATH, "").statusCode());

    api.role = Token.Role.ADMINISTRATOR;
    parseReply(api.sendRequest("DELETE", PATH, ""));
    api.role = Token.Role.ANALYST;
    assertTrue(parseReply(sendPut(resultId, "")).path("editable").asBoolean());
    parseReply(sendPut(createResult(), ", 'replace': true"));
    api.role = Token.Role.ADMINISTRATOR;
    assertTrue(parseReply(api.sendRequest("DELETE", PATH, "")).path("deleted").asBoolean());
  }

  @Test
  void nameServesTheRowsOfEachReplacement() throws Exception {
    assertEquals(404, api.sendGet(PATH + "/itemsets").statusCode());
    parseReply(sendPut(resultId, ""));
    assertEquals(
        api.sendGet("/v1/results/" + resultId + "?format=csv&offset=2").body(),
        api.sendGet(PATH + "/itemsets?format=csv&offset=2").body());
    assertEquals(200, api.sendGet(PATH + "/rules?minLift=2").statusCode());
    assertEquals(400, api.sendGet(PATH + "/itemsets?minLift=2").statusCode());

    String smaller = api.createResult(ApiFixture.createAnswer(3, true));
    parseReply(sendPut(smaller.substring("/v1/results/".length()), ", 'replace': true"));
    assertEquals(3, ApiFixture.parseLines(api.sendGet(PATH + "/itemsets")).size());
    parseReply(api.sendRequest("DELETE", PATH, ""));
    assertEquals(404, api.sendGet(PATH + "/rules").statusCode());
  }

  @Test
  void nameStaysReadableDuringReplacements() throws Exception {
    parseReply(sendPut(resultId, ""));
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> replacements =
          executor.submit(() -> {
            for (int count = 0; count < 100; count++) {
              parseReply(sendPut(createResult(), ", 'replace': true"));
            }
            return null;
          });
      while (!replacements.isDone()) {
        HttpResponse<String> response = api.sendGet(PATH + "/itemsets");
        assertEquals(10, response.body().lines().count(), response.body());
      }
      replacements.get();
    }
  }

  @Test
  void nameHidesAThresholdThatAnAnalystMayNotUse(@TempDir Path directory) throws Exception {
    try (var masking = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault())) {
      masking.role = Token.Role.ADMINISTRATOR;
      String path = masking.createResult(ApiFixture.createAnswer(10, true));
      String body = "{'resultId': '%s'}".formatted(path.substring("/v1/results/".length()));
      parseReply(masking.sendRequest("PUT", PATH, body));
      masking.role = Token.Role.ANALYST;
      assertEquals(403, masking.sendGet(PATH + "/itemsets").statusCode());
      assertEquals(403, masking.sendGet(PATH + "/rules").statusCode());
    }
  }

  @Test
  void keepsAValidViewAndChangesItUnderTheSameId() throws Exception {
    assertEquals(400, sendPut(resultId, ", 'view': {'minLift': 2}").statusCode());
    String view = "{'type': 'rules', 'search': 'i0', 'minLift': 1.5, 'sort': 'confidence'}";
    String savedId = parseReply(sendPut(resultId, ", 'view': " + view)).path("resultId").asString();
    parseReply(sendPut(resultId, ", 'view': " + view));
    ApiFixture.assertJson(view, parseReply(api.sendGet(PATH)).path("view"));

    assertEquals(400, sendPut(createResult(), ", 'view': {'kind': 'closed'}").statusCode());
    JsonNode changed = parseReply(sendPut(savedId, ", 'view': {'kind': 'closed'}"));
    ApiFixture.assertJson("{'kind': 'closed'}", changed.path("view"));
    assertEquals(savedId, changed.path("resultId").asString());
    JsonNode replaced = parseReply(sendPut(savedId, ", 'replace': true, 'view': " + view));
    ApiFixture.assertJson(view, replaced.path("view"));
    assertEquals(savedId, replaced.path("resultId").asString());
    parseReply(sendPut(savedId, ", 'view': {'kind': 'closed'}"));
    assertEquals(10, ApiFixture.parseLines(api.sendGet("/v1/results/" + savedId)).size());
  }

  @Test
  void describesTheViewTypeInLowerCase() throws Exception {
    parseReply(sendPut(resultId, ", 'view': {'type': 'RULES', 'minLift': 1.5}"));
    ApiFixture.assertJson(
        "{'type': 'rules', 'minLift': 1.5}", parseReply(api.sendGet(PATH)).path("view"));
  }

  @Test
  void downloadAcceptsAnEarlierViewWithAnUnpairedSurrogate() throws Exception {
    var view = JsonMapper.shared().createObjectNode();
    view.putArray("exclude").add("tea" + (char) 0xD83C).add("i000001");
    HttpResponse<String> response =
        api.sendRequest("POST", "/v1/results/" + resultId, SavedView.describeView(view).toString());
    assertEquals(9, ApiFixture.parseLines(response).size(), response.body());
  }

  @Test
  void resultOfTheFirstFormatHasNoAuthor() throws Exception {
    record FirstFormat(int version, String sourceResultId, JsonNode description) {}
    parseReply(sendPut(resultId, ""));
    DocumentStore.Document document = api.documents.listDocuments("").getFirst();
    byte[] content =
        Documents.encodeContent(
            new FirstFormat(1, resultId, SavedResults.decodeDocument(document).description()));
    api.documents.copyDocument(document, document.name(), content).join();

    JsonNode saved = parseReply(api.sendGet(PATH));
    assertFalse(saved.has("view"));
    assertEquals(
        10,
        ApiFixture.parseLines(api.sendGet("/v1/results/" + saved.path("resultId").asString()))
            .size());
    assertEquals(403, api.sendRequest("DELETE", PATH, "").statusCode());
  }

  @Test
  void copiesOfOneResultShareTheirRows() throws Exception {
    String savedId = parseReply(sendPut(resultId, "")).path("resultId").asString();
    for (String id : List.of(resultId, savedId)) {
      parseReply(
          api.sendRequest("PUT", PATH + "-" + id.length(), "{'resultId': '%s'}".formatted(id)));
    }
    assertEquals(
        1,
        api.documents.listDocuments("").stream()
            .map(DocumentStore.Document::attachmentKey)
            .distinct()
            .count());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'minCount': 1",
        "'minCount': 1, 'exclude': 'i000003'",
        "'topK': 100000",
        "'minCount': 1, 'minLength': 3"
      })
  void firstPageReadsOnlyItsBlocks(String selection) throws Exception {
    Answer answer = createAnswerOfAllPairs(600);
    api.onSubmit = listener -> listener.onAnswer(answer);
    String sourceId =
        parseReply(api.sendRequest("POST", "/v1/queries", "{%s}".formatted(selection)))
            .path("resultId")
            .asString();
    String savedId = parseReply(sendPut(sourceId, "")).path("resultId").asString();

    for (String page : List.of("?limit=10&offset=90000", "?limit=10", "?limit=10&offset=9000000")) {
      api.attachmentReadBytes.set(0);
      HttpResponse<String> expected = api.sendGet("/v1/results/" + sourceId + page);
      HttpResponse<String> actual = api.sendGet("/v1/results/" + savedId + page);
      assertEquals(expected.body(), actual.body());
      assertEquals(
          expected.headers().firstValue("X-Total-Count"),
          actual.headers().firstValue("X-Total-Count"));
      assertTrue(api.attachmentReadBytes.get() < 100_000, api.attachmentReadBytes.toString());
    }
    for (String path : List.of("", "?sort=length&limit=5", "/rules?limit=5")) {
      HttpResponse<String> actual = api.sendGet("/v1/results/" + savedId + path);
      assertEquals(200, actual.statusCode(), actual.body());
      assertEquals(api.sendGet("/v1/results/" + sourceId + path).body(), actual.body());
    }
  }

  private static Answer createAnswerOfAllPairs(int itemCount) {
    long[] keys =
        IntStream.range(0, itemCount)
            .boxed()
            .flatMapToLong(item ->
                IntStream.range(0, item).mapToLong(other -> Plan.createKey(item + 1, other)))
            .toArray();
    Plan plan =
        ApiFixture.createPlan(itemCount).extend(new PlanDelta(0, List.of(), keys, new int[0]));
    long[] counts = LongStream.range(0, plan.size()).map(index -> plan.size() - index).toArray();
    return ApiFixture.createAnswer(
        ItemsetListing.ofExact(new CountSnapshot(plan, counts), 1), plan.size(), false);
  }

  @Test
  void rowsOfTheFirstFormatAreRead() throws Exception {
    parseReply(sendPut(resultId, ""));
    DocumentStore.Document document = api.documents.listDocuments("").getFirst();
    var rows = new ByteArrayInputStream(Base64.getMimeDecoder().decode(FIRST_FORMAT_ROWS));
    document =
        api.documents.saveDocument(document.name(), document.content().toByteArray(), rows).join();
    assertEquals(
        api.sendGet("/v1/results/" + resultId).body(),
        api.sendGet("/v1/results/" + SavedResults.getResultId(document)).body());
  }

  @Test
  void deposedLeaderAnswersNoReadOfADocument() throws Exception {
    api.deposed = true;
    for (String path :
        List.of(
            PATH,
            "/v1/saved-results",
            "/v1/results/saved.1",
            "/v1/results/saved.1/rules",
            "/v1/site-groups",
            "/v1/site-groups/north",
            "/v1/catalog",
            "/v1/catalog/levels",
            "/v1/catalog/search")) {
      assertEquals(503, api.sendGet(path).statusCode(), path);
    }
    assertEquals(
        503,
        api.sendRequest("POST", "/v1/queries", "{'minCount': 1, 'scope': {'siteGroup': 'north'}}")
            .statusCode());
  }

  @Test
  void pagesAndTheWholeOfALargeResultEqualTheOriginal() throws Exception {
    String original = api.createResult(ApiFixture.createAnswer(400_000, true));
    String saved =
        "/v1/results/"
            + parseReply(sendPut(original.substring("/v1/results/".length()), ""))
                .path("resultId")
                .asString();
    for (String query :
        List.of("?offset=399990", "?limit=10", "?offset=4090&limit=10", "?search=i39999", "")) {
      assertEquals(api.sendGet(original + query).body(), api.sendGet(saved + query).body(), query);
    }
  }
}
