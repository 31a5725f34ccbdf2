package io.bordermine.core.analysis;

import static io.bordermine.core.analysis.RandomBaskets.toItems;
import static io.bordermine.core.analysis.RandomBaskets.toMasks;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RuleGeneratorTest {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private record Rule(int antecedent, int consequent) {
    double computePValue(RandomBaskets baskets) {
      return new FisherTest(
              baskets.countItemset(antecedent),
              baskets.countItemset(consequent),
              baskets.baskets().length)
          .computeUpperTail(baskets.countItemset(antecedent | consequent));
    }

    /** Compares in exact arithmetic, since a p-value can equal the limit. */
    boolean meetsMaxPValue(BigDecimal maxPValue, RandomBaskets baskets) {
      long total = baskets.baskets().length;
      long left = baskets.countItemset(antecedent);
      long right = baskets.countItemset(consequent);
      BigInteger tail =
          LongStream.rangeClosed(
                  baskets.countItemset(antecedent | consequent), Math.min(left, right))
              .mapToObj(both ->
                  computeBinomial(left, both).multiply(computeBinomial(total - left, right - both)))
              .reduce(BigInteger.ZERO, BigInteger::add);
      return new BigDecimal(tail)
              .compareTo(maxPValue.multiply(new BigDecimal(computeBinomial(total, right))))
          <= 0;
    }

    private static BigInteger computeBinomial(long total, long chosen) {
      BigInteger result = BigInteger.ONE;
      for (long index = 0; index < chosen; index++) {
        result =
            result
                .multiply(BigInteger.valueOf(total - index))
                .divide(BigInteger.valueOf(index + 1));
      }
      return result;
    }

    /** Returns the numerator and the denominator of a measure. */
    long[] computeFraction(RuleMeasure measure, RandomBaskets baskets) {
      long total = baskets.baskets().length;
      long both = baskets.countItemset(antecedent | consequent);
      long left = baskets.countItemset(antecedent);
      long right = baskets.countItemset(consequent);
      return switch (measure) {
        case SUPPORT -> new long[] {both, total};
        case CONFIDENCE -> new long[] {both, left};
        case LIFT -> new long[] {both * total, left * right};
        case LEVERAGE -> new long[] {both * total - left * right, total * total};
        case CONVICTION -> new long[] {(total - right) * left, (left - both) * total};
      };
    }
  }

  private static List<Rule> toRules(RuleTable table) {
    List<Integer> consequents = toMasks(table.consequents());
    List<Rule> rules = new ArrayList<>();
    for (int antecedent : toMasks(table.antecedents())) {
      rules.add(new Rule(antecedent, consequents.get(rules.size())));
    }
    return rules;
  }

  @Property(tries = 500, seed = "1")
  void rulesEqualBruteForce(
      @ForAll Random random,
      @ForAll RuleMeasure filtered,
      @ForAll RuleMeasure sort,
      @ForAll SortOrder order) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    ItemsetKind kind = random.nextInt(4) == 0 ? ItemsetKind.MAXIMAL : ItemsetKind.ALL;
    ItemsetSelection itemsets =
        baskets.mineItemsets(1).selectAll().filter(ItemsetFilter.ofKind(kind), ItemCatalog.EMPTY);
    int minimumTenths = random.nextBoolean() ? 0 : random.nextInt(11);
    int maxLiftTenths = random.nextBoolean() ? 0 : 8 + random.nextInt(8);
    BigDecimal maxPValue = random.nextBoolean() ? BigDecimal.ONE : new BigDecimal("0.3");
    int inAntecedent = random.nextInt(4) == 0 ? 1 << random.nextInt(7) : 0;
    int inConsequent = random.nextInt(4) == 0 ? 1 << random.nextInt(7) : 0;
    int maxAntecedentLength = 1 + random.nextInt(8);
    int maxConsequentLength = 1 + random.nextInt(8);
    Set<Rule> expected = new HashSet<>();
    for (int itemset : toMasks(itemsets.toTable())) {
      for (int left = (itemset - 1) & itemset; left > 0; left = (left - 1) & itemset) {
        Rule rule = new Rule(left, itemset ^ left);
        long[] fraction = rule.computeFraction(filtered, baskets);
        long[] lift = rule.computeFraction(RuleMeasure.LIFT, baskets);
        if ((fraction[0] | fraction[1]) != 0
            && (maxLiftTenths == 0 || 10 * lift[0] <= maxLiftTenths * lift[1])
            && 10 * fraction[0] >= minimumTenths * fraction[1]
            && rule.meetsMaxPValue(maxPValue, baskets)
            && (left & inAntecedent) == inAntecedent
            && (rule.consequent() & inConsequent) == inConsequent
            && Integer.bitCount(left) <= maxAntecedentLength
            && Integer.bitCount(rule.consequent()) <= maxConsequentLength) {
          expected.add(rule);
        }
      }
    }
    BiFunction<Integer, Integer, RuleTable> generatePage =
        (offset, limit) ->
            RuleGenerator.generateRules(
                itemsets,
                new RuleQuery(
                    Map.of(filtered, BigDecimal.valueOf(minimumTenths, 1)),
                    maxLiftTenths == 0 ? null : BigDecimal.valueOf(maxLiftTenths, 1),
                    maxPValue,
                    toItems(inAntecedent),
                    toItems(inConsequent),
                    maxAntecedentLength,
                    maxConsequentLength,
                    sort,
                    order,
                    offset,
                    limit,
                    List.of()),
                _ -> {});

    RuleTable table = generatePage.apply(0, UNLIMITED);

    List<Rule> rules = toRules(table);
    assertEquals(expected, Set.copyOf(rules));
    assertEquals(expected.size(), rules.size());
    for (int row = 0; row < rules.size(); row++) {
      for (RuleMeasure measure : RuleMeasure.values()) {
        long[] fraction = rules.get(row).computeFraction(measure, baskets);
        assertEquals((double) fraction[0] / fraction[1], table.computeLowerBound(measure, row));
      }
      double key = table.computeLowerBound(sort, row);
      double previous = table.computeLowerBound(sort, Math.max(0, row - 1));
      assertTrue(
          Double.isNaN(key)
              || (order == SortOrder.DESC
                  ? previous >= key
                  : previous <= key || key == Double.POSITIVE_INFINITY));
    }
    assertEquals(rules.stream().skip(5).limit(20).toList(), toRules(generatePage.apply(5, 20)));
  }

  private static RuleTable generatePairRules(RuleMeasure measure, String minimum) {
    long[] counts = {3_000_000_001L, 2_999_999_999L, 2_000_000_000L};
    var table =
        new ItemsetTable(
            new String[] {"a", "b"}, new int[] {0, 1, 2, 4}, new int[] {0, 1, 0, 1}, counts, null);
    var minimums = Map.of(measure, new BigDecimal(minimum));
    return RuleGenerator.generateRules(
        new FrequentItemsets(table, 4_500_000_000L, 1).selectAll(),
        new RuleQuery(
            minimums,
            null,
            null,
            List.of(),
            List.of(),
            1,
            1,
            measure,
            SortOrder.DESC,
            0,
            UNLIMITED,
            List.of()),
        _ -> {});
  }

  @Test
  void maxPValueIncludesAnEqualValue() {
    // 6 of the 120 pairs of 16 baskets lie within the 4 that have b, so the p-value is 0.05.
    var table =
        new ItemsetTable(
            new String[] {"a", "b"},
            new int[] {0, 1, 2, 4},
            new int[] {0, 1, 0, 1},
            new long[] {2, 4, 2},
            null);
    var query =
        new RuleQuery(
            Map.of(),
            null,
            new BigDecimal("0.05"),
            List.of(),
            List.of(),
            1,
            1,
            RuleMeasure.LIFT,
            SortOrder.DESC,
            0,
            UNLIMITED,
            List.of());
    assertEquals(
        2,
        RuleGenerator.generateRules(new FrequentItemsets(table, 16, 1).selectAll(), query, _ -> {})
            .getRowCount());
  }

  @Test
  void comparesMinimumsExactlyWithBillionsOfBaskets() {
    // The lift is 9e18 / (9e18 - 1), which rounds to 1.
    assertEquals(2, generatePairRules(RuleMeasure.LIFT, "1.0000000000000000001").getRowCount());
    assertEquals(0, generatePairRules(RuleMeasure.LIFT, "1.0000000000000000002").getRowCount());
    assertEquals(
        1 / (4.5e9 * 4.5e9),
        generatePairRules(RuleMeasure.LEVERAGE, "0").computeLowerBound(RuleMeasure.LEVERAGE, 0));
  }

  @Test
  void maxLiftSkipsTheSplitsOfABundle() {
    // These itemsets have 3^14 splits, each with the lift 10, and 2^17 steps make a progress call.
    int[] masks = IntStream.range(1, 1 << 14).toArray();
    int[] offsets = IntStream.range(0, 1 << 14).map(Integer::bitCount).toArray();
    Arrays.parallelPrefix(offsets, Integer::sum);
    var table =
        new ItemsetTable(
            IntStream.range(10, 24).mapToObj(Integer::toString).toArray(String[]::new),
            offsets,
            Arrays.stream(masks)
                .flatMap(mask -> BitSet.valueOf(new long[] {mask}).stream())
                .toArray(),
            Arrays.stream(masks).mapToLong(_ -> 10).toArray(),
            null);
    var query =
        new RuleQuery(
            Map.of(),
            BigDecimal.ONE,
            null,
            List.of(),
            List.of(),
            UNLIMITED,
            UNLIMITED,
            RuleMeasure.LIFT,
            SortOrder.DESC,
            0,
            UNLIMITED,
            List.of());
    var progressCount = new AtomicInteger();
    RuleTable rules =
        RuleGenerator.generateRules(
            new FrequentItemsets(table, 100, 10).selectAll(),
            query,
            _ -> progressCount.incrementAndGet());
    assertEquals(0, rules.getRowCount());
    assertTrue(progressCount.get() < 5, progressCount::toString);
  }

  /** Lists some of the itemsets, each with a random interval around its count. */
  private static FrequentItemsets createApproximation(
      RandomBaskets baskets, long minCount, Random random) {
    ItemsetTable all = baskets.mineItemsets(0).getTable();
    int omissionPercent = 10 * random.nextInt(4);
    int[] rows =
        IntStream.range(0, all.getRowCount())
            .filter(_ -> random.nextInt(100) >= omissionPercent)
            .toArray();
    long unlistedUpperBound =
        IntStream.range(0, all.getRowCount())
            .filter(row -> Arrays.binarySearch(rows, row) < 0)
            .mapToLong(row -> all.counts()[row])
            .max()
            .orElse(0);
    ItemsetTable listed = ItemsetSelection.gatherRows(all, rows);
    int basketWidthLimit = random.nextBoolean() ? 1 : 40;
    int widthLimit = 1 + random.nextInt(5);
    var bounds =
        new ItemsetTable.Bounds(
            Arrays.stream(listed.counts())
                .map(count -> Math.max(0, count - random.nextInt(widthLimit)))
                .toArray(),
            Arrays.stream(listed.counts())
                .map(count -> count + random.nextInt(widthLimit))
                .toArray());
    return new FrequentItemsets(
        new ItemsetTable(
            listed.itemNames(), listed.offsets(), listed.items(), listed.counts(), bounds),
        new CountInterval(
            Math.max(0, baskets.baskets().length - random.nextInt(basketWidthLimit)),
            (long) baskets.baskets().length + random.nextInt(basketWidthLimit)),
        minCount,
        unlistedUpperBound,
        false);
  }

  @Property(tries = 300, seed = "2")
  void intervalsHoldAndNoMatchingRuleIsDropped(
      @ForAll Random random,
      @ForAll RuleMeasure filtered,
      @ForAll RuleMeasure sort,
      @ForAll ItemsetKind kind) {
    RandomBaskets baskets = RandomBaskets.generate(random);
    long minCount = 1L + random.nextInt(3);
    ItemsetSelection listed = createApproximation(baskets, minCount, random).selectAll();
    ItemsetFilter filter = ItemsetFilter.ofKind(kind);
    var minimums = Map.of(filtered, BigDecimal.valueOf(random.nextInt(11), 1));
    BiFunction<ItemsetSelection, Integer, RuleTable> generateRules =
        (itemsets, limit) ->
            RuleGenerator.generateRules(
                itemsets.filter(filter, ItemCatalog.EMPTY),
                new RuleQuery(
                    minimums,
                    null,
                    null,
                    List.of(),
                    List.of(),
                    UNLIMITED,
                    UNLIMITED,
                    sort,
                    SortOrder.DESC,
                    0,
                    limit,
                    List.of()),
                _ -> {});

    RuleTable table = generateRules.apply(listed, UNLIMITED);

    List<Rule> rules = toRules(table);
    Set<Integer> listedItemsets = Set.copyOf(toMasks(listed.toTable()));
    List<Rule> expected =
        toRules(generateRules.apply(baskets.mineItemsets(minCount).selectAll(), UNLIMITED));
    expected.removeIf(rule -> !listedItemsets.contains(rule.antecedent() | rule.consequent()));
    assertTrue(new HashSet<>(rules).containsAll(expected));
    for (int row = 0; row < rules.size(); row++) {
      Rule rule = rules.get(row);
      assertContains(
          table.counts(), row, baskets.countItemset(rule.antecedent() | rule.consequent()));
      assertContains(
          table.antecedents().getIntervals(), row, baskets.countItemset(rule.antecedent()));
      assertContains(
          table.consequents().getIntervals(), row, baskets.countItemset(rule.consequent()));
      double pValue = rule.computePValue(baskets);
      assertTrue(
          table.computeLowestPValue(row) <= pValue + 1e-12
              && pValue <= table.computeHighestPValue(row) + 1e-12);
      for (RuleMeasure measure : RuleMeasure.values()) {
        long[] fraction = rule.computeFraction(measure, baskets);
        double value = (double) fraction[0] / fraction[1];
        assertTrue(
            Double.isNaN(value)
                || (table.computeLowerBound(measure, row) <= value
                    && value <= table.computeUpperBound(measure, row)),
            () -> measure + " of " + rule + " is " + value);
      }
      double key = table.computeLowerBound(sort, row);
      assertTrue(row == 0 || Double.isNaN(key) || table.computeLowerBound(sort, row - 1) >= key);
    }
    assertEquals(rules.stream().limit(10).toList(), toRules(generateRules.apply(listed, 10)));
  }

  private static void assertContains(ItemsetTable.Bounds bounds, int row, long count) {
    assertTrue(bounds.lower()[row] <= count && count <= bounds.upper()[row]);
  }

  @Test
  void refusesRulesOfALongItemsetWithoutItsSubsets() {
    var table =
        new ItemsetTable(
            IntStream.range(10, 50).mapToObj(Integer::toString).toArray(String[]::new),
            new int[] {0, 40},
            IntStream.range(0, 40).toArray(),
            new long[] {1},
            new ItemsetTable.Bounds(new long[] {0}, new long[] {2}));
    var query =
        new RuleQuery(
            Map.of(),
            null,
            null,
            List.of(),
            List.of(),
            1,
            1,
            RuleMeasure.LIFT,
            SortOrder.DESC,
            0,
            1,
            List.of());
    assertEquals(
        ErrorCode.RESULT_TOO_LARGE,
        assertThrows(
                BordermineException.class,
                () ->
                    RuleGenerator.generateRules(
                        new FrequentItemsets(table, 9, 1).selectAll(), query, _ -> {}))
            .getCode());
  }
}
