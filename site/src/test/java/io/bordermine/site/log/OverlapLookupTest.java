package io.bordermine.site.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OverlapLookupTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 992})
  void runNeedsEightDistinctBaskets(int start) {
    long[] stored = random.longs(1000).toArray();
    long[] requested = random.longs(100).toArray();
    System.arraycopy(stored, start, requested, 92, 7);
    assertEquals(0, new OverlapLookup(requested).countSharedBaskets(stored));
    System.arraycopy(stored, start, requested, 92, 8);
    assertEquals(8, new OverlapLookup(requested).countSharedBaskets(stored));
  }

  @Test
  void reorderedAndEditedPartIsFound() {
    long[] stored = random.longs(1000).toArray();
    long[] requested =
        LongStream.concat(Arrays.stream(stored, 200, 280), random.longs(20)).sorted().toArray();
    assertEquals(80, new OverlapLookup(requested).countSharedBaskets(stored));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8, 10, 15, 70, 300, 5000})
  void independentSalesOfFewProductsAreNoOverlap(int distinctCount) {
    for (int basketCount : new int[] {10, 70, 300, 5000, 50_000}) {
      for (int round = 0; round < 100_000 / basketCount; round++) {
        var lookup = new OverlapLookup(sampleBaskets(basketCount, distinctCount));
        assertEquals(0, lookup.countSharedBaskets(sampleBaskets(basketCount, distinctCount)));
      }
    }
  }

  private long[] sampleBaskets(int basketCount, int distinctCount) {
    return random.longs(basketCount, 0, distinctCount).map(HashCommon::murmurHash3).toArray();
  }
}
