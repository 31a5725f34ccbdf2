package io.bordermine.site.ingestion;

import static io.bordermine.site.SimulatedSite.SITE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import io.bordermine.site.TestBatches;
import io.bordermine.site.TestDirectives;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.partitions.InsertOptions;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two copies with real sockets, threads and files. */
class SiteRoutesTest {
  private static final int MAX_BODY_BYTES = 1 << 20;

  private final ProcessExecutors executors = new ProcessExecutors(2, 2);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<IngestionService> services = new ArrayList<>();
  private final AtomicLong loadedSequence = new AtomicLong(Long.MAX_VALUE);
  private final Host primary = new Host("primary");
  private final Host replica = new Host("replica");

  private static final class Host {
    final String id;
    final ItemDictionary dictionary = new ItemDictionary();
    final SiteRoutes routes = new SiteRoutes(dictionary, new ProcessMemory(32L * MAX_BODY_BYTES));
    final HttpServer server = HttpServer.startOnLoopback(routes::registerRoutes);
    final TcpNetwork network = new TcpNetwork("cluster", null, 1);
    final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    Host(String id) {
      this.id = id;
    }

    NodeEndpoint bindEndpoint() throws IOException {
      return NodeEndpoint.newBuilder()
          .setId(id)
          .setHost("127.0.0.1")
          .setNodePort(network.bind("127.0.0.1", 0))
          .setUrl(server.getUrl().toString())
          .build();
    }

    URI resolvePath(String path) {
      return URI.create(server.getUrl() + "/v1/sites/" + SITE + path);
    }
  }

  @BeforeEach
  @Timeout(60)
  void startCopies(@TempDir Path directory) throws Exception {
    List<NodeEndpoint> nodes = List.of(primary.bindEndpoint(), replica.bindEndpoint());
    SiteAssignment assignment = TestDirectives.createMessage(TestDirectives.createSeed(nodes));
    for (Host host : List.of(primary, replica)) {
      NodeEndpoint endpoint = host == primary ? nodes.getFirst() : nodes.getLast();
      var runtime = executors.createRuntime(host.network, new FileDisk(directory.resolve(host.id)));
      var service =
          new IngestionService(
              runtime, TestDirectives.createSettings(SITE, endpoint, nodes), host.metrics);
      host.routes.addSite(service, loadedSequence::get);
      services.add(service);
      service.start();
      runtime.loop().execute(() -> service.getLog().assign(assignment));
    }
    while (!services.stream().allMatch(service -> service.getLog().isReplicating())) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void stopCopies() {
    client.close();
    services.forEach(service -> service.close().join());
    for (Host host : List.of(primary, replica)) {
      host.server.close();
      host.network.close();
    }
    executors.close();
  }

  @Test
  void checksListsAndExpiresPartitions() throws Exception {
    String receipt = "{\"id\":[\"03\",7],\"items\":[\"tea\"]}";
    assertReply(
        200,
        "{\"timeZone\":null,\"dayStart\":\"00:00\",\"stored\":false}",
        sendRequest(primary, "GET", "/day-rule"));
    putJson(
        "a?operation=insert&idFields=till,bon&date=2026-03-02&timeZone=Asia/Tokyo&dayStart=04:00",
        receipt);
    assertReply(
        200,
        "\"Asia/Tokyo\",\"dayStart\":\"04:00\",\"stored\":true",
        sendRequest(primary, "GET", "/day-rule"));
    assertReply(
        200,
        "{\"date\":\"2026-03-02\",\"kind\":\"receipts\",\"basketCount\":1,\"batchCount\":1,\"idFields\":[\"till\",\"bon\"]",
        sendRequest(primary, "GET", "/partitions"));
    String input = "{'partitions':[{'date':'2026-03-02','basketCount':1}]}";
    assertReply(200, "\"action\":\"compare\"", postCheck("insert&idFields=bon,till", input));
    assertReply(409, "as receipts", postCheck("create", input));
    for (String body :
        List.of(
            "",
            "[",
            "{'partitions':[{}]}",
            input.replace("1}", "1,'contentHash':{}}"),
            input.replace("02'", "32'"))) {
      assertReply(400, "INVALID_ARGUMENT", postCheck("create", body));
    }
    for (String query :
        List.of("", "?fromDate=2026-03-02", "?allDates=true&toDate=2026-03-02", "?source=")) {
      assertReply(400, "INVALID_ARGUMENT", sendRequest(primary, "DELETE", "/partitions" + query));
    }
    assertReply(
        200,
        "{\"sequence\":2,\"basketCount\":1,\"batchCount\":1,\"purgedBasketCount\":0,\"purgedBatchCount\":0,\"keptBatchCount\":0}",
        sendRequest(primary, "DELETE", "/partitions?allDates=true"));
    putText("b?operation=create&date=none", "tea");
    assertReply(200, "\"date\":null", sendRequest(replica, "GET", "/batches"));
  }

  @Test
  void refusesContradictoryParametersOfALoad() throws Exception {
    for (String query :
        List.of(
            "merge&date=none",
            "create",
            "create&date=none&replace=true",
            "create&date=none&source=s",
            "create&date=none&idFields=id",
            "insert&date=none",
            "insert&date=none&stage=true",
            "insert&date=none&idFields=a,A",
            "claim&date=none&claim=a",
            "create&date=none&timeZone=UTC",
            "overwrite&date=2026-03-02",
            "overwrite&date=2026-03-02&fromDate=2026-03-02",
            "overwrite&date=2026-03-02&fromDate=2000-01-01&toDate=2026-03-02")) {
      assertReply(400, "INVALID_ARGUMENT", putText("a?operation=" + query, "tea"));
    }
    assertEquals("", sendRequest(primary, "GET", "/log").body());
  }

  private HttpResponse<String> postCheck(String operation, String body) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(primary.resolvePath("/loads/check?operation=" + operation))
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  @Test
  void primaryWithoutItsReplicaServesOnlyPlainListings() throws Exception {
    putText("a", "1\n");
    services.removeLast().close().join();
    for (String path : List.of("/partitions", "/day-rule")) {
      assertReply(503, "REPLICA_UNAVAILABLE", sendRequest(primary, "GET", path));
    }
    assertReply(503, "REPLICA_UNAVAILABLE", sendRequest(primary, "POST", "/clock/confirm"));
    for (String path : List.of("/log", "/batches", "/batches/a")) {
      assertReply(200, "\"sequence\":1", sendRequest(primary, "GET", path));
      assertReply(503, "REPLICA_UNAVAILABLE", sendRequest(primary, "GET", path + "?current=true"));
    }
    primary.dictionary.encodeNames(
        IntStream.range(0, 300_000).mapToObj("item-%d"::formatted).toArray(String[]::new));
    assertReply(503, "REPLICA_UNAVAILABLE", putText("new", "milk\n"));
  }

  @Test
  void replicaRedirectsCurrentListings() throws Exception {
    putText("a", "1\n");
    for (String path : List.of("/log", "/batches", "/batches/a")) {
      String target = path + "?current=true";
      assertReply(200, "\"sequence\":1", sendRequest(primary, "GET", target));
      assertEquals(
          Optional.of(primary.resolvePath(target).toString()),
          sendRequest(replica, "GET", target).headers().firstValue("Location"));
    }
  }

  @Test
  void newItemsAreRefusedWhileTheWindowHasTooMany() throws Exception {
    assertReply(200, "\"sequence\":1", putText("repeated", "expired-item\n"));
    String[] names =
        IntStream.range(0, 300_000).mapToObj("item-%d"::formatted).toArray(String[]::new);
    int[] codes = primary.dictionary.encodeNames(names);

    assertReply(413, "distinct items", putText("new", "item-1 milk\n"));
    assertReply(200, "\"sequence\":2", putText("known", "item-1 item-299999\n"));
    assertReply(200, "\"duplicate\":true", putText("repeated", "expired-item\n"));

    primary.dictionary.addReferences(codes, -1);
    assertEquals(0, primary.dictionary.estimateReusableBytes());
    assertReply(200, "\"sequence\":3", putText("new", "item-1 milk\n"));
  }

  /** Sends a batch whose 15,000 names take 0.75 MB of the limit of 8.4 MB. */
  private HttpResponse<String> putUniqueItems(String path, int number) throws Exception {
    return putText(
        path,
        IntStream.range(0, 15_000)
            .mapToObj(index -> number + "-" + index + "\n")
            .collect(Collectors.joining()));
  }

  private void fillUnchargedCodes() {
    primary.dictionary.encodeNames(
        IntStream.range(1, ItemDictionary.FIRST_WIDE_CODE)
            .mapToObj(Integer::toString)
            .toArray(String[]::new));
  }

  @Test
  void commitIsRefusedIfItsPartsTogetherHaveTooManyItems() throws Exception {
    fillUnchargedCodes();
    for (int part = 1; part <= 12; part++) {
      assertReply(
          200, "sequence", putUniqueItems("many." + part + "?date=2020-01-01&stage=true", part));
      assertReply(
          200, "sequence", putUniqueItems("equal." + part + "?date=2020-01-02&stage=true", 0));
    }
    assertReply(
        413, "distinct items", putText("many?date=2020-01-01&replaceDates=true&parts=12", "1\n"));
    assertReply(
        200, "sequence", putText("equal?date=2020-01-02&replaceDates=true&parts=12", "1\n"));
  }

  @Test
  void itemsOfOtherSitesInTheProcessOfTheReplicaCountTowardTheLimit() throws Exception {
    fillUnchargedCodes();
    int[] codes =
        replica.dictionary.encodeNames(
            IntStream.range(0, 250_000).mapToObj(item -> "o" + item).toArray(String[]::new));
    assertReply(200, "sequence", putText("known", "1 2\n"));
    assertReply(413, "the replica's process", putUniqueItems("new", 1));

    replica.dictionary.addReferences(codes, -1);
    assertReply(200, "sequence", putText("known-again", "1 2\n"));
    assertReply(200, "sequence", putUniqueItems("new", 1));
  }

  @Test
  void batchWaitsWhileUnloadedOnesMayReachTheItemLimit() throws Exception {
    fillUnchargedCodes();
    loadedSequence.set(0);
    for (int number = 1; number <= 11; number++) {
      assertReply(200, "sequence", putUniqueItems("batch-" + number, number));
    }
    assertReply(503, "OVERLOADED", putUniqueItems("last", 0));
    assertReply(200, "sequence", putText("known", "1 2\n"));

    loadedSequence.set(11);
    assertReply(200, "sequence", putUniqueItems("last", 0));
  }

  @Test
  void dateIsNeverIgnored() throws Exception {
    assertReply(400, "percent-encoded", putText("a?date=%FF", "1\n"));
    assertReply(400, "repeated", putText("a?date=2020-01-01&date=2020-01-02", "1\n"));
    putBatch(
        "a?date=2020-01-01", "1\n".getBytes(UTF_8), "Content-Type", "text/plain; charset=utf8mb4");
    assertReply(200, "2020-01-01", sendRequest(primary, "GET", "/log"));
  }

  @Test
  void insertsExpiresAndListsOperations() throws Exception {
    assertReply(
        200,
        "{\"sequence\":1,\"basketCount\":2,\"duplicate\":false}",
        putText("a?date=2020-02-29", "1 2\n\n3\n"));
    String duplicate = "{\"sequence\":1,\"basketCount\":2,\"duplicate\":true}";
    assertReply(
        200,
        duplicate,
        putBatch(
            "a", "[\"2\",\"1\"]\n[\"3\"]".getBytes(UTF_8), "Content-Type", "application/x-ndjson"));
    assertReply(200, duplicate, putGzip(compressBytes("2\t1 1\r\n3".getBytes(UTF_8))));
    assertReply(409, "BATCH_CONFLICT", putText("a", "1 02\n3\n"));
    assertReply(
        200,
        "{\"sequence\":2,\"basketCount\":2,\"duplicate\":false}",
        sendRequest(primary, "DELETE", "/batches/a"));
    assertReply(404, "no batch b", sendRequest(primary, "DELETE", "/batches/b"));
    assertReply(200, "\"basketCount\":0", putText("%C3%A9%20+%22%2F?date=2020-03-01", ""));
    for (Host host : List.of(primary, replica)) {
      assertEquals(
          """
          {"sequence":2,"type":"expire","batchId":"a","basketCount":2,"date":"2020-02-29"}
          {"sequence":3,"type":"insert","batchId":"é +\\"/","basketCount":0,"date":"2020-03-01"}
          """,
          sendRequest(host, "GET", "/log?from=2").body());
    }
    String metrics = primary.metrics.scrape();
    assertTrue(metrics.contains("bordermine_log_sequence{site=\"site-000\"} 3"), metrics);
    assertTrue(metrics.contains("bordermine_ingestion_acknowledgement_seconds_count 5"), metrics);
  }

  @Test
  void skipsRefusesAndReplacesReceipts() throws Exception {
    String first = "{\"id\":\"1001\",\"items\":[\"a\",\"b\"]}\n";
    String changed = "{\"items\": [\"a\"], \"id\": 1001}\n[\"c\"]\n";
    assertReply(
        200,
        "\"basketCount\":1,\"duplicate\":false,\"skippedCount\":1",
        putJson("a?date=2027-01-01", first + first));
    assertReply(
        200,
        "\"basketCount\":0,\"duplicate\":false,\"skippedCount\":1",
        putJson("b?date=2027-01-01", first));
    assertReply(200, "\"skippedCount\":0", putJson("c?date=2027-01-02", first));
    assertReply(
        409,
        "other content",
        putJson("a?date=2027-01-01", (first + first).replace("1001", "1002")));
    assertReply(409, "'1001'", putJson("d?date=2027-01-01", changed));
    assertReply(409, "baskets 1 and 2", putJson("d?date=2027-01-03", first + changed));
    assertReply(
        200,
        "{\"sequence\":4,\"basketCount\":2,\"duplicate\":false,\"skippedCount\":0,\"replacedCount\":1}",
        putJson("d?date=2027-01-01&replace=true", changed));
    assertReply(200, "\"basketCount\":0", sendRequest(primary, "DELETE", "/batches/a"));

    assertReply(200, "\"type\":\"expire\"", sendRequest(replica, "GET", "/batches/a"));
    assertReply(404, "no batch e", sendRequest(replica, "GET", "/batches/e"));
    assertEquals(
        2, sendRequest(replica, "GET", "/batches?toDate=2027-01-01").body().lines().count());
    assertEquals(
        1, sendRequest(replica, "GET", "/batches?prefix=a&prefix=c").body().lines().count());
    assertEquals(1, sendRequest(replica, "GET", "/batches?expired=true").body().lines().count());
  }

  @Test
  void uploadThatEndsEarlyIsNeverCommitted() throws Exception {
    var members = new ByteArrayOutputStream();
    members.write(compressBytes("1 2\n".getBytes(UTF_8)));
    members.write(compressBytes("3 4\n".getBytes(UTF_8)));
    for (String encoding : List.of("identity", "gzip")) {
      String body = encoding.equals("gzip") ? members.toString(ISO_8859_1) : "1 2\n3 4\n";
      for (int size = 0; size < body.length(); size++) {
        String part = body.substring(0, size);
        String chunk = size == 0 ? "" : Integer.toHexString(size) + "\r\n" + part + "\r\n";
        sendAndDisconnect(encoding, "Content-Length: " + body.length() + "\r\n\r\n" + part);
        sendAndDisconnect(encoding, "Transfer-Encoding: chunked\r\n\r\n" + chunk);
      }
    }
    for (int size = members.size() / 2 + 1; size < members.size(); size++) {
      assertReply(400, "gzip", putGzip(Arrays.copyOf(members.toByteArray(), size)));
    }
    assertReply(
        200,
        "{\"sequence\":1,\"basketCount\":2,\"duplicate\":false}",
        putGzip(members.toByteArray()));
  }

  @Test
  void refusesBadInputAndLogsNothing() throws Exception {
    assertReply(
        400, "line 2", putBatch("a", new byte[] {'1', '\n', -1}, "Content-Type", "text/plain"));
    assertReply(
        400,
        "line 2",
        putBatch("a", "[\"1\"]\n{".getBytes(UTF_8), "Content-Type", "application/x-ndjson"));
    assertReply(400, "text/csv", putBatch("a", "1,2".getBytes(UTF_8), "Content-Type", "text/csv"));
    assertReply(400, "YYYY-MM-DD", putText("a?date=2027-02-30", "1"));
    assertReply(400, "YYYY-MM-DD", putText("a?date=%2B999999999-01-01", "1"));
    assertReply(400, "expected date", putText("a?Date=2027-02-01", "1"));
    assertReply(413, "limit of 256", putText("a".repeat(257), "1"));
    assertReply(400, "gzip", putGzip("1 2".getBytes(UTF_8)));
    assertReply(400, "gzip", putGzip(Arrays.copyOf(compressBytes("1 2\n3 4".getBytes(UTF_8)), 15)));
    assertReply(
        413, "limit of " + MAX_BODY_BYTES, putGzip(compressBytes(new byte[MAX_BODY_BYTES + 1])));
    assertReply(413, "line 2", putText("a", "1\n" + "x".repeat(1025)));
    assertReply(400, "from", sendRequest(primary, "GET", "/log?from=-1"));
    assertReply(400, "no automatic window", sendRequest(primary, "POST", "/clock/confirm"));
    assertReply(200, "\"sequence\":1,", putText("a", "1\n".repeat(MAX_BODY_BYTES / 2)));
  }

  @Test
  void clientThatSendsItsWholeBodyBeforeReadingReceivesTheReply() throws IOException {
    int size = 32 << 20;
    assertEquals("HTTP/1.1 413", putBlocking(primary, "a", size, 1));
    assertEquals("HTTP/1.1 413", putBlocking(primary, "a", size, size));
    assertEquals("HTTP/1.1 400", putBlocking(primary, "a?date=x", size, size));
    assertEquals("HTTP/1.1 307", putBlocking(replica, "a", size, size));
  }

  @Test
  void replicaRedirectsWritesToThePrimary() throws Exception {
    String path = "/batches/a%20b?date=2027-01-01";
    HttpResponse<String> response = sendRequest(replica, "PUT", path);
    assertEquals(307, response.statusCode());
    assertEquals(
        Optional.of(primary.resolvePath(path).toString()),
        response.headers().firstValue("Location"));
  }

  @Test
  void withoutReplicaRefusesWritesAndServesTheLog() throws Exception {
    putText("a", "1");
    services.getLast().close().join();
    HttpResponse<String> response = putText("b", "1");
    assertReply(503, "REPLICA_UNAVAILABLE", response);
    assertTrue(response.headers().firstValue("Retry-After").isPresent());
    assertEquals(1, sendRequest(primary, "GET", "/log").body().lines().count());
  }

  @Test
  void listingsShowNoUncommittedOperation() throws Exception {
    putText("monday?date=2026-03-02", "1\n2\n");
    putText("tuesday?date=2026-03-03", "1\n2\n3\n");
    putText("fix.1?date=2026-03-04&stage=true", "4\n");
    List<String> paths =
        List.of(
            "/log",
            "/batches",
            "/batches?expired=true",
            "/batches/monday",
            "/batches/tuesday",
            "/batches/fix.1",
            "/batches/fix");
    List<String> committed = readListings(paths);
    IngestionService site = services.getFirst();
    var options = new InsertOptions(InsertOptions.Mode.REPLACE_DATES, false, 1);
    EncodedBatch batch = EncodedBatch.of(TestBatches.createBatch("fix"));
    CompletableFuture<?> lastWrite;
    // The replica confirms nothing while its index is locked.
    synchronized (services.getLast().getLog().getIndex()) {
      var _ = site.expireBatch("monday");
      lastWrite = site.insertBatch("fix", LocalDate.of(2026, 3, 3), batch, options);
      while (site.getLog().getIndex().getTail().sequence() < 5 && !lastWrite.isDone()) {
        Thread.sleep(1);
      }
      assertEquals(committed, readListings(paths));
    }
    lastWrite.join();
    assertReply(200, "\"basketCount\":0", sendRequest(primary, "GET", "/batches/tuesday"));
  }

  private List<String> readListings(List<String> paths) throws Exception {
    List<String> bodies = new ArrayList<>();
    for (String path : paths) {
      bodies.add(sendRequest(primary, "GET", path).body());
    }
    return bodies;
  }

  private HttpResponse<String> putText(String target, String text) throws Exception {
    return putBatch(target, text.getBytes(UTF_8), "Content-Type", "text/plain; charset=UTF-8");
  }

  private HttpResponse<String> putJson(String target, String text) throws Exception {
    return putBatch(target, text.getBytes(UTF_8), "Content-Type", "application/x-ndjson");
  }

  private void sendAndDisconnect(String encoding, String remainder) throws IOException {
    URI url = primary.server.getUrl();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      socket.setSoTimeout(20_000);
      String request =
          "PUT /v1/sites/%s/batches/a HTTP/1.1\r\nHost: %s\r\nContent-Type: text/plain\r\nContent-Encoding: %s\r\n%s"
              .formatted(SITE, url.getAuthority(), encoding, remainder);
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      socket.shutdownOutput();
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertFalse(reply.startsWith("HTTP/1.1 200"), reply);
    }
  }

  private HttpResponse<String> putGzip(byte[] body) throws Exception {
    return putBatch("a", body, "Content-Type", "text/plain", "Content-Encoding", "gzip");
  }

  private HttpResponse<String> putBatch(String target, byte[] body, String... headers)
      throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(primary.resolvePath("/batches/" + target))
            .headers(headers)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  private HttpResponse<String> sendRequest(Host host, String method, String path) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(host.resolvePath(path))
            .method(method, HttpRequest.BodyPublishers.noBody()));
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(
        request.timeout(Duration.ofSeconds(60)).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static String putBlocking(Host host, String target, int contentLength, int sentBytes)
      throws IOException {
    URI url = host.server.getUrl();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      socket.setSoTimeout(20_000);
      String head =
          "PUT /v1/sites/%s/batches/%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(SITE, target, url.getAuthority(), contentLength);
      socket.getOutputStream().write(head.getBytes(UTF_8));
      socket.getOutputStream().write(new byte[sentBytes]);
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }
  }

  private static byte[] compressBytes(byte[] content) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(content);
    }
    return bytes.toByteArray();
  }

  private static void assertReply(int status, String expectedPart, HttpResponse<String> response) {
    assertEquals(status, response.statusCode(), response.body());
    assertTrue(response.body().contains(expectedPart), response.body());
  }
}
