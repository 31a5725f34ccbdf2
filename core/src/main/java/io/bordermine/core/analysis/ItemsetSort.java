package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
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
    LENGTH,
    ITEMS,
    BASE_COUNT,
    CHANGE,
    ABSOLUTE_CHANGE,
    RATIO
  }

  /** The key {@code ITEMS} compares the names in {@code catalog}. */
  public ItemsetSelection sortItemsets(ItemsetSelection itemsets, ItemCatalog catalog) {
    ItemsetTable table = itemsets.getSource().getTable();
    return switch (key) {
      case COUNT ->
          order == SortOrder.DESC
              ? itemsets
              : sortByValue(itemsets, row -> (double) table.counts()[row]);
      case LENGTH -> sortByValue(itemsets, row -> table.offsets()[row + 1] - table.offsets()[row]);
      case ITEMS -> sortRows(itemsets, createNameComparator(table, catalog));
      case BASE_COUNT, CHANGE, ABSOLUTE_CHANGE, RATIO ->
          throw Validation.createError(
              "sort must be count, length or items, because the result is not a comparison");
    };
  }

  /** Sorts {@code itemsets}, which are rows of {@code comparison}. */
  public ItemsetSelection sortComparison(
      ItemsetSelection itemsets, ItemsetComparison comparison, ItemCatalog catalog) {
    ItemsetComparison.Bound bound =
        order == SortOrder.DESC ? comparison.getLowerBound() : comparison.getUpperBound();
    return switch (key) {
      case LENGTH, ITEMS -> sortItemsets(itemsets, catalog);
      case COUNT -> sortByValue(itemsets, row -> (double) bound.getCounts()[row]);
      case BASE_COUNT -> sortByValue(itemsets, row -> (double) bound.getBaseCounts()[row]);
      case CHANGE -> sortByValue(itemsets, bound::computeChange);
      case ABSOLUTE_CHANGE -> sortByValue(itemsets, bound::computeAbsoluteChange);
      case RATIO -> sortByValue(itemsets, bound::computeRatio);
    };
  }

  private ItemsetSelection sortByValue(ItemsetSelection itemsets, IntToDoubleFunction getValue) {
    double[] values = new double[itemsets.getSource().getTable().getRowCount()];
    Arrays.setAll(values, getValue);
    return sortRows(itemsets, (first, second) -> Double.compare(values[first], values[second]));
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
