package io.bordermine.client;

import static io.bordermine.client.ApiRequest.encodeComponent;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import java.io.EOFException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A thread-safe, blocking client of one cluster. Every failure is a {@link BordermineException};
 * after {@code UNAVAILABLE}, {@code REPLICA_UNAVAILABLE} or {@code OVERLOADED} the outcome of a
 * write is unknown.
 */
public final class BordermineClient implements AutoCloseable {
  private static final Duration DEFAULT_QUERY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration QUERY_TIMEOUT_MARGIN = Duration.ofSeconds(10);

  /** A stream that breaks after a line this late has met a new failure. */
  private static final Duration MIN_HEALTHY_STREAM_TIME = Duration.ofSeconds(1);

  private static final Duration SITE_IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_DOWNLOAD_ATTEMPTS = 3;

  /** Three missed heartbeats. */
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMillis(1500);

  private final ClientSettings settings;
  private final HttpTransport transport;
  private final SiteTokens siteTokens;
  private final Consumer<BordermineException> failureListener;
  private final Consumer<QueryProgress> progressListener;
  private final NodeGroup coordinators;
  private final Map<String, NodeGroup> siteNodes = new ConcurrentHashMap<>();

  public BordermineClient(ClientSettings settings) {
    this(settings, new HttpTransport(settings));
  }

  private BordermineClient(ClientSettings settings, HttpTransport transport) {
    this(settings, transport, new SiteTokens(settings, transport), _ -> {}, _ -> {});
  }

  private BordermineClient(
      ClientSettings settings,
      HttpTransport transport,
      SiteTokens siteTokens,
      Consumer<BordermineException> failureListener,
      Consumer<QueryProgress> progressListener) {
    this.progressListener = progressListener;
    this.settings = settings;
    this.transport = transport;
    this.siteTokens = siteTokens;
    this.failureListener = failureListener;
    coordinators =
        new NodeGroup(transport, settings.queryUrls(), settings.retryTimeout(), failureListener);
  }

  /** Creates a client without a token. */
  public static BordermineClient fromClusterFile(Path clusterFile) {
    return new BordermineClient(ClientSettings.fromClusterFile(ClusterFile.read(clusterFile)));
  }

  /** Returns a client that shares the connections of this one, and is closed with it. */
  public BordermineClient withRetryTimeout(Duration timeout) {
    return new BordermineClient(
        settings.withRetryTimeout(timeout),
        transport,
        siteTokens,
        failureListener,
        progressListener);
  }

  /**
   * Returns a client that shares the connections of this one, and passes each transient failure to
   * {@code listener} before it retries. An exception from the listener ends the request.
   */
  public BordermineClient withFailureListener(Consumer<BordermineException> listener) {
    return new BordermineClient(settings, transport, siteTokens, listener, progressListener);
  }

  /**
   * Returns a client that shares the connections of this one, and passes the progress in each
   * approximate answer and heartbeat to {@code listener}.
   */
  public BordermineClient withProgressListener(Consumer<QueryProgress> listener) {
    return new BordermineClient(settings, transport, siteTokens, failureListener, listener);
  }

  /** Returns the sorted ids of the sites whose URL is known. */
  public List<String> getSites() {
    return settings.siteUrls().keySet().stream().sorted().toList();
  }

  public RetainedBatches getRetainedBatches(String site) {
    return new RetainedBatches(getWrites(site));
  }

  public SiteLoader getLoader(String site) {
    return new SiteLoader(getWrites(site));
  }

  private SiteWrites getWrites(String site) {
    return new SiteWrites(this, site, settings.retryTimeout());
  }

  public WriteReply insertBatch(
      String site,
      String batchId,
      @Nullable LocalDate date,
      RequestBody body,
      InsertOption... options) {
    Map<String, Object> parameters = new TreeMap<>();
    if (date != null) {
      parameters.put("date", date);
    }
    Arrays.stream(options).forEach(option -> parameters.put(option.getParameterName(), true));
    return putBatch(site, batchId, parameters, body);
  }

  /** Calls {@link #insertBatch} with {@link InsertOption#REPLACE}. */
  public WriteReply replaceReceipts(
      String site, String batchId, @Nullable LocalDate date, RequestBody body) {
    return insertBatch(site, batchId, date, body, InsertOption.REPLACE);
  }

  /**
   * Makes {@code parts} the whole content of their dates, in one sequence. The last is the batch
   * {@code batchId}; the others are staged before it as {@code batchId.1}, {@code batchId.2} and so
   * on.
   */
  public WriteReply replaceDates(String site, String batchId, List<DatedBody> parts) {
    Validation.checkArgument(!parts.isEmpty(), "parts is empty, so it names no date to replace");
    for (int number = 1; number < parts.size(); number++) {
      DatedBody part = parts.get(number - 1);
      putBatch(
          site,
          batchId + "." + number,
          Map.of("date", part.date(), "stage", true),
          part.body().get());
    }
    DatedBody last = parts.getLast();
    Map<String, Object> parameters =
        Map.of("date", last.date(), "replaceDates", true, "parts", parts.size() - 1);
    return putBatch(site, batchId, parameters, last.body().get());
  }

  /**
   * Throws {@code BATCH_CONFLICT} if another unexpired batch has also brought one of its receipts.
   */
  public WriteReply expireBatch(String site, String batchId) {
    return expireBatch(site, batchId, Map.of());
  }

  /** Expires a batch with the parameters {@code force} or {@code ignore}. */
  public WriteReply expireBatch(String site, String batchId, Map<String, ?> parameters) {
    return getWrites(site)
        .sendWrite("DELETE", getBatchSubpath(batchId), parameters, null, null, WriteReply.class);
  }

  /**
   * Throws the refusal that {@link #expireBatch} would get, and changes nothing. Returns false if
   * the site cannot check that, as in release 0.5.0.
   */
  public boolean checkBatchExpiry(String site, String batchId, Map<String, ?> parameters) {
    Map<String, Object> dryRun = new HashMap<>(parameters);
    dryRun.put("dryRun", true);
    try {
      var _ = expireBatch(site, batchId, dryRun);
      return true;
    } catch (BordermineException e) {
      if (!SiteWrites.refusesParameter(e, "dryRun")) {
        throw e;
      }
      return false;
    }
  }

  private WriteReply putBatch(
      String site, String batchId, Map<String, ?> parameters, RequestBody body) {
    String subpath = getBatchSubpath(batchId);
    // A late repeat of a till's plain write has a known batch id, and removes nothing.
    return parameters.containsKey("replace") || parameters.containsKey("replaceDates")
        ? getWrites(site).sendWrite("PUT", subpath, parameters, body, null, WriteReply.class)
        : getWrites(site).sendRequest("PUT", subpath, parameters, body, WriteReply.class);
  }

  /**
   * Returns the committed operations of {@code site} from {@code fromSequence} on. Either copy
   * replies, so the latest ones may be missing.
   */
  public List<LogEntry> readLog(String site, long fromSequence) {
    return readLines(
        site, getSitePath(site) + "/log", Map.of("from", fromSequence), LogEntry.class);
  }

  /**
   * Returns the unexpired batches that match {@code fromDate}, {@code toDate} and {@code prefix}.
   * Only the current primary replies, unless {@code current} is false.
   */
  public List<BatchEntry> listBatches(String site, Map<String, ?> filters) {
    Map<String, Object> parameters = new TreeMap<>(filters);
    parameters.putIfAbsent("current", true);
    return readLines(site, getSitePath(site) + "/batches", parameters, BatchEntry.class);
  }

  /** Returns the last operation of a batch, or throws {@code NOT_FOUND}. */
  public BatchEntry getBatch(String site, String batchId) {
    return readLines(site, getBatchPath(site, batchId), Map.of("current", true), BatchEntry.class)
        .getFirst();
  }

  private <T> List<T> readLines(
      String site, String path, Map<String, ?> parameters, Class<T> type) {
    return callSite(
        site,
        ApiRequest.createGet(path, parameters),
        body -> {
          List<T> entries = new ArrayList<>();
          JsonLineReader reader = new JsonLineReader(body);
          for (JsonNode line = reader.readLine(); line != null; line = reader.readLine()) {
            entries.add(Json.MAPPER.treeToValue(line, type));
          }
          return entries;
        });
  }

  /**
   * Returns the exact answer, or with {@code stopWhenConverged} a converged one. If the stream
   * breaks, the query is sent to another coordinator with the remainder of its {@code timeoutMs}.
   * With {@code heartbeats}, a silent stream counts as broken.
   *
   * @param query the fields of the request, such as {@code Map.of("minSupport", "0.05%")}
   * @param onAnswer receives every answer as it arrives, the exact one too
   */
  public QueryAnswer runQuery(Map<String, ?> query, Consumer<QueryAnswer> onAnswer) {
    boolean stopWhenConverged = Boolean.TRUE.equals(query.get("stopWhenConverged"));
    return streamAnswers(
        "/v1/queries",
        query,
        line -> {
          QueryAnswer answer = QueryAnswer.parseJson(line);
          onAnswer.accept(answer);
          return Optional.of(answer)
              .filter(_ -> answer.isExact() || (answer.converged() && stopWhenConverged));
        });
  }

  /** Returns the answer of {@code POST /v1/comparisons}, with the failover of {@link #runQuery}. */
  public JsonNode runComparison(Map<String, ?> request) {
    return streamAnswers("/v1/comparisons", request, Optional::of);
  }

  /** Returns the answer of {@code POST /v1/substitutes}, with the failover of {@link #runQuery}. */
  public JsonNode findSubstitutes(Map<String, ?> request) {
    return streamAnswers("/v1/substitutes", request, Optional::of);
  }

  /** Takes the fields of {@code POST /v1/trends}, and returns its reply. */
  public JsonNode computeTrend(Map<String, ?> request) {
    return callCoordinator(ApiRequest.createPost("/v1/trends", request));
  }

  /** Returns the first value that {@code findLastAnswer} finds in a line. */
  private <T> T streamAnswers(
      String path, Map<String, ?> query, Function<JsonNode, Optional<T>> findLastAnswer) {
    Duration timeout =
        query.get("timeoutMs") instanceof Number millis
            ? Duration.ofMillis(millis.longValue())
            : DEFAULT_QUERY_TIMEOUT;
    long startNanos = System.nanoTime();
    AtomicBoolean sent = new AtomicBoolean();
    AtomicLong attemptNanos = new AtomicLong();
    AtomicBoolean healthy = new AtomicBoolean();
    return coordinators.sendRequest(
        () -> {
          attemptNanos.set(System.nanoTime());
          healthy.set(false);
          Map<String, Object> fields = new HashMap<>(query);
          if (sent.getAndSet(true)) {
            Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
            fields.put("timeoutMs", Math.max(1, remaining.toMillis()));
          }
          return ApiRequest.createPost(path, fields);
        },
        Boolean.TRUE.equals(query.get("heartbeats"))
            ? HEARTBEAT_TIMEOUT
            : timeout.plus(QUERY_TIMEOUT_MARGIN),
        body -> {
          JsonLineReader reader = new JsonLineReader(body);
          for (JsonNode line = reader.readLine(); line != null; line = reader.readLine()) {
            long nowNanos = System.nanoTime();
            healthy.set(
                nowNanos - attemptNanos.get() >= MIN_HEALTHY_STREAM_TIME.toNanos()
                    && nowNanos - startNanos < timeout.toNanos());
            if (line.has("progress")) {
              progressListener.accept(
                  Json.MAPPER.treeToValue(line.get("progress"), QueryProgress.class));
            }
            if (line.path("status").asString().equals("heartbeat")) {
              continue;
            }
            Optional<T> answer = findLastAnswer.apply(line);
            if (answer.isPresent()) {
              reader.discardRemainder();
              return answer.get();
            }
          }
          throw new EOFException("the stream ended before the exact answer");
        },
        healthy::get);
  }

  /**
   * Runs a query and then {@code download} with its exact answer. A result is lost with its
   * coordinator, so both are repeated after {@code RESULT_EXPIRED}.
   */
  public <T> T runQueryAndDownload(
      Map<String, ?> query, Consumer<QueryAnswer> onAnswer, Function<QueryAnswer, T> download) {
    return repeatIfExpired(() -> download.apply(runQuery(query, onAnswer)));
  }

  /** Repeats {@code steps}, which create a result and use it, after {@code RESULT_EXPIRED}. */
  public static <T> T repeatIfExpired(Supplier<T> steps) {
    for (int attempt = 1; ; attempt++) {
      try {
        return steps.get();
      } catch (BordermineException e) {
        if (e.getCode() != ErrorCode.RESULT_EXPIRED || attempt == MAX_DOWNLOAD_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /**
   * Runs a query and downloads its whole result, much of it while the query waits for late sites.
   * Both are repeated after {@code RESULT_EXPIRED}.
   */
  public ItemsetTable queryItemsets(Map<String, ?> query, Consumer<QueryAnswer> onAnswer) {
    return repeatIfExpired(() -> {
      try (var download = new TreeDownload<>(this, TreeParser::readTree)) {
        return readResult(
            runQuery(query, onAnswer.andThen(download::acceptAnswer)).resultId(), download);
      }
    });
  }

  /** Downloads a whole result. After {@code RESULT_EXPIRED}, run the query again. */
  public ItemsetTable readResult(String resultId) {
    return readResult(resultId, new TreeDownload<>(this, TreeParser::readTree));
  }

  private ItemsetTable readResult(String resultId, TreeDownload<ResultTree> download) {
    return download
        .findTree(resultId)
        .map(ResultTree::toTable)
        .orElseGet(
            () -> downloadResult(resultId, Map.of("format", "ndjson"), ResultParser::parseResult));
  }

  /** Streams a result, selected and formatted by {@code parameters}, to {@code reader}. */
  public <T> T downloadResult(
      String resultId, Map<String, ?> parameters, ResponseReader<T> reader) {
    return callCoordinator(
        ApiRequest.createPost("/v1/results/" + encodeComponent(resultId), parameters), reader);
  }

  /** Like {@link #downloadResult}, for the rules of the result. */
  public <T> T downloadRules(String resultId, Map<String, ?> parameters, ResponseReader<T> reader) {
    return callCoordinator(
        ApiRequest.createPost("/v1/results/" + encodeComponent(resultId) + "/rules", parameters),
        reader);
  }

  /** Saves a result, and returns its description. The {@code resultId} there does not expire. */
  public JsonNode saveResult(String name, String resultId, boolean replace) {
    return saveResult(name, resultId, replace, Map.of());
  }

  /** Also saves {@code view}: a {@code type} of rows and the parameters of their download. */
  public JsonNode saveResult(String name, String resultId, boolean replace, Map<String, ?> view) {
    Map<String, Object> fields = new HashMap<>(Map.of("resultId", resultId, "replace", replace));
    if (!view.isEmpty()) {
      fields.put("view", view);
    }
    return getSavedResults().putEntry(name, fields);
  }

  public NamedCollection getSavedResults() {
    return new NamedCollection(this, "/v1/saved-results", "savedResults");
  }

  public NamedCollection getSiteGroups() {
    return new NamedCollection(this, "/v1/site-groups", "siteGroups");
  }

  /** Sends a request to the leading coordinator and returns its JSON reply. */
  public JsonNode callCoordinator(ApiRequest request) {
    return callCoordinator(request, body -> Json.MAPPER.readTree(body.readAllBytes()));
  }

  public <T> T callCoordinator(ApiRequest request, ResponseReader<T> reader) {
    return coordinators.sendRequest(
        () -> request, DEFAULT_QUERY_TIMEOUT.plus(QUERY_TIMEOUT_MARGIN), reader);
  }

  /** Sends a request to any node of {@code site}; the others redirect writes to the primary. */
  public <T> T callSite(String site, ApiRequest request, ResponseReader<T> reader) {
    List<URI> urls = settings.siteUrls().get(site);
    if (urls == null) {
      throw new BordermineException(
          ErrorCode.NOT_FOUND,
          "the cluster has no site '%s'; its sites include %s"
              .formatted(site, settings.siteUrls().keySet().stream().sorted().limit(5).toList()));
    }
    return sendToSite(
        site, siteNodes.computeIfAbsent(site, _ -> createSiteGroup(site, urls)), request, reader);
  }

  /** Sends a request to one process. If it is a node of a known site, it gets that site's token. */
  public <T> T callProcess(URI url, ApiRequest request, ResponseReader<T> reader) {
    for (var site : settings.siteUrls().entrySet()) {
      if (site.getValue().contains(url)) {
        return sendToSite(
            site.getKey(), createSiteGroup(site.getKey(), List.of(url)), request, reader);
      }
    }
    return new NodeGroup(transport, List.of(url), settings.retryTimeout(), failureListener)
        .sendRequest(() -> request, SITE_IDLE_TIMEOUT, reader);
  }

  private NodeGroup createSiteGroup(String site, List<URI> urls) {
    return new NodeGroup(
        transport,
        urls,
        settings.retryTimeout(),
        failureListener,
        () -> siteTokens.selectToken(site, urls));
  }

  private <T> T sendToSite(
      String site, NodeGroup nodes, ApiRequest request, ResponseReader<T> reader) {
    try {
      return nodes.sendRequest(() -> request, SITE_IDLE_TIMEOUT, reader);
    } catch (ApiException e) {
      if (e.getCode() != ErrorCode.UNAUTHENTICATED || !siteTokens.discardToken(site)) {
        throw e;
      }
      return nodes.sendRequest(() -> request, SITE_IDLE_TIMEOUT, reader);
    }
  }

  @Override
  public void close() {
    transport.close();
  }

  static String getSitePath(String site) {
    return "/v1/sites/" + encodeComponent(site);
  }

  private static String getBatchPath(String site, String batchId) {
    return getSitePath(site) + getBatchSubpath(batchId);
  }

  static String getBatchSubpath(String batchId) {
    // That path would be the listing of all batches.
    Validation.checkArgument(!batchId.isEmpty(), "batchId is empty");
    return "/batches/" + encodeComponent(batchId);
  }
}
