package io.bordermine.coordinator.results;

import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.PlanSelection;
import io.bordermine.runtime.MemoryAccount;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The itemsets of a {@link CountSnapshot} that some result lists, as compressed differences from
 * the estimates of an earlier one. That is far smaller, and faster to make, than their sorted rows.
 * Each lower threshold adds a <em>band</em> of itemsets. Thread-safe.
 */
final class PackedSnapshot {
  /** The base of a snapshot that is packed without differences. */
  static final long[] NO_BASE = {};

  private static final int SAMPLE_COUNT = 256;

  final Plan plan;
  final long[] base;
  private final BlockStorage storage;
  private final int columnCount;
  private final int firstBoundedIndex;
  private final List<Integer> blockIndexes = new ArrayList<>();
  private WeakReference<CountSnapshot> decoded;

  /** The bands have, or will have, every itemset with at least this estimate. */
  private long minEstimate = Long.MAX_VALUE;

  private int pendingBandCount;

  /** The original, until every band is packed. */
  private volatile @Nullable CountSnapshot unpacked;

  PackedSnapshot(CountSnapshot snapshot, long[] base, BlockStorage storage) {
    this.plan = snapshot.getPlan();
    this.base = base;
    this.storage = storage;
    columnCount = snapshot.getColumns().size();
    firstBoundedIndex = snapshot.getFirstBoundedIndex();
    decoded = new WeakReference<>(snapshot);
  }

  /** Returns the mean length of the differences from {@code base}, in a sample. */
  static double estimateMeanBits(CountSnapshot snapshot, long[] base) {
    double bits = 0;
    for (long sample = 0; sample < SAMPLE_COUNT; sample++) {
      int index = (int) (sample * snapshot.getPlan().size() / SAMPLE_COUNT);
      long difference = snapshot.getEstimate(index) - getBaseValue(base, index);
      bits += Long.SIZE - Long.numberOfLeadingZeros(CodedOutputStream.encodeZigZag64(difference));
    }
    return bits / SAMPLE_COUNT;
  }

  /** A later plan version appends itemsets. */
  private static long getBaseValue(long[] base, int index) {
    return index < base.length ? base[index] : 0;
  }

  /** Returns the heap of the columns, while a band is still to be packed. */
  long getUnpackedBytes() {
    return unpacked == null ? 0 : getColumnBytes();
  }

  private long getColumnBytes() {
    return Long.BYTES * (3L * plan.size() - 2L * firstBoundedIndex);
  }

  /** The heap for the columns, and for one sorted index of each itemset. Readers share it. */
  final class Reader implements AutoCloseable {
    private final MemoryAccount.Reservation reservation;

    private Reader(MemoryAccount.Reservation reservation) {
      this.reservation = reservation;
    }

    /** The caller must not retain the snapshot after {@link #close}. */
    CountSnapshot getSnapshot() {
      return readSnapshot();
    }

    @Override
    public void close() {
      reservation.close();
    }
  }

  /** Waits for the memory. Until the reader is closed, its owner must not wait for a client. */
  Reader openReader() {
    long byteCount = getColumnBytes() + (long) Integer.BYTES * plan.size();
    try {
      return new Reader(storage.getBudget().readMemory.awaitReservation(this, byteCount));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BordermineException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
    }
  }

  /**
   * Returns the task that packs the itemsets down to {@code newMinEstimate}, or null if none is
   * missing. The caller must run it.
   */
  synchronized @Nullable Runnable addBand(CountSnapshot original, long newMinEstimate) {
    if (newMinEstimate >= minEstimate) {
      return null;
    }
    long maxEstimate = minEstimate - 1;
    minEstimate = newMinEstimate;
    pendingBandCount++;
    unpacked = original;
    return () -> {
      List<Integer> added = packBand(original, newMinEstimate, maxEstimate);
      synchronized (this) {
        blockIndexes.addAll(added);
        unpacked = --pendingBandCount == 0 ? null : original;
      }
    };
  }

  /** The bounds are stored as differences from the estimates. */
  private List<Integer> packBand(CountSnapshot snapshot, long lowest, long highest) {
    List<Integer> added = new ArrayList<>();
    PlanSelection selection = snapshot.selectItemsets(lowest, highest);
    for (int start = 0; start < plan.size(); start += PackedChunk.LENGTH) {
      int[] indexes = selection.listIndexes(start, start + PackedChunk.LENGTH);
      if (indexes.length == 0) {
        continue;
      }
      long[][] columns =
          new long[start + PackedChunk.LENGTH > firstBoundedIndex ? columnCount : 1]
              [indexes.length];
      for (int row = 0; row < indexes.length; row++) {
        columns[0][row] = snapshot.getEstimate(indexes[row]) - getBaseValue(base, indexes[row]);
      }
      for (int row = 0; columns.length > 1 && row < indexes.length; row++) {
        columns[1][row] = snapshot.getLowerBound(indexes[row]) - snapshot.getEstimate(indexes[row]);
        columns[2][row] = snapshot.getUpperBound(indexes[row]) - snapshot.getEstimate(indexes[row]);
      }
      added.add(storage.addBlock(new PackedChunk(indexes, columns).encodeChunk()));
    }
    return added;
  }

  /**
   * Returns the original while anything refers to it. Otherwise the snapshot has the itemsets of
   * the bands, and a negative estimate for the others.
   */
  private synchronized CountSnapshot readSnapshot() {
    CountSnapshot snapshot = decoded.get();
    if (snapshot == null) {
      snapshot = unpackSnapshot();
      decoded = new WeakReference<>(snapshot);
    }
    return snapshot;
  }

  private CountSnapshot unpackSnapshot() {
    long[] estimates = new long[plan.size()];
    Arrays.fill(estimates, -1);
    long[] lower = new long[plan.size() - firstBoundedIndex];
    long[] upper = new long[lower.length];
    for (int blockIndex : blockIndexes) {
      PackedChunk chunk = PackedChunk.decodeChunk(storage.readBlock(blockIndex));
      long[][] columns = chunk.columns();
      for (int row = 0; row < chunk.indexes().length; row++) {
        int index = chunk.indexes()[row];
        estimates[index] = getBaseValue(base, index) + columns[0][row];
        if (index >= firstBoundedIndex) {
          lower[index - firstBoundedIndex] = estimates[index] + columns[1][row];
          upper[index - firstBoundedIndex] = estimates[index] + columns[2][row];
        }
      }
    }
    return new CountSnapshot(plan, estimates, lower, upper, firstBoundedIndex);
  }
}
