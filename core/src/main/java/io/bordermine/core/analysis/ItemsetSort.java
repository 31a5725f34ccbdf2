package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** The order of the itemsets of a result or a comparison. Ties keep their previous order. */
public record ItemsetSort(Key key, SortOrder order) {
  public static final ItemsetSort RESULT_DEFAULT = new ItemsetSort(Key.COUNT, SortOrder.DESC);

  /** The keys after {@code ITEMS} need a comparison. */
  public enum Key {
    COUNT,
    /** By count, with ties in the order of {@link ItemsetSelection#keepTop}. */
    RANK,
    LENGTH,
    ITEMS,
    BASE_COUNT,
    CHANGE,
    ABSOLUTE_CHANGE,
    RATIO,
    P_VALUE
  }

  /**
   * Returns at least the first {@code rowLimit} rows. The key {@code ITEMS} compares the names in
   * {@code catalog}.
   */
  public ItemsetSelection sortItemsets(
      ItemsetSelection itemsets, ItemCatalog catalog, long rowLimit) {
    ItemsetTable table = itemsets.getSource().getTable();
    return switch (key) {
      case COUNT ->
          order == SortOrder.DESC
              ? itemsets
              : sortByValue(itemsets, rowLimit, row -> (double) table.counts()[row]);
      case RANK ->
          new ItemsetSort(Key.COUNT, order)
              .sortItemsets(
                  itemsets.keepTop(
                      order == SortOrder.DESC
                          ? Math.clamp(rowLimit, 1, Integer.MAX_VALUE)
                          : Integer.MAX_VALUE),
                  catalog,
                  rowLimit);
      case LENGTH ->
          sortByValue(itemsets, rowLimit, row -> table.offsets()[row + 1] - table.offsets()[row]);
      case ITEMS -> sortRows(itemsets, createNameComparator(table, catalog));
      case BASE_COUNT, CHANGE, ABSOLUTE_CHANGE, RATIO, P_VALUE ->
          throw Validation.createError(
              "sort must be count, rank, length or items, because the result is not a comparison");
    };
  }

  /** Sorts {@code itemsets}, which are rows of {@code comparison}. */
  public ItemsetSelection sortComparison(
      ItemsetSelection itemsets, ItemsetComparison comparison, ItemCatalog catalog, long rowLimit) {
    ItemsetComparison.Bound bound =
        order == SortOrder.DESC ? comparison.getLowerBound() : comparison.getUpperBound();
    return switch (key) {
      case LENGTH, ITEMS -> sortItemsets(itemsets, catalog, rowLimit);
      case COUNT, RANK -> sortByValue(itemsets, rowLimit, row -> (double) bound.getCounts()[row]);
      case BASE_COUNT ->
          sortByValue(itemsets, rowLimit, row -> (double) bound.getBaseCounts()[row]);
      case CHANGE -> sortByValue(itemsets, rowLimit, bound::computeChange);
      case ABSOLUTE_CHANGE -> sortByValue(itemsets, rowLimit, bound::computeAbsoluteChange);
      case RATIO -> sortByValue(itemsets, rowLimit, bound::computeRatio);
      case P_VALUE -> sortByValue(itemsets, rowLimit, comparison::computePValue);
    };
  }

  private ItemsetSelection sortByValue(
      ItemsetSelection itemsets, long rowLimit, IntToDoubleFunction getValue) {
    int[] rows = itemsets.copyRows(0, itemsets.getRowCount());
    double[] keys = new double[itemsets.getSource().getTable().getRowCount()];
    for (int row : rows) {
      keys[row] = (order == SortOrder.DESC ? 1 : -1) * getValue.applyAsDouble(row);
    }
    if (rowLimit < rows.length) {
      double cutoff = findCutoff(rows, keys, (int) rowLimit + 1);
      rows = Arrays.stream(rows).filter(row -> keys[row] >= cutoff).toArray();
    }
    IntArrays.stableSort(rows, (first, second) -> Double.compare(keys[second], keys[first]));
    return new ItemsetSelection(itemsets.getSource(), rows);
  }

  /** Returns the lowest of the {@code count} highest keys of {@code rows}. */
  private static double findCutoff(int[] rows, double[] keys, int count) {
    var highest = new DoubleHeapPriorityQueue(count);
    for (int row : rows) {
      if (highest.size() == count && keys[row] > highest.firstDouble()) {
        highest.dequeueDouble();
      }
      if (highest.size() < count) {
        highest.enqueue(keys[row]);
      }
    }
    return highest.firstDouble();
  }

  private ItemsetSelection sortRows(ItemsetSelection itemsets, IntComparator ascending) {
    int[] rows = itemsets.copyRows(0, itemsets.getRowCount());
    IntArrays.stableSort(rows, order == SortOrder.ASC ? ascending : ascending.reversed());
    return new ItemsetSelection(itemsets.getSource(), rows);
  }

  private static IntComparator createNameComparator(ItemsetTable table, ItemCatalog catalog) {
    String[] names = catalog.getNames(table.itemNames());
    String[] sorted = names.clone();
    Arrays.sort(sorted, String.CASE_INSENSITIVE_ORDER);
    int[] ranks =
        Arrays.stream(names)
            .mapToInt(name -> Arrays.binarySearch(sorted, name, String.CASE_INSENSITIVE_ORDER))
            .toArray();
    int[] keys = Arrays.stream(table.items()).map(item -> ranks[item]).toArray();
    int[] offsets = table.offsets();
    return (first, second) ->
        Arrays.compare(
            keys, offsets[first], offsets[first + 1], keys, offsets[second], offsets[second + 1]);
  }
}
