package io.bordermine.workload.replay;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ItemsetWatch;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Lookup;
import io.bordermine.workload.oracle.Scope;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import tools.jackson.databind.JsonNode;

/** The watches and count requests that run beside the analysts' queries. */
public final class SideRequests implements AutoCloseable {
  private static final long LOOKUP_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int LOOKUP_ITEMSET_COUNT = 10;
  private static final int LOOKUP_RANK_COUNT = 3_000;

  private final Scenario scenario;
  private final BordermineClient client;
  private final History history;
  private final Map<String, Object> lagField;
  private final CountDownLatch stop = new CountDownLatch(1);
  private final Queue<Double> lookupSeconds = new ConcurrentLinkedQueue<>();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private final AtomicInteger watchLineCount = new AtomicInteger();
  private CompletableFuture<?> lookups = CompletableFuture.allOf();

  public SideRequests(Scenario scenario, ClientSettings settings, History history) {
    this.scenario = scenario;
    this.client = new BordermineClient(settings);
    this.history = history;
    lagField = scenario.hasOutage() ? Map.of("allowLag", "unreachable") : Map.of();
  }

  public void startRequests() {
    for (BigDecimal support : List.of(ThresholdMix.STANDARD_SUPPORT, new BigDecimal("0.0002"))) {
      Thread.startVirtualThread(() -> followWatch(support.max(scenario.lowestSupport())));
    }
    Chain chain = scenario.createChain();
    SplittableRandom random = new SplittableRandom(scenario.seed());
    lookups =
        Tasks.startTask(() -> {
          do {
            runLookup(
                Stream.generate(() ->
                        random
                            .ints(0, LOOKUP_RANK_COUNT)
                            .distinct()
                            .limit(2)
                            .mapToObj(rank -> Integer.toString(chain.getItemCode(rank)))
                            .toList())
                    .limit(LOOKUP_ITEMSET_COUNT)
                    .toList());
          } while (Tasks.waitUntil(System.nanoTime() + LOOKUP_INTERVAL_NANOS, stop));
        });
  }

  private void followWatch(BigDecimal support) {
    Map<String, Object> fields = new HashMap<>(lagField);
    fields.put("minSupport", support.toPlainString());
    try {
      new ItemsetWatch(client, fields, _ -> watchLineCount.incrementAndGet()).followChanges();
    } catch (BordermineException e) {
      if (stop.getCount() > 0) {
        errors.add(e.getCode() + " in a watch: " + e.getMessage());
      }
    }
  }

  private void runLookup(List<List<String>> itemsets) {
    Map<String, Object> fields = new HashMap<>(lagField);
    fields.put("itemsets", itemsets);
    fields.put("timeoutMs", scenario.queryTimeoutSeconds() * 1000L);
    long sentNanos = System.nanoTime();
    try {
      JsonNode reply =
          client.callCoordinator(new ApiRequest("POST", "/v1/counts", RequestBody.ofJson(fields)));
      long receivedNanos = System.nanoTime();
      lookupSeconds.add((receivedNanos - sentNanos) / 1e9);
      history.addLookup(
          new Lookup(
              Scope.DEFAULT,
              lagField.getOrDefault("allowLag", "slow").toString(),
              sentNanos,
              receivedNanos,
              parseReply(reply, reply.path("itemsets"))));
    } catch (BordermineException e) {
      lookupSeconds.add(Double.POSITIVE_INFINITY);
      errors.add(e.getCode() + " in a count request: " + e.getMessage());
    }
  }

  static Lookup.Reply parseReply(JsonNode reply, Iterable<JsonNode> rows) {
    Map<String, Long> cut = new HashMap<>();
    reply.path("cut").forEachEntry((site, sequence) -> cut.put(site, sequence.asLong()));
    return new Lookup.Reply(
        cut,
        reply.path("basketCount").asLong(),
        reply.path("catalogVersion").asLong(0),
        listStrings(reply.path("laggingSites")),
        listStrings(reply.path("unreachableSites")),
        StreamSupport.stream(rows.spliterator(), false)
            .map(row ->
                new Lookup.Count(
                    listStrings(row.path("items")),
                    row.path(row.hasNonNull("count") ? "count" : "lowerBound").asLong(),
                    row.path(row.hasNonNull("count") ? "count" : "upperBound").asLong()))
            .toList());
  }

  static List<String> listStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asString).toList();
  }

  /** Waits for the count request in progress, and returns the measures of all requests. */
  public List<Measure> stopRequests() {
    stop.countDown();
    Tasks.joinTask(lookups);
    Distribution seconds = Distribution.summarizeValues(lookupSeconds, Double::doubleValue);
    return seconds.count() == 0
        ? List.of()
        : List.of(
            new Measure("", "count request, median", seconds.p50(), "s", seconds.count()),
            new Measure("", "count request, slowest", seconds.max(), "s", seconds.count()),
            Measure.ofCount("", "snapshots and changes of watches", watchLineCount.get()));
  }

  public List<String> getErrors() {
    return List.copyOf(errors);
  }

  @Override
  public void close() {
    stop.countDown();
    client.close();
  }
}
