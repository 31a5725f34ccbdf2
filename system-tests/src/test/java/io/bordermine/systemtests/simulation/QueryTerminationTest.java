package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.history.CheckReport;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On tiny, dense and skewed windows, every query ends within a bounded number of steps, with the
 * oracle's result or with a refusal of a result that is too large.
 */
class QueryTerminationTest {
  private static final int MAX_RESULT_ITEMSETS = 3000;
  private static final int MAX_STEP_COUNT = 40;
  private static final String BUILDS = "bordermine.tier.constructions";
  private static final int MAX_BUILD_COUNT = 20;
  private static final int QUERY_COUNT = 10;
  private static final Duration FAULT_TIMEOUT = Duration.ofSeconds(20);
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryTerminationTest.class);
  private static final Duration MAX_ANSWER_TIME = Duration.ofSeconds(10);
  private static final Pattern SUGGESTION = Pattern.compile("; minCount (\\d+)");

  @Test
  void everyQueryEnds() {
    List<Integer> refusalCounts = SeededRuns.runSeeds(24, seed -> new Scenario(seed).runQueries());
    assertTrue(refusalCounts.size() == 1 || Collections.max(refusalCounts) > 0);
  }

  /** A predicted plan exceeds the limit, or a few long baskets make the size bounds loose. */
  @ParameterizedTest
  @ValueSource(longs = {189, 224, 226, 241})
  void suggestionIsNearTheLowestFittingThreshold(long seed) {
    assertTrue(new Scenario(seed).runQueries() > 0);
  }

  /** The window changes between the queries, and one site at a time is slow, silent or off. */
  @Test
  void everyQueryGetsThePromisedLastLine() {
    SeededRuns.runSeeds(
        24, seed -> new Scenario(seed, SimulatedTuning.createSmallBulkTuning()).runFaults());
  }

  /** A tier outgrows the limit beside a lagging site, or only the second tier is exact. */
  @ParameterizedTest
  @ValueSource(longs = {497, 756, 910, 966})
  void repeatStaysExactBesideALaggingSite(long seed) {
    new Scenario(seed, SimulatedTuning.createSmallBulkTuning()).runFaults();
  }

  @Test
  void uncountedExpiryOfASlowSiteCausesNoRefusal() {
    new Scenario(1110, SimulatedTuning.createSmallBulkTuning()).runFaults();
  }

  private enum Fault {
    SLOW,
    PAUSED,
    STOPPED
  }

  private static final class Scenario {
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final List<DatedBasket> baskets = new ArrayList<>();
    private final ItemMapping catalog;
    private List<Site> reachableSites;

    private record DatedBasket(String site, String batchId, LocalDate date, List<String> items) {}

    Scenario(long seed) {
      this(seed, EngineTuning.DEFAULT);
    }

    Scenario(long seed, EngineTuning tuning) {
      random = new SplittableRandom(seed);
      var settings =
          new EngineSettings(
                  random.nextBoolean(),
                  MAX_RESULT_ITEMSETS,
                  100 * MAX_RESULT_ITEMSETS,
                  random.nextBoolean() ? 20_000 : 1_000_000,
                  EngineSettings.DEFAULT_ALPHA)
              .withTuning(tuning);
      cluster =
          new SimulatedCluster(seed, Shape.createFlat(random.nextInt(1, 6)).withEngine(settings));
      client = new RecordingClient(cluster);
      reachableSites = cluster.sites;
      int categoryCount = random.nextInt(3, 25);
      catalog =
          new ItemMapping(
              IntStream.range(0, 200)
                  .boxed()
                  .collect(
                      Collectors.toMap(item -> "i" + item, item -> "i" + item % categoryCount)));
    }

    /** Returns the number of refusals. */
    int runQueries() {
      cluster.sites.forEach(this::loadWindow);
      FaultInjector faults = new FaultInjector(cluster);
      int outageIndex = cluster.sites.size() > 1 ? random.nextInt(2 * QUERY_COUNT) : -1;
      int refusalCount = 0;
      for (int index = 0; index < QUERY_COUNT; index++) {
        if (index == outageIndex) {
          cluster.sites.getLast().nodes().forEach(node -> faults.stopMachine(node.machine));
          reachableSites = cluster.sites.subList(0, cluster.sites.size() - 1);
          cluster.simulation.runFor(Duration.ofSeconds(15));
        }
        refusalCount += checkQuery(drawQuery()) ? 0 : 1;
      }
      faults.healAll();
      cluster.waitUntilHealthy();
      client.checkHistory();
      return refusalCount;
    }

    private void loadWindow(Site site) {
      for (int day = random.nextInt(3); day >= 0; day--) {
        insertBatch(site, day);
      }
    }

    private void insertBatch(Site site, int ageDays) {
      List<List<String>> batch = drawBatch();
      LocalDate date = SimulatedHistory.START_DATE.minusDays(ageDays);
      String batchId = client.createBatch(site, batch);
      client.history.datesByBatchId.put(batchId, date);
      cluster.simulation.waitFor(client.sendWrite(site, batchId, true), SimulatedCluster.TIMEOUT);
      batch.forEach(items -> baskets.add(new DatedBasket(site.id(), batchId, date, items)));
    }

    private void changeWindow(Site site) {
      List<String> batchIds =
          baskets.stream()
              .filter(basket -> basket.site().equals(site.id()))
              .map(DatedBasket::batchId)
              .distinct()
              .toList();
      if (batchIds.isEmpty() || random.nextBoolean()) {
        insertBatch(site, random.nextInt(3));
      } else {
        String batchId = batchIds.get(random.nextInt(batchIds.size()));
        client.expireBatch(cluster.sites.indexOf(site), batchId);
        baskets.removeIf(basket -> basket.batchId().equals(batchId));
      }
    }

    private Site drawSite() {
      return cluster.sites.get(random.nextInt(cluster.sites.size()));
    }

    CheckReport.Totals runFaults() {
      cluster.sites.forEach(this::loadWindow);
      QueryEngine.Query query = drawQuery();
      for (int round = 0; round < QUERY_COUNT; round++) {
        Stream.generate(this::drawSite).limit(random.nextInt(3)).forEach(this::changeWindow);
        query = drawSuccessor(query, QueryEngine.AllowLag.SLOW);
        boolean isExact = checkLastLine(query, null, null);
        if (cluster.sites.size() > 1 && random.nextInt(3) == 0) {
          checkQueriesWithFault(query, isExact);
        }
      }
      return client.checkHistory();
    }

    /** Half of the queries keep the scope of {@code previous}, and thus meet its outdated tier. */
    private QueryEngine.Query drawSuccessor(
        QueryEngine.Query previous, QueryEngine.AllowLag allowLag) {
      QueryEngine.Query drawn = drawQuery();
      return copyQuery(random.nextBoolean() ? previous : drawn, drawn.threshold(), allowLag);
    }

    private QueryEngine.Query copyQuery(
        QueryEngine.Query query, Threshold threshold, QueryEngine.AllowLag allowLag) {
      return new QueryEngine.Query(
          threshold,
          allowLag,
          FAULT_TIMEOUT,
          random.nextBoolean(),
          false,
          query.scope(),
          query.restriction());
    }

    /** A repeat of {@code query} stays exact, unless its tier must count new itemsets. */
    private void checkQueriesWithFault(QueryEngine.Query query, boolean wasExact) {
      var faults = new FaultInjector(cluster);
      Site site = drawSite();
      Fault fault = faults.chooseElement(List.of(Fault.values()));
      switch (fault) {
        case SLOW -> {
          faults.dropCounts(site);
          changeWindow(site);
        }
        case PAUSED -> site.nodes().forEach(node -> node.machine.pause());
        case STOPPED -> site.nodes().forEach(node -> node.machine.crash());
      }
      ErrorCode faultCode = fault == Fault.SLOW ? ErrorCode.TIMEOUT : ErrorCode.SITE_UNREACHABLE;
      if (wasExact) {
        long stepCount = cluster.sumCounter("bordermine.expansion.steps");
        long buildCount = cluster.sumCounter(BUILDS);
        var allowLag =
            fault == Fault.STOPPED ? QueryEngine.AllowLag.UNREACHABLE : QueryEngine.AllowLag.SLOW;
        boolean isExact =
            checkLastLine(copyQuery(query, query.threshold(), allowLag), site, faultCode);
        boolean hasGrownInPlace =
            cluster.sumCounter("bordermine.expansion.steps") > stepCount
                && cluster.sumCounter(BUILDS) == buildCount;
        assertTrue(isExact || hasGrownInPlace, "no exact answer to the repeat of " + query);
      }
      var allowLag = faults.chooseElement(List.of(QueryEngine.AllowLag.values()));
      checkLastLine(drawSuccessor(query, allowLag), site, faultCode);
      faults.healAll();
      cluster.waitUntilHealthy();
    }

    /**
     * Returns whether the answer is exact. Otherwise the result must be too large, or the error the
     * {@code faultCode}, with {@code faultySite} in scope and named.
     */
    private boolean checkLastLine(
        QueryEngine.Query query, @Nullable Site faultySite, @Nullable ErrorCode faultCode) {
      LOGGER.info("Sending {} with a fault at {}", query, faultySite);
      long buildCount = cluster.sumCounter(BUILDS);
      AnswerStream stream = client.sendQuery(cluster.getLeader().getEngine(), query);
      cluster.simulation.waitUntil(
          () -> stream.hasEnded() || cluster.sumCounter(BUILDS) > buildCount + MAX_BUILD_COUNT,
          query.timeout().plusSeconds(1));
      assertTrue(stream.hasEnded(), "too many builds for " + query);
      if (stream.error == null) {
        return true;
      }
      String description = stream.error + " for " + query;
      LOGGER.info("Received {}", stream.error.getMessage());
      Set<String> sites = query.scope().sites();
      Site awaited =
          faultySite != null && (sites.isEmpty() || sites.contains(faultySite.id()))
              ? faultySite
              : null;
      if (awaited != null && faultCode == stream.error.getCode()) {
        assertTrue(stream.error.getSites().contains(awaited.id()), description);
      } else {
        assertEquals(ErrorCode.RESULT_TOO_LARGE, stream.error.getCode(), description);
        List<Set<String>> inScope = selectBaskets(query);
        assertTrue(
            countItemsets(inScope, query, query.threshold().getMinCount(inScope.size()))
                > MAX_RESULT_ITEMSETS,
            "the result fits: " + description);
      }
      return false;
    }

    private List<List<String>> drawBatch() {
      int maxLength = random.nextInt(2, random.nextBoolean() ? 10 : 19);
      return switch (random.nextInt(4)) {
        case 0 -> Collections.nCopies(random.nextInt(1, 100), drawBasket(maxLength, 200));
        case 1 -> drawBaskets(random.nextInt(1, 20), maxLength, 200);
        case 2 -> drawBaskets(random.nextInt(1, 100), maxLength, 20);
        default -> drawBaskets(random.nextInt(1, 600), 8, 200);
      };
    }

    private List<List<String>> drawBaskets(int count, int maxLength, int itemCount) {
      return Stream.generate(() -> drawBasket(random.nextInt(1, maxLength + 1), itemCount))
          .limit(count)
          .toList();
    }

    private List<String> drawBasket(int length, int itemCount) {
      return Stream.generate(() -> "i" + random.nextInt(1 + random.nextInt(itemCount)))
          .limit(length)
          .distinct()
          .toList();
    }

    private QueryEngine.Query drawQuery() {
      Set<String> sites =
          cluster.sites.stream()
              .map(Site::id)
              .filter(_ -> random.nextInt(5) == 0)
              .collect(Collectors.toSet());
      var scope =
          new PlanScope(
              random.nextInt(4) == 0
                  ? SimulatedHistory.START_DATE.minusDays(random.nextInt(2))
                  : LocalDate.MIN,
              LocalDate.MAX,
              random.nextInt(5) == 0 ? catalog : null,
              List.of());
      return new QueryEngine.Query(
          random.nextBoolean()
              ? new Threshold.MinCount((long) Math.pow(120, random.nextDouble()))
              : Threshold.parseSupport(List.of("0.05%", "1%", "10%").get(random.nextInt(3))),
          QueryEngine.AllowLag.SLOW,
          MAX_ANSWER_TIME,
          random.nextBoolean(),
          true,
          new QueryEngine.Scope(sites, scope),
          new QueryEngine.Restriction(
              random.nextInt(4) == 0 ? drawBasket(random.nextInt(1, 3), 10) : List.of(),
              random.nextInt(3) == 0 ? random.nextInt(1, 5) : Integer.MAX_VALUE));
    }

    /** Returns false if the query was refused. */
    private boolean checkQuery(QueryEngine.Query query) {
      long stepCount = cluster.sumCounter("bordermine.expansion.steps");
      AnswerStream stream = client.sendQuery(cluster.getLeader().getEngine(), query);
      cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
      stepCount = cluster.sumCounter("bordermine.expansion.steps") - stepCount;
      assertTrue(stepCount <= MAX_STEP_COUNT, stepCount + " steps for " + query);
      if (stream.error == null) {
        new FrequentSetChecker(cluster, client).checkConvergence(stream, reachableSites);
        return true;
      }
      String description = stream.error + " for " + query;
      assertEquals(ErrorCode.RESULT_TOO_LARGE, stream.error.getCode(), description);
      List<Set<String>> inScope = selectBaskets(query);
      long minCount = query.threshold().getMinCount(inScope.size());
      // The threshold of a date range is unknown while one of its sites is absent.
      if (reachableSites.size() == cluster.sites.size()) {
        assertTrue(
            countItemsets(inScope, query, minCount) > MAX_RESULT_ITEMSETS,
            "the result fits: " + description);
        Matcher suggestion = SUGGESTION.matcher(requireNonNull(stream.error.getMessage()));
        assertTrue(suggestion.find(), description);
        long suggested = Long.parseLong(suggestion.group(1));
        assertTrue(
            countItemsets(inScope, query, suggested) <= MAX_RESULT_ITEMSETS,
            "the suggestion is too low: " + description);
        assertTrue(
            suggested <= 4 || countItemsets(inScope, query, suggested / 4) > MAX_RESULT_ITEMSETS,
            "the suggestion is too high: " + description);
      }
      return false;
    }

    private List<Set<String>> selectBaskets(QueryEngine.Query query) {
      Set<String> sites = query.scope().sites();
      PlanScope scope = query.scope().baskets();
      return baskets.stream()
          .filter(basket -> sites.isEmpty() || sites.contains(basket.site()))
          .filter(basket -> !basket.date().isBefore(scope.predicate().fromDate()))
          .map(basket ->
              basket.items().stream()
                  .map(item ->
                      scope.mapping() == null
                          ? item
                          : requireNonNull(catalog.getValuesByItem().get(item)))
                  .collect(Collectors.toSet()))
          .toList();
    }

    /** Counts the query's result, but stops above the limit. */
    private static int countItemsets(
        List<Set<String>> baskets, QueryEngine.Query query, long minCount) {
      List<String> include = query.restriction().include();
      List<Set<String>> matching =
          baskets.stream().filter(basket -> basket.containsAll(include)).toList();
      int maxDepth = query.restriction().maxLength() - include.size();
      if (matching.size() < minCount || maxDepth < 0) {
        return 0;
      }
      List<String> items =
          matching.stream()
              .flatMap(Set::stream)
              .distinct()
              .filter(item -> !include.contains(item))
              .toList();
      return countSupersets(matching, items, minCount, maxDepth, include.isEmpty() ? 0 : 1);
    }

    private static int countSupersets(
        List<Set<String>> baskets, List<String> items, long minCount, int maxDepth, int count) {
      List<String> frequent = new ArrayList<>();
      for (int index = 0;
          index < items.size() && maxDepth > 0 && count <= MAX_RESULT_ITEMSETS;
          index++) {
        String item = items.get(index);
        List<Set<String>> matching =
            baskets.stream().filter(basket -> basket.contains(item)).toList();
        if (matching.size() >= minCount) {
          count = countSupersets(matching, frequent, minCount, maxDepth - 1, count + 1);
          frequent.add(item);
        }
      }
      return count;
    }
  }
}
