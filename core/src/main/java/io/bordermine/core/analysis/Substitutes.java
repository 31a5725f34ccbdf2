package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How often single items are bought with one target item, and how often they would be by chance.
 *
 * @param items has one item in each row, with its own count
 * @param counts the baskets that have both the row's item and the target
 * @param matchCount the number of rows before paging
 * @param hasIntervals whether any count is inexact, including in rows that were dropped
 */
public record Substitutes(
    ItemsetTable items,
    ItemsetTable.Bounds counts,
    CountInterval targetCount,
    CountInterval basketCount,
    int matchCount,
    boolean hasIntervals) {
  public static final Threshold DEFAULT_THRESHOLD = Threshold.parseSupport("0.1%");

  /** Returns the single {@code items}, then each with {@code target}, then {@code target}. */
  public static ItemsetTable countPairs(ItemsetTable items, String target, CountSource source) {
    return ItemsetComparison.fillCounts(
        ItemsetComparison.unionItemsets(items, listPairs(items, target)), items, source);
  }

  /** Returns each of the single {@code items} with {@code target}, and then {@code target}. */
  private static ItemsetTable listPairs(ItemsetTable items, String target) {
    String[] names =
        Stream.concat(Arrays.stream(items.itemNames()), Stream.of(target))
            .distinct()
            .sorted(ItemsetTable.ITEM_ORDER)
            .toArray(String[]::new);
    int targetId = Arrays.binarySearch(names, target, ItemsetTable.ITEM_ORDER);
    int[] ids =
        IntStream.concat(
                Arrays.stream(RowIndex.translateItems(items, names))
                    .flatMap(id -> IntStream.of(Math.min(id, targetId), Math.max(id, targetId))),
                IntStream.of(targetId))
            .toArray();
    int rowCount = items.getRowCount() + 1;
    int[] offsets =
        IntStream.rangeClosed(0, rowCount).map(row -> Math.min(2 * row, ids.length)).toArray();
    return new ItemsetTable(names, offsets, ids, new long[rowCount], null);
  }

  /**
   * Returns a page of {@code candidates}, which are single items in a table of {@link #countPairs}.
   * A target that is in no basket has no substitutes.
   */
  public static Substitutes selectPage(
      ItemsetSelection candidates, String target, SubstituteQuery query) {
    ItemsetTable table = candidates.getSource().getTable();
    ItemsetTable items = candidates.toTable();
    ItemsetTable.Bounds counts =
        ItemsetSelection.gatherRows(table, RowIndex.findRows(listPairs(items, target), table))
            .getIntervals();
    int targetRow = items.getRowCount();
    CountInterval baskets = candidates.getSource().getBasketCountBounds();
    return new Substitutes(
            items,
            counts,
            new CountInterval(counts.lower()[targetRow], counts.upper()[targetRow]),
            baskets,
            counts.upper()[targetRow] == 0 ? 0 : items.getRowCount(),
            baskets.computeWidth() > 0
                || !Arrays.equals(table.getIntervals().lower(), table.getIntervals().upper()))
        .selectRows(query);
  }

  private Substitutes selectRows(SubstituteQuery query) {
    double maxPValue = FisherTest.checkMaxPValue(query.maxPValue());
    int[] rows =
        IntStream.range(0, matchCount)
            .filter(row ->
                maxPValue == 1
                    || FisherTest.isAtMost(
                        computeBound(SubstituteQuery.Key.P_VALUE, row, false), maxPValue))
            .toArray();
    boolean ascending = query.order() == SortOrder.ASC;
    double[] keys = new double[matchCount];
    for (int row : rows) {
      keys[row] = computeBound(query.sort(), row, ascending);
    }
    IntArrays.stableSort(
        rows,
        (first, second) -> {
          int order = Double.compare(keys[first], keys[second]);
          return (ascending ? 1 : -1)
              * (order != 0
                  ? order
                  : Double.compare(computeResidual(first), computeResidual(second)));
        });
    int[] page = Arrays.stream(rows).skip(query.offset()).limit(query.limit()).toArray();
    return new Substitutes(
        ItemsetSelection.gatherRows(items, page),
        new ItemsetTable.Bounds(
            ItemsetSelection.gatherValues(counts.lower(), page),
            ItemsetSelection.gatherValues(counts.upper(), page)),
        targetCount,
        basketCount,
        rows.length,
        hasIntervals);
  }

  /** Pearson's residual orders the p-values that round to 0 or 1, as most do in a large chain. */
  private double computeResidual(int row) {
    double expected = Math.max(1e-9, computeBound(SubstituteQuery.Key.EXPECTED_COUNT, row, false));
    return (counts.upper()[row] - expected) / Math.sqrt(expected);
  }

  /** Returns one end of a measure's interval, which is its value if the counts are exact. */
  public double computeBound(SubstituteQuery.Key measure, int row, boolean upper) {
    long count = getBound(counts, row, upper);
    ItemsetTable.Bounds itemCounts = items.getIntervals();
    return switch (measure) {
      case COUNT -> (double) count;
      case ITEM_COUNT -> (double) getBound(itemCounts, row, upper);
      case EXPECTED_COUNT ->
          (double) getBound(targetCount, upper)
              * getBound(itemCounts, row, upper)
              / Math.max(1, getBound(basketCount, !upper));
      case LIFT ->
          upper
              ? RuleMeasure.LIFT.computeUpperBound(
                  count, targetCount.lowerBound(), itemCounts.lower()[row], basketCount)
              : RuleMeasure.LIFT.computeLowerBound(
                  count,
                  targetCount.upperBound(),
                  itemCounts.lower()[row],
                  itemCounts.upper()[row],
                  basketCount);
      case P_VALUE ->
          new FisherTest(
                  getBound(targetCount, !upper),
                  getBound(itemCounts, row, !upper),
                  getBound(basketCount, upper))
              .computeLowerTail(count);
    };
  }

  private static long getBound(ItemsetTable.Bounds bounds, int row, boolean upper) {
    return (upper ? bounds.upper() : bounds.lower())[row];
  }

  private static long getBound(CountInterval interval, boolean upper) {
    return upper ? interval.upperBound() : interval.lowerBound();
  }
}
