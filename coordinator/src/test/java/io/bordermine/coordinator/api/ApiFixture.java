package io.bordermine.coordinator.api;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.state.documents.InMemoryDocumentStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.HttpServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.FilterInputStream;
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
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The query API on a real socket, in front of an engine that the test controls. */
final class ApiFixture implements QueryEngine, AutoCloseable {
  private static final LeaderRouter SOLE_LEADER =
      new LeaderRouter("leader", Map.of(), () -> Optional.of("leader"));
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The listeners of the queries and watches that have not been cancelled. */
  final List<Listener> listeners = new CopyOnWriteArrayList<>();

  volatile Consumer<Listener> onSubmit = _ -> {};

  /** The queries that were submitted. */
  final List<Query> queries = new CopyOnWriteArrayList<>();

  volatile Function<CountRequest, ItemsetCounts> onCount =
      _ -> {
        throw new UnsupportedOperationException();
      };

  /** The basket count of the site's last heartbeat. No cut is published. */
  volatile long reportedBasketCount;

  volatile List<EngineStatus.TierStatus> tiers = List.of();
  volatile List<EngineStatus.FrequentSetStatus> frequentSets = List.of();

  /** What the tiers predict for the first threshold of a topK search. */
  volatile Optional<Double> estimatedSupport = Optional.empty();

  volatile boolean publishedPositionKnown = true;

  /** For each site, the baskets of each epoch day. */
  volatile Map<String, Map<Integer, Long>> countsByDay = Map.of("site-000", Map.of(0, 30L));

  /** Changes each reply of {@link #describeWindows}. */
  volatile UnaryOperator<Map<String, SiteWindow>> onWindows = UnaryOperator.identity();

  /** The only site of the status. */
  volatile String statusSite = "site-000";

  volatile EngineStatus.SiteHealth siteHealth = EngineStatus.SiteHealth.HEALTHY;

  /** The role of the following requests to a secured server. */
  volatile Token.Role role = Token.Role.ANALYST;

  /** Whether the coordinator has lost its leadership without knowing it. */
  volatile boolean deposed;

  final AtomicLong attachmentReadBytes = new AtomicLong();

  final DocumentStore documents =
      new InMemoryDocumentStore() {
        @Override
        public CompletableFuture<Void> confirmLeadership() {
          return deposed
              ? CompletableFuture.failedFuture(
                  new BordermineException(ErrorCode.UNAVAILABLE, "deposed"))
              : super.confirmLeadership();
        }

        @Override
        public synchronized CompletableFuture<InputStream> openAttachment(Document document) {
          return super.openAttachment(document)
              .thenApply(input ->
                  new FilterInputStream(input) {
                    @Override
                    public int read(byte[] bytes, int offset, int length) throws IOException {
                      int byteCount = super.read(bytes, offset, length);
                      attachmentReadBytes.addAndGet(byteCount);
                      return byteCount;
                    }
                  });
        }
      };

  final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MemoryAccount account;
  private final QueryApi api;
  private final HttpServer server;
  private final HttpClient client;
  private final Map<Token.Role, String> tokens = new EnumMap<>(Token.Role.class);

  ApiFixture(Path directory, QueryApi.Limits limits) throws IOException {
    this(directory, limits, SOLE_LEADER);
  }

  ApiFixture(Path directory, QueryApi.Limits limits, LeaderRouter router) throws IOException {
    this(directory, limits, router, null, Runtime.getRuntime().maxMemory());
  }

  ApiFixture(Path directory, QueryApi.Limits limits, long heapBytes) throws IOException {
    this(directory, limits, SOLE_LEADER, null, heapBytes);
  }

  private ApiFixture(
      Path directory,
      QueryApi.Limits limits,
      LeaderRouter router,
      @Nullable Credentials credentials,
      long heapBytes)
      throws IOException {
    account = new MemoryAccount(heapBytes);
    api = new QueryApi(this, documents, router, directory, limits, metrics);
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    server =
        new HttpServer(
            new HttpServer.Options("", "127.0.0.1", 0, credentials, List.of(), registry, () -> ""),
            api::registerRoutes);
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL);
    client =
        (credentials == null ? builder : builder.sslContext(credentials.getSslContext())).build();
  }

  /** Starts a server with TLS and tokens. */
  static ApiFixture startSecured(Path directory, QueryApi.Limits limits) throws Exception {
    var authority = CertificateAuthority.create(directory.resolve("authority"), "test");
    authority.issueCertificate(
        directory, "leader", "127.0.0.1", new NodeIdentity("coordinator", Set.of()));
    var fixture =
        new ApiFixture(
            directory,
            limits,
            SOLE_LEADER,
            new Credentials(directory, "leader"),
            Runtime.getRuntime().maxMemory());
    for (Token.Role role :
        List.of(Token.Role.ANALYST, Token.Role.ADMINISTRATOR, Token.Role.MONITORING)) {
      fixture.tokens.put(role, authority.issueToken(role.toString(), role));
    }
    return fixture;
  }

  /** Returns the itemsets {i000000}, {i000001}, ... with counts from {@code rowCount} down to 1. */
  static Answer createAnswer(int rowCount, boolean exact) {
    long[] counts =
        LongStream.rangeClosed(0, rowCount).map(index -> rowCount + 1 - index).toArray();
    var snapshot =
        new CountSnapshot(
            createPlan(rowCount), counts, exact ? counts : new long[rowCount + 1], counts);
    return createAnswer(new ItemsetListing(snapshot, 1, new int[0], exact), 1_000_000, false);
  }

  /** Returns a plan of the itemsets {i000000}, {i000001}, ... from index 1 on. */
  static Plan createPlan(int itemCount) {
    List<String> names = IntStream.range(0, itemCount).mapToObj("i%06d"::formatted).toList();
    return Plan.EMPTY.extend(new PlanDelta(0, names, new long[0], new int[0]));
  }

  /** In a converged answer, the only site is unreachable. */
  static Answer createAnswer(ItemsetListing listing, long basketCount, boolean converged) {
    Cut cut = new Cut(Map.of("site-000", new SitePosition(7, 0, basketCount, 0)));
    List<String> absentSites = converged ? List.of("site-000") : List.of();
    long minCount = listing.minEstimate();
    return new Answer(
        cut,
        0,
        Membership.createInitial(cut.positions().keySet()),
        minCount,
        minCount - 1,
        absentSites,
        absentSites,
        listing,
        basketCount,
        converged,
        Restriction.NONE);
  }

  static List<JsonNode> parseLines(HttpResponse<String> response) {
    return response.body().lines().map(JsonMapper.shared()::readTree).toList();
  }

  /** Single quotes in {@code expected} stand for double quotes. */
  static void assertJson(String expected, JsonNode actual) {
    assertEquals(JsonMapper.shared().readTree(expected.replace('\'', '"')), actual);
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

  byte[] readBytes(String target) throws Exception {
    var response = client.send(createRequest("GET", target, ""), BodyHandlers.ofByteArray());
    assertEquals(
        200, response.statusCode(), () -> new String(response.body(), StandardCharsets.UTF_8));
    return response.body();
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
        .header("Authorization", "Bearer " + tokens.getOrDefault(role, "none"))
        .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
        .timeout(TIMEOUT)
        .build();
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return account;
  }

  @Override
  public CompletableFuture<Optional<Double>> estimateSupport(
      Scope scope, Restriction restriction, RowTarget rows) {
    return CompletableFuture.completedFuture(estimatedSupport);
  }

  @Override
  public Cancellable submitQuery(Query query, Listener listener) {
    queries.add(query);
    return watchThreshold(query.threshold(), query.allowLag(), query.scope(), listener);
  }

  @Override
  public Cancellable watchThreshold(
      Threshold threshold, AllowLag allowLag, Scope scope, Listener listener) {
    listeners.add(listener);
    onSubmit.accept(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public CompletableFuture<ItemsetCounts> countItemsets(CountRequest request) {
    return CompletableFuture.completedFuture(onCount.apply(request));
  }

  @Override
  public CompletableFuture<Map<String, SiteWindow>> describeWindows(WindowRequest request) {
    return CompletableFuture.completedFuture(onWindows.apply(createWindows(countsByDay)));
  }

  static Map<String, SiteWindow> createWindows(Map<String, Map<Integer, Long>> countsByDay) {
    Map<String, SiteWindow> windows = new TreeMap<>();
    countsByDay.forEach((site, counts) ->
        windows.put(
            site,
            new SiteWindow(
                counts.values().stream().mapToLong(Long::longValue).sum(),
                new SiteWindow.DateCounts(SitePosition.ORIGIN, counts),
                true)));
    return windows;
  }

  String getToken() {
    return requireNonNull(tokens.get(role));
  }

  @Override
  public CompletableFuture<EngineStatus> getStatus() {
    var site =
        new EngineStatus.SiteStatus(
            statusSite,
            siteHealth,
            new SitePosition(7, 0, reportedBasketCount, 0),
            0,
            "",
            SiteDirective.getDefaultInstance(),
            publishedPositionKnown,
            List.of());
    return CompletableFuture.completedFuture(
        new EngineStatus(
            Membership.createInitial(Set.of(site.site())),
            Cut.EMPTY,
            0,
            0,
            tiers,
            frequentSets,
            List.of(site),
            List.of()));
  }

  @Override
  public void close() {
    client.shutdownNow();
    server.close();
    api.close();
  }
}
