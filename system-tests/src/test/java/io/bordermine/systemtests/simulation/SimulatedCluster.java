package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.aggregation.Aggregator;
import io.bordermine.coordinator.engine.EngineSettings;
import io.bordermine.coordinator.engine.MiningEngine;
import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.SiteNodes;
import io.bordermine.core.Membership;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SiteNode;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.border.BorderService;
import io.bordermine.site.border.SharedResources;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.LogSettings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole cluster of production nodes in one simulation. */
final class SimulatedCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Small segments and little retention, so that short runs reclaim expired batches. */
  private static final LogSettings LOG = new LogSettings(4096, 1024, 16_384);

  final Simulation simulation;
  final MeterRegistry meters = new SimpleMeterRegistry();
  final List<Site> sites = new ArrayList<>();
  final List<Coordinator> coordinators = new ArrayList<>();
  final @Nullable ConsensusModel consensus;
  private final Map<String, Runnable> starters = new LinkedHashMap<>();
  private final Shape shape;
  private final boolean spares;
  private final Supplier<Uplink.Parents> nextParents;

  record Shape(
      int siteCount,
      int aggregatorCount,
      int coordinatorCount,
      long borderBytes,
      EngineSettings engine) {
    static Shape createFlat(int siteCount) {
      return new Shape(
          siteCount,
          0,
          1,
          256 << 20,
          EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA));
    }

    Shape withAggregators(int count) {
      return new Shape(siteCount, count, coordinatorCount, borderBytes, engine);
    }

    Shape withEngine(EngineSettings settings) {
      return new Shape(siteCount, aggregatorCount, coordinatorCount, borderBytes, settings);
    }
  }

  /** The roles follow the highest epoch that any of the nodes has stored. */
  record Site(String id, List<Copy> nodes) {
    Copy primary() {
      return findAssignedNode(SiteAssignment::getPrimary).orElse(nodes.get(0));
    }

    Copy replica() {
      return findAssignedNode(SiteAssignment::getReplica).orElse(nodes.get(1));
    }

    SiteAssignment getAssignment() {
      return Collections.max(
          nodes.stream().map(node -> node.getIngestion().getLog().getAssignment()).toList(),
          Comparator.comparingLong(SiteAssignment::getEpoch));
    }

    private Optional<Copy> findAssignedNode(Function<SiteAssignment, NodeEndpoint> role) {
      String host = role.apply(getAssignment()).getId();
      return nodes.stream().filter(node -> node.machine.getHost().equals(host)).findFirst();
    }

    SiteNodes toSiteNodes() {
      List<NodeEndpoint> endpoints =
          nodes.stream().map(node -> createEndpoint(node.machine.getHost())).toList();
      return new SiteNodes(
          id, endpoints.get(0), endpoints.get(1), endpoints.subList(2, nodes.size()));
    }

    List<Copy> getCopies() {
      return List.of(primary(), replica());
    }

    boolean isHealthy() {
      return primary().isHealthy() && replica().isHealthy();
    }
  }

  SimulatedCluster(long seed, Shape shape) {
    this(seed, shape, false);
  }

  /** With {@code spares}, each site has a third node, and a single coordinator is required. */
  SimulatedCluster(long seed, Shape shape, boolean spares) {
    this.spares = spares;
    this.simulation = new Simulation(seed);
    this.shape = shape;
    List<Address> coordinatorAddresses = createAddresses("coordinator-", shape.coordinatorCount());
    List<Address> aggregatorAddresses = createAddresses("aggregator-", shape.aggregatorCount());
    Uplink.Parents allCoordinators = new Uplink.Parents(coordinatorAddresses, true);
    nextParents =
        () -> {
          Collections.rotate(aggregatorAddresses, 1);
          return aggregatorAddresses.isEmpty()
              ? allCoordinators
              : new Uplink.Parents(List.copyOf(aggregatorAddresses), false);
        };
    for (Address address : aggregatorAddresses) {
      SimulatedNode machine = simulation.addNode(address.host());
      starters.put(address.host(), () -> new Aggregator(machine.start(), allCoordinators).start());
    }
    for (int index = 0; index < shape.siteCount(); index++) {
      createSite();
    }
    consensus =
        shape.coordinatorCount() == 1
            ? null
            : new ConsensusModel(
                simulation, Membership.createInitial(sites.stream().map(Site::id).toList()));
    coordinatorAddresses.forEach(address -> coordinators.add(new Coordinator(address.host())));
    starters.values().forEach(Runnable::run);
    waitUntilHealthy();
  }

  /** Creates the stopped nodes of a site. A running coordinator does not know it. */
  Site createSite() {
    String id = "site-%03d".formatted(sites.size());
    sites.add(
        new Site(
            id,
            Stream.of("-primary", "-replica", "-spare")
                .limit(spares ? 3 : 2)
                .map(suffix -> new Copy(id, suffix, nextParents.get()))
                .toList()));
    return sites.getLast();
  }

  void startIfStopped(SimulatedNode machine) {
    if (!machine.isRunning()) {
      requireNonNull(starters.get(machine.getHost())).run();
    }
  }

  void waitUntilHealthy() {
    assertTrue(
        simulation.runUntil(() -> sites.stream().allMatch(Site::isHealthy), TIMEOUT),
        sites::toString);
    simulation.runFor(Duration.ofSeconds(3));
  }

  /** Waits until no copy has a problem, except the one that only a successful write can clear. */
  void waitUntilRecovered() {
    assertTrue(
        simulation.runUntil(
            () ->
                sites.stream()
                    .allMatch(site -> site.primary().isRecovered() && site.replica().isRecovered()),
            TIMEOUT),
        sites::toString);
  }

  Coordinator getLeader() {
    return coordinators.stream()
        .filter(coordinator -> consensus != null && consensus.isLeader(coordinator.machine))
        .findFirst()
        .orElse(coordinators.getFirst());
  }

  /** Returns the sum of a counter over all nodes. */
  long sumCounter(String name, String... tags) {
    return (long)
        meters.get(name).tags(tags).meters().stream()
            .mapToDouble(meter -> meter.measure().iterator().next().getValue())
            .sum();
  }

  private static List<Address> createAddresses(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Address(prefix + index, 1, Uplink.SERVICE))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  static SiteAssignment createInitialAssignment(String site) {
    return SiteAssignment.newBuilder()
        .setSite(site)
        .setPrimary(createEndpoint(site + "-primary"))
        .setReplica(createEndpoint(site + "-replica"))
        .build();
  }

  private static NodeEndpoint createEndpoint(String host) {
    return NodeEndpoint.newBuilder().setId(host).setHost(host).build();
  }

  final class Copy {
    final SimulatedNode machine;
    private @Nullable SiteNode node;

    Copy(String site, String suffix, Uplink.Parents parents) {
      String host = site + suffix;
      machine = simulation.addNode(host);
      starters.put(
          host,
          () -> {
            node =
                new SiteNode(
                    machine.start(),
                    new SiteSettings(createEndpoint(host), createInitialAssignment(site), 0, LOG),
                    new BorderService.Settings(
                        site, host, parents, shape.borderBytes(), new SharedResources()),
                    meters);
            node.start();
          });
    }

    @Override
    public String toString() {
      return machine.isRunning() ? getIngestion().getLog().getState().toString() : "stopped";
    }

    IngestionService getIngestion() {
      return requireNonNull(node).getIngestion();
    }

    boolean isHealthy() {
      return isRecovered() && getIngestion().getLog().getState().problem().isEmpty();
    }

    boolean isRecovered() {
      CommittedLog.State state = getIngestion().getLog().getState();
      return machine.isRunning()
          && state.committed() != null
          && state.problem().matches("(the last write to the log failed: [^;]*)?");
    }
  }

  final class Coordinator {
    final SimulatedNode machine;
    private @Nullable MiningEngine engine;
    private @Nullable MembershipService membership;

    Coordinator(String host) {
      machine = simulation.addNode(host);
      starters.put(host, this::start);
    }

    private void start() {
      NodeRuntime runtime = machine.start();
      List<SiteNodes> members = sites.stream().map(Site::toSiteNodes).toList();
      try {
        ClusterStateStore store =
            consensus != null
                ? consensus.openStore(machine)
                : CoordinatorStore.openSingle(runtime, machine.getHost(), members);
        engine = new MiningEngine(runtime, shape.engine(), store, meters);
        engine.start();
        if (spares) {
          membership = new MembershipService((CoordinatorStore) store, engine);
          membership.start();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    MembershipService getMembership() {
      return requireNonNull(membership);
    }

    MiningEngine getEngine() {
      return requireNonNull(engine);
    }
  }
}
