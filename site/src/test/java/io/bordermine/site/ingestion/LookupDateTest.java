package io.bordermine.site.ingestion;

import static io.bordermine.site.SimulatedSite.SITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import io.bordermine.site.TestDirectives;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    List<NodeEndpoint> nodes =
        List.of(
            bindEndpoint("primary", primaryNetwork),
            bindEndpoint("replica", replicaNetwork),
            bindEndpoint("spare", spareNetwork));
    var spareAnswers = new CompletableFuture<Void>();
    IngestionService primary = startCopy(nodes, 0, primaryNetwork, directory, CORRECT_TIME);
    IngestionService replica =
        startCopy(nodes, 1, replicaNetwork, directory, CORRECT_TIME.plusSeconds(13 * 3600));
    IngestionService spare =
        startCopy(nodes, 2, deferReplication(spareNetwork, spareAnswers), directory, CORRECT_TIME);
    routes.addSite(replica);
    while (!spare.getLog().isSpare()) {
      Thread.sleep(10);
    }
    services.remove(primary);
    primary.close().join();
    while (!replica.getLog().isPrimary()) {
      Thread.sleep(10);
    }
    HttpResponse<String> reply;
    do {
      Thread.sleep(10);
      reply = sendLookup();
    } while (reply.statusCode() == 503 && !reply.body().contains("REPLICA_UNAVAILABLE"));
    assertEquals(503, reply.statusCode(), reply.body());

    spareAnswers.complete(null);
    while (reply.statusCode() == 503) {
      Thread.sleep(10);
      reply = sendLookup();
    }
    assertTrue(reply.body().contains("\"today\":\"2026-03-14\""), reply.body());
  }

  /** Returns a network that accepts a primary's connection only after {@code start}. */
  private static Network deferReplication(Network network, CompletableFuture<Void> start) {
    return new Network() {
      @Override
      public Cancellable listen(
          String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
        CompletableFuture<Void> ready =
            service.startsWith("replication") ? start : CompletableFuture.completedFuture(null);
        var listener = ready.thenApply(_ -> network.listen(service, loop, acceptor));
        return () -> listener.getNow(() -> {}).cancel();
      }

      @Override
      public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
        return network.connect(address, loop, handler);
      }
    };
  }

  private static NodeEndpoint bindEndpoint(String id, TcpNetwork network) throws IOException {
    return NodeEndpoint.newBuilder()
        .setId(id)
        .setHost("127.0.0.1")
        .setNodePort(network.bind("127.0.0.1", 0))
        .build();
  }

  private IngestionService startCopy(
      List<NodeEndpoint> nodes, int index, Network network, Path directory, Instant startTime)
      throws IOException {
    NodeEndpoint endpoint = nodes.get(index);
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
            runtime,
            TestDirectives.createSettings(SITE, endpoint, nodes),
            new SimpleMeterRegistry());
    services.add(service);
    service.start();
    loop.execute(() -> {
      service.getLog().observeCoordinatorTime(CORRECT_TIME.toEpochMilli());
      service.getLog().assign(TestDirectives.createMessage(TestDirectives.createSeed(nodes)));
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
