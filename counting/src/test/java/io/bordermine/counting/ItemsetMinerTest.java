package io.bordermine.counting;

import static io.bordermine.counting.ScanContext.SEQUENTIAL;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ItemsetMinerTest {
  private static final int MAX_ITEMSETS = 1_000_000;

  @Property(tries = 150, seed = "2")
  void matchesReference(@ForAll long seed) {
    Random random = new Random(seed);
    TestBaskets baskets = TestBaskets.createRandom(random);
    int minCount = (baskets.dictionary.size() < 12 ? 1 : 4) + random.nextInt(6);
    Map<Set<String>, Long> expected = baskets.findFrequentItemsets(minCount);
    ItemsetTree tree = mineBaskets(baskets, minCount, TestBaskets.createContext(random));

    ItemsetTable table = tree.toTable();
    assertEquals(expected, TestBaskets.toMap(table));
    for (int row = 0; row < table.getRowCount(); row++) {
      assertEquals(table.getItems(row).stream().sorted().toList(), table.getItems(row));
      assertTrue(row == 0 || table.counts()[row - 1] >= table.counts()[row]);
    }
    assertArrayEquals(mineBaskets(baskets, minCount, SEQUENTIAL).toTable().items(), table.items());

    int maxLength = 1 + random.nextInt(3);
    Map<Set<String>, Long> expectedShort = new HashMap<>(expected);
    expectedShort.keySet().removeIf(itemset -> itemset.size() > maxLength);
    ScanContext context = TestBaskets.createContext(random);
    ItemsetTree shortTree =
        ItemsetMiner.mine(
            baskets.segments, baskets.dictionary, minCount, maxLength, MAX_ITEMSETS, context);
    assertEquals(expectedShort, TestBaskets.toMap(shortTree.toTable()));

    ItemsetTree.CountedPlan counted = tree.toPlan();
    Plan plan = Plan.EMPTY.extend(counted.delta());
    Map<Set<String>, Long> actual = new HashMap<>();
    for (int index = 0; index < plan.size(); index++) {
      actual.put(TestBaskets.getItemset(plan, index), counted.counts()[index]);
    }
    expected.put(Set.of(), (long) baskets.basketCount);
    assertEquals(expected, actual);
  }

  @Property(tries = 60, seed = "5")
  void closedMinerMatchesFilteredResult(@ForAll long seed, @ForAll boolean maximalOnly) {
    Random random = new Random(seed);
    TestBaskets baskets = TestBaskets.createRandom(random);
    int minCount = 4 + random.nextInt(6);
    ItemsetTable expected =
        new FrequentItemsets(
                mineBaskets(baskets, minCount, SEQUENTIAL).toTable(), baskets.basketCount, minCount)
            .selectAll()
            .filter(
                ItemsetFilter.ofKind(maximalOnly ? ItemsetKind.MAXIMAL : ItemsetKind.CLOSED),
                ItemCatalog.EMPTY)
            .toTable();
    ItemsetTable actual =
        ClosedItemsetMiner.mine(
            baskets.segments, baskets.dictionary, minCount, maximalOnly, MAX_ITEMSETS);
    assertEquals(TestBaskets.toMap(expected), TestBaskets.toMap(actual));
    assertArrayEquals(expected.counts(), actual.counts());
  }

  @ParameterizedTest
  @ValueSource(ints = {32_769, 65_283, 65_535, 65_538, 90_000})
  void minesManyFrequentItems(int itemCount) {
    List<List<String>> rows =
        IntStream.range(0, itemCount / 3)
            .mapToObj(id -> List.of("a" + id, "b" + id, "c" + id))
            .toList();
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(rows);
    baskets.segments.add(baskets.segments.getFirst());
    Map<Set<String>, Long> actual =
        TestBaskets.toMap(mineBaskets(baskets, 2, SEQUENTIAL).toTable());
    assertEquals(7 * rows.size(), actual.size());
    rows.forEach(row -> assertEquals(2, actual.get(Set.copyOf(row))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void minesSeveralPartitionsAndRankRanges(int threadCount) {
    ScanContext context = new ScanContext(ForkJoinPool.commonPool(), threadCount, () -> false);
    Random random = new Random(7);
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(
        IntStream.range(0, 1000)
            .mapToObj(
                _ -> random.ints(1 + random.nextInt(20), 0, 100).mapToObj(id -> "i" + id).toList())
            .toList());
    Map<Set<String>, Long> expected = baskets.findFrequentItemsets(8);
    expected.replaceAll((_, count) -> 500 * count);
    baskets.segments.addAll(Collections.nCopies(499, baskets.segments.getFirst()));
    assertEquals(expected, TestBaskets.toMap(mineBaskets(baskets, 500 * 8, context).toTable()));
  }

  @Test
  void countsLongBaskets() {
    List<String> longBasket = IntStream.range(0, 1500).mapToObj(id -> "i" + id).toList();
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(
        IntStream.range(0, 500).mapToObj(id -> longBasket.subList(3 * id, 3 * id + 3)).toList());
    baskets.addBatch(List.of(longBasket.reversed()));
    assertEquals(
        baskets.findFrequentItemsets(2),
        TestBaskets.toMap(mineBaskets(baskets, 2, SEQUENTIAL).toTable()));
  }

  @ParameterizedTest
  @ValueSource(ints = {45, 50_000})
  void refusesResultAboveLimit(int basketLength) {
    TestBaskets baskets = createRepeatedBasket(basketLength);
    BordermineException error =
        assertThrows(BordermineException.class, () -> mineBaskets(baskets, 2, SEQUENTIAL));
    assertEquals(ErrorCode.RESULT_TOO_LARGE, error.getCode());
  }

  @Test
  void stopsWhenCancelled() {
    AtomicInteger pollCount = new AtomicInteger();
    ScanContext context = new ScanContext(Runnable::run, 1, () -> pollCount.incrementAndGet() > 15);
    assertThrows(
        CancellationException.class, () -> mineBaskets(createRepeatedBasket(45), 2, context));
  }

  @Test
  void completesWhenExecutorNeverStartsTasks() {
    List<Runnable> queue = new ArrayList<>();
    ScanContext context = new ScanContext(queue::add, 4, () -> false);
    assertEquals(1023, mineBaskets(createRepeatedBasket(10), 2, context).getItemsetCount());
    assertFalse(queue.isEmpty());
    queue.forEach(Runnable::run);
  }

  private static TestBaskets createRepeatedBasket(int length) {
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(
        Collections.nCopies(2, IntStream.range(0, length).mapToObj(id -> "i" + id).toList()));
    return baskets;
  }

  private static ItemsetTree mineBaskets(TestBaskets baskets, int minCount, ScanContext context) {
    return ItemsetMiner.mine(baskets.segments, baskets.dictionary, minCount, MAX_ITEMSETS, context);
  }
}
