package io.bordermine.cli.options;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.ItemFormatting;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.reader.BasketReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Exported files are read correctly, or refused with an option that reads them correctly. */
final class InputOptionsTest {
  private static final String BASKETS = "egg ham + fig nut";
  private static final Path FIXTURES = Path.of("../formats/src/test/resources");

  @TempDir Path directory;
  private final List<String> report = new ArrayList<>();
  private @Nullable LocalDate statedDate;

  /** A case has the file's lines, the options that it needs, and baskets other than the usual. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          Lane,Bill,SKU~1,4,egg~1,4,ham~2,4,fig~2,4,nut | --basket-column Lane,Bill |
          Kasse,Bill,SKU~1,4,egg~1,4,ham~2,4,fig~2,4,nut | --basket-column Kasse --basket-column Bill |
          Ort,Bill,SKU~a,1,egg~a,1,ham~a,2,fig~b,1,nut | --basket-column Ort,Bill | egg ham + nut + fig
          Shop #,Bill,SKU~1,4,egg~1,4,ham~2,4,fig~2,4,nut | |
          Bill Date,Bill,SKU~2025-06-01,4,egg~2025-06-02,4,fig | | 2025-06-01 egg + 2025-06-02 fig
          Tag,Bill,SKU~2025-06-01,4,egg | --date-column Tag | 2025-06-01 egg
          Bill,SKU,Col1,Col2~1,egg,,~1,ham,a,~2,fig,,b~2,nut,, | |
          Maker,Bill,SKU~Total,1,egg~Sum,1,ham~Ace,2,fig~Total,2,nut~Total,,4 | |
          Bill,SKU~1,egg~1,ham~2,fig~2,nut~Total units,4 | --footer-rows 1 |
          Bill,SKU~1,egg~1,ham~2,fig~2,nut~Summe,4~~Seite 1,1~, | --footer-rows 2 |
          Bill,SKU~1,egg~1,ham~\uFEFF"Bill","SKU"~2,fig~2,nut | |
          @CONVERTED_FROM_TEXT~@ITEM=1=egg, large~1 2~2 | | 1 2 + 2
          Bill,SKU,Menge~1,egg,2~1,ham,0.4~1,egg,-1~2,egg,-1~3,fig,1~3,nut,1~3,ham,1~3,ham,1- | --quantity-column Menge |
          Date,Bill,SKU~2025-06-01 23:58,4,egg~2025-06-02 00:01,4,ham | --time-column Date --day-start 04:00 | 2025-06-01 egg ham
          Date,Bill,SKU~2025-06-02T03:00:00Z,4,egg | --time-zone America/Denver --time-column Date | 2025-06-01 egg
          Date,Bill,SKU~25/06/01,4,egg~25/06/19,4,ham | --date-order ymd | 2025-06-01 egg + 2025-06-19 ham
          Date,Bill,SKU~01062025,4,egg | --date-format ddMMyyyy | 2025-06-01 egg
          {"bill":1,"sku":"egg","date":1748736000000} | --date-column date | 2025-06-01 egg
          item1,item2,item3~1,1,0~0,0,1 | --one-hot | item1 item2 + item3
          ,egg,ham,fig,nut~0,True,True,False,False~1,False,False,True,True | --one-hot |
          {"egg":true,"ham":false}~{"egg":1,"ham":1} | --one-hot | egg + egg ham
          Bill,SKU~1,"['egg', 'ham']"~2,"{'fig', 'nut'}" | |
          Item1,Item2,Item3~"egg","ham",NA~"fig","nut",NA | --null-value NA |
          ,0,1,2~0,egg,ham,~1,fig,nut, | |
          1\tegg~1\tham~2\tfig~2\tnut | --separator tab --header-rows 0 --basket-column 1 --item-column 2 |
          T1 egg ham~T2 fig~T3 nut | --basket-column 1 --header-rows 0 --separator space | egg ham + fig + nut
          7.6E+12\t5~5 | --allow-exponents | 5 7.6E+12 + 5
          egg ham~# lane 2~fig nut | --comment-prefix # |
          "egg,ham"~"fig,nut" | --item-separator , |
          Bill,SKU~1,egg;ham~2,fig;nut | --item-separator ; |
          Bill,SKU~1,egg ham~2,fig nut~3,egg | --item-separator space | egg ham + fig nut + egg
          Bill,SKU~1,egg;ham~2,fig;nut | --item-separator none | egg;ham + fig;nut
          Bill,SKU~Number,Code~1,egg~1,ham~2,fig~2,nut | --header-rows 2 |
          egg,ham,fig,nut~2,3,0,0~0,0,1,0.5 | --quantity-matrix |
          Bill,egg,ham,fig,nut~1,2,3,0,0~2,0,0,2,2~3,0,0,-1,0 | --quantity-matrix |
          [" egg","ham\u00A0",null]~["fig","nut",""] | |
          {"items":["egg","ham",null],"price":NaN}~{"items":null}~{"items":["fig","nut"]} | |
          Bill,SKU~1,7.6e+12 | --allow-exponents | 7.6e+12
          Bill,SKU~2e+05,7e+05~200001,700001 | | 7e+05 + 700001
          """)
  void readsExport(String lines, @Nullable String options, @Nullable String expected)
      throws IOException {
    Path file = writeFile("export", lines);
    if (options != null) {
      assertRefused(options.split(" ", -1)[0], file);
    }
    assertEquals(expected == null ? BASKETS : expected, readBaskets(options, file));
  }

  @Test
  void decodesTextByMarkOrOption() throws IOException {
    String text = "egg ham\r\nfig nut\r\n";
    Path file = directory.resolve("export");
    assertEquals(BASKETS, readBaskets(null, Files.writeString(file, "\uFEFF" + text, UTF_16LE)));
    assertRefused("--encoding UTF-16LE", Files.writeString(file, text, UTF_16LE));
    assertEquals(BASKETS, readBaskets("--encoding UTF-16LE", file));
    assertRefused("--encoding", Files.writeString(file, "pâté\n", ISO_8859_1));
    assertEquals("pâté", readBaskets("--encoding windows-1252", file));
  }

  @Test
  void rejectsSecondSpellingOfKey() throws IOException {
    assertRefused(
        "line 3: the site column", writeFile("a", "Shop,Bill,SKU~east,1,egg~East.,1,ham"));
    assertRefused("non-ASCII digits", writeFile("a", "Bill,SKU~1,egg~１,ham"));
  }

  @Test
  void namesUnsupportedFormats() throws IOException {
    assertRefused("workbook", writeFile("export", "PK\3\4"));
    assertRefused("ORC", writeFile("export", "ORC\n\3\0"));
    assertRefused("Feather", writeFile("export", "ARROW1\0\0"));
    assertRefused("unknown format", writeFile("export", "abc\0def"));
    assertEquals("ORCHID", readBaskets(null, writeFile("export", "ORCHID")));
    assertRefused("ARFF", writeFile("export", "% sales~@RELATION r~@ATTRIBUTE egg {t}~@DATA~t"));
  }

  @Test
  void asksWhetherFilesWithCommonIdsAreOneTable() throws IOException {
    Path[] files = {writeFile("a", "Bill,SKU~1,egg~2,fig"), writeFile("b", "SKU,Bill~ham,1~nut,2")};
    assertRefused("--one-table", files);
    assertEquals(BASKETS, readBaskets("--one-table", files));
    assertRefused("--one-table", directory);
    assertEquals(BASKETS, readBaskets("--one-table", directory));
    assertEquals("egg + fig + ham + nut", readBaskets("--separate-tables", directory));
    assertEquals("egg + fig + ham + nut", readBaskets("--separate-tables", files));
  }

  @Test
  void filesOfOneJobAreOneTable() throws IOException {
    writeFile("part-0.csv", "Bill,SKU~1,egg~2,fig");
    writeFile("part-1.csv", "SKU,Bill~ham,1~nut,2");
    assertEquals(BASKETS, readBaskets(null, directory));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kasse=1 | kasse=2 | --basket-column kasse,Bill | egg ham + fig nut
          dt=2025-06-01 | dt=2025-06-02 | --date-column dt | 2025-06-01 egg ham + 2025-06-02 fig nut
          aisle=1 | aisle=2 | --ignore-column aisle | egg fig ham nut
          east | west | --separate-tables | egg ham + fig nut
          """)
  void basketIdInTwoDirectoriesNeedsAnOption(
      String first, String second, String options, String expected) throws IOException {
    writeFile(first + "/part-0.csv", "Bill,SKU~1,egg~1,ham");
    writeFile(second + "/part-0.csv", "Bill,SKU~1,fig~1,nut");
    assertRefused(options.split(" ", -1)[0], directory);
    assertEquals(expected, readBaskets(options, directory));
  }

  @ParameterizedTest
  @CsvSource({
    "0123456789abcdef0123456789abcdef-0.csv,fedcba9876543210fedcba9876543210-0.csv",
    "part-00000-0a1b2c3d-0000-4000-8000-0123456789ab-c000.csv,part-00000-9a1b2c3d-0000-4000-8000-0123456789ab-c000.csv",
    "000000_0,000000_0_copy_1",
    "data_20250601.csv,data_20250602.csv",
    "part-2025-06-01.csv,part-2025-06-02.csv"
  })
  void basketIdInFilesOfTwoJobsNeedsAnOption(String first, String second) throws IOException {
    writeFile(first, "Bill,SKU~1,egg~1,ham");
    writeFile(second, "Bill,SKU~1,fig~1,nut");
    assertRefused("--separate-tables", directory);
    assertEquals(BASKETS, readBaskets("--separate-tables", directory));
    assertEquals("egg fig ham nut", readBaskets("--one-table", directory));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          part-0.dat | egg ham | fig nut
          part-0.csv | egg,ham | fig,nut
          part-0.jsonl | ["egg","ham"] | ["fig","nut"]
          """)
  void partitionsAddColumnsToFileWithoutColumns(String name, String first, String second)
      throws IOException {
    String dated = "2025-06-01 egg ham + 2025-06-02 fig nut";
    writeFile("a/store=west/date=2025-06-01/" + name, first);
    writeFile("a/store=east/date=2025-06-02/" + name, second);
    assertEquals(dated, readBaskets(null, directory.resolve("a")));
    assertTrue(report.toString().contains("west 2025-06-01 ['egg', 'ham']"), report.toString());
    assertEquals("2025-06-02 fig nut", readBaskets("--where store=east", directory.resolve("a")));
    assertEquals("fig nut + egg ham", readBaskets("--date-column none", directory.resolve("a")));
    writeFile("a/" + name, first);
    assertRefused("columns differ", directory.resolve("a"));

    writeFile("b/dt=2025-06-01/cart=open/" + name, first);
    writeFile("b/dt=2025-06-02/cart=open/" + name, second);
    assertRefused("--date-column 'dt'", directory.resolve("b"));
    assertEquals(dated, readBaskets("--date-column dt", directory.resolve("b")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.csv | Bill,SKU~1,egg | notes.csv
          a.dat | egg ham | notes.txt
          a.txt | 1 2~2~1 2 3~3 | notes.txt
          a.txt | egg ham | README.txt
          a.aa | egg ham | load.py
          """)
  void rejectsDirectoryWithFileOfAnotherFormat(String name, String lines, String otherName)
      throws IOException {
    writeFile(name, lines);
    writeFile("empty.log", "");
    String baskets = readBaskets(null, directory);
    Path other = writeFile(otherName, "nightly~nightly");
    assertRefused(otherName, directory);
    assertRefused("--separate-tables", otherName, directory);
    Files.move(other, directory.resolve("_" + otherName));
    assertEquals(baskets, readBaskets(null, directory));
  }

  @ParameterizedTest
  @CsvSource({"sales.2026-03-01,sales.2026-03-02", "sales.aa,sales.ab"})
  void readsDirectoryOfRotatedOrSplitFiles(String firstName, String secondName) throws IOException {
    writeFile(firstName, "1 2");
    writeFile(secondName, "3");
    assertEquals("1 2 + 3", readBaskets(null, directory));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          year=2025/month=06/day=01/a.dat | egg ham
          Year=2025/Month=6/Day=1/hour=7/a.csv | Bill,SKU~1,egg~1,ham
          y=2025/m=06/d=01/a.jsonl | ["egg","ham"]
          dt=20250601/a.dat | egg ham
          event_date=20250601/a.dat | egg ham
          update=7/date_key=20250601/a.dat | egg ham
          month=2025-06/day=01/a.dat | egg ham
          year=25/month=06/day=01/a.dat | egg ham
          weekday=Sun/sale_year=2025/sale_month=06/sale_day=01/a.dat | egg ham
          year=2025/a.csv | Month,Day,Bill,SKU~6,1,1,egg~6,1,1,ham
          """)
  void numericDateWithoutRoleNeedsAnOption(String name, String lines) throws IOException {
    writeFile(name, lines);
    assertRefused("--date-column none", directory);
    assertEquals("egg ham", readBaskets("--date-column none", directory));
  }

  @Test
  void otherCalendarColumnsNeedNoOption() throws IOException {
    Path undated = writeFile("a.csv", "Bill,SKU,Year,Month,Weekday~1,egg,2025,6,7~1,ham,2025,6,7");
    assertEquals("egg ham", readBaskets(null, undated));
    statedDate = LocalDate.of(2025, 6, 1);
    Path dated = writeFile("fiscal_year=2026/year=2025/month=06/day=01/a.dat", "egg ham");
    assertEquals("egg ham", readBaskets(null, dated));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"a.dat | egg ham", "a.csv | Bill,SKU~1,egg~1,ham"})
  void readsDateFromThreePartitions(String name, String lines) throws IOException {
    writeFile("year=2025/month=06/day=01/" + name, lines);
    writeFile("year=2025/month=6/day=2/" + name, lines);
    assertRefused("--date-column 'year,month,day'", directory);
    assertEquals(
        "2025-06-01 egg ham + 2025-06-02 egg ham",
        readBaskets("--date-column year,month,day", directory));
  }

  @Test
  void columnsThatFormNoDateNeedNoOption() throws IOException {

    assertEquals("egg", readBaskets(null, writeFile("a", "Customer,Bill,SKU~20250601,1,egg")));
  }

  @Test
  void hour24EndsTheWrittenDate() throws IOException {
    Path file = writeFile("a", "Date,Bill,SKU~2025-06-01 23:58:00,1,egg~2025-06-01 24:00:00,1,ham");
    assertEquals("2025-06-01 egg ham", readBaskets(null, file));
    assertEquals("2025-06-01 egg ham", readBaskets("--time-column Date --day-start 04:00", file));
  }

  @Test
  void rejectsTruncatedLastRow() throws IOException {
    String table = "Bill,SKU,Price~1,egg,1.20~1,ham,2.50~2,fi";
    assertRefused("line 4: the last row", writeFile("a", table));
    assertRefused("--comment-prefix #", "line 4: the last row", writeFile("a", table));
    assertEquals("egg ham", readBaskets("--footer-rows 1", writeFile("a", table)));
    assertEquals("egg ham + fi", readBaskets(null, writeFile("a", table + "~")));
    assertEquals("egg ham + fi", readBaskets(null, writeFile("a", table.replace(",2.50", ""))));
    assertRefused("the last row", writeFile("a", "Item1,Item2,Item3~egg,ham,~fig,nu"));
  }

  @ParameterizedTest
  @CsvSource({"a.gz,''", "a.gz,1F", "a,1F", "a.zst,28", "a.bz2,42", "a,425A68", "a.parquet,504152"})
  void rejectsFileTruncatedWithinItsSignature(String name, String bytes) throws IOException {
    Path file = Files.write(directory.resolve(name), HexFormat.of().parseHex(bytes));
    assertRefused("truncated", file);
    assertRefused("--input-format fimi", "truncated", file);
  }

  @Test
  void statedFormatDoesNotReadUtf16AsItems() throws IOException {
    Path file = Files.writeString(directory.resolve("a"), "egg ham\n", UTF_16LE);
    assertRefused("--input-format fimi", "--encoding", file);
  }

  @Test
  void rejectsNestedKeyOrQuantity() throws IOException {
    for (String field :
        List.of("{\"store\":\"a\"}", "{\"a\":{\"Date\":1}}", "[1,-1]", "[{\"qty\":0}]")) {
      Path file = writeFile("a", "{\"bill\":1,\"meta\":" + field + ",\"items\":[\"egg\"]}");
      assertRefused("--ignore-column 'meta'", file);
      assertEquals("egg", readBaskets("--ignore-column meta", file));
    }
    Path parquet = FIXTURES.resolve("nested.parquet");
    assertRefused("--ignore-column quantities", "--ignore-column 'header'", parquet);
    assertRefused("--ignore-column header", "--ignore-column 'quantities'", parquet);
    assertEquals("egg ham", readBaskets("--ignore-column header,quantities", parquet));
  }

  @Test
  void findsBasketIdThatFirstRepeatsLate() throws IOException {
    StringBuilder lines = new StringBuilder("Ort,Bill,SKU");
    for (int id = 1; id <= 100_000; id++) {
      lines.append("~a,").append(id).append(",egg~a,").append(id).append(",ham");
    }
    assertRefused("the meaning of ['Ort']", writeFile("a", lines + "~b,99999,ham"));
  }

  @Test
  void tillThatIsConstantInEachFileNeedsAnOption() throws IOException {
    writeFile("part-0.csv", "Till,Bill,SKU~1,1,egg~1,1,ham");
    writeFile("part-1.csv", "Till,Bill,SKU~2,1,fig~2,1,nut");
    assertRefused("--basket-column 'Till,Bill'", directory);
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json,Delta",
    ".hoodie/a,Hudi",
    "metadata/v1.metadata.json,Iceberg",
    "day=1/_temporary/0,_temporary"
  })
  void rejectsPartOfVersionedOrUnfinishedTable(String marker, String expectedText)
      throws IOException {
    writeFile(marker, "");
    assertRefused(expectedText, writeFile("day=1/part-0.csv", "Bill,SKU~1,egg").resolveSibling(""));
  }

  @Test
  void advisedOptionLeadsToTheNextRefusal() throws IOException {
    assertRefused(
        "--header-rows 1",
        "equal lengths",
        writeFile("a.csv", "age,spend~low,high~high,low~low,low"));
    assertRefused(
        "--header-rows 1", "--quantity-matrix", writeFile("a.csv", "egg,ham~2,3~0,1~2,0"));
    assertRefused("--one-hot", "--quantity-matrix", writeFile("a.csv", "Bill,egg,ham~1,2,1~2,0,1"));
    assertRefused(
        "--quantity-matrix", "'Kunde' is positive", writeFile("a.csv", "Kunde,egg~7,2~8,0~9,1"));
    assertRefused(
        "--header-rows 0 --basket-column 1 --item-column 2",
        "--item-separator ','",
        writeFile("a.tsv", "1\tegg,ham~2\tfig"));
  }

  @Test
  void warnsOfSimilarItems() throws IOException {
    readBaskets(
        "--ignore-column Status",
        writeFile("a", "Bill,SKU,Status~1,egg,V~1,ham,V~2,Egg,V~3,ham,R"));
    assertTrue(report.toString().contains("warning: 'egg' and 'Egg'"), report.toString());
  }

  @ParameterizedTest
  @CsvFileSource(
      files = {
        "../formats/src/test/resources/receipt-cases.txt",
        "../formats/src/test/resources/cell-cases.txt"
      },
      delimiter = '|',
      quoteCharacter = '`')
  void readsOrRefusesTable(String lines, @Nullable String options, String expected)
      throws IOException {
    Path file = writeFile("export", lines);
    if (expected.startsWith("refused: ")) {
      assertRefused(options, expected.substring("refused: ".length()), file);
    } else {
      assertEquals(expected, readBaskets(options, file));
    }
  }

  @Test
  void cellWithTheWholeValueShowsThatItIsNoConjunction() throws IOException {
    // A no-break space is a space to the reader, and keeps the value one argument.
    String option = "--where SKU!=egg\u00a0and\u00a0ham";
    assertEquals("ham", readBaskets(option, writeFile("a", "Bill,SKU~1,ham~1,egg and ham")));
    assertRefused(option, "'ham', which may mean", writeFile("b", "Bill,SKU~1,ham~1,fig"));
  }

  @Test
  void reportsColumnsAndSkippedRows() throws IOException {
    Path file = writeFile("a", "Bill,SKU,Price~1,egg,2~2,,3~Bill,SKU,Price~Total,,5");
    readBaskets(null, file);
    assertEquals(
        List.of(
            file
                + ": receipt-csv; rows: 2; basket: Bill; item: SKU; ignored: Price; rows without an item skipped: 1; repeated headers skipped: 1; total rows skipped: 1; header lines: 1",
            file + ": first baskets: ['egg']"),
        report);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lz4", "brotli", "gzip"})
  void readsParquetCodec(String codec) {
    assertEquals(BASKETS, readBaskets(null, FIXTURES.resolve(codec + ".parquet")));
  }

  @Test
  void readsParquetTypesAndPartitions() {
    Path types = FIXTURES.resolve("types.parquet");
    Map.of(
            "u8",
            "200",
            "u32",
            "4000000000",
            "u64",
            "18000000000000000000",
            "decimal",
            "4000",
            "list",
            "4000000000")
        .forEach((column, item) ->
            assertEquals(
                item, readBaskets("--basket-column bill.id --item-column " + column, types)));
    for (String name : List.of("zoned.parquet", "int96.parquet")) {
      assertRefused("--time-zone", FIXTURES.resolve(name));
      assertEquals(
          "2025-06-01 egg ham",
          readBaskets(
              "--time-column timestamp --time-zone America/Denver", FIXTURES.resolve(name)));
      // The second row is after midnight in UTC.
      assertEquals(
          "2025-06-01 egg ham", readBaskets("--date-column timestamp", FIXTURES.resolve(name)));
    }
    assertEquals(
        "2025-06-01 egg ham + 2025-06-02 fig nut",
        readBaskets(null, FIXTURES.resolve("partitioned")));
  }

  @Test
  void tableWithoutRowsHasNoBaskets() throws IOException {
    assertEquals("", readBaskets(null, FIXTURES.resolve("empty.parquet")));
    assertEquals("", readBaskets("--where Status=paid", writeFile("a.csv", "Bill,Status,SKU~")));
  }

  /** The file also has float32 quantities of which a return cancels two sales. */
  @Test
  void readsPandasPeriodsAndRefusesDurationsAsDates() {
    Path file = FIXTURES.resolve("pandas-types.parquet");
    String named = "--basket-column bill --item-column sku";
    assertRefused(named, "'timestamp' has durations", file);
    assertEquals("2025-06-01 ham", readBaskets(named + " --date-column days", file));
    String timed = named + " --time-column seconds --time-zone Asia/Tokyo";
    assertEquals("2025-06-01 ham", readBaskets(timed, file));
    assertEquals("2025-05-31 ham", readBaskets(timed + " --day-start 04:00", file));
  }

  @Test
  void int96TimestampWithoutZoneIsLocal() {
    String options = "--time-column timestamp --time-zone America/New_York";
    assertEquals(
        "2025-06-02 egg ham", readBaskets(options, FIXTURES.resolve("int96-local.parquet")));
    assertEquals("2025-06-02 egg ham", readBaskets(null, FIXTURES.resolve("int96-local.parquet")));
    Path unknown = FIXTURES.resolve("int96-unknown.parquet");
    assertRefused(options, "--date-column 'timestamp'", unknown);
    assertEquals("2025-06-02 egg ham", readBaskets("--date-column timestamp", unknown));
  }

  /** Naming the basket and item columns answers only the question of an unknown name. */
  @ParameterizedTest
  @CsvSource({
    "Till,false",
    "Type,false",
    "IsVoid,false",
    "created_at,false",
    "Ort,true",
    "Discount,true",
    "Time,true"
  })
  void namedColumnsLiftOnlyTheCheckOfUnknownNames(String name, boolean accepted)
      throws IOException {
    String named = "--basket-column Bill --item-column SKU";
    for (String cells :
        List.of("1 2 1 2", "1 -1 0 1", "SALE RETURN SALE SALE", "2025-06-01 x 46082 02:00")) {
      String lines =
          ("Bill,SKU," + name + "~1,egg,%s~2,fig,%s~1,ham,%s~2,nut,%s")
              .formatted((Object[]) cells.split(" ", -1));
      Path file = writeFile("a.csv", lines);
      if (!accepted) {
        assertRefused(named, "--ignore-column '" + name + "'", file);
      }
      assertEquals(
          BASKETS, readBaskets(accepted ? named : named + " --ignore-column " + name, file));
    }
  }

  @Test
  void dateBesideNamedColumnsIsRefusedIfItDividesABasket() throws IOException {
    var options = new InputOptions();
    new CommandLine(options).parseArgs("--basket-column=Bill", "--item-column=SKU");
    String lines = "Bill,SKU,created_at~1,egg,2026-03-02 09:00~2,fig,2026-03-03~1,ham,";
    List<Integer> counts = new ArrayList<>();
    options
        .createReader(writeFile("a.csv", lines + "2026-03-02 09:01"), ScanContext.SEQUENTIAL)
        .readBaskets(batch -> counts.add(batch.getBasketCount()));
    assertEquals(List.of(2), counts);
    BasketReader reader =
        options.createReader(
            writeFile("a.csv", lines + "2026-03-03 09:01"), ScanContext.SEQUENTIAL);
    String message =
        String.valueOf(
            assertThrows(BordermineException.class, () -> reader.readBaskets(_ -> {}))
                .getMessage());
    assertTrue(message.contains("--date-column 'created_at'"), message);
  }

  @ParameterizedTest
  @CsvSource({
    "Discount,true",
    "retail_disc,true",
    "CustomerID,true",
    "Hour,true",
    "Till,false",
    "Status,false",
    "Scan,false"
  })
  void headerDecidesWhetherOtherColumnIsRefused(String name, boolean accepted) throws IOException {
    var random = new Random(1);
    for (int hour = 0; hour < 100; hour++) {
      var lines = new StringBuilder("Bill,SKU," + name);
      int valueCount = 1 + random.nextInt(4);
      for (int row = random.nextInt(40); row >= 0; row--) {
        lines.append(
            "~%d,egg,%d".formatted(1 + random.nextInt(9), random.nextInt(valueCount) - hour % 2));
      }
      Path file = writeFile("a.csv", lines.toString());
      if (accepted) {
        assertEquals(readBaskets("--ignore-column " + name, file), readBaskets(null, file));
      } else {
        assertRefused("--ignore-column '" + name + "'", file);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Voided | 0     | 1     | --where Type=SALE                   | may mark returns",
        "Tier   | Loyal | loyal | --where Type=SALE --tag-column Tier | use one spelling"
      })
  void comparesCellsAcrossFilesOfOneTable(
      String column, String first, String second, String options, String expectedText)
      throws IOException {
    String header = "Bill,SKU,Type," + column;
    writeFile("table/part-0.csv", header + "~1,egg,SALE," + first + "~");
    writeFile("table/part-1.csv", header + "~2,ham,SALE," + second + "~");

    assertRefused(
        "--basket-column Bill --item-column SKU " + options,
        expectedText,
        directory.resolve("table"));
  }

  private Path writeFile(String name, String lines) throws IOException {
    Files.createDirectories(directory.resolve(name).resolveSibling(""));
    return Files.writeString(directory.resolve(name), lines.replace('~', '\n'));
  }

  private void assertRefused(String expectedText, Path... paths) {
    assertRefused(null, expectedText, paths);
  }

  private void assertRefused(@Nullable String options, String expectedText, Path... paths) {
    String message =
        String.valueOf(
            assertThrows(BordermineException.class, () -> readBaskets(options, paths))
                .getMessage());
    assertTrue(message.contains(expectedText), message);
  }

  /** Returns the items with their amounts, and then the values of all tags but the hour. */
  private static String formatBasket(BasketBatch batch, int basket) {
    Stream<String> items =
        IntStream.range(batch.offsets()[basket], batch.offsets()[basket + 1])
            .mapToObj(index ->
                batch.itemNames()[batch.items()[index]]
                    + (batch.hasAmounts(basket)
                        ? "=" + Amounts.formatAmount(requireNonNull(batch.amounts())[index])
                        : ""))
            .sorted();
    Stream<String> tags =
        batch.tags().columns().stream()
            .filter(column -> !column.name().equals("hour"))
            .map(column -> "#" + column.getValue(column.getCode(basket)))
            .filter(tag -> tag.length() > 1);
    return String.join(" ", Stream.concat(items, tags).toList());
  }

  private String readBaskets(@Nullable String arguments, Path... paths) {
    InputOptions options = new InputOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments == null ? new String[0] : arguments.split(" ", -1));
    StringJoiner baskets = new StringJoiner(" + ");
    for (BasketReader reader :
        options.createReaders(List.of(paths), ItemFormatting.REMOVE, ScanContext.SEQUENTIAL)) {
      LoadRules rules =
          LoadRules.of(
              new InputSettings.Dates(null, null, options.getTimeZone(), options.getDayStart()));
      reader.readChunks(
          new LoadRules(rules.dayRules(), statedDate, statedDate),
          chunk -> {
            BasketBatch batch = chunk.baskets();
            for (int index = 0; index < batch.getBasketCount(); index++) {
              baskets.add(
                  (chunk.date() == null ? "" : chunk.date() + " ") + formatBasket(batch, index));
            }
          },
          _ -> {});
      report.addAll(reader.getReport());
    }
    return baskets.toString();
  }
}
