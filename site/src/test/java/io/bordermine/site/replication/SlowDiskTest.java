package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import java.time.Duration;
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
