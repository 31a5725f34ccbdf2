package io.bordermine.site.border.counters;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CountList;

/** Sorts the tracked counts of one pass. Many take a byte or two each meanwhile, instead of 44. */
public final class TrackedCollector {
  private final PagedCounters counters = new PagedCounters();

  public synchronized void addChunk(CountList counts) {
    counters.addAll(counts);
  }

  /** Takes the counts that the pass returned, and returns all counts. */
  public synchronized SparseVector finishVector(CountList remaining) {
    if (counters.isEmpty()) {
      return remaining.toVector();
    }
    counters.addAll(remaining);
    return counters.toVector();
  }
}
