package io.bordermine.site.border.counters;

import io.bordermine.core.plan.SparseVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Builds a {@link SparseVector} from ascending keys, and omits zeros. */
final class VectorBuilder {
  /** Growing one large array would leave several dead ones in the old generation. */
  private static final int CHUNK_SIZE = 1 << 14;

  private final List<SparseVector> chunks = new ArrayList<>();
  private long[] keys = new long[16];
  private long[] values = new long[keys.length];
  private int size;

  void add(long key, long value) {
    if (size == keys.length) {
      reserveCapacity();
    }
    keys[size] = key;
    values[size] = value;
    size += (int) ((value | -value) >>> (Long.SIZE - 1));
  }

  private void reserveCapacity() {
    if (size == CHUNK_SIZE) {
      chunks.add(new SparseVector(keys, values));
      size = 0;
    }
    int capacity = Math.min(CHUNK_SIZE, 4 * keys.length);
    keys = size == 0 ? new long[capacity] : Arrays.copyOf(keys, capacity);
    values = size == 0 ? new long[capacity] : Arrays.copyOf(values, capacity);
  }

  SparseVector build() {
    return new SparseVector(
        joinChunks(SparseVector::keys, keys), joinChunks(SparseVector::values, values));
  }

  private long[] joinChunks(Function<SparseVector, long[]> getter, long[] tail) {
    long[] joined = new long[chunks.size() * CHUNK_SIZE + size];
    for (int index = 0; index < chunks.size(); index++) {
      System.arraycopy(getter.apply(chunks.get(index)), 0, joined, index * CHUNK_SIZE, CHUNK_SIZE);
    }
    System.arraycopy(tail, 0, joined, chunks.size() * CHUNK_SIZE, size);
    return joined;
  }
}
