package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/** The sum over all sites of each candidate's excess: a sorted vector and its recent changes. */
final class ExcessTable {
  private final Long2LongOpenHashMap changes = new Long2LongOpenHashMap();
  private SparseVector sorted = SparseVector.EMPTY;
  private long upperBound;

  ExcessTable copy() {
    ExcessTable copy = new ExcessTable();
    copy.changes.putAll(changes);
    copy.sorted = sorted;
    copy.upperBound = upperBound;
    return copy;
  }

  /** Returns a value that no sum exceeds. It is the maximum just after {@link #compact}. */
  long getUpperBound() {
    return upperBound;
  }

  int estimateSize() {
    return Math.max(sorted.size(), changes.size());
  }

  void add(SparseVector added) {
    if (changes.size() + added.size() > sorted.size() / 16) {
      sorted = sorted.add(added);
      compact();
      return;
    }
    for (int index = 0; index < added.size(); index++) {
      long key = added.keys()[index];
      long change = changes.addTo(key, added.values()[index]) + added.values()[index];
      int offset = Arrays.binarySearch(sorted.keys(), key);
      upperBound = Math.max(upperBound, change + (offset < 0 ? 0 : sorted.values()[offset]));
    }
  }

  void removeKeys(long[] keys) {
    sorted = compact().removeKeys(keys);
  }

  /** Merges the recent changes and returns all sums. */
  SparseVector compact() {
    long[] keys =
        changes.keySet().longStream().filter(key -> changes.get(key) != 0).sorted().toArray();
    sorted = sorted.add(new SparseVector(keys, Arrays.stream(keys).map(changes::get).toArray()));
    changes.clear();
    upperBound = Arrays.stream(sorted.values()).max().orElse(0);
    return sorted;
  }
}
