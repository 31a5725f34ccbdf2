package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.ErrorCode;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.partitions.DayRange;
import org.junit.jupiter.api.Test;

class ErasureRestartTest {
  @Test
  void formerPrimaryWithAnUncommittedRecordChecksItsFilesWithoutAWrite() {
    SimulatedSite site = SimulatedSite.startWithSpare(0);
    Node former = site.primary;
    new LoadingSite(site).writeBatch("date=2026-03-02", "1=tea", "7=secret");
    site.waitFor(former.getService().getErasures().eraseReceipt("7", DayRange.ALL, false));
    site.simulation.getNetwork().isolateHost("primary");
    site.assertRefused(ErrorCode.REPLICA_UNAVAILABLE, former.insertBatch("uncommitted"));
    former.machine.crash();
    site.simulation.getNetwork().clearFaults();
    site.waitUntilPair(site.replica, site.spare);

    former.start();
    site.waitUntil(() -> former.getLog().isSpare() && !former.getLog().hasErasedItems());
    assertEquals(
        site.replica.getCommitted().sequence() + 1,
        former.getLog().getIndex().getTail().sequence());
    site.insertBatch("later");
    site.runSeconds(5);
    assertEquals(site.replica.getCommitted(), former.getLog().getIndex().getTail());
  }
}
