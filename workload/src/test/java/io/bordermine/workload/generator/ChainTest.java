package io.bordermine.workload.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ReferenceMiner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChainTest {
  private static String generateText(long seed, int site, int firstInterval, int intervalCount) {
    BatchKey key = BatchKey.createRegular(site, firstInterval, intervalCount);
    return new String(new Chain(seed, 4, 1_000_000).generateBatch(key).toFimiText(), US_ASCII);
  }

  private static List<Baskets> generateAtAllSites(
      Chain chain, BatchKey.Kind kind, int intervalCount) {
    return IntStream.range(0, chain.getSiteCount())
        .mapToObj(site -> chain.generateBatch(new BatchKey(kind, site, 0, intervalCount)))
        .toList();
  }

  private static long countPairCandidates(List<Itemset> frequent) {
    long itemCount = frequent.stream().filter(itemset -> itemset.size() == 1).count();
    return itemCount * (itemCount - 1) / 2;
  }

  @Test
  void batchDependsOnlyOnSeedSiteAndIntervals() {
    assertEquals(generateText(5, 1, 7, 3), generateText(5, 1, 7, 1) + generateText(5, 1, 8, 2));
    assertNotEquals(generateText(5, 1, 7, 3), generateText(6, 1, 7, 3));
  }

  @Test
  void tillBatchHasFiveSecondsOfBasketsAndIsNeverEmpty() {
    Chain chain = new Chain(1, 10, 75_000_000);
    for (int site = 0; site < chain.getSiteCount(); site++) {
      int siteIndex = site;
      IntSummaryStatistics counts =
          IntStream.range(0, 120)
              .map(second ->
                  chain.countBaskets(new BatchKey(BatchKey.Kind.TILL, siteIndex, second, 1)))
              .summaryStatistics();
      assertTrue(counts.getMin() >= 1);
      assertEquals(
          Math.max(120, chain.countBaskets(BatchKey.createRegular(site, 0, 1))), counts.getSum());
    }
  }

  @Test
  void writesFimiText() {
    Baskets baskets = Baskets.copyOf(List.of(new int[] {0, 9, 10, 99_999}, new int[] {100_000}));
    assertEquals("0 9 10 99999\n100000\n", new String(baskets.toFimiText(), US_ASCII));
  }

  @Test
  void siteSizesAddUpAndSpanFactorOfTwenty() {
    Chain chain = new Chain(1, 600, 4_500_000_000L);
    LongSummaryStatistics sizes =
        IntStream.range(0, 600)
            .mapToLong(
                site -> chain.splitHistory(site, 0).stream().mapToLong(chain::countBaskets).sum())
            .summaryStatistics();
    assertEquals(4_500_000_000L, sizes.getSum());
    assertEquals(20, (double) sizes.getMax() / sizes.getMin(), 0.001);
  }

  @Test
  void dataHasTheCalibratedDifficulty() {
    Chain chain = new Chain(77, 16, 1_000_000);
    List<Baskets> batches =
        new ArrayList<>(generateAtAllSites(chain, BatchKey.Kind.REGULAR, Chain.WINDOW_INTERVALS));
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    for (Baskets batch : batches) {
      for (int index = 0; index < batch.size(); index++) {
        int[] basket = batch.getBasket(index);
        assertEquals(basket.length, Arrays.stream(basket).distinct().count());
        lengths.accept(basket.length);
      }
    }
    assertEquals(10.2, lengths.getAverage(), 0.2);
    assertTrue(lengths.getMin() == 1 && lengths.getMax() > 200, lengths.toString());
    List<Itemset> frequent = ReferenceMiner.mineItemsets(batches, 500);
    assertEquals(18_000, frequent.size(), 1_500);
    assertTrue(countPairCandidates(frequent) > 4_000_000);

    batches.addAll(generateAtAllSites(chain, BatchKey.Kind.LAUNCH, BatchKey.EVENT_INTERVALS));
    assertTrue(countPairCandidates(ReferenceMiner.mineItemsets(batches, 520)) > 9_900_000);
  }

  /**
   * Returns the share of site 0's frequent itemsets that are frequent at another site of its
   * region.
   */
  private static double computeOverlap(Chain.Model model) {
    Chain chain = new Chain(model, 77, 9, 1_000_000);
    List<Set<Itemset>> frequent =
        IntStream.of(0, Catalog.REGION_COUNT)
            .mapToObj(site ->
                chain.generateBatch(BatchKey.createRegular(site, 0, Chain.WINDOW_INTERVALS)))
            .map(batch ->
                Set.copyOf(ReferenceMiner.mineItemsets(List.of(batch), batch.size() / 2_000)))
            .toList();
    return (double) frequent.getFirst().stream().filter(frequent.getLast()::contains).count()
        / frequent.getFirst().size();
  }

  @Test
  void localModelHasEqualResultSizeButLessSimilarSites() {
    Chain chain = new Chain(Chain.Model.LOCAL, 77, 100, 1_000_000);
    assertEquals(
        18_000,
        ReferenceMiner.mineItemsets(
                generateAtAllSites(chain, BatchKey.Kind.REGULAR, Chain.WINDOW_INTERVALS), 500)
            .size(),
        2_000);
    assertTrue(computeOverlap(Chain.Model.LOCAL) < 0.7 * computeOverlap(Chain.Model.REGIONAL));
  }

  @Test
  void flashSaleMakesThousandsOfItemsetsLocallyFrequent() {
    List<Baskets> sale =
        generateAtAllSites(
            new Chain(77, 1, 1_000_000), BatchKey.Kind.SALE, BatchKey.EVENT_INTERVALS);
    assertEquals(5_050, ReferenceMiner.mineItemsets(sale, 505).size(), 50);
  }
}
