package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A batch of a tree as small numbers. A row that an earlier tree, the base, has too takes its
 * parent and item from there. coordinator/README.md defines the columns.
 *
 * @param columns those of {@link #listColumnNames}. A column that is too short repeats its last
 *     value, or 0.
 */
public record RowDifferences(int rowCount, List<long[]> columns) {
  static final long[] ZEROS = {};

  static final int BASE_STEP = 0;
  static final int PARENT_STEP = 1;
  static final int ITEM = 2;
  static final int COUNT_CHANGE = 3;
  static final int LOWER_OFFSET = 4;
  static final int UPPER_OFFSET = 5;
  static final int UNLISTED = 6;

  private static final List<String> COLUMN_NAMES =
      List.of(
          "baseStep",
          "parentStep",
          "item",
          "countChange",
          "lowerOffset",
          "upperOffset",
          "unlisted");

  public static List<String> listColumnNames(boolean exact) {
    return exact ? COLUMN_NAMES.subList(0, LOWER_OFFSET) : COLUMN_NAMES;
  }

  /** Returns the differences of {@code rows} without a base. */
  static RowDifferences ofRows(TreeRows rows) {
    return create(
        ZEROS,
        rows.parents(),
        rows.items(),
        rows.counts(),
        rows.bounds() == null
            ? List.of()
            : subtractEstimates(rows.counts(), rows.bounds(), rows.unlistedRows()));
  }

  /** {@code parents} and {@code items} are those of the rows whose base step is 0. */
  static RowDifferences create(
      long[] baseSteps, int[] parents, int[] items, long[] countChanges, List<long[]> offsets) {
    long[] parentSteps = new long[parents.length];
    long[] wideItems = new long[parents.length];
    long lastParent = 0;
    for (int row = 0; row < parents.length; row++) {
      parentSteps[row] = parents[row] - lastParent;
      lastParent = parents[row];
      wideItems[row] = items[row];
    }
    List<long[]> columns =
        new ArrayList<>(
            List.of(removeRepeatedEnd(baseSteps), parentSteps, wideItems, countChanges));
    columns.addAll(offsets);
    return new RowDifferences(countChanges.length, columns);
  }

  /** Equal trees have only the step 1 after the first, and then take almost no time or bytes. */
  private static long[] removeRepeatedEnd(long[] values) {
    int length = values.length;
    while (length > 1 && values[length - 2] == values[length - 1]) {
      length--;
    }
    return length > values.length / 2 ? values : Arrays.copyOf(values, length);
  }

  /** Returns the columns that only an approximate result has. */
  static List<long[]> subtractEstimates(
      long[] estimates, ItemsetTable.Bounds bounds, BitSet unlistedRows) {
    long[] lowerOffsets = new long[estimates.length];
    long[] upperOffsets = new long[estimates.length];
    for (int row = 0; row < estimates.length; row++) {
      lowerOffsets[row] = bounds.lower()[row] - estimates[row];
      upperOffsets[row] = bounds.upper()[row] - estimates[row];
    }
    long[] unlisted = new long[unlistedRows.length() + 1];
    unlistedRows.stream().forEach(row -> unlisted[row] = 1);
    return List.of(lowerOffsets, upperOffsets, unlisted);
  }

  /** Returns at least {@link #rowCount} values of a column. */
  long[] expandColumn(int columnIndex) {
    long[] values = columns.get(columnIndex);
    if (values.length >= rowCount) {
      return values;
    }
    long[] expanded = Arrays.copyOf(values, rowCount);
    Arrays.fill(
        expanded, values.length, rowCount, values.length == 0 ? 0 : values[values.length - 1]);
    return expanded;
  }
}
