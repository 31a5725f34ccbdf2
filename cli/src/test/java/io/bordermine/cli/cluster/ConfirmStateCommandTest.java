package io.bordermine.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class ConfirmStateCommandTest {
  @Test
  void followerOfTheEarlierReleaseHidesNoLeader() throws IOException {
    List<String> leaderPaths = new CopyOnWriteArrayList<>();
    HttpServer leader =
        startServer(exchange -> {
          leaderPaths.add(exchange.getRequestURI().getPath());
          sendReply(exchange, 200, "{}");
        });
    HttpServer follower =
        startServer(exchange -> {
          if (exchange.getRequestURI().getPath().equals("/v1/status")) {
            exchange.getResponseHeaders().add("Location", getUrl(leader) + "/v1/status");
            sendReply(exchange, 307, "{}");
          } else {
            sendReply(exchange, 404, "{\"error\": {\"code\": \"NOT_FOUND\"}}");
          }
        });
    try {
      assertEquals(
          0,
          new CommandLine(new MembershipCommands.ConfirmState())
              .execute("--url=" + getUrl(follower), "--url=" + getUrl(leader)));
    } finally {
      follower.stop(0);
      leader.stop(0);
    }
    assertEquals("/v1/membership/confirm-state", leaderPaths.getLast());
  }

  private static HttpServer startServer(HttpHandler handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = HttpServer.create(address, 0, "/", handler);
    server.start();
    return server;
  }

  private static String getUrl(HttpServer server) {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
