package io.bordermine.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Handler;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class HttpServerTest {
  private static final String TRUSTED_ORIGIN = "http://127.0.0.1:2";

  private final CountDownLatch firstByteRead = new CountDownLatch(1);

  @AutoClose
  private final HttpServer server = new HttpServer(createOptions("127.0.0.1"), this::addRoutes);

  @ParameterizedTest
  @CsvSource({
    "200, localhost:1, Accept: */*",
    "200, [::1]:1, Sec-Fetch-Site: same-origin",
    "200, 127.0.0.1:1, Origin: http://127.0.0.1:1",
    "200, 127.0.0.1:1, Origin: " + TRUSTED_ORIGIN,
    "403, page.invalid:1, Origin: http://page.invalid:1",
    "403, 127.0.0.1.invalid:1, Accept: */*",
    "403, 127.0.0.1:1, Origin: http://page.invalid",
    "403, 127.0.0.1:1, Origin: http://127.0.0.1:3",
    "403, 127.0.0.1:1, Origin: null",
    "403, 127.0.0.1:1, Sec-Fetch-Site: cross-site",
  })
  void checksHostAndOriginWithoutCredentials(int expectedStatus, String host, String header)
      throws IOException {
    assertResponse(sendRequest("GET /metrics", host, header), "HTTP/1.1 " + expectedStatus);
  }

  @Test
  void redirectsTheLongestUrl() throws IOException {
    String query = "include=" + "b".repeat(32_000);
    assertResponse(sendGet("/redirect?" + query), "HTTP/1.1 302", "/echo/a?" + query);
  }

  @Test
  void permitsCrossOriginCallsOnlyFromTrustedOrigins() throws IOException {
    String allowed = "Access-Control-Allow-Origin: " + TRUSTED_ORIGIN;
    for (String request : List.of("OPTIONS /unavailable", "GET /unavailable")) {
      assertResponse(sendRequest(request, "localhost", "Origin: " + TRUSTED_ORIGIN), allowed);
      assertFalse(
          sendRequest(request, "localhost", "Origin: http://page.invalid")
              .contains("Allow-Origin"));
    }
  }

  @Test
  void headRequestHasTheStatusOfAGetRequest() throws IOException {
    assertResponse(sendRequest("HEAD /health/ready", "localhost", "Accept: */*"), "HTTP/1.1 503");
    assertResponse(sendRequest("HEAD /metrics", "page.invalid", "Accept: */*"), "HTTP/1.1 403");
    assertResponse(sendRequest("HEAD /metrics", "localhost", "Accept: */*"), "HTTP/1.1 200");
  }

  @Test
  void convertsFailuresToJsonErrors() throws IOException {
    assertResponse(
        sendGet("/unavailable"),
        "HTTP/1.1 503",
        "Retry-After: 1",
        "{\"error\":{\"code\":\"SITE_UNREACHABLE\",\"message\":\"down\",\"sites\":[\"a\"]}}");
    assertResponse(sendGet("/absent"), "HTTP/1.1 404", "\"code\":\"NOT_FOUND\"");
    assertResponse(sendGet("/health/ready"), "HTTP/1.1 503", "catching up");
    assertResponse(sendGet("/health/live"), "HTTP/1.1 200");
    assertResponse(sendGet("/metrics"), "route=\"GET /unavailable\",status=\"503\"");
  }

  @Test
  void oversizedOrMalformedRequestGetsJsonError() throws IOException {
    assertResponse(sendGet("/echo/a?include=" + "b".repeat(30_000)), "HTTP/1.1 200");
    String text = "b".repeat(33_000);
    for (String response :
        List.of(
            sendGet("/echo/a?include=" + text),
            sendRequest("PUT /echo/a", "localhost", "Cookie: " + text))) {
      assertResponse(
          response,
          "HTTP/1.1 413",
          "application/json",
          "\"code\":\"LIMIT_EXCEEDED\"",
          "32768 bytes");
    }
    assertResponse(sendGet("/echo/%u0041"), "HTTP/1.1 400", "\"code\":\"INVALID_ARGUMENT\"");
  }

  @Test
  void streamsAtEachFlushAndAbortsAfterFailure() throws IOException {
    try (InputStream body = server.getUrl().resolve("/stream").toURL().openStream()) {
      assertEquals('a', body.read());
      firstByteRead.countDown();
      assertThrows(IOException.class, body::readAllBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/stream", "/stream-error"})
  void truncatedResponseLacksItsLastChunkAfterConnectionClose(String path) throws IOException {
    firstByteRead.countDown();
    String response = sendGet(path);
    assertResponse(response, "Transfer-Encoding: chunked", "\r\n\r\n1\r\na");
    assertFalse(response.contains("\r\n0\r\n"), response);
    assertResponse(sendGet("/download"), "\r\n\r\n1\r\na\r\n0\r\n\r\n");
  }

  @Test
  void refusesDownloadsOverHttp10() throws IOException {
    assertResponse(sendBytes("GET /download HTTP/1.0\r\n\r\n"), " 400 ", "requires HTTP/1.1");
    assertResponse(sendBytes("GET /metrics HTTP/1.0\r\n\r\n"), " 200 ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a?include=2%+milk",
        "a?include=2%",
        "a?include=%4",
        "a?%zz=1",
        "a?include=M%FCsli",
        "a?include=M%C3",
        "a?include=M%C3&b=1",
        "a?include=M\u00fcsli",
        "M%FCsli",
        "M\u00fcsli",
        "2%+milk",
        "a?include=%u0041"
      })
  void rejectsUrlThatIsNotUtf8(String target) throws IOException {
    assertResponse(sendGet("/echo/" + target), "HTTP/1.1 400");
  }

  @Test
  void decodesParametersWhateverTheCharsetOfTheBody() throws IOException {
    assertResponse(
        sendRequest(
            "GET /echo/a?date=2020-01-01&&item=M%C3%BCsli&item=2%25+milk&",
            "localhost", "Content-Type: text/plain; charset=utf8mb4"),
        "a {date=[2020-01-01], item=[Müsli, 2% milk]}");
  }

  @Test
  void servesConcurrentFirstRequests() throws Exception {
    try (var executor = Executors.newCachedThreadPool()) {
      Callable<String> request = () -> sendGet("/v1/endpoints");
      for (Future<String> response : executor.invokeAll(Collections.nCopies(16, request))) {
        assertResponse(response.get(), "HTTP/1.1 200", "/metrics");
      }
    }
  }

  @Test
  void closesOldestUnusedConnectionsAtTheLimit() throws IOException {
    int maxConnectionCount = 8;
    List<Socket> sockets = new ArrayList<>();
    try (var limited =
        new HttpServer(createOptions("127.0.0.1"), this::addRoutes, maxConnectionCount)) {
      Socket streaming = openKeptConnection(limited, "/waiting", "\r\n1\r\na");
      for (int count = 0; count < 3 * maxConnectionCount; count++) {
        sockets.add(openKeptConnection(limited, "/health/ready", "catching up\"}}\n"));
      }
      for (Socket evicted : sockets.subList(0, 2 * maxConnectionCount + 1)) {
        assertEquals(-1, evicted.getInputStream().read());
      }
      sockets.add(streaming);
      firstByteRead.countDown();
      readUntil(streaming, "\r\n0\r\n\r\n");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static Socket openKeptConnection(HttpServer target, String path, String expectedEnd)
      throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), target.getUrl().getPort());
    // Below Jetty's idle timeout, which would also close the connection.
    socket.setSoTimeout(20_000);
    socket
        .getOutputStream()
        .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
    readUntil(socket, expectedEnd);
    return socket;
  }

  private static void readUntil(Socket socket, String expectedEnd) throws IOException {
    var text = new StringBuilder();
    while (!text.toString().endsWith(expectedEnd)) {
      int value = socket.getInputStream().read();
      assertTrue(value >= 0, text::toString);
      text.append((char) value);
    }
  }

  @Test
  void refusesPublicAddressWithoutCredentials() {
    assertThrows(BordermineException.class, () -> createOptions("0.0.0.0"));
  }

  private static HttpServer.Options createOptions(String host) {
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    return new HttpServer.Options(
        "test", host, 0, null, List.of(URI.create(TRUSTED_ORIGIN)), metrics, () -> "catching up");
  }

  private void addRoutes(Routes routes) {
    routes.get(
        "/redirect",
        Access.PUBLIC,
        context -> context.redirect("/echo/a?" + context.queryString()));
    routes.get(
        "/echo/{name}",
        Access.ANALYST,
        context ->
            context.json(
                List.of(context.pathParam("name") + " " + Requests.getQueryParameters(context))));
    Handler download =
        context -> {
          OutputStream output = Requests.openDownload(context, "text/plain");
          output.write('a');
          output.flush();
        };
    routes.get("/download", Access.ANALYST, download);
    routes.get(
        "/waiting",
        Access.ANALYST,
        context -> {
          download.handle(context);
          firstByteRead.await();
        });
    routes.addDirect(
        "GET",
        "/direct/{name}",
        Access.ANALYST,
        exchange -> exchange.setReply(exchange.getPathParameter("name")));
    routes.get(
        "/stream-error",
        Access.ANALYST,
        context -> {
          download.handle(context);
          throw new StackOverflowError();
        });
    var error = new BordermineException(ErrorCode.SITE_UNREACHABLE, "down", List.of("a"));
    routes.get("/unavailable", Access.ANALYST, _ -> CompletableFuture.failedFuture(error).get());
    routes.get(
        "/stream",
        Access.ANALYST,
        context -> {
          context.res().getOutputStream().write('a');
          context.res().getOutputStream().flush();
          firstByteRead.await();
          throw error;
        });
  }

  private String sendGet(String path) throws IOException {
    return sendRequest("GET " + path, "localhost", "Accept: */*");
  }

  /** Uses a socket because HTTP clients do not let the caller set Host. */
  private String sendRequest(String requestLine, String host, String header) throws IOException {
    return sendBytes(
        String.join(
            "\r\n",
            requestLine + " HTTP/1.1",
            "Host: " + host,
            header,
            "Connection: close",
            "\r\n"));
  }

  /** Sends each character of {@code request} as one byte. */
  private String sendBytes(String request) throws IOException {
    URI url = server.getUrl();
    try (var socket = new Socket(InetAddress.ofLiteral(url.getHost()), url.getPort())) {

      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void assertResponse(String response, String... expectedParts) {
    for (String expected : expectedParts) {
      assertTrue(response.contains(expected), response);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/echo/%u0041", "/direct/%u0041", "/direct/M%FCsli"})
  void rejectsPathThatIsNotUtf8(String path) throws IOException {
    assertResponse(sendGet(path), "HTTP/1.1 400");
  }
}
