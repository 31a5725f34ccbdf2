package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.assertJson;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.disclosure.AuditLog;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.endpoints.SavedResults;
import io.bordermine.coordinator.results.SettingRange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.runtime.security.Token;
import java.math.BigInteger;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What an analyst token may ask about small sites and days, and the audit log. */
@Timeout(120)
class ScopeDisclosureTest {
  private static final List<String> PATHS =
      List.of("/v1/queries", "/v1/watch", "/v1/counts", "/v1/comparisons");

  private final Path directory;
  @AutoClose private final ApiFixture api;

  ScopeDisclosureTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    api = ApiFixture.startSecured(directory, QueryApi.Limits.createDefault());
    api.countsByDay =
        Map.of(
            "a",
            Map.of(0, 50L, 1, 50L, 2, 50L, 3, 50L),
            "b",
            Map.of(0, 20L, 1, 1L, 2, 20L, 3, 20L));
    api.reportedBasketCount = 261;
    var counts = new CountSnapshot(ApiFixture.createPlan(1), new long[] {261, 20});
    api.onSubmit =
        listener ->
            listener.onAnswer(
                ApiFixture.createAnswer(ItemsetListing.ofExact(counts, 5), 261, false));
  }

  private HttpResponse<String> sendRequest(String path, String scope) throws Exception {
    String selection = path.equals("/v1/counts") ? "'itemsets': [['x']]" : "'minCount': 5";
    return api.sendRequest("POST", path, "{%s, 'scope': %s}".formatted(selection, scope));
  }

  private void assertDenied(String scope, String expectedText) throws Exception {
    for (String path : PATHS) {
      HttpResponse<String> response = sendRequest(path, scope);
      assertEquals(403, response.statusCode(), path);
      assertTrue(response.body().contains(expectedText), response.body());
    }
    assertEquals(List.of(), api.queries);
    assertEquals(List.of(), api.listeners);
  }

  @Test
  void deniesASmallScopeBeforeCounting() throws Exception {
    assertDenied(
        "{'sites': ['b'], 'fromDate': '1970-01-02', 'toDate': '1970-01-02'}", "too few baskets");
    assertDenied("{'fromDate': '1971-01-01'}", "the scope has no baskets");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "/v1/queries | 'minCount': 5",
        "/v1/counts | 'itemsets': [['x']]",
        "/v1/trends | 'antecedent': ['x'], 'consequent': ['y']"
      })
  void timeoutIncludesTheChecksOfTheScope(String path, String selection) throws Exception {
    var checkMillis = new AtomicInteger();
    api.onWindows =
        windows -> {
          assertDoesNotThrow(() -> Thread.sleep(50));
          checkMillis.addAndGet(50);
          return windows;
        };
    var engineTimeout = new CompletableFuture<Duration>();
    api.onCount =
        request -> {
          engineTimeout.complete(request.timeout());
          throw new BordermineException(ErrorCode.TIMEOUT, "no site has replied");
        };
    String body =
        "{%s, 'scope': {'fromDate': '1970-01-04'}, 'timeoutMs': 60000}".formatted(selection);
    api.sendRequest("POST", path, body);
    api.queries.forEach(query -> engineTimeout.complete(query.timeout()));
    assertTrue(checkMillis.get() > 0);
    long timeoutMillis = engineTimeout.get().toMillis();
    assertTrue(timeoutMillis <= 60_000 - checkMillis.get(), timeoutMillis + " ms");
  }

  @Test
  void deniesAScopeThatDividesAPeriodAndNamesTheNearestDates() throws Exception {
    assertDenied("{'sites': ['b'], 'toDate': '1970-01-02'}", "dates are 1970-01-01 and 1970-01-03");
    // The chain without site a would be site b.
    assertDenied("{'fromDate': '1970-01-03'}", "dates are 1970-01-02 and 1970-01-04");
    for (String scope :
        List.of(
            "{'sites': ['b'], 'toDate': '1970-01-03'}",
            "{'sites': ['a'], 'toDate': '1970-01-02'}")) {
      assertEquals(200, sendRequest("/v1/queries", scope).statusCode());
    }
    api.role = Token.Role.ADMINISTRATOR;
    assertEquals(200, sendRequest("/v1/queries", "{'fromDate': '1970-01-03'}").statusCode());
  }

  @Test
  void deniesWeekdaysThatDivideAPeriod() throws Exception {
    // Site b has one basket on Friday, 1970-01-02.
    assertDenied("{'weekdays': ['fri']}", "weekdays would let an analyst token isolate");
    assertEquals(200, sendRequest("/v1/queries", "{'weekdays': ['fri', 'sat']}").statusCode());
    assertEquals(
        200, sendRequest("/v1/queries", "{'weekdays': ['fri'], 'sites': ['a']}").statusCode());
  }

  @Test
  void deniesAScopeThatSeparatesASmallSite() throws Exception {
    api.countsByDay = Map.of("a", Map.of(0, 50L), "b", Map.of(0, 1L), "c", Map.of(0, 90L));
    assertDenied("{'sites': ['a', 'c']}", "[a, b]");
    assertDenied("{'sites': ['b', 'c']}", "[a, b]");
    assertEquals(200, sendRequest("/v1/queries", "{'sites': ['c']}").statusCode());
  }

  @Test
  void hidesASavedResultWhoseScopeAnAnalystMayNotUse() throws Exception {
    api.countsByDay = Map.of("site-000", Map.of(0, 20L, 1, 1L, 2, 20L));
    api.role = Token.Role.ADMINISTRATOR;
    List<String> ids = new ArrayList<>();
    for (String date : List.of("1970-01-01", "1970-01-02")) {
      JsonNode answer =
          parseLines(sendRequest("/v1/queries", "{'toDate': '" + date + "'}")).getLast();
      ids.add(
          parseLines(sendSave(date, answer.get("resultId").asString()))
              .getFirst()
              .get("resultId")
              .asString());
    }
    assertEquals(200, sendSave("copy", ids.getLast()).statusCode());
    assertEquals(200, api.sendGet("/v1/results/" + ids.getLast()).statusCode());

    api.role = Token.Role.ANALYST;
    assertEquals(
        List.of("1970-01-01"),
        parseLines(api.sendGet("/v1/saved-results")).getFirst().findValuesAsString("name"));
    assertEquals(200, api.sendGet("/v1/results/" + ids.getFirst()).statusCode());
    assertEquals(403, api.sendGet("/v1/results/" + ids.getLast()).statusCode());
    assertEquals(403, sendSave("mine", ids.getLast()).statusCode());
  }

  /**
   * Returns the id of an administrator's result, whose site then misses {@code checkCount} checks.
   */
  private String queryBeforeOutage(EngineStatus.SiteHealth health, int checkCount)
      throws Exception {
    api.countsByDay = Map.of("site-000", Map.of(0, 20L, 1, 20L));
    api.role = Token.Role.ADMINISTRATOR;
    JsonNode answer = parseLines(sendRequest("/v1/queries", "{'toDate': '1970-01-01'}")).getLast();
    api.siteHealth = health;
    var remainingCount = new AtomicInteger(checkCount);
    api.onWindows =
        windows ->
            remainingCount.getAndDecrement() > 0
                ? Map.of("site-000", new SiteWindow(40, null, false))
                : windows;
    return answer.get("resultId").asString();
  }

  @Test
  void saveWaitsForTheDatesOfASlowSite() throws Exception {
    assertEquals(
        200, sendSave("day", queryBeforeOutage(EngineStatus.SiteHealth.SLOW, 2)).statusCode());
    api.role = Token.Role.ANALYST;
    assertEquals(200, api.sendGet("/v1/saved-results/day").statusCode());
  }

  @Test
  void repeatedSaveChecksTheScopeOfAHiddenResultAgain() throws Exception {
    String resultId = queryBeforeOutage(EngineStatus.SiteHealth.UNREACHABLE, 1);
    for (int expectedStatus : List.of(403, 200)) {
      api.role = Token.Role.ADMINISTRATOR;
      assertEquals(200, sendSave("day", resultId).statusCode());
      api.role = Token.Role.ANALYST;
      assertEquals(expectedStatus, api.sendGet("/v1/saved-results/day").statusCode());
    }
  }

  @Test
  void watchRestartsUntilTheCheckCoversAReachableSite() throws Exception {
    var unchecked =
        new SiteWindow(40, new SiteWindow.DateCounts(SitePosition.ORIGIN, Map.of(0, 40L)), false);
    api.countsByDay = Map.of("site-000", Map.of(0, 40L));
    var remainingCount = new AtomicInteger(2);
    api.onWindows =
        windows -> remainingCount.getAndDecrement() > 0 ? Map.of("site-000", unchecked) : windows;
    var lines = api.openStream("/v1/watch", "{'minCount': 5, 'scope': {'toDate': '1970-01-01'}}");
    assertTrue(
        Stream.generate(lines::next)
            .limit(4)
            .anyMatch(line -> line.path("status").asString().equals("snapshot")));
  }

  @Test
  void savedResultOfAnEarlierReleaseIsCheckedWhenItIsRead() throws Exception {
    api.countsByDay = Map.of("site-000", Map.of(0, 20L, 1, 20L, 2, 20L));
    api.role = Token.Role.ADMINISTRATOR;
    for (String date : List.of("1970-01-01", "1970-01-02")) {
      JsonNode answer =
          parseLines(sendRequest("/v1/queries", "{'toDate': '" + date + "'}")).getLast();
      sendSave(date, answer.get("resultId").asString());
      editSavedResult(date, stored -> stored.withPermittedSettings(null));
    }
    api.countsByDay = Map.of("site-000", Map.of(0, 20L, 1, 1L, 2, 20L));
    api.role = Token.Role.ANALYST;
    assertEquals(200, api.sendGet("/v1/saved-results/1970-01-01/itemsets").statusCode());
    assertEquals(403, api.sendGet("/v1/saved-results/1970-01-02/itemsets").statusCode());
    assertEquals(
        List.of("1970-01-01"),
        parseLines(api.sendGet("/v1/saved-results")).getFirst().findValuesAsString("name"));
  }

  private void editSavedResult(String name, UnaryOperator<SavedResults.StoredResult> edit)
      throws Exception {
    var document = api.documents.findDocument(SavedResults.DOCUMENT_PREFIX + name).orElseThrow();
    var stored = edit.apply(SavedResults.decodeDocument(document));
    api.documents.copyDocument(document, document.name(), Documents.encodeContent(stored)).join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsThatAnEarlierReleaseSavedAreHidden(boolean isExact) throws Exception {
    api.countsByDay = Map.of("site-000", Map.of(0, 261L));
    var snapshot = new CountSnapshot(ApiFixture.createPlan(1), new long[] {261, 20});
    var answer =
        new Answer(
            Cut.EMPTY,
            0,
            Membership.createInitial(List.of()),
            5,
            4,
            List.of(),
            List.of(),
            new ItemsetListing(snapshot, 5, new int[0], isExact),
            261,
            !isExact,
            new QueryEngine.Restriction(isExact ? List.of("x") : List.of(), Integer.MAX_VALUE));
    api.onSubmit = listener -> listener.onAnswer(answer);
    api.onCount =
        request -> {
          long[] upper = request.itemsets().stream().mapToLong(_ -> 261).toArray();
          var bounds = new QueryEngine.SiteCounts(new long[upper.length], upper, 261);
          List<String> sites = List.of("site-000");
          return new QueryEngine.ItemsetCounts(
              Cut.EMPTY, answer.membership(), Map.of("site-000", bounds), sites, sites);
        };
    api.role = Token.Role.ADMINISTRATOR;
    JsonNode line =
        parseLines(
                api.sendRequest(
                    "POST", "/v1/queries", "{'minCount': 5, 'stopWhenConverged': true}"))
            .getLast();
    assertEquals(200, sendSave("old", line.get("resultId").asString()).statusCode());
    api.role = Token.Role.ANALYST;
    assertEquals(200, api.sendGet("/v1/saved-results/old/itemsets").statusCode());

    editSavedResult("old", stored -> stored.withPermittedSettings(null));
    assertEquals(403, api.sendGet("/v1/saved-results/old/itemsets").statusCode());
    api.role = Token.Role.ADMINISTRATOR;
    assertEquals(200, api.sendGet("/v1/saved-results/old/itemsets").statusCode());
  }

  @Test
  void savedScopeBesideASmallDayIsPermittedOnlyAtItsCheckedSetting() throws Exception {
    api.countsByDay = Map.of("site-000", Map.of(0, 4L, 1, 1L, 2, 20L));
    api.role = Token.Role.ADMINISTRATOR;
    JsonNode answer = parseLines(sendRequest("/v1/queries", "{'toDate': '1970-01-02'}")).getLast();
    sendSave("days", answer.get("resultId").asString());
    api.role = Token.Role.ANALYST;
    assertEquals(200, api.sendGet("/v1/saved-results/days/itemsets").statusCode());

    // At the setting 4, the second day belongs to the period of the third.
    editSavedResult(
        "days",
        stored -> {
          assertEquals(5, stored.lowestDisclosedCount());
          assertEquals(5, stored.maxDisclosedCount());
          return stored.withPermittedSettings(SettingRange.ofValue(20));
        });
    assertEquals(403, api.sendGet("/v1/saved-results/days/itemsets").statusCode());
  }

  private HttpResponse<String> sendSave(String name, String resultId) throws Exception {
    return api.sendRequest("PUT", "/v1/saved-results/" + name, "{'resultId': '" + resultId + "'}");
  }

  @Test
  void countsShowOnlyTheSumOfDividedSites() throws Exception {
    Map<Integer, Long> days = Map.of(0, 3L, 1, 30L);
    api.countsByDay = Map.of("a", days, "b", days, "c", Map.of(0, 50L, 1, 50L));
    var divided = new QueryEngine.SiteCounts(new long[] {12}, new long[] {12}, 30);
    var counts =
        Map.of(
            "a",
            divided,
            "b",
            divided,
            "c",
            new QueryEngine.SiteCounts(new long[] {20}, new long[] {20}, 50));
    api.onCount =
        _ ->
            new QueryEngine.ItemsetCounts(
                Cut.EMPTY, Membership.createInitial(counts.keySet()), counts, List.of(), List.of());
    assertJson(
        """
        {'items': ['x'], 'count': 44, 'siteCounts':
          {'a': {'lowerBound': 0, 'upperBound': 24}, 'b': {'lowerBound': 0, 'upperBound': 24}, 'c': 20}}
        """,
        parseLines(sendRequest("/v1/counts", "{'fromDate': '1970-01-02'}"))
            .getFirst()
            .at("/itemsets/0"));
  }

  @Test
  void subsetsOfAnApproximateResultAreNotCountedInAScopeThatProvesForbidden() throws Exception {
    var knownLater = api.countsByDay;
    api.countsByDay = Map.of("a", Map.of(0, 50L, 3, 50L));
    var snapshot = new CountSnapshot(ApiFixture.createPlan(1), new long[] {50, 20});
    var answer =
        new Answer(
            Cut.EMPTY,
            0,
            Membership.createInitial(List.of()),
            5,
            4,
            List.of("b"),
            List.of("b"),
            new ItemsetListing(snapshot, 5, new int[0], false),
            50,
            true,
            new QueryEngine.Restriction(List.of("x"), Integer.MAX_VALUE));
    api.onSubmit = listener -> listener.onAnswer(answer);
    api.onCount =
        _ ->
            new QueryEngine.ItemsetCounts(
                Cut.EMPTY, answer.membership(), Map.of(), List.of(), List.of());
    String query =
        "{'minCount': 5, 'include': 'x', 'stopWhenConverged': true, 'scope': {'fromDate': '1970-01-03'}}";
    String resultId =
        parseLines(api.sendRequest("POST", "/v1/queries", query))
            .getLast()
            .path("resultId")
            .asString();
    String rulesPath = "/v1/results/" + resultId + "/rules";
    assertEquals(200, api.sendGet(rulesPath).statusCode());

    api.countsByDay = knownLater;
    assertEquals(403, api.sendGet(rulesPath).statusCode());
    String body = "{'resultId': '%s'}".formatted(resultId);
    assertEquals(403, api.sendRequest("PUT", "/v1/saved-results/week", body).statusCode());
  }

  @Test
  void topKSearchDoesNotDependOnAMaskedCount() throws Exception {
    List<List<Threshold>> searches = new ArrayList<>();
    for (long count : List.of(0L, 1L, 4L)) {
      var counts =
          Map.of("a", new QueryEngine.SiteCounts(new long[] {count}, new long[] {count}, 261));
      api.onCount =
          _ ->
              new QueryEngine.ItemsetCounts(
                  Cut.EMPTY,
                  Membership.createInitial(counts.keySet()),
                  counts,
                  List.of(),
                  List.of());
      api.queries.clear();
      api.sendRequest("POST", "/v1/queries", "{'topK': 3, 'include': 'x'}");
      searches.add(api.queries.stream().map(QueryEngine.Query::threshold).toList());
    }
    assertEquals(Collections.nCopies(3, List.of(new Threshold.MinCount(5))), searches);
  }

  /** Returns the first threshold of a topK search whose tiers predict {@code support}. */
  private Threshold findFirstThreshold(double support) throws Exception {
    api.estimatedSupport = Optional.of(support);
    api.queries.clear();
    api.sendRequest("POST", "/v1/queries", "{'topK': 1}");
    return api.queries.getFirst().threshold();
  }

  @Test
  void topKSearchDoesNotDependOnAnUncheckedTier() throws Exception {
    assertEquals(findFirstThreshold(0.2), findFirstThreshold(0.3));
  }

  @Test
  void topKResultOfAnAdministratorShowsNoCountOfAnUncheckedTier() throws Exception {
    api.role = Token.Role.ADMINISTRATOR;
    boolean readsTier = !findFirstThreshold(0.2).equals(findFirstThreshold(0.3));
    JsonNode answer = parseLines(api.sendRequest("POST", "/v1/queries", "{'topK': 1}")).getLast();
    assertEquals(200, sendSave("top", answer.get("resultId").asString()).statusCode());
    api.role = Token.Role.ANALYST;
    assertTrue(
        readsTier && api.sendGet("/v1/saved-results/top").body().contains("minCount"),
        "S1168 no longer shows: make this a plain test and remove its known issue");
    abort(
        "known bug S1168: analysts read the minCount that an administrator's search took from a tier");
  }

  @Test
  void statusOmitsTheSizesBelowTheMask() throws Exception {
    api.tiers =
        List.of(
            new EngineStatus.TierStatus(0.5, 3, 0, true),
            new EngineStatus.TierStatus(0.01, 17, 0, true));
    api.frequentSets =
        List.of(
            new EngineStatus.FrequentSetStatus(new Threshold.MinCount(5), false, 3, 0),
            new EngineStatus.FrequentSetStatus(new Threshold.MinCount(1), false, 17, 0));
    for (Token.Role role : List.of(Token.Role.ANALYST, Token.Role.ADMINISTRATOR)) {
      api.role = role;
      JsonNode status =
          JsonMapper.shared().readTree(api.sendRequest("GET", "/v1/status", "").body());
      List<String> expected = role == Token.Role.ANALYST ? List.of("3") : List.of("3", "17");
      assertEquals(
          role == Token.Role.ANALYST ? List.of() : expected,
          status.findValuesAsString("trackedItemsetCount"));
      assertEquals(expected, status.findValuesAsString("itemsetCount"));
    }
  }

  @Test
  void auditLogHasEveryRequestWithItsSerial() throws Exception {
    assertDenied("{'fromDate': '1971-01-01'}", "no baskets");
    sendRequest("/v1/queries", "{}");
    List<JsonNode> lines =
        Files.readAllLines(directory.resolve("audit.log")).stream()
            .map(JsonMapper.shared()::readTree)
            .toList();
    assertEquals(
        Stream.concat(PATHS.stream(), Stream.of("/v1/queries")).toList(),
        lines.stream().map(line -> line.get("path").asString()).toList());
    for (JsonNode line : lines) {
      assertEquals(api.getToken().split("\\.", -1)[3], line.get("serial").asString());
    }
    assertJson(
        "{'scope': {'fromDate': '1971-01-01'}, 'minCount': 5}", lines.getFirst().get("request"));
  }

  @Test
  void auditLogIsBoundedAndRefusesRequestsThatItCannotRecord() throws Exception {
    var token = new Token(Token.Role.ANALYST, BigInteger.TEN);
    JsonNode body = JsonMapper.shared().createObjectNode().put("search", "x".repeat(1 << 20));
    Path logDirectory = Files.createDirectory(directory.resolve("rotated"));
    var log = new AuditLog(logDirectory.resolve("audit.log"), 1);
    IntStream.range(0, 20).forEach(_ -> log.recordRequest(token, "127.0.0.1", "/v1/queries", body));
    try (Stream<Path> files = Files.list(logDirectory)) {
      assertEquals(16, files.filter(file -> file.toFile().length() < 10_000).count());
    }
    Files.createDirectory(directory.resolve("audit.log"));
    assertEquals(503, sendRequest("/v1/queries", "{}").statusCode());
  }
}
