package io.bordermine.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ClientTls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends single HTTP requests to the processes that {@code cluster.json} lists. */
final class HttpApi {
  static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();
  private static final int MAX_REDIRECTS = 5;

  private final JsonNode cluster;
  private final Map<String, URI> urlsByProcess = new HashMap<>();
  private final HttpClient client;
  private final String token;
  private final Duration timeout;

  record Reply(int status, List<String> lines) {
    List<JsonNode> parseLines() {
      assertEquals(200, status, lines::toString);
      return lines.stream().map(JSON::readTree).toList();
    }

    JsonNode parseLastLine() {
      return JSON.readTree(lines.getLast());
    }

    /** Returns the code of the error in the last line, or an empty string. */
    String getErrorCode() {
      return parseLastLine().at("/error/code").asString("");
    }

    void assertError(int expectedStatus, String expectedCode) {
      assertEquals(expectedStatus, status, lines::toString);
      assertEquals(expectedCode, getErrorCode(), lines::toString);
      assertFalse(parseLastLine().at("/error/message").asString("").isEmpty());
    }
  }

  /**
   * Reads {@code clusterFile}.
   *
   * @param token empty for a cluster without credentials
   * @param timeout applies to the headers of a reply, and again to its body
   */
  HttpApi(Path clusterFile, String token, Duration timeout) {
    this.token = token;
    this.timeout = timeout;
    cluster = JSON.readTree(clusterFile);
    for (JsonNode process : cluster.get("processes")) {
      urlsByProcess.put(process.get("id").asString(), URI.create(process.get("url").asString()));
    }
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (cluster.has("caFile")) {
      builder.sslContext(
          ClientTls.createContext(clusterFile.resolveSibling(cluster.get("caFile").asString())));
    }
    client = builder.build();
  }

  HttpApi(Path clusterFile) {
    this(clusterFile, "", Duration.ofMinutes(2));
  }

  List<String> listSites() {
    return cluster.get("sites").valueStream().map(site -> site.get("id").asString()).toList();
  }

  List<String> listProcesses() {
    return urlsByProcess.keySet().stream().sorted().toList();
  }

  List<String> listProcesses(String role) {
    return cluster
        .get("processes")
        .valueStream()
        .filter(process -> process.get("role").asString().equals(role))
        .map(process -> process.get("id").asString())
        .toList();
  }

  /** Returns the process ids of the primary and the replica. */
  List<String> listCopies(String site) {
    JsonNode entry = cluster.get("sites").get(listSites().indexOf(site));
    return List.of(entry.get("primary").asString(), entry.get("replica").asString());
  }

  /** Returns the process ids of the first copies, and then of the spares. */
  List<String> listNodes(String site) {
    JsonNode spares = cluster.get("sites").get(listSites().indexOf(site)).path("spares");
    return Stream.concat(listCopies(site).stream(), spares.valueStream().map(JsonNode::asString))
        .toList();
  }

  /** Returns {@code copy}, or any node of a site whose copies may move to a spare. */
  String chooseNode(String site, String copy) {
    List<String> nodes = listNodes(site);
    return nodes.size() == 2 ? copy : nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }

  URI getUrl(String processId, String path) {
    return requireNonNull(urlsByProcess.get(processId)).resolve(path);
  }

  URI getBatchUrl(String site, String batchId) {
    return getUrl(
        chooseNode(site, listCopies(site).getFirst()), "/v1/sites/" + site + "/batches/" + batchId);
  }

  Reply insertBatch(String site, String batchId, String text)
      throws IOException, InterruptedException {
    return sendRequest("PUT", getBatchUrl(site, batchId), "text/plain", text, _ -> {});
  }

  Reply expireBatch(String site, String batchId) throws IOException, InterruptedException {
    return sendRequest("DELETE", getBatchUrl(site, batchId), "text/plain", "", _ -> {});
  }

  Reply sendGet(String processId, String path) throws IOException, InterruptedException {
    return sendRequest("GET", getUrl(processId, path), "text/plain", "", _ -> {});
  }

  /** Returns the status of {@code /health/ready}, or 0 if the process does not listen. */
  int getReadinessStatus(String processId) throws InterruptedException {
    try {
      return sendGet(processId, "/health/ready").status();
    } catch (IOException notListening) {
      return 0;
    }
  }

  Reply sendPost(String processId, String path, Map<String, ?> body, Consumer<String> onLine)
      throws IOException, InterruptedException {
    return sendRequest(
        "POST", getUrl(processId, path), "application/json", JSON.writeValueAsString(body), onLine);
  }

  Reply sendQuery(Map<String, ?> body) throws IOException, InterruptedException {
    return sendPost(listProcesses("coordinator").getFirst(), "/v1/queries", body, _ -> {});
  }

  /** Follows redirects, and passes each line of a 200 reply to {@code onLine} as it arrives. */
  Reply sendRequest(
      String method, URI url, String contentType, String body, Consumer<String> onLine)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Content-Type", contentType)
            .timeout(timeout);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    for (int redirectCount = 0; redirectCount <= MAX_REDIRECTS; redirectCount++) {
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
      int status = response.statusCode();
      List<String> lines = readLines(response.body(), status == 200 ? onLine : _ -> {});
      assertTrue(
          status != 503
              || url.getPath().equals("/health/ready")
              || response.headers().firstValue("Retry-After").isPresent(),
          () -> url + " returned 503 without Retry-After: " + lines);
      if (status != 307) {
        return new Reply(status, lines);
      }
      request.uri(URI.create(response.headers().firstValue("Location").orElseThrow()));
    }
    throw new IOException(url + " redirected more than " + MAX_REDIRECTS + " times");
  }

  private List<String> readLines(InputStream body, Consumer<String> onLine) throws IOException {
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          try {
            body.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    List<String> lines = new ArrayList<>();
    try (var reader = new BufferedReader(new InputStreamReader(body, UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lines.add(line);
        onLine.accept(line);
      }
    }
    return lines;
  }
}
