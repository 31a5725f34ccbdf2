package io.bordermine.coordinator.engine.counts;

import static io.bordermine.protocol.DenseDecrements.BLOCK_WORDS;
import static io.bordermine.protocol.DenseDecrements.MAX_DECREMENT;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.DenseBytes;
import io.bordermine.protocol.DenseDecrements;
import io.bordermine.protocol.UnitIncrements;
import io.bordermine.protocol.VectorSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The summed counts by plan index. A refresh changes a few percent of them by 1, and its cost is
 * the cache lines that it touches. So changes collect in a short beside each total, and many
 * refreshes are added together, a stripe at a time. Several threads may add at once, or read at
 * once.
 */
final class Totals implements VectorSink {
  /** The changes of a stripe fit in the second-level cache. */
  private static final int STRIPE_BITS = 16;

  private static final int CHANGES_PER_CACHE_LINE = 32;

  /** {@link #addVector} leaves a change within this, and the other additions add at most this. */
  private static final int MAX_CHANGE = 1 << (Short.SIZE - 2);

  /** A batch has a byte for this many itemsets, and thus 16 for each cache line. */
  private static final int BATCH_DIVISOR = 2;

  private static final int MAX_BATCH_SIZE = 256;

  private final Object[] locks = Stream.generate(Object::new).limit(64).toArray();
  private long[] bases = {};
  private short[] changes = {};

  /** By stripe: the most that additions without a check for an overflow have added to a change. */
  private int[] uncheckedMagnitudes = {};

  /** The gaps of the {@link UnitIncrements} that the changes lack. */
  private final List<byte[]> batch = new ArrayList<>();

  private volatile int batchByteCount;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  Totals copy() {
    completeAdditions();
    Totals copy = new Totals();
    copy.bases = bases.clone();
    copy.changes = changes.clone();
    copy.uncheckedMagnitudes = uncheckedMagnitudes.clone();
    return copy;
  }

  int getCapacity() {
    return bases.length;
  }

  void setCapacity(int capacity) {
    bases = Arrays.copyOf(bases, capacity);
    changes = Arrays.copyOf(changes, capacity + DenseDecrements.BLOCK_SIZE);
    uncheckedMagnitudes = Arrays.copyOf(uncheckedMagnitudes, (changes.length >> STRIPE_BITS) + 1);
  }

  long getTotal(int index) {
    completeAdditions();
    return bases[index] + changes[index];
  }

  long[] toArray(int length) {
    completeAdditions();
    long[] totals = new long[length];
    for (int index = 0; index < length; index++) {
      totals[index] = bases[index] + changes[index];
    }
    return totals;
  }

  /** Returns the totals from {@code start} to before {@code end} that are not 0. */
  SparseVector exportRange(int start, int end) {
    completeAdditions();
    long[] totals = new long[end - start];
    for (int index = start; index < end; index++) {
      totals[index - start] = bases[index] + changes[index];
    }
    SparseVector range = SparseVector.fromDense(totals, 0);
    Arrays.setAll(range.keys(), offset -> start + range.keys()[offset]);
    return range;
  }

  @Override
  public void addPart(SparseVector part) {
    addVector(part, 1);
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

  @Override
  public void addIncrements(UnitIncrements increments) {
    Objects.checkIndex(increments.computeLastIndex(), bases.length);
    byte[][] full;
    synchronized (this) {
      batch.add(increments.gaps());
      int byteCount = batchByteCount + increments.gaps().length;
      if (byteCount < bases.length / BATCH_DIVISOR && batch.size() < MAX_BATCH_SIZE) {
        batchByteCount = byteCount;
        return;
      }
      full = batch.toArray(byte[][]::new);
      batch.clear();
      batchByteCount = 0;
    }
    addBatch(full);
  }

  /** Concurrent readers wait for the first. */
  private void completeAdditions() {
    if (batchByteCount > 0) {
      synchronized (this) {
        addBatch(batch.toArray(byte[][]::new));
        batch.clear();
        batchByteCount = 0;
      }
    }
  }

  private void addBatch(byte[][] replies) {
    boolean isDense =
        Arrays.stream(replies).mapToLong(gaps -> gaps.length).sum()
            > bases.length / CHANGES_PER_CACHE_LINE;
    // For each reply: its next byte, and the index before that byte.
    int[] positions = new int[replies.length];
    int[] indexes = new int[replies.length];
    visitStripes(
        replies.length == 0 ? 0 : bases.length,
        UnitIncrements.MAX_VALUE * replies.length,
        (start, end) -> {
          if (isDense) {
            prefetchRange(start, end);
          }
          for (int reply = 0; reply < replies.length; reply++) {
            addGaps(replies[reply], reply, positions, indexes, end);
          }
        });
  }

  private void prefetchRange(int start, int end) {
    int checksum = 0;
    for (int index = start; index < end; index += CHANGES_PER_CACHE_LINE) {
      checksum += changes[index];
    }
    prefetchChecksum = checksum;
  }

  private void addGaps(byte[] gaps, int reply, int[] positions, int[] indexes, int end) {
    short[] target = changes;
    int position = positions[reply];
    int index = indexes[reply];
    for (; position < gaps.length; position++) {
      int gap = gaps[position] & 0xff;
      if (index + gap >= end) {
        break;
      }
      index += gap;
      target[index] = (short) (target[index] + UnitIncrements.getIncrement(gap));
    }
    positions[reply] = position;
    indexes[reply] = index;
  }

  @Override
  public void addBytes(DenseBytes bytes) {
    byte[] values = bytes.values();
    Objects.checkIndex(values.length - 1, bases.length);
    visitStripes(
        values.length, DenseBytes.MAX_MAGNITUDE, (start, end) -> bytes.addTo(changes, start, end));
  }

  @Override
  public void addNibbles(DenseDecrements decrements) {
    short[] words = new short[BLOCK_WORDS];
    short[] scratch = new short[BLOCK_WORDS];
    visitStripes(
        decrements.getLength(),
        MAX_DECREMENT,
        (start, end) -> {
          for (int block = start; block < end; block += DenseDecrements.BLOCK_SIZE) {
            decrements.nibbles().get(block / 4, words);
            for (int quarter = 0; quarter < 4; quarter++) {
              System.arraycopy(changes, block + quarter * BLOCK_WORDS, scratch, 0, BLOCK_WORDS);
              subtractQuarter(words, 4 * quarter, scratch);
              System.arraycopy(scratch, 0, changes, block + quarter * BLOCK_WORDS, BLOCK_WORDS);
            }
          }
        });
  }

  /** The compiler vectorizes a loop only over arrays of one type, and with one index. */
  private static void subtractQuarter(short[] words, int shift, short[] target) {
    for (int index = 0; index < target.length; index++) {
      target[index] = (short) (target[index] - (words[index] >> shift & MAX_DECREMENT));
    }
  }

  private interface StripeAdder {
    void addRange(int start, int end);
  }

  /** Runs {@code adder}, which adds at most {@code magnitude} to a change, under each lock. */
  private void visitStripes(int length, int magnitude, StripeAdder adder) {
    for (int start = 0; start < length; start += 1 << STRIPE_BITS) {
      int stripe = start >> STRIPE_BITS;
      synchronized (locks[stripe % locks.length]) {
        if (uncheckedMagnitudes[stripe] + magnitude > MAX_CHANGE) {
          flushChanges(stripe);
        }
        uncheckedMagnitudes[stripe] += magnitude;
        adder.addRange(start, Math.min(length, start + (1 << STRIPE_BITS)));
      }
    }
  }

  private void flushChanges(int stripe) {
    int end = Math.min(bases.length, (stripe + 1) << STRIPE_BITS);
    for (int index = stripe << STRIPE_BITS; index < end; index++) {
      bases[index] += changes[index];
      changes[index] = 0;
    }
    uncheckedMagnitudes[stripe] = 0;
  }
}
