package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Loads receipts whose id has several columns, which exports order and spell differently. */
@Timeout(120)
final class CompositeIdTest {
  private static final String DATE = "--date=2026-03-02";

  @TempDir Path directory;
  private InProcessSites sites;
  private Path clusterFile;
  private int fileCount;

  @BeforeEach
  void startSites() throws Exception {
    sites = new InProcessSites(directory, "a");
    clusterFile = ArrivalDateTest.writeClusterFile(directory, sites.getUrl());
  }

  @AfterEach
  void stopSites() {
    sites.close();
  }

  @ParameterizedTest
  @CsvSource({"1," + DATE, "1001," + DATE, "1001,--date-column=none"})
  void otherColumnOrderIsRefused(int firstNumber, String option) throws IOException {
    runIngest("Till,Receipt", formatRows(1, 4, firstNumber, "%d,%d"::formatted), option);
    String rows = formatRows(1, 4, firstNumber, "%2$d,%1$d"::formatted);
    assertRefused("Receipt,Till", rows, option);
    assertRefused("Receipt,Till", rows, option, "--replace");
  }

  @Test
  void otherColumnOrderMayReplaceTheDate() throws IOException {
    runIngest("Till,Receipt", formatRows(1, 4, 1, "%d,%d"::formatted), DATE);
    String rows = formatRows(1, 4, 1, "%2$d,%1$d"::formatted);
    runIngest("Receipt,Till", rows, DATE, "--replace-dates");
    runIngest("Receipt,Till", rows, DATE);
    assertEquals(80, sites.readBaskets().size());
  }

  @Test
  void otherOrderOfThreeColumnsIsRefused() throws IOException {
    runIngest("Shift,Till,Receipt", formatRows(1, 4, 101, "am,%d,%d"::formatted), DATE);
    assertRefused("Receipt,Shift,Till", formatRows(1, 4, 101, "%2$d,am,%1$d"::formatted), DATE);
  }

  @Test
  void tillsWithSmallReceiptNumbersAreNoReordering() throws IOException {
    for (int till = 1; till <= 20; till++) {
      runIngest("Till,Receipt", formatRows(till, till, 1, "%d,%d"::formatted), DATE);
    }
    runIngest("Till,Receipt", formatRows(1, 20, 1, "%d,%d"::formatted), DATE);
    assertEquals(400, sites.readBaskets().size());
  }

  @ParameterizedTest
  @CsvSource({
    "2026-03-02T08:00:37, 2026-03-02 08:00:37",
    "2026-03-02T08:00:37.500, 2026-03-02 08:00:37.500000",
    "2026-03-02 09:00:00+01:00, 2026-03-02T08:00:00Z",
    "2026-03-02T00:00, 2026-03-02",
    "08:37:00, 08:37",
    "28837000000000, 0 days 08:00:37"
  })
  void otherSpellingOfATimeCountsOnce(String storedTime, String time) throws IOException {
    runIngest("Moment,Receipt", storedTime + ",7,egg\n", DATE);
    runIngest("Moment,Receipt", time + ",7,egg\n", DATE);
    assertEquals(2, sites.readBaskets().size());
    abort("known bug W122: two spellings of a time are two ids");
  }

  @Test
  void smallCorrectionInAnotherColumnOrderKeepsOtherReceipts() throws IOException {
    runIngest("Receipt,Till", formatRows(1, 4, 1, "%2$d,%1$d"::formatted), DATE);
    runIngest("Till,Receipt", "1,3,corrected\n", DATE, "--replace");
    assertEquals(List.of(true, false), containsBaskets("item1-3", "item3-1"));
    abort("known bug L60: the correction of till 1, receipt 3 replaces till 3, receipt 1");
  }

  private List<Boolean> containsBaskets(String... baskets) throws IOException {
    return List.of(baskets).stream().map(sites.readBaskets()::contains).toList();
  }

  /** Returns 20 receipts for each till, all with different items. */
  private static String formatRows(
      int firstTill, int lastTill, int firstNumber, BiFunction<Integer, Integer, String> formatId) {
    StringBuilder rows = new StringBuilder();
    for (int till = firstTill; till <= lastTill; till++) {
      for (int number = firstNumber; number < firstNumber + 20; number++) {
        rows.append("%s,item%d-%d\n".formatted(formatId.apply(till, number), till, number));
      }
    }
    return rows.toString();
  }

  private void runIngest(String idColumns, String rows, String... options) throws IOException {
    Path file = directory.resolve("export" + fileCount++ + ".csv");
    Files.writeString(file, idColumns + ",Item\n" + rows);
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(
            file.toString(),
            "--basket-column=" + idColumns,
            "--site=a",
            "--cluster=" + clusterFile));
    CommandLine.populateCommand(new IngestCommand(), arguments.toArray(String[]::new)).run();
  }

  private void assertRefused(String idColumns, String rows, String... options) throws IOException {
    List<String> expectedBaskets = sites.readBaskets();
    String message =
        assertThrows(BordermineException.class, () -> runIngest(idColumns, rows, options))
            .toString();
    assertTrue(message.contains("the order of their columns"), message);
    assertEquals(expectedBaskets, sites.readBaskets());
  }
}
