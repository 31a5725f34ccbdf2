package io.bordermine.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.coordinator.api.QueryApi;
import io.bordermine.coordinator.api.disclosure.AuditLog;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.node.SiteNode;
import io.bordermine.runtime.security.Token;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.bordermine.server.HttpServer;
import io.bordermine.site.log.format.EncodedBatch;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends the analysts' usual requests through the whole leader of a {@link ScratchCluster}. See
 * journal/decisions/warm-successor.md.
 */
public final class LeaderWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWarmUp.class);

  /** logback.xml drops the messages of the threads with this context. */
  private static final String LOG_CONTEXT_KEY = "warmUp";

  /** A restarted coordinator first has to catch up. */
  private static final Duration START_DELAY = Duration.ofSeconds(30);

  /** A smaller heap has no memory to spare. */
  private static final long MIN_HEAP_BYTES = 1L << 30;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int ROUND_COUNT = 600;
  private static final int ITEM_COUNT = 300;
  private static final int INITIAL_BASKET_COUNT = 750;
  private static final Pattern RESULT_ID = Pattern.compile("\"resultId\":\"([^\"]+)\"");

  private final SplittableRandom random = new SplittableRandom(1);
  private final ScratchCluster cluster;
  private final HttpServer server;
  private final AuditLog audit;
  private int batchCount;

  private LeaderWarmUp(ScratchCluster cluster, HttpServer server, AuditLog audit) {
    this.cluster = cluster;
    this.server = server;
    this.audit = audit;
  }

  /** Runs in the background until this coordinator leads. A failure is only logged. */
  public static void startUnless(BooleanSupplier isLeading, Path directory) {
    CompletableFuture.delayedExecutor(
            START_DELAY.toMillis(),
            TimeUnit.MILLISECONDS,
            Thread.ofPlatform().name("warm-up").daemon()::start)
        .execute(() -> {
          if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES && !isLeading.getAsBoolean()) {
            runAndLog(directory, isLeading);
          }
        });
  }

  private static void runAndLog(Path directory, BooleanSupplier isLeading) {
    long startNanos = System.nanoTime();
    try {
      runRequests(directory, ROUND_COUNT, isLeading);
      LOGGER.info(
          "Warmed up the leader's code in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
    } catch (Exception e) {
      LOGGER.warn("The first queries after an election may be slow: {}", e.toString());
    }
  }

  /** Blocks the caller. It deletes {@code directory} before and after. */
  static void runRequests(Path directory, int roundCount, BooleanSupplier isCancelled)
      throws Exception {
    deleteDirectory(directory);
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (var _ = MDC.putCloseable(LOG_CONTEXT_KEY, "true");
        var loop = new ThreadEventLoop("warm-up-loop")) {
      loop.execute(() -> {
        // Only this thread yields: the JVM's shared pools would inherit the priority of the others.
        ProcessExecutors.runAtComputationPriority(() -> MDC.put(LOG_CONTEXT_KEY, "true"));
        // The default handler would end the process. A request then times out instead.
        Thread.currentThread().setUncaughtExceptionHandler((_, _) -> loop.close());
      });
      var cluster = new ScratchCluster(loop, directory, metrics);
      try (var store = cluster.coordinator.store();
          var api =
              new QueryApi(
                  cluster.coordinator.engine(),
                  store.getDocuments(),
                  new LeaderRouter(
                      ScratchCluster.COORDINATOR_ID,
                      Map.of(),
                      () -> Optional.of(ScratchCluster.COORDINATOR_ID)),
                  directory,
                  QueryApi.Limits.createDefault(),
                  metrics);
          var server = HttpServer.startWithoutPort(api::registerRoutes)) {
        new LeaderWarmUp(cluster, server, new AuditLog(directory.resolve("audit.log")))
            .runRounds(roundCount, isCancelled);
      }
    } finally {
      metrics.close();
      deleteDirectory(directory);
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (var files = Files.walk(directory)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private void runRounds(int roundCount, BooleanSupplier isCancelled) throws Exception {
    awaitReadiness();
    for (int site = 0; site < ScratchCluster.SITE_COUNT; site++) {
      insertBatch(site, INITIAL_BASKET_COUNT);
    }
    for (int round = 0; round < roundCount && !isCancelled.getAsBoolean(); round++) {
      if (round == roundCount / 2) {
        stopSite(ScratchCluster.SITE_COUNT - 1);
      }
      insertBatch(round % (ScratchCluster.SITE_COUNT - 1), 10);
      // The threshold falls slowly, so that the tier also grows.
      runQuery(
          "\"minSupport\": " + 1.0 / (100 + round / 5),
          round % 8 == 0 ? "ndjson" : "tree&packed=true&keep=" + (round % 2 == 0));
      if (round % 20 == 0) {
        runQuery("\"topK\": 20, \"include\": [\"i" + round / 5 + "\"]", "ndjson");
        sendRequest(
            "POST /v1/counts", "{\"itemsets\": [[\"i1\", \"i2\"]], \"allowLag\": \"unreachable\"}");
        sendRequest("GET /v1/status", "");
      }
    }
    for (int site = 0; site < ScratchCluster.SITE_COUNT; site++) {
      stopSite(site);
    }
  }

  private void awaitReadiness() throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!cluster.coordinator.getNotReadyReason().isEmpty()
        || !cluster.nodes.stream().map(SiteNode::getNotReadyReason).allMatch(String::isEmpty)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException("the scratch cluster is not ready after " + TIMEOUT);
      }
      Thread.sleep(50);
    }
  }

  private void stopSite(int site) throws Exception {
    for (int index : List.of(site, site + ScratchCluster.SITE_COUNT)) {
      awaitResult(cluster.nodes.get(index).close());
    }
  }

  private void insertBatch(int site, int basketCount) throws Exception {
    var builder = new BasketBatchBuilder();
    for (int basket = 0; basket < basketCount; basket++) {
      random
          .doubles(8)
          .mapToInt(uniform -> (int) Math.pow(ITEM_COUNT, uniform))
          .distinct()
          .forEach(item -> builder.addItem("i" + item));
      builder.endBasket();
    }
    awaitResult(
        cluster
            .nodes
            .get(site)
            .getIngestion()
            .insertBatch("batch-" + batchCount++, null, EncodedBatch.of(builder.build())));
  }

  private static void awaitResult(CompletableFuture<?> future)
      throws ExecutionException, InterruptedException, TimeoutException {
    var _ = future.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void runQuery(String fields, String format) throws Exception {
    String body = "{%s, \"heartbeats\": true, \"stopWhenConverged\": true}".formatted(fields);
    // The server has no tokens, so it would audit nothing.
    audit.recordRequest(
        new Token(Token.Role.ANALYST, BigInteger.ONE),
        "",
        "/v1/queries",
        JsonMapper.shared().readTree(body));
    String answers = sendRequest("POST /v1/queries", body);
    Matcher resultId = RESULT_ID.matcher(answers);
    if (answers.contains("\"error\"") || !resultId.find()) {
      throw new IOException("the query " + body + " has failed: " + answers);
    }
    String lastId = resultId.reset().results().toList().getLast().group(1);
    sendRequest("GET /v1/results/" + lastId + "?format=" + format, "");
  }

  private String sendRequest(String methodAndPath, String body) throws Exception {
    String response =
        server.sendLocalRequest(
            ("%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n%s"
                    + "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s")
                .formatted(
                    methodAndPath,
                    body.isEmpty() ? "Accept-Encoding: zstd\r\n" : "",
                    body.getBytes(UTF_8).length,
                    body),
            TIMEOUT);
    if (!response.startsWith("HTTP/1.1 200")) {
      throw new IOException(methodAndPath + " has failed: " + response);
    }
    return response;
  }
}
