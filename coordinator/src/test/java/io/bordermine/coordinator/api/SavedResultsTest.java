package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.runtime.security.Token;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
final class SavedResultsTest {
  private static final String PATH = "/v1/saved-results/week";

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
  void keepsAValidViewAndChangesItUnderTheSameId() throws Exception {
    assertEquals(400, sendPut(resultId, ", 'view': {'minLift': 2}").statusCode());
    String view = "{'type': 'rules', 'search': 'i0', 'minLift': 1.5, 'sort': 'confidence'}";
    String savedId = parseReply(sendPut(resultId, ", 'view': " + view)).path("resultId").asString();
    parseReply(sendPut(resultId, ", 'view': " + view));
    ApiFixture.assertJson(view, parseReply(api.sendGet(PATH)).path("view"));

    assertEquals(400, sendPut(savedId, ", 'view': {'kind': 'closed'}").statusCode());
    JsonNode changed =
        parseReply(sendPut(savedId, ", 'replace': true, 'view': {'kind': 'closed'}"));
    ApiFixture.assertJson("{'kind': 'closed'}", changed.path("view"));
    assertEquals(savedId, changed.path("resultId").asString());
    assertEquals(10, ApiFixture.parseLines(api.sendGet("/v1/results/" + savedId)).size());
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
