package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.server.HttpServer;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.ingestion.SiteRoutes;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.index.LogIndex;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The two copies of each of several sites, with real sockets, threads and files. */
final class InProcessSites implements AutoCloseable {
  private final ProcessExecutors executors = new ProcessExecutors(2, 2);
  private final List<Host> hosts = List.of(new Host("primary"), new Host("replica"));
  private final BordermineClient client;

  private static final class Host {
    final SiteRoutes routes =
        new SiteRoutes(new ItemDictionary(), new ProcessMemory(Runtime.getRuntime().maxMemory()));
    final HttpServer server = HttpServer.startOnLoopback(routes::registerRoutes);
    final TcpNetwork network = new TcpNetwork("cluster", null, 1);
    final Map<String, IngestionService> services = new HashMap<>();
    final NodeEndpoint endpoint;

    Host(String id) throws IOException {
      endpoint =
          NodeEndpoint.newBuilder()
              .setId(id)
              .setHost("127.0.0.1")
              .setNodePort(network.bind("127.0.0.1", 0))
              .setUrl(server.getUrl().toString())
              .build();
    }
  }

  InProcessSites(Path directory, String... sites) throws IOException, InterruptedException {
    this(directory, 0, sites);
  }

  InProcessSites(Path directory, int windowDays, String... sites)
      throws IOException, InterruptedException {
    Map<String, List<URI>> urls = new HashMap<>();
    for (String site : sites) {
      List<NodeEndpoint> nodes = hosts.stream().map(host -> host.endpoint).toList();
      SiteDirective.Builder seed = SiteDirective.newBuilder();
      nodes.forEach(node -> seed.getKnownEpochBuilder().addMembersBuilder().setNode(node));
      SiteAssignment assignment = SiteAssignment.newBuilder().setDirective(seed).build();
      for (Host host : hosts.reversed()) {
        var disk = new FileDisk(directory.resolve(host.endpoint.getId(), site));
        var runtime = executors.createRuntime(host.network, disk);
        var service =
            new IngestionService(
                runtime,
                new SiteSettings(
                    site,
                    hosts.indexOf(host) + 1,
                    host.endpoint,
                    nodes,
                    windowDays,
                    ZoneOffset.UTC,
                    LogSettings.DEFAULT),
                new CompositeMeterRegistry());
        host.routes.addSite(service, () -> Long.MAX_VALUE);
        host.services.put(site, service);
        service.start();
        runtime.loop().execute(() -> service.getLog().assign(assignment));
        runtime.loop().execute(() -> confirmSettings(runtime.loop(), service));
      }
      urls.put(site, List.of(hosts.getFirst().server.getUrl()));
    }
    while (!hosts.getFirst().services.values().stream()
        .allMatch(service -> service.getLog().isReplicating())) {
      Thread.sleep(10);
    }
    client =
        new BordermineClient(
            new ClientSettings(
                List.of(hosts.getFirst().server.getUrl()),
                urls,
                null,
                null,
                Duration.ofSeconds(1)));
  }

  BordermineClient getClient() {
    return client;
  }

  URI getUrl() {
    return hosts.getFirst().server.getUrl();
  }

  void stopReplica(String site) {
    requireNonNull(hosts.getLast().services.remove(site)).close().join();
  }

  /** Returns the baskets of all windows as sorted lines of sorted items. */
  List<String> readBaskets() throws IOException {
    List<String> baskets = new ArrayList<>();
    for (IngestionService service : hosts.getFirst().services.values()) {
      LogIndex index = service.getLog().getIndex();
      for (long sequence : index.findLiveInserts(Long.MIN_VALUE, Long.MAX_VALUE)) {
        long batchKey = CommittedLog.createBatchKey(sequence, index.getRevisions(sequence).size());
        BasketBatch batch = requireNonNull(service.getLog().readBatch(batchKey));
        for (int basket = 0; basket < batch.getBasketCount(); basket++) {
          baskets.add(
              Arrays.stream(batch.items(), batch.offsets()[basket], batch.offsets()[basket + 1])
                  .mapToObj(code -> batch.itemNames()[code])
                  .sorted()
                  .collect(Collectors.joining(" ")));
        }
      }
    }
    return baskets.stream().sorted().toList();
  }

  /** Acts as the leader's announcements. */
  private static void confirmSettings(EventLoop loop, IngestionService service) {
    service
        .getLog()
        .observeAnnouncement(
            ActivePlans.newBuilder().setTimeMillis(loop.currentTimeMillis()).build());
    loop.schedule(Duration.ofSeconds(5), () -> confirmSettings(loop, service));
  }

  @Override
  public void close() {
    client.close();
    for (Host host : hosts) {
      host.services.values().forEach(service -> service.close().join());
      host.server.close();
      host.network.close();
    }
    executors.close();
  }
}
