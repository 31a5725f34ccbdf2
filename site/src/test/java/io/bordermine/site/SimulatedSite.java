package io.bordermine.site;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.LogSettings;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.replication.ReplicatedLog;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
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
  private boolean spareConfigured = true;

  /** Applies to nodes that start later. */
  public boolean hasSharedMemory;

  public ZoneId timeZone = ZoneOffset.UTC;

  public LogSettings logSettings = SMALL_LOG;

  /** What a coordinator sends to each starting node; null while none is reachable. */
  public @Nullable SiteAssignment startAssignment;

  public SimulatedSite(long seed, int windowDays) {
    this.windowDays = windowDays;
    simulation = new Simulation(seed);
    primary = new Node(simulation.addNode("primary"));
    replica = new Node(simulation.addNode("replica"));
    spare = new Node(simulation.addNode("spare"));
  }

  /** Returns a site without a spare whose copies have reconciled. */
  public static SimulatedSite startPair(int windowDays) {
    return startPair(1, windowDays, SMALL_LOG);
  }

  public static SimulatedSite startPair(long seed, int windowDays, LogSettings logSettings) {
    SimulatedSite site = new SimulatedSite(seed, windowDays);
    site.logSettings = logSettings;
    site.spareConfigured = false;
    site.startAssignment = createAssignment(0, site.primary, site.replica);
    site.primary.start();
    site.replica.start();
    site.waitUntilWritable();
    return site;
  }

  public static SiteAssignment createAssignment(long epoch, Node primary, Node replica) {
    return SiteAssignment.newBuilder()
        .setSite(SITE)
        .setEpoch(epoch)
        .setPrimary(primary.getEndpoint())
        .setReplica(replica.getEndpoint())
        .build();
  }

  public void waitUntilWritable() {
    waitUntil(() -> primary.isHealthy() && replica.isHealthy());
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
    return waitFor(primary.insertBatch(batchId));
  }

  public WriteResult expireBatch(String batchId) {
    return waitFor(primary.getService().expireBatch(batchId));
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
    private @Nullable NodeRuntime runtime;
    private @Nullable IngestionService service;

    Node(SimulatedNode machine) {
      this.machine = machine;
      disk = machine.getDisk();
    }

    public void start() {
      SiteAssignment initial = createAssignment(0, primary, replica);
      List<NodeEndpoint> spares = spareConfigured ? List.of(spare.getEndpoint()) : List.of();
      var settings =
          new SiteSettings(getEndpoint(), initial, spares, windowDays, timeZone, logSettings);
      runtime = machine.start();
      if (hasSharedMemory) {
        settings = settings.withSharedMemory(machine.mountSharedMemory());
      }
      service = new IngestionService(runtime, settings, new CompositeMeterRegistry());
      service.start();
      if (startAssignment != null) {
        sendAssignment(startAssignment);
      }
    }

    public void sendAssignment(SiteAssignment assignment) {
      runOnLoop(log -> log.assign(assignment));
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

    private NodeEndpoint getEndpoint() {
      return NodeEndpoint.newBuilder().setId(machine.getHost()).setHost(machine.getHost()).build();
    }

    @Override
    public String toString() {
      return machine.getHost() + " " + (machine.isRunning() ? getLog().getState() : "stopped");
    }
  }
}
