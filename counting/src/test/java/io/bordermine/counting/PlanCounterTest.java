package io.bordermine.counting;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.SparseVector;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCounterTest {

  @Property(tries = 150, seed = "1")
  void matchesReferenceWhilePlanGrows(@ForAll long seed) {
    Random random = new Random(seed);
    TestBaskets baskets = TestBaskets.createRandom(random);
    Plan plan = Plan.EMPTY;
    for (int round = 0; round < 7; round++) {
      Plan base = plan;
      plan = extendRandomly(base, random);
      PlanCounter counter = new PlanCounter(plan, baskets.dictionary);
      int watermark = random.nextInt(3);
      ScanContext context = TestBaskets.createContext(random);

      CandidateCollector collector = new CandidateCollector(watermark);
      PlanCounts all = counter.count(baskets.segments, collector, context);
      assertTracked(baskets, plan, IntStream.range(0, plan.size()).toArray(), all);
      assertCandidates(
          baskets, plan, listCandidates(Plan.EMPTY, plan), watermark, collector.getCandidates());
      TreeMap<Long, Long> untracked = new TreeMap<>();
      for (String item : baskets.basketsByItem.keySet()) {
        if (!plan.getItemNames().contains(item)) {
          untracked.put(
              (long) baskets.dictionary.findCode(item), baskets.countItemset(Set.of(item)));
        }
      }
      assertCountsAbove(0, untracked, all.untrackedItems());

      List<Long> keys =
          listCandidates(Plan.EMPTY, plan).stream().filter(_ -> random.nextInt(20) == 0).toList();
      long[] keyArray = keys.stream().mapToLong(key -> key).toArray();
      assertCandidates(
          baskets, plan, keys, 0, counter.countCandidates(keyArray, baskets.segments, context));
      collector = new CandidateCollector(0);
      counter.countScope(
          new Scan(baskets.segments, baskets.dictionary, context),
          new IncrementalScope(new BitSet(), plan, new int[0], keyArray),
          collector);
      assertCandidates(baskets, plan, keys, 0, collector.getCandidates());

      assertSubtree(baskets, counter, plan, round, context);

      int[] indexes =
          random.ints(random.nextInt(1 << random.nextInt(9)), 0, plan.size()).distinct().toArray();
      // A counter shares its last step, so each call differs from the previous in one argument.
      assertStep(baskets, counter, base, plan, indexes, watermark, context);
      assertStep(baskets, counter, plan, plan, indexes, watermark, context);
      assertStep(baskets, counter, plan, plan, new int[] {plan.size() - 1}, watermark, context);
    }
  }

  @Property(tries = 20, seed = "1")
  void pairsOfMappedItemsMatchReference(@ForAll long seed) {
    Random random = new Random(seed);
    int valueCount = 1 + random.nextInt(40);
    Map<String, String> values = new TreeMap<>();
    // The values are named like items, and the items from 150 on have none.
    IntStream.range(0, 150)
        .forEach(item -> values.put("i" + item, "i" + random.nextInt(valueCount)));
    TestBaskets baskets = new TestBaskets();
    TestBaskets mapped = new TestBaskets();
    for (int batch = 0; batch < 3; batch++) {
      List<List<String>> rows =
          IntStream.range(0, 2000 + random.nextInt(6000))
              .mapToObj(
                  _ -> random.ints(1 + random.nextInt(9), 0, 200).mapToObj(x -> "i" + x).toList())
              .toList();
      baskets.addBatch(rows);
      mapped.addBatch(
          rows.stream()
              .map(row ->
                  Stream.concat(
                          Stream.of("none"), row.stream().map(values::get).filter(Objects::nonNull))
                      .toList())
              .toList());
    }
    var filter =
        new ScopeFilter(
            new PlanScope(LocalDate.MIN, LocalDate.MAX, new ItemMapping(values), List.of()),
            baskets.dictionary);
    List<String> names = values.values().stream().distinct().skip(1).toList();
    Plan plan =
        Plan.EMPTY.extend(
            new PlanDelta(
                0,
                names,
                names.size() < 2 ? new long[0] : new long[] {Plan.createKey(2, 0)},
                IntStream.rangeClosed(1, names.size()).toArray()));
    ScanContext context = TestBaskets.createContext(random);

    assertNotNull(filter.countValuePairs(baskets.segments, context));
    CandidateCollector collector = new CandidateCollector(0);
    PlanCounts counts =
        new PlanCounter(plan, baskets.dictionary)
            .count(baskets.segments, filter, collector, context);
    assertTracked(mapped, plan, IntStream.range(0, plan.size()).toArray(), counts);
    assertCandidates(mapped, plan, listCandidates(Plan.EMPTY, plan), 0, collector.getCandidates());
    String untracked = values.values().iterator().next();
    assertCountsAbove(
        0,
        new TreeMap<>(
            Map.of(
                (long) baskets.dictionary.findCode(untracked),
                mapped.countItemset(Set.of(untracked)))),
        counts.untrackedItems());
  }

  /** Counts the rows below one item, for which a scan drops the baskets without that item. */
  private static void assertSubtree(
      TestBaskets baskets, PlanCounter counter, Plan plan, int reverseRank, ScanContext context) {
    BitSet rows = new BitSet();
    int item = plan.getItemNames().size() - 1 - reverseRank;
    for (int index = 1; index < plan.size(); index++) {
      int parent = plan.getParent(index);
      rows.set(index, parent == Plan.ROOT ? plan.getItem(index) == item : rows.get(parent));
    }
    CandidateCollector collector = new CandidateCollector(0);
    counter.countRows(rows::get, baskets.segments, collector, context);
    List<Long> keys =
        listCandidates(Plan.EMPTY, plan).stream()
            .filter(key -> rows.get(Plan.getKeyParent(key)))
            .toList();
    assertCandidates(baskets, plan, keys, 0, collector.getCandidates());
  }

  /** Checks the method that {@link PlanCounter#countAdded} selects, and the search. */
  private static void assertStep(
      TestBaskets baskets,
      PlanCounter counter,
      Plan base,
      Plan plan,
      int[] indexes,
      int watermark,
      ScanContext context) {
    for (boolean search : new boolean[] {false, true}) {
      CandidateCollector collector = new CandidateCollector(watermark);
      PlanCounts added =
          search
              ? counter.countScope(
                  new Scan(baskets.segments, baskets.dictionary, context),
                  new IncrementalScope(plan.findAddedExpansions(base), plan, indexes, new long[0]),
                  collector)
              : counter.countAdded(
                  plan.findAddedExpansions(base), indexes, baskets.segments, collector, context);
      assertTracked(baskets, plan, indexes, added);
      assertCandidates(
          baskets, plan, listCandidates(base, plan), watermark, collector.getCandidates());
    }
  }

  /** The window fills each thread's match buffer several times, and has a tile of long baskets. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void smallStepMatchesReferenceOnLargeWindow(int threadCount) {
    Random random = new Random(threadCount);
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(
        IntStream.range(0, 2500)
            .mapToObj(_ -> random.ints(random.nextInt(30), 0, 40).mapToObj(x -> "i" + x).toList())
            .toList());
    baskets.addBatch(
        Collections.nCopies(5, IntStream.range(0, 70_000).mapToObj(x -> "i" + x).toList()));
    List<String> names = IntStream.range(0, 40).mapToObj(x -> "i" + x).toList();
    int[] oldIndexes = IntStream.rangeClosed(1, 40).filter(index -> index % 15 != 0).toArray();
    Plan base = Plan.EMPTY.extend(new PlanDelta(0, names, new long[0], oldIndexes));
    long[] keys = IntStream.range(0, 6).mapToLong(item -> Plan.createKey(9, item)).toArray();
    int[] indexes = {15, 30, 41, 42, 44, 46};
    Plan plan = base.extend(new PlanDelta(0, List.of(), keys, indexes));
    int copyCount = 25;
    Scan scan =
        new Scan(
            Collections.nCopies(copyCount, baskets.segments).stream()
                .flatMap(List::stream)
                .toList(),
            baskets.dictionary,
            new ScanContext(ForkJoinPool.commonPool(), threadCount, () -> false));
    int[] codes = new PlanCounter(plan, baskets.dictionary).codes;
    CandidateCollector collector = new CandidateCollector(0);
    assertNotNull(
        requireNonNull(
                SmallStep.create(plan.findAddedExpansions(base), plan, codes, indexes, new long[0]))
            .count(scan, collector));
    SortedMap<Long, Long> expected = countKeys(baskets, plan, listCandidates(base, plan));
    expected.replaceAll((_, count) -> copyCount * count);
    assertCountsAbove(0, expected, collector.getCandidates());
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 8000, 40_000})
  void countsListedItemsetsInSeveralPartitions(int itemsetCount) {
    Random random = new Random(itemsetCount);
    TestBaskets baskets = new TestBaskets();
    baskets.addBatch(
        IntStream.range(0, 4000)
            .mapToObj(_ ->
                random
                    .doubles(1 + random.nextInt(20))
                    .mapToObj(x -> "i" + (int) (Math.pow(x, 4) * 3000))
                    .toList())
            .toList());
    Plan plan =
        Plan.EMPTY.extend(
            ItemsetMiner.mine(
                    baskets.segments, baskets.dictionary, 2, 1_000_000, ScanContext.SEQUENTIAL)
                .toPlan()
                .delta());
    assertTrue(plan.size() > itemsetCount);
    int[] indexes = random.ints(0, plan.size()).distinct().limit(itemsetCount).toArray();
    int copyCount = 70;
    TreeMap<Long, Long> expected = new TreeMap<>();
    for (int index : indexes) {
      expected.put(
          (long) index, copyCount * baskets.countItemset(TestBaskets.getItemset(plan, index)));
    }
    PlanCounts actual =
        new PlanCounter(plan, baskets.dictionary)
            .countAdded(
                new BitSet(),
                indexes,
                Collections.nCopies(copyCount, baskets.segments.getFirst()),
                new CandidateCollector(0),
                new ScanContext(ForkJoinPool.commonPool(), 3, () -> false));
    assertCountsAbove(0, expected, actual.tracked());
  }

  private static Plan extendRandomly(Plan base, Random random) {
    List<String> names =
        random
            .ints(random.nextInt(1 << random.nextInt(7)), 0, 1 + random.nextInt(80))
            .mapToObj(item -> "i" + item)
            .distinct()
            .filter(name -> !base.getItemNames().contains(name))
            .toList();
    List<Long> candidates = listCandidates(Plan.EMPTY, base);
    Collections.shuffle(candidates, random);
    long[] keys =
        candidates.stream().limit(random.nextInt(400)).mapToLong(key -> key).sorted().toArray();
    double expandedFraction = random.nextInt(3) == 0 ? 0.02 : 0.8;
    int[] expanded =
        IntStream.range(1, base.size() + names.size() + keys.length)
            .filter(_ -> random.nextDouble() < expandedFraction)
            .toArray();
    return base.extend(new PlanDelta(0, names, keys, expanded));
  }

  /** Lists the untracked joins of {@code plan} that are not joins of {@code base}. */
  private static List<Long> listCandidates(Plan base, Plan plan) {
    List<Long> keys = new ArrayList<>();
    for (int index = 1; index < plan.size(); index++) {
      for (int item = 0; item < plan.getItem(index); item++) {
        int sibling = plan.findChild(plan.getParent(index), item);
        if (sibling != Plan.ABSENT
            && plan.isExpanded(index)
            && plan.isExpanded(sibling)
            && !(base.isExpanded(index) && base.isExpanded(sibling))
            && plan.findChild(index, item) == Plan.ABSENT) {
          keys.add(Plan.createKey(index, item));
        }
      }
    }
    return keys;
  }

  private static void assertTracked(
      TestBaskets baskets, Plan plan, int[] indexes, PlanCounts actual) {
    TreeMap<Long, Long> expected = new TreeMap<>();
    for (int index : indexes) {
      expected.put((long) index, baskets.countItemset(TestBaskets.getItemset(plan, index)));
    }
    assertCountsAbove(0, expected, actual.tracked());
  }

  private static void assertCandidates(
      TestBaskets baskets, Plan plan, List<Long> keys, int watermark, CountList actual) {
    assertCountsAbove(watermark, countKeys(baskets, plan, keys), actual);
  }

  private static SortedMap<Long, Long> countKeys(TestBaskets baskets, Plan plan, List<Long> keys) {
    TreeMap<Long, Long> expected = new TreeMap<>();
    for (long key : keys) {
      Set<String> itemset = TestBaskets.getItemset(plan, Plan.getKeyParent(key));
      itemset.add(plan.getItemNames().get(Plan.getKeyItem(key)));
      expected.put(key, baskets.countItemset(itemset));
    }
    return expected;
  }

  private static void assertCountsAbove(
      int watermark, SortedMap<Long, Long> expected, CountList actual) {
    SparseVector vector = actual.toVector();
    assertEquals(
        expected.entrySet().stream().filter(entry -> entry.getValue() > watermark).toList(),
        IntStream.range(0, vector.size())
            .mapToObj(index -> Map.entry(vector.keys()[index], vector.values()[index]))
            .toList());
  }
}
