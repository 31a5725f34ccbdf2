package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What an analyst token reads while sites are off, and after {@code minDisclosedCount} rises. The
 * items gin and jam differ only in a few baskets, so a reply that tells them apart reveals those.
 */
@Timeout(300)
@Tag("slow")
final class OutageDisclosureTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site east 127.0.0.1 127.0.0.1
      site north 127.0.0.1 127.0.0.1
      site south 127.0.0.1 127.0.0.1
      """;
  private static final LocalDate DAY = LocalDate.of(2026, 3, 2);
  private static final List<String> ITEMS = List.of("gin", "jam");

  private final Path directory;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient administrator;
  @AutoClose private final BordermineClient analyst;
  private int receiptCount;

  OutageDisclosureTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    administrator = SecurityTest.createAdministratorClient(directory);
    analyst = SecurityTest.createClient(directory, "analyst");
  }

  /** Gives gin and jam {@code count} baskets each, with tea. */
  private void insertPairs(String site, int dayOffset, int count) {
    insertText(site, dayOffset, "gin tea\njam tea\n".repeat(count));
  }

  private void insertText(String site, int dayOffset, String text) {
    administrator.insertBatch(
        site,
        "batch-" + receiptCount++,
        DAY.plusDays(dayOffset),
        RequestBody.ofText(text.getBytes(UTF_8)));
  }

  private void stopSite(String site, boolean pauses) throws Exception {
    for (String process : List.of(site + "-primary", site + "-replica")) {
      if (pauses) {
        cluster.pauseProcess(process);
      } else {
        cluster.killProcess(process);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"south, false", "south, true", "east, false"})
  void smallSiteStaysHiddenWhileASiteOfItsPoolIsOff(String absentSite, boolean pauses)
      throws Exception {
    insertText("east", 0, "gin tea\n");
    insertPairs("south", 0, 10);
    insertPairs("north", 0, 200);
    assertEquals(
        421, countItems(Map.of("toDate", DAY.toString()), Map.of()).path("basketCount").asLong());
    stopSite(absentSite, pauses);

    // No tier has the counts of the absent site in these scopes.
    assertShowsOnly(200, 211, Map.of("toDate", DAY.toString()));
    assertShowsOnly(0, 11, Map.of("sites", List.of("east", "south"), "fromDate", DAY.toString()));
    QueryAnswer unchecked = queryConverged(administrator, Map.of("toDate", DAY.toString()), null);
    assertDenied(unchecked.resultId());
    assertTrue(isHidden(administrator.saveResult("outage", unchecked.resultId(), false)));
  }

  @Test
  void wholeChainKeepsItsBoundsWithoutThePool() throws Exception {
    insertText("east", 0, "gin tea\n");
    insertPairs("south", 0, 10);
    insertPairs("north", 0, 200);
    assertEquals(
        421, analyst.runQuery(Map.of("minCount", 421, "allowLag", "none"), _ -> {}).basketCount());
    stopSite("south", false);
    // The site has reported only the counts above its quota, and no pair.
    Map<String, ?> scope = Map.of("level", "category");
    var items =
        Stream.of("gin", "jam", "tea").map(item -> Map.of("code", item, "category", item)).toList();
    administrator.callCoordinator(
        new ApiRequest("PUT", "/v1/catalog", RequestBody.ofJson(Map.of("items", items))));
    assertShowsOnly(200, 211, scope);
  }

  @Test
  void absentSiteOutsideThePoolWithholdsNothing() throws Exception {
    insertText("east", 0, "tea\n");
    insertPairs("south", 0, 10);
    insertPairs("north", 0, 200);
    assertEquals(
        421, queryConverged(analyst, Map.of("fromDate", DAY.toString()), null).basketCount());
    stopSite("north", false);
    assertShowsOnly(10, 210, Map.of("toDate", DAY.toString()));
  }

  @Test
  void widthOfARowShowsNoSmallCountOfAnAbsentSite() throws Exception {
    insertText("south", 0, "tea\n".repeat(60) + "gin rum\n");
    insertText("north", 0, "tea\n".repeat(6000) + "gin jam rum\n".repeat(200));
    var _ =
        analyst.runQuery(Map.of("minSupport", "0.5%", "maxLength", 1, "allowLag", "none"), _ -> {});
    stopSite("south", false);
    Map<String, ?> query = Map.of("minCount", 100, "maxLength", 2, "stopWhenConverged", true);
    List<Long> widths =
        download(analyst.runQuery(query, _ -> {}).resultId())
            .valueStream()
            .filter(row -> row.path("items").size() == 2)
            .map(row -> row.path("upperBound").asLong() - row.path("lowerBound").asLong())
            .toList();
    assertEquals(3, widths.size());
    KnownBugs.expectFailure(
        "S1169", () -> assertEquals(1, widths.stream().distinct().count(), widths::toString));
  }

  @Test
  void smallDayStaysHiddenWhileTheSiteThatCoversItIsOff() throws Exception {
    for (String site : List.of("east", "south")) {
      insertPairs(site, 0, 10);
    }
    insertText("east", 1, "gin tea\n");
    insertPairs("south", 1, 2);
    insertPairs("north", 0, 200);
    insertPairs("north", 1, 200);
    Map<String, ?> scope = Map.of("fromDate", DAY.plusDays(1).toString());
    assertEquals(203, countItems(scope, Map.of()).at("/itemsets/0/count").asLong());
    stopSite("south", false);
    assertShowsOnly(200, 203, scope);

    JsonNode group = countItems(Map.of(), Map.of("groupBy", "day")).at("/groups/1/counts");
    assertEquals(group.get(0), group.get(1));
    assertEquals(200, group.at("/0/lowerBound").asLong(), group::toString);
  }

  @Test
  void rareTagValueStaysHiddenWhileTheSiteThatCoversItIsOff() throws Exception {
    Map<String, Integer> sizes = Map.of("east", 0, "south", 10, "north", 200);
    var rows = new StringBuilder("store,date,receipt,item,card\n");
    sizes.forEach((site, count) -> {
      for (String item : ITEMS) {
        appendRows(rows, site, item, "gold", count);
        appendRows(rows, site, item, "plain", 10);
      }
    });
    appendRows(rows, "east", "gin", "gold", 1);
    Path file = Files.writeString(directory.resolve("sales.csv"), rows);
    Commands.runWithAdministratorToken(directory, "ingest|" + file + "|--tag-column=card")
        .assertSuccess();
    Map<String, ?> scope = Map.of("tags", Map.of("card", List.of("gold")));
    assertEquals(211, countItems(scope, Map.of()).at("/itemsets/0/count").asLong());
    stopSite("south", false);
    assertShowsOnly(200, 211, scope);

    JsonNode group = countItems(Map.of(), Map.of("groupBy", "tag:card")).at("/groups/0/counts");
    assertEquals(group.get(0), group.get(1));
    assertEquals(200, group.at("/0/lowerBound").asLong(), group::toString);
  }

  private void appendRows(StringBuilder rows, String site, String item, String card, int count) {
    for (int row = 0; row < count; row++) {
      receiptCount++;
      for (String name : List.of(item, "tea")) {
        rows.append("%s,%s,%d,%s,%s\n".formatted(site, DAY, receiptCount, name, card));
      }
    }
  }

  /** Checks that each kind of reply gives both items the same true bounds from {@code lower}. */
  private void assertShowsOnly(long lower, long trueCount, Map<String, ?> scope) {
    Map<String, List<JsonNode>> rowsByReply = new HashMap<>();
    rowsByReply.put("counts", listItemRows(countItems(scope, Map.of()).path("itemsets")));
    Map<String, Object> request =
        new HashMap<>(Map.of("minCount", 5, "scope", scope, "allowLag", "unreachable"));
    rowsByReply.put("watch", listItemRows(readFirstWatchLine(request).path("added")));
    rowsByReply.put(
        "query", listItemRows(download(queryConverged(analyst, scope, null).resultId())));
    Map<String, Object> baseScope = new HashMap<>(scope);
    baseScope.put("toDate", DAY.plusDays(30).toString());
    request.put("baseScope", baseScope);
    if (lower > 0) {
      rowsByReply.put("comparison", listItemRows(analyst.runComparison(request).path("itemsets")));
    }
    rowsByReply.forEach((name, rows) -> {
      String message = name + ": " + rows;
      assertEquals(lower > 0 || name.equals("counts") ? 2 : 0, rows.size(), message);
      for (JsonNode row : rows) {
        String upperField = name.equals("comparison") ? "countUpperBound" : "upperBound";
        assertEquals(
            lower,
            row.path(name.equals("comparison") ? "countLowerBound" : "lowerBound").asLong(-1),
            message);
        assertEquals(rows.getFirst().path(upperField), row.path(upperField), message);
        assertTrue(row.path(upperField).asLong() >= trueCount, message);
      }
    });
    // The rules of this result count their subsets after the answer.
    String restrictedId = queryConverged(analyst, scope, "tea").resultId();
    List<JsonNode> supports =
        download(restrictedId + "/rules")
            .valueStream()
            .filter(rule -> ITEMS.contains(rule.at("/antecedent/0").asString()))
            .<JsonNode>map(rule -> rule.asObject().without("antecedent"))
            .toList();
    assertEquals(lower > 0 ? 2 : 0, supports.size());
    assertTrue(supports.stream().distinct().count() <= 1, supports::toString);
  }

  private static List<JsonNode> listItemRows(JsonNode rows) {
    return rows.valueStream()
        .filter(
            row -> row.path("items").size() == 1 && ITEMS.contains(row.at("/items/0").asString()))
        .toList();
  }

  private JsonNode countItems(Map<String, ?> scope, Map<String, ?> fields) {
    Map<String, Object> request = new HashMap<>(fields);
    request.putAll(
        Map.of(
            "itemsets",
            ITEMS.stream().map(List::of).toList(),
            "scope",
            scope,
            "allowLag",
            "unreachable"));
    return analyst.callCoordinator(ApiRequest.createPost("/v1/counts", request));
  }

  private static QueryAnswer queryConverged(
      BordermineClient client, Map<String, ?> scope, @Nullable String item) {
    return client.runQuery(
        Map.of(
            "minCount",
            5,
            "stopWhenConverged",
            true,
            "scope",
            scope,
            "include",
            Stream.ofNullable(item).toList()),
        _ -> {});
  }

  private JsonNode readFirstWatchLine(Map<String, ?> request) {
    return analyst.callCoordinator(
        ApiRequest.createPost("/v1/watch", request),
        body ->
            new BufferedReader(new InputStreamReader(body, UTF_8))
                .lines()
                .map(JsonMapper.shared()::readTree)
                .filter(line -> line.has("added") || line.has("error"))
                .findFirst()
                .orElseThrow());
  }

  private JsonNode download(String path) {
    String lines =
        analyst.callCoordinator(
            ApiRequest.createGet("/v1/results/" + path, Map.of()),
            body -> new String(body.readAllBytes(), UTF_8));
    return JsonMapper.shared()
        .createArrayNode()
        .addAll(lines.lines().map(JsonMapper.shared()::readTree).toList());
  }

  private void assertDenied(String resultId) {
    assertEquals(
        ErrorCode.PERMISSION_DENIED,
        assertThrows(BordermineException.class, () -> download(resultId)).getCode());
  }

  private static boolean isHidden(JsonNode description) {
    return description.has("administratorOnly");
  }

  private void setMinDisclosedCount(int count) throws Exception {
    Commands.runWithAdministratorToken(directory, "cluster|settings|--min-disclosed-count=" + count)
        .assertSuccess();
  }

  @ParameterizedTest
  @CsvSource({"1, administrator", "5, administrator", "5, analyst"})
  void raisedSettingHidesTheResultsOfScopesThatItRefuses(int firstCount, String role)
      throws Exception {
    insertPairs("north", 0, 50);
    insertPairs("south", 0, 50);
    insertPairs("south", 1, 3);
    setMinDisclosedCount(firstCount);
    BordermineClient author = role.equals("analyst") ? analyst : administrator;
    Map<String, Map<String, ?>> scopes =
        Map.of(
            "day", Map.of("toDate", DAY.toString()),
            "site", Map.of("sites", List.of("north")),
            "chain", Map.of());
    Map<String, List<String>> idsByName = new HashMap<>();
    scopes.forEach((name, scope) -> {
      String resultId =
          author
              .runQuery(Map.of("minCount", 20, "allowLag", "none", "scope", scope), _ -> {})
              .resultId();
      String savedId = author.saveResult(name, resultId, false).path("resultId").asString();
      String copyId = author.saveResult(name + "-copy", savedId, false).path("resultId").asString();
      idsByName.put(name, List.of(resultId, savedId, copyId));
    });

    setMinDisclosedCount(20);
    List<String> listed = new ArrayList<>();
    analyst
        .callCoordinator(ApiRequest.createGet("/v1/saved-results", Map.of()))
        .path("savedResults")
        .forEach(entry -> listed.add(entry.path("name").asString()));
    assertEquals(List.of("chain", "chain-copy", "site", "site-copy"), listed);
    Map<String, ?> dayQuery = Map.of("minCount", 20, "scope", Map.of("toDate", DAY.toString()));
    for (Executable request :
        List.<Executable>of(
            () -> analyst.runQuery(dayQuery, _ -> {}),
            () -> analyst.getSavedResults().getEntry("day"))) {
      assertEquals(
          ErrorCode.PERMISSION_DENIED, assertThrows(BordermineException.class, request).getCode());
    }
    idsByName.forEach((name, ids) -> {
      assertEquals(name.equals("day"), isHidden(administrator.getSavedResults().getEntry(name)));
      for (String id : ids) {
        if (name.equals("day")) {
          assertDenied(id);
        } else {
          assertFalse(download(id).isEmpty());
        }
      }
    });

    setMinDisclosedCount(6);
    assertFalse(isHidden(analyst.getSavedResults().getEntry("day")));
  }
}
