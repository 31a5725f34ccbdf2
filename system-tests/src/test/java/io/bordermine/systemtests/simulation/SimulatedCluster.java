package io.bordermine.systemtests.simulation;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.MiningEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.state.CoordinatorStore;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.RaftModel;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.coordinator.state.leadership.StatePart;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.node.AggregatorServices;
import io.bordermine.node.CoordinatorServices;
import io.bordermine.node.NodeContext;
import io.bordermine.node.NodeTuning;
import io.bordermine.node.SiteNode;
import io.bordermine.node.SiteServices;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.replication.ReplicatedLog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole cluster of production nodes in one simulation. */
final class SimulatedCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  final Simulation simulation;
  final MeterRegistry meters = new SimpleMeterRegistry();
  final List<Site> sites = new ArrayList<>();
  final List<Coordinator> coordinators = new ArrayList<>();
  final @Nullable RaftModel raft;

  /** The configuration that a host reads at its start instead of the current one. */
  final Map<String, ClusterConfiguration> configurationsByHost = new LinkedHashMap<>();

  private final Map<String, Runnable> starters = new LinkedHashMap<>();
  private final Shape shape;
  private final boolean spares;
  private final List<ProcessConfiguration> processes = new ArrayList<>();
  private @Nullable ClusterConfiguration configuration;

  // The single coordinator's disk when `acceptLostChanges` last found no refusal.
  private int checkedReplacementCount;
  private boolean lossUndetected;

  record Shape(
      int siteCount,
      int aggregatorCount,
      int coordinatorCount,
      @Nullable Integer windowDays,
      NodeTuning tuning) {
    Shape(
        int siteCount,
        int aggregatorCount,
        int coordinatorCount,
        long borderBytes,
        EngineSettings engine) {
      this(
          siteCount,
          aggregatorCount,
          coordinatorCount,
          null,
          SimulatedTuning.createFixed(engine, borderBytes));
    }

    /** Draws a shape in which a plan of 8 itemsets is large, and one of 100 is deep. */
    static Shape drawWithLargePlans(RandomGenerator random, int siteCount) {
      return Stream.generate(() -> drawRandom(random, siteCount, 100_000))
          .filter(drawn -> drawn.tuning().engine().tuning().largePlanSize() < 8)
          .findFirst()
          .orElseThrow();
    }

    static Shape createFlat(int siteCount) {
      return new Shape(
          siteCount,
          0,
          1,
          256 << 20,
          EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA));
    }

    /**
     * No batch is old enough for the automatic window, so the history check rejects any expiry by
     * it.
     */
    static Shape drawRandom(RandomGenerator random, int siteCount, int maxResultItemsets) {
      return new Shape(
          siteCount,
          random.nextInt(3),
          random.nextBoolean() ? 1 : 3,
          random.nextBoolean() ? null : 90,
          SimulatedTuning.drawRandom(random, maxResultItemsets));
    }

    Shape withAggregators(int count) {
      return new Shape(siteCount, count, coordinatorCount, windowDays, tuning);
    }

    Shape withThreeCoordinators() {
      return new Shape(siteCount, aggregatorCount, 3, windowDays, tuning);
    }

    Shape withLog(LogSettings log) {
      return new Shape(
          siteCount,
          aggregatorCount,
          coordinatorCount,
          windowDays,
          new NodeTuning(tuning.engine(), log, tuning.border(), tuning.borderBytes()));
    }

    Shape withEngine(EngineSettings settings) {
      return new Shape(
          siteCount, aggregatorCount, coordinatorCount, tuning.borderBytes(), settings);
    }
  }

  /**
   * The roles follow the last epoch of any machine, preferably of a running one.
   *
   * @param nodes the nodes in the configuration
   * @param machines those, and all others that have been set up for the site
   */
  record Site(
      String id, List<Copy> nodes, List<Copy> machines, Supplier<ClusterConfiguration> cluster) {
    Copy primary() {
      return findMember(0);
    }

    Copy replica() {
      return findMember(1);
    }

    SiteEpoch getEpoch() {
      return machines.stream()
          .filter(Copy::hasStarted)
          .max(
              Comparator.comparing((Copy copy) ->
                      copy.machine.isRunning() && copy.getLog().getEpoch().getMembersCount() > 0)
                  .thenComparing(copy -> copy.getLog().getEpoch(), Epochs.ORDER))
          .map(copy -> copy.getLog().getEpoch())
          .orElse(SiteEpoch.getDefaultInstance());
    }

    private Copy findMember(int index) {
      return getEpoch().getMembersList().stream()
          .skip(index)
          .limit(1)
          .flatMap(member -> machines.stream().filter(copy -> copy.getMemberId() == member.getId()))
          .findFirst()
          .orElse(nodes.get(index));
    }

    SiteNodes toSiteNodes() {
      return cluster.get().createSiteNodes(toConfiguration());
    }

    private SiteConfiguration toConfiguration() {
      return SiteConfiguration.fromProcessIds(
          id, nodes.stream().map(node -> node.id).toList(), null);
    }

    @Override
    public String toString() {
      return id + machines;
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

  /** With {@code spares}, each site has a third node. */
  SimulatedCluster(long seed, Shape shape, boolean spares) {
    this(new Simulation(seed), shape, spares);
    starters.values().forEach(Runnable::run);
    waitUntilHealthy();
  }

  /** Creates the stopped nodes. */
  private SimulatedCluster(Simulation simulation, Shape shape, boolean spares) {
    this.spares = spares;
    this.simulation = simulation;
    this.shape = shape;
    raft = shape.coordinatorCount() == 1 ? null : new RaftModel();
    for (int index = 0; index < shape.aggregatorCount(); index++) {
      String id = "aggregator-" + index;
      addProcess(id, Role.AGGREGATOR);
      addMachine(() -> id, id, AggregatorServices::start);
    }
    for (int index = 0; index < shape.siteCount(); index++) {
      createSite();
    }
    for (int index = 0; index < shape.coordinatorCount(); index++) {
      coordinators.add(new Coordinator("coordinator-" + index));
    }
  }

  static SimulatedCluster startWithoutFirstSite(Shape shape) {
    var cluster = new SimulatedCluster(new Simulation(1), shape, false);
    cluster.simulation.getNodes().stream()
        .filter(node -> !node.getHost().startsWith(cluster.sites.getFirst().id()))
        .forEach(cluster::startIfStopped);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster;
  }

  /** Creates the stopped nodes of a site. A running coordinator does not know it. */
  Site createSite() {
    String id = "site-%03d".formatted(sites.size());
    List<Copy> nodes = new ArrayList<>();
    for (String suffix : List.of("-primary", "-replica", "-spare").subList(0, spares ? 3 : 2)) {
      addProcess(id + suffix, Role.SITE);
      nodes.add(new Copy(id + suffix, id + suffix));
    }
    sites.add(new Site(id, nodes, new ArrayList<>(nodes), this::getConfiguration));
    return sites.getLast();
  }

  /** Creates a stopped machine for the node {@code id}, which the configuration need not have. */
  Copy addMachine(Site site, String id, String host) {
    site.machines().add(new Copy(id, host));
    return site.machines().getLast();
  }

  /** Gives the host name of {@code former} to a new, stopped machine with an empty disk. */
  Copy replaceMachine(Site site, Copy former) {
    Copy successor = addMachine(site, former.id, former.id + "-" + site.machines().size());
    simulation.getNetwork().reassignHostName(former.id, successor.machine.getHost());
    site.nodes().set(site.nodes().indexOf(former), successor);
    return successor;
  }

  /** Switches {@code machine} off for good. */
  void decommission(SimulatedNode machine) {
    machine.losePower();
    starters.put(machine.getHost(), () -> {});
  }

  void startIfStopped(SimulatedNode machine) {
    if (!machine.isRunning()) {
      requireNonNull(starters.get(machine.getHost())).run();
    }
  }

  void waitUntilHealthy() {
    waitForAllCopies(Copy::isHealthy);
    simulation.runFor(Duration.ofSeconds(3));
  }

  /** Waits until no copy has a problem, except the one that only a successful write can clear. */
  void waitUntilRecovered() {
    waitForAllCopies(Copy::isRecovered);
  }

  /**
   * A node that has only known a wrong clock takes its correction for a jump, which this confirms.
   */
  private void waitForAllCopies(Predicate<Copy> condition) {
    long deadlineNanos = simulation.getNanoTime() + TIMEOUT.toNanos();
    while (!simulation.runUntil(() -> streamCopies().allMatch(condition), Duration.ofSeconds(30))) {
      assertTrue(simulation.getNanoTime() < deadlineNanos, this::toString);
      for (Copy copy :
          streamCopies().filter(node -> node.toString().contains("clock/confirm")).toList()) {
        var _ = copy.getIngestion().confirmClock();
      }
    }
  }

  private Stream<Copy> streamCopies() {
    return sites.stream().flatMap(site -> site.getCopies().stream());
  }

  @Override
  public String toString() {
    return coordinators
        + ", unhealthy sites: "
        + sites.stream().filter(site -> !site.isHealthy()).toList();
  }

  /**
   * Accepts the changes that a single coordinator has lost, as {@code confirm-state} does, without
   * waiting for any site. Its configuration has already repeated each lost first addition. A
   * refusal that no old or empty disk explains fails the test.
   */
  void acceptLostChanges() {
    acceptLostChanges(store -> {
      var _ = store.deleteLossNotice(Set.of(StatePart.values()));
    });
  }

  /** Calls {@code operator} during a refusal. */
  void acceptLostChanges(Consumer<CoordinatorStore> operator) {
    Coordinator leader = getLeader();
    if (raft != null || !leader.machine.isRunning()) {
      return;
    }
    int replacementCount = leader.machine.getDisk().getReplacementCount();
    if (leader.listWarnings().toString().contains(LossNotice.REFUSAL)) {
      assertTrue(
          replacementCount > checkedReplacementCount || lossUndetected,
          "the coordinator refuses queries, although its disk has lost no change");
      operator.accept(leader.getStore());
      simulation.runFor(Duration.ofMillis(100));
    } else {
      checkedReplacementCount = replacementCount;
      lossUndetected = replacementCount > 0 && leader.lacksEarlierChange();
    }
  }

  Coordinator getLeader() {
    String leaderId = raft == null ? "" : raft.findLeader().orElse("");
    return coordinators.stream()
        .filter(coordinator -> coordinator.machine.getHost().equals(leaderId))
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

  private interface RoleStarter {
    void startRole(NodeContext context) throws IOException;
  }

  private void addProcess(String id, Role role) {
    processes.add(
        new ProcessConfiguration(
            id, role, URI.create("https://" + id + ":1"), 2, null, id, id + ".pid"));
  }

  private SimulatedNode addMachine(Supplier<String> id, String host, RoleStarter starter) {
    SimulatedNode machine = simulation.addNode(host);
    starters.put(
        host,
        () -> {
          var platform = new SimulatedPlatform(machine, machine.start(), raft);
          try {
            ClusterConfiguration cluster =
                configurationsByHost.getOrDefault(host, getConfiguration());
            starter.startRole(
                new NodeContext(cluster, id.get(), platform, shape.tuning(), createRegistry(host)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return machine;
  }

  /** Without a tag, the shared registry would keep the function counters of only one node. */
  private MeterRegistry createRegistry(String host) {
    var registry = new CompositeMeterRegistry().add(meters);
    registry.config().commonTags("host", host);
    return registry;
  }

  ClusterConfiguration getConfiguration() {

    if (configuration == null) {
      configuration =
          ClusterConfiguration.create(
              "simulation",
              "ca.pem",
              new ClusterSettings(shape.windowDays(), null, false, 1, null),
              List.copyOf(processes),
              listSiteConfigurations());
    } else if (configuration.processes().size() < processes.size()) {
      configuration = configuration.withTopology(List.copyOf(processes), listSiteConfigurations());
    }
    return configuration;
  }

  private List<SiteConfiguration> listSiteConfigurations() {
    return sites.stream().map(Site::toConfiguration).toList();
  }

  final class Copy {
    final SimulatedNode machine;

    /** The node id with which the machine starts next. */
    String id;

    private @Nullable SiteNode node;

    Copy(String id, String host) {
      this.id = id;
      machine =
          addMachine(
              () -> this.id,
              host,
              context -> node = SiteServices.start(context).nodes().getFirst());
    }

    boolean hasStarted() {
      return node != null;
    }

    long getMemberId() {
      return SimulatedPlatform.computeMemberId(machine);
    }

    ReplicatedLog getLog() {
      return getIngestion().getLog();
    }

    String getNotReadyReason() {
      return requireNonNull(node).getNotReadyReason();
    }

    /** Returns whether the node votes, and has thus caught up since its start. */
    boolean isVoter() {
      return machine.isRunning()
          && List.of(SiteRole.PRIMARY, SiteRole.REPLICA, SiteRole.VOTING_SPARE)
              .contains(getLog().getRole());
    }

    @Override
    public String toString() {
      if (!machine.isRunning()) {
        return machine.getHost() + " (stopped)";
      }
      CommittedLog.State state = getIngestion().getLog().getState();
      return "%s (%s, epoch %d, sequence %d, serving=%s: %s)"
          .formatted(
              machine.getHost(),
              getLog().getRole(),
              state.epoch(),
              state.loggedSequence(),
              state.committed() != null,
              state.problem());
    }

    IngestionService getIngestion() {
      return requireNonNull(node).getIngestion();
    }

    boolean isHealthy() {
      return isRecovered() && getIngestion().getLog().getState().problem().isEmpty();
    }

    boolean isRecovered() {
      if (!machine.isRunning()) {
        return false;
      }
      CommittedLog.State state = getIngestion().getLog().getState();
      return state.committed() != null && state.problem().matches("(the disk fails: [^;]*)?");
    }
  }

  final class Coordinator {
    final SimulatedNode machine;
    private @Nullable CoordinatorServices services;

    /** The last change of each earlier process. */
    private final List<ChangeMark> earlierChanges = new ArrayList<>();

    Coordinator(String host) {
      addProcess(host, Role.COORDINATOR);
      machine = addMachine(() -> host, host, this::startServices);
    }

    private void startServices(NodeContext context) throws IOException {
      if (services != null && describeChanges(List.of()).hasLastChange()) {
        earlierChanges.add(describeChanges(List.of()).getLastChange());
      }
      services = CoordinatorServices.start(context);
    }

    private SiteAssignment describeChanges(List<ChangeMark> echoes) {
      return getStore().describeLastChange(SiteAssignment.getDefaultInstance(), echoes);
    }

    /**
     * Returns whether an earlier process logged a change that is neither stored nor known as lost.
     */
    private boolean lacksEarlierChange() {
      return earlierChanges.stream()
          .anyMatch(change -> describeChanges(List.of(change)).getCheckedChangesCount() == 0);
    }

    MembershipService getMembership() {
      return requireNonNull(services).membership();
    }

    SettingsService getSettings() {
      return requireNonNull(services).settings();
    }

    List<String> listWarnings() {
      return requireNonNull(services).listWarnings();
    }

    CoordinatorStore getStore() {
      return requireNonNull(services).store();
    }

    boolean isCaughtUp() {
      return machine.isRunning() && getStore().findProblem().isEmpty();
    }

    boolean isReady() {
      return machine.isRunning() && requireNonNull(services).getNotReadyReason().isEmpty();
    }

    @Override
    public String toString() {
      return machine.getHost()
          + ": "
          + (machine.isRunning() ? requireNonNull(services).getNotReadyReason() : "stopped");
    }

    MiningEngine getEngine() {
      return requireNonNull(services).engine();
    }
  }
}
