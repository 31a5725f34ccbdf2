package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.Amounts;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.server.ErrorResponses;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Draws writes, queries, counts and watches, and the scopes and catalogs that they refer to. */
final class RandomWorkload {
  private static final List<String> SUPPORTS =
      List.of("1", "0.5", "0.25", "0.2", "0.1", "0.07", "0.05", "0.03");
  private static final int DAY_COUNT = 5;

  private final SimulatedCluster cluster;
  private final RecordingClient client;
  private final RandomGenerator random;
  private boolean scoped;
  private boolean tagged;
  private final List<Map.Entry<Site, String>> liveBatches = new ArrayList<>();
  private final List<AnswerStream> streams = new ArrayList<>();
  private final List<CompletableFuture<?>> lookups = new ArrayList<>();
  private final List<QueryEngine.Scope> usedScopes =
      new ArrayList<>(List.of(QueryEngine.Scope.ALL));
  private ItemMapping catalog;
  private int firstItem;

  RandomWorkload(SimulatedCluster cluster, RecordingClient client, boolean scoped) {
    this.cluster = cluster;
    this.client = client;
    this.scoped = scoped;
    random = cluster.simulation.getRandom();
    catalog = drawCatalog(random);
  }

  /**
   * Gives most of the following baskets tags and amounts, and most scopes weekdays, tags or an item
   * group.
   */
  void enableTags() {
    scoped = true;
    tagged = true;
  }

  /** Inserts up to 800 baskets at each of the healthy {@code sites}. */
  void loadWindows(List<Site> sites) {
    for (Site site : sites) {
      for (int batch = 0; batch < 4; batch++) {
        String batchId =
            createBatch(
                site, Stream.generate(this::drawBasket).limit(random.nextInt(200)).toList());
        cluster.simulation.waitFor(sendInsert(site, batchId), SimulatedCluster.TIMEOUT);
      }
    }
  }

  /** Inserts ten baskets for each of {@code dayCount} dates before those of all other batches. */
  void loadOldDates(Site site, int dayCount) {
    for (int day = DAY_COUNT; day < DAY_COUNT + dayCount; day++) {
      String batchId =
          client.createBatch(site, Stream.generate(this::drawBasket).limit(10).toList());
      client.history.datesByBatchId.put(batchId, SimulatedHistory.START_DATE.minusDays(day));
      cluster.simulation.waitFor(sendInsert(site, batchId), SimulatedCluster.TIMEOUT);
    }
  }

  void insertBatch() {
    Site site = chooseElement(cluster.sites);
    firstItem += random.nextInt(8) == 0 ? 1 : 0;
    int size = random.nextInt(random.nextBoolean() ? 4 : random.nextInt(8) == 0 ? 600 : 60);
    String batchId =
        createBatch(
            site,
            random.nextInt(8) == 0
                ? Collections.nCopies(size, drawBasket())
                : Stream.generate(this::drawBasket).limit(size).toList());
    for (int attempt = random.nextInt(5) == 0 ? 2 : 1; attempt > 0; attempt--) {
      var _ = sendInsert(site, batchId);
    }
  }

  private String createBatch(Site site, List<List<String>> baskets) {
    String batchId = client.createBatch(site, baskets);
    if (scoped && random.nextInt(DAY_COUNT) > 0) {
      client.history.datesByBatchId.put(batchId, drawDate());
    }
    if (tagged && random.nextInt(6) > 0) {
      client.setTags(site, batchId, baskets.stream().map(this::drawTags).toList());
    }
    if (tagged && random.nextInt(4) > 0) {
      client.history.batches.setAmounts(
          site.id(), batchId, baskets.stream().flatMapToLong(this::drawAmounts).toArray());
    }
    return batchId;
  }

  private LongStream drawAmounts(List<String> basket) {
    long unit = chooseElement(List.of(1L, 10_000L, 10_000L, 1_000_000_000L));
    boolean hasAmounts = random.nextInt(10) > 0;
    return random
        .longs(basket.size(), -100, 1_000)
        .map(amount -> hasAmounts ? amount * unit : Amounts.NONE);
  }

  /** The segment depends on the length, so that its scopes have different frequent itemsets. */
  private Map<String, String> drawTags(List<String> basket) {
    Map<String, String> tags =
        new TreeMap<>(
            Map.of(
                "hour", "" + random.nextInt(3), "segment", "" + random.nextInt(basket.size()) % 3));
    tags.keySet().removeIf(_ -> random.nextInt(8) == 0);
    return tags;
  }

  private PlanScope drawConditions(PlanScope scope) {
    Map<String, List<String>> tags = new TreeMap<>();
    for (String name : List.of("hour", "segment")) {
      if (random.nextBoolean()) {
        tags.put(name, random.ints(2, 0, 3).mapToObj(Integer::toString).toList());
      }
    }
    Set<DayOfWeek> weekdays =
        random.nextBoolean()
            ? scope.predicate().weekdays()
            : Stream.generate(this::drawDate)
                .limit(3)
                .map(LocalDate::getDayOfWeek)
                .collect(Collectors.toSet());
    return new PlanScope(
        scope.predicate().withWeekdays(weekdays).withTags(tags),
        random.nextInt(4) == 0
            ? new ItemMapping(
                Map.of(
                    "item-" + random.nextInt(3),
                    "item-199",
                    "item-" + random.nextInt(3, 6),
                    "item-199",
                    "item-" + random.nextInt(6, 12),
                    ItemMapping.DROPPED),
                true)
            : scope.mapping());
  }

  private CompletableFuture<Void> sendInsert(Site site, String batchId) {
    return client
        .sendWrite(site, batchId, true)
        .thenRun(() -> liveBatches.add(Map.entry(site, batchId)));
  }

  void expireBatch() {
    if (!liveBatches.isEmpty()) {
      Map.Entry<Site, String> batch = liveBatches.remove(random.nextInt(liveBatches.size()));
      var _ = client.sendWrite(batch.getKey(), batch.getValue(), false);
    }
  }

  /** This is the expiry that a site forecasts. */
  void expireOldestDate(Site site) {
    liveBatches.stream()
        .filter(batch -> batch.getKey().equals(site))
        .map(batch -> getDate(batch.getValue()))
        .min(Comparator.naturalOrder())
        .ifPresent(oldest -> expireBatches(site, batchId -> getDate(batchId).equals(oldest)));
  }

  private LocalDate getDate(String batchId) {
    return client.history.datesByBatchId.getOrDefault(batchId, SimulatedHistory.START_DATE);
  }

  void expireBatches(Site site, Predicate<String> filter) {
    for (Map.Entry<Site, String> batch : List.copyOf(liveBatches)) {
      if (batch.getKey().equals(site) && filter.test(batch.getValue())) {
        liveBatches.remove(batch);
        var _ = client.sendWrite(site, batch.getValue(), false);
      }
    }
  }

  /** Sends a query or a watch, which may be cancelled, and sometimes counts or rules. */
  void sendQuery() {
    QueryEngine engine =
        (random.nextInt(4) == 0 ? chooseElement(cluster.coordinators) : cluster.getLeader())
            .getEngine();
    Duration timeout = Duration.ofMillis(random.nextInt(30_000));
    AnswerStream stream =
        random.nextInt(12) == 0
            ? startWatch(engine, drawThreshold())
            : startQuery(engine, timeout, random.nextInt(4) == 0);
    if (random.nextInt(15) == 0) {
      cluster.simulation.schedule(
          Duration.ofMillis(random.nextInt(200)), stream.subscription::cancel);
    }
    if (random.nextInt(5) == 0) {
      lookups.add(client.sendLookup(engine, drawLookup(drawAllowLag(), timeout)));
    }
    if (random.nextInt(5) == 0) {
      requestRules(chooseElement(streams));
    }
  }

  /** Requests the rules of the last answer of every stream so far. */
  void requestAllRules() {
    streams.forEach(this::requestRules);
  }

  /**
   * The rules of a restricted result need counts at the cut of that result, as do its extra
   * measures.
   */
  private void requestRules(AnswerStream stream) {
    if (!stream.answers.isEmpty()) {
      lookups.add(stream.countAtLastCut(drawItemsets(stream.request.scope())));
    }
    if (tagged && !stream.answers.isEmpty()) {
      QueryEngine.Scope scope = stream.request.scope();
      lookups.add(stream.measureAtLastCut(drawItemsets(scope), QueryEngine.Measure.AMOUNTS));
      lookups.add(
          stream.measureAtLastCut(
              drawItems(scope, 3).stream().map(List::of).toList(), QueryEngine.Measure.SIZES));
    }
  }

  private List<List<String>> drawItemsets(QueryEngine.Scope scope) {
    return Stream.generate(() -> drawItems(scope, 4)).limit(8).toList();
  }

  AnswerStream startQuery(QueryEngine engine, Duration timeout, boolean stopWhenConverged) {
    QueryEngine.Scope scope = drawScope();
    streams.add(
        client.sendQuery(
            engine,
            new QueryEngine.Query(
                drawThreshold(),
                drawAllowLag(),
                timeout,
                random.nextInt(10) == 0,
                stopWhenConverged,
                scope,
                drawRestriction(scope),
                streams.size() % 2 == 0,
                false)));
    return streams.getLast();
  }

  AnswerStream startWatch(QueryEngine engine, Threshold threshold) {
    streams.add(client.startWatch(engine, threshold, drawAllowLag(), drawScope()));
    streams.getLast().acceptsProvenSets = random.nextBoolean();
    return streams.getLast();
  }

  QueryEngine.CountRequest drawLookup(AllowLag allowLag, Duration timeout) {
    QueryEngine.Scope scope = drawScope();
    Grouping grouping =
        tagged
            ? Grouping.parse("groupBy", chooseElement(List.of("day", "weekday", "tag:segment")))
            : null;
    return new QueryEngine.CountRequest(
        drawItemsets(scope),
        allowLag,
        timeout,
        scope,
        null,
        false,
        grouping,
        QueryEngine.Measure.COUNTS);
  }

  void checkNoInternalErrors() {
    Stream.concat(
            streams.stream().flatMap(stream -> Stream.ofNullable(stream.error)),
            lookups.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(lookup -> ErrorResponses.toPublicError(lookup.exceptionNow())))
        .forEach(error -> {
          assertNotEquals(ErrorCode.INTERNAL, error.getCode(), error::toString);
          assertFalse(
              error.getCode() == ErrorCode.SITE_UNREACHABLE && error.getSites().isEmpty(),
              error::toString);
          cluster.meters.counter("request.errors", "code", error.getCode().name()).increment();
        });
  }

  Threshold drawThreshold() {
    return random.nextInt(4) == 0
        ? new Threshold.MinCount(random.nextInt(1, 60))
        : Threshold.parseSupport(chooseElement(SUPPORTS));
  }

  private AllowLag drawAllowLag() {
    return chooseElement(List.of(AllowLag.values()));
  }

  /** Most scopes are repeated, so that their tiers are maintained and not only built. */
  private QueryEngine.Scope drawScope() {
    if (!scoped || random.nextInt(usedScopes.size() * usedScopes.size()) > 1) {
      return chooseElement(usedScopes);
    }
    if (random.nextBoolean()) {
      catalog = drawCatalog(random);
    }
    Set<String> sites =
        random.nextBoolean()
            ? Set.of()
            : cluster.sites.stream()
                .map(Site::id)
                .filter(_ -> random.nextBoolean())
                .collect(Collectors.toSet());
    List<LocalDate> dates = Stream.generate(this::drawDate).limit(2).sorted().toList();
    var baskets =
        new PlanScope(
            random.nextInt(3) == 0 ? dates.getFirst() : LocalDate.MIN,
            random.nextInt(3) == 0 ? dates.getLast() : LocalDate.MAX,
            random.nextInt(3) == 0 ? catalog : null,
            List.of());
    usedScopes.add(
        new QueryEngine.Scope(
            sites,
            tagged ? drawConditions(baskets) : baskets,
            !sites.isEmpty() && random.nextBoolean()));
    return usedScopes.getLast();
  }

  private QueryEngine.Restriction drawRestriction(QueryEngine.Scope scope) {
    return scoped && random.nextInt(3) == 0
        ? new QueryEngine.Restriction(
            random.nextBoolean() ? drawItems(scope, 2) : List.of(),
            random.nextBoolean() ? random.nextInt(1, 4) : Integer.MAX_VALUE)
        : QueryEngine.Restriction.NONE;
  }

  /** Some items have no category, and a category may have the name of an item. */
  private static ItemMapping drawCatalog(RandomGenerator random) {
    return new ItemMapping(
        IntStream.range(0, 30)
            .filter(_ -> random.nextInt(5) > 0)
            .boxed()
            .collect(Collectors.toMap(item -> "item-" + item, _ -> "item-" + random.nextInt(7))));
  }

  private List<String> drawItems(QueryEngine.Scope scope, int maxLength) {
    return (scope.baskets().mapping() == null
            ? drawBasket().stream()
            : random.ints(maxLength, 0, 8).distinct().mapToObj(value -> "item-" + value))
        .limit(random.nextInt(1, maxLength + 1))
        .toList();
  }

  private List<String> drawBasket() {
    return Stream.generate(() -> "item-" + (firstItem + random.nextInt(1 + random.nextInt(12))))
        .limit(random.nextInt(1, 8))
        .distinct()
        .toList();
  }

  private LocalDate drawDate() {
    return SimulatedHistory.START_DATE.minusDays(random.nextInt(DAY_COUNT));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
