package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Generates association rules by branch and bound.
 *
 * <p>Both sides start as the whole itemset, and each step removes one item from one side. The count
 * of a side can only rise as it shrinks, so the measures of a partial split bound those of every
 * rule below it.
 */
public final class RuleGenerator {
  private static final int STEPS_PER_PROGRESS_CALL = 1 << 17;
  private static final int SAMPLE_STRIDE = 16;

  /** Far above the rounding error of {@link RuleMeasure#computeValue}. */
  private static final double RELATIVE_TOLERANCE = 1e-12;

  private record Minimum(RuleMeasure measure, BigDecimal exact, double rounded) {}

  private final RuleQuery query;
  private final @Nullable RuleKey customKey;
  private final IntConsumer onProgress;
  private final ItemsetTable table;
  private final long[] lower;
  private final long[] upper;
  private final CountInterval basketCount;
  private final int[] subsetRows;
  private final Minimum[] minimums;
  private final double roundedMaxLift;
  private final double maxPValue;
  private final BitSet antecedentItems;
  private final BitSet consequentItems;
  private final BitSet basketItems;
  private final RuleCollector collector;

  /** The current itemset's positions, by ascending count of the itemset without that position. */
  private final long[] positionKeys = new long[Integer.SIZE];

  /** The upper bound of each single item, if a {@code maxLift} needs it. */
  private final long[] itemBounds;

  private long stepCount;

  private RuleGenerator(
      FrequentItemsets source,
      RuleQuery query,
      @Nullable RuleKey customKey,
      IntConsumer onProgress) {
    this.query = query;
    this.customKey = customKey;
    this.onProgress = onProgress;
    table = source.getTable();
    lower = table.getIntervals().lower();
    upper = table.getIntervals().upper();
    basketCount = source.getBasketCountBounds();
    subsetRows = source.getSubsetRows();
    minimums =
        query.minimums().entrySet().stream()
            .map(entry ->
                new Minimum(entry.getKey(), entry.getValue(), entry.getValue().doubleValue()))
            .toArray(Minimum[]::new);
    roundedMaxLift =
        query.maxLift() == null ? Double.POSITIVE_INFINITY : query.maxLift().doubleValue();
    maxPValue = FisherTest.checkMaxPValue(query.maxPValue());
    antecedentItems = findItemIds(query.antecedent());
    consequentItems = findItemIds(query.consequent());
    basketItems = findItemIds(query.basket());
    collector = new RuleCollector(query.offset(), query.limit(), !query.basket().isEmpty());
    itemBounds = new long[query.maxLift() == null ? 0 : table.itemNames().length];
    for (int row = 0; query.maxLift() != null && row < table.getRowCount(); row++) {
      if (getLength(row) == 1) {
        itemBounds[table.items()[table.offsets()[row]]] = upper[row];
      }
    }
  }

  /**
   * Returns the rules whose two sides together are one of {@code itemsets}.
   *
   * @param onProgress receives the number of rules held every few milliseconds, and may throw to
   *     cancel
   */
  public static RuleTable generateRules(
      ItemsetSelection itemsets, RuleQuery query, IntConsumer onProgress) {
    return generateRules(itemsets, query, null, onProgress);
  }

  /** Sorts by {@code customKey}, unless it is null. */
  public static RuleTable generateRules(
      ItemsetSelection itemsets,
      RuleQuery query,
      @Nullable RuleKey customKey,
      IntConsumer onProgress) {
    FrequentItemsets source = itemsets.getSource().getSubsetClosure();
    RuleGenerator generator = new RuleGenerator(source, query, customKey, onProgress);
    // The highest lifts come last, with the lowest counts. A sample gives a cutoff from the start.
    generator.splitItemsets(itemsets, SAMPLE_STRIDE);
    generator.collector.restartWithCutoff();
    generator.splitItemsets(itemsets, 1);
    return generator.collector.createTable(source);
  }

  private void splitItemsets(ItemsetSelection itemsets, int stride) {
    int requiredItemCount =
        new HashSet<>(query.antecedent()).size() + new HashSet<>(query.consequent()).size();
    IntPredicate isRequired = item -> antecedentItems.get(item) || consequentItems.get(item);
    for (int index = 0; index < itemsets.getRowCount(); index += stride) {
      int row = itemsets.getRow(index);
      if (getLength(row) > 1
          && (query.basket().isEmpty() || countItems(row, basketItems::get) == getLength(row) - 1)
          && (requiredItemCount == 0 || countItems(row, isRequired) == requiredItemCount)) {
        int positions = (1 << getLength(row)) - 1;
        splitItemset(row, getLength(row), row, positions, row, positions);
      }
    }
  }

  private BitSet findItemIds(List<String> names) {
    BitSet ids = new BitSet();
    names.stream()
        .mapToInt(name -> Arrays.binarySearch(table.itemNames(), name, ItemsetTable.ITEM_ORDER))
        .filter(id -> id >= 0)
        .forEach(ids::set);
    return ids;
  }

  private int countItems(int row, IntPredicate matches) {
    int count = 0;
    for (int index = table.offsets()[row]; index < table.offsets()[row + 1]; index++) {
      count += matches.test(table.items()[index]) ? 1 : 0;
    }
    return count;
  }

  private int getLength(int row) {
    return table.offsets()[row + 1] - table.offsets()[row];
  }

  /**
   * Assigns the {@code sharedLength} items of {@code row} that both sides still have. A mask has a
   * bit for each position of {@code row} on that side; a table with all subsets has no row of 32
   * items.
   */
  private void splitItemset(
      int row,
      int sharedLength,
      int antecedentRow,
      int antecedentMask,
      int consequentRow,
      int consequentMask) {
    if (antecedentRow == RowIndex.ABSENT || consequentRow == RowIndex.ABSENT) {
      return;
    }
    if (++stepCount % STEPS_PER_PROGRESS_CALL == 0) {
      onProgress.accept(collector.getRuleCount());
    }
    // A partial split bounds only the built-in measures, and only from above.
    boolean isUnbounded =
        customKey == null ? query.order() == SortOrder.ASC : customKey.readsSides();
    double key =
        isUnbounded && sharedLength > 0
            ? Double.POSITIVE_INFINITY
            : computeSortKey(row, antecedentRow, consequentRow);
    if (collector.isRejected(key)
        || !meetsMinimums(upper[row], lower[antecedentRow], lower[consequentRow])) {
      return;
    }
    if (sharedLength == 0) {
      if (meetsMaxLift(lower[row], upper[antecedentRow], upper[consequentRow])
          && meetsMaxPValue(upper[row], lower[antecedentRow], lower[consequentRow])) {
        collector.addRule(key, row, antecedentRow, consequentRow);
      }
      return;
    }
    int sharedMask = antecedentMask & consequentMask;
    if (query.maxLift() != null
        && !meetsMaxLift(
            lower[row],
            boundSide(antecedentRow, antecedentMask, sharedMask),
            boundSide(consequentRow, consequentMask, sharedMask))) {
      return;
    }
    if (antecedentMask == consequentMask) {
      sortPositions(row);
    }
    int remaining = sharedLength - 1;
    int position = (int) (positionKeys[remaining] & (Integer.SIZE - 1));
    int bit = 1 << position;
    int item = table.items()[table.offsets()[row] + position];
    if (!consequentItems.get(item)
        && (query.basket().isEmpty() || basketItems.get(item))
        && Integer.bitCount(antecedentMask) - remaining <= query.maxAntecedentLength()) {
      int subsetRow = getSubsetRow(consequentRow, Integer.bitCount(consequentMask & (bit - 1)));
      splitItemset(row, remaining, antecedentRow, antecedentMask, subsetRow, consequentMask ^ bit);
    }
    if (!antecedentItems.get(item)
        && !basketItems.get(item)
        && Integer.bitCount(consequentMask) - remaining <= query.maxConsequentLength()) {
      int subsetRow = getSubsetRow(antecedentRow, Integer.bitCount(antecedentMask & (bit - 1)));
      splitItemset(row, remaining, subsetRow, antecedentMask ^ bit, consequentRow, consequentMask);
    }
  }

  /**
   * Returns the highest count that a side can reach: that of its own items, or else of one shared
   * item.
   */
  private long boundSide(int sideRow, int sideMask, int sharedMask) {
    if (sideMask == sharedMask) {
      long bound = 0;
      for (int index = table.offsets()[sideRow]; index < table.offsets()[sideRow + 1]; index++) {
        bound = Math.max(bound, itemBounds[table.items()[index]]);
      }
      return bound;
    }
    int row = sideRow;
    for (int shared = sharedMask; shared != 0; shared ^= Integer.highestOneBit(shared)) {
      row = getSubsetRow(row, Integer.bitCount(sideMask & (Integer.highestOneBit(shared) - 1)));
    }
    return upper[row];
  }

  private double computeSortKey(int row, int antecedentRow, int consequentRow) {
    if (customKey != null) {
      double key = customKey.computeKey(row, antecedentRow, consequentRow);
      return Double.isNaN(key)
          ? Double.NEGATIVE_INFINITY
          : query.order() == SortOrder.DESC ? key : -key;
    }
    RuleMeasure sort = query.sort();
    double value =
        query.order() == SortOrder.DESC
            ? sort.computeLowerBound(
                lower[row],
                upper[antecedentRow],
                lower[consequentRow],
                upper[consequentRow],
                basketCount)
            : -sort.computeUpperBound(
                upper[row], lower[antecedentRow], lower[consequentRow], basketCount);
    return Double.isNaN(value) ? Double.NEGATIVE_INFINITY : value;
  }

  private boolean meetsMaxLift(long count, long antecedent, long consequent) {
    BigDecimal maxLift = query.maxLift();
    if (maxLift == null) {
      return true;
    }
    double lift =
        RuleMeasure.LIFT.computeLowerBound(count, antecedent, consequent, consequent, basketCount);
    boolean needsExactComparison =
        lift > 0 && Math.abs(lift - roundedMaxLift) <= RELATIVE_TOLERANCE * lift;
    return needsExactComparison
        ? RuleMeasure.LIFT.compareExactly(
                maxLift, count, antecedent, consequent, Math.max(1, basketCount.lowerBound()))
            <= 0
        : lift <= roundedMaxLift;
  }

  private boolean meetsMaxPValue(long count, long antecedent, long consequent) {
    return maxPValue == 1
        || FisherTest.isAtMost(
            new FisherTest(antecedent, consequent, basketCount.upperBound())
                .computeUpperTail(count),
            maxPValue);
  }

  /** Assigning first the items whose removal raises a count most tightens the bound soonest. */
  private void sortPositions(int row) {
    for (int position = 0; position < getLength(row); position++) {
      positionKeys[position] = upper[getSubsetRow(row, position)] * Integer.SIZE + position;
    }
    Arrays.sort(positionKeys, 0, getLength(row));
  }

  private int getSubsetRow(int row, int removedPosition) {
    return subsetRows[table.offsets()[row] + removedPosition];
  }

  private boolean meetsMinimums(long count, long antecedent, long consequent) {
    for (Minimum minimum : minimums) {
      RuleMeasure measure = minimum.measure();
      double value = measure.computeUpperBound(count, antecedent, consequent, basketCount);
      boolean needsExactComparison =
          Double.isFinite(value)
              && basketCount.computeWidth() == 0
              && antecedent > 0
              && consequent > 0
              && Math.abs(value - minimum.rounded()) <= RELATIVE_TOLERANCE * Math.abs(value);
      boolean met =
          needsExactComparison
              ? measure.compareExactly(
                      minimum.exact(),
                      measure.selectBestCount(count, antecedent, consequent),
                      antecedent,
                      consequent,
                      basketCount.upperBound())
                  >= 0
              : value + RELATIVE_TOLERANCE * Math.abs(value) >= minimum.rounded();
      if (!met) {
        return false;
      }
    }
    return true;
  }
}
