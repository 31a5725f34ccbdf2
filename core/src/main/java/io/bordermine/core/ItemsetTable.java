package io.bordermine.core;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable result in columnar form. Rows are ordered by descending count. The arrays are shared
 * and must not be modified.
 *
 * @param itemNames the name of each item id, in {@link #ITEM_ORDER}; may include unused items
 * @param offsets row {@code r} has the ids from {@code items[offsets[r]]} to before {@code
 *     items[offsets[r + 1]]}
 * @param items item ids, ascending within a row
 * @param counts exact counts, or estimates if there are {@code bounds}
 * @param bounds null in an exact result
 */
public record ItemsetTable(
    String[] itemNames, int[] offsets, int[] items, long[] counts, @Nullable Bounds bounds) {
  /** Code point order, which differs from {@link String#compareTo} for supplementary characters. */
  public static final Comparator<String> ITEM_ORDER = ItemsetTable::compareCodePoints;

  public int getRowCount() {
    return counts.length;
  }

  /** Returns the bounds, which equal the counts in an exact table. */
  public Bounds getIntervals() {
    return bounds == null ? new Bounds(counts, counts) : bounds;
  }

  /** Returns whether the bounds of some row differ. */
  public boolean hasIntervals() {
    return bounds != null && !Arrays.equals(bounds.lower(), bounds.upper());
  }

  /** Returns the item names of one row. */
  public List<String> getItems(int row) {
    return Arrays.stream(items, offsets[row], offsets[row + 1])
        .mapToObj(item -> itemNames[item])
        .toList();
  }

  public List<List<String>> listItemsets() {
    return IntStream.range(0, getRowCount()).mapToObj(this::getItems).toList();
  }

  private static int compareCodePoints(String first, String second) {
    int commonLength = Math.min(first.length(), second.length());
    for (int index = 0; index < commonLength; index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return Integer.compare(first.codePointAt(index), second.codePointAt(index));
      }
    }
    return Integer.compare(first.length(), second.length());
  }

  /** Inclusive bounds on the true count of each row. */
  public record Bounds(long[] lower, long[] upper) {}
}
