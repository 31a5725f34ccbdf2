package io.bordermine.site.border;

import io.bordermine.core.plan.SparseVector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Builds a {@link SparseVector} from ascending keys, and omits zeros. */
final class VectorBuilder {
  /** Growing one large array would leave several dead ones in the old generation. */
  private static final int CHUNK_SIZE = 1 << 14;

  private final List<SparseVector> chunks = new ArrayList<>();
  private final LongArrayList keys = new LongArrayList();
  private final LongArrayList values = new LongArrayList();

  void add(long key, long value) {
    if (value != 0) {
      keys.add(key);
      values.add(value);
      if (keys.size() == CHUNK_SIZE) {
        chunks.add(new SparseVector(keys.toLongArray(), values.toLongArray()));
        keys.clear();
        values.clear();
      }
    }
  }

  SparseVector build() {
    return new SparseVector(
        joinChunks(SparseVector::keys, keys), joinChunks(SparseVector::values, values));
  }

  private long[] joinChunks(Function<SparseVector, long[]> getter, LongArrayList tail) {
    long[] joined = new long[chunks.size() * CHUNK_SIZE + tail.size()];
    for (int index = 0; index < chunks.size(); index++) {
      System.arraycopy(getter.apply(chunks.get(index)), 0, joined, index * CHUNK_SIZE, CHUNK_SIZE);
    }
    tail.getElements(0, joined, chunks.size() * CHUNK_SIZE, tail.size());
    return joined;
  }
}
