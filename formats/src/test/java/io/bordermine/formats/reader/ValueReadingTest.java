package io.bordermine.formats.reader;

import static io.bordermine.formats.TestFiles.createSettings;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.parsing.BatchDecoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The amounts that the readers give to baskets. */
final class ValueReadingTest {
  private static final Map<ColumnRole, String> PAID = Map.of(ColumnRole.VALUE, "paid");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          Bill,SKU,PAID~1,egg,1234.5~2,ham,~1,fig,0.1~1,fig,0.20
          Bill;SKU;Paid~1;egg;1.234,50~1;fig;0,3~2;ham;NA
          Bill,SKU,Paid~1,egg,"$1,234.50"~1,fig,$0.80~1,fig,($0.50)~2,ham,
          Bill;SKU;Paid~1;egg;1 234,50 €~1;fig;0,80 €~1;fig;0,50-~2;ham;
          Bill,SKU,Paid~1,egg,1.2345E+3~1,fig,0.30000000000000004~2,ham,NaN
          Bill,SKU,Paid~1,egg,"1,234"~1,egg,.5~1,fig,0.3~2,ham,
          Bill,SKU,Qty,Paid~1,egg,1,1234.5~1,fig,3,0.3~1,nut,1,2~1,nut,-1,-1~2,ham,1,
          """)
  void eachSpellingGivesTheSameAmounts(String lines) throws IOException {
    assertEquals(List.of("{egg=1234.5, fig=0.3}", "[ham]"), readBaskets("a.csv", lines, PAID));
  }

  @Test
  void jsonLineHasAListOfValues() throws IOException {
    String lines =
        "{'items':['egg','fig','egg'],'values':[1.125,-2,1]}~{'items':['ham']}~{'items':['nut'],'values':null}"
            .replace('\'', '"');
    assertEquals(
        List.of("{egg=2.125, fig=-2}", "[ham]", "[nut]"), readBaskets("a.ndjson", lines, Map.of()));
    assertEquals(
        List.of("[egg, fig]", "[ham]", "[nut]"),
        readBaskets("a.ndjson", lines, Map.of(ColumnRole.IGNORE, "values")));
    assertRefused(
        "3 items, but 2 values",
        () -> readBaskets("a.ndjson", lines.replace(",1]", "]"), Map.of()));
  }

  @Test
  void quantityColumnDecidesWhetherANegativeAmountIsAReturn() throws IOException {
    String lines = "Bill,SKU,Paid~1,egg,3~1,coupon,-1";
    assertRefused("may be a return", () -> readBaskets("a.csv", lines, PAID));
    assertEquals(
        List.of("{egg=3}"),
        readBaskets("a.csv", lines, Map.of(ColumnRole.VALUE, "paid", ColumnRole.QUANTITY, "paid")));
    assertEquals(
        List.of("{coupon=-1, egg=3}"),
        readBaskets("a.csv", lines, Map.of(ColumnRole.VALUE, "paid", ColumnRole.QUANTITY, "none")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1,egg,free | line 2: the value 'free' is not a number
          1,egg,- | the value '-' is not a number
          1,egg,#REF! | is not a number
          1,egg,1.1234567 | line 2: a value has more than 6 decimals
          1,egg,1e12 | less than 1e12
          1,egg,6e11~1,fig,6e11 | less than 1e12
          1,egg,1.200 | may have a decimal mark or digit grouping
          1,egg,$1~2,egg,€1 | convert them to one currency
          1,egg,1~2,ham,1~1,fig, | only some rows of basket '1' have a value
          """)
  void refusesBadValues(String rows, String expected) {
    assertRefused(expected, () -> readBaskets("a.csv", "Bill,SKU,Paid~" + rows, PAID));
  }

  private static void assertRefused(String expected, Executable reading) {
    String message = String.valueOf(assertThrows(BordermineException.class, reading).getMessage());
    assertTrue(message.contains(expected), message);
  }

  private List<String> readBaskets(String name, String lines, Map<ColumnRole, String> columns)
      throws IOException {
    Path file = Files.writeString(directory.resolve(name), lines.replace('~', '\n') + "\n");
    List<String> baskets = new ArrayList<>();
    new BasketReader(
            file, createSettings(null, null, null, columns, null, null), ScanContext.SEQUENTIAL)
        .readBaskets(batch ->
            IntStream.range(0, batch.getBasketCount())
                .forEach(basket -> baskets.add(describeBasket(batch, basket))));
    return baskets;
  }

  private static String describeBasket(BasketBatch batch, int basket) {
    if (!batch.hasAmounts(basket)) {
      return BatchDecoder.decodeItems(batch, basket).toString();
    }
    Map<String, String> amounts = new TreeMap<>();
    for (int index = batch.offsets()[basket]; index < batch.offsets()[basket + 1]; index++) {
      amounts.put(
          batch.itemNames()[batch.items()[index]],
          Amounts.formatAmount(requireNonNull(batch.amounts())[index]));
    }
    return amounts.toString();
  }
}
