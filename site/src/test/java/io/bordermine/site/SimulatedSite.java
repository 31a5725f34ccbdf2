package io.bordermine.site;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.EndedMembership;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.replication.ReplicatedLog;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies of one site in a simulation, without border services or coordinators. */
public final class SimulatedSite {
  public static final String SITE = "site-000";
  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  public static final LogSettings SMALL_LOG = new LogSettings(4096, 1024, 2048);

  public final Simulation simulation;
  public final Node primary;
  public final Node replica;
  public final Node spare;
  private final int windowDays;
  private List<Node> configuredNodes;
  private SiteDirective directive;

  /** Applies to nodes that start later. */
  public boolean hasSharedMemory;

  public ZoneId timeZone = ZoneOffset.UTC;

  public LogSettings logSettings = SMALL_LOG;

  /** Whether each starting node receives the last directive. */
  public boolean coordinatorReachable = true;

  public SimulatedSite(long seed, int windowDays) {
    this.windowDays = windowDays;
    simulation = new Simulation(seed);
    primary = new Node(simulation.addNode("primary"));
    replica = new Node(simulation.addNode("replica"));
    spare = new Node(simulation.addNode("spare"));
    configuredNodes = List.of(primary, replica, spare);
    directive = TestDirectives.createSeed(listEndpoints());
  }

  /** Returns a site without a spare whose copies have reconciled. */
  public static SimulatedSite startPair(int windowDays) {
    return startPair(1, windowDays, SMALL_LOG);
  }

  public static SimulatedSite startPair(long seed, int windowDays, LogSettings logSettings) {
    SimulatedSite site = new SimulatedSite(seed, windowDays);
    site.logSettings = logSettings;
    site.configuredNodes = List.of(site.primary, site.replica);
    site.directive = TestDirectives.createSeed(site.listEndpoints());
    site.primary.start();
    site.replica.start();
    site.waitUntilWritable();
    return site;
  }

  /** Returns a site whose three nodes vote. */
  public static SimulatedSite startWithSpare(int windowDays) {
    SimulatedSite site = new SimulatedSite(1, windowDays);
    site.startNodes();
    return site;
  }

  public void startNodes() {
    configuredNodes.forEach(Node::start);
    waitUntil(spare.getLog()::isSpare);
    waitUntilPair(primary, replica);
  }

  /** Adds the spare to a site from {@link #startPair}, without starting it. */
  public void configureSpare() {
    configuredNodes = List.of(primary, replica, spare);
    sendDirective(directive.toBuilder().addNodes(spare.getEndpoint()));
  }

  /** Adds a further spare, without starting it. */
  public Node configureNode(String host) {
    Node node = new Node(simulation.addNode(host));
    configuredNodes = Stream.concat(configuredNodes.stream(), Stream.of(node)).toList();
    sendDirective(directive.toBuilder().addNodes(node.getEndpoint()));
    return node;
  }

  /** Undoes {@link #configureSpare}, and switches that machine off. */
  public void removeSpare() {
    configuredNodes = List.of(primary, replica);
    sendDirective(directive.toBuilder().clearNodes().addAllNodes(listEndpoints()));
    waitUntil(() -> getPrimary().getLog().getEpoch().getMembersCount() == 2);
    waitUntilReplicating();
    spare.machine.losePower();
  }

  private List<NodeEndpoint> listEndpoints() {
    return configuredNodes.stream().map(Node::getEndpoint).toList();
  }

  public SiteDirective getDirective() {
    return directive;
  }

  public void sendDirective(SiteDirective.Builder next) {
    directive = next.build();
    configuredNodes.forEach(Node::sendDirective);
  }

  /** Makes the last epoch of {@code node} the one that the coordinator knows. */
  public void recordEpoch(Node node) {
    sendDirective(directive.toBuilder().setKnownEpoch(node.getLog().getEpoch()));
  }

  /** Acts as {@code replace-node} for a running copy. */
  public void handOverCopy(Node node) {
    // A replica reports an epoch only once it votes, which may be after the spare does.
    waitUntil(() -> node.getLog().getEpoch().getSpareProcess() != 0);
    SiteEpoch epoch = node.getLog().getEpoch();
    sendDirective(
        directive.toBuilder().setKnownEpoch(epoch).setHandoverMemberId(node.getMember().getId()));
    waitUntil(() -> !node.isServing());
    waitUntilReplicating();
  }

  /** Acts as {@code replace-node} for a lost machine. */
  public void endMembership(SiteMember lost, @Nullable Node replacement) {
    EndedMembership.Builder ended =
        EndedMembership.newBuilder().setMember(lost).setMaxEpoch(getMaxEpochNumber());
    if (replacement != null) {
      ended.addSuccessors(replacement.getMember());
    }
    sendDirective(directive.toBuilder().addEndedMemberships(ended));
  }

  /** Acts as {@code restore-site}, and waits until the two nodes are the pair. */
  public void restoreSite(Node first, Node second) {
    startHistory(List.of(first, second));
    waitUntilPair(first, second);
  }

  /** Acts as {@code restore-site}, and waits until the first of {@code members} has the epoch. */
  public void startHistory(List<Node> members) {
    long historyId = directive.getKnownEpoch().getHistoryId() + (1L << 48);
    sendDirective(
        directive.toBuilder()
            .clearKnownPosition()
            .clearEndedMemberships()
            .setKnownEpoch(
                SiteEpoch.newBuilder()
                    .setNumber(getMaxEpochNumber())
                    .setHistoryId(historyId)
                    .addAllMembers(members.stream().map(Node::getMember).toList())));
    waitUntil(() -> members.getFirst().getLog().getEpoch().getHistoryId() == historyId);
  }

  private long getMaxEpochNumber() {
    return configuredNodes.stream()
        .filter(node -> node.service != null)
        .mapToLong(node -> node.getLog().getEpoch().getNumber())
        .reduce(0, Math::max);
  }

  /** Returns the node that has {@code role} in the highest epoch. */
  public Optional<Node> findNode(SiteRole role) {
    return configuredNodes.stream()
        .filter(node -> node.machine.isRunning() && node.getLog().getRole() == role)
        .max(Comparator.comparingLong(node -> node.getLog().getEpoch().getNumber()));
  }

  /** Returns the current primary, or else the first. */
  public Node getPrimary() {
    return findNode(SiteRole.PRIMARY).orElse(primary);
  }

  public Node getReplica() {
    return findNode(SiteRole.REPLICA).orElse(replica);
  }

  /** Unlike {@link #waitUntilWritable}, it accepts a problem such as a suspended window. */
  public void waitUntilReplicating() {
    waitUntil(() ->
        Stream.of(SiteRole.PRIMARY, SiteRole.REPLICA)
            .allMatch(
                role -> findNode(role).filter(node -> node.getLog().isReplicating()).isPresent()));
  }

  public void waitUntilWritable() {
    waitUntil(() -> getPrimary().isHealthy() && getReplica().isHealthy());
  }

  public void waitUntilPair(Node expectedPrimary, Node expectedReplica) {
    waitUntil(() ->
        getPrimary() == expectedPrimary
            && getReplica() == expectedReplica
            && expectedPrimary.isHealthy()
            && expectedReplica.isHealthy());
  }

  public void waitUntil(BooleanSupplier condition) {
    assertTrue(
        simulation.runUntil(condition, TIMEOUT),
        () -> "timeout with " + List.of(primary, replica, spare));
  }

  public <T> T waitFor(CompletableFuture<T> future) {
    return simulation.waitFor(future, TIMEOUT);
  }

  public void runSeconds(long seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  public WriteResult insertBatch(String batchId) {
    return waitFor(getPrimary().insertBatch(batchId));
  }

  public WriteResult expireBatch(String batchId) {
    return waitFor(getPrimary().getService().expireBatch(batchId));
  }

  public void assertRefused(ErrorCode expected, CompletableFuture<?> future) {
    waitUntil(future::isDone);
    assertEquals(
        expected, assertInstanceOf(BordermineException.class, future.exceptionNow()).getCode());
  }

  /** One machine and its current process. */
  public final class Node {
    public final SimulatedNode machine;
    public final SimulatedDisk disk;

    /** The node whose machine id and path this one has from its next start. */
    public Node original = this;

    private @Nullable NodeRuntime runtime;
    private @Nullable IngestionService service;

    Node(SimulatedNode machine) {
      this.machine = machine;
      disk = machine.getDisk();
    }

    public void start() {
      var settings =
          new SiteSettings(
              SITE,
              getMember().getId(),
              getEndpoint(),
              listEndpoints(),
              windowDays,
              timeZone,
              logSettings);
      runtime = machine.start();
      if (hasSharedMemory) {
        settings = settings.withSharedMemory(machine.mountSharedMemory());
      }
      service = new IngestionService(runtime, settings, new CompositeMeterRegistry());
      service.start();
      if (coordinatorReachable) {
        sendDirective();
      }
    }

    public void sendDirective() {
      SiteAssignment message = TestDirectives.createMessage(directive);
      runOnLoop(log -> log.assign(message));
    }

    public CompletableFuture<Boolean> confirmRead() {
      var confirmed = new CompletableFuture<Boolean>();
      runOnLoop(log -> log.confirmRead(confirmed::complete));
      return confirmed;
    }

    public CopyStatus getStatus() {
      CopyStatus.Builder status = CopyStatus.newBuilder();
      getLog().describeAssignment(status);
      return status.build();
    }

    /** Kills the process, changes its disk and starts a new one. */
    public void restartWith(Consumer<SimulatedDisk> change) {
      machine.crash();
      change.accept(disk);
      start();
    }

    public void runOnLoop(Consumer<ReplicatedLog> task) {
      if (machine.isRunning()) {
        ReplicatedLog log = getLog();
        requireNonNull(runtime).loop().execute(() -> task.accept(log));
      }
    }

    public CompletableFuture<WriteResult> insertBatch(String batchId) {
      return getService()
          .insertBatch(batchId, null, EncodedBatch.of(TestBatches.createBatch(batchId)));
    }

    public IngestionService getService() {
      return requireNonNull(service);
    }

    public ReplicatedLog getLog() {
      return getService().getLog();
    }

    public boolean isServing() {
      return machine.isRunning() && getLog().getState().committed() != null;
    }

    public boolean isHealthy() {
      return isServing() && getProblem().isEmpty();
    }

    public String getProblem() {
      return getLog().getState().problem();
    }

    public SitePosition getCommitted() {
      return requireNonNull(getLog().getState().committed());
    }

    public List<RecordHeader> getCommittedHeaders() {
      return LongStream.rangeClosed(getLog().getBaseSequence() + 1, getCommitted().sequence())
          .mapToObj(getLog().getIndex()::getHeader)
          .toList();
    }

    /** Checks that each unexpired batch, and each retained one, has its original baskets. */
    public void assertBatchesIntact() throws IOException {
      for (RecordHeader header : getCommittedHeaders()) {
        BasketBatch batch = getLog().readBatch(header.insertSequence());
        if (batch == null) {
          assertTrue(
              getLog().getIndex().isExpiredAt(header.insertSequence(), getCommitted().sequence()));
        } else {
          assertEquals(
              TestBatches.toBaskets(TestBatches.createBatch(header.batchId())),
              TestBatches.toBaskets(batch));
        }
      }
    }

    public SiteMember getMember() {
      return SiteMember.newBuilder()
          .setId(Objects.hash(original.machine.getHost(), original.machine.getMachineId()))
          .setNode(getEndpoint())
          .build();
    }

    private NodeEndpoint getEndpoint() {
      return NodeEndpoint.newBuilder().setId(machine.getHost()).setHost(machine.getHost()).build();
    }

    @Override
    public String toString() {
      return machine.getHost() + " " + (machine.isRunning() ? getLog().getState() : "stopped");
    }
  }
}
