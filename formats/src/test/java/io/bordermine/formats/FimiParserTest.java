package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BatchLimits;
import io.bordermine.counting.ScanContext;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FimiParserTest {
  private static final List<String> FRAGMENTS =
      List.of("0", "4011", "1234567", "é", "🍵", "\uFFFD", "\0", " ", "\t", "\n", "\r");

  @Property(tries = 200, seed = "4")
  void matchesRegularExpressionSplit(@ForAll long seed) {
    Random random = new Random(seed);
    String text =
        String.join(
            "",
            random
                .ints(random.nextInt(3000), 0, FRAGMENTS.size())
                .mapToObj(FRAGMENTS::get)
                .toList());
    String prefix = random.nextBoolean() ? "\uFEFF" : "";
    assertEquals(
        splitBaskets(text), listBaskets(FimiParser.parse((prefix + text).getBytes(UTF_8))));
  }

  @Property(tries = 5, seed = "9")
  void distinguishesNumbersFromSimilarNames(@ForAll long seed) throws IOException {
    List<String> rareNames =
        List.of(
            "", "00", "07", "7.0", "-7", "1:", "2/", "7\0", "A", "999999", "1000000", "100000007");
    List<String> lineEnds = List.of("\n", "\r\n", "\r", " \n");
    Random random = new Random(seed);
    StringBuilder text = new StringBuilder();
    while (text.length() < 2 * FimiParser.FIRST_CHUNK_BYTES) {
      text.append(
          random.nextInt(20) == 0
              ? rareNames.get(random.nextInt(rareNames.size()))
              : Integer.toString(random.nextInt(300) * (random.nextBoolean() ? 1 : 3331)));
      text.append(random.nextInt(8) == 0 ? lineEnds.get(random.nextInt(lineEnds.size())) : " ");
    }
    assertEquals(splitBaskets(text.toString()), parseStream(text.toString()));
    String invalidText = text + "é";
    assertError(
        "line " + invalidText.lines().count() + ": an item is not valid UTF-8",
        () -> parseStream(invalidText));
  }

  @Test
  void readsLinesAndDictionariesLargerThanChunk() throws IOException {
    String text = ("1 2\n".repeat(2000) + "x".repeat(5 << 20) + " 2\n3 1\n").repeat(3);
    List<List<String>> baskets = new ArrayList<>();
    FimiParser.parse(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        ScanContext.SEQUENTIAL,
        batch -> baskets.addAll(listBaskets(batch)));
    assertEquals(splitBaskets(text), baskets);
    assertEquals(baskets, parseStream(text));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 7, 8, 9, 10})
  void preservesLinesAcrossChunks(int bytesBeforeBoundary) throws IOException {
    String text =
        "oil\n"
            + " ".repeat(FimiParser.FIRST_CHUNK_BYTES - 4 - bytesBeforeBoundary - 1)
            + "\ntea jam\r\nrye";
    assertEquals(List.of(List.of("oil"), List.of("tea", "jam"), List.of("rye")), parseStream(text));
    assertError("line 4: an item is not valid UTF-8", () -> parseStream(text + "é"));
  }

  @Test
  void limitsDistinctItemsAcrossBlocksOfNewNames() {
    String text = String.join("\n", IntStream.range(0, 3000).mapToObj(i -> "item-" + i).toList());
    byte[] bytes = text.getBytes(UTF_8);
    assertEquals(
        splitBaskets(text), listBaskets(FimiParser.parse(bytes, new BatchLimits(20, 1, 3000))));
    assertError(
        "line 2001: the number of distinct items in a batch is 2001, but the limit is 2000",
        () -> FimiParser.parse(bytes, new BatchLimits(20, 1, 2000)));
  }

  @Test
  void namesLineThatExceedsLimit() {
    BatchLimits limits = new BatchLimits(3, 2, 4);
    assertError(
        "line 2: the number of bytes in an item is 4, but the limit is 3",
        () -> FimiParser.parse("tea\nmilk".getBytes(UTF_8), limits));
    assertError(
        "line 2: the number of items in a basket is 3, but the limit is 2",
        () -> FimiParser.parse("a b a\na b c\n".getBytes(UTF_8), limits));
    assertError(
        "line 3: the number of distinct items in a batch is 5, but the limit is 4",
        () -> FimiParser.parse("a b\nc d\ne".getBytes(UTF_8), limits));
    assertError(
        "line 2 exceeds the limit of 16777216 bytes",
        () -> parseStream("tea\n" + "x".repeat(FimiParser.MAX_LINE_BYTES)));
  }

  private static List<List<String>> splitBaskets(String text) {
    return text.lines()
        .map(line ->
            Arrays.stream(line.split("[ \t]")).filter(item -> !item.isEmpty()).distinct().toList())
        .filter(basket -> !basket.isEmpty())
        .toList();
  }

  @Test
  void readsNoMoreAfterFailure() {
    InputStream input =
        new InputStream() {
          private int readCount;

          @Override
          public int read() throws IOException {
            return read(new byte[1], 0, 1);
          }

          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            assertTrue(++readCount <= 2, "read after a failure");
            if (readCount == 2) {
              throw new EOFException();
            }
            Arrays.fill(target, offset, offset + length, (byte) '1');
            return length;
          }
        };
    var context = new ScanContext(ForkJoinPool.commonPool(), 3, () -> false);
    assertThrows(EOFException.class, () -> FimiParser.parse(input, context, _ -> {}));
  }

  private static void assertError(String expectedMessage, Executable action) {
    assertEquals(expectedMessage, assertThrows(BordermineException.class, action).getMessage());
  }

  private static List<List<String>> parseStream(String text) throws IOException {
    List<List<String>> baskets = new ArrayList<>();
    FimiParser.parse(
        new ByteArrayInputStream(text.getBytes(ISO_8859_1)),
        new ScanContext(ForkJoinPool.commonPool(), 3, () -> false),
        batch -> baskets.addAll(listBaskets(batch)));
    return baskets;
  }

  private static List<List<String>> listBaskets(BasketBatch batch) {
    return IntStream.range(0, batch.getBasketCount())
        .mapToObj(basket ->
            Arrays.stream(batch.items(), batch.offsets()[basket], batch.offsets()[basket + 1])
                .mapToObj(code -> batch.itemNames()[code])
                .toList())
        .toList();
  }
}
