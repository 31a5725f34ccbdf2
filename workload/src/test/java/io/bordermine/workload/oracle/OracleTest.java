package io.bordermine.workload.oracle;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.workload.generator.Baskets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the oracle with the enumeration of all subsets, represented as bit masks. */
class OracleTest {
  private static Itemset decodeMask(int mask) {
    return new Itemset(IntStream.range(0, 32).filter(bit -> ((mask >> bit) & 1) != 0).toArray());
  }

  private static Baskets decodeMasks(int[] masks) {
    return Baskets.copyOf(Arrays.stream(masks).mapToObj(mask -> decodeMask(mask).items()).toList());
  }

  private static long countSupersets(int[] baskets, int mask) {
    return Arrays.stream(baskets).filter(basket -> (basket & mask) == mask).count();
  }

  @Property(tries = 200, seed = "1")
  void minesExactlyTheFrequentItemsets(@ForAll long seed) {
    Random random = new Random(seed);
    int[] baskets = random.ints(random.nextInt(60), 1, 512).toArray();
    int minCount = random.nextInt(1, 10);
    int split = random.nextInt(baskets.length + 1);
    List<Itemset> expected =
        IntStream.range(1, 512)
            .filter(mask -> countSupersets(baskets, mask) >= minCount)
            .mapToObj(OracleTest::decodeMask)
            .toList();

    List<Itemset> actual =
        ReferenceMiner.mineItemsets(
            List.of(
                decodeMasks(Arrays.copyOf(baskets, split)),
                decodeMasks(Arrays.copyOfRange(baskets, split, baskets.length))),
            minCount);

    assertEquals(Set.copyOf(expected), Set.copyOf(actual));
    assertEquals(expected.size(), actual.size());
  }

  @Property(tries = 200, seed = "2")
  void countsArbitraryItemsets(@ForAll long seed) {
    Random random = new Random(seed);
    int[] baskets = drawMasks(random, 14).limit(200).toArray();
    int[] masks = drawMasks(random, 4).limit(random.nextInt(1500)).distinct().toArray();
    long[] counts = new long[masks.length];

    new ItemsetCounter(Arrays.stream(masks).mapToObj(OracleTest::decodeMask).toList())
        .addCounts(decodeMasks(baskets), -1, counts);

    for (int index = 0; index < masks.length; index++) {
      assertEquals(-countSupersets(baskets, masks[index]), counts[index]);
    }
  }

  private static IntStream drawMasks(Random random, int maxLength) {
    return IntStream.generate(() ->
        random
            .ints(random.nextInt(maxLength) + 1L, 0, 32)
            .reduce(0, (mask, bit) -> mask | (1 << bit)));
  }
}
