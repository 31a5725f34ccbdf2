package io.bordermine.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.net.httpserver.HttpServer;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LostDocumentBackupTest {
  @Test
  void knownBugBackupKeepsTheSettingsBesideALostDocument(@TempDir Path directory)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    addReply(server, "/", 200, "{'windowDays': 7, 'timeZone': 'UTC', 'minDisclosedCount': 5}");
    addReply(server, "/v1/backup", 200, "{'documents': ['lost']}");
    addReply(
        server,
        "/v1/backup/document",
        503,
        "{'error': {'code': 'UNAVAILABLE', 'message': 'no intact file'}}");
    server.start();
    var url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Path backup = directory.resolve("backup");
    try (var client =
        new BordermineClient(
            new ClientSettings(List.of(url), Map.of(), null, null, Duration.ZERO))) {
      var error =
          assertThrows(BordermineException.class, new DocumentBackup(client, backup)::writeBackup);
      assertTrue(error.toString().contains("no intact file"), error::toString);
    } finally {
      server.stop(0);
    }
    assertFalse(Files.exists(backup), "O724 no longer shows: expect the directory");
    abort("known bug O724: one lost document prevents the backup of all else");
  }

  /** Single quotes in {@code json} stand for double quotes. */
  private static void addReply(HttpServer server, String path, int status, String json) {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
