package io.bordermine.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.json.JsonMapper;

/** What the command sends to a coordinator that fails its first request. */
final class ReplaceNodeCommandTest {
  @TempDir Path directory;

  private final List<Boolean> handoverFlags = new CopyOnWriteArrayList<>();

  /** After the first attempt, no copy runs. */
  private void sendReply(HttpExchange exchange, String runningNode) throws IOException {
    boolean isCommand = exchange.getRequestMethod().equals("POST");
    if (isCommand) {
      handoverFlags.add(
          JsonMapper.shared()
              .readTree(exchange.getRequestBody())
              .path("handoverOnly")
              .asBoolean(false));
    }
    boolean fails = isCommand && handoverFlags.size() == 1;
    String body =
        fails
            ? "{\"error\": {\"code\": \"UNAVAILABLE\", \"message\": \"no leader\"}}"
            : "{\"sites\": [{\"site\": \"a\", \"runningCopies\": [\"%s\"]}], \"changes\": [{}]}"
                .formatted(handoverFlags.isEmpty() ? runningNode : "");
    try (exchange) {
      exchange.sendResponseHeaders(fails ? 503 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @CsvSource({"a-primary, true", "a-replica, false"})
  void repeatStatesNoLossIfTheCopyRanAtFirst(String runningNode, boolean expectedFlag)
      throws IOException {
    Path hosts =
        Files.writeString(
            directory.resolve("hosts.txt"), "coordinator hq.invalid\nsite a a1.invalid a2.invalid");
    assertEquals(
        0,
        new CommandLine(new InitCommand())
            .execute("--hosts=" + hosts, "--deployment-dir=" + directory));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> sendReply(exchange, runningNode));
    server.start();
    try {
      assertEquals(
          0,
          new CommandLine(new MembershipCommands.ReplaceNode())
              .execute(
                  "a",
                  "a-primary",
                  "--cluster=" + directory,
                  "--url=http://127.0.0.1:" + server.getAddress().getPort()));
    } finally {
      server.stop(0);
    }
    assertEquals(List.of(expectedFlag, expectedFlag), handoverFlags);
  }
}
