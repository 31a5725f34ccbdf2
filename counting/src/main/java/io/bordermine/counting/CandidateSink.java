package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Receives the candidates of a scan in chunks, from all of its threads at once. */
public interface CandidateSink {
  /** Returns the count up to which the next chunk omits candidates. It may rise during a scan. */
  int getWatermark();

  /**
   * Appends the items of the candidates of {@code parent} to which the watermark does not apply.
   */
  default void listExemptItems(int parent, IntArrayList items) {}

  /** Returns whether all candidates of {@code parent} are omitted, except the exempt ones. */
  default boolean isRowOmitted(int parent) {
    return false;
  }

  /** Receives counts by candidate key. The scan reuses {@code candidates} after the call. */
  void acceptCandidates(CountList candidates);

  /**
   * Returns true if the sink has stored these counts by plan index, so the result may omit them.
   */
  default boolean acceptTracked(CountList counts) {
    return false;
  }
}
