package io.bordermine.coordinator.engine.counts;

import static io.bordermine.protocol.DenseDecrements.BLOCK_WORDS;
import static io.bordermine.protocol.DenseDecrements.MAX_DECREMENT;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DenseDecrements;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The summed counts by plan index. A refresh changes a few percent of them by 1, and its cost is
 * the cache lines that it touches, so changes collect in a short beside each total. Several threads
 * may add at once; no other method may overlap with an addition.
 */
final class Totals {
  private static final int STRIPE_BITS = 14;

  /** An addition leaves a change within this, so that forecasts need no check for an overflow. */
  private static final int MAX_CHANGE = 1 << (Short.SIZE - 2);

  private static final int MAX_SUBTRACTION_COUNT = MAX_CHANGE / MAX_DECREMENT;

  private final Object[] locks = Stream.generate(Object::new).limit(64).toArray();
  private long[] bases = {};
  private short[] changes = {};

  /** By stripe: the forecasts since its changes were last 0. */
  private int[] subtractionCounts = {};

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  Totals copy() {
    Totals copy = new Totals();
    copy.bases = bases.clone();
    copy.changes = changes.clone();
    copy.subtractionCounts = subtractionCounts.clone();
    return copy;
  }

  int getCapacity() {
    return bases.length;
  }

  void setCapacity(int capacity) {
    bases = Arrays.copyOf(bases, capacity);
    changes = Arrays.copyOf(changes, capacity + DenseDecrements.BLOCK_SIZE);
    subtractionCounts = Arrays.copyOf(subtractionCounts, (changes.length >> STRIPE_BITS) + 1);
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

  /** Returns the totals from {@code start} to before {@code end} that are not 0. */
  SparseVector exportRange(int start, int end) {
    long[] indexes =
        LongStream.range(start, end).filter(index -> getTotal((int) index) != 0).toArray();
    return new SparseVector(
        indexes, LongStream.of(indexes).map(index -> getTotal((int) index)).toArray());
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
    if ((change + MAX_CHANGE) >>> (Short.SIZE - 1) != 0) {
      bases[index] += change;
      changes[index] = 0;
    }
  }

  /** Subtracts {@code decrements}, without their outliers. */
  void subtractNibbles(DenseDecrements decrements) {
    int length = decrements.getLength();
    short[] words = new short[BLOCK_WORDS];
    short[] scratch = new short[BLOCK_WORDS];
    for (int start = 0; start < length; start += 1 << STRIPE_BITS) {
      int stripe = start >> STRIPE_BITS;
      synchronized (locks[stripe % locks.length]) {
        if (++subtractionCounts[stripe] == MAX_SUBTRACTION_COUNT) {
          flushChanges(stripe);
        }
        int end = Math.min(length, start + (1 << STRIPE_BITS));
        for (int block = start; block < end; block += DenseDecrements.BLOCK_SIZE) {
          decrements.nibbles().get(block / 4, words);
          for (int quarter = 0; quarter < 4; quarter++) {
            System.arraycopy(changes, block + quarter * BLOCK_WORDS, scratch, 0, BLOCK_WORDS);
            subtractQuarter(words, 4 * quarter, scratch);
            System.arraycopy(scratch, 0, changes, block + quarter * BLOCK_WORDS, BLOCK_WORDS);
          }
        }
      }
    }
  }

  /** The compiler vectorizes a loop only over arrays of one type, and with one index. */
  private static void subtractQuarter(short[] words, int shift, short[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] = (short) (target[index] - (words[index] >> shift & MAX_DECREMENT));
    }
  }

  private void flushChanges(int stripe) {
    int end = Math.min(bases.length, (stripe + 1) << STRIPE_BITS);
    for (int index = stripe << STRIPE_BITS; index < end; index++) {
      bases[index] += changes[index];
      changes[index] = 0;
    }
    subtractionCounts[stripe] = 0;
  }
}
