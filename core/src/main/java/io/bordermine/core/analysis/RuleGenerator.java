package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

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
  private final IntConsumer onProgress;
  private final ItemsetTable table;
  private final long basketCount;
  private final int[] subsetRows;
  private final Minimum[] minimums;
  private final BitSet antecedentItems;
  private final BitSet consequentItems;
  private final RuleCollector collector;
  private long stepCount;

  private RuleGenerator(FrequentItemsets source, RuleQuery query, IntConsumer onProgress) {
    this.query = query;
    this.onProgress = onProgress;
    table = source.getTable();
    basketCount = source.getBasketCount();
    subsetRows = source.getSubsetRows();
    minimums =
        query.minimums().entrySet().stream()
            .map(entry ->
                new Minimum(entry.getKey(), entry.getValue(), entry.getValue().doubleValue()))
            .toArray(Minimum[]::new);
    antecedentItems = findItemIds(query.antecedent());
    consequentItems = findItemIds(query.consequent());
    collector = new RuleCollector(query.offset(), query.limit());
  }

  /**
   * Returns the rules whose two sides together are one of the exact {@code itemsets}.
   *
   * @param onProgress receives the number of rules held every few milliseconds, and may throw to
   *     cancel
   */
  public static RuleTable generateRules(
      ItemsetSelection itemsets, RuleQuery query, IntConsumer onProgress) {
    FrequentItemsets source = itemsets.getSource();
    if (source.getTable().bounds() != null) {
      throw Validation.createError("rules need an exact result, but this result is approximate");
    }
    RuleGenerator generator = new RuleGenerator(source, query, onProgress);
    // The highest lifts come last, with the lowest counts. A sample gives a cutoff from the start.
    generator.splitItemsets(itemsets, SAMPLE_STRIDE);
    generator.collector.restartWithCutoff();
    generator.splitItemsets(itemsets, 1);
    return generator.collector.createTable(source);
  }

  private void splitItemsets(ItemsetSelection itemsets, int stride) {
    int requiredItemCount =
        Set.copyOf(query.antecedent()).size() + Set.copyOf(query.consequent()).size();
    for (int index = 0; index < itemsets.getRowCount(); index += stride) {
      int row = itemsets.getRow(index);
      if (requiredItemCount == 0 || countRequiredItems(row) == requiredItemCount) {
        splitItemset(row, getLength(row), row, row);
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

  private int countRequiredItems(int row) {
    int count = 0;
    for (int index = table.offsets()[row]; index < table.offsets()[row + 1]; index++) {
      int item = table.items()[index];
      count += antecedentItems.get(item) || consequentItems.get(item) ? 1 : 0;
    }
    return count;
  }

  private int getLength(int row) {
    return table.offsets()[row + 1] - table.offsets()[row];
  }

  /** Assigns the first {@code sharedLength} items of {@code row}, which both sides still have. */
  private void splitItemset(int row, int sharedLength, int antecedentRow, int consequentRow) {
    if (antecedentRow == RowIndex.ABSENT || consequentRow == RowIndex.ABSENT) {
      return;
    }
    if (++stepCount % STEPS_PER_PROGRESS_CALL == 0) {
      onProgress.accept(collector.getRuleCount());
    }
    long count = table.counts()[row];
    long antecedentCount = table.counts()[antecedentRow];
    long consequentCount = table.counts()[consequentRow];
    double value = query.sort().computeValue(count, antecedentCount, consequentCount, basketCount);
    double key = Double.isNaN(value) ? Double.NEGATIVE_INFINITY : value;
    if (collector.isRejected(key) || !meetsMinimums(count, antecedentCount, consequentCount)) {
      return;
    }
    if (sharedLength == 0) {
      collector.addRule(key, row, antecedentRow, consequentRow);
      return;
    }
    int position = sharedLength - 1;
    int item = table.items()[table.offsets()[row] + position];
    if (!consequentItems.get(item)
        && getLength(antecedentRow) - position <= query.maxAntecedentLength()) {
      splitItemset(row, position, antecedentRow, getSubsetRow(consequentRow, position));
    }
    if (!antecedentItems.get(item)
        && getLength(consequentRow) - position <= query.maxConsequentLength()) {
      splitItemset(row, position, getSubsetRow(antecedentRow, position), consequentRow);
    }
  }

  private int getSubsetRow(int row, int removedPosition) {
    return subsetRows[table.offsets()[row] + removedPosition];
  }

  private boolean meetsMinimums(long count, long antecedent, long consequent) {
    for (Minimum minimum : minimums) {
      RuleMeasure measure = minimum.measure();
      double value = measure.computeValue(count, antecedent, consequent, basketCount);
      boolean needsExactComparison =
          Double.isFinite(value)
              && Math.abs(value - minimum.rounded()) <= RELATIVE_TOLERANCE * Math.abs(value);
      boolean met =
          needsExactComparison
              ? measure.isAtLeast(minimum.exact(), count, antecedent, consequent, basketCount)
              : value >= minimum.rounded();
      if (!met) {
        return false;
      }
    }
    return true;
  }
}
