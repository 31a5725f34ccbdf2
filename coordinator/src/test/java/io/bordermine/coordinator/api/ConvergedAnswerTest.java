package io.bordermine.coordinator.api;

import static io.bordermine.coordinator.api.ApiFixture.assertJson;
import static io.bordermine.coordinator.api.ApiFixture.createAnswer;
import static io.bordermine.coordinator.api.ApiFixture.parseLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.AwaitedSites;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Timeout(120)
class ConvergedAnswerTest {
  /** The itemsets {a}, {b} and {a, b}. */
  private static final Plan PLAN =
      Plan.EMPTY.extend(
          new PlanDelta(0, List.of("a", "b"), new long[] {Plan.createKey(2, 0)}, new int[0]));

  private static final Answer EXACT =
      createAnswer(
          ItemsetListing.ofExact(new CountSnapshot(PLAN, new long[] {100, 50, 25, 20}), 10),
          100,
          false);
  private static final Answer CONVERGED =
      createAnswer(
          new ItemsetListing(
              new CountSnapshot(
                  PLAN,
                  new long[] {100, 50, 25, 20},
                  new long[] {100, 50, 25, 10},
                  new long[] {100, 50, 25, 25}),
              10,
              new int[0],
              false),
          100,
          true);

  @AutoClose private final ApiFixture api;

  ConvergedAnswerTest(@TempDir Path directory) throws IOException {
    api = new ApiFixture(directory, QueryApi.Limits.createDefault());
    api.onSubmit = listener -> listener.onAnswer(CONVERGED);
  }

  @Test
  void streamEndsAtTheConvergedAnswerOnlyOnRequest() throws Exception {
    Iterator<JsonNode> waiting = api.openStream("/v1/queries", "{'minCount': 10}");
    assertTrue(waiting.next().get("converged").asBoolean());
    api.listeners.getFirst().onAnswer(EXACT);
    assertEquals("exact", waiting.next().get("status").asString());

    for (String selection : List.of("'minCount': 10", "'topK': 2")) {
      List<JsonNode> lines =
          parseLines(
              api.sendRequest(
                  "POST", "/v1/queries", "{'stopWhenConverged': true, " + selection + "}"));
      assertEquals(1, lines.size());
      assertTrue(lines.getFirst().get("converged").asBoolean());
    }
  }

  @Test
  void topKLowersItsThresholdBeforeItReportsAConvergedAnswer() throws Exception {
    var counts = new CountSnapshot(PLAN, new long[] {100, 50, 8, 4});
    api.onSubmit =
        listener -> {
          long minCount = api.queries.getLast().threshold().getMinCount(100);
          listener.onAnswer(
              createAnswer(new ItemsetListing(counts, minCount, new int[0], false), 100, true));
        };
    JsonNode line = api.openStream("/v1/queries", "{'topK': 3}").next();
    assertTrue(line.get("converged").asBoolean());
    assertEquals(3, line.get("itemsetCount").asInt());
  }

  /** With {@code isOutdated}, the counts that exceed the limit are those of a slow site. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void topKWaitsForASlowSiteOnlyBeforeItWouldFail(boolean isOutdated) throws Exception {
    var counts = new CountSnapshot(PLAN, new long[] {100, 50, 8, 4});
    api.onSubmit =
        listener -> {
          QueryEngine.Query query = api.queries.getLast();
          long minCount = query.threshold().getMinCount(100);
          if (minCount <= 20 && query.refusesEarly()) {
            List<String> sites = isOutdated ? List.of("site-000") : List.of();
            listener.onError(new BordermineException(ErrorCode.RESULT_TOO_LARGE, "large", sites));
          } else {
            listener.onAnswer(createAnswer(ItemsetListing.ofExact(counts, minCount), 100, false));
          }
        };
    assertEquals(200, api.sendRequest("POST", "/v1/queries", "{'topK': 1}").statusCode());
    assertTrue(api.queries.stream().allMatch(QueryEngine.Query::refusesEarly));

    String body = api.sendRequest("POST", "/v1/queries", "{'topK': 3}").body();
    assertTrue(body.contains(isOutdated ? "\"itemsetCount\":3" : "RESULT_TOO_LARGE"), body);
  }

  @Test
  void watchAcceptsSetsFromDriftSummariesUnlessItNeedsEveryCount() throws Exception {
    api.onSubmit = listener -> listener.onAnswer(EXACT);
    api.openStream("/v1/watch", "{'minCount': 10}").next();
    api.openStream("/v1/watch", "{'minCount': 10, 'kind': 'closed'}").next();
    assertEquals(
        List.of(true, false),
        api.listeners.stream().map(listener -> listener.acceptsProvenSets()).toList());
  }

  @Test
  void watchFiltersByTheCurrentCatalog() throws Exception {
    String catalog =
        "{'items': [{'code': 'a', 'category': '%s'}, {'code': 'b', 'category': '%s'}]}";
    api.onSubmit = listener -> listener.onAnswer(EXACT);
    api.sendRequest("PUT", "/v1/catalog", catalog.formatted("Fruit", "Other"));
    Iterator<JsonNode> lines =
        api.openStream("/v1/watch", "{'minCount': 10, 'includeCategory': 'Fruit'}");
    assertJson(
        "[{'items': ['a'], 'count': 50}, {'items': ['a', 'b'], 'count': 20}]",
        lines.next().get("added"));

    api.sendRequest("PUT", "/v1/catalog", catalog.formatted("Fruit", "Fruit"));
    assertJson("[{'items': ['b'], 'count': 25}]", lines.next().get("added"));

    api.sendRequest("PUT", "/v1/catalog", catalog.formatted("Other", "Other"));
    assertEquals("INVALID_ARGUMENT", lines.next().at("/error/code").asString());
  }

  @Test
  void silentQueryGetsHeartbeatsOnlyOnRequest() throws Exception {
    long startNanos = System.nanoTime();
    Iterator<JsonNode> silent = api.openStream("/v1/queries", "{'minCount': 10}");
    Iterator<JsonNode> lines =
        api.openStream("/v1/queries", "{'minCount': 10, 'heartbeats': true}");
    assertEquals(silent.next().get("itemsets"), lines.next().get("itemsets"));
    assertEquals("heartbeat", lines.next().get("status").asString());
    assertEquals("heartbeat", lines.next().get("status").asString());
    assertTrue(System.nanoTime() - startNanos >= 1e9, "heartbeats are less than 500 ms apart");
    api.listeners.getFirst().onAnswer(EXACT);
    assertEquals("exact", silent.next().get("status").asString());
  }

  @Test
  void linesHaveTheProgressAndTheLastOneTheWaitInEachStage() throws Exception {
    api.onSubmit =
        listener -> {
          listener.onProgress(new Progress(Progress.Stage.COUNTING, 412, 600));
          listener.onAnswer(CONVERGED);
        };
    String progress = "{'stage': 'counting', 'completedSiteCount': 412, 'siteCount': 600}";
    for (boolean fails : List.of(false, true)) {
      Iterator<JsonNode> lines =
          api.openStream("/v1/queries", "{'minCount': 10, 'heartbeats': true}");
      assertJson(progress, lines.next().get("progress"));
      assertJson("{'status': 'heartbeat', 'progress': " + progress + "}", lines.next());
      if (fails) {
        api.listeners.getLast().onError(new BordermineException(ErrorCode.TIMEOUT, "late"));
      } else {
        api.listeners.getLast().onAnswer(EXACT);
      }
      JsonNode last =
          Stream.generate(lines::next)
              .filter(line -> line.has("stageMillis"))
              .findFirst()
              .orElseThrow();
      assertTrue(last.at("/stageMillis/counting").asLong() >= 500, last::toString);
      assertEquals(fails ? "counting" : "", last.at("/error/stage").asString(""));
      assertFalse(lines.hasNext());
    }
    ApiFixture.waitUntil(() ->
        api.metrics.get("bordermine.query.stage").tag("stage", "counting").timer().count() == 2);
  }

  @Test
  void heartbeatsContinueWhileTheRequestThreadIsBusy() throws Exception {
    var heartbeatReceived = new CompletableFuture<Boolean>();
    api.onSubmit =
        listener -> {
          heartbeatReceived.join();
          listener.onAnswer(EXACT);
        };
    Iterator<JsonNode> lines =
        api.openStream("/v1/queries", "{'minCount': 10, 'heartbeats': true}");
    assertEquals("heartbeat", lines.next().get("status").asString());
    heartbeatReceived.complete(true);
    List<String> statuses = new ArrayList<>();
    lines.forEachRemaining(line -> statuses.add(line.get("status").asString()));
    assertEquals("exact", statuses.getLast());
  }

  @Test
  void rulesAreIntervalsInEveryFormat() throws Exception {
    String rules =
        "/v1/results/%s/rules?minConfidence=0.9"
            .formatted(
                api.openStream("/v1/queries", "{'minCount': 10}")
                    .next()
                    .get("resultId")
                    .asString());
    ObjectNode rule = JsonMapper.shared().readValue(api.sendGet(rules).body(), ObjectNode.class);
    assertEquals(5.212394321635692e-10, rule.remove("pValueLowerBound").asDouble(), 1e-20);
    assertEquals(0.9174230462304422, rule.remove("pValueUpperBound").asDouble(), 1e-12);
    assertJson(
        """
        {'antecedent': ['b'], 'consequent': ['a'], 'countLowerBound': 10, 'countUpperBound': 25,
         'antecedentCountLowerBound': 25, 'antecedentCountUpperBound': 25,
         'consequentCountLowerBound': 50, 'consequentCountUpperBound': 50,
         'supportLowerBound': 0.1, 'supportUpperBound': 0.25,
         'confidenceLowerBound': 0.4, 'confidenceUpperBound': 1.0,
         'liftLowerBound': 0.8, 'liftUpperBound': 2.0,
         'leverageLowerBound': -0.025, 'leverageUpperBound': 0.125,
         'convictionLowerBound': 0.8333333333333334, 'convictionUpperBound': 'Infinity'}
        """,
        rule);
    for (String format : List.of("csv", "table", "parquet")) {
      assertTrue(api.sendGet(rules + "&format=" + format).body().contains("liftUpperBound"));
    }
  }

  @Test
  void defaultWatchNamesTheSitesThatItWaitsFor() throws Exception {
    Iterator<JsonNode> lines = api.openStream("/v1/watch", "{'minCount': 10}");
    assertJson("{'status': 'heartbeat', 'unreachableSites': ['site-000']}", lines.next());
    api.listeners.getFirst().onAnswer(EXACT);
    assertJson("{'status': 'heartbeat'}", lines.next());
    assertEquals("snapshot", lines.next().get("status").asString());
  }

  @Test
  void watchThatAllowsLagReportsBoundsAndTheReturnOfTheSite() throws Exception {
    Iterator<JsonNode> lines =
        api.openStream("/v1/watch", "{'minCount': 10, 'minLength': 2, 'allowLag': 'unreachable'}");
    List<String> fields =
        List.of("status", "converged", "unlistedUpperBound", "unreachableSites", "added");
    assertJson(
        """
        {'status': 'snapshot', 'converged': true, 'unlistedUpperBound': 9, 'unreachableSites': ['site-000'],
         'added': [{'items': ['a', 'b'], 'lowerBound': 10, 'upperBound': 25, 'estimate': 20}]}
        """,
        ((ObjectNode) lines.next()).retain(fields));
    api.listeners.getFirst().onAnswer(EXACT);
    assertJson(
        "{'status': 'change', 'unreachableSites': [], 'added': []}",
        ((ObjectNode) lines.next()).retain(fields));
  }

  @Test
  void watchNamesTheSitesThatItAwaitsWithoutAnAnswer() throws Exception {
    api.onSubmit =
        listener -> listener.onAwaitedSites(AwaitedSites.ofUnreachable(List.of("site-000")));
    Iterator<JsonNode> lines = api.openStream("/v1/watch", "{'minCount': 10}");
    assertJson("{'status': 'heartbeat', 'unreachableSites': ['site-000']}", lines.next());
    api.listeners.getFirst().onAnswer(EXACT);
    assertJson("{'status': 'heartbeat'}", lines.next());
    assertEquals("snapshot", lines.next().get("status").asString());
  }

  @Test
  void watchNamesALateSiteAsLagging() throws Exception {
    api.onSubmit =
        listener -> listener.onAwaitedSites(new AwaitedSites(List.of(), List.of("site-000")));
    Iterator<JsonNode> lines = api.openStream("/v1/watch", "{'minCount': 10}");
    assertJson("{'status': 'heartbeat', 'laggingSites': ['site-000']}", lines.next());
  }

  @Test
  void unlistedBoundOfTopKDoesNotRiseWhenAWideIntervalIsDisplaced() throws Exception {
    LongFunction<Answer> createWithEstimate =
        estimate ->
            createAnswer(
                new ItemsetListing(
                    new CountSnapshot(
                        PLAN,
                        new long[] {100, 50, estimate, 1},
                        new long[] {100, 30, estimate, 1},
                        new long[] {100, 89, 72, 1}),
                    10,
                    new int[0],
                    false),
                100,
                false);
    api.onSubmit = listener -> listener.onAnswer(createWithEstimate.apply(40));
    Iterator<JsonNode> lines = api.openStream("/v1/queries", "{'minCount': 10, 'topK': 1}");
    long firstBound = lines.next().get("unlistedUpperBound").asLong();
    api.listeners.getFirst().onAnswer(createWithEstimate.apply(60));
    assertEquals(89, lines.next().get("unlistedUpperBound").asLong());
    assertEquals(89, firstBound);
  }

  @Test
  void watchReportsThatItsSetHasBecomeIncomplete() throws Exception {
    Iterator<JsonNode> lines =
        api.openStream("/v1/watch", "{'minCount': 10, 'allowLag': 'unreachable'}");
    assertEquals(9, lines.next().get("unlistedUpperBound").asInt());
    api.listeners
        .getFirst()
        .onAnswer(
            new Answer(
                CONVERGED.cut(),
                0,
                CONVERGED.membership(),
                10,
                15,
                CONVERGED.laggingSites(),
                CONVERGED.unreachableSites(),
                CONVERGED.listing(),
                100,
                true,
                QueryEngine.Restriction.NONE));
    assertEquals(15, lines.next().path("unlistedUpperBound").asInt(0));
  }

  @Test
  void watchWritesAProvenSetOnlyIfItsAddedCountsAreExact() throws Exception {
    LongFunction<Answer> createProvenSet =
        width -> {
          long[] counts = {100, 50, 25, 11};
          return createAnswer(
              new ItemsetListing(
                  new CountSnapshot(PLAN, counts, counts, new long[] {100, 59, 29, 11 + width}),
                  10,
                  new int[0],
                  false),
              100,
              false);
        };
    Answer withoutPair =
        createAnswer(
            ItemsetListing.ofExact(new CountSnapshot(PLAN, new long[] {100, 50, 25, 9}), 10),
            100,
            false);
    api.onSubmit = listener -> listener.onAnswer(withoutPair);
    Iterator<JsonNode> lines = api.openStream("/v1/watch", "{'minCount': 10}");
    assertEquals(2, lines.next().get("added").size());
    QueryEngine.Listener first = api.listeners.getFirst();
    assertTrue(first.acceptsProvenSets());
    first.onAnswer(createProvenSet.apply(0));
    assertJson(
        "{'added': [{'items': ['a', 'b'], 'count': 11}]}",
        ((ObjectNode) lines.next()).retain("added", "converged", "unlistedUpperBound"));

    first.onAnswer(withoutPair);
    assertEquals(1, lines.next().get("removed").size());
    api.onSubmit = listener -> listener.onAnswer(EXACT);
    first.onAnswer(createProvenSet.apply(1));
    assertJson("[{'items': ['a', 'b'], 'count': 20}]", lines.next().get("added"));

    api.openStream("/v1/watch", "{'minCount': 10, 'kind': 'closed'}").next();
    assertFalse(api.listeners.getLast().acceptsProvenSets());
  }

  @Test
  void comparisonOfConvergedAnswersHasIntervals() throws Exception {
    var counts =
        new CountSnapshot(
            ApiFixture.createPlan(1), new long[] {0, 6}, new long[] {0, 5}, new long[] {0, 10});
    api.onSubmit =
        listener ->
            listener.onAnswer(
                ApiFixture.createAnswer(
                    new ItemsetListing(counts, 5, new int[0], false), 20, true));
    JsonNode reply =
        api.openStream(
                "/v1/comparisons",
                "{'minCount': 5, 'allowLag': 'unreachable', 'scope': {'sites': ['site-000']}}")
            .next();
    assertTrue(api.queries.stream().allMatch(QueryEngine.Query::stopWhenConverged));
    assertEquals("approximate", reply.get("status").asString());
    assertEquals(4, reply.at("/base/unlistedUpperBound").asInt());
    assertEquals(-0.25, reply.at("/itemsets/0/changeLowerBound").asDouble());
    assertEquals(2, reply.at("/itemsets/0/ratioUpperBound").asDouble());
  }

  @Test
  void countThatLacksASiteIsAnInterval() throws Exception {
    var counts =
        Map.of(
            "on",
            new QueryEngine.SiteCounts(new long[] {3}, new long[] {3}, 50),
            "off",
            new QueryEngine.SiteCounts(new long[] {1}, new long[] {8}, 50));
    api.onCount =
        request -> {
          assertEquals(QueryEngine.AllowLag.UNREACHABLE, request.allowLag());
          return new QueryEngine.ItemsetCounts(
              Cut.EMPTY,
              Membership.createInitial(counts.keySet()),
              counts,
              List.of("off"),
              List.of("off"));
        };
    JsonNode reply =
        api.openStream("/v1/counts", "{'itemsets': [['a']], 'allowLag': 'unreachable'}").next();
    assertJson(
        """
        {'unreachableSites': ['off'], 'cutAgeMs': null, 'itemsets': [{'items': ['a'], 'lowerBound': 4,
         'upperBound': 11, 'siteCounts': {'on': 3, 'off': {'lowerBound': 1, 'upperBound': 8}}}]}
        """,
        ((ObjectNode) reply).retain("unreachableSites", "cutAgeMs", "itemsets"));
  }
}
