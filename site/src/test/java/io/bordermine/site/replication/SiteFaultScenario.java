package io.bordermine.site.replication;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.DiskFault;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNetwork;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of a site under writes and faults. Any number of process and network faults
 * overlap, but only one node at a time has lost data.
 */
final class SiteFaultScenario {
  private static final int STEP_COUNT = 400;

  private final SimulatedSite site;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final List<Node> nodes;
  private final Map<Node, List<SimulatedDisk.Snapshot>> snapshots = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private final List<Operation> submitted = new ArrayList<>();
  private final List<String> insertedIds = new ArrayList<>();
  private final Map<Operation, Long> acknowledged = new HashMap<>();

  /** Every record that any copy has served. */
  private final List<RecordHeader> served = new ArrayList<>();

  /** Some runs have only disk faults, so that many repairs accumulate in one log. */
  private final boolean onlyDiskFaults;

  /** Whether reads and writes also block and fail. */
  private final boolean hasCallFaults;

  private long acknowledgedSequence;
  private long maxServedEpoch;

  /** The epoch whose pair committed the last of {@link #served}. */
  private long lastRecordEpoch;

  /** The node that has lost data and has not yet been healthy again. */
  private @Nullable Node damaged;

  private record Operation(String batchId, boolean isInsert) {}

  private record Call(
      Node node, CommittedLog log, Operation operation, CompletableFuture<WriteResult> future) {}

  SiteFaultScenario(long seed, boolean hasCallFaults) {
    this.hasCallFaults = hasCallFaults;
    boolean hasSpare = seed % 3 == 0;
    onlyDiskFaults = seed % 4 == 3;
    site = new SimulatedSite(seed, 0);
    random = site.simulation.getRandom();
    network = site.simulation.getNetwork();
    nodes =
        hasSpare
            ? List.of(site.primary, site.replica, site.spare)
            : List.of(site.primary, site.replica);
  }

  /** Runs the scenario and returns the number of acknowledged operations. */
  int run() throws IOException {
    nodes.forEach(Node::start);
    double faultRate = random.nextDouble(0.02, 0.4);
    for (int step = 0; step < STEP_COUNT; step++) {
      Node node = chooseElement(nodes);
      if (random.nextDouble() < faultRate) {
        injectFault(node);
      } else if (random.nextInt(4) == 0) {
        healNode(node);
      } else {
        submitWrite();
      }
      checkRead(node);
      runChecked(Duration.ofMillis(random.nextInt(random.nextInt(12) == 0 ? 4000 : 30)));
    }
    checkLiveness();
    return acknowledged.size();
  }

  private void submitWrite() {
    Node primary = site.getPrimary();
    if (!primary.machine.isRunning()) {
      return;
    }
    Operation operation = new Operation("batch-" + submitted.size(), true);
    int choice = random.nextInt(10);
    if (choice < 2 && !submitted.isEmpty()) {
      operation = random.nextBoolean() ? submitted.getLast() : chooseElement(submitted);
    } else if (choice < 5 && !insertedIds.isEmpty()) {
      operation = new Operation(insertedIds.remove(random.nextInt(insertedIds.size())), false);
    }
    submitted.add(operation);
    Node other = chooseElement(nodes);
    startCall(random.nextInt(10) == 0 && other.machine.isRunning() ? other : primary, operation);
  }

  private void startCall(Node node, Operation operation) {
    String batchId = operation.batchId;
    calls.add(
        new Call(
            node,
            node.getLog(),
            operation,
            operation.isInsert
                ? node.insertBatch(batchId)
                : node.getService().expireBatch(batchId)));
  }

  private void injectFault(Node node) {
    if (hasCallFaults && random.nextInt(4) == 0) {
      DiskFault fault = chooseElement(List.of(DiskFault.values()));
      node.disk.scheduleFault(random.nextInt(8), () -> node.disk.setFault(fault));
      return;
    }
    switch (random.nextInt(onlyDiskFaults ? 9 : 0, 16)) {
      case 0 -> node.machine.crash();
      case 1 -> node.machine.losePower();
      case 2 -> node.disk.scheduleFault(random.nextInt(8), node.machine::losePower);
      case 3 -> node.disk.scheduleFault(random.nextInt(8), node.machine::crash);
      case 4 -> node.machine.pause();
      case 5 -> node.disk.setFull(true);
      case 6 -> network.cutLink(node.machine.getHost(), chooseElement(nodes).machine.getHost());
      case 7 -> network.setFaultRates(random.nextDouble(0.05), 0.3, 0.3);
      case 8, 9 -> takeSnapshot(node);
      case 10 -> requestHandover(node);
      case 11, 12 -> interruptWrite(node);
      default -> damageDisk(node);
    }
  }

  private List<SimulatedDisk.Snapshot> takeSnapshot(Node node) {
    List<SimulatedDisk.Snapshot> history = snapshots.computeIfAbsent(node, _ -> new ArrayList<>());
    history.add(node.disk.takeSnapshot());
    return history;
  }

  /** Leaves a snapshot with unsynced data, which both copies may then lose. */
  private void interruptWrite(Node node) {
    node.disk.scheduleFault(
        random.nextInt(1, 4),
        () -> {
          takeSnapshot(node);
          node.machine.losePower();
        });
    submitWrite();
    runChecked(Duration.ofMillis(50));
    if (!node.machine.isRunning()) {
      damageDisk(node == site.getPrimary() ? site.getReplica() : site.getPrimary());
      healNode(node);
    }
  }

  private void damageDisk(Node node) {
    if (damaged != null && damaged != node) {
      return;
    }
    damaged = node;
    node.machine.crash();
    List<SimulatedDisk.Snapshot> newestFirst = takeSnapshot(node).reversed();
    int choice = random.nextInt(onlyDiskFaults ? 9 : 4);
    if (choice < 2) {
      int candidateCount = random.nextInt(4) == 0 ? newestFirst.size() : 3;
      node.disk.restoreSnapshot(chooseElement(newestFirst.stream().limit(candidateCount).toList()));
    } else if (choice == 2) {
      node.disk.wipe();
    } else {
      for (int count = random.nextInt(1, 6); count > 0; count--) {
        node.disk.corruptRandomFile();
      }
    }
    node.start();
    if (random.nextBoolean()) {
      // The other copy loses the commit marker that it held only in memory.
      nodes.forEach(other -> other.machine.crash());
      nodes.forEach(this::healNode);
    }
  }

  private void requestHandover(Node node) {
    if (isCurrent(node)) {
      site.sendDirective(
          site.getDirective().toBuilder()
              .setKnownEpoch(node.getLog().getEpoch())
              .setHandoverMemberId(node.getMember().getId()));
    }
  }

  private boolean isCurrent(Node node) {
    return node.isServing() && node.getLog().getState().epoch() >= maxServedEpoch;
  }

  private void checkRead(Node node) {
    long expectedSequence = acknowledgedSequence;
    SitePosition published = served.isEmpty() ? SitePosition.ORIGIN : served.getLast().position();
    node.runOnLoop(log ->
        log.confirmRead(confirmed -> {
          if (confirmed) {
            assertTrue(
                node.getCommitted().sequence() >= expectedSequence,
                () -> node + " confirms a read without sequence " + expectedSequence);
            assertTrue(log.confirmPosition(published, true), () -> node + " lacks " + published);
            assertTrue(node.getCommitted().sequence() >= published.sequence());
          }
        }));
  }

  private static boolean hasRejoined(Node node) {
    return node.machine.isRunning()
        && node.getProblem().isEmpty()
        && node.getLog().getRole().getNumber() >= SiteRole.PRIMARY_VALUE
        && node.getLog().getIndex().isComplete()
        && node.getLog().getIndex().getMissingPayloads().isEmpty();
  }

  private void healNode(Node node) {
    node.disk.setFull(false);
    node.disk.setFault(DiskFault.NONE);
    node.machine.resume();
    if (!node.machine.isRunning()) {
      node.start();
    }
    if (random.nextBoolean()) {
      network.clearFaults();
    }
    if (isCurrent(node)
        && !served.isEmpty()
        && node.getLog().getState().epoch() >= lastRecordEpoch) {
      SitePosition published = served.getLast().position();
      assertTrue(
          node.getLog().confirmPosition(published, true), () -> node + " lacks " + published);
      assertTrue(node.getCommitted().sequence() >= published.sequence());
    }
    checkRead(node);
  }

  private void runChecked(Duration duration) {
    site.simulation.runUntil(
        () -> {
          checkSafety();
          return false;
        },
        duration);
  }

  private void checkSafety() {
    calls.removeIf(this::checkCall);
    for (Node node : nodes) {
      if (!node.isServing()) {
        continue;
      }
      CommittedLog log = node.getLog();
      SitePosition committed = requireNonNull(log.getState().committed());
      maxServedEpoch = Math.max(maxServedEpoch, log.getState().epoch());
      int common = (int) Math.min(served.size(), committed.sequence());
      if (common > 0) {
        assertEquals(
            served.get(common - 1).position(),
            log.getOperation(common).position(),
            "a served sequence was assigned again");
      }
      while (served.size() < committed.sequence()) {
        served.add(node.getLog().getIndex().getHeader(served.size() + 1L));
        // A survivor commits with its new replica before it stores their epoch.
        boolean hasLeftEpoch = node.getLog().getRole() == SiteRole.NO_ROLE;
        lastRecordEpoch = log.getState().epoch() + (hasLeftEpoch ? 1 : 0);
      }
      assertFalse(
          isCurrent(node) && committed.sequence() < acknowledgedSequence,
          () -> node + " lacks acknowledged sequence " + acknowledgedSequence);
    }
    if (damaged != null && hasRejoined(damaged)) {
      damaged = null;
    }
  }

  private boolean checkCall(Call call) {
    if (call.future.isCompletedExceptionally()) {
      var refusal = assertInstanceOf(BordermineException.class, call.future.exceptionNow());
      assertEquals(503, refusal.getCode().getHttpStatus(), refusal.getMessage());
    } else if (call.future.isDone()) {
      long sequence = call.future.resultNow().sequence();
      if (call.operation.isInsert && !acknowledged.containsKey(call.operation)) {
        insertedIds.add(call.operation.batchId);
      }
      assertEquals(acknowledged.computeIfAbsent(call.operation, _ -> sequence), sequence);
      acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
    }
    boolean processEnded = !call.node.machine.isRunning() || call.node.getLog() != call.log;
    return call.future.isDone() || processEnded;
  }

  private void checkLiveness() throws IOException {
    network.clearFaults();
    nodes.forEach(node -> node.disk.cancelFault());
    nodes.forEach(this::healNode);
    runChecked(Duration.ofSeconds(25));
    Operation last = new Operation("last", true);
    startCall(site.getPrimary(), last);
    runChecked(Duration.ofSeconds(1));
    assertTrue(calls.isEmpty() && acknowledged.containsKey(last), () -> "no progress: " + nodes);
    for (Node copy : List.of(site.getPrimary(), site.getReplica())) {
      assertTrue(site.waitFor(copy.confirmRead()), () -> copy + " confirms no read");
    }

    Map<Operation, Long> logged = new HashMap<>();
    served.forEach(header ->
        logged.put(new Operation(header.batchId(), header.isInsert()), header.getSequence()));
    assertEquals(served.size(), logged.size(), "an operation was logged twice");
    acknowledged.forEach((operation, sequence) -> assertEquals(sequence, logged.get(operation)));
    for (Node node : List.of(site.getPrimary(), site.getReplica())) {
      assertEquals(served, node.getCommittedHeaders());
      node.assertBatchesIntact();
    }
  }

  private <T> T chooseElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
