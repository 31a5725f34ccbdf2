package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The counts of the same itemsets in two scopes. Both tables have the same rows, and bounds.
 *
 * @param hasIntervals whether any count is inexact, including in rows that a selection dropped
 */
public record ItemsetComparison(
    ItemsetTable table,
    CountInterval basketCount,
    ItemsetTable baseTable,
    CountInterval baseBasketCount,
    boolean hasIntervals) {

  public static ItemsetComparison ofTables(
      ItemsetTable table,
      CountInterval basketCount,
      ItemsetTable baseTable,
      CountInterval baseBasketCount) {
    return new ItemsetComparison(
        table,
        basketCount,
        baseTable,
        baseBasketCount,
        basketCount.add(baseBasketCount).computeWidth() > 0
            || Stream.of(table.getIntervals(), baseTable.getIntervals())
                .anyMatch(bounds -> !Arrays.equals(bounds.lower(), bounds.upper())));
  }

  /**
   * Returns the itemsets of {@code first}, then the further ones of {@code second}, with counts of
   * 0.
   */
  public static ItemsetTable unionItemsets(ItemsetTable first, ItemsetTable second) {
    ItemsetTable added = ItemsetDifference.compareTables(first, second).added();
    String[] names =
        Stream.of(first, added)
            .flatMap(part -> Arrays.stream(part.itemNames()))
            .distinct()
            .sorted(ItemsetTable.ITEM_ORDER)
            .toArray(String[]::new);
    IntArrayList offsets = IntArrayList.of(0);
    IntArrayList items = new IntArrayList();
    for (ItemsetTable part : List.of(first, added)) {
      for (int row = 1; row <= part.getRowCount(); row++) {
        offsets.add(items.size() + part.offsets()[row]);
      }
      items.addElements(items.size(), RowIndex.translateItems(part, names));
    }
    return new ItemsetTable(
        names, offsets.toIntArray(), items.toIntArray(), new long[offsets.size() - 1], null);
  }

  /** Returns {@code itemsets} with their counts in {@code known}, or else in {@code source}. */
  public static ItemsetTable fillCounts(
      ItemsetTable itemsets, ItemsetTable known, CountSource source) {
    int[] knownRows = RowIndex.findRows(itemsets, known);
    ItemsetTable.Bounds counted =
        source.countItemsets(
            IntStream.range(0, knownRows.length)
                .filter(row -> knownRows[row] == RowIndex.ABSENT)
                .mapToObj(itemsets::getItems)
                .toList());
    long[] lower = new long[knownRows.length];
    long[] upper = new long[knownRows.length];
    int countedIndex = 0;
    for (int row = 0; row < knownRows.length; row++) {
      if (knownRows[row] == RowIndex.ABSENT) {
        lower[row] = counted.lower()[countedIndex];
        upper[row] = counted.upper()[countedIndex++];
      } else {
        lower[row] = known.getIntervals().lower()[knownRows[row]];
        upper[row] = known.getIntervals().upper()[knownRows[row]];
      }
    }
    return new ItemsetTable(
        itemsets.itemNames(),
        itemsets.offsets(),
        itemsets.items(),
        lower,
        new ItemsetTable.Bounds(lower, upper));
  }

  /**
   * Returns the two-sided p-value of a row's change. Of intervals, it takes the counts with the
   * smallest change.
   */
  public double computePValue(int row) {
    Bound bound = getUpperBound().computeChange(row) < 0 ? getUpperBound() : getLowerBound();
    if (!bound.upper && bound.computeChange(row) <= 0) {
      return 1;
    }
    long baskets = bound.selectBasketCount(basketCount);
    long baseBaskets = bound.getOpposite().selectBasketCount(baseBasketCount);
    long count = Math.min(baskets, bound.getCounts()[row]);
    long baseCount = Math.min(baseBaskets, bound.getOpposite().getBaseCounts()[row]);
    return new FisherTest(count + baseCount, baskets, baskets + baseBaskets)
        .computeBothTails(count);
  }

  public Bound getLowerBound() {
    return new Bound(this, false);
  }

  public Bound getUpperBound() {
    return new Bound(this, true);
  }

  /**
   * One end of the interval of each count and measure, which is its value if the counts are exact.
   */
  public record Bound(ItemsetComparison comparison, boolean upper) {
    public long[] getCounts() {
      return selectBound(comparison.table);
    }

    public long[] getBaseCounts() {
      return selectBound(comparison.baseTable);
    }

    public double computeSupport(int row) {
      return divideCount(getCounts()[row], comparison.basketCount);
    }

    public double computeBaseSupport(int row) {
      return divideCount(getBaseCounts()[row], comparison.baseBasketCount);
    }

    public double computeChange(int row) {
      return computeSupport(row) - getOpposite().computeBaseSupport(row);
    }

    public double computeRatio(int row) {
      double support = computeSupport(row);
      return support == 0 ? 0 : support / getOpposite().computeBaseSupport(row);
    }

    double computeAbsoluteChange(int row) {
      return Math.max(0, Math.max(computeChange(row), -getOpposite().computeChange(row)));
    }

    private Bound getOpposite() {
      return new Bound(comparison, !upper);
    }

    private long[] selectBound(ItemsetTable counts) {
      return upper ? counts.getIntervals().upper() : counts.getIntervals().lower();
    }

    private long selectBasketCount(CountInterval basketCount) {
      return upper ? basketCount.lowerBound() : basketCount.upperBound();
    }

    /** A masked upper bound can exceed the basket count. */
    private double divideCount(long count, CountInterval basketCount) {
      long total = Math.max(1, selectBasketCount(basketCount));
      return Math.min(1, (double) Math.min(count, basketCount.upperBound()) / total);
    }
  }
}
