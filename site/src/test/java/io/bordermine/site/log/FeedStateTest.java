package io.bordermine.site.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.format.EncodedBatch;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class FeedStateTest {
  private static final LocalDate DATE = LocalDate.of(2024, 3, 10);

  private final SimulatedSite site = SimulatedSite.startPair(0);

  @Test
  void onlyAnInsertCountsAsFeeding() {
    assertEquals(0, site.primary.getStatus().getLastInsertMillis());
    assertFalse(site.primary.getStatus().hasLastBatchDay());
    insertBatch("current", DATE);
    long firstMillis = site.primary.getStatus().getLastInsertMillis();
    site.runSeconds(60);
    insertBatch("late", DATE.minusDays(5));
    CopyStatus status = site.primary.getStatus();
    assertTrue(status.getLastInsertMillis() >= firstMillis + 60_000);
    assertEquals(DATE.toEpochDay(), status.getLastBatchDay());

    site.runSeconds(60);
    site.expireBatch("current");
    site.replica.restartWith(SimulatedDisk::wipe);
    site.waitUntilWritable();
    assertEquals(status.getLastInsertMillis(), site.replica.getStatus().getLastInsertMillis());
    assertEquals(DATE.minusDays(5).toEpochDay(), site.replica.getStatus().getLastBatchDay());
  }

  private void insertBatch(String batchId, LocalDate date) {
    site.waitFor(
        site.primary
            .getService()
            .insertBatch(batchId, date, EncodedBatch.of(TestBatches.createBatch(batchId))));
  }
}
