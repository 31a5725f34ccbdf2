package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.site.batch.IdFields;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A file that is loaded again after an adoption changes nothing that a release before it stored.
 */
class AdoptedReceiptsTest {
  private static final String DATE = "2026-03-02";

  private final LoadingSite site = new LoadingSite(0);

  @ParameterizedTest
  @CsvSource({"Z, ''", "'', -06:00"})
  void timeWithAnOffsetIsRefusedBesideOneWithout(String storedOffset, String inputOffset) {
    String receipt = "1,2026-03-02T10:00:00%s=tea";
    site.addEarlierBatch("earlier", DATE, receipt.formatted(storedOffset));
    adoptBatches("till,sold:time");
    String load = "operation=insert&idFields=till,sold:time&date=" + DATE;
    site.assertRefused("offset", load + "&source=night", receipt.formatted(inputOffset));
    assertEquals(
        "inserted 1", site.writeBatch(load + "&additional=true", receipt.formatted(inputOffset)));
  }

  @Test
  void overwrittenReceiptsOfAnEmptyDateGetTheAdoptedFields() {
    site.addEarlierBatch("earlier", DATE, "3,17=tea");
    site.writeBatch("replaceDates=true&date=" + DATE);
    assertEquals(1, adoptBatches("till,receipt"));
    assertEquals(0, adoptBatches("till,receipt"));
    assertEquals("skipped 1, outdated 1", site.writeBatch("date=" + DATE, "3,17=tea"));
    assertEquals(
        "skipped 1, outdated 1",
        site.writeBatch("operation=insert&idFields=receipt,till&date=" + DATE, "17,3=tea"));
  }

  @Test
  void voidWithoutATombstoneOutlastsAnUpsertUntilItExpires() {
    site.addEarlierBatch("sales", DATE, "1=tea", "2=jam");
    site.addEarlierVoid("void", DATE, site.getSequence(), 1);
    adoptBatches("id");
    String load = "operation=upsert&date=" + DATE;
    assertEquals("skipped 2, voided 1", site.writeBatch(load, "1=tea", "2=jam"));
    site.site.expireBatch("void");
    assertEquals("inserted 1", site.writeBatch(load, "2=jam"));
  }

  private int adoptBatches(String idFields) {
    return site.site.waitFor(site.submitAdoption(DATE, IdFields.parse(idFields))).partitionCount();
  }
}
