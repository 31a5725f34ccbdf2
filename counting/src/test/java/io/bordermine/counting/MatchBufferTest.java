package io.bordermine.counting;

import static io.bordermine.counting.ItemsetMatcher.TILE_SIZE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MatchBufferTest {
  @Test
  void flushesWithinATileWhoseMatchesExceedTheCapacity() {
    JoinCounts[] joins = new JoinCounts[2000];
    Arrays.setAll(joins, _ -> new JoinCounts(new int[] {1, 2}));
    int[] entries =
        IntStream.range(0, TILE_SIZE)
            .flatMap(basket -> IntStream.of(0, basket < 100 ? 1 : 2))
            .toArray();
    MatchBuffer buffer = new MatchBuffer(joins, 3);
    buffer.startTile(
        Arrays.copyOf(entries, entries.length + Primitives.PADDING),
        IntStream.rangeClosed(0, TILE_SIZE).map(basket -> 2 * basket).toArray(),
        0);
    for (int itemset = 0; itemset < joins.length; itemset++) {
      for (int offset = 0; offset < ItemsetMatcher.WORD_COUNT; offset++) {
        buffer.addMatches(itemset, offset, -1);
      }
    }
    int[] expected = {100, TILE_SIZE - 100};
    assertArrayEquals(expected, joins[joins.length / 2].counts);
    buffer.flushMatches();
    for (JoinCounts join : joins) {
      assertArrayEquals(expected, join.counts);
    }
  }
}
