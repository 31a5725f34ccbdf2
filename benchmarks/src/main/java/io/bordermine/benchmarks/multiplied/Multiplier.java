package io.bordermine.benchmarks.multiplied;

import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.net.httpserver.HttpServer;
import io.bordermine.client.ResponseReader;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.bordermine.runtime.transport.TcpNetwork;
import io.bordermine.workload.generator.Chain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** Takes the real sites' connections as an aggregator would, and connects their clones upward. */
@Command(name = "multiply", description = "Presents each real site as many, until it is killed.")
final class Multiplier implements Callable<Integer> {
  /** Thousands of TLS handshakes at once would exceed the silence timeout, and start again. */
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(4);

  private final Usage usage = new Usage();
  private final List<RealSite> realSites = new ArrayList<>();
  private final Map<String, TcpNetwork> networks = new HashMap<>();
  private volatile Conditions conditions = Conditions.NONE;

  @Parameters(paramLabel = "DEPLOYMENT")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    Topology topology =
        Topology.fromCluster(
            ClusterConfiguration.readFile(ClusterConfiguration.resolveFile(directory)));
    createClones(topology);
    ProcessConfiguration self = topology.getMultiplier();
    TcpNetwork network = openNetwork(topology, self.id());
    network.listen(
        Uplink.SERVICE,
        new ThreadEventLoop("acceptor"),
        connection -> new RealCopyHandler(topology, connection));
    network.bind(self.getBindHost(), self.nodePort());
    connectClones(topology);

    HttpServer server =
        HttpServer.create(new InetSocketAddress(self.getBindHost(), self.url().getPort()), 0);
    addRoute(server, Usage.PATH, _ -> usage.drainSummary());
    addRoute(
        server,
        Conditions.PATH,
        body -> {
          byte[] json = body.readAllBytes();
          if (json.length > 0) {
            applyConditions(JsonMapper.shared().readValue(json, Conditions.class));
          }
          return conditions;
        });
    AtomicInteger pauseCount = new AtomicInteger();
    addRoute(
        server,
        Conditions.PAUSES_PATH,
        body -> {
          byte[] json = body.readAllBytes();
          return pauseCount.addAndGet(
              json.length == 0 ? 0 : JsonMapper.shared().readTree(json).asInt());
        });
    server.start();
    Thread.currentThread().join();
    return 0;
  }

  private void createClones(Topology topology) throws IOException, GeneralSecurityException {
    var composer =
        new RefreshComposer(Executors.newCachedThreadPool(), new JoinCoding(this::sendToLeader));
    FileDisk disk = new FileDisk(directory);
    for (int index = 0; index < topology.getSiteCount(); index++) {
      SiteConfiguration site = topology.cluster().sites().get(index);
      if (index < topology.realSiteCount()) {
        realSites.add(
            new RealSite(
                site.id(), new ThreadEventLoop(site.id()), () -> conditions, composer, usage));
      }
      RealSite real = realSites.get(topology.getRealIndex(index));
      Clone clone =
          new Clone(site.id(), topology.getCloneIndex(index), topology.getLink(index), real);
      real.clones.add(clone);
      for (String node : site.getProcessIds()) {
        var link =
            new SwitchedNetwork(
                openNetwork(topology, node).withLinkLimit(topology.getLink(index), _ -> true));
        EventLoop loop = real.loop;
        var random = new SplittableRandom(2L * index + clone.copies.size());
        var runtime = new NodeRuntime(loop, link, disk, loop, loop, loop, 1, random);
        Uplink.Parents parents = topology.selectParents(site.id(), clone.copies.size());
        clone.copies.add(new CloneCopy(clone, clone.copies.size(), node, runtime, link, parents));
      }
    }
  }

  /** Uses the link of a site that is always connected, and has no clones. */
  private void sendToLeader(UpstreamMessage message) {
    RealSite real = realSites.get(Topology.SALE_INDEX);
    real.loop.execute(() -> real.clones.getFirst().copies.getFirst().sendToLeader(message));
  }

  /** Returns the network with the credentials of {@code processId}. */
  private TcpNetwork openNetwork(Topology topology, String processId)
      throws IOException, GeneralSecurityException {
    TcpNetwork network = networks.get(processId);
    if (network == null) {
      String host = topology.cluster().getProcess(processId).getHost();
      var credentials = new Credentials(directory.resolve("hosts", host, "credentials"), processId);
      network = new TcpNetwork(topology.cluster().clusterId(), credentials, 1);
      networks.put(processId, network);
    }
    return network;
  }

  private void connectClones(Topology topology) throws InterruptedException {
    for (int index = 0; index < topology.getSiteCount(); index++) {
      RealSite real = realSites.get(topology.getRealIndex(index));
      Clone clone = real.clones.get(topology.getCloneIndex(index));
      real.loop.execute(() -> clone.copies.forEach(copy -> copy.setConnected(true)));
      Thread.sleep(CONNECT_INTERVAL);
    }
  }

  private void applyConditions(Conditions next) {
    conditions = next;
    for (RealSite real : realSites) {
      real.loop.execute(() -> real.applyConditions(next));
    }
  }

  private static void addRoute(HttpServer server, String path, ResponseReader<Object> handler) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] json =
                JsonMapper.shared().writeValueAsBytes(handler.readBody(exchange.getRequestBody()));
            exchange.sendResponseHeaders(200, json.length);
            exchange.getResponseBody().write(json);
          }
        });
  }

  /** The first message of a connection is a heartbeat, which names the copy. */
  private final class RealCopyHandler implements Connection.Handler {
    private final Topology topology;
    private final Connection connection;
    private int siteIndex;
    private int copyIndex;

    RealCopyHandler(Topology topology, Connection connection) {
      this.topology = topology;
      this.connection = connection;
    }

    @Override
    public void onMessage(byte[] bytes) {
      UpstreamMessage message;
      try {
        message = UpstreamMessage.parseFrom(bytes);
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
      if (message.hasHeartbeat()) {
        CopyStatus status = message.getHeartbeat().getCopies(0);
        siteIndex = Chain.parseSiteId(status.getSite());
        copyIndex =
            topology.cluster().sites().get(siteIndex).getProcessIds().indexOf(status.getNode());
      }
      RealSite site = realSites.get(siteIndex);
      int senderIndex = copyIndex;
      site.loop.execute(() -> site.handleMessage(senderIndex, connection, message));
    }

    @Override
    public void onClose(String reason) {
      System.err.printf("%s disconnected: %s%n", Chain.formatSiteId(siteIndex), reason);
    }
  }
}
