package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.endpoints.SavedResults;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.runtime.security.Token;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A reply's status and description agree with the rows that the client gets. */
@Timeout(120)
final class ResultLabelsTest {
  private static final List<String> SOUTH = List.of("south");
  private static final String BRAND_CATALOG =
      """
      {'items': [{'code': 'tea', 'category': 'Food', 'levels': {'brand': 'i000000'}},
        {'code': 'jam', 'category': 'Food', 'levels': {'brand': 'i000000'}},
        {'code': 'gin', 'category': 'Alcohol', 'levels': {'brand': 'i000000'}}]}
      """;

  @AutoClose private final ApiFixture api;

  ResultLabelsTest(@TempDir Path directory) throws Exception {
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
    api.role = Token.Role.ADMINISTRATOR;
    api.reportedBasketCount = 1000;
    api.onSubmit = listener -> listener.onAnswer(createAnswer(List.of(), 1000, 60, 50));
  }

  /** Returns an exact answer with the {@code counts} of {}, {i000000}, {i000001}, ... */
  private static Answer createAnswer(List<String> include, long... counts) {
    var listing =
        ItemsetListing.ofExact(
            new CountSnapshot(ApiFixture.createPlan(counts.length - 1), counts), 5);
    Cut cut = new Cut(Map.of("site-000", new SitePosition(7, 0, 1000, 0)));
    return new Answer(
        cut,
        0,
        Membership.createInitial(cut.positions().keySet()),
        5,
        4,
        List.of(),
        List.of(),
        listing,
        1000,
        false,
        new QueryEngine.Restriction(include, Integer.MAX_VALUE));
  }

  /** North counts each itemset {@code northCount} times, and south 40 times unless it lags. */
  private static QueryEngine.ItemsetCounts createCounts(
      QueryEngine.CountRequest request,
      long northCount,
      List<String> laggingSites,
      List<String> unreachableSites) {
    LongFunction<long[]> repeat =
        count -> request.itemsets().stream().mapToLong(_ -> count).toArray();
    var counts =
        Map.of(
            "north",
            new QueryEngine.SiteCounts(repeat.apply(northCount), repeat.apply(northCount), 900),
            "south",
            laggingSites.isEmpty()
                ? new QueryEngine.SiteCounts(repeat.apply(40), repeat.apply(40), 100)
                : new QueryEngine.SiteCounts(repeat.apply(0), repeat.apply(100), 100));
    return new QueryEngine.ItemsetCounts(
        Cut.EMPTY,
        Membership.createInitial(counts.keySet()),
        counts,
        laggingSites,
        unreachableSites);
  }

  private void simulateSlowSite() {
    api.onCount =
        request ->
            createCounts(request, 30, request.awaitsSlowSites() ? List.of() : SOUTH, List.of());
  }

  private JsonNode sendPost(String path, String body) throws Exception {
    return parseLines(api.sendRequest("POST", path, body)).getLast();
  }

  private JsonNode saveResult(String name, JsonNode answer, String view) throws Exception {
    var reply =
        api.sendRequest(
            "PUT",
            "/v1/saved-results/" + name,
            "{'resultId': %s, 'view': %s}".formatted(answer.get("resultId"), view));
    assertEquals(200, reply.statusCode(), reply.body());
    return parseLines(reply).getFirst();
  }

  private static String getPath(JsonNode answer) {
    return "/v1/results/" + answer.get("resultId").asString();
  }

  private JsonNode runIncludeQuery() throws Exception {
    api.onSubmit = listener -> listener.onAnswer(createAnswer(List.of("tea"), 60, 50));
    return sendPost("/v1/queries", "{'minCount': 5, 'include': 'tea'}");
  }

  private JsonNode runComparison(String allowLag) throws Exception {
    api.queries.clear();
    api.onSubmit =
        listener ->
            listener.onAnswer(
                api.queries.size() == 1
                    ? createAnswer(List.of(), 1000, 60, 50)
                    : createAnswer(List.of(), 1000, 60));
    return sendPost(
        "/v1/comparisons",
        "{'minCount': 5, 'scope': {'sites': ['site-000']}, 'allowLag': '%s'}".formatted(allowLag));
  }

  @Test
  void rulesOfAnExactResultWaitForASlowSite() throws Exception {
    simulateSlowSite();
    JsonNode answer = runIncludeQuery();
    for (JsonNode result : List.of(answer, saveResult("tea", answer, "null"))) {
      assertEquals(
          70,
          sendPost(getPath(result) + "/rules", "{'consequent': 'tea'}")
              .path("antecedentCount")
              .asInt(0));
    }
  }

  @Test
  void substitutesAndComparisonsWaitForASlowSite() throws Exception {
    simulateSlowSite();
    for (JsonNode answer :
        List.of(
            sendPost("/v1/substitutes", "{'item': 'tea', 'minCount': 5, 'allowLag': 'slow'}"),
            runComparison("slow"))) {
      assertEquals("exact", answer.path("status").asString());
      assertFalse(answer.path("hasIntervals").asBoolean());
    }
  }

  @Test
  void countsThatLackASiteAreApproximate() throws Exception {
    api.onCount = request -> createCounts(request, 30, SOUTH, SOUTH);
    JsonNode substitutes =
        sendPost("/v1/substitutes", "{'item': 'tea', 'minCount': 5, 'allowLag': 'unreachable'}");
    assertEquals("approximate", substitutes.path("status").asString());
    assertEquals("approximate", runComparison("unreachable").path("status").asString());

    JsonNode answer = runIncludeQuery();
    for (JsonNode result : List.of(answer, saveResult("tea", answer, "null"))) {
      var rules = api.sendGet(getPath(result) + "/rules?metadata=true");
      assertEquals("approximate", parseLines(rules).getFirst().at("/metadata/status").asString());
      assertEquals(Optional.of("approximate"), rules.headers().firstValue("X-Result-Status"));
      assertEquals(
          "SITE_UNREACHABLE",
          sendPost(getPath(result) + "/rules", "{'exactOnly': true}").at("/error/code").asString());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 4})
  void boundsOfAnAbsentSiteRevealNoSmallCount(long northCount) throws Exception {
    api.onCount = request -> createCounts(request, northCount, SOUTH, SOUTH);
    JsonNode answer =
        sendPost("/v1/substitutes", "{'item': 'tea', 'minCount': 5, 'allowLag': 'unreachable'}");
    api.role = Token.Role.ANALYST;
    assertEquals(
        104, sendPost(getPath(answer) + "/substitutes", "{}").path("countUpperBound").asInt());
  }

  @Test
  void substitutesOfAnAbsentItemAreDescribedWithoutRows() throws Exception {
    api.onCount =
        request -> {
          long[] zeros = new long[request.itemsets().size()];
          var counts = Map.of("north", new QueryEngine.SiteCounts(zeros, zeros, 1000));
          return new QueryEngine.ItemsetCounts(
              Cut.EMPTY, Membership.createInitial(counts.keySet()), counts, List.of(), List.of());
        };
    JsonNode answer = sendPost("/v1/substitutes", "{'item': 'oil', 'minCount': 5}");
    JsonNode saved = saveResult("oil", answer, "null");
    String download = getPath(saved) + "/substitutes?metadata=true";
    for (JsonNode description :
        List.of(answer, saved, parseLines(api.sendGet(download)).getLast().path("metadata"))) {
      assertEquals(0, description.path("itemsetCount").asInt());
    }

    // The masked count of the item may be above 0.
    api.role = Token.Role.ANALYST;
    List<JsonNode> lines = parseLines(api.sendGet(download));
    assertEquals(3, lines.size());
    assertEquals(2, lines.getFirst().at("/metadata/itemsetCount").asInt());
    JsonNode masked = parseLines(api.sendGet("/v1/saved-results/oil")).getFirst();
    assertEquals(2, masked.path("itemsetCount").asInt());
    assertEquals("0 false", saved.path("itemBasketCount") + " " + saved.path("hasIntervals"));
    assertEquals(
        "4 true", masked.at("/itemBasketCount/upperBound") + " " + masked.path("hasIntervals"));
  }

  @Test
  void metadataDescribesTheRowsOfAFilteredDownload() throws Exception {
    String path = getPath(sendPost("/v1/queries", "{'minCount': 5}"));
    List<JsonNode> lines = parseLines(api.sendGet(path + "?metadata=true&exclude=i000000"));
    assertEquals(2, lines.size());
    assertEquals(1, lines.getFirst().at("/metadata/itemsetCount").asInt());
    assertEquals("{\"exclude\":\"i000000\"}", lines.getFirst().at("/metadata/download").toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'includeCategory': 'Fruit'}",
        "{'excludeCategory': 'Dairy'}",
        "{'search': 'fruit'}"
      })
  void savedViewKeepsItsRowsAfterACatalogChange(String view) throws Exception {
    putCatalog("Fruit", "Dairy");
    JsonNode saved = saveResult("fruit", sendPost("/v1/queries", "{'minCount': 5}"), view);
    for (List<String> categories : List.of(List.of("Dairy", "Fruit"), List.of("Food", "Food"))) {
      putCatalog(categories.getFirst(), categories.getLast());
      for (JsonNode result :
          List.of(saved, saveResult("copy" + categories.getFirst(), saved, view))) {
        assertEquals(
            "{\"items\":[\"i000000\"],\"count\":60}\n",
            api.sendRequest("POST", getPath(result), view).body());
      }
    }
    assertEquals(2, parseLines(api.sendGet(getPath(saved) + "?includeCategory=Food")).size());
  }

  private JsonNode saveBrandResult(String view) throws Exception {
    assertEquals(200, api.sendRequest("PUT", "/v1/catalog", BRAND_CATALOG).statusCode());
    JsonNode answer = sendPost("/v1/queries", "{'minCount': 5, 'scope': {'level': 'brand'}}");
    return saveResult("brands", answer, view);
  }

  @Test
  void savedViewOfALevelKeepsACategoryWithoutValues() throws Exception {
    String view = "{'excludeCategory': 'Alcohol'}";
    JsonNode saved = saveBrandResult(view);
    assertEquals(2, parseLines(api.sendRequest("POST", getPath(saved), view)).size());
  }

  @Test
  void savedResultOfALevelKeepsACategoryWithoutValues() throws Exception {
    String path = getPath(saveBrandResult("{}"));
    String laterCatalog = BRAND_CATALOG.replace("Alcohol", "Spirits");
    assertEquals(200, api.sendRequest("PUT", "/v1/catalog", laterCatalog).statusCode());
    var response = api.sendGet(path + "?excludeCategory=Alcohol");
    assertEquals(200, response.statusCode());
    assertEquals(2, parseLines(response).size());
    assertEquals(0, parseLines(api.sendGet(path + "?includeCategory=Alcohol")).size());
    assertEquals(400, api.sendGet(path + "?excludeCategory=Spirits").statusCode());
  }

  @Test
  void version2ResultOfALevelKeepsACategoryWithoutValues() throws Exception {
    saveBrandResult("{}");
    String path = "/v1/results/" + rewriteAsVersion2("brands");
    assertEquals(2, parseLines(api.sendGet(path)).size());
    var response = api.sendGet(path + "?excludeCategory=Alcohol");
    assertEquals(200, response.statusCode(), response.body());
    assertEquals(2, parseLines(response).size());
    assertEquals(0, parseLines(api.sendGet(path + "?includeCategory=Alcohol")).size());

    // A category that has values of the result only now would silently match none of them.
    String laterCatalog = BRAND_CATALOG.replace("Food", "Grocery");
    assertEquals(200, api.sendRequest("PUT", "/v1/catalog", laterCatalog).statusCode());
    assertEquals(400, api.sendGet(path + "?excludeCategory=Grocery").statusCode());
  }

  /** Gives a saved result the archive header of 0.3.0, and returns its new resultId. */
  private String rewriteAsVersion2(String name) throws Exception {
    var document = api.documents.findDocument(SavedResults.DOCUMENT_PREFIX + name).orElseThrow();
    var archive = new ByteArrayOutputStream();
    try (var input = new DataInputStream(api.documents.openAttachment(document).join());
        var output = new DataOutputStream(archive)) {
      var header = (ObjectNode) JsonMapper.shared().readTree(input.readNBytes(input.readInt()));
      header.put("version", 2).remove("levelCategories");
      header.withObjectProperty("filter").remove("foldsCase");
      byte[] headerBytes = JsonMapper.shared().writeValueAsBytes(header);
      output.writeInt(headerBytes.length);
      output.write(headerBytes);
      input.transferTo(output);
    }
    return SavedResults.getResultId(
        api.documents
            .saveDocument(
                document.name(),
                document.content().toByteArray(),
                new ByteArrayInputStream(archive.toByteArray()))
            .join());
  }

  @Test
  void savingAgainChangesOnlyTheView() throws Exception {
    JsonNode answer = sendPost("/v1/queries", "{'minCount': 5}");
    JsonNode saved = saveResult("week", answer, "null");
    for (int length = 1; length <= 3; length++) {
      JsonNode changed =
          saveResult("week", length == 2 ? saved : answer, "{'maxLength': " + length + "}");
      assertEquals(saved.get("resultId"), changed.get("resultId"));
      assertEquals(length, changed.at("/view/maxLength").asInt());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESULT_EXPIRED", "RESULT_TOO_LARGE"})
  void answerWhoseSubsetsAreRefusedCanBeSaved(ErrorCode code) throws Exception {
    api.onCount =
        request -> {
          if (request.itemsets().contains(List.of("i000000"))) {
            throw new BordermineException(code, "refused");
          }
          return createCounts(request, 30, List.of(), List.of());
        };
    JsonNode answer = runIncludeQuery();
    JsonNode saved = saveResult("tea", answer, "null");
    assertEquals(api.sendGet(getPath(answer)).body(), api.sendGet(getPath(saved)).body());
    assertEquals(410, api.sendGet(getPath(saved) + "/rules").statusCode());

    String view = "{'exclude': 'i000000'}";
    assertEquals(
        200,
        api.sendRequest(
                "POST", getPath(saveResult("view", runIncludeQuery(), view)) + "/rules", view)
            .statusCode());
  }

  private void refuseSubsetsOfFirstItem() {
    api.onCount =
        request -> {
          if (request.itemsets().contains(List.of("i000000"))) {
            throw new BordermineException(ErrorCode.RESULT_TOO_LARGE, "refused");
          }
          return createCounts(request, 30, List.of(), List.of());
        };
  }

  @Test
  void saveWithUnreadableRulesKeepsTheEarlierResult() throws Exception {
    refuseSubsetsOfFirstItem();
    JsonNode earlier = saveResult("report", runIncludeQuery(), "null");
    for (JsonNode source : List.of(runIncludeQuery(), earlier)) {
      var reply =
          api.sendRequest(
              "PUT",
              "/v1/saved-results/report",
              "{'resultId': %s, 'replace': true, 'view': {'type': 'rules'}}"
                  .formatted(source.get("resultId")));
      assertEquals(true, parseLines(reply).getFirst().has("error"), reply.body());
      assertEquals(earlier, parseLines(api.sendGet("/v1/saved-results/report")).getFirst());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void secondSaveCountsTheSubsetsOfItsOwnView(String name) throws Exception {
    refuseSubsetsOfFirstItem();
    api.onSubmit = listener -> listener.onAnswer(createAnswer(List.of("tea"), 60, 50, 40));
    JsonNode answer = sendPost("/v1/queries", "{'minCount': 5, 'include': 'tea'}");
    saveResult("first", answer, "null");
    JsonNode saved = saveResult(name, answer, "{'type': 'rules', 'exclude': 'i000000'}");
    assertEquals(200, api.sendGet(getPath(saved) + "/rules?exclude=i000000").statusCode());
  }

  @Test
  void rulesWaitForSitesNoLongerThanTheirTimeout() throws Exception {
    List<Duration> timeouts = new CopyOnWriteArrayList<>();
    api.onCount =
        request -> {
          timeouts.add(request.timeout());
          return createCounts(
              request, 30, request.awaitsSlowSites() ? List.of() : SOUTH, List.of());
        };
    var reply = api.sendGet(getPath(runIncludeQuery()) + "/rules?timeoutMs=50000");
    assertEquals(200, reply.statusCode(), reply.body());
    assertEquals(
        List.of(true, true),
        timeouts.stream().map(timeout -> timeout.toMillis() <= 50_000).toList());
  }

  @Test
  void comparisonNamesASiteThatNeverReportedABasket() throws Exception {
    var listing =
        ItemsetListing.ofExact(new CountSnapshot(ApiFixture.createPlan(0), new long[1]), 5);
    api.onSubmit = listener -> listener.onAnswer(ApiFixture.createAnswer(listing, 0, true));
    JsonNode reply =
        sendPost(
            "/v1/comparisons",
            "{'minCount': 5, 'scope': {'sites': ['site-000']}, 'allowLag': 'unreachable'}");
    assertEquals("SITE_UNREACHABLE", reply.at("/error/code").asString());
  }

  @Test
  void storedCatalogItemsCanBeEncoded() {
    var item = new ItemCatalog.Item("a\ud83d", null, "\ude00", Map.of("aisle", "\ud83d\ude00"));
    assertEquals(
        List.of("a\\ud83d", "\\ude00", "\ud83d\ude00"),
        Arrays.asList(item.code(), item.category(), item.levels().get("aisle")));
  }

  private void putCatalog(String firstCategory, String secondCategory) throws Exception {
    String body =
        "{'items': [{'code': 'i000000', 'category': '%s'}, {'code': 'i000001', 'category': '%s'}]}"
            .formatted(firstCategory, secondCategory);
    assertEquals(200, api.sendRequest("PUT", "/v1/catalog", body).statusCode());
  }
}
