package io.bordermine.systemtests.loading.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Plain HTTP requests, without the product's client. */
public final class HttpSiteApi implements SiteApi {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String NDJSON = "application/x-ndjson";
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.ALWAYS)
          .build();

  private final Map<String, List<URI>> siteUrls;

  public HttpSiteApi(Path clusterFile) {
    siteUrls = ClusterFile.read(clusterFile).getSiteUrls();
  }

  @Override
  public List<String> checkLoad(
      String site, Map<String, Object> parameters, List<Partition> partitions)
      throws InterruptedException {
    JsonNode body = JsonMapper.shared().valueToTree(Map.of("partitions", partitions));
    body.get("partitions")
        .valueStream()
        .filter(entry -> entry.get("contentHash").isNull())
        .forEach(entry -> ((ObjectNode) entry).remove("contentHash"));
    return fetchJson(
            site,
            "POST",
            "loads/check",
            parameters,
            "application/json",
            body.toString().getBytes(UTF_8))
        .get("partitions")
        .valueStream()
        .map(entry -> entry.get("action").asString())
        .toList();
  }

  @Override
  public JsonNode writeBatch(
      String site, String batchId, Map<String, Object> parameters, byte[] body)
      throws InterruptedException {
    return fetchJson(site, "PUT", "batches/" + batchId, parameters, NDJSON, body);
  }

  @Override
  public JsonNode writeTillBatch(
      String site, String batchId, Map<String, Object> parameters, byte[] body)
      throws InterruptedException {
    return writeBatch(site, batchId, parameters, body);
  }

  @Override
  public JsonNode expireBatch(String site, String batchId, Map<String, Object> parameters)
      throws InterruptedException {
    return fetchJson(site, "DELETE", "batches/" + batchId, parameters, NDJSON, new byte[0]);
  }

  @Override
  public JsonNode expirePartitions(String site, Map<String, Object> parameters)
      throws InterruptedException {
    return fetchJson(site, "DELETE", "partitions", parameters, NDJSON, new byte[0]);
  }

  @Override
  public JsonNode adoptBatches(String site, Map<String, Object> parameters)
      throws InterruptedException {
    return fetchJson(site, "POST", "adoptions", parameters, NDJSON, new byte[0]);
  }

  @Override
  public void close() {}

  /** Repeats a request at the nodes of {@code site} in turn, until its outcome is known. */
  HttpResponse<byte[]> sendRequest(String site, String target, HttpRequest.Builder request)
      throws InterruptedException {
    List<URI> urls = Objects.requireNonNull(siteUrls.get(site));
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    for (int attempt = 0; ; attempt++) {
      String failure;
      try {
        HttpResponse<byte[]> response =
            HTTP.send(
                request
                    .uri(urls.get(attempt % urls.size()).resolve(target))
                    .timeout(TIMEOUT)
                    .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        if ((response.statusCode() != 503 && response.statusCode() != 307) || isRetired(response)) {
          return response;
        }
        failure = new String(response.body(), UTF_8);
      } catch (IOException e) {
        failure = e.toString();
      }
      assertTrue(System.nanoTime() - deadline < 0, target + ": " + failure);
      Thread.sleep(Math.min(20L * attempt, 200));
    }
  }

  /** Its 503 lasts until an administrator adds the site again. */
  private static boolean isRetired(HttpResponse<byte[]> response) {
    return response.statusCode() == 503
        && new String(response.body(), UTF_8).contains("is retired");
  }

  private JsonNode fetchJson(
      String site,
      String method,
      String resource,
      Map<String, Object> parameters,
      String contentType,
      byte[] body)
      throws InterruptedException {
    String target =
        parameters.entrySet().stream()
            .map(entry ->
                entry.getKey() + "=" + URLEncoder.encode(entry.getValue().toString(), UTF_8))
            .collect(Collectors.joining("&", "/v1/sites/" + site + "/" + resource + "?", ""));
    HttpResponse<byte[]> response =
        sendRequest(
            site,
            target,
            HttpRequest.newBuilder()
                .header("Content-Type", contentType)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body)));
    JsonNode reply = JsonMapper.shared().readTree(response.body());
    if (Set.of(400, 404, 409, 422).contains(response.statusCode()) || isRetired(response)) {
      throw new RefusedException(reply.at("/error/message").asString());
    }
    assertEquals(200, response.statusCode(), () -> target + ": " + reply);
    return reply;
  }
}
