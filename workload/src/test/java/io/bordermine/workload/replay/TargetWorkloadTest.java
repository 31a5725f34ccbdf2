package io.bordermine.workload.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.QueryAnswer;
import io.bordermine.core.ItemsetTable;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.ReceivedAnswer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The schedules, the query mix and the measures of the workloads for R1 to R12. */
@Tag("slow")
class TargetWorkloadTest {
  private static final BigDecimal LOWEST = new BigDecimal("0.00005");
  private static final long SECOND = 1_000_000_000;

  static Scenario createScenario(Scenario.Workload workload) {
    return new Scenario(
        workload,
        1,
        600,
        4_500_000_000L,
        150,
        0,
        576,
        40,
        3,
        0,
        LOWEST,
        "slow",
        300,
        0,
        true,
        Scenario.DEFAULT_FIRST_DATE,
        false);
  }

  /**
   * Creates an answer with minCount 100. A row is an item, its lower bound and its upper bound,
   * which is also the estimate.
   */
  private static ReceivedAnswer createAnswer(long seconds, long[]... rows) {
    IntFunction<long[]> getColumn =
        column -> Stream.of(rows).mapToLong(row -> row[column]).toArray();
    ItemsetTable table =
        new ItemsetTable(
            Stream.of(rows).map(row -> Long.toString(row[0])).toArray(String[]::new),
            IntStream.rangeClosed(0, rows.length).toArray(),
            IntStream.range(0, rows.length).toArray(),
            getColumn.apply(2),
            new ItemsetTable.Bounds(getColumn.apply(1), getColumn.apply(2)));
    List<String> absent = List.of("site-001");
    return new ReceivedAnswer(
        seconds * SECOND,
        new QueryAnswer(
            "approximate",
            "id",
            Map.of(),
            0,
            100,
            rows.length,
            90,
            absent,
            absent,
            List.of(),
            true,
            0),
        () -> table);
  }

  private static QuerySample createSample(
      long seconds, @Nullable String error, ReceivedAnswer... answers) {
    return new QuerySample(
        "steady",
        Request.createPlain(LOWEST),
        "slow",
        false,
        false,
        false,
        0,
        seconds * SECOND,
        List.of(answers),
        error);
  }

  private static QuerySample createScopedSample(
      long sentSeconds, long endSeconds, @Nullable String error) {
    Request request = Request.createScoped(createScenario(Scenario.Workload.DAY)).getFirst();
    return new QuerySample(
        "steady",
        request,
        "slow",
        false,
        false,
        false,
        sentSeconds * SECOND,
        endSeconds * SECOND,
        List.of(),
        error);
  }

  @Test
  void scopedQueriesAreFirstOnesUntilOneOfTheirKindIsAnswered() {
    QuerySample plain = createSample(40, "TIMEOUT");
    QuerySample repeated = createScopedSample(21, 50, "TIMEOUT");
    List<QuerySample> samples =
        List.of(
            plain,
            createScopedSample(0, 5, "TIMEOUT"),
            createScopedSample(10, 20, null),
            createScopedSample(15, 22, null),
            repeated);
    assertEquals(List.of(plain, repeated), TargetMeasures.removeFirstScopedQueries(samples));
  }

  @Test
  void stagesAreSummarizedOverTheQueriesThatReportThem() {
    BiFunction<Long, String, QuerySample> createStaged =
        (seconds, stages) ->
            createSample(
                seconds,
                null,
                new ReceivedAnswer(
                    0,
                    QueryAnswer.parseJson(
                        JsonMapper.shared()
                            .readTree("{\"status\": \"exact\", \"stageMillis\": " + stages + "}")),
                    null));
    List<StageWait> waits =
        StageWait.summarizeStages(
            List.of(
                createStaged.apply(1L, "{\"probing\": 900}"),
                createStaged.apply(5L, "{\"probing\": 100, \"counting\": 4800.5}"),
                createSample(30, "TIMEOUT")));
    assertEquals(
        List.of(
            new StageWait("counting", new Distribution(2, 0, 0, 4800.5, 4800.5, 4800.5), 4800.5),
            new StageWait("probing", new Distribution(2, 100, 100, 900, 900, 900), 100)),
        waits);
  }

  @Test
  void onePercentOfTheMembersIsOffAtEveryMoment() {
    Scenario day = createScenario(Scenario.Workload.DAY);
    FaultSites sites = FaultSites.selectSites(600);
    Chain chain = day.createChain();
    LongStream.range(0, 576)
        .map(second -> second * SECOND)
        .forEach(nanos -> {
          List<String> off =
              FaultSchedule.listFaults(day).stream()
                  .filter(fault ->
                      fault.kind() == FaultSchedule.Kind.OUTAGE
                          && fault.startNanos() <= nanos
                          && nanos < fault.endNanos())
                  .flatMap(fault -> fault.sites().stream())
                  .filter(site -> !site.equals(sites.added()))
                  .toList();
          assertEquals(6, off.size());
          assertTrue(off.contains(sites.absent()));
          long baskets =
              off.stream().mapToLong(site -> chain.getSiteSize(Chain.parseSiteId(site))).sum();
          assertTrue(baskets > 40_000_000 && baskets <= 45_000_000, "baskets=" + baskets);
        });
  }

  @Test
  void powerLossLeavesOneCopyOfEachSite() {
    IntFunction<Map<String, String>> createNode =
        host -> Map.of("id", "p" + host, "url", "https://host" + host + ":1");
    List<JsonNode> members =
        IntStream.range(0, 8)
            .mapToObj(host ->
                JsonMapper.shared()
                    .<JsonNode>valueToTree(
                        Map.of(
                            "primary",
                            createNode.apply(host),
                            "replica",
                            createNode.apply((host + 1) % 8))))
            .toList();
    assertEquals(List.of("p0", "p2"), FaultRunner.selectMachines(members));
  }

  @Test
  void analystsReachTheLowestThresholdInStepsOfAtMostHalf() {
    List<Request> scoped = Request.createScoped(createScenario(Scenario.Workload.DAY));
    List<Request> requests =
        Stream.generate(new DayMix(new SplittableRandom(1), LOWEST, scoped)).limit(5_000).toList();
    assertTrue(requests.containsAll(scoped) && requests.contains(Request.createMistyped()));
    double[] supports =
        requests.stream()
            .filter(Request::isPlain)
            .mapToDouble(request -> request.support().doubleValue())
            .toArray();
    assertEquals(0.00002, Arrays.stream(supports).min().orElseThrow());
    for (int index = 1; index < supports.length; index++) {
      assertTrue(supports[index] >= 0.00005 || supports[index] >= 0.49 * supports[index - 1]);
    }
  }

  @Test
  void scopesUseTheFieldNamesOfTheApi() {
    List<JsonNode> bodies =
        Request.createScoped(createScenario(Scenario.Workload.SCOPES)).stream()
            .map(request -> JsonMapper.shared().<JsonNode>valueToTree(request.toFields()))
            .toList();
    assertEquals(75, bodies.get(0).at("/scope/sites").size());
    assertEquals(
        "{\"fromDate\":\"2020-03-25\",\"toDate\":\"2020-03-31\"}",
        bodies.get(1).path("scope").toString());
    assertEquals("{\"level\":\"category\"}", bodies.get(2).path("scope").toString());
    assertEquals(Set.of("include", "topK"), Set.copyOf(bodies.get(3).propertyNames()));
  }

  @Test
  void refusalIsAnInfiniteWait() {
    List<QuerySample> samples =
        new ArrayList<>(Collections.nCopies(99, createSample(2, null, createAnswer(1))));
    samples.add(createSample(1, "OVERLOADED"));
    assertEquals(
        List.of(2.0, Double.POSITIVE_INFINITY),
        new TargetMeasures(createScenario(Scenario.Workload.DAY), samples)
            .measureQueries().stream()
                .filter(measure -> measure.target().equals("R1"))
                .map(Measure::value)
                .toList());
  }

  @Test
  void timelyRefusalWithoutAnswersHasFiniteWait() {
    ReplayReport.Latency latency =
        ReplayReport.summarizeLatencies(
                createScenario(Scenario.Workload.DAY), List.of(createSample(1, null)))
            .values()
            .iterator()
            .next();
    assertEquals(1_000, latency.exactMs().max());
  }

  @Test
  void accuracyNeedsBothPrecisionAndRecall() {
    long[] first = {1, 100, 100};
    long[] second = {2, 0, 100};
    QuerySample sample =
        createSample(
            9,
            null,
            createAnswer(1, first, new long[] {2, 0, 99}),
            createAnswer(2, first, second, new long[] {3, 0, 100}),
            createAnswer(3, first, second, new long[] {3, 0, 99}),
            createAnswer(9, first, second));
    assertEquals(3, ResultQuality.computeAccurateSeconds(sample));
  }

  @Test
  void widthsOfItemsetsWithNewItemsAreReportedApart() {
    ReceivedAnswer answer =
        createAnswer(
            1,
            new long[] {1, 100, 100},
            new long[] {2, 100, 101},
            new long[] {45_001, 100, 103},
            new long[] {45_002, 100, 108});
    assertEquals(
        List.of(90.0, 50.0, 3.0, 2.0),
        ResultQuality.measureWidths(createSample(1, null, answer)).stream()
            .map(Measure::value)
            .toList());
  }
}
