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
import io.bordermine.core.ErrorCode;
import io.bordermine.systemtests.TaggedReceipts.Sale;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Values in a deployment, from a file to each interface, against brute force. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
@Tag("slow")
final class ValuesTest {
  private static final String HOST_LIST =
      """
      coordinator 127.0.0.1
      site north 127.0.0.1 127.0.0.1
      site south 127.0.0.1 127.0.0.1
      """;
  private static final String INPUT_OPTIONS =
      "|--time-column=Sold|--tag-column=segment|--value-column=Paid";
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();
  private static final LocalDate LATE_DATE = TaggedReceipts.FIRST_DATE.plusDays(30);

  private final TaggedReceipts receipts = new TaggedReceipts();
  private final Path directory;
  private final Path file;
  @AutoClose private final ClusterFixture cluster;
  @AutoClose private final BordermineClient administrator;
  @AutoClose private final BordermineClient analyst;

  ValuesTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
    administrator = SecurityTest.createAdministratorClient(directory);
    analyst = SecurityTest.createClient(directory, "analyst");
    file =
        receipts.writeCsv(
            directory.resolve("receipts.csv"),
            ",Paid",
            (sale, item) -> "," + Objects.toString(getAmount(sale, item), ""));
    runCommand("ingest|" + file + INPUT_OPTIONS).assertSuccess();
    runCommand(
            "catalog|"
                + Files.writeString(
                    directory.resolve("catalog.csv"),
                    "code,category\nitem0,tea\nitem1,tea\nitem2,jam\n"))
        .assertSuccess();
  }

  /** Every tenth receipt has no amounts. */
  private static @Nullable BigDecimal getAmount(Sale sale, String item) {
    return sale.id() % 10 == 0
        ? null
        : BigDecimal.valueOf(
            1
                + Math.floorMod(sale.id() * 7919 + item.hashCode(), 1000)
                    * (item.charAt(4) - '0' + 1L),
            2);
  }

  private Commands.Result runCommand(String arguments) throws Exception {
    return Commands.runWithAdministratorToken(directory, arguments);
  }

  private static List<JsonNode> parseRows(String lines) {
    return lines.lines().map(JSON::readTree).toList();
  }

  private List<JsonNode> readRows(String arguments) throws Exception {
    return parseRows(runCommand(arguments + "|--format=ndjson").assertSuccess());
  }

  private void assertValues(
      List<JsonNode> rows, Predicate<Sale> scope, UnaryOperator<String> mapItem, String prefix) {
    assertFalse(rows.isEmpty());
    for (JsonNode row : rows) {
      List<String> items =
          Stream.of("items", "antecedent", "consequent")
              .flatMap(name -> row.path(name).valueStream())
              .map(JsonNode::asString)
              .toList();
      BigDecimal value = BigDecimal.ZERO;
      BigDecimal basketValue = BigDecimal.ZERO;
      for (Sale sale : receipts.sales) {
        if (scope.test(sale) && sale.items().stream().map(mapItem).toList().containsAll(items)) {
          for (String item : sale.items()) {
            BigDecimal amount = Objects.requireNonNullElse(getAmount(sale, item), BigDecimal.ZERO);
            basketValue = basketValue.add(amount);
            value = items.contains(mapItem.apply(item)) ? value.add(amount) : value;
          }
        }
      }
      assertEquals(
          0,
          value.compareTo(row.path(prefix.isEmpty() ? "value" : prefix + "Value").decimalValue()),
          row + " lacks " + value);
      assertEquals(
          0,
          basketValue.compareTo(
              row.path(prefix.isEmpty() ? "basketValue" : prefix + "BasketValue").decimalValue()),
          row + " lacks " + basketValue);
    }
  }

  private void assertValues(List<JsonNode> rows) {
    assertValues(rows, _ -> true, item -> item, "");
  }

  /** Checks rules of two items in the whole chain, whose sizes come from {@code countedSales}. */
  private void assertAdjustedLifts(
      List<JsonNode> rules, Predicate<Sale> countedSales, String column) {
    assertTrue(rules.size() > 20, rules::toString);
    EnumeratedBaskets model = receipts.enumerateBaskets(countedSales);
    for (JsonNode rule : rules) {
      String first = rule.at("/antecedent/0").asString();
      String second = rule.at("/consequent/0").asString();
      double lift =
          (double) receipts.countSales(_ -> true, first, second)
              * receipts.sales.size()
              / receipts.countSales(_ -> true, first)
              / receipts.countSales(_ -> true, second);
      assertEquals(
          lift / model.computeExpectedLift(Set.of(first), Set.of(second)),
          rule.path(column).asDouble(),
          1e-9,
          rule::toString);
    }
  }

  private void assertAdjustedLifts() throws Exception {
    assertAdjustedLifts(
        readRows("rules|--min-count=20|--max-length=2|--adjusted-lift"), _ -> true, "adjustedLift");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query|--values",
        "query|--sort=value|--limit=7",
        "query|--sort=basket-value|--order=asc|--include=item3",
        "rules|--values|--adjusted-lift|--sort=value|--antecedent=item2|--consequent=item3|--max-length=2"
      })
  void commandEqualsBruteForceAndMine(String command) throws Exception {
    String options = command.substring(command.indexOf('|')) + "|--min-count=20|--format=ndjson";
    Commands.Result result = runCommand(command + "|--min-count=20|--format=ndjson");
    assertValues(parseRows(result.assertSuccess()));
    assertEquals(
        result.stdout(), runCommand("mine|" + file + INPUT_OPTIONS + options).assertSuccess());
    assertTrue(result.stderr().contains("800 baskets have no values"), result::stderr);
  }

  @ParameterizedTest
  @CsvSource({"query, value", "query, basketValue", "rules, basketValue", "rules, adjustedLift"})
  void pageHasTheHighestOfAllRows(String command, String column) throws Exception {
    String arguments =
        command + "|--min-count=20|--values" + (command.equals("rules") ? "|--adjusted-lift" : "");
    Function<List<JsonNode>, List<Double>> getColumn =
        rows -> rows.stream().map(row -> row.path(column).asDouble()).toList();
    assertEquals(
        getColumn.apply(readRows(arguments)).stream()
            .sorted(Comparator.reverseOrder())
            .limit(9)
            .toList(),
        getColumn.apply(readRows(arguments + "|--limit=9|--sort=" + column)));
  }

  @Test
  void scopeSelectsTheBasketsAndMergesTheLines() throws Exception {
    Map<String, String> categories = Map.of("item0", "tea", "item1", "tea", "item2", "jam");
    String query =
        "query|--min-count=20|--values|--sites=south|--weekdays=mon,sat|--tag=segment=loyal";
    Predicate<Sale> scope =
        sale ->
            sale.site().equals("south")
                && sale.date().getDayOfWeek().getValue() % 5 == 1
                && sale.segment().equals("loyal");
    assertValues(readRows(query), scope, item -> item, "");
    assertValues(
        readRows("query|--min-count=20|--values|--level=category"),
        _ -> true,
        item -> categories.getOrDefault(item, ""),
        "");
    assertValues(
        readRows("query|--min-count=20|--values|--item-group=drink=category:tea"),
        _ -> true,
        item -> Objects.equals(categories.get(item), "tea") ? "drink" : item,
        "");
  }

  private QueryAnswer runQuery(Map<String, ?> fields) {
    Map<String, Object> query = new HashMap<>(fields);
    query.put("minCount", 20);
    return administrator.runQuery(query, _ -> {});
  }

  private static List<JsonNode> downloadRows(
      BordermineClient client, String path, Map<String, ?> parameters) {
    return client.callCoordinator(
        ApiRequest.createPost("/v1/results/" + path, parameters),
        body -> parseRows(new String(body.readAllBytes(), UTF_8)));
  }

  private void writeLateSale(String batchId, Sale sale) {
    List<String> items = List.copyOf(sale.items());
    administrator.replaceReceipts(
        "north",
        batchId,
        sale.date(),
        RequestBody.ofReceipts(
            List.of(
                new Receipt(
                    "late",
                    items,
                    null,
                    items.stream().map(item -> requireNonNull(getAmount(sale, item))).toList()))));
  }

  @Test
  void measuresBelongToTheCutThroughCorrectionsErasuresAndExpiries() throws Exception {
    String earlierId = runQuery(Map.of("allowLag", "none")).resultId();
    for (int id : new int[] {1, 2}) {
      var sale = new Sale("north", LATE_DATE, id, 9, "", Set.of("item2", "item3"));
      writeLateSale("late" + id, sale);
      receipts.sales.add(sale);
      assertValues(readRows("query|--min-count=20|--values"));
      assertAdjustedLifts();
      receipts.sales.removeLast();
    }
    assertAdjustedLifts(
        downloadRows(
            administrator, earlierId + "/rules", Map.of("adjustedLift", true, "maxLength", 2)),
        _ -> true,
        "adjustedLift");
    assertValues(downloadRows(administrator, earlierId, Map.of("values", true)));
    runCommand("erase|--site=north|--receipt=late").assertSuccess();
    assertValues(readRows("query|--min-count=20|--values"));

    writeLateSale(
        "next", new Sale("north", LATE_DATE.plusDays(1), 3, 9, "", Set.of("item3", "item4")));
    administrator
        .getLoader("north")
        .expirePartitions(Map.of("fromDate", LATE_DATE, "toDate", LATE_DATE.plusDays(1)));
    QueryAnswer answer = runQuery(Map.of("values", true, "allowLag", "none", "limit", 1));
    assertEquals(800, answer.unvaluedBasketCount());
    assertValues(List.of(JSON.valueToTree(answer.itemsets().getFirst())));
    assertAdjustedLifts();
  }

  @Test
  void repeatedLoadNeedsTheSameAmounts() throws Exception {
    assertTrue(
        runCommand("ingest|" + file + INPUT_OPTIONS)
            .assertSuccess()
            .contains("0 baskets inserted, 8000 already present"));
    runCommand("ingest|" + file + INPUT_OPTIONS.replace("value", "ignore"))
        .assertFailure(2, "other items, values or tags");
  }

  @Test
  void savedResultKeepsTheMeasuresOfItsView() throws Exception {
    List<JsonNode> rules =
        readRows("rules|--min-count=20|--values|--adjusted-lift|--min-length=3|--save=measured");
    runCommand("query|--min-count=20|--save=plain").assertSuccess();
    cluster.killProcess("coordinator-0");
    cluster.startProcesses("coordinator-0");
    assertValues(rules);
    assertEquals(rules, readRows("rules|--saved=measured"));
    runCommand("query|--saved=measured|--sort=value|--save=copy").assertSuccess();
    assertValues(readRows("query|--saved=copy"));
    runCommand("query|--saved=plain|--values")
        .assertFailure(2, "saved without values for these rows");
    runCommand("rules|--saved=plain|--adjusted-lift")
        .assertFailure(2, "saved without adjustedLift");
    String resultId = analyst.getSavedResults().getEntry("measured").path("resultId").asString();
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () -> downloadRows(analyst, resultId, Map.of("values", true, "minLength", 3)));
  }

  @Test
  void savedResultGainsValuesFromItsRetainedSource() throws Exception {
    String resultId = runQuery(Map.of("allowLag", "none")).resultId();
    Map<String, Object> view = new HashMap<>(Map.of("includeCategory", List.of("tea")));
    String savedId =
        administrator.saveResult("extended", resultId, false, view).path("resultId").asString();
    Map<String, ?> parameters = Map.of("values", true, "includeCategory", "tea");
    List<JsonNode> expected = downloadRows(administrator, resultId, parameters);
    Path swapped =
        Files.writeString(
            directory.resolve("swapped.csv"), "code,category\nitem0,jam\nitem1,jam\nitem2,tea\n");
    runCommand("catalog|" + swapped).assertSuccess();
    try {
      view.put("values", true);
      administrator.saveResult("extended", resultId, false, view);
      assertEquals(expected, downloadRows(administrator, savedId, parameters));

      view.remove("values");
      view.putAll(Map.of("type", "rules", "adjustedLift", true));
      administrator.saveResult("extended", resultId, false, view);
      assertEquals(expected, downloadRows(administrator, savedId, parameters));
      assertFalse(
          downloadRows(
                  administrator,
                  savedId + "/rules",
                  Map.of("adjustedLift", true, "includeCategory", "tea", "minConfidence", 0))
              .isEmpty());
    } finally {
      runCommand("catalog|" + directory.resolve("catalog.csv")).assertSuccess();
    }
  }

  private static void assertRefused(ErrorCode expected, Executable request) {
    BordermineException error = assertThrows(BordermineException.class, request);
    assertEquals(expected, error.getCode(), error::toString);
  }

  @Test
  void analystGetsTheAdjustedLiftButNoAmount() {
    String resultId = runQuery(Map.of("values", true)).resultId();
    for (Map<String, ?> parameters :
        List.<Map<String, ?>>of(
            Map.of("values", true), Map.of("sort", "value"), Map.of("sort", "basketValue"))) {
      assertRefused(ErrorCode.PERMISSION_DENIED, () -> downloadRows(analyst, resultId, parameters));
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          () -> downloadRows(analyst, resultId + "/rules", parameters));
      assertRefused(
          ErrorCode.PERMISSION_DENIED,
          () -> analyst.saveResult("denied", resultId, false, parameters));
    }
    assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () -> analyst.runQuery(Map.of("minCount", 20, "values", true), _ -> {}));
    Map<String, ?> parameters = Map.of("adjustedLift", true, "sort", "support", "limit", 1);
    assertEquals(
        downloadRows(administrator, resultId + "/rules", parameters),
        downloadRows(analyst, resultId + "/rules", parameters));
  }

  @Test
  void invalidRequestsAreRefused() {
    String resultId = runQuery(Map.of()).resultId();
    String comparisonId =
        administrator
            .runComparison(Map.of("minCount", 20, "scope", Map.of("sites", List.of("north"))))
            .path("resultId")
            .asString();
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        () -> downloadRows(administrator, comparisonId, Map.of("values", true)));
    for (Map<String, ?> parameters :
        List.<Map<String, ?>>of(
            Map.of("values", true, "format", "tree"),
            Map.of("sort", "adjustedLift"),
            Map.of("adjustedLift", true))) {
      assertRefused(
          ErrorCode.INVALID_ARGUMENT, () -> downloadRows(administrator, resultId, parameters));
    }
  }

  @Test
  void absentSiteIsNamedAndRenamesTheColumns() throws Exception {
    String exactId = runQuery(Map.of("allowLag", "none")).resultId();
    cluster.killProcess("north-primary");
    cluster.killProcess("north-replica");
    try {
      List<JsonNode> lines =
          downloadRows(
              administrator,
              exactId + "/rules",
              Map.of("values", true, "adjustedLift", true, "metadata", true));
      assertEquals(
          "approximate [\"north\"]",
          lines.getFirst().at("/metadata/status").asString()
              + " "
              + lines.getFirst().at("/metadata/uncountedSites"));
      assertTrue(
          lines.getLast().has("adjustedLiftEstimate") && !lines.getLast().has("value"),
          lines.getLast()::toString);
      Predicate<Sale> south = sale -> sale.site().equals("south");
      assertValues(lines.subList(1, 20), south, item -> item, "partial");
      assertAdjustedLifts(
          downloadRows(
              administrator, exactId + "/rules", Map.of("adjustedLift", true, "maxLength", 2)),
          south,
          "adjustedLiftEstimate");
      assertValues(
          readRows("query|--min-count=20|--values|--stop-when-converged"),
          south,
          item -> item,
          "partial");
      assertValues(
          readRows("query|--min-count=20|--values|--stop-when-converged|--allow-lag=unreachable"),
          south,
          item -> item,
          "partial");
      QueryAnswer partial =
          runQuery(Map.of("values", true, "allowLag", "unreachable", "stopWhenConverged", true));
      assertFalse(partial.itemsets().isEmpty());
      assertRefused(
          ErrorCode.SITE_UNREACHABLE,
          () -> downloadRows(administrator, exactId, Map.of("values", true, "exactOnly", true)));
      assertRefused(
          ErrorCode.SITE_UNREACHABLE,
          () -> administrator.saveResult("partial", exactId, false, Map.of("values", true)));
    } finally {
      cluster.startProcesses("north-primary", "north-replica");
    }
    assertValues(readRows("query|--min-count=20|--values|--allow-lag=none"));
  }
}
