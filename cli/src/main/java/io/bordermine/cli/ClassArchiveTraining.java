package io.bordermine.cli;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Loads the classes that most commands need. The launcher runs it once after a build, to create the
 * class data sharing archive; see journal/decisions/process-model.md.
 */
final class ClassArchiveTraining {
  private ClassArchiveTraining() {}

  static void main() throws IOException {
    Path file = Files.createTempFile("bordermine", ".dat");
    try (var network = new TcpNetwork("training", null, 1);
        var server = HttpServer.startOnLoopback(_ -> {});
        var client =
            new BordermineClient(
                new ClientSettings(
                    List.of(server.getUrl()), Map.of(), null, null, Duration.ofSeconds(5)))) {
      network.bind("127.0.0.1", 0);
      client.callCoordinator(new ApiRequest("GET", "/v1/endpoints", null));
      StrictJson.writeFile(file, ClusterSettings.DEFAULT);
      StrictJson.readFile(file, ClusterSettings.class);
      Files.writeString(file, "1 2 3\n2 3 4\n".repeat(100));
      Main.runCommand("mine", file.toString(), "--min-support=1%", "--format=ndjson");
      Main.runCommand("mine", file.toString(), "--top-k=3", "--threads=2");
    } finally {
      Files.delete(file);
    }
    System.exit(0);
  }
}
