package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.log.LogSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Copies whose logs have dropped old records. */
class LogBaseTest {
  private static final int WINDOW_BATCHES = 10;

  private SimulatedSite site = startSite(1);
  private int batchCount;

  @Test
  void repeatIsRecognizedThroughoutTheRetention() {
    slideWindow(WINDOW_BATCHES + 25);
    assertTrue(site.insertBatch("batch-0").duplicate());
    slideWindow(25);
    assertTrue(site.primary.getLog().getBaseSequence() > 0);
    site.assertRefused(ErrorCode.NOT_FOUND, site.primary.getService().expireBatch("batch-0"));
  }

  @Test
  void unexpiredBatchAndBriefClockJumpDropNothing() {
    slideWindow(WINDOW_BATCHES + 15);
    site.primary.machine.setClockSkew(Duration.ofDays(3650));
    slideWindow(3);
    site.primary.machine.setClockSkew(Duration.ZERO);
    slideWindow(5);
    assertEquals(0, site.primary.getLog().getBaseSequence());

    long sequence = site.insertBatch("permanent").sequence();
    slideWindow(100);
    assertEquals(sequence - 1, site.primary.getLog().getBaseSequence());
  }

  @Test
  void oldDiskDoesNotOverwriteLaterHistory() {
    slideWindow(100);
    SimulatedDisk.Snapshot oldDisk = site.primary.disk.takeSnapshot();
    site = startSite(2);
    site.runSeconds(200);
    site.insertBatch("acknowledged");
    site.primary.restartWith(disk -> disk.restoreSnapshot(oldDisk));
    site.waitUntil(() -> site.primary.getProblem().contains("different committed histories"));
    assertNotNull(site.replica.getLog().getIndex().findInsert("acknowledged"));
  }

  @Test
  void damagedNodeCatchesUpFromTheBase() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("bordermine.seeds", 30); seed++) {
      site = startSite(seed);
      batchCount = 0;
      RandomGenerator random = site.simulation.getRandom();
      List<Node> nodes = List.of(site.primary, site.replica, site.spare);
      Map<Node, List<SimulatedDisk.Snapshot>> snapshots = new HashMap<>();
      for (int round = 0; round < 20; round++) {
        slideWindow(random.nextInt(1, 30));
        SitePosition expected = site.primary.getCommitted();
        Node node = nodes.get(random.nextInt(nodes.size()));
        damageNode(node, snapshots.computeIfAbsent(node, _ -> new ArrayList<>()), random);
        site.runSeconds(10);
        site.waitUntilWritable();
        for (Node copy : List.of(site.primary, site.replica)) {
          assertEquals(expected, copy.getCommitted(), "seed " + seed);
          copy.assertBatchesIntact();
        }
        site.waitUntil(() -> site.spare.getLog().getIndex().getTail().equals(expected));
        for (Node other : nodes) {
          assertEquals(
              Math.min(batchCount, WINDOW_BATCHES),
              other.getLog().getIndex().findLiveInserts(0, Long.MAX_VALUE).length);
        }
      }
      assertTrue(site.replica.getLog().getBaseSequence() > 0);
    }
  }

  private void damageNode(
      Node node, List<SimulatedDisk.Snapshot> snapshots, RandomGenerator random) {
    snapshots.add(node.disk.takeSnapshot());
    node.restartWith(disk -> {
      switch (random.nextInt(4)) {
        case 0 -> disk.wipe();
        case 1 -> disk.restoreSnapshot(snapshots.get(random.nextInt(snapshots.size())));
        case 2 -> disk.corruptRandomFile();
        default ->
            snapshots
                .getLast()
                .files()
                .forEach((name, bytes) -> {
                  // This byte is part of a segment's base.
                  if (name.endsWith(".log") && bytes.length > 30 && random.nextInt(4) > 0) {
                    disk.corruptFile(name, 30);
                  }
                });
      }
      disk.scheduleFault(random.nextInt(40), node.machine::losePower);
    });
    site.runSeconds(random.nextInt(5));
    node.disk.cancelFault();
    if (!node.machine.isRunning()) {
      node.start();
    }
  }

  private static SimulatedSite startSite(long seed) {
    SimulatedSite site = new SimulatedSite(seed, 0);
    site.logSettings = new LogSettings(4096, 1024, 2048, Duration.ofSeconds(30), 10);
    site.startAssignment = SimulatedSite.createAssignment(0, site.primary, site.replica);
    List.of(site.primary, site.replica, site.spare).forEach(Node::start);
    site.waitUntilWritable();
    return site;
  }

  /** Inserts and expires one batch a second. */
  private void slideWindow(int count) {
    for (int end = batchCount + count; batchCount < end; batchCount++) {
      site.insertBatch("batch-" + batchCount);
      if (batchCount >= WINDOW_BATCHES) {
        site.expireBatch("batch-" + (batchCount - WINDOW_BATCHES));
      }
      site.runSeconds(1);
    }
  }
}
