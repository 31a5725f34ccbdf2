package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.DiskFault;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskTest {
  private static final Duration SYNC_DURATION = Duration.ofSeconds(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowCopyFailsNoWriteAndStillReconciles(boolean isPrimary) {
    SimulatedSite site = SimulatedSite.startPair(0);
    site.insertBatch("first");
    Node slow = isPrimary ? site.primary : site.replica;
    slow.machine.setSyncDuration(SYNC_DURATION);
    for (int batch = 0; batch < 5; batch++) {
      site.insertBatch("slow-" + batch);
    }
    (isPrimary ? site.replica : site.primary).restartWith(_ -> {});
    site.runSeconds(30);
    site.waitUntilWritable();
    assertEquals(7, site.insertBatch("last").sequence());
  }

  @ParameterizedTest
  @CsvSource({"true,3", "false,3", "true,3600", "false,3600"})
  void spareReplacesASlowOrStalledCopy(boolean isPrimary, int syncSeconds) {
    SimulatedSite site = SimulatedSite.startWithSpare(0);
    site.insertBatch("first");
    Node slow = isPrimary ? site.primary : site.replica;
    slow.machine.setSyncDuration(Duration.ofSeconds(syncSeconds));
    for (int second = 0; second < 12; second++) {
      var _ = site.primary.insertBatch("slow-" + second);
      site.runSeconds(1);
    }
    assertEquals(
        SiteRole.REPLICA,
        site.spare.getLog().getRole(),
        () -> List.of(site.primary, site.replica, site.spare).toString());
    for (int batch = 0; batch < 100; batch++) {
      var write = site.getPrimary().insertBatch("fast-" + batch);
      site.simulation.waitFor(write, Duration.ofMillis(200));
      site.runSeconds(1);
    }
  }

  /** Each sync returns after over 5 s, and the nodes' probes are due at different times. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 2})
  void idleSiteWhoseDisksStallTogetherKeepsItsEpoch(int healthyIndex) {
    SimulatedSite site = SimulatedSite.startWithSpare(0);
    List<Node> nodes = new ArrayList<>(List.of(site.primary, site.replica, site.spare));
    for (Node node : nodes) {
      site.runSeconds(3);
      node.restartWith(_ -> {});
      site.waitUntil(node.getLog()::isSpare);
    }
    site.runSeconds(1);
    long epoch = site.getPrimary().getLog().getEpoch().getNumber();
    if (healthyIndex >= 0) {
      nodes.remove(healthyIndex);
    }
    for (int cycle = 0; cycle < 12; cycle++) {
      nodes.forEach(node -> node.disk.setFault(DiskFault.BLOCKED_SYNCS));
      site.runSeconds(cycle == 0 ? 16 : 7);
      assertTrue(site.waitFor(site.getPrimary().confirmRead()), nodes::toString);
      nodes.forEach(node -> node.disk.setFault(DiskFault.NONE));
      site.simulation.runFor(Duration.ofMillis(100));
    }
    assertEquals(epoch, site.getPrimary().getLog().getEpoch().getNumber());
  }

  @Test
  void stallingDisksReplaceOneThatNeverReturns() {
    SimulatedSite site = SimulatedSite.startWithSpare(0);
    site.primary.machine.setSyncDuration(Duration.ofSeconds(6));
    site.spare.machine.setSyncDuration(Duration.ofSeconds(6));
    site.replica.disk.setFault(DiskFault.BLOCKED_SYNCS);
    site.runSeconds(300);
    assertEquals(SiteRole.REPLICA, site.spare.getLog().getRole());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallingSpareReplacesADiskThatFailsAfterAStall(boolean primaryFails) {
    SimulatedSite site = SimulatedSite.startWithSpare(0);
    Node failing = primaryFails ? site.primary : site.replica;
    failing.machine.setSyncDuration(Duration.ofSeconds(6));
    site.spare.machine.setSyncDuration(Duration.ofSeconds(6));
    site.runSeconds(25);
    failing.disk.setFault(DiskFault.FAILED_WRITES);
    site.runSeconds(300);
    assertEquals(SiteRole.REPLICA, site.spare.getLog().getRole());
  }

  @Test
  void equallySlowDisksKeepTheirRoles() {
    SimulatedSite site = SimulatedSite.startWithSpare(0);
    List<Node> nodes = List.of(site.primary, site.replica, site.spare);
    nodes.forEach(node -> node.machine.setSyncDuration(SYNC_DURATION));
    for (int batch = 0; batch < 20; batch++) {
      site.insertBatch("batch-" + batch);
    }
    assertTrue(site.primary.getLog().isPrimary() && site.spare.getLog().isSpare());
  }
}
