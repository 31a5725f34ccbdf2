package io.bordermine.cli.mine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** In these tests, a slash separates baskets and "7x" repeats one. */
class MineCommandTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tea tea tea jam/jam rye/jam rye rye/oil | 0.5 | jam:3,rye:2,jam rye:2
          7x tea jam/93x rye | 0.07 | jam:7,rye:93,tea:7,jam tea:7
          51x tea jam/299949x rye | 0.00017 | jam:51,rye:299949,tea:51,jam tea:51
          2x tea/8x rye | 0.25 | rye:8
          2x cafe\u0301/2x rye | 0.25 --include=cafe\u0301 | caf\u00E9:2
          3x tea jam/4x ale/tea oil | 0.25 --substitutes=tea | ale:0,jam:3
          3x tea jam/4x ale/tea oil | 0.25 --substitutes=tea --max-p-value=0.05 | ale:0
          2x bag tea/bag jam/bag | 0.5 | bag:4,tea:2,bag tea:2
          2x bag tea/bag jam/bag | 0.5 --kind=closed | bag:4,bag tea:2
          2x bag tea/bag jam/bag | 0.5 --kind=maximal | bag tea:2
          2x tea jam/3x tea rye/4x rye | 0.2 --kind=maximal | jam tea:2,rye tea:3
          2x tea jam/3x tea rye/4x rye | 0.2 --kind=closed | jam tea:2,rye tea:3,rye:7,tea:5
          2x tea jam/3x tea rye/4x rye | 0.2 | jam tea:2,rye tea:3,rye:7,tea:5,jam:2
          2x tea jam/3x tea rye/4x rye | 0.2 --kind=closed --max-length=1 | rye:7,tea:5
          2x tea jam/3x tea rye/4x rye | 0.2 --max-length=1 --exclude=rye | tea:5,jam:2
          """)
  void listsItemsets(String baskets, String options, String expected) throws IOException {
    assertEquals(Set.of(expected.split(",")), mineItemsets(baskets, "--min-support=" + options));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --sites=north | tea:2,ale:1,jam:1
          --from-date=2026-03-09 | tea:1,jam:2,bag:1
          --level=category | drinks:2,spreads:2
          --level=category --sites=north --to-date=2026-03-02 | drinks:1
          --exclude-category=drinks | jam:2,bag:1
          """)
  void countsOnlyTheScope(String options, String expected) throws IOException {
    Path catalog =
        Files.writeString(
            directory.resolve("catalog.csv"),
            "code,category\ntea,drinks\nale,drinks\njam,spreads\n");
    String lines =
        "store,date,receipt,item/north,2026-03-02,1,tea/north,2026-03-02,1,ale/north,2026-03-09,2,tea/"
            + "north,2026-03-09,2,jam/south,2026-03-09,3,jam/south,2026-03-09,3,bag";
    assertEquals(
        Set.of(expected.split(",")),
        mineItemsets(lines, "--min-count=1 --max-length=1 --catalog=" + catalog + " " + options));
  }

  @Test
  void refusesLevelOfCatalogThatMatchesNoItem() throws IOException {
    Path catalog =
        Files.writeString(directory.resolve("catalog.csv"), "code,category\n007,drinks\n");
    Path baskets = Files.writeString(directory.resolve("baskets.dat"), "7 8\n");
    var command = new MineCommand();
    new CommandLine(command)
        .parseArgs(baskets.toString(), "--min-count=1", "--level=category", "--catalog=" + catalog);
    String message =
        String.valueOf(assertThrows(BordermineException.class, command::run).getMessage());
    assertTrue(message.contains("such as '7', and the catalog such as '007'"), message);
  }

  @Test
  void findsTopItemsetsWithoutThreshold() throws IOException {
    assertEquals(
        Set.of("rye:7", "tea:5", "rye tea:3"),
        mineItemsets("2x tea jam/3x tea rye/4x rye", "--top-k=3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--kind=all", "--kind=closed", "--kind=maximal", "--rules"})
  void explainsEmptyResult(String option) throws IOException {
    PrintStream standardError = System.err;
    var errorOutput = new ByteArrayOutputStream();
    System.setErr(new PrintStream(errorOutput, true, UTF_8));
    try {
      assertEquals(Set.of(), mineItemsets("tea/jam/rye", "--min-support=0.5 " + option));
    } finally {
      System.setErr(standardError);
    }
    assertTrue(errorOutput.toString(UTF_8).contains("in 3 baskets at minimum count 2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 100})
  void limitsRowsInOrderOfCountLengthAndItems(int limit) throws IOException {
    Path input = Files.writeString(directory.resolve("baskets"), "tea rye\ntea jam\ntea\n");
    Path output = directory.resolve("result.ndjson");
    new CommandLine(new MineCommand())
        .execute(input.toString(), "--min-count=1", "--limit=" + limit, "-o=" + output);
    assertEquals(
        Stream.of("tea", "jam", "rye", "jam,tea", "rye,tea").limit(limit).toList(),
        Files.readAllLines(output).stream()
            .map(line -> line.replaceAll(".*\\[|].*|\"", ""))
            .toList());
  }

  @Test
  void ignoresEmptyCsvCells() throws IOException {
    assertEquals(
        Set.of("green tea:3", "nan:2", "rye loaf:2", "green tea nan:2"),
        mineItemsets(
            "green tea,rye loaf,nan,oil/green tea,,,/nan,green tea,,/rye loaf,,,",
            "--min-support=0.5 --input-format=basket-csv"));
  }

  /** A rule is followed by its confidence, lift, leverage and conviction. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2x bag tea/bag jam/bag | 0.5 | 0.5 | bag>tea 0.500 1.000 0.000 1.000,tea>bag 1.000 1.000 0.000 null
          2x tea jam/3x tea rye/4x rye | 0.2 | 60% | jam>tea 1.000 1.800 0.099 "Infinity",tea>rye 0.600 0.771 -0.099 0.556
          2x tea jam/jam/rye | 0.5 | 1 | tea>jam 1.000 1.333 0.125 "Infinity"
          """)
  void listsRules(String baskets, String support, String confidence, String expected)
      throws IOException {
    String options = "--min-support=" + support + " --min-confidence=" + confidence;
    assertEquals(
        expected,
        mineRows(baskets, options).map(MineCommandTest::formatRule).sorted().collect(joining(",")));
  }

  @Test
  void handlesLongBaskets() throws IOException {
    String items =
        IntStream.rangeClosed(1, 45)
            .mapToObj(item -> "i%02d".formatted(item))
            .collect(joining(" "));
    String baskets = "2x " + items + "/8x rye";
    BordermineException error =
        assertThrows(BordermineException.class, () -> mineItemsets(baskets, "--min-support=0.2"));
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode());
    assertTrue(error.toString().contains("limit of 5000000"));
    for (String kind : List.of("closed", "maximal")) {
      assertEquals(
          Set.of(items + ":2", "rye:8"), mineItemsets(baskets, "--min-support=0.2 --kind=" + kind));
    }
    assertEquals(Set.of("rye:8"), mineItemsets(baskets, "--min-support=0.3"));
    assertEquals(
        46 + 45 * 44 / 2, mineItemsets(baskets, "--min-support=0.2 --max-length=2").size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-0.1", "50"})
  void refusesThresholdOutsideRange(String support) {
    BordermineException error =
        assertThrows(
            BordermineException.class,
            () -> mineItemsets("2x tea/jam", "--min-support=" + support));
    assertEquals(2, error.getCode().getExitStatus());
    assertTrue(error.toString().contains("a fraction above 0 and at most 1"));
  }

  @Test
  void matchesPublishedCountsOfPublicData() throws IOException {
    Path data = Path.of(System.getProperty("bordermine.root"), "..", "shared", "data");
    assumeTrue(Files.isDirectory(data), data + " is absent");
    List<String> rows = Files.readAllLines(data.resolve("expected.tsv"));
    for (String row : rows.subList(1, rows.size())) {
      List<String> expected = List.of(row.split("\t"));
      List<String> actual = new ArrayList<>(expected.subList(0, 2));
      for (String kind : List.of("all", "closed", "maximal")) {
        Path output =
            runCommand(
                data.resolve(expected.get(0)),
                "--min-count=" + expected.get(1) + " --kind=" + kind);
        try (Stream<String> lines = Files.lines(output)) {
          actual.add(Long.toString(lines.count()));
        }
      }
      assertEquals(expected, actual);
    }
  }

  private Set<String> mineItemsets(String baskets, String options) throws IOException {
    return Set.of(
        mineRows(baskets, options)
            .map(row -> formatItems(row.get("items")) + ":" + row.get("count"))
            .toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "sku,product/1,tea | rename one of the columns [sku, product] to 'code'",
        "key,label/1,tea | rename that column to 'code'",
        "code,name/1,th\u00E9 | save the catalog as UTF-8",
        "code,name/1,tea/2,jam/end,2 | remove the row"
      })
  void adviceForCatalogNamesNoOption(String lines, String expected) throws IOException {
    Path catalog =
        Files.writeString(directory.resolve("catalog.csv"), lines.replace('/', '\n'), ISO_8859_1);
    String message =
        String.valueOf(
            assertThrows(
                    BordermineException.class,
                    () -> mineRows("1 2", "--min-count=1 --catalog=" + catalog))
                .getMessage());
    assertTrue(message.contains(expected) && !message.contains("pass --"), message);
  }

  @Test
  void idWithTwoTimesInAnUnassignedColumnIsRefused() {
    String rows = "created_at,Bill,SKU/2026-03-02T08:00,1,egg/2026-03-02T19:00,1,ham";

    var error =
        assertThrows(
            BordermineException.class,
            () ->
                mineRows(
                    rows.replace('/', '\n'),
                    "--min-count=1 --basket-column=Bill --item-column=SKU"));

    assertTrue(
        String.valueOf(error.getMessage()).contains("660 minutes apart"), error.getMessage());
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "True"})
  void booleanTagHasOneValue(String value) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.csv"), "Bill,SKU,member\n1,tea,True\n2,tea,true\n3,tea,False\n");
    Path output = runCommand(file, "--min-count=1 --tag-column=member --tag=member=" + value);
    assertEquals(2, JsonMapper.shared().readTree(Files.readString(output)).get("count").asInt());
  }

  private Stream<JsonNode> mineRows(String baskets, String options) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String basket : baskets.split("/", -1)) {
      String[] parts = basket.split("x ", 2);
      text.repeat(
          parts[parts.length - 1] + "\n", parts.length == 2 ? Integer.parseInt(parts[0]) : 1);
    }
    Path output = runCommand(Files.writeString(directory.resolve("baskets"), text), options);
    return Files.readAllLines(output).stream().map(JsonMapper.shared()::readTree);
  }

  private Path runCommand(Path input, String options) {
    Path output = directory.resolve("result.ndjson");
    List<String> arguments =
        new ArrayList<>(List.of(input.toString(), "--threads=2", "-o=" + output));
    arguments.addAll(List.of(options.split(" ")));
    MineCommand command = new MineCommand();
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(arguments.toArray(String[]::new));
    command.run();
    return output;
  }

  private static String formatRule(JsonNode rule) {
    return formatItems(rule.get("antecedent"))
        + ">"
        + formatItems(rule.get("consequent"))
        + Stream.of("confidence", "lift", "leverage", "conviction")
            .map(rule::get)
            .map(value ->
                value.isNumber()
                    ? String.format(Locale.ROOT, " %.3f", value.asDouble())
                    : " " + value)
            .collect(joining());
  }

  private static String formatItems(JsonNode items) {
    return items.valueStream().map(JsonNode::asString).collect(joining(" "));
  }
}
