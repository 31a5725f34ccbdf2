package io.bordermine.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.ClusterFixture;
import io.bordermine.systemtests.faults.HttpApi.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Overloads a cluster in several ways while ordinary clients must keep getting right answers. */
@Tag("large-data")
final class ClusterOverloadTest {
  private static final String COORDINATOR = "coordinator-0";
  private static final int STALLED_CLIENTS_PER_ENDPOINT = 20;

  /** More than a coordinator admits at a time. */
  private static final int EXCESSIVE_QUERY_COUNT = 400;

  /** The limit, less the slots that the stalled clients and the load's analysts may hold. */
  private static final int MIN_ADMITTED_QUERY_COUNT = 256 - STALLED_CLIENTS_PER_ENDPOINT - 5;

  private final List<Socket> sockets = new ArrayList<>();

  @Test
  void overloadHarmsNoOtherClient(@TempDir Path directory) throws Exception {
    try (var fixture = ClusterFixture.startCluster(directory, "--sites=2", "--site-processes=2")) {
      var api = new HttpApi(fixture.getClusterFile());
      try (var load = new RecordedLoad(api, 1)) {
        load.waitForProgress();
        long failedWriteCount = load.countFailedWrites();
        stallClients(api, load);
        System.out.println("with stalled clients, progress took " + load.waitForProgress());
        sendHugeQuery(api, load);
        closeSockets();
        assertEquals(failedWriteCount, load.countFailedWrites());
        exceedQueryLimit(api, fixture);
        System.out.println("after excess queries, progress took " + load.waitForProgress());
        load.checkHistory();
      } finally {
        closeSockets();
      }
    }
  }

  /** Opens queries and downloads that nobody reads, and uploads that never finish. */
  private void stallClients(HttpApi api, RecordedLoad load) throws Exception {
    List<String> basket = createBasket(17);
    load.insertBatch("site-000", List.of(basket, basket, basket));
    var answer =
        api.sendQuery(Map.of("minCount", 3, "limit", 0, "allowLag", "none")).parseLastLine();
    assertTrue(answer.path("itemsetCount").asLong(0) > 1 << basket.size(), answer::toString);
    URI resultUrl = api.getUrl(COORDINATOR, "/v1/results/" + answer.get("resultId").asString());
    for (int index = 0; index < STALLED_CLIENTS_PER_ENDPOINT; index++) {
      openQuery(api, "{\"minCount\": 3, \"limit\": 1000000}");
      openRequest("GET", resultUrl, "", 0);
      openRequest("PUT", api.getBatchUrl("site-000", "unfinished-" + index), "a b\n", 30_000_000);
    }
  }

  private static void sendHugeQuery(HttpApi api, RecordedLoad load) throws Exception {
    load.insertBatch("site-001", List.of(createBasket(60)));
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Reply> reply =
          executor.submit(
              () -> api.sendQuery(Map.of("minCount", 1, "limit", 0, "allowLag", "none")));
      do {
        System.out.println("with a huge query, progress took " + load.waitForProgress());
      } while (!reply.isDone());
      reply.get().assertError(200, "RESULT_TOO_LARGE");
    }
  }

  /** Paused sites keep the admitted queries waiting, so only a disconnect frees their slots. */
  private void exceedQueryLimit(HttpApi api, ClusterFixture fixture) throws Exception {
    for (String id : api.listProcesses("site")) {
      fixture.pauseProcess(id);
    }
    for (int index = 0; index < EXCESSIVE_QUERY_COUNT; index++) {
      openQuery(api, "{\"minSupport\": 0.05, \"allowLag\": \"none\", \"exactOnly\": true}");
    }
    Map<String, Object> query = Map.of("minSupport", 0.05, "timeoutMs", 100, "limit", 0);
    checkAdmission(api);
    closeSockets();
    ClusterFixture.waitUntil(
        "disconnected queries are cancelled", () -> countActiveQueries(api) < 10);
    ClusterFixture.waitUntil("a query is admitted", () -> api.sendQuery(query).status() == 200);
    for (String id : api.listProcesses("site")) {
      fixture.resumeProcess(id);
    }
  }

  /** Checks the open queries themselves: a later query may get a slot that another client frees. */
  private void checkAdmission(HttpApi api) throws Exception {
    Map<Socket, String> responses = new HashMap<>();
    ClusterFixture.waitUntil(
        "a query is refused", () -> !readCompletedResponses(responses).isEmpty());
    ClusterFixture.waitUntil(
        "the admitted queries wait", () -> countActiveQueries(api) >= MIN_ADMITTED_QUERY_COUNT);
    List<String> completed = readCompletedResponses(responses);
    assertTrue(sockets.size() - completed.size() >= MIN_ADMITTED_QUERY_COUNT);
    for (String response : completed) {
      assertTrue(
          response.matches("(?s)HTTP/1.1 503.*Retry-After.*")
              && response.contains("OVERLOADED")
              && response.contains("concurrent queries"),
          response);
    }
  }

  private List<String> readCompletedResponses(Map<Socket, String> responses) throws IOException {
    for (Socket socket : sockets) {
      var input = socket.getInputStream();
      responses.merge(
          socket, new String(input.readNBytes(input.available()), UTF_8), String::concat);
    }
    return responses.values().stream().filter(response -> response.contains("}")).toList();
  }

  private static int countActiveQueries(HttpApi api) throws Exception {
    return api.sendGet(COORDINATOR, "/v1/status").parseLastLine().get("activeQueryCount").asInt();
  }

  private static List<String> createBasket(int itemCount) {
    return IntStream.range(0, itemCount).mapToObj(item -> "long-" + item).toList();
  }

  private void openQuery(HttpApi api, String body) throws IOException {
    openRequest("POST", api.getUrl(COORDINATOR, "/v1/queries"), body, body.length());
  }

  private void openRequest(String method, URI url, String body, int contentLength)
      throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    String contentType = method.equals("POST") ? "application/json" : "text/plain";
    String request =
        "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, url.getPath(), url.getAuthority(), contentType, contentLength, body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  private void closeSockets() throws IOException {
    while (!sockets.isEmpty()) {
      sockets.removeLast().close();
    }
  }
}
