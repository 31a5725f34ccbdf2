package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.core.BordermineException;
import io.bordermine.node.NodeContext;
import io.bordermine.node.SiteNode;
import io.bordermine.node.SiteServices;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.ingestion.IngestionService;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines are replaced under their host names while their former processes keep running. */
@ParameterizedClass
@CsvSource({"1, 0", "2, 0", "3, 0", "1, 1", "2, 1", "1, 2", "2, 2"})
class ConcurrentProcessesTest {
  private static final Map<String, Long> BEFORE_WRITE = Map.of("tea", 1L, "jam", 1L);
  private static final Map<String, Long> AFTER_WRITE = Map.of("jam", 1L);

  private final Shape shape;
  private final SimulatedCluster cluster;
  private final RecordingClient client;
  private final SimulatedCluster.Site site;
  private final SimulatedNode primary;
  private final SimulatedNode replica;
  private final SimulatedNode newPrimary;
  private final SimulatedNode newReplica;
  private final String firstBatchId;

  ConcurrentProcessesTest(long seed, int aggregatorCount) {
    shape = Shape.createFlat(1).withAggregators(aggregatorCount);
    cluster = new SimulatedCluster(seed, shape);
    client = new RecordingClient(cluster);
    site = cluster.sites.getFirst();
    primary = site.nodes().getFirst().machine;
    replica = site.nodes().getLast().machine;
    newPrimary = cluster.simulation.addNode("new-primary");
    newReplica = cluster.simulation.addNode("new-replica");
    firstBatchId = client.insertBatch(0, "tea");
    client.insertBatch(0, "jam");
    assertEquals(BEFORE_WRITE, client.queryCounts("0.1"));
    runSeconds(5);
  }

  @Test
  void onlyCurrentCopiesServeAfterARollingRestart() throws IOException {
    replaceReplicaAndRestartOtherNodes();
    for (int step = 0; step < 50; step++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      assertEquals(List.of(CopyHealth.REPLICATING, CopyHealth.REPLICATING), listServingHealths());
    }
    primary.crash();
    runSeconds(15);
    assertEquals(BEFORE_WRITE, client.queryCounts("0.1"));
  }

  @Test
  void formerReplicaStaysWithdrawnWhenTheCurrentCopiesPause() throws IOException {
    replaceReplicaAndRestartOtherNodes();
    expireFirstBatch(site.primary().getIngestion());
    primary.pause();
    newReplica.pause();
    runSeconds(15);
    assertRefused();
  }

  @Test
  void neitherPairServesUntilOneIsStopped() throws IOException {
    SiteNode successor = replaceBothMachines();
    for (int step = 0; step < 50; step++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      assertEquals(List.of(), listServingHealths());
    }
    expireFirstBatch(successor.getIngestion());
    assertRefused();
    primary.crash();
    replica.crash();
    assertEquals(AFTER_WRITE, client.queryCounts("0.1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerPairStaysWithdrawnWhenCurrentCopiesStop(boolean bothStop) throws IOException {
    expireFirstBatch(replaceBothMachines().getIngestion());
    runSeconds(3);
    newPrimary.crash();
    if (bothStop) {
      newReplica.crash();
    }
    runSeconds(20);
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
  }

  /** The survivor's full disk keeps the site frozen. Only the new primary stores that epoch. */
  @Test
  void formerPairWithFullDisksDoesNotAnswerDuringAReplacement() throws IOException {
    List<SimulatedNode> formerPair = List.of(primary, replica);
    formerPair.forEach(SimulatedNode::pause);
    IngestionService ingestion = replaceBothMachines().getIngestion();
    restartAggregatorsAndLeader();
    expireFirstBatch(ingestion);
    List.of(primary, replica, newReplica).forEach(machine -> machine.getDisk().setFull(true));
    NodeEndpoint replacement =
        site.toSiteNodes().primary().toBuilder().setId("third").setHost("third").build();
    var _ =
        cluster.getLeader().getMembership().replaceNode(site.id(), primary.getHost(), replacement);
    runSeconds(5);
    assertTrue(site.isHealthy());
    newReplica.crash();
    runSeconds(5);
    formerPair.forEach(SimulatedNode::resume);
    for (int step = 0; step < 150; step++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      assertFalse(listServingHealths().contains(CopyHealth.DISK_FAILED));
    }
    newPrimary.pause();
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
  }

  @Test
  void restartedCopyServesAtOnce() {
    for (SimulatedNode machine : List.of(primary, replica, primary)) {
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

  private void replaceReplicaAndRestartOtherNodes() throws IOException {
    startSuccessor(replica, newReplica);
    primary.crash();
    cluster.startIfStopped(primary);
    runSeconds(15);
    restartAggregatorsAndLeader();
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

  private SiteNode replaceBothMachines() throws IOException {
    newPrimary.getDisk().restoreSnapshot(primary.getDisk().takeSnapshot());
    newReplica.getDisk().restoreSnapshot(replica.getDisk().takeSnapshot());
    startSuccessor(replica, newReplica);
    SiteNode successor = startSuccessor(primary, newPrimary);
    runSeconds(15);
    return successor;
  }

  private SiteNode startSuccessor(SimulatedNode former, SimulatedNode machine) throws IOException {
    cluster.simulation.getNetwork().reassignHostName(former.getHost(), machine.getHost());
    var platform = new SimulatedPlatform(machine, machine.start(), null);
    var context =
        new NodeContext(
            site.cluster().get(),
            former.getHost(),
            platform,
            shape.tuning(),
            new SimpleMeterRegistry());
    return SiteServices.start(context).nodes().getFirst();
  }

  private void expireFirstBatch(IngestionService ingestion) {
    cluster.simulation.waitFor(ingestion.expireBatch(firstBatchId), TIMEOUT);
  }

  private List<CopyHealth> listServingHealths() {
    return client.getStatus().sites().getFirst().copies().stream()
        .filter(NodeStatus::serving)
        .map(copy -> copy.report().getHealth())
        .toList();
  }

  private void assertRefused() {
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
    String reason = client.getStatus().sites().getFirst().blockingReason();
    assertTrue(reason.contains("stop the former machine"), reason);
  }

  private void runSeconds(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
