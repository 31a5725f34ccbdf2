package io.bordermine.cli.cluster;

import io.bordermine.client.ClientTls;
import io.bordermine.node.configuration.ClusterConfiguration;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;

/** A client of {@code /health/ready}. */
public final class ReadinessProbe implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterConfiguration cluster;
  private final HttpClient client;

  public ReadinessProbe(Path directory, ClusterConfiguration cluster) {
    this.cluster = cluster;
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (cluster.caFile() != null) {
      builder.sslContext(ClientTls.createContext(directory.resolve(cluster.caFile())));
    }
    client = builder.build();
  }

  /** Returns an empty string if the process is ready. */
  public String fetchNotReadyReason(String processId) throws InterruptedException {
    try {
      HttpResponse<String> response = sendRequest(processId, "/health/ready");
      // Another cluster on the same ports also answers 200.
      boolean ready = response.statusCode() == 200 && response.body().contains(cluster.clusterId());
      return ready ? "" : "status %d: %.800s".formatted(response.statusCode(), response.body());
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Returns whether the process of a local cluster answers that it does not run {@code site}. */
  boolean lacksSite(String processId, String site) throws InterruptedException {
    try {
      return sendRequest(processId, "/v1/sites/" + site + "/log?from=" + Long.MAX_VALUE)
              .statusCode()
          == 404;
    } catch (IOException notListening) {
      return false;
    }
  }

  private HttpResponse<String> sendRequest(String processId, String path)
      throws IOException, InterruptedException {
    URI url = cluster.getProcess(processId).url().resolve(path);
    return client.send(
        HttpRequest.newBuilder(url).timeout(REQUEST_TIMEOUT).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
