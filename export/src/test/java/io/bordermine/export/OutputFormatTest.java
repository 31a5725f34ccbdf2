package io.bordermine.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.RuleTable;
import io.bordermine.core.analysis.Trend;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OutputFormatTest {
  private static final JsonMapper JSON = JsonMapper.shared();

  /** Returns the rows {first}:5000000000 and {first, second}:2. */
  private static ItemsetTable createTable(String first, String second) {
    long[] counts = {5_000_000_000L, 2};
    return new ItemsetTable(
        new String[] {first, second}, new int[] {0, 1, 3}, new int[] {0, 0, 1}, counts, null);
  }

  private static ItemsetTable createSingletons(String item, long... counts) {
    int[] offsets = IntStream.rangeClosed(0, counts.length).toArray();
    return new ItemsetTable(new String[] {item}, offsets, new int[counts.length], counts, null);
  }

  private static ByteArrayOutputStream writeRows(OutputFormat format, ResultColumns columns)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    format.write(columns, output);
    return output;
  }

  @Test
  void groupOfATrendStaysText() throws IOException {
    List<CountGroup> groups =
        Stream.of("=a, \"b\"", "")
            .map(key -> CountGroup.ofExact(key, new long[] {1, 2, 2, 4}))
            .toList();
    var columns =
        ResultColumns.ofTrend(
            new Trend(
                groups,
                CountGroup.ofExact("", new long[] {2, 4, 4, 8}).counts(),
                Trend.Column.GROUP,
                null));
    Map<OutputFormat, List<String>> expectedStarts =
        Map.of(
            OutputFormat.NDJSON, List.of("{\"group\":\"=a, \\\"b\\\"\",", "{\"group\":null,"),
            OutputFormat.CSV, List.of("group,", "\"=a, \"\"b\"\"\",4,", ",4,"),
            OutputFormat.EXCEL, List.of("\ufeffgroup,", "\"'=a, \"\"b\"\"\",4,", ",4,"),
            OutputFormat.TABLE,
                List.of("group    basketCount", "=a, \"b\"            4", "(none)             4"));
    for (var expected : expectedStarts.entrySet()) {
      List<String> lines = writeRows(expected.getKey(), columns).toString(UTF_8).lines().toList();
      for (int index = 0; index < expected.getValue().size(); index++) {
        assertTrue(
            lines.get(index).startsWith(expected.getValue().get(index))
                && !lines.get(index).endsWith(" "),
            lines::toString);
      }
    }
  }

  @Property(tries = 300, seed = "1")
  void itemTextSurvivesJsonAndCsv(
      @ForAll @StringLength(max = 30) @Chars({'=', '"', ',', ';', '\n', '\\', '\t', 'é', '0'})
          String item)
      throws IOException {
    var columns = ResultColumns.ofItemsets(createTable(item, "🍌"), 10_000_000_000L, null);
    JsonNode expectedItems = JSON.valueToTree(List.of(item, "🍌"));

    List<String> lines = writeRows(OutputFormat.NDJSON, columns).toString(UTF_8).lines().toList();
    String csv = writeRows(OutputFormat.CSV, columns).toString(UTF_8);

    assertEquals(5_000_000_000L, JSON.readTree(lines.get(0)).get("count").asLong());
    assertEquals(expectedItems, JSON.readTree(lines.get(1)).get("items"));
    List<NamedCsvRecord> records = CsvReader.builder().ofNamedCsvRecord(csv).stream().toList();
    assertEquals("0.5", records.get(0).getField("support"));
    assertEquals(expectedItems, JSON.readTree(records.get(1).getField("items")));
    assertFalse(csv.contains(";") || csv.contains("\t"), "another separator would start a cell");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          Thé "vert", loose | Thé "vert", loose
          4011              | 4011
          2% milk           | 2% milk
          04011             | '04011
          4011000000000     | '4011000000000
          1/2               | '1/2
          MAR1              | 'MAR1
          2027-01-08T09:30Z | '2027-01-08T09:30Z
          `#N/A`            | '#N/A
          `#DIV/0!`         | '#DIV/0!
          `#1 tea`          | #1 tea
          ４０１１          | '４０１１
          ＝1               | '＝1
          =1+1              | '=1+1
          ` @SUM(A1)`       | ' @SUM(A1)
          a;-1              | a;'-1
          """)
  void excelHasPlainNamesThatStayText(String item, String expected) throws IOException {
    var columns = ResultColumns.ofItemsets(createTable(item, "🍌"), 10_000_000_000L, null);
    String csv = writeRows(OutputFormat.EXCEL, columns).toString(UTF_8).substring(1);

    assertEquals(
        List.of(expected, expected + " + 🍌"),
        CsvReader.builder().ofNamedCsvRecord(csv).stream()
            .map(row -> row.getField("items"))
            .toList());
  }

  @Test
  void tableAlignsColumnsAndEscapesControlCharacters() throws IOException {
    var catalog = new ItemCatalog(List.of(new ItemCatalog.Item("4011", "Bananas, ripe", null)));
    var columns = ResultColumns.ofItemsets(createTable("4011", "\033c"), 10_000_000_000L, catalog);

    assertEquals(
        """
             count       support  items          names
        5000000000           0.5  4011           "Bananas, ripe"
                 2  0.0000000002  4011, \\u001bc  "Bananas, ripe", \\u001bc
        """,
        writeRows(OutputFormat.TABLE, columns).toString(UTF_8));
  }

  @Test
  void infiniteAndUndefinedConvictionStayValidJson() throws IOException {
    var rules =
        new RuleTable(
            createSingletons("tea", 2, 2),
            createSingletons("jam", 3, 4),
            createSingletons("tea", 2, 2).getIntervals(),
            CountInterval.ofCount(4));

    String text =
        writeRows(OutputFormat.NDJSON, ResultColumns.ofRules(rules, null)).toString(UTF_8);

    assertEquals(
        List.of("\"Infinity\"", "null"),
        text.lines().map(line -> JSON.readTree(line).get("conviction").toString()).toList());
  }

  @Test
  void independentReaderReadsParquet() throws IOException {
    for (ItemsetTable table :
        List.of(
            createSingletons("tea"),
            createTable("04011", "🍌"),
            createSingletons("tea", LongStream.range(0, 100_000).toArray()))) {
      byte[] bytes =
          writeRows(OutputFormat.PARQUET, ResultColumns.ofItemsets(table, 8, null)).toByteArray();

      try (ParquetFileReader file = ParquetFileReader.open(InputFile.of(ByteBuffer.wrap(bytes)));
          RowReader reader = file.rowReader()) {
        for (int row = 0; row < table.getRowCount(); row++) {
          assertTrue(reader.hasNext());
          reader.next();
          List<String> items = new ArrayList<>();
          reader.getList("items").strings().forEach(items::add);
          assertEquals(table.getItems(row), items);
          assertEquals(table.counts()[row], reader.getLong("count"));
          assertEquals(table.counts()[row] / 8.0, reader.getDouble("support"));
        }
        assertFalse(reader.hasNext());
      }
    }
  }
}
