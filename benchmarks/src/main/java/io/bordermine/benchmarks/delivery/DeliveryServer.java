package io.bordermine.benchmarks.delivery;

import io.bordermine.client.ResultParser;
import io.bordermine.coordinator.api.QueryApi;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.results.DeliveryWarmUp;
import io.bordermine.coordinator.state.documents.InMemoryDocumentStore;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Serves the query API over TLS without sites, for {@link DeliveryLoad}. Arguments: a new
 * directory, the NDJSON output of {@code mine}, its basket count, and the cuts per second.
 */
public final class DeliveryServer {
  private static final String ID = "coordinator";

  private DeliveryServer() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    DeliveryWarmUp.startAfter(Duration.ZERO);
    ReplayingEngine engine;
    try (InputStream input = Files.newInputStream(Path.of(arguments[1]))) {
      engine =
          new ReplayingEngine(
              ResultParser.parseResult(input),
              Long.parseLong(arguments[2]),
              Double.parseDouble(arguments[3]));
    }
    var authority = CertificateAuthority.create(directory.resolve("authority"), "benchmark");
    authority.issueCertificate(directory, ID, "127.0.0.1", new NodeIdentity(ID, Set.of()));
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var api =
        new QueryApi(
            engine,
            new InMemoryDocumentStore(),
            new LeaderRouter(ID, Map.of(), () -> Optional.of(ID)),
            directory,
            QueryApi.Limits.createDefault(),
            metrics);
    var server =
        new HttpServer(
            new HttpServer.Options(
                "", "127.0.0.1", 0, new Credentials(directory, ID), List.of(), metrics, () -> ""),
            api::registerRoutes);

    Files.write(
        directory.resolve("server.txt"),
        List.of(
            server.getUrl().toString(),
            authority.issueToken("load", Token.Role.ADMINISTRATOR),
            Long.toString(ProcessHandle.current().pid())));
  }
}
