package io.bordermine.core.result;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;

/**
 * The itemsets of one answer: all of {@code snapshot} with an estimate of at least {@code
 * minEstimate}, which is not negative, and those at {@code extraIndexes}.
 *
 * @param extraIndexes plan indexes, in any order, whose estimates are below {@code minEstimate}
 * @param exact whether the estimates are exact counts and no frequent itemset is missing
 * @param widening applies to the snapshot's bounds unless {@code exact}
 */
public record ItemsetListing(
    CountSnapshot snapshot,
    long minEstimate,
    int[] extraIndexes,
    boolean exact,
    Widening widening) {

  public ItemsetListing(
      CountSnapshot snapshot, long minEstimate, int[] extraIndexes, boolean exact) {
    this(snapshot, minEstimate, extraIndexes, exact, Widening.NONE);
  }

  public static ItemsetListing ofExact(CountSnapshot snapshot, long minCount) {
    return new ItemsetListing(snapshot, minCount, new int[0], true);
  }

  /** Returns the same rows as an approximate listing at a later cut. It shares the snapshot. */
  public ItemsetListing widen(long expiredBaskets, long insertedBaskets, long basketCount) {
    return new ItemsetListing(
        snapshot,
        minEstimate,
        extraIndexes,
        false,
        new Widening(
            widening.expiredBaskets() + expiredBaskets,
            widening.insertedBaskets() + insertedBaskets,
            basketCount));
  }

  public int countRows() {
    return snapshot.countItemsets(minEstimate) + extraIndexes.length;
  }

  /** Builds all rows on the heap. */
  public ItemsetTable toTable() {
    int[] shared = snapshot.selectIndexes(minEstimate, Long.MAX_VALUE);
    int[] indexes = Arrays.copyOf(shared, shared.length + extraIndexes.length);
    System.arraycopy(
        snapshot.sortIndexes(extraIndexes), 0, indexes, shared.length, extraIndexes.length);
    ItemsetTable table = snapshot.createTable(indexes, !exact);
    return exact ? table : widening.widenTable(table);
  }
}
