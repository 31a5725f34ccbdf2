package io.bordermine.site.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.formats.FimiParser;
import io.bordermine.site.TestBatches;
import io.bordermine.site.log.format.EncodedBatch;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  @Property(tries = 200, seed = "1")
  void preservesBaskets(@ForAll @Size(max = 20) List<@Size(max = 20) List<String>> baskets)
      throws IOException {
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (List<String> basket : baskets) {
      basket.forEach(builder::addItem);
      builder.endBasket();
    }
    assertRoundTrip(builder.build());
  }

  @Test
  void preservesLongBasketsWithMoreThan65536Items() throws IOException {
    BasketBatchBuilder builder = new BasketBatchBuilder();
    for (int step = 1; step <= 2; step++) {
      for (int item = 0; item < 70_000; item += step) {
        builder.addItem("🛒" + item);
      }
      builder.endBasket();
    }
    assertRoundTrip(builder.build());
  }

  @Test
  void preservesBasketsWithUnusedOrReorderedNames() throws IOException {
    String[] names = {"a", "a name of several words", "é"};
    assertRoundTrip(new BasketBatch(names, new int[] {0, 2, 4}, new int[] {2, 0, 1, 2}));
    assertRoundTrip(new BasketBatch(names, new int[] {1, 3}, new int[] {2, 0, 1}));
  }

  @Test
  void contentHashIgnoresOrderOnly() {
    assertEquals(hashText("a b\nc d"), hashText("d\tc c\r\n\nb a\n"));
    List<String> texts =
        List.of(
            "",
            "a b\nc d",
            "a c\nb d",
            "a\nb c d",
            "ab\nc d",
            "ba\nc d",
            "a\na\nb",
            "a\nb\nb",
            "a",
            "abcdefgh",
            "abcdefghi",
            "bbcdefghi",
            "\0a",
            "a\0");
    assertEquals(texts.size(), texts.stream().map(BatchCodecTest::hashText).distinct().count());
  }

  @Test
  void mutatedPayloadIsRefusedOrDecodesWithinBounds() {
    SplittableRandom random = new SplittableRandom(1);
    int refusedCount = 0;
    int iterationCount = 20_000;
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      byte[] payload =
          BatchCodec.encodeBatch(
              TestBatches.addIds(TestBatches.createBatch("batch-" + iteration), "r-"));
      try {
        BasketBatch batch =
            BatchCodec.decodeBatch(TestBatches.mutateBytes(payload, random)).baskets();
        assertEquals(batch.getBasketCount(), TestBatches.toBaskets(batch).size());
      } catch (IOException e) {
        refusedCount++;
      }
    }
    assertTrue(refusedCount > iterationCount / 2);
  }

  private static long hashText(String text) {
    return EncodedBatch.of(FimiParser.parse(text.getBytes(UTF_8))).summary().contentHash();
  }

  private static void assertRoundTrip(BasketBatch batch) throws IOException {
    EncodedBatch encoded = EncodedBatch.of(batch);
    BasketBatch decoded = BatchCodec.decodeBatch(encoded.payload()).baskets();
    assertEquals(TestBatches.toBaskets(batch), TestBatches.toBaskets(decoded));
    assertEquals(encoded.summary(), EncodedBatch.of(decoded).summary());
  }
}
