package io.bordermine.systemtests.faults;

import static io.bordermine.systemtests.faults.HttpApi.JSON;
import static io.bordermine.systemtests.faults.RandomData.chooseElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.QueryAnswer;
import io.bordermine.client.ResultParser;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.systemtests.faults.HttpApi.Reply;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends queries, counts and watches to any coordinator, and records every answer. */
final class RecordingAnalyst {
  private static final List<String> SUPPORTS = List.of("20%", "5%", "0.02", "1%", "0.5%", "0.3%");
  private static final Set<String> EXPECTED_CODES =
      Set.of("UNAVAILABLE", "SITE_UNREACHABLE", "TIMEOUT", "OVERLOADED");

  private final HttpApi api;
  private final History history;
  private final Random random;

  RecordingAnalyst(HttpApi api, History history, long seed) {
    this.api = api;
    this.history = history;
    this.random = new Random(seed);
  }

  /** Returns whether the query ended with an exact answer that holds no site back. */
  boolean sendQuery() throws IOException, InterruptedException {
    String coordinator = chooseCoordinator();
    String allowLag = chooseElement(random, List.of("none", "slow", "unreachable"));
    String support = chooseElement(random, SUPPORTS);
    long minCount = random.nextInt(20, 500);
    boolean absolute = random.nextInt(4) == 0;
    Threshold threshold =
        absolute ? new Threshold.MinCount(minCount) : Threshold.parseSupport(support);
    Map<String, Object> body =
        Map.ofEntries(
            absolute ? Map.entry("minCount", minCount) : Map.entry("minSupport", support),
            Map.entry("allowLag", allowLag),
            Map.entry("limit", chooseElement(random, List.of(0, 10, 100_000))),
            Map.entry("timeoutMs", chooseElement(random, List.of(200, 700, 3000))));
    List<ReceivedAnswer> answers = new ArrayList<>();
    long sentNanos = System.nanoTime();
    try {
      Reply reply =
          api.sendPost(
              coordinator,
              "/v1/queries",
              body,
              text -> {
                long receivedNanos = System.nanoTime();
                assertTrue(answers.isEmpty() || !answers.getLast().line().isExact(), text);
                JsonNode line = JSON.readTree(text);
                if (!line.has("error")) {
                  answers.add(
                      new ReceivedAnswer(
                          receivedNanos, JSON.treeToValue(line, QueryAnswer.class), null));
                }
              });
      boolean succeeded = checkOutcome(reply);
      assertTrue(!succeeded || answers.getLast().line().isExact(), "the stream has no last line");
      for (int index = 0; index < answers.size(); index++) {
        answers.set(index, downloadResult(answers.get(index)));
      }
      return succeeded && answers.getLast().line().laggingSites().isEmpty();
    } finally {
      history.addQuery(new Query(threshold, allowLag, sentNanos, answers));
    }
  }

  /** Records each count as an interval of width 0. Returns whether the request succeeded. */
  boolean countItemsets() throws IOException, InterruptedException {
    List<Set<String>> itemsets =
        RandomData.createBaskets(random, 10, random.nextInt(20)).stream()
            .map(Set::copyOf)
            .distinct()
            .toList();
    long sentNanos = System.nanoTime();
    Reply reply =
        api.sendPost(
            chooseCoordinator(),
            "/v1/counts",
            Map.of("itemsets", itemsets, "timeoutMs", 3000),
            _ -> {});
    if (!checkOutcome(reply)) {
      return false;
    }
    ObjectNode line = (ObjectNode) reply.parseLastLine();
    assertEquals(itemsets.size(), line.get("itemsets").size());
    line.put("minCount", 1).set("unlistedUpperBound", line.get("basketCount"));
    recordBounds(
        new Threshold.MinCount(1),
        sentNanos,
        line,
        line.get("itemsets")
            .valueStream()
            .map(row -> createRow(row.get("items"), row.get("count"), row.get("count"))));
    return true;
  }

  /**
   * Follows a watch until it fails. Each state is recorded as bounds, which are sound only if its
   * set is exactly the frequent one.
   */
  boolean followWatch() throws IOException, InterruptedException {
    Set<JsonNode> frequent = new HashSet<>();
    long sentNanos = System.nanoTime();
    return checkOutcome(
        api.sendPost(
            chooseCoordinator(),
            "/v1/watch",
            Map.of("minSupport", "3%"),
            text -> {
              ObjectNode line = (ObjectNode) JSON.readTree(text);
              if (!line.has("cut")) {
                return;
              }
              line.get("added").forEach(row -> assertTrue(frequent.add(row.get("items")), text));
              line.get("removed")
                  .forEach(row -> assertTrue(frequent.remove(row.get("items")), text));
              JsonNode minCount = line.get("minCount");
              recordBounds(
                  Threshold.parseSupport("3%"),
                  sentNanos,
                  line.put("unlistedUpperBound", minCount.asLong() - 1),
                  frequent.stream()
                      .map(items -> createRow(items, minCount, line.get("basketCount"))));
            }));
  }

  private static JsonNode createRow(JsonNode items, JsonNode lowerBound, JsonNode upperBound) {
    return JSON.valueToTree(
        Map.of(
            "items", items,
            "lowerBound", lowerBound,
            "estimate", lowerBound,
            "upperBound", upperBound));
  }

  private void recordBounds(
      Threshold threshold, long sentNanos, ObjectNode line, Stream<JsonNode> rows) {
    List<JsonNode> sortedRows =
        rows.sorted(Comparator.comparingLong(row -> -row.get("estimate").asLong())).toList();
    line.put("resultId", line.has("added") ? "of /v1/watch" : "of /v1/counts")
        .put("status", "approximate")
        .put("itemsetCount", sortedRows.size())
        .putArray("itemsets")
        .addAll(sortedRows);
    var answer =
        new ReceivedAnswer(System.nanoTime(), JSON.treeToValue(line, QueryAnswer.class), null);
    history.addQuery(new Query(threshold, "slow", sentNanos, List.of(answer)));
  }

  /** Returns whether the request succeeded, and fails on an error that no fault explains. */
  private static boolean checkOutcome(Reply reply) {
    String code = reply.getErrorCode();
    assertTrue(
        code.isEmpty() ? reply.status() == 200 : EXPECTED_CODES.contains(code),
        () -> reply.status() + " " + reply.lines().getLast());
    assertFalse(
        code.equals("SITE_UNREACHABLE") && reply.parseLastLine().at("/error/sites").isEmpty(),
        "SITE_UNREACHABLE names no site");
    return code.isEmpty();
  }

  private ReceivedAnswer downloadResult(ReceivedAnswer answer)
      throws IOException, InterruptedException {
    if (answer.isComplete()) {
      return answer;
    }
    Reply reply = api.sendGet(chooseCoordinator(), "/v1/results/" + answer.line().resultId());
    if (reply.status() != 200) {
      assertTrue(reply.status() == 410 || reply.status() == 503, reply::toString);
      return answer;
    }
    ItemsetTable table =
        ResultParser.parseResult(
            new ByteArrayInputStream(String.join("\n", reply.lines()).getBytes(UTF_8)));
    return new ReceivedAnswer(answer.receivedNanos(), answer.line(), () -> table);
  }

  private String chooseCoordinator() {
    return chooseElement(random, api.listProcesses("coordinator"));
  }
}
