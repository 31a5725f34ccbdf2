package io.bordermine.client;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes one attempt at a request: credentials, redirects and error responses. */
final class HttpTransport implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LEADER_CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_REDIRECTS = 3;
  private static final int MAX_ERROR_BYTES = 1 << 20;

  private final HttpClient httpClient;
  private final @Nullable String ownToken;
  private final List<URI> coordinatorUrls;

  /** Of the node that has last accepted a request. */
  private volatile String lastAuthority = "";

  HttpTransport(ClientSettings settings) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (settings.caFile() != null) {
      builder.sslContext(ClientTls.createContext(settings.caFile()));
    }
    httpClient = builder.build();
    ownToken = settings.token();
    coordinatorUrls = settings.queryUrls();
  }

  /**
   * Sends {@code request} to {@code nodeUrl}. Redirects are followed here because the JDK drops the
   * Authorization header when the origin changes.
   *
   * @param idleTimeout the longest silence to accept from a node that answers health checks
   * @param onSuccess receives the URL of the node that accepted the request
   */
  <T> T sendRequest(
      URI nodeUrl,
      @Nullable String token,
      ApiRequest request,
      Duration idleTimeout,
      SilentNode silentNode,
      Consumer<URI> onSuccess,
      ResponseReader<T> reader)
      throws IOException, InterruptedException {
    URI url = nodeUrl.resolve(request.target());
    for (int redirectCount = 0; redirectCount <= MAX_REDIRECTS; redirectCount++) {
      silentNode.failIfAvoided(url);
      String authority = url.getAuthority();
      try (MonitoredExchange exchange =
          new MonitoredExchange(
              httpClient,
              silentNode.addHeader(buildRequest(url, token, request)).build(),
              idleTimeout,
              authority.equals(lastAuthority),
              () -> createSearch(authority))) {
        HttpResponse<InputStream> response = exchange.awaitResponse();
        if (response.statusCode() / 100 == 2) {
          lastAuthority = authority;
          onSuccess.accept(url.resolve("/"));
          boolean compressed = response.headers().allValues("Content-Encoding").contains("zstd");
          return exchange.readBody(compressed ? addDecompression(reader) : reader);
        }
        byte[] body = exchange.readBody(stream -> stream.readNBytes(MAX_ERROR_BYTES));
        String location = response.headers().firstValue("Location").orElse(null);
        if (response.statusCode() != 307 || location == null) {
          throw ApiException.fromResponse(response.statusCode(), body, getRetryAfter(response));
        }
        url = url.resolve(location);
      } catch (HttpTimeoutException e) {
        silentNode.recordTimeout(url);
        throw e;
      }
    }
    throw new IOException("more than " + MAX_REDIRECTS + " redirects");
  }

  @Nullable String getOwnToken() {
    return ownToken;
  }

  /** The search has nobody to ask unless {@code authority} is a coordinator. */
  private SuccessorSearch createSearch(String authority) {
    List<URI> peers =
        coordinatorUrls.stream().filter(url -> !url.getAuthority().equals(authority)).toList();
    List<HttpRequest> checks = new ArrayList<>();
    for (URI peer : peers.size() < coordinatorUrls.size() ? peers : List.<URI>of()) {
      try {
        checks.add(
            buildRequest(peer.resolve("/v1/status"), ownToken, new ApiRequest("HEAD", "", null))
                .timeout(LEADER_CHECK_TIMEOUT)
                .build());
      } catch (IOException | BordermineException e) {
        // A request to that peer reports why it cannot get the token.
      }
    }
    return new SuccessorSearch(httpClient, authority, checks);
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private static <T> ResponseReader<T> addDecompression(ResponseReader<T> reader) {
    return body -> {
      try (InputStream decompressed = new ZstdInputStreamNoFinalizer(body)) {
        return reader.readBody(decompressed);
      }
    };
  }

  private static HttpRequest.Builder buildRequest(
      URI url, @Nullable String token, ApiRequest request) throws IOException {
    HttpRequest.Builder builder = HttpRequest.newBuilder(url);
    if (token != null) {
      if (!url.getScheme().equals("https")
          && !InetAddress.getByName(url.getHost()).isLoopbackAddress()) {
        throw Validation.createError(
            "a token is not sent without TLS; use an https URL for " + url.getAuthority());
      }
      builder.header("Authorization", "Bearer " + token);
    }
    // A cluster without TLS is on loopback, where compression gains nothing.
    if (url.getScheme().equals("https")) {
      builder.header("Accept-Encoding", "zstd");
    }
    RequestBody body = request.body();
    return body == null
        ? builder.method(request.method(), BodyPublishers.noBody())
        : builder
            .header("Content-Type", body.contentType())
            .method(request.method(), createPublisher(body.content()));
  }

  /** {@code ofByteArray} would copy the whole content at once. */
  private static HttpRequest.BodyPublisher createPublisher(byte[] content) {
    return content.length == 0
        ? BodyPublishers.noBody()
        : BodyPublishers.fromPublisher(
            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(content)), content.length);
  }

  private static Duration getRetryAfter(HttpResponse<?> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(value -> value.matches("\\d{1,6}"))
        .map(value -> Duration.ofSeconds(Long.parseLong(value)))
        .orElse(Duration.ZERO);
  }
}
