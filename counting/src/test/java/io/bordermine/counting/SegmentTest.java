package io.bordermine.counting;

import static io.bordermine.counting.ScanContext.SEQUENTIAL;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentTest {
  @Property(tries = 60, seed = "3")
  void lookupMatchesReference(@ForAll long seed) {
    Random random = new Random(seed);
    TestBaskets baskets = TestBaskets.createRandom(random);
    List<List<String>> itemsets =
        Stream.generate(
                () -> random.ints(random.nextInt(4), 0, 14).mapToObj(id -> "i" + id).toList())
            .limit(20)
            .toList();
    assertArrayEquals(
        itemsets.stream().mapToLong(baskets::countItemset).toArray(),
        ItemsetLookup.count(
            baskets.segments, baskets.dictionary, itemsets, TestBaskets.createContext(random)));
  }

  @Test
  void samplesEvenly() {
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(Collections.nCopies(30_000, List.of("tea", "jam")));
    baskets.addBatch(Collections.nCopies(10_000, List.of("rye")));
    assertArrayEquals(
        new long[] {6000, 2000}, countItemsets(baskets, Segment.sample(baskets.segments, 8000)));
    assertArrayEquals(
        new long[] {30_000, 10_000},
        countItemsets(baskets, Segment.sample(baskets.segments, 99_999)));
    assertArrayEquals(new long[2], countItemsets(baskets, Segment.sample(List.of(), 10)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void isUnreadableAfterLastReference(int basketCount) {
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(Collections.nCopies(basketCount, List.of("tea", "jam", "tea")));
    Segment segment = baskets.segments.getFirst();
    assertEquals(6L * basketCount, segment.getByteSize());
    segment.retain();
    segment.release();
    assertArrayEquals(new long[] {basketCount, 0}, countItemsets(baskets, segment));
    segment.release();
    assertThrows(IllegalStateException.class, () -> countItemsets(baskets, segment));
    assertThrows(IllegalStateException.class, segment::retain);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 40_000})
  void tagsAreStoredOutsideTheHeap(int basketCount) {
    byte[] codes = new byte[basketCount];
    codes[1] = 1;
    var tags =
        new BasketTags(
            List.of(
                new BasketTags.Column("channel", List.of("web"), new byte[basketCount]),
                new BasketTags.Column("member", List.of("yes"), codes)));
    int[] offsets = IntStream.rangeClosed(0, basketCount).toArray();
    var batch = new BasketBatch(new String[] {"tea"}, offsets, new int[basketCount]);
    Segment segment = Segment.encode(batch.withTags(tags), new ItemDictionary());
    byte[] expected = codes.clone();
    codes[1] = 0;
    List<BasketTags.Column> columns = segment.readTags("member"::equals).columns();
    assertEquals(1, columns.size());
    assertArrayEquals(expected, columns.getFirst().codes());
    segment.release();
    assertThrows(IllegalStateException.class, () -> segment.readTags(_ -> true));
  }

  @Test
  void smallSegmentReusesReleasedMemoryThatItsFormerOwnerCannotRead() {
    TestBaskets baskets = new TestBaskets();
    // No other test has a page of this size.
    List<List<String>> batch = Collections.nCopies(777, List.of("tea", "jam"));
    baskets.addBatch(batch);
    Segment.Page released = Segment.listPages(baskets.segments).getFirst();
    released.owner().release();
    baskets.addBatch(batch);
    Segment.Page page = Segment.listPages(List.of(baskets.segments.getLast())).getFirst();
    assertEquals(released.memory().address(), page.memory().address());
    assertThrows(IllegalStateException.class, () -> new PageBuffer().readPage(released));
  }

  private static long[] countItemsets(TestBaskets baskets, Segment segment) {
    return ItemsetLookup.count(
        List.of(segment),
        baskets.dictionary,
        List.of(List.of("jam", "tea"), List.of("rye")),
        SEQUENTIAL);
  }
}
