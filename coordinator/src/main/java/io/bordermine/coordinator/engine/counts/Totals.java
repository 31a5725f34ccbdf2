package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.plan.SparseVector;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The summed counts by plan index. A refresh changes a few percent of them by 1, and its cost is
 * the cache lines that it touches, so changes collect in a short beside each total. Several threads
 * may add at once; no other method may overlap with an addition.
 */
final class Totals {
  private static final int STRIPE_BITS = 14;

  private final Object[] locks = Stream.generate(Object::new).limit(64).toArray();
  private long[] bases = {};
  private short[] changes = {};

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  Totals copy() {
    Totals copy = new Totals();
    copy.bases = bases.clone();
    copy.changes = changes.clone();
    return copy;
  }

  int getCapacity() {
    return bases.length;
  }

  void setCapacity(int capacity) {
    bases = Arrays.copyOf(bases, capacity);
    changes = Arrays.copyOf(changes, capacity);
  }

  long getTotal(int index) {
    return bases[index] + changes[index];
  }

  long[] toArray(int length) {
    long[] totals = new long[length];
    for (int index = 0; index < length; index++) {
      totals[index] = bases[index] + changes[index];
    }
    return totals;
  }

  void addVector(SparseVector added, int sign) {
    long[] indexes = added.keys();
    long[] counts = added.values();
    prefetchChanges(indexes);
    for (int offset = 0; offset < indexes.length; ) {
      long stripe = indexes[offset] >> STRIPE_BITS;
      synchronized (locks[(int) stripe % locks.length]) {
        for (; offset < indexes.length && indexes[offset] >> STRIPE_BITS == stripe; offset++) {
          addCount((int) indexes[offset], sign * counts[offset]);
        }
      }
    }
  }

  /** The processor overlaps more cache misses in a short loop. */
  private void prefetchChanges(long[] indexes) {
    int checksum = 0;
    for (long index : indexes) {
      checksum += changes[(int) index];
    }
    prefetchChecksum = checksum;
  }

  private void addCount(int index, long count) {
    long change = changes[index] + count;
    changes[index] = (short) change;
    if (change != (short) change) {
      bases[index] += change;
      changes[index] = 0;
    }
  }

  /** Subtracts an unsigned byte from each total. */
  void subtractBytes(byte[] decrements) {
    for (int start = 0; start < decrements.length; start += 1 << STRIPE_BITS) {
      synchronized (locks[(start >> STRIPE_BITS) % locks.length]) {
        subtractRange(decrements, start, Math.min(decrements.length, start + (1 << STRIPE_BITS)));
      }
    }
  }

  private void subtractRange(byte[] decrements, int start, int end) {
    for (int index = start; index < end; index++) {
      addCount(index, -(decrements[index] & 0xff));
    }
  }
}
