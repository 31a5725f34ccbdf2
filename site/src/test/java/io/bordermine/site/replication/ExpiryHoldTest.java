package io.bordermine.site.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.site.SimulatedSite;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Both copies keep a bulk expiry's payloads for a day, and then reclaim them without a write. */
class ExpiryHoldTest {
  private final SimulatedSite site =
      SimulatedSite.startPair(1, 0, SimulatedSite.SMALL_LOG.withExpiryHold(Duration.ofDays(1)));
  private final List<SimulatedSite.Node> copies = List.of(site.primary, site.replica);

  @Test
  void holdOutlastsARestartAndEndsByItself() {
    IntStream.range(0, 2000).forEach(batch -> site.insertBatch("batch-" + batch));
    IntStream.range(0, 600).forEach(batch -> site.expireBatch("batch-" + batch));
    site.runSeconds(10);
    site.replica.restartWith(_ -> {});
    site.waitUntilWritable();
    site.runSeconds(10);
    assertFirstPayload(true);

    copies.forEach(copy -> copy.machine.advanceClocks(Duration.ofDays(1)));
    site.runSeconds(30);
    assertFirstPayload(false);
  }

  private void assertFirstPayload(boolean expected) {
    for (SimulatedSite.Node copy : copies) {
      assertEquals(expected, copy.getLog().getIndex().hasPayload(1), copy.toString());
    }
  }
}
