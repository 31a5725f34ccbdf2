package io.bordermine.site.border.counters;

import io.bordermine.core.plan.SparseVector;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts and excesses, or their differences between two positions.
 *
 * @param counts keyed by plan index
 * @param excesses keyed by candidate key
 * @param itemExcesses of the untracked items; sorted by name, because the order of their codes
 *     would list new items basket by basket
 */
public record Report(
    SparseVector counts, SparseVector excesses, SortedMap<String, Long> itemExcesses) {
  public static final Report EMPTY = ofExcesses(SparseVector.EMPTY);

  static Report ofExcesses(SparseVector excesses) {
    return new Report(SparseVector.EMPTY, excesses, Collections.emptySortedMap());
  }

  /**
   * Estimates the heap of an item in a report or a plan: its name as a string, encoded and in a
   * message, and its entries in maps and lists.
   */
  public static long estimateItemBytes(String name) {
    return 240 + 4L * name.length();
  }

  /** Adds to an entry of {@code itemExcesses}, and omits zeros. */
  public static void addItemExcess(Map<String, Long> itemExcesses, String name, long difference) {
    if (itemExcesses.merge(name, difference, Long::sum) == 0) {
      itemExcesses.remove(name);
    }
  }

  public long size() {
    return (long) counts.size() + excesses.size() + itemExcesses.size();
  }

  public long getByteSize() {
    return 2L * Long.BYTES * size();
  }

  public Report add(Report other) {
    return new Report(
        counts.add(other.counts), excesses.add(other.excesses), combineItemExcesses(other, 1));
  }

  public Report subtract(Report other) {
    return new Report(
        counts.subtract(other.counts),
        excesses.subtract(other.excesses),
        combineItemExcesses(other, -1));
  }

  private SortedMap<String, Long> combineItemExcesses(Report other, int sign) {
    SortedMap<String, Long> sum = new TreeMap<>(itemExcesses);
    other.itemExcesses.forEach((name, excess) -> addItemExcess(sum, name, sign * excess));
    return sum;
  }
}
