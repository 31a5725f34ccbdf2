package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SiteTokensTest {
  private static final List<URI> NODE_URLS = List.of(URI.create("https://north.invalid"));

  @Test
  void refusedTokensAreReplacedAtAnotherCoordinator() throws IOException {
    List<HttpServer> coordinators = List.of(startCoordinator("revoked"), startCoordinator("valid"));
    var settings =
        new ClientSettings(
            coordinators.stream()
                .map(server -> URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                .toList(),
            Map.of(),
            "bm1.ingestion.north+south.2f.signature",
            null,
            Duration.ZERO);
    try (var transport = new HttpTransport(settings)) {
      var tokens = new SiteTokens(settings, transport);
      List<String> sites = List.of("north", "south");
      sites.forEach(site -> assertEquals("revoked", tokens.selectToken(site, NODE_URLS)));
      sites.forEach(tokens::discardToken);
      sites.forEach(site -> assertEquals("valid", tokens.selectToken(site, NODE_URLS)));
    } finally {
      coordinators.forEach(server -> server.stop(0));
    }
  }

  private static HttpServer startCoordinator(String token) throws IOException {
    byte[] body = "{\"token\": \"%s\"}".formatted(token).getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
              }
            });
    server.start();
    return server;
  }
}
