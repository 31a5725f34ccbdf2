package io.bordermine.site.ingestion;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.plan.TagRules;
import io.bordermine.site.partitions.DayRange;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How tags enter the equality of repeated writes, and the site's limits on them. */
class TaggedLoadTest {
  private static final String MONDAY = "&date=2026-03-02";
  private static final String INSERT = "operation=insert" + MONDAY;
  private static final String UPSERT = "operation=upsert" + MONDAY;
  private static final String CREATE = "operation=create" + MONDAY;
  private static final String OVERWRITE =
      "operation=overwrite&fromDate=2026-03-02&toDate=2026-03-02" + MONDAY;

  private final LoadingSite site = new LoadingSite(0);

  @Test
  void otherTagsAreOtherContent() {
    assertEquals("inserted 2", site.writeBatch(INSERT, "1=tea #segment:new #till:3", "2=jam"));
    assertEquals("skipped 2", site.writeBatch(INSERT, "2=jam", "1=tea #till:3 #segment:new"));
    for (String changed :
        List.of("1=tea #segment:new", "1=tea #segment:3 #till:new", "1=tea", "2=jam #till:3")) {
      site.assertRefused("other items, values or tags", INSERT, changed);
    }
    assertEquals("inserted 1, replaced 1", site.writeBatch(UPSERT, "2=jam #segment:loyal"));
    assertEquals("skipped 1", site.writeBatch(UPSERT, "2=jam #segment:loyal"));
    assertEquals("skipped 1, outdated 1", site.writeBatch(INSERT, "2=jam"));
  }

  @Test
  void snapshotComparesTheTagsOfEachBasket() {
    site.writeBatch(CREATE, "tea #segment:new", "jam #segment:loyal");
    assertEquals(
        "skipped 2", site.writeBatch(CREATE, "jam #segment:loyal #hour:9", "tea #segment:new"));
    site.assertRefused("differ", CREATE, "tea #segment:loyal", "jam #segment:new");
  }

  @Test
  void onlyAnUpsertWithAnotherHourReplacesAReceipt() {
    site.writeBatch("date=2026-03-02", "1=tea", "2=jam #hour:23");
    assertEquals("skipped 2", site.writeBatch(INSERT, "1=tea #hour:0", "2=jam #hour:8"));
    assertEquals(
        "inserted 1, skipped 1, replaced 1", site.writeBatch(UPSERT, "1=tea #hour:0", "2=jam"));
    site.replacePrimaryDisk();
    assertEquals("skipped 2", site.writeBatch(UPSERT, "1=tea #hour:0", "2=jam #hour:23"));
    assertEquals("skipped 1", site.writeBatch(INSERT, "1=tea"));
    assertEquals("inserted 1, replaced 1", site.writeBatch(UPSERT, "1=tea #hour:1"));
    assertEquals(2, site.countBaskets());
  }

  @Test
  void overwriteIsSkippedOnlyWithEqualHours() {
    for (String hours : List.of("", " #hour:7", " #hour:8", "")) {
      for (int attempt = 0; attempt < 2; attempt++) {
        String batchId = "load-" + site.getSequence();
        site.writeBatch(batchId + ".1?stage=true&" + OVERWRITE, "tea" + hours);
        String reply = site.writeBatch(batchId + "?parts=1&" + OVERWRITE, "jam #hour:9");
        assertEquals(attempt == 1, reply.equals("skipped 2"), hours + ": " + reply);
      }
    }
    assertEquals(2, site.countBaskets());
  }

  @Test
  void valuesWithOneStringHashCountSeparately() {
    site.writeBatch(
        "date=2026-03-01",
        IntStream.range(1, TagRules.MAX_VALUE_COUNT)
            .mapToObj(value -> "tea #card:" + value)
            .toArray(String[]::new));
    assertEquals("AP".hashCode(), "B1".hashCode());
    site.writeBatch(MONDAY, "tea #card:AP");
    site.replacePrimaryDisk();
    site.assertRefused("limit of 128 values", MONDAY, "tea #card:B1");
    assertEquals("inserted 1", site.writeBatch("date=2026-03-03", "tea #card:AP"));
  }

  @Test
  void limitsApplyToAllDatesOfASiteAndSurviveItsDisk() {
    String[] baskets =
        IntStream.range(0, TagRules.MAX_VALUE_COUNT)
            .mapToObj(value -> "tea #card:" + value)
            .toArray(String[]::new);
    site.writeBatch("date=2026-03-01", baskets);
    for (int name = 1; name < TagRules.MAX_NAME_COUNT; name++) {
      site.writeBatch("date=2026-03-02", "tea #card:5 #tag" + name + ":a");
    }
    site.replacePrimaryDisk();
    site.assertRefused(
        "the tag 'card' exceeds the limit of 128 values", "date=2026-03-03", "tea #card:x");
    site.assertRefused(
        "the tag 'other' exceeds the limit of 16 tag names", "date=2026-03-03", "tea #other:a");
    assertEquals("inserted 1", site.writeBatch("date=2026-03-03", "tea #card:7 #tag1:b"));

    site.site.waitFor(
        site.submitExpiry(DayRange.of(DayRange.toEpochDay(LocalDate.of(2026, 3, 1)))));
    assertEquals("inserted 1", site.writeBatch("date=2026-03-03", "tea #card:x"));
  }
}
