package io.bordermine.node.warmup;

import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.CoordinatorServices;
import io.bordermine.node.NodeContext;
import io.bordermine.node.NodeTuning;
import io.bordermine.node.Platform;
import io.bordermine.node.SiteNode;
import io.bordermine.node.SiteServices;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A coordinator and a few empty sites. All their work runs on one thread, as in the simulation. */
final class ScratchCluster {
  static final String COORDINATOR_ID = "coordinator";
  static final int SITE_COUNT = 16;

  private static final List<String> SITE_PROCESS_IDS = List.of("primaries", "replicas");
  private static final long HEAP_BYTES = 256 << 20;

  final CoordinatorServices coordinator;

  /** The primaries in the order of the sites, and then the replicas. */
  final List<SiteNode> nodes = new ArrayList<>();

  private final ThreadEventLoop loop;
  private final Path directory;
  private final MeterRegistry metrics;
  private final ClusterConfiguration configuration = createConfiguration();
  private final Map<String, Function<Connection, Connection.Handler>> acceptors =
      new ConcurrentHashMap<>();

  ScratchCluster(ThreadEventLoop loop, Path directory, MeterRegistry metrics) throws IOException {
    this.loop = loop;
    this.directory = directory;
    this.metrics = metrics;
    coordinator = CoordinatorServices.start(createContext(COORDINATOR_ID));
    for (String processId : SITE_PROCESS_IDS) {
      nodes.addAll(SiteServices.start(createContext(processId)).nodes());
    }
  }

  private static ClusterConfiguration createConfiguration() {
    return ClusterConfiguration.create(
        "warm-up",
        "ca.pem",
        new ClusterSettings(null, null, false, 1_000_000, null),
        Stream.concat(Stream.of(COORDINATOR_ID), SITE_PROCESS_IDS.stream())
            .map(id ->
                new ProcessConfiguration(
                    id,
                    id.equals(COORDINATOR_ID) ? Role.COORDINATOR : Role.SITE,
                    URI.create("https://" + id + ".invalid:1"),
                    2,
                    null,
                    id,
                    id + ".pid"))
            .toList(),
        IntStream.range(0, SITE_COUNT)
            .mapToObj(
                index -> SiteConfiguration.fromProcessIds("site-" + index, SITE_PROCESS_IDS, null))
            .toList());
  }

  private NodeContext createContext(String processId) {
    return new NodeContext(
        configuration,
        processId,
        new ScratchPlatform(processId),
        NodeTuning.createForHeap(configuration.settings(), HEAP_BYTES),
        metrics);
  }

  private final class ScratchPlatform implements Platform {
    private final String processId;

    ScratchPlatform(String processId) {
      this.processId = processId;
    }

    @Override
    public NodeRuntime createRuntime(String component) throws IOException {
      return new NodeRuntime(
          loop,
          new InProcessNetwork(configuration.getProcess(processId).getHost(), acceptors),
          new FileDisk(directory.resolve(processId + "-" + component)),
          loop,
          loop,
          loop,
          1,
          new SplittableRandom());
    }

    @Override
    public NodeRuntime createSiteRuntime(SiteConfiguration site) throws IOException {
      return createRuntime(site.id());
    }

    @Override
    public Optional<Disk> openSiteMemory(SiteConfiguration site) {
      return Optional.empty();
    }

    @Override
    public long getMemberId(SiteConfiguration site) {
      return 1L + SITE_PROCESS_IDS.indexOf(processId);
    }

    @Override
    public long getMachineId() {
      return 0;
    }

    @Override
    public CoordinatorStore openReplicatedStore(
        NodeRuntime runtime, String id, List<NodeEndpoint> peers, List<SiteNodes> initialSites) {
      throw new UnsupportedOperationException("the cluster has one coordinator");
    }
  }
}
