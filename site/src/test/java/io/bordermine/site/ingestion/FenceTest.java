package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.Adoption;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.Fence;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fences of the requests that {@code LateRequestTest} cannot send, and their lifetime. */
final class FenceTest {
  private static final String STALE = "repeat it with a new fence";
  private static final String DATE = "date=2026-03-02";
  private static final String UPSERT = "operation=upsert&" + DATE;

  private final LoadingSite site = new LoadingSite(0);

  @Test
  void correctionOfATillReplacesNoLaterVersion() {
    site.writeBatch(DATE, "1=tea");
    String fence = site.formatFence(0);
    site.writeBatch(DATE + "&replace=true", "1=jam");
    site.assertRefused(STALE, DATE + "&replace=true" + fence, "1=oil");
    site.assertRefused(STALE, DATE + "&replaceDates=true" + fence, "1=oil");
    assertEquals("inserted 1", site.writeBatch(DATE + "&replace=true" + fence, "2=oil"));
  }

  @Test
  void requestsOfOneLoadDoNotFenceEachOther() {
    site.writeBatch(DATE, "1=tea", "2=tea");
    String ownFence = site.formatFence(7);
    String otherFence = site.formatFence(8);
    assertEquals("skipped 1", site.writeBatch(UPSERT + site.formatFence(7), "1=tea"));
    site.assertRefused(STALE, UPSERT + otherFence, "1=jam");
    assertEquals("inserted 1, replaced 1", site.writeBatch(UPSERT + ownFence, "2=jam"));
  }

  @Test
  void repeatedReceiptOfATillFencesOnlyOtherItemsForIt() {
    site.writeBatch(DATE, "1=tea", "2=tea");
    String fence = site.formatFence(7);
    assertEquals("skipped 1", site.writeBatch(DATE, "1=tea"));
    site.assertRefused(STALE, UPSERT + fence, "1=jam");
    site.assertRefused(STALE, UPSERT + fence, "1=");
    assertEquals(
        "inserted 2, skipped 1, replaced 1",
        site.writeBatch(UPSERT + fence, "1=tea", "2=jam", "3=rye"));
  }

  @Test
  void repeatedBatchIdFencesWhatWouldUndoIt() {
    String overwrite =
        "operation=overwrite&fromDate=2026-03-02&toDate=2026-03-02&idFields=id&" + DATE;
    for (String load : List.of("first?operation=insert&" + DATE, "second?" + overwrite)) {
      site.writeBatch(load, "1=tea");
      String fence = site.formatFence(0);
      site.writeBatch(load, "1=tea");
      site.assertRefused(STALE, overwrite + fence, "1=jam");
      site.assertRefused(STALE, UPSERT + fence, "1=jam");
    }
  }

  @Test
  void repeatedVoidFencesAReinstatement() {
    site.writeBatch(DATE, "1=tea");
    site.writeBatch(DATE + "&replace=true", "1=");
    String fence = site.formatFence(0);
    site.writeBatch(DATE + "&replace=true", "1=");
    site.assertRefused(STALE, DATE + "&replace=true" + fence, "1=jam");
    String insert = "operation=insert&reinstate=true&" + DATE;
    site.assertRefused(STALE, insert + fence, "1=jam");
    assertEquals("inserted 1", site.writeBatch(insert + site.formatFence(0), "1=jam"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT,
        "operation=insert&" + DATE,
        "replace=true&" + DATE,
        "replaceDates=true&" + DATE,
        "operation=overwrite&fromDate=2026-03-02&toDate=2026-03-02&idFields=id&" + DATE
      })
  void lateWriteUndoesNoExpiryOfATill(String write) {
    site.writeBatch("till?" + DATE, "1=tea");
    String fence = site.formatFence(7);
    site.site.waitFor(site.getService().expireBatch("till"));
    site.assertRefused(STALE, write + fence, "1=jam");
    site.assertRefused(STALE, write + fence, "2=rye", "1=tea");
    assertEquals("inserted 1", site.writeBatch(write + site.formatFence(7), "1=jam"));
  }

  @Test
  void expiriesOfOtherReceiptsAndDatesFenceNoUpsert() {
    site.writeBatch("till?" + DATE, "1=tea");
    site.writeBatch("other?date=2026-03-03", "2=tea");
    String fence = site.formatFence(7);
    site.site.waitFor(site.getService().expireBatch("till"));
    site.site.waitFor(site.getService().expireBatch("other"));
    assertEquals("inserted 1", site.writeBatch(UPSERT + fence, "2=jam"));
  }

  @Test
  void restartOfEitherCopyEndsAFence() {
    String fence = site.formatFence(0);
    site.site.replica.restartWith(_ -> {});
    site.site.runSeconds(10);
    site.site.waitUntilWritable();
    site.assertRefused(STALE, UPSERT + fence, "1=tea");
    fence = site.formatFence(0);
    site.replacePrimaryDisk();
    site.assertRefused(STALE, UPSERT + fence, "1=tea");
    assertEquals("inserted 1", site.writeBatch(UPSERT + site.formatFence(0), "1=tea"));
  }

  @Test
  void purgeDeletesNoBatchThatWasRetainedLater() {
    site.writeBatch(DATE, "tea");
    Fence fence = site.issueFence(0);
    site.changeRetention(Transition.TRANSITION_RETAIN);
    site.assertFails(STALE, site.getService().purgeRetained(DayRange.ALL, fence));
    assertEquals(
        1,
        site.site
            .waitFor(site.getService().purgeRetained(DayRange.ALL, site.issueFence(0)))
            .batchCount());
  }

  @Test
  void adoptionUndoesNoLaterOne() {
    site.addEarlierBatch("old", "2026-03-02", "3,17=tea");
    Fence fence = site.issueFence(0);
    site.site.waitFor(site.submitAdoption("2026-03-02", IdFields.parse("till,receipt")));
    var late = new Adoption(LocalDate.parse("2026-03-01"), IdFields.parse("receipt,till"), false);
    site.assertFails(
        STALE, site.getService().runCommand(planner -> planner.adoptBatches(late, fence)));
  }
}
