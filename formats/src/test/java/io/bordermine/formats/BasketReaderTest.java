package io.bordermine.formats;

import static io.bordermine.formats.TestFiles.assertRejected;
import static io.bordermine.formats.TestFiles.compressBytes;
import static io.bordermine.formats.TestFiles.createSettings;
import static io.bordermine.formats.TestFiles.formatChunks;
import static io.bordermine.formats.TestFiles.readBaskets;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.formats.parsing.JsonLinesParser;
import io.bordermine.formats.reader.CatalogReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BasketReaderTest {
  private static final String EXPECTED = "[[jam, tea], [tea], [jam, rye, tea]]";
  private static final String RECEIPT_ROWS = "1,tea\n3,rye\n1,jam\n2,tea\n3,jam\n3,tea\n3,tea\n";

  private static final String NAMED_BASKETS =
      "tea jam\ntea jam rye\nrye\ntea oil\njam rye oil\ntea\n";

  @TempDir Path directory;

  static Stream<Arguments> getEquivalentFiles() {
    return Stream.of(
        Arguments.of("a.dat", "tea jam \n\ntea\ttea\r\njam rye tea"),
        Arguments.of("a.csv", "tea,jam\ntea\njam,rye,tea\n"),
        Arguments.of("a", "tea,jam\ntea\njam,rye,tea\n"),
        Arguments.of("a.CSV", "\uFEFFtea; jam;\r\n;;\r\ntea;;\r\n\"jam\"; \"rye\" ;tea"),
        Arguments.of("a.tsv", "tea\tjam\t\rtea\t\t\rjam\trye\ttea\r"),
        Arguments.of("a.csv", "tea,,jam\ntea,,\njam,rye,tea\n"),
        Arguments.of("a.csv", "sep=|\ntea|jam\ntea\njam|rye|tea\n"),
        Arguments.of("a.csv", "Item 1,Item 2,Item 3\ntea,jam,\ntea,,\njam,rye,tea\n"),
        Arguments.of("a.csv", ",item_0,item_1,item_2\n0,tea,jam\n1,tea\n2,jam,rye,tea\n"),
        Arguments.of("a.csv", "Transaction,Item\n" + RECEIPT_ROWS),
        Arguments.of(
            "a.txt", "Sales, March\n\nORDER_ID ;Product Name\n" + RECEIPT_ROWS.replace(',', ';')),
        Arguments.of("a.dat", "basket\titem\n" + RECEIPT_ROWS.replace(',', '\t')),
        Arguments.of("a.csv", "tid,sku\n1,tea\n,\ntid,sku\n4,\n" + RECEIPT_ROWS + "Total,8\n"),
        Arguments.of("a", "[\"tea\",\"jam\"]\n\n[]\n[\"tea\"]\r\n[\"jam\",\"rye\",\"tea\"]"),
        Arguments.of(
            "a.jsonl",
            "{\"items\":[\"tea\",\"jam\"],\"notes\":{}}\n{\"items\":[\"tea\"]}\n{\"items\":[\"jam\",\"rye\",\"tea\"]}"),
        Arguments.of(
            "a.jsonl",
            RECEIPT_ROWS.replaceAll("(\\d),(\\w+)", "{\"item\":\"$2\",\"basketId\":$1}")));
  }

  @ParameterizedTest
  @MethodSource("getEquivalentFiles")
  void detectsLayoutWithAndWithoutGzip(String name, String text) throws IOException {
    assertEquals(EXPECTED, readBaskets(writeFile(name, text), InputSettings.DEFAULT).toString());
    Path compressed =
        Files.write(directory.resolve(name + ".gz"), compressBytes(text.getBytes(UTF_8)));
    assertEquals(EXPECTED, readBaskets(compressed, InputSettings.DEFAULT).toString());
  }

  static Stream<Arguments> getRejectedFiles() {
    return Stream.of(
        Arguments.of("a.dat", "1,2\n2\n3,1,2\n", "--input-format"),
        Arguments.of("a.txt", "tea\n".repeat(100_000) + "tea,jam\n", "--input-format"),
        Arguments.of("a.txt", "green tea\tjam\nrye\n", "--input-format"),
        Arguments.of("a.csv", "1 2\n2 3 4\n", "--input-format"),
        Arguments.of("a.csv", "milk 1,5%;jam\nmilk 1,5%\nrye;jam\n", "--separator"),
        Arguments.of("a.csv", "Items\ntea,jam\ntea\n", "--header-rows 1"),
        Arguments.of("a.csv", "first,second,third\ntea,jam\ntea\nrye,jam,tea\n", "--header-rows 1"),
        Arguments.of("a.csv", "March sales\n\ntea,jam\noil\nrye,jam,tea\n", "--header-rows 1"),
        Arguments.of("a.csv", "sales report\nTea,Jam\n", "--header-rows 1"),
        Arguments.of("a.csv", "Einkäufe\ntea,jam\noil\nrye,tea\n", "--header-rows 1"),
        Arguments.of("a.csv", "Corner shop\nTea,Jam\nOil\nRye,Tea\n", "--header-rows 1"),
        Arguments.of("a.csv", "Kiosk\nStand:,2.3.2024\nTea,Jam\nOil\nTea\n", "--header-rows 2"),
        Arguments.of("a.dat", "Corner shop\ntea jam\noil\nrye tea\n", "--header-rows 1"),
        Arguments.of("a.dat", "corner shop\n\ntea jam\noil\nrye tea\n", "--header-rows 1"),
        Arguments.of(
            "a.dat", "# till 1\n# march\ntea jam\ntea\n", "line 1: '#' starts like a comment"),
        Arguments.of("a.dat", "tea\ntea\u00A0jam\n", "line 2: 'tea jam' has a no-break space"),
        Arguments.of("a.csv", "0,1,2\n1,2,\n2,,\n0,7,1\n", "--header-rows 1"),
        Arguments.of("a.dat", "@CONVERTED\n@ITEM=1=tea\n1 2\n2\n1 3\n", "--header-rows 2"),
        Arguments.of("a.txt", "basket item\n1 tea\n1 jam\n", "--header-rows 1"),
        Arguments.of("a.csv", RECEIPT_ROWS, "--basket-column"),
        Arguments.of("a.csv", "Bon,Artikel\n" + RECEIPT_ROWS, "--basket-column"),
        Arguments.of("a.csv", "order,product_id,product_name\n1,7,tea\n", "--item-column"),
        Arguments.of("a.csv", "tid,items\n1,\"tea,jam\"\n", "--item-separator"),
        Arguments.of("a.csv", "tid,item\n1,tea\n,jam\n", "line 3: the basket column"),
        Arguments.of("a.csv", "tid,item\n1,tea\n#N/A,jam\n", "line 3: the basket column"),
        Arguments.of("a.csv", "tid,item\n1,tea, green\n", "line 2: the row has 3 cells"),
        Arguments.of("a.csv", "tid,item\n1,4.01E+12\n", "exponent notation"),
        Arguments.of("a.csv", "tid,item\n1,tea\n1,\"jam\n2,rye\n", "line 3: malformed CSV"),
        Arguments.of(
            "a.csv", "tea,jam\r\ntea\r\n".repeat(50_000) + "\"jam\n", "line 100001: malformed CSV"),
        Arguments.of(
            "a.csv", "tid,item,date\n1,tea,2024-02-30\n", "line 2: '2024-02-30' is not a date"),
        Arguments.of("a.csv", "tid,item,date\n1,tea,01/02/2024\n", "--date-order"),
        Arguments.of("a.csv", "tid,item,date\n1,tea,13/02/2024\n2,tea,02/13/2024\n", "line 3"),
        Arguments.of("a.jsonl", "[\"tea\"]\n[\"jam\"\n[\"rye\"]\n", "line 2"),
        Arguments.of(
            "a.jsonl", "{\"items\":[\"tea\"]}\n{\"Items\":[\"jam\"]}\n", "any of [items, Items]"),
        Arguments.of("a.jsonl", "{\"items\":[\"tea\"]}\n{}\n", "line 2"),
        Arguments.of(
            "a.jsonl",
            "{\"items\":[\"tea\"]}\n".repeat(9000) + "{\"items\":[],\"void\":true}",
            "line 9001: the field 'void'"),
        Arguments.of("a.jsonl", "[0,1,1]\n[1,0,0]\n", "matrix"),
        Arguments.of("a.csv", "(tea,jam)\n(tea)\n", "printed list"),
        Arguments.of("a.txt", "tea+jam\ntea\njam+rye\n", "--item-separator '+'"),
        Arguments.of("a.csv", "\"tea jam\"\n\"tea\"\n", "--item-separator"),
        Arguments.of("a.csv", "tid,item\n1,tea / jam\n2,tea\n", "--item-separator '/'"),
        Arguments.of("a.txt", "tea\njam\n\ntea\n\nrye\njam\n", "empty lines"),
        Arguments.of("a.txt", "tea 2 jam 1\ntea 1\nrye 3\njam 1 rye 1\n", "may be a quantity"),
        Arguments.of("a.txt", "50 1\n50 2\n60 1\n70 3\n50 3\n", "like a table"),
        Arguments.of("a.txt", "5 6 0\n5 0 0\n6 7 5\n", "--null-value 0"),
        Arguments.of(
            "a.csv", "ann,tea,jam\nbob,tea\ncy,jam,rye\ndee,tea,rye\ned,jam\n", "basket id"),
        Arguments.of(
            "a.csv", "tid,item\n007,tea\n7,jam\n", "line 3: some basket ids have leading zeros"),
        Arguments.of("a.dat", "0 1 1 0\n1 0 0 0\n", "matrix"),
        Arguments.of("a.txt", "5 6:9:4 5\n6:5:5\n", "line 1: '6:9:4' has a colon"),
        Arguments.of("a.txt", "tea:2 jam:1\ntea:1\n", "has a colon"),
        Arguments.of(
            "a.txt",
            "7 7 2 5 6\n7 8 1 5\n9 9 3 4 5 6\n",
            "value 3 of each line is the number of values"),
        Arguments.of("a.txt", "1 2 3\n2 3\n3 1 2\n4 1\n5 2 4\n", "basket id"),
        Arguments.of(
            "a.txt", "R90 tea jam\nR17 tea\nR52 jam rye\nR31 tea rye\nR64 jam\n", "basket id"),
        Arguments.of("a.txt", "tea jam 1\ntea 2\njam rye 3\n", "the last value"),
        Arguments.of("a.txt", "5 -1 6 -1 -2\n6 -1 -2\n", "'-1'"),
        Arguments.of("a.txt", "tea jam 4.99\ntea 1.50\n", "'4.99'"),
        Arguments.of("a.txt", "2025-06-01 tea jam\n2025-06-01 tea\n", "'2025-06-01'"),
        Arguments.of(
            "a.dat",
            "5 6\n6\n".repeat(90_000) + "till two\n5\n",
            "line 180001: 'till' is not an integer"),
        Arguments.of(
            "a.dat",
            "tea jam\ntea\n".repeat(90_000) + "// till\ntea\n",
            "line 180001: '//' starts like a comment"),
        Arguments.of("a.dat", "tea jam\ntea\n".repeat(90_000) + "End of file\n", "--footer-rows"),
        Arguments.of(
            "a.csv", "tea,jam\ntea\n".repeat(90_000) + "tea;jam\n", "line 180001: 'tea;jam'"),
        Arguments.of("a.csv", "tea,jam,,a\ntea,,,a\njam,rye,tea,b\n", "gaps"),
        Arguments.of(
            "a.csv",
            "tea,jam,paid\ntea,paid\njam,rye,tea,due\nrye,paid\njam,due\n",
            "the last value"),
        Arguments.of(
            "a.csv",
            "east,tea,jam\neast,tea\nwest,jam,rye,tea\neast,rye\nwest,jam\n",
            "the first value"),
        Arguments.of("a.csv", "tea,jam\nValues,,\ntea,jam,rye\nrye\n", "line 2, ['Values']"),
        Arguments.of("a.csv", "tea,jam\ntea,\"rye\njam\npie 9\"\ntea\n", "line break"),
        Arguments.of("a.csv", "member,promo,size\nyes,no,big\nno,no,small\n", "['size']"),
        Arguments.of(
            "a.csv",
            "tid,item,note\n1,tea,\"big\n2,jam,x\n3,rye,9\"\n",
            "line 2: a quote is not closed"),
        Arguments.of("a.csv", "7,rye\ntid,item\n1,tea\n", "line 1: the row is above the header"),
        Arguments.of("a.csv", "tid,item\n1,tea\nnext till,open\n2,jam\n", "line 3: the id is text"),
        Arguments.of("a.csv", "tid,item\n1,True\n1,False\n", "Boolean"),
        Arguments.of("a.csv", "tea,4.01E+12\ntea\n", "exponent notation"),
        Arguments.of(
            "a.csv", "4011,4046.0\n4046,\n", "line 1: '4046.0' is a code that was converted"),
        Arguments.of("a.csv", "tid,item\n1,\n2,\n", "no values"),
        Arguments.of(
            "a.jsonl", "{\"tid\":NaN,\"item\":1}", "line 1: the basket column 'tid' has no value"),
        Arguments.of("a.jsonl", "{\"tid\":one,\"item\":1}", "line 1: the line is not valid JSON"),
        Arguments.of("a.json", "[[\"tea\"],[\"jam\"]]", "nested"));
  }

  @ParameterizedTest(name = "{index}: {2}")
  @MethodSource("getRejectedFiles")
  void rejectsAmbiguousOrMalformedFile(String name, String text, String expectedMessage)
      throws IOException {
    Path file = writeFile(name, text);
    assertRejected(expectedMessage, () -> formatChunks(file, InputSettings.DEFAULT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"NULL", "NA", "null", "7e+05", "4011.0", "-1", "2025-06-01", "#2", "tea:2"})
  void findsInvalidItemAmongManyWords(String item) throws IOException {
    String basket = "tea jam rye oil egg ham fig-roll 7up\n";
    Path file = writeFile("a.dat", basket.repeat(500) + "tea " + item + "\n");
    assertRejected("line 501: '" + item, () -> readBaskets(file, InputSettings.DEFAULT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s=%d", "%s*%d", "%s@%d", "%s#%d", "%s(%d)", "%s (%d)", "%s[%d]", "%s x%d", "%s x %d",
        "%s×%d", "%s %d", "%s-%d", "%s_%d", "%s/%d", "%s%d", "%s %d pcs", "%2$dx %1$s", "%2$dx%1$s",
        "%2$d x %1$s", "%2$d*%1$s", "%2$d %1$s", "%2$dX %1$s"
      })
  void rejectsQuantityBesideItem(String pattern) throws IOException {
    for (String separator : List.of(" ", ",")) {
      for (int minQuantity = 1; minQuantity <= 2; minQuantity++) {
        StringBuilder text = new StringBuilder();
        int tokenCount = 0;
        for (String basket : NAMED_BASKETS.lines().toList()) {
          StringJoiner line = new StringJoiner(separator, "", "\n");
          for (String item : basket.split(" ", -1)) {
            int quantity = 1 + tokenCount++ % 5 % 3;
            line.add(quantity < minQuantity ? item : pattern.formatted(item, quantity));
          }
          text.append(line);
        }
        Path file = writeFile("a", text.toString());
        assertRejected("--quantity-column", () -> readBaskets(file, createSettings(null, 0)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1,' ',Second till",
    "1,' ',Monday",
    "1,',',second till",
    "1,',',Store north~Store south",
    "40,' ',second till",
    "40,' ',SECOND",
    "40,',','first,second,third~first,second,third'",
    "90000,' ',Kasse zwei"
  })
  void rejectsTitleBetweenBaskets(int repeatCount, String separator, String titles)
      throws IOException {
    // A title in lower case stands out only where many items recur.
    String variety = repeatCount == 1 ? "" : " a b c d e f g h i j k l m n o p";
    String baskets =
        NAMED_BASKETS
            .replace("jam rye oil", "jam" + variety + " rye oil")
            .replace(" ", separator)
            .repeat(repeatCount);
    Path file = writeFile("a", baskets + titles.replace("~", "\n" + baskets) + "\n" + baskets);
    assertRejected(
        "line " + (6 * repeatCount + 1) + ": ", () -> readBaskets(file, InputSettings.DEFAULT));
    var stated =
        createSettings(separator.equals(" ") ? InputFormat.FIMI : InputFormat.BASKET_CSV, null);
    assertEquals(Files.readAllLines(file).size(), readBaskets(file, stated).size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "salt",
        "salt leek",
        "tea 7up",
        "tea b12 wd-40",
        "tea Quark",
        "tea 4x4-tyre xbox360"
      })
  void rareBasketIsNoTitleOrQuantity(String basket) throws IOException {
    Path file = writeFile("a", NAMED_BASKETS.repeat(40) + basket + "\n" + NAMED_BASKETS);
    assertEquals(247, readBaskets(file, InputSettings.DEFAULT).size());
  }

  /** A case has the pattern of a basket's line, and the title with its line end. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `%s~` | `~afternoon~`
          `%s~` | `corner bakery~~`
          `%s~` | `    afternoon~`
          `%s ~` | `afternoon~`
          `%s^~` | `afternoon~`
          `%s~` | `afternoon^~`
          `%s~` | `summary~`
          `%s~` | `receipt item~`
          """)
  void rejectsTitleThatOnlyItsLayoutOrWordsShow(String pattern, String title) throws IOException {
    StringBuilder baskets = new StringBuilder();
    NAMED_BASKETS.repeat(100).lines().forEach(line -> baskets.append(pattern.formatted(line)));
    Path file = writeFile("a", (baskets + title + baskets).replace('~', '\n').replace('^', '\r'));
    assertRejected("like a title", () -> readBaskets(file, InputSettings.DEFAULT));
    assertEquals(1201, readBaskets(file, createSettings(InputFormat.FIMI, null)).size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tea,jam,rye\ntea,,\njam,rye,\n",
        "\"tea\",\"jam\"\n\"tea\"\n\"rye\",\"jam\",\"tea\"\n"
      })
  void rejectsTitleWithoutThePaddingOrQuotesOfOtherLines(String lines) throws IOException {
    Path file = writeFile("a.csv", lines.repeat(20) + "afternoon\n" + lines.repeat(20));
    assertRejected("line 61: ", () -> readBaskets(file, InputSettings.DEFAULT));
  }

  @Test
  void rareFirstLineIsBasketIfLaterBasketHasItsItems() throws IOException {
    String lines = "green tea\n" + "tea,jam\ntea\njam,rye,tea\nrye\n".repeat(200);
    assertEquals(
        802,
        readBaskets(
                writeFile("a.csv", lines.replace("rye", "rye loaf") + "green tea,jam\n"),
                InputSettings.DEFAULT)
            .size());
    Path repeatedTitle = writeFile("a.csv", lines.replace("rye", "rye loaf") + "green tea\njam\n");
    assertRejected("--header-rows 1", () -> readBaskets(repeatedTitle, InputSettings.DEFAULT));
  }

  @Test
  void optionsResolveAmbiguity() throws IOException {
    Path titled = writeFile("a.csv", "Items\ntea,jam\n");
    assertEquals("[[jam, tea]]", readBaskets(titled, createSettings(null, 1)).toString());
    assertEquals("[[Items], [jam, tea]]", readBaskets(titled, createSettings(null, 0)).toString());
    assertEquals(
        "[[tea,jam]]", readBaskets(titled, createSettings(InputFormat.FIMI, 1)).toString());
    var numbered =
        createSettings(
            null, null, 0, Map.of(ColumnRole.BASKET, "1", ColumnRole.ITEM, "2"), null, null);
    assertEquals(EXPECTED, readBaskets(writeFile("a.csv", RECEIPT_ROWS), numbered).toString());
    var named =
        createSettings(
            null,
            null,
            null,
            Map.of(ColumnRole.BASKET, "bon", ColumnRole.ITEM, "ARTIKEL"),
            null,
            null);
    assertEquals(
        EXPECTED,
        readBaskets(writeFile("a.csv", "Bon,Artikel\n" + RECEIPT_ROWS), named).toString());
    assertRejected(
        "the columns are [Bon, Ware]",
        () -> readBaskets(writeFile("a.csv", "Bon,Ware\n" + RECEIPT_ROWS), named));
    var lists = createSettings(null, null, null, Map.of(), ',', null);
    assertEquals(
        "[[jam, tea]]",
        readBaskets(writeFile("a.csv", "tid,items\n1,\"tea, jam\"\n"), lists).toString());
  }

  @Test
  void paddingCellIsNoItemButNanIs() throws IOException {
    Path file =
        writeFile(
            "a.csv", "green tea,rye loaf,nan,oil\ngreen tea,,,\nnan,green tea,,\nrye loaf,,,\n");
    assertEquals(
        "[[green tea, nan, oil, rye loaf], [green tea], [green tea, nan], [rye loaf]]",
        readBaskets(file, InputSettings.DEFAULT).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tea\njam\nrye\noil\n",
        "Tea\ntea\njam\ntea jam\n",
        "Oil\nTea Jam\nTea\nRye\n",
        "age=low\na b\na\nb\n"
      })
  void rareFirstBasketIsNoTitle(String text) throws IOException {
    assertEquals(4, readBaskets(writeFile("a.dat", text), InputSettings.DEFAULT).size());
  }

  @Test
  void itemThatResemblesAQuantityIsReadWithAStatedFormat() throws IOException {
    Path file = writeFile("a.dat", "age=30\na b\na\nb\n");
    assertRejected("'age=30'", () -> readBaskets(file, InputSettings.DEFAULT));
    assertEquals(
        "[[age=30], [a, b], [a], [b]]",
        readBaskets(file, createSettings(InputFormat.FIMI, null)).toString());
  }

  @Test
  void itemsNamedLikeColumnsAreNoHeader() throws IOException {
    Path file = writeFile("a.csv", "item1,item2\nitem3\nitem4,item3\n");
    assertEquals(3, readBaskets(file, InputSettings.DEFAULT).size());
  }

  @Test
  void receiptNumbersRestartForEachSiteAndDate() throws IOException {
    Path file =
        writeFile(
            "a.csv",
            "Store,Date,Receipt,Item\nb,01/02/2024,1,tea\na,13/02/2024,1,jam\na,01/02/2024,1,rye\nb,01/02/2024,1,oil\n");
    assertEquals(
        "a 2024-02-01: [[rye]]\nb 2024-02-01: [[oil, tea]]\na 2024-02-13: [[jam]]",
        formatChunks(file, InputSettings.DEFAULT));
    var ignored =
        createSettings(
            null, null, null, Map.of(ColumnRole.SITE, "none", ColumnRole.DATE, "none"), null, null);
    assertEquals("null null: [[jam, oil, rye, tea]]", formatChunks(file, ignored));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-03-14",
        "2024-03-14T23:59:01+09:00",
        "2024/3/14 9:05",
        "20240314",
        "14.03.2024",
        "14.03.24",
        "3/14/2024 9:05 PM",
        "14-Mar-2024",
        "14 March 2024",
        "Mar 14, 2024",
        "45365",
        "45365.75"
      })
  void parsesDateSpelling(String date) throws IOException {
    Path file = writeFile("a.csv", "tid;item;date\n1;tea;" + date);
    assertEquals("null 2024-03-14: [[tea]]", formatChunks(file, InputSettings.DEFAULT));
  }

  @Test
  void dateOrderIsNeededOnlyWhereDatesAreUsed() throws IOException {
    Path file = writeFile("a.csv", "tid,item,date\n1,tea,01/02/2024\n1,jam,02/01/2024\n");
    assertEquals(2, readBaskets(file, InputSettings.DEFAULT).size());
    var settings = createSettings(null, null, null, Map.of(), null, InputSettings.DateOrder.MDY);
    assertEquals(
        "null 2024-01-02: [[tea]]\nnull 2024-02-01: [[jam]]", formatChunks(file, settings));
  }

  @Test
  void rejectsUnreadableBytes() throws IOException {
    Path file = directory.resolve("a.csv");
    assertRejected("cannot open", () -> readBaskets(file, InputSettings.DEFAULT));
    for (String prefix :
        List.of("", "tea,jam\ntea\n".repeat(9000), "tid,item\n" + RECEIPT_ROWS.repeat(9000))) {
      Files.writeString(file, prefix + "1,café\n2,tea\n", ISO_8859_1);
      assertRejected("UTF-8", () -> readBaskets(file, InputSettings.DEFAULT));
    }
    for (String text : List.of("tea,jam\ntea\n", "tid,item\n1,tea\n", "[\"tea\"]\n")) {
      byte[] compressed = compressBytes(text.repeat(50_000).getBytes(UTF_8));
      Files.write(file, Arrays.copyOf(compressed, compressed.length - 20));
      assertRejected("truncated", () -> readBaskets(file, InputSettings.DEFAULT));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"receipts-snappy.parquet", "receipts-zstd.parquet"})
  void readsParquetReceipts(String name) {
    assertEquals(
        "north 2024-03-01: [[4011, 4046]]\nsouth 2024-03-01: [[4011]]",
        formatChunks(Path.of("src/test/resources", name), InputSettings.DEFAULT));
  }

  @Test
  void readsParquetListsFromStream() throws IOException {
    Path file =
        Files.write(
            directory.resolve("a.gz"),
            compressBytes(Files.readAllBytes(Path.of("src/test/resources/lists.parquet"))));
    assertEquals("[[jam, tea], [tea]]", readBaskets(file, InputSettings.DEFAULT).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[secret]",
        "[\"secret\"",
        "[\"secret\",1]",
        "[\"secret\",null]",
        "[\"secret\",\"\"]",
        "{\"secret\":1}",
        "secret",
        "[\"secret\\ud800\"]",
        "[\"secret\"][\"a\"]",
        "[[\"secret\"]]"
      })
  void bodyErrorNamesLineButNoItem(String line) {
    byte[] body = ("[\"tea\"]\n\n" + line + "\n[\"jam\"]\n").getBytes(UTF_8);
    String message =
        String.valueOf(
            assertThrows(BordermineException.class, () -> JsonLinesParser.parse(body))
                .getMessage());
    assertTrue(message.startsWith("line 3: ") && !message.contains("secret"), message);
  }

  @Test
  void readsCatalog() throws IOException {
    Path file = writeFile("a.csv", "Catalog\nCategory;CODE;Name\nFruit;04011;Bananas, ripe\n;7\n");
    assertEquals(
        List.of(
            new ItemCatalog.Item("04011", "Bananas, ripe", "Fruit"),
            new ItemCatalog.Item("7", null, null)),
        readCatalog(file));
    assertRejected("no header", () -> readCatalog(writeFile("a.csv", "4011,Bananas\n")));
  }

  @Test
  void readsCatalogWithOwnColumnNamesAndLevels() throws IOException {
    assertEquals(
        List.of(
            new ItemCatalog.Item("700001", null, "Tea", Map.of("aisle", "Drinks")),
            new ItemCatalog.Item("7e+05", null, "Jam")),
        readCatalog(
            writeFile(
                "a.csv", "product_id,aisle,product_category\n700001,Drinks,Tea\n7e+05,,Jam\n")));
    assertRejected("exponent", () -> readCatalog(writeFile("a.csv", "code,name\n7.6E+12,Oil\n")));
    assertRejected(
        "--code-column", () -> readCatalog(writeFile("a.csv", "sku,ean,name\n1,2,Oil\n")));
  }

  @Test
  void rejectsDamagedCatalog() {
    Map.of(
            "code,name\n", "no items",
            "code,name\n5.0,Tea\n", "line 2: '5.0'",
            "code,category\n5,NULL\n", "--null-value",
            "code,name,aisle\n5,Tea,NA\n", "--null-value",
            "code,name\nnumber,text\n5,Tea\n6,Jam\n", "--header-rows 2",
            "code,name\n5,Tea\n6,Jam\nTotal,2\n", "--footer-rows 1",
            "code,name\n5,\"Tea\n6,Pie 9\"\n", "line 2: a quote")
        .forEach((text, message) ->
            assertRejected(message, () -> readCatalog(writeFile("a.csv", text))));
  }

  @Test
  void catalogCodeWithDirectionMarksNeedsAnOption() throws IOException {
    Path file = writeFile("a.csv", "code,name\n\u202A5\u202C,Tea\n");
    var unstated = InputSettings.createForCatalog(null, null, null, List.of(), false, null);
    assertRejected(
        "--item-formatting",
        () -> new CatalogReader(Map.of(), List.of(), unstated).readItems(file));
    var keeping =
        InputSettings.createForCatalog(
            null, null, null, List.of(), false, InputSettings.ItemFormatting.KEEP);
    assertEquals(
        List.of(new ItemCatalog.Item("\u202A5\u202C", "Tea", null)),
        new CatalogReader(Map.of(), List.of(), keeping).readItems(file));
  }

  @Test
  void categoryWithDirectionMarksNeedsAnOption() throws IOException {
    Path file = writeFile("a.csv", "code,category\n5,\u202BFruit\u202C\n");
    var unstated = InputSettings.createForCatalog(null, null, null, List.of(), false, null);
    assertRejected(
        "--item-formatting",
        () -> new CatalogReader(Map.of(), List.of(), unstated).readItems(file));
    var keeping =
        InputSettings.createForCatalog(
            null, null, null, List.of(), false, InputSettings.ItemFormatting.KEEP);
    assertEquals(
        List.of(new ItemCatalog.Item("5", null, "\u202BFruit\u202C")),
        new CatalogReader(Map.of(), List.of(), keeping).readItems(file));
  }

  @Test
  void directionMarksDivideNoBasket() throws IOException {
    Path file = writeFile("a.csv", "Bill,SKU\nB1,egg\n\u202DB1\u202C,ham\n");
    for (var formatting : Arrays.asList(null, InputSettings.ItemFormatting.KEEP)) {
      var settings = InputSettings.createForCatalog(null, null, null, List.of(), false, formatting);
      assertEquals("[[egg, ham]]", readBaskets(file, settings).toString());
    }
  }

  @Test
  void catalogCellMayHaveALineBreakAndSeparators() throws IOException {
    var reader = new CatalogReader(Map.of(), List.of("notes"), InputSettings.DEFAULT);
    assertEquals(
        List.of(new ItemCatalog.Item("5", "Bun", null)),
        reader.readItems(writeFile("a.csv", "code,name,notes\n5,Bun,\"rye, salt, oil\nfresh\"\n")));
  }

  @Test
  void catalogNullValueIsNoCategory() throws IOException {
    var settings = InputSettings.createForCatalog(null, null, null, List.of("NA"), false, null);
    assertEquals(
        List.of(new ItemCatalog.Item("5", null, null)),
        new CatalogReader(Map.of(), List.of(), settings)
            .readItems(writeFile("a.csv", "code,category\n5,NA\n")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "bzip2"})
  void readsAllFramesAndRejectsTruncation(String codec) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (String text : List.of("tea,jam\ntea\n", "jam,rye,tea\n")) {
      try (var output = new CompressorStreamFactory().createCompressorOutputStream(codec, bytes)) {
        output.write(text.getBytes(UTF_8));
      }
    }
    Path file = Files.write(directory.resolve("a.csv.zst"), bytes.toByteArray());
    assertEquals(EXPECTED, readBaskets(file, InputSettings.DEFAULT).toString());
    Files.write(file, Arrays.copyOf(bytes.toByteArray(), bytes.size() - 5));
    assertRejected("a.csv.zst", () -> readBaskets(file, InputSettings.DEFAULT));
  }

  @Test
  void readsZstandardFrameWithTheLargestWindow() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new ZstdOutputStreamNoFinalizer(bytes)) {
      output.write("tea,jam\ntea\njam,rye,tea\n".getBytes(UTF_8));
    }
    byte[] frame = bytes.toByteArray();
    // The window descriptor that zstd --long=31 writes for a stream
    frame[5] = (byte) ((31 - 10) << 3);
    Path file = Files.write(directory.resolve("a.csv.zst"), frame);
    assertEquals(EXPECTED, readBaskets(file, InputSettings.DEFAULT).toString());
  }

  @Test
  void rejectsParquetFileWithFewerRowsThanItsFooterStates() throws IOException {
    String content = Files.readString(Path.of("src/test/resources/gzip.parquet"), ISO_8859_1);
    // In Thrift's compact protocol: the field num_rows with the value 4, and a list of one row
    // group
    String rowCount = "\u0016\u0008\u0019\u001C";
    assertTrue(content.contains(rowCount));
    Path file =
        Files.writeString(
            directory.resolve("a.parquet"),
            content.replace(rowCount, "\u0016\u000C\u0019\u001C"),
            ISO_8859_1);
    assertRejected(
        "only 4 rows were read, but the Parquet footer states 6",
        () -> readBaskets(file, InputSettings.DEFAULT));
  }

  @Test
  void rejectsGzipFileTruncatedWithinAnyMember() throws IOException {
    for (String text : List.of("tea jam\n", "tid,item\n1,tea\n", "[\"tea\"]\n")) {
      String member = new String(compressBytes(text.repeat(10_000).getBytes(UTF_8)), ISO_8859_1);
      for (int length : List.of(1, 2, 9, 10, 30, member.length() - 8, member.length() - 1)) {
        Path file =
            Files.writeString(
                directory.resolve("a.gz"), member + member.substring(0, length), ISO_8859_1);
        assertRejected("a.gz", () -> readBaskets(file, InputSettings.DEFAULT));
      }
    }
  }

  private static List<ItemCatalog.Item> readCatalog(Path file) {
    return new CatalogReader(Map.of(), List.of(), InputSettings.DEFAULT).readItems(file);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
