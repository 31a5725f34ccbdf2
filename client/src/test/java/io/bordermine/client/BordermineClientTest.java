package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class BordermineClientTest {
  private static final String APPROXIMATE = "{\"status\":\"approximate\",\"resultId\":\"a\"}\n";
  private static final String EXACT = "{\"status\":\"exact\",\"resultId\":\"e\",\"newField\":1}\n";
  private static final String WRITTEN = "{\"sequence\":1,\"basketCount\":1,\"duplicate\":false}";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  /** Unless it is 0, every server gives this status to the question whether it leads. */
  private volatile int leaderCheckStatus;

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void leavesANodeThatNoLongerHasTheSite() throws IOException {
    String refusal =
        "{\"error\": {\"code\": \"NOT_FOUND\", \"message\": \"this node holds no copy of site s\"}}";
    URI former = startServer(createReply(404, refusal), createReply(404, refusal));
    URI primary =
        startServer(createReply(503, formatError("UNAVAILABLE")), createReply(200, WRITTEN));
    try (BordermineClient client = createClient(former, primary)) {
      assertEquals(1, insertEmptyBatch(client).sequence());
    }
    requests.clear();
    try (BordermineClient client = createClient(startServer(createReply(404, refusal)))) {
      var error = assertThrows(BordermineException.class, () -> insertEmptyBatch(client));
      assertEquals(ErrorCode.NOT_FOUND, error.getCode());
    }
    assertEquals(1, requests.size());
  }

  @Test
  void repeatsWriteWithUnknownOutcome() throws IOException {
    URI url =
        startServer(
            HttpExchange::close,
            createReply(503, formatError("REPLICA_UNAVAILABLE")),
            createReply(502, "<html>"),
            createReply(200, "{\"sequence\":7,\"basketCount\":1,\"duplicate\":true}"));
    try (BordermineClient client = createClient(url)) {
      assertEquals(
          new WriteReply(7, 1, true),
          client.insertBatch(
              "s", "a b/c", LocalDate.of(2024, 3, 1), RequestBody.ofText("tea".getBytes(UTF_8))));
    }
    assertEquals(
        Collections.nCopies(4, "/v1/sites/s/batches/a%20b%2Fc?date=2024-03-01 Bearer token tea"),
        requests);
  }

  @Test
  void omitsTheParametersThatAnEarlierReleaseRefuses() throws IOException {
    String refusal =
        "{\"error\": {\"code\": \"INVALID_ARGUMENT\", \"message\": \"a parameter name is \\\"%s\\\", expected receipt\"}}";
    URI url =
        startServer(
            createReply(200, "{\"fence\": \"f\"}"),
            createReply(400, refusal.formatted("fence")),
            createReply(404, formatError("NOT_FOUND")),
            createReply(400, refusal.formatted("allDates")),
            createReply(200, "{\"basketCount\": 2}"));
    try (BordermineClient client = createClient(url)) {
      assertEquals(2, client.getLoader("s").eraseReceiptOnAllDates("7", false).basketCount());
    }
    assertEquals("/v1/sites/s/erasures?dryRun=false&receipt=7 Bearer token ", requests.getLast());
  }

  @Test
  void refusesToEraseSeveralDatesAtASiteOfAnEarlierRelease() throws IOException {
    URI url =
        startServer(
            createReply(404, formatError("NOT_FOUND")),
            createReply(200, "{\"basketCount\": 2, \"dates\": [\"2024-03-01\", null]}"));
    try (BordermineClient client = createClient(url)) {
      assertConflict(
          "--all-dates", () -> client.getLoader("s").eraseReceipt("7", null, null, false));
    }
    assertEquals(2, requests.size());
    assertTrue(requests.getLast().contains("dryRun=true"), requests::toString);
  }

  @Test
  void refusesToEmptyADateAtASiteOfAnEarlierRelease() throws IOException {
    LocalDate date = LocalDate.of(2024, 3, 1);
    Load load = Load.of(Load.Operation.OVERWRITE).withDates(date, date.plusDays(1));
    var partitions =
        createReply(200, "{\"partitions\": [{\"date\": \"2024-03-01\", \"basketCount\": 5}]}");
    var actions = createReply(200, "{\"partitions\": [{\"action\": \"write\"}]}");
    var noFence = createReply(404, formatError("NOT_FOUND"));
    URI url = startServer(actions, noFence, partitions, actions, noFence, partitions);
    try (BordermineClient client = createClient(url)) {
      SiteLoader loader = client.getLoader("s");
      assertEquals(
          List.of(LoadAction.WRITE), loader.checkLoad(load, List.of(new PartitionInput(date, 1))));
      assertConflict(
          "--allow-empty-dates",
          () -> loader.checkLoad(load, List.of(new PartitionInput(date.plusDays(1), 1))));
    }
  }

  private static void assertConflict(String expected, Runnable request) {
    var error = assertThrows(BordermineException.class, request::run);
    assertEquals(ErrorCode.BATCH_CONFLICT, error.getCode());
    assertTrue(String.valueOf(error.getMessage()).contains(expected), error::toString);
  }

  private static WriteReply insertEmptyBatch(BordermineClient client) {
    return client.insertBatch("s", "b", null, RequestBody.ofText(new byte[0]));
  }

  @Test
  void rejectsAnEmptyBatchId() throws IOException {
    try (BordermineClient client = createClient(startServer(createReply(200, "")))) {
      assertInvalid("batchId", () -> client.getBatch("s", ""));
    }
  }

  @Test
  void rejectsAnUnpairedSurrogateInAUrl() throws IOException {
    try (BordermineClient client = createClient(startServer(createReply(200, WRITTEN)))) {
      for (String id : List.of("a\ud800", "a\udc00b")) {
        assertInvalid("surrogate", () -> client.expireBatch("s", id));
        assertInvalid("surrogate", () -> client.listBatches("s", Map.of("prefix", id)));
        assertInvalid("surrogate", () -> client.readResult(id));
        assertInvalid(
            "surrogate", () -> client.getLoader("s").expirePartitions(Map.of("source", id)));
      }
      assertEquals(List.of(), requests);
      client.expireBatch("s", "a\ud83c\udf75");
    }
    assertTrue(requests.getLast().startsWith("/v1/sites/s/batches/a%F0%9F%8D%B5 "));
  }

  /** The servers reject the escape. */
  @Test
  void keepsAnUnpairedSurrogateInAJsonBody() {
    for (String text : List.of("a\ud800", "a\ud800b", "a\udc00b", "\udc00\ud800")) {
      String body = new String(RequestBody.ofJson(List.of(text)).content(), UTF_8);
      assertEquals(text, Json.MAPPER.readTree(body).get(0).asString());
    }
  }

  @Test
  void rejectsReplaceDatesWithoutParts() throws IOException {
    try (BordermineClient client = createClient(startServer(createReply(200, WRITTEN)))) {
      assertInvalid("parts", () -> client.replaceDates("s", "b", List.of()));
    }
    assertEquals(List.of(), requests);
  }

  private static void assertInvalid(String expectedMessagePart, Runnable call) {
    BordermineException error = assertThrows(BordermineException.class, call::run);
    assertEquals(ErrorCode.INVALID_ARGUMENT, error.getCode());
    assertTrue(error.toString().contains(expectedMessagePart), error::toString);
  }

  @Test
  void leavesALeaderWhoseHeartbeatsStop() throws IOException {
    leaderCheckStatus = 503;
    String heartbeat = "{\"status\":\"heartbeat\"}\n";
    // This server still answers health checks.
    URI silent =
        startServer(exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(heartbeat.getBytes(UTF_8));
          exchange.getResponseBody().flush();
        });
    List<String> statuses = new ArrayList<>();
    try (BordermineClient client =
        createClient(silent, startServer(createReply(200, heartbeat + EXACT)))) {
      client.runQuery(Map.of("heartbeats", true), answer -> statuses.add(answer.status()));
    }
    assertEquals(List.of("exact"), statuses);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesASilentLeaderOnceAnotherOneLeads(boolean sendsHeaders) throws IOException {
    leaderCheckStatus = 200;
    URI silent =
        startServer(
            createReply(200, EXACT),
            exchange -> {
              if (sendsHeaders) {
                exchange.sendResponseHeaders(200, 0);
              }
            });
    List<String> failures = new CopyOnWriteArrayList<>();
    try (BordermineClient client = createClient(silent, startServer(createReply(200, EXACT)))) {
      BordermineClient observed =
          client.withFailureListener(failure -> failures.add(failure.getMessage()));
      assertTrue(observed.runQuery(Map.of(), _ -> {}).isExact());
      assertTrue(observed.runQuery(Map.of("heartbeats", true), _ -> {}).isExact());
    }
    assertEquals(
        List.of("the request to " + silent + "/ failed: the node is silent, and another one leads"),
        failures);
  }

  @Test
  void interruptedDownloadGoesStraightToTheSuccessorAndNamesTheSilentNode() throws IOException {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      URI silent = URI.create("http://127.0.0.1:" + paused.getLocalPort());
      URI successor =
          startServer(exchange ->
              createReply(200, "" + exchange.getRequestHeaders().getFirst("X-Silent-Node"))
                  .handle(exchange));
      URI follower =
          startServer(exchange -> {
            exchange.getResponseHeaders().add("Location", successor + "/v1/status");
            exchange.sendResponseHeaders(307, -1);
          });
      try (BordermineClient client = createClient(silent, follower, successor)) {
        byte[] body = client.downloadResult("a_1", Map.of(), InputStream::readAllBytes);
        assertEquals(silent.getAuthority(), new String(body, UTF_8));
      }
    }
    assertEquals(1, requests.stream().filter(request -> request.contains("a_1")).count());
  }

  @Test
  void doesNotFollowRedirectToLeaderThatHasJustTimedOut() throws IOException {
    leaderCheckStatus = 503;
    URI silent = startServer(exchange -> exchange.sendResponseHeaders(200, 0));
    URI follower =
        startServer(
            exchange -> {
              exchange.getResponseHeaders().add("Location", silent + "/v1/queries");
              createReply(307, "").handle(exchange);
            },
            createReply(200, EXACT));
    try (BordermineClient client = createClient(silent, follower)) {
      assertTrue(client.runQuery(Map.of("heartbeats", true), _ -> {}).isExact());
    }
    assertEquals(3, requests.size(), "one request at the leader, and two at the follower");
  }

  @Test
  void doesNotRepeatPermanentError() throws IOException {
    URI url =
        startServer(
            createReply(404, formatError("NOT_FOUND")),
            createReply(200, APPROXIMATE + formatError("SITE_UNREACHABLE")));
    try (BordermineClient client = createClient(url)) {
      assertEquals(
          ErrorCode.NOT_FOUND,
          assertThrows(BordermineException.class, () -> insertEmptyBatch(client)).getCode());
      BordermineException error =
          assertThrows(BordermineException.class, () -> client.runQuery(Map.of(), _ -> {}));
      assertEquals(ErrorCode.SITE_UNREACHABLE, error.getCode());
      assertEquals(List.of("s"), error.getSites());
    }
    assertEquals(2, requests.size());
  }

  @Test
  void doesNotRepeatPermanentErrorOfAFencedRequest() throws IOException {
    URI url =
        startServer(
            createReply(200, "{\"fence\":\"f\"}"), createReply(404, formatError("NOT_FOUND")));
    try (BordermineClient client = createClient(url)) {
      assertEquals(
          ErrorCode.NOT_FOUND,
          assertThrows(BordermineException.class, () -> client.expireBatch("s", "b")).getCode());
    }
    assertEquals(List.of("fence", "batches/b?fence=f"), listSitePaths());
  }

  @Test
  void fencedWriteFailsOverAndFetchesTheFenceOfTheNewPrimary() throws IOException {
    HttpHandler fence = createReply(200, "{\"fence\":\"new\"}");
    HttpHandler success = createReply(200, "{\"sequence\":7}");
    try (BordermineClient client =
        createClient(
            startServer(createReply(200, "{\"fence\":\"old\"}"), HttpExchange::close),
            startServer(
                createReply(412, formatError("STALE_FENCE")), fence, success, fence, success))) {
      assertEquals(7, client.expireBatch("s", "b").sequence());
      assertEquals(7, client.expireBatch("s", "b").sequence());
    }
    assertEquals(
        List.of(
            "fence",
            "batches/b?fence=old",
            "batches/b?fence=old",
            "fence",
            "batches/b?fence=new",
            "fence",
            "batches/b?fence=new"),
        listSitePaths());
  }

  private List<String> listSitePaths() {
    return requests.stream()
        .map(request -> request.substring("/v1/sites/s/".length(), request.indexOf(' ')))
        .toList();
  }

  @Test
  void reportsLastErrorAfterRetryTimeout() throws IOException {
    try (BordermineClient client =
        createClient(startServer(createReply(503, formatError("REPLICA_UNAVAILABLE"))))) {
      BordermineClient limited = client.withRetryTimeout(Duration.ofMillis(100));
      assertEquals(
          ErrorCode.REPLICA_UNAVAILABLE,
          assertThrows(BordermineException.class, () -> limited.expireBatch("s", "b")).getCode());
    }
  }

  @Test
  void writeFailsOverToAnotherNodeOfSite() throws IOException {
    try (BordermineClient client =
        createClient(
            startServer(HttpExchange::close), startServer(createReply(200, "{\"sequence\":7}")))) {
      assertEquals(7, insertEmptyBatch(client).sequence());
      assertEquals(7, insertEmptyBatch(client).sequence());
    }
    assertEquals(3, requests.size());
  }

  @Test
  void queryAfterAnExpiredResultStartsAtTheNodeThatReplied() throws IOException {
    URI lost = startServer(createReply(200, EXACT), createReply(503, ""), createReply(503, ""));
    URI successor =
        startServer(
            createReply(410, "{\"error\":{\"code\":\"RESULT_EXPIRED\",\"message\":\"lost\"}}"),
            createReply(200, EXACT),
            createReply(200, "rows"));
    try (BordermineClient client = createClient(lost, successor)) {
      byte[] rows =
          client.runQueryAndDownload(
              Map.of("minCount", 2),
              _ -> {},
              answer ->
                  client.downloadResult(answer.resultId(), Map.of(), InputStream::readAllBytes));
      assertEquals("rows".length(), rows.length);
    }
    assertEquals(5, requests.size(), requests.toString());
  }

  @Test
  void queryFailsOverAndThenUsesRedirectTarget() throws IOException {
    URI leader =
        startServer(
            createReply(200, EXACT),
            createReply(400, "{\"error\":{\"code\":\"INVALID_ARGUMENT\",\"message\":\"no tree\"}}"),
            createReply(
                200,
                "{\"items\":[\"tea\"],\"count\":5000000000}\n{\"items\":[\"jam\",\"tea\"],\"count\":2}\n"));
    URI broken = startServer(createReply(200, APPROXIMATE + "{\"status\":\"ex"));
    URI follower =
        startServer(exchange -> {
          exchange.getResponseHeaders().add("Location", leader + "/v1/queries");
          createReply(307, "").handle(exchange);
        });
    List<String> resultIds = new ArrayList<>();
    try (BordermineClient client = createClient(broken, follower, leader)) {
      ItemsetTable table =
          client.readResult(
              client
                  .runQuery(Map.of("minCount", 2), answer -> resultIds.add(answer.resultId()))
                  .resultId());
      assertEquals(List.of("jam", "tea"), table.getItems(1));
      assertArrayEquals(new long[] {5_000_000_000L, 2}, table.counts());
    }
    assertEquals(List.of("a", "e"), resultIds);
    assertEquals(5, requests.size());
    assertTrue(requests.stream().allMatch(request -> request.contains("Bearer token")));
  }

  @Test
  void queryFailsOverFromPausedNode() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        BordermineClient client =
            createClient(
                URI.create("http://127.0.0.1:" + paused.getLocalPort()),
                startServer(createReply(200, EXACT)))) {
      assertTrue(client.runQuery(Map.of("minCount", 2), _ -> {}).isExact());
    }
  }

  @Test
  @Timeout(30)
  void largeWriteFailsOverFromPausedNode() throws IOException {
    URI healthy = startServer(createReply(200, "{\"sequence\":7}"));
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        BordermineClient client =
            createClient(URI.create("http://127.0.0.1:" + paused.getLocalPort()), healthy)) {
      assertEquals(
          7, client.insertBatch("s", "a", null, RequestBody.ofText(new byte[1 << 20])).sequence());
    }
  }

  @Test
  void slowUploadOutlastsFailingHealthChecks() throws IOException {
    // The server's only thread reads the body for 6 s, so it answers no health check.
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1",
        exchange -> {
          while (exchange.getRequestBody().readNBytes(1 << 20).length > 0) {
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
          }
          createReply(200, "{\"sequence\":7}").handle(exchange);
        });
    server.start();
    servers.add(server);
    try (BordermineClient client =
        createClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))) {
      assertEquals(
          7,
          client
              .withRetryTimeout(Duration.ZERO)
              .insertBatch("s", "a", null, RequestBody.ofText(new byte[60 << 20]))
              .sequence());
    }
  }

  @Test
  void leavesAPausedNodeOnceItsPeerLeads() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        BordermineClient client =
            createClient(
                URI.create("http://127.0.0.1:" + paused.getLocalPort()),
                startServer(
                    exchange -> {
                      exchange
                          .getResponseHeaders()
                          .add(
                              "Location",
                              "http://127.0.0.1:" + paused.getLocalPort() + "/v1/status");
                      exchange.sendResponseHeaders(307, -1);
                    },
                    exchange -> exchange.sendResponseHeaders(200, -1),
                    createReply(200, "{}")))) {
      client.callCoordinator(ApiRequest.createGet("/v1/catalog"));
    }
    assertEquals(
        List.of("/v1/status", "/v1/status", "/v1/catalog"),
        requests.stream().map(request -> request.substring(0, request.indexOf(' '))).toList());
  }

  @Test
  void watchResumesAndConvertsSnapshotToChange() throws IOException {
    String snapshot =
        "{\"status\":\"snapshot\",\"resumeToken\":\"%s\",\"added\":[{\"items\":[\"tea\"]},{\"items\":[\"%s\"]}],\"removed\":[]}\n";
    URI url =
        startServer(
            createReply(200, snapshot.formatted("t1", "jam") + formatError("UNAVAILABLE")),
            createReply(
                200,
                "{\"status\":\"heartbeat\"}\n"
                    + snapshot.formatted("t2", "rye")
                    + formatError("RESULT_TOO_LARGE")));
    List<String> lines = new ArrayList<>();
    try (BordermineClient client = createClient(url)) {
      ItemsetWatch watch =
          new ItemsetWatch(
              client,
              Map.of(),
              line ->
                  lines.add(
                      line.path("status").asString()
                          + line.path("added").findValues("items")
                          + line.path("removed").findValues("items")));
      assertEquals(
          ErrorCode.RESULT_TOO_LARGE,
          assertThrows(BordermineException.class, watch::followChanges).getCode());
    }
    assertEquals(
        List.of("snapshot[[\"tea\"], [\"jam\"]][]", "change[[\"rye\"]][[\"jam\"]]"), lines);
    assertTrue(requests.get(1).contains("\"resumeToken\":\"t1\""));
  }

  @Test
  void watchReportsEachWaitForALateSiteOnce() throws IOException {
    String late = "{\"status\":\"heartbeat\",\"laggingSites\":[\"north\"]}\n";
    String resumed = "{\"status\":\"heartbeat\"}\n";
    URI url =
        startServer(createReply(200, late + late + resumed + formatError("RESULT_TOO_LARGE")));
    List<String> lines = new ArrayList<>();
    try (BordermineClient client = createClient(url)) {
      var watch = new ItemsetWatch(client, Map.of(), line -> lines.add(line + "\n"));
      assertThrows(BordermineException.class, watch::followChanges);
    }
    assertEquals(List.of(late, resumed), lines);
  }

  @Test
  void laterFailureOfALongQueryIsRetriedToo() throws IOException {
    HttpHandler longStream =
        exchange -> {
          try {
            Thread.sleep(1200);
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
          createReply(200, APPROXIMATE).handle(exchange);
        };
    URI url = startServer(createReply(200, APPROXIMATE), longStream, createReply(200, EXACT));
    try (BordermineClient client = createClient(url)) {
      assertTrue(
          client.withRetryTimeout(Duration.ofSeconds(1)).runQuery(Map.of(), _ -> {}).isExact());
    }
  }

  @Test
  void watchEndsWithATransientErrorOfItsListener() throws IOException {
    String snapshot =
        "{\"status\":\"snapshot\",\"resumeToken\":\"t\",\"added\":[],\"removed\":[]}\n";
    URI url =
        startServer(
            createReply(200, snapshot),
            createReply(503, formatError("REPLICA_UNAVAILABLE")),
            createReply(400, formatError("INVALID_ARGUMENT")));
    try (BordermineClient client = createClient(url);
        BordermineClient nonRetrying = createClient(url).withRetryTimeout(Duration.ZERO)) {
      var watch =
          new ItemsetWatch(
              client,
              Map.of(),
              _ -> nonRetrying.callCoordinator(ApiRequest.createGet("/v1/status")));
      assertEquals(
          ErrorCode.REPLICA_UNAVAILABLE,
          assertThrows(BordermineException.class, watch::followChanges).getCode());
    }
  }

  @Test
  void emptyListOfSourcesSendsNoExpiry() throws IOException {
    try (BordermineClient client = createClient(startServer(createReply(200, "{}")))) {
      Map<String, ?> parameters = Map.of("allDates", true, "source", List.of());
      assertThrows(
          BordermineException.class, () -> client.getLoader("s").expirePartitions(parameters));
    }
    assertEquals(List.of(), requests);
  }

  @Test
  void onlyAnUnknownAuthorityEndsTheFailover() {
    for (BasicReason reason : List.of(BasicReason.EXPIRED, BasicReason.UNSPECIFIED)) {
      var invalid = new CertPathValidatorException("invalid", null, null, -1, reason);
      assertEquals(
          reason == BasicReason.EXPIRED ? ErrorCode.UNAVAILABLE : ErrorCode.UNAUTHENTICATED,
          NodeGroup.describeFailure(
                  URI.create("https://north"), new IOException(new CertificateException(invalid)))
              .getCode());
    }
  }

  @Test
  void watchReportsEachChangeOfExactness() throws IOException {
    String line =
        "{\"status\":\"change\",\"resumeToken\":\"t\",\"unreachableSites\":[\"s\"],\"added\":[],\"removed\":[]%s}\n";
    String converged = line.formatted(",\"converged\":true");
    String body = line.formatted("") + converged + converged + line.formatted("");
    List<Boolean> flags = new ArrayList<>();
    try (BordermineClient client =
        createClient(startServer(createReply(200, body + formatError("RESULT_TOO_LARGE"))))) {
      var watch = new ItemsetWatch(client, Map.of(), change -> flags.add(change.has("converged")));
      assertThrows(BordermineException.class, watch::followChanges);
    }
    assertEquals(List.of(false, true, false), flags);
  }

  /** Starts a server that uses each handler once, and the last one from then on. */
  private URI startServer(HttpHandler... handlers) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/v1/",
        exchange -> {
          if (leaderCheckStatus != 0 && exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(leaderCheckStatus, -1);
            exchange.close();
            return;
          }
          requests.add(
              exchange.getRequestURI()
                  + " "
                  + exchange.getRequestHeaders().getFirst("Authorization")
                  + " "
                  + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          handlers[Math.min(requestCount.getAndIncrement(), handlers.length - 1)].handle(exchange);
        });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static HttpHandler createReply(int status, String body) {
    return exchange -> {
      try (exchange) {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    };
  }

  private static String formatError(String code) {
    return "{\"error\":{\"code\":\"" + code + "\",\"message\":\"m\",\"sites\":[\"s\"]}}\n";
  }

  private static BordermineClient createClient(URI... urls) {
    return new BordermineClient(
        new ClientSettings(
            List.of(urls), Map.of("s", List.of(urls)), "token", null, Duration.ofSeconds(30)));
  }
}
