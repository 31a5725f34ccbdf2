package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.core.BordermineException;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** New machines take the host names of a site's copies, whose processes have not ended. */
@ParameterizedClass
@CsvSource({"1, 0", "2, 0", "3, 0", "1, 1", "2, 1", "1, 2", "2, 2"})
class ConcurrentProcessesTest {
  private static final Map<String, Long> BEFORE_WRITE = Map.of("tea", 1L, "jam", 1L);
  private static final Map<String, Long> AFTER_WRITE = Map.of("jam", 1L);

  private final SimulatedCluster cluster;
  private final RecordingClient client;
  private final SimulatedCluster.Site site;
  private final Copy primary;
  private final Copy replica;
  private final String firstBatchId;

  ConcurrentProcessesTest(long seed, int aggregatorCount) {
    cluster = new SimulatedCluster(seed, Shape.createFlat(1).withAggregators(aggregatorCount));
    client = new RecordingClient(cluster);
    site = cluster.sites.getFirst();
    primary = site.nodes().getFirst();
    replica = site.nodes().getLast();
    firstBatchId = client.insertBatch(0, "tea");
    client.insertBatch(0, "jam");
    assertEquals(BEFORE_WRITE, client.queryCounts("0.1"));
    runSeconds(5);
  }

  @Test
  void clonesTakeNoRoleWhileTheFormerPairRuns() {
    List<Copy> clones = List.of(startClone(primary), startClone(replica));
    runSeconds(15);
    restartAggregatorsAndLeader();
    assertTrue(clones.stream().noneMatch(Copy::isVoter), site::toString);
    expireFirstBatch(primary);
    assertEquals(AFTER_WRITE, client.queryCounts("0.1"));
  }

  @Test
  void onlyCurrentCopiesServeAfterARollingRestart() {
    replaceReplicaAndRestartOtherNodes();
    for (int step = 0; step < 50; step++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      assertEquals(List.of(CopyHealth.REPLICATING, CopyHealth.REPLICATING), listServingHealths());
    }
    primary.machine.crash();
    runSeconds(15);
    assertEquals(BEFORE_WRITE, client.queryCounts("0.1"));
  }

  @Test
  void formerReplicaAnswersNothingWhenTheCurrentCopiesPause() {
    Copy newReplica = replaceReplicaAndRestartOtherNodes();
    expireFirstBatch(primary);
    primary.machine.pause();
    newReplica.machine.pause();
    runSeconds(15);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void formerPairAnswersNothingAfterARestore(int stoppedCount, boolean resumesBeforeRestarts) {
    List<Copy> formerPair = List.of(primary, replica);
    formerPair.forEach(copy -> copy.machine.pause());
    List<Copy> clones = List.of(startClone(primary), startClone(replica));
    runSeconds(15);
    assertTrue(clones.getFirst().toString().contains("restore-site"), site::toString);
    cluster.simulation.waitFor(cluster.getLeader().getMembership().restoreSite(site.id()), TIMEOUT);
    cluster.waitUntilHealthy();
    expireFirstBatch(site.primary());
    for (Copy former : formerPair) {
      clones.forEach(clone -> cutLinks(former.machine, clone.machine));
      former.machine.getDisk().setFull(true);
    }
    clones.stream().limit(stoppedCount).forEach(clone -> clone.machine.crash());
    if (resumesBeforeRestarts) {
      formerPair.forEach(copy -> copy.machine.resume());
      assertFormerHistoryIsNotServed();
    }
    restartAggregatorsAndLeader();
    formerPair.forEach(copy -> copy.machine.resume());
    assertFormerHistoryIsNotServed();
    if (stoppedCount < clones.size()) {
      assertEquals(AFTER_WRITE, client.queryCounts("0.1"));
      clones.stream().skip(stoppedCount).forEach(clone -> clone.machine.pause());
      assertFormerHistoryIsNotServed();
    }
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
  }

  /** Observes 20 s, which includes the reconnection of a resumed process. */
  private void assertFormerHistoryIsNotServed() {
    for (int step = 0; step < 200; step++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      for (NodeStatus copy : client.getStatus().sites().getFirst().copies()) {
        assertFalse(copy.serving() && copy.report().getHistoryId() == 0, copy::toString);
      }
    }
  }

  @Test
  void restartedCopyServesAtOnce() {
    for (SimulatedNode machine : List.of(primary.machine, replica.machine, primary.machine)) {
      machine.crash();
      cluster.simulation.runFor(Duration.ofMillis(100));
      cluster.startIfStopped(machine);
      for (int step = 0; step < 40; step++) {
        assertTrue(listServingHealths().size() >= 1);
        cluster.simulation.runFor(Duration.ofMillis(25));
      }
      assertEquals(2, listServingHealths().size());
    }
  }

  /** The former replica then hears nothing, but the coordinators hear it. */
  private Copy replaceReplicaAndRestartOtherNodes() {
    replica.machine.pause();
    Copy successor = cluster.replaceMachine(site, replica);
    cluster.startIfStopped(successor.machine);
    runSeconds(15);
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().replaceNode(site.id(), replica.id, null), TIMEOUT);
    List.of(primary, successor).forEach(copy -> cutLinks(copy.machine, replica.machine));
    cluster
        .simulation
        .getNetwork()
        .setDropFilter(message ->
            message.target().equals(replica.machine.getHost())
                && message.service().equals(Uplink.SERVICE)
                && isAssignment(message.payload()));
    replica.machine.resume();
    primary.machine.crash();
    cluster.startIfStopped(primary.machine);
    runSeconds(15);
    restartAggregatorsAndLeader();
    return successor;
  }

  private static boolean isAssignment(byte[] payload) {
    return assertDoesNotThrow(() -> DownstreamMessage.parseFrom(payload)).hasAssignment();
  }

  private void cutLinks(SimulatedNode first, SimulatedNode second) {
    cluster.simulation.getNetwork().cutLink(first.getHost(), second.getHost());
    cluster.simulation.getNetwork().cutLink(second.getHost(), first.getHost());
  }

  private void restartAggregatorsAndLeader() {
    List<SimulatedNode> machines = new ArrayList<>();
    cluster.simulation.getNodes().stream()
        .filter(machine -> machine.getHost().startsWith("aggregator"))
        .forEach(machines::add);
    machines.add(cluster.getLeader().machine);
    for (SimulatedNode machine : machines) {
      machine.crash();
      cluster.startIfStopped(machine);
      runSeconds(15);
    }
  }

  /** Starts another machine with the name and a copy of the disk of {@code former}. */
  private Copy startClone(Copy former) {
    Copy clone = cluster.replaceMachine(site, former);
    clone.machine.getDisk().restoreSnapshot(former.machine.getDisk().takeSnapshot());
    cluster.startIfStopped(clone.machine);
    return clone;
  }

  private void expireFirstBatch(Copy copy) {
    cluster.simulation.waitFor(copy.getIngestion().expireBatch(firstBatchId), TIMEOUT);
  }

  private List<CopyHealth> listServingHealths() {
    return client.getStatus().sites().getFirst().copies().stream()
        .filter(NodeStatus::serving)
        .map(copy -> copy.report().getHealth())
        .toList();
  }

  private void runSeconds(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
