package io.bordermine.site.ingestion;

import static io.bordermine.site.SimulatedSite.SITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import io.bordermine.site.SiteSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the {@code today} of a lookup, which the Python client sends as the date of a batch. */
class LookupDateTest {
  private static final Instant CORRECT_TIME = Instant.parse("2026-03-14T18:00:00Z");

  private final ProcessExecutors executors = new ProcessExecutors(2, 2);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final SiteRoutes routes = new SiteRoutes(new ItemDictionary());
  private final HttpServer server = HttpServer.startOnLoopback(routes::registerRoutes);
  private final TcpNetwork primaryNetwork = new TcpNetwork("cluster", null, 1);
  private final TcpNetwork replicaNetwork = new TcpNetwork("cluster", null, 1);
  private final TcpNetwork spareNetwork = new TcpNetwork("cluster", null, 1);
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<IngestionService> services = new ArrayList<>();

  @AfterEach
  void stopCopies() {
    client.close();
    services.forEach(service -> service.close().join());
    server.close();
    primaryNetwork.close();
    replicaNetwork.close();
    spareNetwork.close();
    executors.close();
  }

  @Test
  @Timeout(40)
  void promotedReplicaWithAWrongClockReturnsNoDateBeforeItsReplicaAnswers(@TempDir Path directory)
      throws Exception {
    SiteAssignment assignment =
        SiteAssignment.newBuilder()
            .setSite(SITE)
            .setPrimary(bindEndpoint("primary", primaryNetwork))
            .setReplica(bindEndpoint("replica", replicaNetwork))
            .build();
    IngestionService primary =
        startCopy(assignment, assignment.getPrimary(), primaryNetwork, directory, CORRECT_TIME);
    IngestionService replica =
        startCopy(
            assignment,
            assignment.getReplica(),
            replicaNetwork,
            directory,
            CORRECT_TIME.plusSeconds(13 * 3600));
    routes.addSite(replica);
    while (!services.stream().allMatch(service -> service.getLog().isReplicating())) {
      Thread.sleep(10);
    }
    services.remove(primary);
    primary.close().join();
    SiteAssignment takeover =
        assignment.toBuilder()
            .setEpoch(assignment.getEpoch() + 1)
            .setPrimary(assignment.getReplica())
            .setReplica(bindEndpoint("spare", spareNetwork))
            .build();
    loops.getLast().execute(() -> replica.getLog().assign(takeover));
    while (!replica.getLog().isPrimary()) {
      Thread.sleep(10);
    }
    HttpResponse<String> reply;
    do {
      Thread.sleep(10);
      reply = sendLookup();
    } while (reply.statusCode() == 503 && !reply.body().contains("REPLICA_UNAVAILABLE"));
    assertEquals(503, reply.statusCode(), reply.body());

    startCopy(takeover, takeover.getReplica(), spareNetwork, directory, CORRECT_TIME);
    while (reply.statusCode() == 503) {
      Thread.sleep(10);
      reply = sendLookup();
    }
    assertTrue(reply.body().contains("\"today\":\"2026-03-14\""), reply.body());
  }

  private static NodeEndpoint bindEndpoint(String id, TcpNetwork network) throws IOException {
    return NodeEndpoint.newBuilder()
        .setId(id)
        .setHost("127.0.0.1")
        .setNodePort(network.bind("127.0.0.1", 0))
        .build();
  }

  private IngestionService startCopy(
      SiteAssignment assignment,
      NodeEndpoint endpoint,
      TcpNetwork network,
      Path directory,
      Instant startTime)
      throws IOException {
    NodeRuntime base =
        executors.createRuntime(network, new FileDisk(directory.resolve(endpoint.getId())));
    EventLoop loop = createOffsetLoop(base.loop(), startTime);
    var runtime =
        new NodeRuntime(
            loop,
            network,
            base.disk(),
            base.diskExecutor(),
            base.workers(),
            base.backgroundWorkers(),
            base.parallelism(),
            base.random());
    var service =
        new IngestionService(
            runtime, new SiteSettings(endpoint, assignment, 0), new SimpleMeterRegistry());
    services.add(service);
    loops.add(loop);
    service.start();
    loop.execute(() -> {
      service.getLog().observeCoordinatorTime(CORRECT_TIME.toEpochMilli());
      service.getLog().assign(assignment);
    });
    return service;
  }

  /** Returns a view of {@code loop} whose wall clock starts at {@code startTime}. */
  private static EventLoop createOffsetLoop(EventLoop loop, Instant startTime) {
    long offsetMillis = startTime.toEpochMilli() - loop.currentTimeMillis();
    return (EventLoop)
        Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) ->
                method.getName().equals("currentTimeMillis")
                    ? (Object) (loop.currentTimeMillis() + offsetMillis)
                    : method.invoke(loop, arguments));
  }

  private HttpResponse<String> sendLookup() throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(
                URI.create(server.getUrl() + "/v1/sites/" + SITE + "/receipts/lookup"))
            .header("Content-Type", "text/plain")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
