package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.site.partitions.DayRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The effect of an acknowledged write outlasts an earlier write with the same effect. */
final class IndependentLoadsTest {
  private static final String DATE = "date=2026-03-02";
  private static final String UPSERT = "operation=upsert&" + DATE;
  private static final String OVERWRITE =
      "?operation=overwrite&named=true&fromDate=2026-03-02&toDate=2026-03-02&idFields=id&" + DATE;

  private final LoadingSite site = new LoadingSite(0);

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPSERT + "&source=evening",
        UPSERT,
        UPSERT + "&named=true",
        "replace=true&" + DATE
      })
  void secondVoidOutlastsTheFirst(String secondWrite) {
    site.writeBatch(UPSERT + "&source=sales", "1=tea");
    site.writeBatch(UPSERT + "&source=morning", "1=", "2=");
    assertEquals("unmatched 1", site.writeBatch(secondWrite, "1=", "2="));
    site.site.waitFor(site.submitExpiry(DayRange.ALL, "morning"));
    site.replacePrimaryDisk();
    site.writeBatch(UPSERT, "1=tea", "2=jam");
    assertEquals(0, site.countBaskets());
    // Only the void that has removed a receipt yields to a till's correction.
    site.writeBatch("replace=true&" + DATE, "1=tea", "2=jam");
    assertEquals(1, site.countBaskets());
  }

  @ParameterizedTest
  @ValueSource(strings = {UPSERT + "&source=evening", UPSERT})
  void repeatedLoadOfVoidsStoresNothing(String load) {
    site.writeBatch(UPSERT + "&source=morning", "1=");
    site.writeBatch(load, "1=");
    long sequence = site.getSequence();
    site.writeBatch(load, "1=");
    assertEquals(sequence, site.getSequence());
  }

  @Test
  void namedOverwriteOutlastsAnEqualOne() {
    site.writeBatch("first" + OVERWRITE, "1=tea");
    site.writeBatch("second" + OVERWRITE, "1=tea");
    site.site.waitFor(site.getService().expireBatch("first"));
    assertEquals(1, site.countBaskets());
  }

  @Test
  void repeatOfAnEqualNamedOverwriteUndoesNoCorrection() {
    site.writeBatch("first" + OVERWRITE, "1=tea");
    site.writeBatch("second" + OVERWRITE, "1=tea");
    site.writeBatch(UPSERT, "1=");
    site.writeBatch("second" + OVERWRITE, "1=tea");
    assertEquals(0, site.countBaskets());
  }
}
