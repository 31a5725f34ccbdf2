package io.bordermine.protocol;

import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;

/** Collects elements with ascending keys into the parts of a {@link VectorSink}. */
final class PartBuffer {
  /** A part fits in the first-level cache. */
  static final int PART_SIZE = 512;

  private final VectorSink sink;
  private final long[] keys = new long[PART_SIZE];
  private final long[] values = new long[PART_SIZE];
  private int size;

  PartBuffer(VectorSink sink) {
    this.sink = sink;
  }

  /** Has no branch on {@code value}, which would be unpredictable. */
  void addUnlessZero(long key, long value) {
    keys[size] = key;
    values[size] = value;
    size += (int) ((value | -value) >>> 63);
    if (size == PART_SIZE) {
      sink.addPart(new SparseVector(keys, values));
      size = 0;
    }
  }

  void flushRest() {
    if (size > 0) {
      sink.addPart(new SparseVector(Arrays.copyOf(keys, size), Arrays.copyOf(values, size)));
    }
  }
}
