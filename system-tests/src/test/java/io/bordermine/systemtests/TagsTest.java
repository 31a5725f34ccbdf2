package io.bordermine.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.Receipt;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ErrorCode;
import io.bordermine.systemtests.TaggedReceipts.Sale;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Scopes and groups by weekday, tag and hour in a deployment, from a file to each interface,
 * against brute force.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class TagsTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site north 127.0.0.1 127.0.0.1
      site south 127.0.0.1 127.0.0.1
      """;
  private static final String INPUT_OPTIONS = "--time-column=Sold|--tag-column=segment";
  private static final Predicate<Sale> LOYAL = sale -> sale.segment().equals("loyal");
  private static final String LOYAL_SCOPE = "'tags': {'segment': ['loyal']}";
  private static final Set<String> BASKET = Set.of("item1", "item2", "item5");
  private static final String RECOMMEND = "recommend|" + String.join("|", BASKET);
  private static final String RECOMMEND_OPTIONS =
      "|--min-count=20|--tag=segment=loyal|--sort=confidence|--format=ndjson";

  private final TaggedReceipts receipts = new TaggedReceipts();
  private final Path directory;
  private final Path file;
  @AutoClose private final BordermineClient trusted;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient administrator;
  @AutoClose private final BordermineClient analyst;

  TagsTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    administrator = SecurityTest.createAdministratorClient(directory);
    analyst = SecurityTest.createClient(directory, "analyst");
    Commands.runBordermine(
            "cluster", "issue-token", "--deployment-dir", directory, "trusted", "--role", "trusted")
        .assertSuccess();
    trusted = SecurityTest.createClient(directory, "trusted");
    file = receipts.writeCsv(directory.resolve("receipts.csv"));
    runCommand("ingest|" + file + "|" + INPUT_OPTIONS).assertSuccess();
    administrator.callCoordinator(
        new ApiRequest(
            "PUT", "/v1/site-groups/coast", RequestBody.ofJson(Map.of("sites", List.of("south")))));
  }

  private Commands.Result runCommand(String arguments) throws Exception {
    return Commands.runWithAdministratorToken(directory, arguments);
  }

  private static Map<String, Object> parseFields(String json) {
    return JsonMapper.shared().readerForMapOf(Object.class).readValue(json.replace('\'', '"'));
  }

  private static QueryAnswer runQuery(BordermineClient client, String scope) {
    return client.runQuery(
        parseFields(
            "{'minCount': 20, 'limit': 1000, 'allowLag': 'none', 'scope': {" + scope + "}}"),
        _ -> {});
  }

  private static JsonNode countItemsets(BordermineClient client, String fields) {
    return client.callCoordinator(
        ApiRequest.createPost(
            "/v1/counts", parseFields("{'itemsets': [['item2', 'item3']], " + fields + "}")));
  }

  private QueryAnswer assertQuery(BordermineClient client, String scope, Predicate<Sale> expected) {
    QueryAnswer answer = runQuery(client, scope);
    assertEquals(receipts.countSales(expected), answer.basketCount(), scope);
    assertEquals(receipts.mineSales(expected, 20), collectCounts(answer), scope);
    assertEquals(
        receipts.countSales(expected, "item2", "item3"),
        countItemsets(client, "'scope': {" + scope + "}").at("/itemsets/0/count").asLong(),
        scope);
    return answer;
  }

  private static void assertRefused(
      ErrorCode expectedCode, String expectedText, Executable request) {
    BordermineException error = assertThrows(BordermineException.class, request);
    assertEquals(expectedCode, error.getCode(), error::toString);
    assertTrue(error.toString().contains(expectedText), error::toString);
  }

  private static boolean isWeekend(Sale sale) {
    return sale.date().getDayOfWeek().getValue() >= 6;
  }

  @Test
  void eachScopeSelectsItsBaskets() {
    for (BordermineClient client : List.of(administrator, analyst)) {
      assertQuery(client, "'weekdays': ['sat', 'Sunday']", TagsTest::isWeekend);
      assertEquals(
          receipts.countSales(sale -> sale.segment().isEmpty()),
          assertQuery(client, LOYAL_SCOPE, LOYAL).untaggedBasketCount());
      assertQuery(
          client,
          "'siteGroup': 'coast', 'tags': {'hour': ['6', '7', '8']}",
          sale -> sale.site().equals("south") && sale.hour() <= 8);
    }
    Predicate<Sale> rest =
        sale -> sale.site().equals("north") && isWeekend(sale) && sale.date().getDayOfMonth() >= 8;
    QueryAnswer answer =
        assertQuery(
            administrator,
            "'sites': ['north'], 'fromDate': '2026-03-08', 'weekdays': ['sat', 'sun'], 'tags': {'segment': ['new', 'loyal'], 'hour': '9'}",
            rest.and(sale -> sale.hour() == 9 && Set.of("new", "loyal").contains(sale.segment())));
    assertEquals(
        receipts.countSales(rest.and(sale -> sale.segment().isEmpty())),
        answer.untaggedBasketCount());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'weekdays': [] | at least one day
          'weekdays': ['sa'] | weekdays has 'sa'
          'tags': ['segment'] | must be a JSON object
          'tags': {'segment': []} | at least one value
          'tags': {'Segment': ['loyal']} | no basket with the tag 'Segment'
          'tags': {'segment': ['loyal', 'old']} | whose tag 'segment' is 'old'
          'tags': {'hour': ['3']} | whose tag 'hour' is '3'
          'tags': {'hour': ['7', '08']} | whose tag 'hour' is '08'
          """)
  void refusesAnInvalidScope(String scope, String expected) {
    assertRefused(ErrorCode.INVALID_ARGUMENT, expected, () -> runQuery(administrator, scope));
  }

  @Test
  void commandsAgreeWithBruteForce() throws Exception {
    assertTrue(
        runCommand("ingest|" + file + "|" + INPUT_OPTIONS)
            .assertSuccess()
            .contains("0 baskets inserted, 8000 already present"));
    runCommand("ingest|" + file + "|--time-column=Sold|--ignore-column=Segment")
        .assertFailure(2, "other items, values or tags");

    String options =
        "|--min-count=20|--format=csv|--weekdays=sat,sun|--hours=7-8|--tag=segment=new,staff\\, retired";
    Predicate<Sale> scope =
        sale ->
            isWeekend(sale) && sale.hour() <= 8 && !sale.segment().isEmpty() && !LOYAL.test(sale);
    Commands.Result query = runCommand("query" + options);
    assertEquals(receipts.mineSales(scope, 20).size() + 1, query.assertSuccess().lines().count());
    Commands.Result mine = runCommand("mine|" + file + "|" + INPUT_OPTIONS + options);
    assertEquals(query.stdout(), mine.assertSuccess());
    String untagged =
        receipts.countSales(sale -> isWeekend(sale) && sale.segment().isEmpty())
            + " baskets lack a tag";
    assertTrue(
        query.stderr().contains(untagged) && mine.stderr().contains(untagged),
        query.stderr() + mine.stderr());

    JsonNode row =
        JsonMapper.shared()
            .readTree(
                runCommand(
                        "compare|--min-count=20|--format=ndjson|--include=item3|--max-length=1|--tag=segment=loyal|--hours=7|--base-hours=8-10|--base-weekdays=sat,sun")
                    .assertSuccess());
    assertEquals(
        receipts.countSales(LOYAL.and(sale -> sale.hour() == 7), "item3"),
        row.path("count").asLong());
    assertEquals(
        receipts.countSales(LOYAL.and(sale -> sale.hour() > 7 && isWeekend(sale)), "item3"),
        row.path("baseCount").asLong());
  }

  private static String getKey(String groupBy, Sale sale) {
    return switch (groupBy) {
      case "day" -> sale.date().toString();
      case "week" -> sale.date().minusDays(sale.date().getDayOfWeek().getValue() - 1).toString();
      case "weekday" -> sale.date().getDayOfWeek().name().substring(0, 3).toLowerCase(Locale.ROOT);
      case "site" -> sale.site();
      case "tag:hour" -> Integer.toString(sale.hour());
      default -> sale.segment();
    };
  }

  /** Returns the keys of the groups whose count is an interval. */
  private Set<String> assertGroups(
      BordermineClient client, String groupBy, String fields, Predicate<Sale> scope) {
    Set<String> keys = new HashSet<>();
    Set<String> inexactKeys = new HashSet<>();
    for (JsonNode group :
        countItemsets(client, "'groupBy': '%s', %s".formatted(groupBy, fields)).path("groups")) {
      String key = group.path("key").isNull() ? "" : group.path("key").asString();
      Predicate<Sale> members = scope.and(sale -> getKey(groupBy, sale).equals(key));
      assertContains(
          parseCount(group.optional("basketCountBounds").orElse(group.path("basketCount"))),
          receipts.countSales(members));
      assertContains(
          parseCount(group.at("/counts/0")), receipts.countSales(members, "item2", "item3"));
      assertTrue(keys.add(key));
      if (group.at("/counts/0").isObject()) {
        inexactKeys.add(key);
      }
    }
    assertEquals(
        receipts.sales.stream()
            .filter(scope)
            .map(sale -> getKey(groupBy, sale))
            .collect(Collectors.toSet()),
        keys);
    return inexactKeys;
  }

  private static CountInterval parseCount(JsonNode count) {
    return count.isNumber()
        ? CountInterval.ofCount(count.asLong())
        : JsonMapper.shared().treeToValue(count, CountInterval.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"day", "week", "weekday", "site", "tag:hour", "tag:segment"})
  void eachGroupHasItsCounts(String groupBy) {
    assertEquals(Set.of(), assertGroups(analyst, groupBy, "'scope': {}", _ -> true));
    assertEquals(
        Set.of(),
        assertGroups(
            administrator,
            groupBy,
            "'scope': {'sites': ['south'], 'weekdays': ['sat', 'sun'], " + LOYAL_SCOPE + "}",
            LOYAL.and(sale -> sale.site().equals("south") && isWeekend(sale))));
  }

  @Test
  void trendIsEqualInEachInterface() throws Exception {
    String options =
        "|--antecedent=item2|--consequent=item3|--by=tag:segment|--hours=7-8|--format=";
    String lines = runCommand("trend" + options + "ndjson").assertSuccess();
    assertEquals(
        lines,
        runCommand("mine|" + file + "|" + INPUT_OPTIONS + options + "ndjson").assertSuccess());
    JsonNode rows =
        analyst
            .computeTrend(
                parseFields(
                    "{'antecedent': ['item2'], 'consequent': ['item3'], 'groupBy': 'tag:segment', 'scope': {'tags': {'hour': ['7', '8']}}}"))
            .path("groups");
    assertEquals(
        lines.lines().map(JsonMapper.shared()::readTree).toList(), rows.valueStream().toList());
    Predicate<Sale> members = LOYAL.and(sale -> sale.hour() <= 8);
    assertEquals(
        (double) receipts.countSales(members, "item2", "item3")
            / receipts.countSales(members, "item2"),
        rows.at("/0/confidence").asDouble());
    assertTrue(rows.at("/3/group").isNull());

    List<String> csv =
        runCommand("trend" + options + "csv|--sort=basket-count|--order=asc")
            .assertSuccess()
            .lines()
            .toList();
    assertEquals(
        "group,basketCount,count,antecedentCount,consequentCount,support,confidence,lift,pValue",
        csv.getFirst());
    assertTrue(
        csv.getLast().startsWith("loyal," + receipts.countSales(members) + ",")
            && csv.stream().anyMatch(line -> line.startsWith("\"staff, retired\",")),
        csv::toString);
    assertTrue(
        runCommand("count|item2|--by=weekday")
            .assertSuccess()
            .matches("(?s)group .*mon .*sun .*total .*"));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "no date with 5 baskets with the tag 'till'",
        () -> countItemsets(analyst, "'groupBy': 'tag:till'"));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "groupBy is 'month'",
        () -> countItemsets(analyst, "'groupBy': 'month'"));
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        "tags with sites",
        () -> countItemsets(analyst, "'groupBy': 'hour', 'scope': {'sites': ['north']}"));
  }

  @Test
  void itemGroupCountsAsOneItem() throws Exception {
    // The catalog lacks item3 and the later ones.
    Path catalog =
        Files.writeString(
            directory.resolve("catalog.csv"),
            "code,category,maker\nitem0,tea,7\nitem1,tea,103\nitem2,jam,103\n");
    runCommand("catalog|" + catalog).assertSuccess();
    String scope = LOYAL_SCOPE + ", 'itemGroups': {'acme': {'level': 'maker', 'values': ['103']}}";
    String levelScope = scope + ", 'level': 'category'";
    Map<String, String> names = Map.of("item1", "acme", "item2", "acme");
    assertEquals(
        receipts.mapItems(item -> names.getOrDefault(item, item)).mineSales(LOYAL, 20),
        collectCounts(runQuery(trusted, scope)));
    assertEquals(
        receipts
            .mapItems(item -> item.equals("item0") ? "tea" : names.get(item))
            .mineSales(_ -> true, 20),
        collectCounts(runQuery(administrator, levelScope.replace(LOYAL_SCOPE + ",", ""))));

    String options = "|--item-group=acme=maker:103|--min-count=20|--include=acme|--format=csv";
    assertEquals(
        runCommand("mine|" + file + "|" + INPUT_OPTIONS + "|--catalog=" + catalog + options)
            .assertSuccess(),
        runCommand("query" + options).assertSuccess());
    assertResultFiltersKnowTheGroup();
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "counts as the item group 'acme'",
        () -> countItemsets(trusted, "'scope': {" + scope + "}"));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "no such value",
        () -> runQuery(trusted, scope.replace("103", "104")));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "the name of an item",
        () -> runQuery(trusted, scope.replace("acme", "item0")));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        "is in the item groups",
        () ->
            runQuery(
                trusted,
                scope.replace(
                    "{'acme'", "{'b': {'level': 'category', 'values': ['tea']}, 'acme'")));
    for (String refused : List.of(scope, levelScope)) {
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          "use level, or a token of the role trusted",
          () -> runQuery(analyst, refused));
      String resultId = runQuery(trusted, refused).resultId();
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          "isolate",
          () ->
              analyst.callCoordinator(
                  ApiRequest.createGet("/v1/results/" + resultId, Map.of("limit", 1))));
      assertTrue(trusted.saveResult("groups", resultId, true, Map.of()).has("administratorOnly"));
    }
  }

  private void assertResultFiltersKnowTheGroup() throws Exception {
    String query = "query|--item-group=leaves=category:tea|--min-count=20|--format=csv";
    runCommand(query + "|--save=grouped").assertSuccess();
    for (String filter : List.of("|--include-category=tea", "|--exclude-category=tea")) {
      String expected = runCommand(query + filter).assertSuccess();
      assertEquals(filter.contains("include"), expected.contains("leaves"), expected);
      assertEquals(
          expected, runCommand("query|--saved=grouped|--format=csv" + filter).assertSuccess());
    }
  }

  private static Map<Set<String>, Long> collectCounts(QueryAnswer answer) {
    return answer.itemsets().stream()
        .collect(Collectors.toMap(row -> Set.copyOf(row.items()), QueryAnswer.Itemset::count));
  }

  @Test
  void watchAndSubstitutesTakeTags() {
    String fields = "{'minCount': 20, 'allowLag': 'none', 'scope': {" + LOYAL_SCOPE + "}";
    JsonNode snapshot =
        analyst.callCoordinator(
            ApiRequest.createPost("/v1/watch", parseFields(fields + "}")),
            body ->
                new BufferedReader(new InputStreamReader(body, UTF_8))
                    .lines()
                    .map(JsonMapper.shared()::readTree)
                    .filter(line -> line.has("added"))
                    .findFirst()
                    .orElseThrow());
    assertEquals(receipts.mineSales(LOYAL, 20).size(), snapshot.path("added").size());
    for (JsonNode line :
        List.of(snapshot, analyst.findSubstitutes(parseFields(fields + ", 'item': 'item2'}")))) {
      assertEquals(receipts.countSales(LOYAL), line.path("basketCount").asLong());
      assertEquals(
          receipts.countSales(sale -> sale.segment().isEmpty()),
          line.path("untaggedBasketCount").asLong());
    }
  }

  /** Returns the highest confidence of each item that could join {@link #BASKET}. */
  private Map<String, Double> computeRecommendations() {
    Map<Set<String>, Long> counts = receipts.mineSales(LOYAL, 20);
    Map<String, Double> expected = new TreeMap<>();
    counts.forEach((items, count) -> {
      Set<String> antecedent = items.stream().filter(BASKET::contains).collect(Collectors.toSet());
      List<String> others = items.stream().filter(item -> !BASKET.contains(item)).toList();
      if (others.size() == 1 && !antecedent.isEmpty()) {
        expected.merge(
            others.getFirst(), (double) count / requireNonNull(counts.get(antecedent)), Math::max);
      }
    });
    return expected;
  }

  /** Returns the command's output. */
  private String assertRecommendations() throws Exception {
    String lines = runCommand(RECOMMEND + RECOMMEND_OPTIONS).assertSuccess();
    assertEquals(
        computeRecommendations(),
        lines
            .lines()
            .map(JsonMapper.shared()::readTree)
            .collect(
                Collectors.toMap(
                    rule -> rule.at("/consequent/0").asString(),
                    rule -> rule.path("confidence").asDouble())));
    return lines;
  }

  @Test
  void recommendationIsTheBestRuleOfEachConsequent() throws Exception {
    String lines = assertRecommendations();
    assertEquals(
        lines,
        runCommand(
                "mine|"
                    + file
                    + "|"
                    + INPUT_OPTIONS
                    + "|--basket=item1|--basket=item2|--basket=item5"
                    + RECOMMEND_OPTIONS)
            .assertSuccess());
    runCommand("query|--min-count=20|--tag=segment=loyal|--save=loyal").assertSuccess();
    assertEquals(
        lines,
        runCommand(RECOMMEND + "|--saved=loyal|--sort=confidence|--format=ndjson").assertSuccess());
    runCommand("recommend|item4|--min-count=20|--tag=segment=loyal|--save=other").assertSuccess();
    assertEquals(
        lines,
        runCommand(RECOMMEND + "|--saved=other|--sort=confidence|--format=ndjson").assertSuccess());
  }

  @Test
  void analystSeesASmallGroupOnlyWithItsNeighbor() {
    var sale =
        new Sale(
            "north", TaggedReceipts.FIRST_DATE.plusDays(21), 1, 3, "new", Set.of("item2", "item3"));
    administrator.insertBatch(
        "north",
        "one",
        sale.date(),
        RequestBody.ofReceipts(
            List.of(
                new Receipt(
                    "1", List.copyOf(sale.items()), Map.of("segment", "new", "hour", "3")))));
    receipts.sales.add(sale);
    try {
      assertEquals(
          Set.of("2026-03-22", "2026-03-23"),
          assertGroups(analyst, "day", "'scope': {}", _ -> true));
      assertEquals(
          Set.of("sun", "mon"), assertGroups(analyst, "weekday", "'scope': {}", _ -> true));
      assertEquals(Set.of(), assertGroups(administrator, "day", "'scope': {}", _ -> true));
      assertEquals(Set.of(), assertGroups(administrator, "tag:hour", "'scope': {}", _ -> true));
      // The group of hour 3 is omitted. Its date lacks the other hours, so any could have the
      // basket.
      assertEquals(
          4, assertGroups(analyst, "tag:hour", "'scope': {}", other -> other.hour() != 3).size());
    } finally {
      receipts.sales.removeLast();
      expireDate(sale.date());
    }
  }

  /** Runs {@code test} while north has one more basket, alone on its date and at hour 3. */
  private void runWithSingleBasket(String batchId, List<String> items, Runnable test) {
    LocalDate date = TaggedReceipts.FIRST_DATE.plusDays(21);
    administrator.insertBatch(
        "north",
        batchId,
        date,
        RequestBody.ofReceipts(
            List.of(new Receipt(null, items, Map.of("segment", "new", "hour", "3")))));
    try {
      test.run();
    } finally {
      expireDate(date);
    }
  }

  private static BordermineException getHourError(BordermineClient client, int hour) {
    return assertThrows(
        BordermineException.class, () -> runQuery(client, "'tags': {'hour': ['" + hour + "']}"));
  }

  @Test
  void onlyAnAdministratorsErrorListsTheValuesOfATag() {
    assertEquals(
        "the chain has no date with 5 baskets whose tag 'hour' is '4'",
        getHourError(analyst, 4).getMessage());
    assertEquals(
        "the chain has no basket whose tag 'hour' is '4'; its values are [10, 7, 8, 9]",
        getHourError(administrator, 4).getMessage());
  }

  @Test
  void supportOfAMaskedGroupIsAtMostOne() {
    runWithSingleBasket(
        "support",
        List.of("item2", "item3"),
        () -> {
          JsonNode row =
              analyst
                  .computeTrend(
                      parseFields(
                          "{'antecedent': ['item2'], 'consequent': ['item3'], 'groupBy': 'day'}"))
                  .at("/groups/21");
          assertEquals(1, row.path("supportUpperBound").asDouble(), row::toString);
        });
  }

  /** Returns the error or the basket count, with a placeholder for {@code hour}. */
  private String describeOutcome(String otherHours, int hour) {
    try {
      return "baskets: "
          + runQuery(analyst, "'tags': {'hour': [%s'%d']}".formatted(otherHours, hour))
              .basketCount();
    } catch (BordermineException e) {
      return e.getCode() + ": " + String.valueOf(e.getMessage()).replace("'" + hour + "'", "HOUR");
    }
  }

  @Test
  void refusalsRevealNoTagOfOneBasket() {
    runWithSingleBasket(
        "refusals",
        List.of("item2"),
        () -> {
          for (String others : List.of("", "'7', ", "'10', ", "'5', ", "'7', '8', '9', '10', ")) {
            assertEquals(describeOutcome(others, 4), describeOutcome(others, 3));
          }
          String allHours =
              IntStream.range(1, 24)
                  .mapToObj(hour -> "'" + hour + "', ")
                  .collect(Collectors.joining());
          assertEquals("baskets: " + (receipts.sales.size() + 1), describeOutcome(allHours, 0));
        });
  }

  @Test
  void basketCountsRevealNoTagOfOneBasket() {
    // South makes both values large on the date, on which north has one basket.
    LocalDate date = TaggedReceipts.FIRST_DATE.plusDays(21);
    administrator.insertBatch(
        "south",
        "sizes",
        date,
        RequestBody.ofReceipts(
            IntStream.range(0, 20)
                .mapToObj(id ->
                    new Receipt(
                        null, List.of("item2"), Map.of("segment", id < 10 ? "loyal" : "new")))
                .toList()));
    try {
      runWithSingleBasket(
          "sizes",
          List.of("item2"),
          () -> {
            JsonNode reply =
                countItemsets(analyst, "'groupBy': 'day', 'scope': {'tags': {'segment': ['new']}}");
            assertEquals(
                new CountInterval(0, reply.path("basketCount").asLong()),
                parseCount(reply.at("/siteBasketCountBounds/north")));
            assertEquals(0, reply.at("/siteBasketCounts/north").asLong(-1));
            assertEquals(
                reply.at("/itemsets/0/siteCounts/south"), reply.at("/itemsets/0/siteCounts/north"));
            assertEquals(0, reply.at("/groups/21/basketCountBounds/lowerBound").asLong(-1));
            assertEquals(
                reply.at("/groups/20/basketCountBounds"), reply.at("/groups/21/basketCountBounds"));
          });
    } finally {
      administrator.getLoader("south").expirePartitions(Map.of("fromDate", date, "toDate", date));
    }
  }

  /** The group is a rare item with a common one, or two common items that share one basket. */
  @ParameterizedTest
  @ValueSource(strings = {"rare", "item4"})
  void itemGroupRevealsNoBasket(String member) throws Exception {
    Path catalog =
        Files.writeString(
            directory.resolve("rare.csv"), "code,maker\nitem2,103\n" + member + ",103\n");
    runCommand("catalog|" + catalog).assertSuccess();
    runWithSingleBasket(
        member,
        List.of(member, "item3"),
        () -> {
          String scope = "'itemGroups': {'acme': {'level': 'maker', 'values': ['103']}}";
          assertRefused(ErrorCode.PERMISSION_DENIED, "itemGroups", () -> runQuery(analyst, scope));
          assertRefused(
              ErrorCode.PERMISSION_DENIED,
              "itemGroups",
              () -> countItemsets(analyst, "'scope': {" + scope + "}"));
        });
  }

  @Test
  void trustedTokenSeesSmallCountsButChangesNothing() {
    runWithSingleBasket(
        "trusted",
        List.of("item2", "item3"),
        () ->
            assertEquals(
                1,
                countItemsets(trusted, "'scope': {'tags': {'hour': ['3']}}")
                    .at("/itemsets/0/count")
                    .asLong()));
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        "requires administrator access",
        () ->
            trusted.callCoordinator(
                new ApiRequest(
                    "PUT",
                    "/v1/site-groups/other",
                    RequestBody.ofJson(Map.of("sites", List.of("south"))))));
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        "requires a token that names it",
        () ->
            trusted.insertBatch(
                "north",
                "denied",
                TaggedReceipts.FIRST_DATE,
                RequestBody.ofText("a".getBytes(UTF_8))));
  }

  @Test
  void answersFollowInsertsCorrectionsAndExpiries() throws Exception {
    var sale =
        new Sale(
            "north",
            TaggedReceipts.FIRST_DATE.plusDays(30),
            1,
            9,
            "loyal",
            Set.of("item2", "item3"));
    assertQuery(administrator, LOYAL_SCOPE, LOYAL);
    for (String segment : List.of("loyal", "new", "")) {
      Map<String, String> tags = segment.isEmpty() ? Map.of() : Map.of("segment", segment);
      administrator.replaceReceipts(
          "north",
          "late" + segment,
          sale.date(),
          RequestBody.ofReceipts(List.of(new Receipt("1", List.copyOf(sale.items()), tags))));
      receipts.sales.add(new Sale(sale.site(), sale.date(), 1, 9, segment, sale.items()));
      assertEquals(
          receipts.countSales(other -> other.segment().isEmpty()),
          assertQuery(administrator, LOYAL_SCOPE, LOYAL).untaggedBasketCount());
      assertEquals(Set.of(), assertGroups(administrator, "tag:segment", "'scope': {}", _ -> true));
      assertRecommendations();
      receipts.sales.removeLast();
    }
    expireDate(sale.date());
    assertEquals(
        receipts.countSales(other -> other.segment().isEmpty()),
        assertQuery(administrator, LOYAL_SCOPE, LOYAL).untaggedBasketCount());
    assertEquals(Set.of(), assertGroups(administrator, "week", "'scope': {}", _ -> true));
    assertRecommendations();
  }

  private void expireDate(LocalDate date) {
    administrator.getLoader("north").expirePartitions(Map.of("fromDate", date, "toDate", date));
  }

  @Test
  void analystCannotIsolateABasketByItsTag() {
    String sites = LOYAL_SCOPE + ", 'sites': ['north']";
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        "cannot combine tags with sites",
        () -> runQuery(analyst, sites));
    assertTrue(
        administrator
            .saveResult("sites", runQuery(administrator, sites).resultId(), false, Map.of())
            .has("administratorOnly"));
    assertFalse(
        administrator
            .saveResult("chain", runQuery(administrator, LOYAL_SCOPE).resultId(), false, Map.of())
            .has("administratorOnly"));
    assertEquals(
        0,
        countItemsets(analyst, "'scope': {" + LOYAL_SCOPE + "}")
            .at("/itemsets/0/siteCounts/north/lowerBound")
            .asLong(-1));

    // All baskets minus the loyal ones would be the last receipt.
    LocalDate date = TaggedReceipts.FIRST_DATE.plusDays(40);
    List<Receipt> baskets =
        IntStream.range(0, 21)
            .mapToObj(id ->
                new Receipt(null, List.of("item2"), Map.of("segment", id < 20 ? "loyal" : "new")))
            .toList();
    administrator.insertBatch("north", "small", date, RequestBody.ofReceipts(baskets));
    try {
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          "fewer than 5 baskets on " + date,
          () -> runQuery(analyst, LOYAL_SCOPE));
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          date + "; select other dates, or only the most common values",
          () -> countItemsets(analyst, "'scope': {" + LOYAL_SCOPE + "}"));
      assertTrue(
          administrator
              .saveResult("small", runQuery(administrator, LOYAL_SCOPE).resultId(), false, Map.of())
              .has("administratorOnly"));
      // Permitting it would show that the small value is this one.
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          date.toString(),
          () -> runQuery(analyst, "'tags': {'segment': ['loyal', 'new']}"));
      String earlierScope = LOYAL_SCOPE + ", 'toDate': '" + date.minusDays(1) + "'";
      assertQuery(analyst, earlierScope, LOYAL);
      // The small cell is outside the site group.
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          date + "; select the whole chain",
          () -> runQuery(analyst, LOYAL_SCOPE + ", 'siteGroup': 'coast'"));
      assertQuery(
          analyst,
          earlierScope + ", 'siteGroup': 'coast'",
          LOYAL.and(sale -> sale.site().equals("south")));
    } finally {
      expireDate(date);
    }
  }

  @Test
  void absentSiteWidensEveryCountAndRefutesNoValue() throws Exception {
    cluster.killProcess("north-primary");
    cluster.killProcess("north-replica");
    try {
      String scope = "'tags': {'segment': ['new'], 'hour': ['10']}";
      Predicate<Sale> expected = sale -> sale.segment().equals("new") && sale.hour() == 10;
      QueryAnswer answer =
          administrator.runQuery(
              parseFields("{'minCount': 20, 'stopWhenConverged': true, 'scope': {" + scope + "}}"),
              _ -> {});
      assertEquals(List.of("north"), answer.unreachableSites());
      assertContains(answer.basketCountBounds(), receipts.countSales(expected));
      assertContains(
          answer.untaggedBasketCountBounds(),
          receipts.countSales(sale -> sale.segment().isEmpty()));
      for (QueryAnswer.Itemset row : answer.itemsets()) {
        long count = receipts.countSales(expected, row.items().toArray(String[]::new));
        assertContains(
            answer.isExact()
                ? CountInterval.ofCount(row.count())
                : new CountInterval(row.lowerBound(), row.upperBound()),
            count);
      }
      assertFalse(answer.itemsets().isEmpty());
      assertEquals(
          3, assertGroups(administrator, "week", "'allowLag': 'unreachable'", _ -> true).size());
      assertEquals(
          4, assertGroups(analyst, "tag:segment", "'allowLag': 'unreachable'", _ -> true).size());
      assertRecommendationsAreBounded();
      assertTrendIsBounded();
      assertMissingGroupsAreMarked();
      assertTrue(
          countItemsets(
                  administrator, "'allowLag': 'unreachable', 'scope': {'tags': {'other': ['x']}}")
              .has("basketCountBounds"));
    } finally {
      cluster.startProcesses("north-primary", "north-replica");
    }
    assertQuery(administrator, LOYAL_SCOPE, LOYAL);
  }

  private void assertRecommendationsAreBounded() throws Exception {
    List<JsonNode> rules =
        runCommand(RECOMMEND + RECOMMEND_OPTIONS + "|--stop-when-converged")
            .assertSuccess()
            .lines()
            .map(JsonMapper.shared()::readTree)
            .toList();
    List<String> consequents =
        rules.stream().map(rule -> rule.at("/consequent/0").asString()).toList();
    assertEquals(consequents.size(), Set.copyOf(consequents).size(), consequents::toString);
    assertTrue(consequents.containsAll(computeRecommendations().keySet()), consequents::toString);
    for (JsonNode rule : rules) {
      assertConfidenceIsBounded(
          rule,
          LOYAL,
          rule.path("antecedent").valueStream().map(JsonNode::asString).toArray(String[]::new),
          rule.at("/consequent/0").asString());
    }
  }

  private void assertMissingGroupsAreMarked() throws Exception {
    for (String command : List.of("trend|--antecedent=item2|--consequent=item3", "count|item2")) {
      for (String sites : List.of("north", "north,south")) {
        Commands.Result result =
            runCommand(command + "|--by=week|--allow-lag=unreachable|--sites=" + sites);
        result.assertSuccess();
        assertTrue(
            result.stderr().matches("(?s).*bounds: .*only lagging sites have.*"), result::stderr);
      }
    }
    String summary =
        runCommand("query|--min-count=20|--weekdays=tue,fri|--stop-when-converged").stderr();
    assertTrue(summary.matches("(?s).*converged: .* \\d+\\.\\.\\d+ baskets.*"), summary);
    JsonNode trend =
        administrator.computeTrend(
            parseFields(
                "{'antecedent': ['item2'], 'consequent': ['item3'], 'allowLag': 'unreachable', 'scope': {'sites': ['north']}}"));
    assertTrue(trend.required("hasIntervals").asBoolean(), trend::toString);
  }

  private void assertTrendIsBounded() {
    JsonNode rows =
        administrator
            .computeTrend(
                parseFields(
                    "{'antecedent': ['item2'], 'consequent': ['item3'], 'allowLag': 'unreachable'}"))
            .path("groups");
    assertEquals(3, rows.size());
    for (JsonNode row : rows) {
      assertConfidenceIsBounded(
          row,
          sale -> getKey("week", sale).equals(row.path("group").asString()),
          new String[] {"item2"},
          "item3");
    }
  }

  private void assertConfidenceIsBounded(
      JsonNode row, Predicate<Sale> scope, String[] antecedent, String consequent) {
    double confidence =
        (double)
                receipts.countSales(
                    scope.and(sale -> sale.items().contains(consequent)), antecedent)
            / receipts.countSales(scope, antecedent);
    assertTrue(
        row.required("confidenceLowerBound").asDouble() <= confidence
            && confidence <= row.required("confidenceUpperBound").asDouble(),
        row + " lacks " + confidence);
  }

  private static void assertContains(CountInterval bounds, long expected) {
    assertTrue(
        bounds.lowerBound() <= expected && expected <= bounds.upperBound(),
        bounds + " lacks " + expected);
  }
}
