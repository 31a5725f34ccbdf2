package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.site.partitions.Content;
import io.bordermine.site.partitions.LoadAction;
import io.bordermine.site.replication.WriteRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is a repeat exactly if its whole effect is stored, or was changed on purpose since. */
class RepeatedLoadTest {
  private static final String MONDAY = "&date=2026-03-02";
  private static final String TUESDAY = "&date=2026-03-03";
  private static final String OVERWRITE_MONDAY =
      "operation=overwrite&fromDate=2026-03-02&toDate=2026-03-02" + MONDAY;
  private static final String[] TWENTY_BASKETS = createBaskets(20);

  private final LoadingSite site = new LoadingSite(0);

  @Test
  void overwriteWithOtherPartsIsNoRepeat() {
    String load = "?operation=overwrite&named=true&fromDate=2026-03-02&toDate=2026-03-04";
    String commit = "a" + load + "&date=2026-03-04&parts=";
    site.writeBatch("a.1" + load + MONDAY + "&stage=true", "tea");
    site.writeBatch(commit + 1, "jam");
    site.writeBatch("a.2" + load + TUESDAY + "&stage=true", "rye");
    site.assertRefused("new batch id", commit + 2, "jam");
    site.assertRefused("new batch id", commit + 0, "jam");
    site.assertRefused("new batch id", commit + 1, "jam #hour:7");
    site.assertRefused("new batch id", "a.1" + load + TUESDAY + "&stage=true", "tea");
    assertDuplicate(commit + 1, "jam");
  }

  @Test
  void batchIdOfAnotherDateIsNoRepeat() {
    site.writeBatch("till?" + MONDAY, "tea");
    site.assertRefused(
        "for 2026-03-02, but the request names 2026-03-03", "till?" + TUESDAY, "tea");
    assertDuplicate("till?", "tea");
    site.writeBatch("file?operation=append&named=true" + MONDAY, "jam");
    site.assertRefused("for 2026-03-02", "file?operation=append&named=true" + TUESDAY, "jam");
  }

  @Test
  void batchWithoutAStatedDateIsRepeatedWithAny() {
    site.addEarlierBatch("earlier", "2026-03-02", "tea");
    assertDuplicate("earlier?" + TUESDAY, "tea");
    site.writeBatch("arrival?", "tea");
    assertDuplicate("arrival?" + TUESDAY, "tea");
  }

  @Test
  void replaceRepeatsAPlainInsertOnlyIfItWouldChangeNoMore() {
    site.writeBatch("sale?" + MONDAY, "1=tea");
    assertDuplicate("sale?replace=true" + MONDAY, "1=tea");
    site.assertRefused("new batch id", "sale?replace=true" + MONDAY, "1=tea #hour:7");
    site.writeBatch("void?" + MONDAY, "2=");
    site.assertRefused("new batch id", "void?replace=true" + MONDAY, "2=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"operation=insert" + MONDAY, OVERWRITE_MONDAY + "&idFields=id"})
  void loadWithAnAddedVoidIsNoRepeat(String load) {
    site.writeBatch("a?" + load, "1=tea");
    site.assertRefused("new batch id", "a?" + load, "1=tea", "2=");
  }

  @Test
  void otherOrderOfIdFieldsIsNoRepeat() {
    site.writeBatch("a?idFields=till,receipt" + MONDAY, "3,17=tea");
    site.assertRefused("new batch id", "a?idFields=receipt,till" + MONDAY, "3,17=tea");
  }

  @Test
  void batchIdThatNamesASourceIsRefused() {
    site.writeBatch("operation=append&source=monday" + MONDAY, "tea");
    site.assertRefused("has the source monday", "monday?operation=append" + TUESDAY, "tea");
  }

  @Test
  void skippedLoadWithoutASourceProtectsItsReceipts() {
    site.writeBatch("first?operation=insert" + MONDAY, "1=tea", "2=jam");
    assertEquals("skipped 1", site.writeBatch("operation=insert" + MONDAY, "1=tea"));
    assertDuplicate("operation=insert" + MONDAY, "1=tea");
    site.assertFails("also brought", site.getService().expireBatch("first"));
  }

  @Test
  void loadIsNotSkippedForAnOverwriteThatHasExpired() {
    String source = "operation=append&source=day" + MONDAY;
    String named = "late?operation=append&named=true" + MONDAY;
    site.writeBatch(source, "tea");
    site.writeBatch(named, "rye");
    site.writeBatch("fix?named=true&" + OVERWRITE_MONDAY, "jam");
    assertEquals("skipped 1", site.writeBatch(source, "tea"));
    assertDuplicate(named, "rye");
    site.assertFails("force=true", site.getService().expireBatch("fix"));
    site.site.waitFor(
        site.getService().expireBatch(new WriteRequest.Expiry("fix", true, Set.of())));
    site.assertRefused("overwrite that has expired", named, "rye");
    assertEquals("inserted 1", site.writeBatch(source, "tea"));
    assertEquals("skipped 1", site.writeBatch(source, "tea"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "operation=create" + TUESDAY,
        "operation=append&source=second" + MONDAY,
        "operation=append&source=second" + TUESDAY,
        "named?operation=append&named=true" + TUESDAY,
        "operation=overwrite&fromDate=2026-03-03&toDate=2026-03-03" + TUESDAY
      })
  void equalBasketsUnderAnotherKeyNeedAdditional(String load) {
    site.writeBatch("operation=append&source=first" + MONDAY, TWENTY_BASKETS);
    site.writeBatch(MONDAY, "tea");
    site.replacePrimaryDisk();
    site.assertRefused("same 20 baskets are in source first", load, TWENTY_BASKETS);
    assertEquals("inserted 20", site.writeBatch(load + "&additional=true", TWENTY_BASKETS));
    assertDuplicate(load + "&additional=true", TWENTY_BASKETS);
  }

  @Test
  void fewerBasketsAndOverwrittenOnesMayBeEqual() {
    site.writeBatch("operation=create" + TUESDAY, createBaskets(19));
    assertEquals(
        "inserted 19", site.writeBatch("operation=create&date=2026-03-04", createBaskets(19)));
    site.writeBatch("operation=create" + MONDAY, TWENTY_BASKETS);
    assertEquals("inserted 20, removed 20", site.writeBatch(OVERWRITE_MONDAY, TWENTY_BASKETS));
    site.writeBatch(OVERWRITE_MONDAY, "tea");
    assertEquals(
        "inserted 20", site.writeBatch("operation=create&date=2026-03-05", TWENTY_BASKETS));
  }

  @Test
  void checkAsksForTheHashOfAnInputWithAStoredCount() {
    site.writeBatch("operation=create" + MONDAY, TWENTY_BASKETS);
    var check = site.checkLoad("operation=create", "2026-03-03", new Content(20, null, 0));
    assertEquals(List.of(LoadAction.COMPARE), List.copyOf(site.site.waitFor(check).values()));
  }

  private void assertDuplicate(String target, String... baskets) {
    assertTrue(site.site.waitFor(site.submitWrite(target, baskets)).duplicate());
  }

  private static String[] createBaskets(int basketCount) {
    return IntStream.range(0, basketCount)
        .mapToObj(index -> "item-" + index)
        .toArray(String[]::new);
  }
}
