package io.bordermine.systemtests.simulation;

import static io.bordermine.systemtests.simulation.SimulatedCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.state.MembershipService;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.core.BordermineException;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.simulation.Simulation;
import io.bordermine.systemtests.simulation.SimulatedCluster.Copy;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The base of tests in which an operator changes the nodes of a site that has one batch. Only the
 * machines that a test starts with {@link #startNode} get the changed configuration.
 */
@SuppressWarnings("NullAway.Init")
abstract class MembershipScenario {
  static final String SITE = "site-000";
  static final String PRIMARY = SITE + "-primary";
  static final String REPLICA = SITE + "-replica";
  static final String SPARE = SITE + "-spare";
  static final String COORDINATOR = "coordinator-0";
  static final Shape FLAT = Shape.createFlat(1);

  SimulatedCluster cluster;
  Simulation simulation;
  RecordingClient client;
  SimulatedCluster.Site site;
  String firstBatchId;
  ClusterConfiguration configuration;

  void startCluster(Shape shape, boolean spares) {
    cluster = new SimulatedCluster(1, shape, spares);
    simulation = cluster.simulation;
    client = new RecordingClient(cluster);
    site = cluster.sites.getFirst();
    configuration = cluster.getConfiguration();
    firstBatchId = client.insertBatch(0, "tea");
    runSeconds(5);
  }

  void runSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  SimulatedNode getMachine(String host) {
    return simulation.getNodes().stream()
        .filter(machine -> machine.getHost().equals(host))
        .findFirst()
        .orElseThrow();
  }

  Copy getCopy(String host) {
    return site.machines().stream()
        .filter(copy -> copy.machine.getHost().equals(host))
        .findFirst()
        .orElseThrow();
  }

  void startHosts(String... hosts) {
    Stream.of(hosts).map(this::getMachine).forEach(cluster::startIfStopped);
  }

  void cutPower(String... hosts) {
    Stream.of(hosts).map(this::getMachine).forEach(SimulatedNode::losePower);
  }

  /** Returns the action that cuts the power of {@code hosts} and gives them their present disks. */
  Runnable saveDisks(String... hosts) {
    List<SimulatedDisk.Snapshot> disks =
        Stream.of(hosts).map(host -> getMachine(host).getDisk().takeSnapshot()).toList();
    return () -> {
      cutPower(hosts);
      for (int index = 0; index < hosts.length; index++) {
        getMachine(hosts[index]).getDisk().restoreSnapshot(disks.get(index));
      }
    };
  }

  void configureNode(String id, String host) {
    configureNode(id, host, 1);
  }

  void configureNode(String id, String host, int port) {
    List<ProcessConfiguration> processes = new ArrayList<>(configuration.processes());
    processes.removeIf(process -> process.id().equals(id));
    URI url = URI.create("https://" + host + ":" + port);
    processes.add(new ProcessConfiguration(id, Role.SITE, url, port + 1, null, id, id + ".pid"));
    configuration = configuration.withTopology(processes, configuration.sites());
  }

  void configureSite(String... ids) {
    configuration =
        configuration.withTopology(
            configuration.processes(),
            List.of(SiteConfiguration.fromProcessIds(SITE, List.of(ids), null)));
  }

  SiteNodes getConfiguredNodes() {
    return configuration.createSiteNodes(configuration.sites().getFirst());
  }

  /** Creates a stopped machine on which the configuration then has the node {@code id}. */
  Copy addMachine(String id, String host) {
    configureNode(id, host);
    return cluster.addMachine(site, id, host);
  }

  Copy startNode(Copy copy) {
    cluster.configurationsByHost.put(copy.machine.getHost(), configuration);
    cluster.startIfStopped(copy.machine);
    runSeconds(10);
    return copy;
  }

  /** Starts a further node of the site on the host {@code id}, without {@code add-site}. */
  Copy startFurtherNode(String id, String... otherIds) {
    Copy copy = addMachine(id, id);
    configureSite(Stream.concat(Stream.of(otherIds), Stream.of(id)).toArray(String[]::new));
    return startNode(copy);
  }

  MembershipService getService() {
    return cluster.getLeader().getMembership();
  }

  /** Returns the membership version after the command. */
  long waitFor(CompletableFuture<MembershipService.Snapshot> command) {
    long version = simulation.waitFor(command, TIMEOUT).version();
    runSeconds(10);
    return version;
  }

  long addSite() {
    return waitFor(getService().addSite(getConfiguredNodes()));
  }

  long replaceNode(String id, @Nullable String replacementId) {
    return waitFor(
        getService()
            .replaceNode(
                SITE,
                id,
                replacementId == null ? null : configuration.createEndpoint(replacementId)));
  }

  void restoreSite() {
    waitFor(getService().restoreSite(SITE, getConfiguredNodes().listNodes(), 0));
  }

  /** Returns the ids of the primary, the replica and the spares in the membership. */
  List<String> readNodeIds() {
    return SiteNodes.fromRecord(
            simulation.waitFor(getService().readMembership(), TIMEOUT).sites().getFirst())
        .listNodeIds();
  }

  boolean takesWrites() {
    return site.machines().stream()
        .anyMatch(copy -> copy.machine.isRunning() && copy.getLog().isReplicating());
  }

  void assertTeaCount(long expected) {
    assertEquals(Map.of("tea", expected), client.queryCounts("0.1"));
  }

  void assertNextWriteCounts() {
    client.insertBatch(0, "tea");
    assertTeaCount(2);
  }

  void assertNoExactAnswer() {
    assertThrows(BordermineException.class, () -> client.queryCounts("0.1"));
  }

  void assertStatusContains(String... expectedParts) {
    EngineStatus.SiteStatus status = client.getStatus().sites().getFirst();
    String text =
        status.blockingReason()
            + status.copies().stream().map(EngineStatus.NodeStatus::problem).toList();
    Stream.of(expectedParts).forEach(part -> assertTrue(text.contains(part), text));
  }

  static void assertRefused(String expectedMessagePart, Runnable command) {
    String message = assertThrows(CompletionException.class, command::run).toString();
    assertTrue(message.contains(expectedMessagePart), message);
  }
}
