package io.bordermine.formats.reader;

import static io.bordermine.formats.TestFiles.assertRejected;
import static io.bordermine.formats.TestFiles.createSettings;
import static io.bordermine.formats.TestFiles.decodeBaskets;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.DayRule;
import io.bordermine.formats.LoadRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a load takes from a table beside its baskets: ids, voids, returns and business dates. */
final class LoadReadingTest {
  private static final LocalDate DATE = LocalDate.of(2026, 3, 2);

  @TempDir Path directory;
  private LoadRules rules = new LoadRules(_ -> DayRule.NONE, null, null);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Bon | [bon] 7
          id=Bon | [id] 7
          Till No,Bon | [bon, tillno] 7/3
          Bon,Till No | [bon, tillno] 7/3
          till=Till No,Receipt=Bon | [receipt, till] 7/3
          a=Till No,b=Bon | [a, b] 3/7
          Bon,at:time=Stamp | [at:time, bon] 09:30/7
          """)
  void idValuesFollowTheSortedFieldNames(String option, String expected) throws IOException {
    Map<ColumnRole, String> columns =
        Map.of(ColumnRole.BASKET, option, ColumnRole.ITEM, "SKU", ColumnRole.IGNORE, "Till No");
    assertEquals(expected, readId(writeFile("Till No,Bon,Stamp,SKU~3,7,09:30,egg"), columns));
    assertEquals(
        expected, readId(writeFile("SKU,Stamp,Bon,Till No~egg,09:30,\u202D7\u202C, 3"), columns));
  }

  @Test
  void parquetSchemaGivesTheIdTypes() {
    Path file = Path.of("src/test/resources/ids.parquet");
    assertEquals(
        "[at:time, bill, key] 2025-06-01T09:30/7/00ff",
        readId(file, Map.of(ColumnRole.BASKET, "bill,at,key", ColumnRole.ITEM, "sku")));
    assertRejected(
        "has durations",
        () -> readId(file, Map.of(ColumnRole.BASKET, "elapsed", ColumnRole.ITEM, "sku")));
  }

  @Test
  void voidDiffersFromReturn() throws IOException {
    Path file =
        writeFile("Bill,SKU,Qty~1,egg,1~2,egg,1~2,egg,-1~3,,~4,egg,-1~5,ham,1~5,egg,-1~6,fig,0");
    assertEquals(
        List.of("void 2", "void 3", "return 4", "void 6", "null null [[egg], [ham]] {1}"),
        readEvents(file, Map.of()));
  }

  @Test
  void eachSiteHasItsOwnDayRule() throws IOException {
    List<@Nullable String> requestedSites = new ArrayList<>();
    rules =
        new LoadRules(
            site -> {
              requestedSites.add(site);
              return new DayRule(null, LocalTime.of("bar".equals(site) ? 4 : 0, 0));
            },
            null,
            null);
    Path file =
        writeFile(
            "Store,Date,Bill,SKU~shop,%1$s,1,egg~bar,%1$s,1,ham~shop,%1$s,1,fig"
                .formatted("2026-03-02 02:00"));
    assertEquals(
        List.of("bar 2026-03-02 [[ham]] {}", "shop 2026-03-02 [[egg, fig]] {}"),
        readEvents(file, Map.of(ColumnRole.DATE, "Date")));
    assertEquals(List.of(), requestedSites);
    assertEquals(
        List.of("bar 2026-03-01 [[ham]] {}", "shop 2026-03-02 [[egg, fig]] {}"),
        readEvents(file, Map.of(ColumnRole.TIME, "Date")));
    assertEquals(List.of("shop", "bar"), requestedSites);
    assertRejected(
        "line 3: the date '2026-03-02 02:00' has a time", () -> readEvents(file, Map.of()));
  }

  @Test
  void rowOutsideTheDatesIsRefusedWithItsLine() throws IOException {
    Path file = writeFile("Date,Bill,SKU~2026-03-02,1,egg~2026-03-01,2,ham~2026-03-04,3,");
    rules = new LoadRules(rules.dayRules(), DATE, DATE);
    assertRejected(
        "line 3 is dated 2026-03-01, but --date is 2026-03-02", () -> readEvents(file, Map.of()));
    rules = new LoadRules(rules.dayRules(), DATE.minusDays(1), DATE);
    assertRejected(
        "line 4 is dated 2026-03-04, but --to-date is 2026-03-02",
        () -> readEvents(file, Map.of()));
    // Only the second row shows the order of day and month.
    Path ambiguous = writeFile("Date,Bill,SKU~01/03/2026,1,egg~13/03/2026,2,ham");
    rules = new LoadRules(rules.dayRules(), DATE, null);
    assertRejected(
        "is dated 2026-03-01, but --from-date is 2026-03-02",
        () -> readEvents(ambiguous, Map.of()));
  }

  private Path writeFile(String lines) throws IOException {
    return Files.writeString(directory.resolve("a.csv"), lines.replace('~', '\n'));
  }

  private static BasketReader createReader(Path file, Map<ColumnRole, String> columns) {
    return new BasketReader(
        file, createSettings(null, null, null, columns, null, null), ScanContext.SEQUENTIAL);
  }

  private static String readId(Path file, Map<ColumnRole, String> columns) {
    BasketReader reader = createReader(file, columns);
    List<String> ids = new ArrayList<>();
    reader.readChunks(chunk -> ids.add(Objects.requireNonNull(chunk.basketIds()).getStrings()[0]));
    return reader.getIdFields() + " " + ids.getFirst().replace(BasketChunk.ID_SEPARATOR, '/');
  }

  private List<String> readEvents(Path file, Map<ColumnRole, String> columns) {
    List<String> events = new ArrayList<>();
    createReader(file, columns)
        .readChunks(
            rules,
            chunk ->
                events.add(
                    "%s %s %s %s"
                        .formatted(
                            chunk.site(),
                            chunk.date(),
                            decodeBaskets(chunk.baskets()),
                            chunk.basketsWithReturns())),
            receipt -> events.add((receipt.isReturn() ? "return " : "void ") + receipt.id()));
    return events;
  }
}
