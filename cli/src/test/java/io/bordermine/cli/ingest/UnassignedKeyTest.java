package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.cli.options.InputOptions;
import io.bordermine.core.BordermineException;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.BasketReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** {@code ingest --site east} stores no basket under another date or site than its input states. */
final class UnassignedKeyTest {
  @TempDir Path directory;

  /** A case has the lines, the options, --date, and the routed baskets or a part of the refusal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Date,Bill,SKU~2025-06-01,1,egg~2025-06-02,1,ham | Date,Bill | | refused: --date-column 'Date'
          Date,Bill,SKU~2025-06-01,1,egg~2025-06-02,1,ham | Date,Bill | 2025-06-01 | refused: --date-column 'Date'
          Date,Bill,SKU~2025-06-01,1,egg~2025-06-02,1,ham | Date,Bill --date-column Date | | 1 on 2025-06-01, 1 on 2025-06-02
          Date,Bill,SKU~2025-06-01,1,egg~2025-06-02,1,ham | Date,Bill --date-column none | | 2 on null
          Date,Bill,SKU~2025-06-01,1,egg~2025-06-02,1,ham | Date,Bill --ignore-column Date | | 2 on null
          Date,Bill,SKU~2025-06-01,1,egg~2025-06-01,2,ham | Date,Bill | 2025-06-01 | 2 on 2025-06-01
          Date,Bill,SKU~01/06/2025,1,egg | Date,Bill | 2025-06-01 | 1 on 2025-06-01
          Date,Bill,SKU~01062025,1,egg | Date,Bill | | refused: --date-column 'Date'
          Date,Bill,SKU~01062025,1,egg~01062025,2,egg | Date,Bill | 2025-06-01 | 2 on 2025-06-01
          Date,Bill,SKU~01062025,1,egg~02062025,1,egg | Date,Bill | 2025-06-01 | refused: --date-column 'Date'
          dt,Bill,SKU~20250601,1,egg | dt,Bill | | refused: --date-column 'dt'
          year,month,day,Bill,SKU~2025,6,1,1,egg | year,month,day,Bill | | refused: 'year,month,day'
          Tag,Bill,SKU~01.06.2025,1,egg | Tag,Bill | | refused: --date-column 'Tag'
          Zeit,SKU~2025-06-01 10:00,egg | Zeit | | refused: --date-column 'Zeit'
          Time,Bill,SKU~2025-06-01 10:00,1,egg~2025-06-01 11:00,1,ham | Time,Bill | 2025-06-01 | 2 on 2025-06-01
          Time,Bill,SKU~2025-06-01 10:00,1,egg~2025-06-02 02:00,1,ham | Time,Bill --day-start 04:00 | 2025-06-01 | 2 on 2025-06-01
          Time,Bill,SKU~2025-06-01 10:00,1,egg~2025-06-02 02:00,1,ham | Time,Bill | 2025-06-01 | refused: --date-column 'Time'
          Timestamp,Bill,SKU~10:00,1,egg~11:00,1,ham | Timestamp,Bill | | 2 on null
          Date,Time,Bill,SKU~2025-06-01,2025-06-02 02:00,1,egg | Time,Bill | | 1 on 2025-06-01
          Till,Bill,SKU~1,12-3-2045,egg | Till,Bill | | 1 on null
          Bon,SKU~12-3-2045,egg | Bon | | 1 on null
          Till,Bon,SKU~1,1-1-99,egg~1,1-1-100,ham | Till,Bon | | 2 on null
          Store,Bill,SKU~east,1,egg~west,1,ham | Store,Bill | | refused: --site-column 'Store'
          Store,Bill,SKU~17,1,egg~18,1,ham | Store,Bill | | refused: --site-column 'Store'
          Store,Bill,SKU~west,1,egg | Store,Bill | | refused: --site-column 'Store'
          Store,Bill,SKU~east,1,egg~west,1,ham | Store,Bill --site-column none | | 2 on null
          Store,Bill,SKU~east,1,egg~west,1,ham | Store,Bill --where Store=east | | 1 on null
          Store No,Store Name,Bill,SKU~17,Mill Road,1,egg | StoreNo,StoreName,Bill | | 1 on null
          """)
  void basketColumnDoesNotHideDateOrSite(
      String lines, String options, @Nullable LocalDate date, String expected) throws IOException {
    assertRouted(expected, writeFile("sales.csv", lines), "--basket-column " + options, date);
  }

  @Test
  void miningNeedsNoDateOfABasketColumn() throws IOException {
    Path file = writeFile("sales.csv", "Store,Date,Bill,SKU~east,2025-06-01,1,egg");
    List<String> sites = new ArrayList<>();
    createReader(file, "--basket-column Date,Bill", null)
        .readChunks(chunk -> sites.add(String.valueOf(chunk.site())));
    assertEquals(List.of("east"), sites);
  }

  /** A case has the file, the typed path, the options, --date, and the result. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date=2025-06-01/a.csv | date=2025-06-01/a.csv | | | 1 on 2025-06-01
          date=2025-06-01/a.csv | date=2025-06-01/./a.csv | | | refused: directories 'date'
          date=2025-06-01/a.csv | date=2025-06-01/. | | 2025-06-02 | refused: directories 'date'
          date=2025-06-01/a.csv | date=2025-06-01/. | | 2025-06-01 | 1 on 2025-06-01
          date=2025-06-01/a.csv | date=2025-06-01/. | --date-column none | | 1 on null
          date=2025-06-01/a.csv | date=2025-06-01/. | --ignore-column date | | 1 on null
          date=2025-06-01/a.dat | date=2025-06-01/. | | | refused: directories 'date'
          date=2025-06-01/a.dat | date=2025-06-01/. | --date-column none | 2025-06-02 | 1 on 2025-06-02
          date=2025-06-01/a.dat | latest/a.dat | --ignore-column date | | 1 on null
          store=west/sales/a.dat | store=west | --site-column none | | 1 on null
          date=2025-06-01/a.csv | latest/a.csv | | | refused: directories 'date'
          fecha=2025-06-01/a.csv | latest | | | refused: directories 'fecha'
          dt=20250601/sales/a.csv | dt=20250601 | | | refused: directories 'dt'
          year=2025/month=6/day=1/a.csv | year=2025/month=6/./day=1 | | | refused: 'year,month,day'
          run_id=2025-06-01/out/a.csv | run_id=2025-06-01 | | | 1 on null
          date=latest/a.csv | date=latest/. | | | 1 on null
          dt=2025-06-02/out/date=2025-06-01/a.csv | dt=2025-06-02 | | | 1 on 2025-06-01
          store=west/a.csv | store=west/. | | | refused: --site-column none
          store=west/sales/a.dat | store=west | | | refused: --site-column none
          store=west/a.csv | store=west/. | --site-column none | | 1 on null
          store=east/a.csv | store=east/. | | | 1 on null
          branch=main/a.csv | branch=main/. | | | 1 on null
          """)
  void spellingOfPathDoesNotHideDateOrSite(
      String name, String path, @Nullable String options, @Nullable LocalDate date, String expected)
      throws IOException {
    Path file = writeFile(name, name.endsWith(".dat") ? "11 12" : "Bill,SKU~1,egg");
    Files.createSymbolicLink(directory.resolve("latest"), file.getParent());
    assertRouted(expected, directory.resolve(path), options, date);
  }

  @Test
  void listTableBelowAPartitionKeepsItsHeader() throws IOException {
    Path file = writeFile("env=prod/out/a.csv", "products~\"egg,ham\"~\"egg,tea\"");
    assertRouted("2 on null", file, "--date-column none --item-separator ,", null);
  }

  private Path writeFile(String name, String lines) throws IOException {
    Files.createDirectories(directory.resolve(name).resolveSibling(""));
    return Files.writeString(directory.resolve(name), lines.replace('~', '\n') + "\n");
  }

  private static void assertRouted(
      String expected, Path path, @Nullable String options, @Nullable LocalDate date)
      throws IOException {
    if (!expected.startsWith("refused: ")) {
      assertEquals(expected, routeInput(path, options, date));
      return;
    }
    String message =
        String.valueOf(
            assertThrows(BordermineException.class, () -> routeInput(path, options, date))
                .getMessage());
    assertTrue(message.contains(expected.substring("refused: ".length())), message);
  }

  private static String routeInput(Path path, @Nullable String options, @Nullable LocalDate date)
      throws IOException {
    try (var arena = Arena.ofShared()) {
      SpooledInput input = InputSpool.readInput(createReader(path, options, date), false, arena);
      var settings = new FileIngester.Settings("east", false, date, null, false, false, false);
      return new InputRouter(input, settings, Set.of("east", "west"))
          .routeInput(InputRouter.listStores(input)).stream()
              .map(partition -> partition.size() + " on " + partition.date())
              .collect(Collectors.joining(", "));
    }
  }

  private static BasketReader createReader(
      Path path, @Nullable String arguments, @Nullable LocalDate date) {
    var options = new InputOptions();
    new CommandLine(options)
        .parseArgs(arguments == null ? new String[0] : arguments.split(" ", -1));
    return options.createReaders(List.of(path), date, null, ScanContext.SEQUENTIAL).getFirst();
  }
}
