package io.bordermine.coordinator.api;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.CatalogStore;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Cut;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.Cancellable;
import io.bordermine.server.HttpServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The query API on a real socket, in front of an engine that the test controls. */
final class ApiFixture implements QueryEngine, CatalogStore, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The listeners of the queries and watches that have not been cancelled. */
  final List<Listener> listeners = new CopyOnWriteArrayList<>();

  volatile Consumer<Listener> onSubmit = _ -> {};
  private volatile byte[] catalog = {};
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final QueryApi api;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();

  ApiFixture(Path directory, QueryApi.Limits limits) throws IOException {
    this(directory, limits, new LeaderRouter("leader", Map.of(), () -> Optional.of("leader")));
  }

  ApiFixture(Path directory, QueryApi.Limits limits, LeaderRouter router) throws IOException {
    api = new QueryApi(this, this, router, directory, limits, metrics);
    server = HttpServer.startOnLoopback(api::registerRoutes);
  }

  /** Returns the itemsets {i000000}, {i000001}, ... with counts from {@code rowCount} down to 1. */
  static Answer createAnswer(int rowCount, boolean exact) {
    long[] counts = LongStream.range(0, rowCount).map(row -> rowCount - row).toArray();
    var table =
        new ItemsetTable(
            IntStream.range(0, rowCount).mapToObj("i%06d"::formatted).toArray(String[]::new),
            IntStream.rangeClosed(0, rowCount).toArray(),
            IntStream.range(0, rowCount).toArray(),
            counts,
            exact ? null : new ItemsetTable.Bounds(new long[rowCount], counts));
    Cut cut = new Cut(Map.of("site-000", new SitePosition(7, 0, 1_000_000, 0)));
    Membership membership = Membership.createInitial(cut.positions().keySet());
    return new Answer(cut, 0, membership, 1, 0, List.of(), List.of(), table);
  }

  static List<JsonNode> parseLines(HttpResponse<String> response) {
    return response.body().lines().map(JsonMapper.shared()::readTree).toList();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertTrue(System.nanoTime() < deadlineNanos, "the condition is false after " + TIMEOUT);
      Thread.sleep(20);
    }
  }

  URI getUrl() {
    return server.getUrl();
  }

  double getResidentBytes() {
    return metrics.get("bordermine.result.memory.bytes").gauge().value();
  }

  HttpResponse<String> sendRequest(String method, String target, String body) throws Exception {
    return client.send(createRequest(method, target, body), BodyHandlers.ofString());
  }

  HttpResponse<String> sendGet(String target) throws Exception {
    return sendRequest("GET", target, "");
  }

  HttpResponse<InputStream> openDownload(String target, String acceptEncoding) throws Exception {
    var request =
        HttpRequest.newBuilder(getUrl().resolve(target)).header("Accept-Encoding", acceptEncoding);
    return client.send(request.build(), BodyHandlers.ofInputStream());
  }

  HttpResponse<String> sendQuery() throws Exception {
    return sendRequest("POST", "/v1/queries", "{'minCount': 1}");
  }

  /** Runs a query that the engine answers with {@code answer}, and returns its result's path. */
  String createResult(Answer answer) throws Exception {
    onSubmit = listener -> listener.onAnswer(answer);
    return "/v1/results/" + parseLines(sendQuery()).getLast().get("resultId").asString();
  }

  Iterator<JsonNode> openStream(String target, String body) throws Exception {
    var response = client.send(createRequest("POST", target, body), BodyHandlers.ofLines());
    return response.body().map(JsonMapper.shared()::readTree).iterator();
  }

  /** Sends a request whose reply is never read. */
  Socket openSocket(String method, String target, String body) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(getUrl().getHost(), getUrl().getPort()));
    String request =
        "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, target, getUrl().getAuthority(), body.length(), body);
    socket.getOutputStream().write(request.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  /** Single quotes in {@code body} stand for double quotes. */
  private HttpRequest createRequest(String method, String target, String body) {
    return HttpRequest.newBuilder(URI.create(getUrl() + target))
        .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
        .timeout(TIMEOUT)
        .build();
  }

  @Override
  public Cancellable submitQuery(Query query, Listener listener) {
    return watchThreshold(query.threshold(), listener);
  }

  @Override
  public Cancellable watchThreshold(Threshold threshold, Listener listener) {
    listeners.add(listener);
    onSubmit.accept(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public CompletableFuture<ItemsetCounts> countItemsets(
      List<List<String>> itemsets, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<EngineStatus> getStatus() {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] getCatalog() {
    return catalog;
  }

  @Override
  public CompletableFuture<Void> saveCatalog(byte[] bytes) {
    catalog = bytes;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    client.shutdownNow();
    server.close();
    api.close();
  }
}
