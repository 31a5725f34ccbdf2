package io.bordermine.systemtests.loading.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Shows the sites what they would see if a client of any interface were killed after its first
 * {@code writeCount} writes: it withholds the reply to the last, and forwards no further request.
 */
public final class CrashProxy implements AutoCloseable {
  private static final byte[] ERROR =
      "{\"error\":{\"code\":\"INVALID_ARGUMENT\",\"message\":\"killed\"}}".getBytes(UTF_8);

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final HttpSiteApi sites;
  private final AtomicInteger remainingCount;
  private final Path clusterFile;
  private final @Nullable List<Callable<?>> lateRequests;

  public CrashProxy(Path originalFile, int writeCount) throws IOException {
    this(originalFile, writeCount, null);
  }

  /**
   * With {@code lateRequests}, the last write is added to them instead of being forwarded, and
   * staged parts do not count as writes.
   */
  CrashProxy(Path originalFile, int writeCount, @Nullable List<Callable<?>> lateRequests)
      throws IOException {
    this.lateRequests = lateRequests;
    sites = new HttpSiteApi(originalFile);
    remainingCount = new AtomicInteger(writeCount);
    JsonNode cluster = JsonMapper.shared().readTree(originalFile);
    for (JsonNode process : cluster.get("processes")) {
      process.asObject().put("url", "http://127.0.0.1:" + server.getAddress().getPort());
    }
    clusterFile =
        Files.writeString(
            Files.createTempFile(originalFile.getParent(), "proxy", ".json"), cluster.toString());
    // The server's one thread takes the requests in turn, so none is in progress after close.
    server.createContext("/v1/sites/", this::forwardRequest);
    server.start();
  }

  /** Returns a {@code cluster.json} that names this proxy for every node. */
  public Path getClusterFile() {
    return clusterFile;
  }

  @Override
  public void close() {
    remainingCount.set(0);
    server.stop(0);
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String target = exchange.getRequestURI().toString();
      var request =
          HttpRequest.newBuilder()
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      for (String name : List.of("Content-Type", "Content-Encoding")) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(value -> request.header(name, value));
      }
      int status = 400;
      byte[] body = ERROR;
      if (remainingCount.get() > 0) {
        String site = target.split("/", -1)[3];
        boolean isWrite =
            !exchange.getRequestMethod().equals("GET")
                && !target.matches(".*(dryRun=true|loads/check).*")
                && (lateRequests == null || !target.contains("stage=true"));
        boolean isLast = isWrite && remainingCount.decrementAndGet() == 0;
        if (isLast && lateRequests != null) {
          lateRequests.add(() -> sites.sendRequest(site, target, request));
        } else {
          HttpResponse<byte[]> response = sites.sendRequest(site, target, request);
          status = isLast ? status : response.statusCode();
          body = isLast ? body : response.body();
        }
      }
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }
}
