package io.bordermine.site.border;

import io.bordermine.core.plan.SparseVector;

/**
 * Counts and excesses, or their differences between two positions.
 *
 * @param counts keyed by plan index
 * @param excesses keyed by candidate key
 * @param itemExcesses of the untracked items, keyed by dictionary code
 */
record Report(SparseVector counts, SparseVector excesses, SparseVector itemExcesses) {
  static final Report EMPTY =
      new Report(SparseVector.EMPTY, SparseVector.EMPTY, SparseVector.EMPTY);

  long getByteSize() {
    return 2L * Long.BYTES * (counts.size() + excesses.size() + itemExcesses.size());
  }

  Report add(Report other) {
    return new Report(
        counts.add(other.counts),
        excesses.add(other.excesses),
        itemExcesses.add(other.itemExcesses));
  }

  Report subtract(Report other) {
    return new Report(
        counts.subtract(other.counts),
        excesses.subtract(other.excesses),
        itemExcesses.subtract(other.itemExcesses));
  }
}
