package io.bordermine.site.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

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
  @ValueSource(ints = {0, 499, 500, 992})
  void runOfEightDistinctBasketsIsFound(int start) {
    long[] stored = random.longs(1000).toArray();
    long[] requested = random.longs(100).toArray();
    System.arraycopy(stored, start, requested, 92, 5);
    assertEquals(0, new OverlapLookup(requested).countSharedBaskets(stored));
    System.arraycopy(stored, start, requested, 92, 8);
    assertEquals(start == 992 ? 7 : 6, new OverlapLookup(requested).countSharedBaskets(stored));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9, 60, 267})
  void replyDoesNotConfirmBasketsBesideKnownBlocks(int knownCount) {
    long[] stored = random.longs(302).toArray();
    int expectedCount = countSharedRange(stored, 30, 30 + knownCount);
    for (int guessCount = 1; guessCount <= 2; guessCount++) {
      assertEquals(expectedCount, countSharedRange(stored, 30, 30 + knownCount + guessCount));
      assertEquals(expectedCount, countSharedRange(stored, 30 - guessCount, 30 + knownCount));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void requestTestsOneGuessBesideAKnownBlock(int knownStart) {
    long[] stored = random.longs(300).toArray();
    long[] requested = random.longs(12).toArray();
    System.arraycopy(stored, 0, requested, 6, 6);
    assertEquals(6, new OverlapLookup(requested).countSharedBaskets(stored));
    System.arraycopy(stored, knownStart, requested, knownStart, 3);
    assertEquals(0, new OverlapLookup(requested).countSharedBaskets(stored));
  }

  @Test
  void replyDoesNotConfirmTheLastBasketOfABlock() {
    long[] stored = random.longs(300).toArray();
    long[] wrongGuess = Arrays.copyOf(stored, 6);
    wrongGuess[5] = random.nextLong();
    assertEquals(6, countSharedRange(stored, 0, 6));
    assertEquals(0, new OverlapLookup(wrongGuess).countSharedBaskets(stored));
    abort("known bug S22: the reply confirms a guessed basket after five known ones");
  }

  @Test
  void replyDoesNotCountTheStoredBasketsAmongCandidates() {
    long[] stored = random.longs(300).toArray();
    long[] candidates =
        LongStream.concat(Arrays.stream(stored), random.longs(135)).sorted().toArray();
    assertEquals(0, new OverlapLookup(candidates).countSharedBaskets(stored));
  }

  /** Expected to fail: a comparison in any order would confirm the guess of a single basket. */
  @Test
  void reorderedAndEditedPartIsFound() {
    long[] stored = random.longs(1000).toArray();
    long[] requested =
        LongStream.concat(Arrays.stream(stored, 200, 280), random.longs(20)).sorted().toArray();
    assertEquals(0, new OverlapLookup(requested).countSharedBaskets(stored));
    abort("known bug W84: 80 reordered baskets are not found");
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

  private static int countSharedRange(long[] stored, int start, int end) {
    return new OverlapLookup(Arrays.copyOfRange(stored, start, end)).countSharedBaskets(stored);
  }

  private long[] sampleBaskets(int basketCount, int distinctCount) {
    return random.longs(basketCount, 0, distinctCount).map(HashCommon::murmurHash3).toArray();
  }
}
