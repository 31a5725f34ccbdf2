package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.format.RecordId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One seeded run beyond the fault model. After accepted losses and failovers, a site of three or
 * four nodes loses the disks of both copies, and maybe all others. A backup may be restored on any
 * emptied node. The site must then have every record that any node knows to be committed.
 */
final class RestoreScenario {
  private final SimulatedSite site;
  private final RandomGenerator random;
  private final Path directory;
  private final List<Node> nodes;
  private final SiteDirective seedDirective;
  private int batchCount;

  RestoreScenario(long seed, Path directory) {
    this.directory = directory;
    site = new SimulatedSite(seed, 0);
    random = site.simulation.getRandom();
    site.hasSharedMemory = random.nextBoolean();
    nodes = new ArrayList<>(List.of(site.primary, site.replica, site.spare));
    if (random.nextBoolean()) {
      nodes.add(site.configureNode("second-spare"));
    }
    seedDirective = site.getDirective();
  }

  void run() throws IOException {
    startNodes();
    waitUntilReady();
    for (int count = random.nextInt(5); count > 0; count--) {
      changeEpoch();
      insertBatches();
    }
    insertBatches();
    SimulatedDisk.Snapshot restored = createRestoredDisk();
    SitePosition backupEnd = site.getPrimary().getCommitted();
    if (random.nextBoolean()) {
      insertBatches();
    }
    loseDisks(restored, backupEnd);
    waitUntilReady();
    site.insertBatch("last");
    failOver();
    site.insertBatch("after-failover");
    site.getPrimary().assertBatchesIntact();
  }

  private void loseDisks(SimulatedDisk.Snapshot restored, SitePosition backupEnd) {
    site.runSeconds(random.nextInt(3));
    List<Node> copies = List.of(site.getPrimary(), site.getReplica());
    List<Node> emptied =
        nodes.stream().filter(node -> copies.contains(node) || random.nextBoolean()).toList();
    RecordId expected =
        nodes.stream()
            .filter(node -> !emptied.contains(node))
            .map(node -> node.getLog().getIndex().getCommitted())
            .reduce(RecordId.ORIGIN, RecordId::selectLater);
    emptyDisks(emptied);
    if (random.nextInt(4) > 0) {
      chooseElement(emptied).disk.restoreSnapshot(restored);
      expected = RecordId.selectLater(expected, RecordId.of(backupEnd));
    }
    startNodes();
    site.runSeconds(20);
    if (nodes.stream().anyMatch(node -> node.getProblem().contains("restore-site"))) {
      site.startHistory(nodes);
    }
    waitUntilReady();
    assertEquals(expected, RecordId.of(site.getPrimary().getCommitted()));
  }

  private void changeEpoch() {
    switch (random.nextInt(4)) {
      case 0 -> {
        emptyDisks(nodes);
        if (random.nextBoolean()) {
          // The coordinator loses its disk too, so the epoch numbers start again.
          site.sendDirective(seedDirective.toBuilder());
        }
        startNodes();
        site.runSeconds(5);
        site.startHistory(nodes);
      }
      case 1 -> replaceLostCopy();
      default -> failOver();
    }
    startNodes();
    waitUntilReady();
  }

  private void replaceLostCopy() {
    Node lost = site.getReplica();
    emptyDisks(List.of(lost));
    nodes.stream().filter(node -> node != lost).forEach(Node::start);
    site.endMembership(lost.getMember(), null);
    site.runSeconds(20);
    site.waitUntilWritable();
    site.recordEpoch(site.getPrimary());
  }

  /** The coordinator may log an epoch that has dropped the former primary. */
  private void failOver() {
    site.getPrimary().machine.crash();
    site.runSeconds(random.nextBoolean() ? 5 : 15);
    site.waitUntilWritable();
    if (random.nextInt(4) > 0) {
      site.recordEpoch(site.getPrimary());
    }
  }

  private void emptyDisks(List<Node> emptied) {
    for (Node node : nodes) {
      if (random.nextBoolean()) {
        node.machine.crash();
      } else {
        node.machine.losePower();
      }
    }
    emptied.forEach(node -> node.disk.wipe());
  }

  private void startNodes() {
    Collections.shuffle(nodes, random);
    for (Node node : nodes) {
      if (!node.machine.isRunning()) {
        node.start();
        site.simulation.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 10 : 4000)));
      }
    }
  }

  private void waitUntilReady() {
    site.waitUntil(() ->
        site.findNode(SiteRole.VOTING_SPARE).isPresent()
            && nodes.stream().allMatch(node -> node.isHealthy() || node.getLog().isSpare()));
    site.runSeconds(1);
  }

  /** The coordinator learns only some of the positions. */
  private void insertBatches() {
    for (int count = random.nextInt(1, 30); count > 0; count--) {
      site.insertBatch("batch-" + batchCount++);
      if (random.nextInt(20) == 0) {
        site.sendDirective(
            site.getDirective().toBuilder()
                .setKnownPosition(Positions.encode(site.getPrimary().getCommitted())));
      }
    }
  }

  private SimulatedDisk.Snapshot createRestoredDisk() throws IOException {
    Path source = Files.createDirectories(directory.resolve("log"));
    for (var file : site.getPrimary().disk.takeSnapshot().files().entrySet()) {
      Files.write(source.resolve(file.getKey()), file.getValue());
    }
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    LogBackup.copyLog(SimulatedSite.SITE, source, backup, Set.of(), _ -> true);
    assertTrue(LogBackup.restoreLog(SimulatedSite.SITE, backup, restored, Set.of()).endVerified());
    Map<String, byte[]> files = new HashMap<>();
    try (Stream<Path> paths = Files.list(restored)) {
      for (Path path : paths.toList()) {
        files.put(path.getFileName().toString(), Files.readAllBytes(path));
      }
    }
    return new SimulatedDisk.Snapshot(files);
  }

  private <T> T chooseElement(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }
}
