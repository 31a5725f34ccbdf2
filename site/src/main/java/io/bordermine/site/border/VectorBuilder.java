package io.bordermine.site.border;

import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Builds a {@link SparseVector} from ascending keys, and omits zeros. */
final class VectorBuilder {
  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList values = new LongArrayList();

  void add(long key, long value) {
    if (value != 0) {
      keys.add(key);
      values.add(value);
    }
  }

  int size() {
    return keys.size();
  }

  SparseVector build() {
    return new SparseVector(keys.toLongArray(), values.toLongArray());
  }
}
