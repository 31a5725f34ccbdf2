package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The scopes that an analyst token may use in a deployment with a one-basket store day. */
@Timeout(180)
@Tag("slow")
final class DisclosureTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site large 127.0.0.1 127.0.0.1
      site small 127.0.0.1 127.0.0.1
      """;
  private static final LocalDate DAY = LocalDate.of(2026, 3, 2);

  @Test
  void savedScopeIsCheckedAtTheCutOfItsAnswer(@TempDir Path directory) throws Exception {
    try (var _ = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory)) {
      for (int offset = -1; offset <= 1; offset++) {
        insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
      }
      Map<String, ?> query =
          Map.of("minCount", 5, "allowLag", "none", "scope", Map.of("toDate", DAY.toString()));
      String resultId = administrator.runQuery(query, _ -> {}).resultId();
      assertTrue(
          administrator.saveResult("before", resultId, false, Map.of()).has("administratorOnly"));
      List<String> forbiddenIds = createResults(administrator, Map.of("toDate", DAY.toString()));
      List<String> permittedIds = createResults(administrator, Map.of("fromDate", DAY.toString()));
      insertBaskets(administrator, "small", 0, 20);
      boolean hidden =
          administrator.saveResult("after", resultId, false, Map.of()).has("administratorOnly");
      assertTrue(hidden, "analysts see an answer with a one-basket day");
      assertHidden(true, administrator, forbiddenIds);
      assertHidden(false, administrator, permittedIds);
    }
  }

  @Test
  void savedScopeIsCheckedAgainstTheEarlierSizesOfOtherSites(@TempDir Path directory)
      throws Exception {
    try (var _ = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory)) {
      insertBaskets(administrator, "large", 0, 20);
      insertBaskets(administrator, "small", 0, 1);
      assertEquals(
          21,
          administrator.runQuery(Map.of("minCount", 5, "allowLag", "none"), _ -> {}).basketCount());
      Map<String, ?> scope = Map.of("sites", List.of("large"));
      List<String> forbiddenIds = createResults(administrator, scope);
      insertBaskets(administrator, "small", 0, 20);
      assertEquals(
          41,
          administrator.runQuery(Map.of("minCount", 5, "allowLag", "none"), _ -> {}).basketCount());
      assertHidden(true, administrator, forbiddenIds);
      assertHidden(false, administrator, createResults(administrator, scope));
    }
  }

  @Test
  void earlierCountsOfAnAbsentSiteIsolateNoBasket(@TempDir Path directory) throws Exception {
    try (var cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      for (int offset = -1; offset <= 1; offset++) {
        insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
      }
      Map<String, ?> scope = Map.of("sites", List.of("small"), "toDate", DAY.toString());
      assertEquals(21, countBaskets(administrator, scope));
      insertBaskets(administrator, "small", 0, 20);
      assertEquals(20, countBaskets(analyst, Map.of("toDate", DAY.minusDays(1).toString())));
      cluster.killProcess("small-primary");
      cluster.killProcess("small-replica");

      List<String> bounds = new ArrayList<>();
      try {
        analyst.runQuery(
            Map.of("minCount", 5, "stopWhenConverged", true, "scope", scope),
            answer -> bounds.addAll(formatBounds(answer)));
      } catch (BordermineException e) {
        assertEquals(ErrorCode.SITE_UNREACHABLE, e.getCode());
      }
      assertTrue(bounds.stream().noneMatch(row -> row.startsWith("21..")), bounds::toString);

      var counts =
          Map.of("itemsets", List.of(List.of("jam")), "scope", scope, "allowLag", "unreachable");
      JsonNode count =
          analyst.callCoordinator(ApiRequest.createPost("/v1/counts", counts)).at("/itemsets/0");
      assertNotEquals(21, count.path("lowerBound").asLong(0), count::toString);
    }
  }

  @Test
  void dailyBatchKeepsTheBoundsOfAnAbsentSite(@TempDir Path directory) throws Exception {
    try (var cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      for (int offset = -2; offset <= 0; offset++) {
        insertBaskets(administrator, "small", offset, 20);
      }
      Map<String, ?> scope =
          Map.of("sites", List.of("small"), "toDate", DAY.minusDays(1).toString());
      assertEquals(40, countBaskets(analyst, scope));
      insertBaskets(administrator, "small", 1, 20);
      assertEquals(60, countBaskets(analyst, Map.of("toDate", DAY.toString())));
      cluster.killProcess("small-primary");
      cluster.killProcess("small-replica");

      var answer =
          analyst.runQuery(
              Map.of("minCount", 5, "stopWhenConverged", true, "scope", scope), _ -> {});
      List<String> bounds = formatBounds(answer);
      assertTrue(bounds.stream().anyMatch(row -> row.startsWith("40..")), bounds::toString);
    }
  }

  /** Returns the ids of a query, of substitutes, and of comparisons with and against the scope. */
  private static List<String> createResults(BordermineClient client, Map<String, ?> scope) {
    Map<String, ?> query = Map.of("minCount", 5, "allowLag", "none", "scope", scope);
    Map<String, ?> substitutes =
        Map.of("minCount", 5, "allowLag", "none", "scope", scope, "item", "jam");
    Map<String, ?> reversed = Map.of("minCount", 5, "allowLag", "none", "baseScope", scope);
    return List.of(
        client.runQuery(query, _ -> {}).resultId(),
        client.findSubstitutes(substitutes).path("resultId").asString(),
        client.runComparison(query).path("resultId").asString(),
        client.runComparison(reversed).path("resultId").asString());
  }

  private static void assertHidden(
      boolean expected, BordermineClient client, List<String> resultIds) {
    for (String resultId : resultIds) {
      JsonNode saved = client.saveResult("report", resultId, true);
      assertEquals(expected, saved.has("administratorOnly"), saved::toString);
    }
  }

  /** The absent site has no counts of a level or a date range, so it adds its 1,000 baskets. */
  @Test
  void boundsBesideAnAbsentSiteRevealNoSmallCount(@TempDir Path directory) throws Exception {
    try (var cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      var items =
          List.of(
              Map.of("code", "tea", "name", "Tea", "category", "Drinks"),
              Map.of("code", "pill", "name", "Pill", "category", "Pharmacy"));
      administrator.callCoordinator(
          new ApiRequest("PUT", "/v1/catalog", RequestBody.ofJson(Map.of("items", items))));
      insertBaskets(administrator, "large", 0, 1000);
      String text = "tea\n".repeat(18) + "pill\n".repeat(2);
      administrator.insertBatch(
          "small", "batch", DAY, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
      assertEquals(
          1020,
          administrator.runQuery(Map.of("minCount", 5, "allowLag", "none"), _ -> {}).basketCount());
      cluster.killProcess("large-primary");
      cluster.killProcess("large-replica");

      Map<String, ?> level = Map.of("level", "category");
      assertMaskedBounds(analyst, Map.of("toDate", DAY.toString()));
      assertMaskedBounds(analyst, level);
      // No analyst may read a result of this threshold. It makes the tier track the rare value.
      Map<String, ?> query = Map.of("minCount", 1, "stopWhenConverged", true, "scope", level);
      assertEquals(
          List.of("18..1018", "2..1002"), formatBounds(administrator.runQuery(query, _ -> {})));
      assertMaskedBounds(analyst, level);
      assertMaskedBounds(administrator, level);
    }
  }

  @Test
  void boundOfAnIncludedItemRevealsNoSmallCountOfAnAbsentSite(@TempDir Path directory)
      throws Exception {
    try (var cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      insertBaskets(administrator, "large", 0, 4000);
      String text = "tea jam\n".repeat(300) + "tea pill\n".repeat(2) + "tea gin\n".repeat(3);
      administrator.insertBatch(
          "small", "batch", DAY, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
      assertEquals(
          4305,
          analyst.runQuery(Map.of("minCount", 20, "allowLag", "none"), _ -> {}).basketCount());
      cluster.killProcess("small-primary");
      cluster.killProcess("small-replica");

      List<Long> bounds = new ArrayList<>();
      for (String item : List.of("unsold", "pill", "gin")) {
        Map<String, ?> query =
            Map.of("minCount", 10, "include", List.of(item), "stopWhenConverged", true);
        bounds.add(analyst.runQuery(query, _ -> {}).unlistedUpperBound());
      }
      assertEquals(List.of(8L, 8L, 8L), bounds);
    }
  }

  @Test
  void rowsOfALowerThresholdDoNotReachAnalystsThroughALaterAnswer(@TempDir Path directory)
      throws Exception {
    String hostList = HOST_LIST + "site other 127.0.0.1 127.0.0.1\n";
    try (var cluster = ClusterFixture.startDeployment(directory, hostList);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      insertBaskets(administrator, "large", 0, 1000);
      insertBaskets(administrator, "other", 0, 1000);
      String text = "tea jam\n".repeat(99) + "gin pill\n";
      administrator.insertBatch(
          "small", "batch", DAY, RequestBody.ofText(text.getBytes(StandardCharsets.UTF_8)));
      Map<String, ?> earlierQuery =
          Map.of("minCount", 100, "allowLag", "none", "scope", Map.of("toDate", DAY.toString()));
      assertEquals(2100, analyst.runQuery(earlierQuery, _ -> {}).basketCount());
      for (String site : List.of("large", "other")) {
        cluster.killProcess(site + "-primary");
        cluster.killProcess(site + "-replica");
      }

      // The threshold is a count of 1 until the large site returns, and then 11.
      var analystAnswers = streamConvergedAnswers(analyst);
      var administratorAnswers = streamConvergedAnswers(administrator);
      assertEquals(1, administratorAnswers.take().minCount());
      cluster.startProcesses("large-primary", "large-replica");
      QueryAnswer answer = analystAnswers.take();
      assertEquals(List.of(), listRareRows(answer));
      assertHidden(false, administrator, List.of(answer.resultId()));

      do {
        answer = administratorAnswers.take();
      } while (answer.minCount() < 5);
      assertEquals(2, listRareRows(answer).size());
      assertHidden(true, administrator, List.of(answer.resultId()));
      assertResultDenied(analyst, answer.resultId());
    }
  }

  private static BlockingQueue<QueryAnswer> streamConvergedAnswers(BordermineClient client) {
    BlockingQueue<QueryAnswer> answers = new LinkedBlockingQueue<>();
    Map<String, ?> query = Map.of("minSupport", "1%", "scope", Map.of("fromDate", DAY.toString()));
    var _ =
        CompletableFuture.runAsync(
            () ->
                client.runQuery(
                    query,
                    answer -> {
                      if (answer.converged()) {
                        answers.add(answer);
                      }
                    }),
            Thread::startVirtualThread);
    return answers;
  }

  private static List<?> listRareRows(QueryAnswer answer) {
    return answer.itemsets().stream().filter(row -> row.items().contains("pill")).toList();
  }

  @Test
  void resultIdOfAnAdministratorOpensOnlyAPermittedScope(@TempDir Path directory) throws Exception {
    try (var _ = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      for (int offset = -1; offset <= 1; offset++) {
        insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
      }
      for (String resultId : createResults(administrator, Map.of("toDate", DAY.toString()))) {
        assertResultDenied(analyst, resultId);
      }
      List<String> permittedIds = createResults(administrator, Map.of("fromDate", DAY.toString()));
      for (String resultId : permittedIds) {
        assertNotNull(fetchResult(analyst, resultId).findValue("cut"));
      }
      assertHidden(false, analyst, permittedIds);
    }
  }

  private static JsonNode fetchResult(BordermineClient client, String resultId) {
    return client.callCoordinator(
        ApiRequest.createGet("/v1/results/" + resultId, Map.of("limit", 0, "metadata", true)));
  }

  private static void assertResultDenied(BordermineClient analyst, String resultId) {
    for (Executable request :
        List.<Executable>of(
            () -> fetchResult(analyst, resultId),
            () -> analyst.saveResult("copy", resultId, true, Map.of()))) {
      assertEquals(
          ErrorCode.PERMISSION_DENIED, assertThrows(BordermineException.class, request).getCode());
    }
  }

  private static void assertMaskedBounds(BordermineClient client, Map<String, ?> scope) {
    List<QueryAnswer> answers = new ArrayList<>();
    QueryAnswer last =
        client.runQuery(
            Map.of("minCount", 5, "stopWhenConverged", true, "scope", scope), answers::add);
    for (QueryAnswer answer : answers) {
      assertTrue(
          answer.itemsets().stream().allMatch(row -> row.upperBound() >= 1004), answer::toString);
      assertTrue(answer.unlistedUpperBound() >= 1004, answer::toString);
    }
    assertEquals(1004, last.unlistedUpperBound());
    assertEquals(List.of("18..1018"), formatBounds(last));
  }

  private static List<String> formatBounds(QueryAnswer answer) {
    return answer.itemsets().stream()
        .map(row -> row.lowerBound() + ".." + row.upperBound())
        .toList();
  }

  @Test
  void noPermittedScopeSeparatesTheBasketFromTheNextDay(@TempDir Path directory) throws Exception {
    try (var _ = ClusterFixture.startDeployment(directory, HOST_LIST);
        var administrator = SecurityTest.createAdministratorClient(directory);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      for (int offset = -1; offset <= 1; offset++) {
        insertBaskets(administrator, "large", offset, 20);
        insertBaskets(administrator, "small", offset, offset == 0 ? 1 : 20);
      }
      String day = DAY.toString();
      for (Map<String, ?> scope :
          List.of(
              Map.of("toDate", day),
              Map.of("sites", List.of("large", "small"), "toDate", day),
              Map.of("sites", List.of("small"), "fromDate", DAY.plusDays(1).toString()),
              Map.of("sites", List.of("small"), "fromDate", day, "toDate", day))) {
        assertEquals(
            ErrorCode.PERMISSION_DENIED,
            assertThrows(BordermineException.class, () -> countBaskets(analyst, scope)).getCode());
      }
      assertEquals(40, countBaskets(analyst, Map.of("sites", List.of("large"), "toDate", day)));
      assertEquals(21, countBaskets(analyst, Map.of("sites", List.of("small"), "fromDate", day)));
      assertEquals(61, countBaskets(administrator, Map.of("toDate", day)));

      insertBaskets(administrator, "small", 0, 4);
      assertEquals(65, countBaskets(analyst, Map.of("toDate", day)));
    }
  }

  static void insertBaskets(BordermineClient client, String site, int dayOffset, int count) {
    client.insertBatch(
        site,
        "batch-%d-%d".formatted(dayOffset + 1, count),
        DAY.plusDays(dayOffset),
        RequestBody.ofText("jam tea\n".repeat(count).getBytes(StandardCharsets.UTF_8)));
  }

  private static long countBaskets(BordermineClient client, Map<String, ?> scope) {
    return client.runQuery(Map.of("minCount", 5, "scope", scope), _ -> {}).basketCount();
  }
}
