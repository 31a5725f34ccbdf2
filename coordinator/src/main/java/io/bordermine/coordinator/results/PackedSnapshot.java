package io.bordermine.coordinator.results;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CountSnapshot} as compressed differences from the estimates of an earlier one. That is
 * far smaller, and faster to make, than its sorted rows. Thread-safe.
 */
final class PackedSnapshot {
  private static final int CHUNK_LENGTH = 1 << 16;
  private static final int SAMPLE_COUNT = 256;
  private static final int MAX_VARINT_BYTES = 10;

  /** With larger differences, a snapshot becomes the base of later ones. */
  private static final int MAX_MEAN_BITS = 7;

  final Plan plan;
  final long[] base;
  private final BlockStorage storage;
  private final int columnCount;
  private final int firstBoundedIndex;
  private WeakReference<CountSnapshot> decoded;
  private volatile @Nullable CountSnapshot unpacked;

  /**
   * Holds {@code snapshot} until {@link #packColumns} has written it to the empty {@code storage}.
   */
  PackedSnapshot(CountSnapshot snapshot, long[] base, BlockStorage storage) {
    this.plan = snapshot.getPlan();
    this.base = base;
    this.storage = storage;
    columnCount = snapshot.getColumns().size();
    firstBoundedIndex = snapshot.getFirstBoundedIndex();
    decoded = new WeakReference<>(snapshot);
    unpacked = snapshot;
  }

  /**
   * Returns the closest of {@code bases}, or the estimates of {@code snapshot} if none is close.
   */
  static long[] selectBase(CountSnapshot snapshot, Collection<long[]> bases) {
    long[] best = snapshot.getColumns().getFirst();
    double bestBits = MAX_MEAN_BITS;
    for (long[] base : bases) {
      double bits = estimateMeanBits(snapshot, base);
      if (bits < bestBits) {
        best = base;
        bestBits = bits;
      }
    }
    return best;
  }

  /** Returns the mean length of the differences from {@code base}, in a sample. */
  static double estimateMeanBits(CountSnapshot snapshot, long[] base) {
    long[] estimates = snapshot.getColumns().getFirst();
    double bits = 0;
    for (long sample = 0; sample < SAMPLE_COUNT; sample++) {
      int index = (int) (sample * snapshot.getPlan().size() / SAMPLE_COUNT);
      long difference = estimates[index] - getValue(base, index);
      bits += Long.SIZE - Long.numberOfLeadingZeros(CodedOutputStream.encodeZigZag64(difference));
    }
    return bits / SAMPLE_COUNT;
  }

  /** A later plan version appends itemsets. */
  private static long getValue(long[] column, int index) {
    return index < column.length ? column[index] : 0;
  }

  /** Returns the heap of the columns that are still to be packed. */
  long getUnpackedBytes() {
    return unpacked == null ? 0 : Long.BYTES * (3L * plan.size() - 2L * firstBoundedIndex);
  }

  /** Call it once. The bounds are stored as differences from the estimates. */
  void packColumns() {
    List<long[]> columns = requireNonNull(unpacked).getColumns();
    byte[] buffer = new byte[MAX_VARINT_BYTES * Math.min(plan.size(), CHUNK_LENGTH)];
    try {
      for (int column = 0; column < columnCount; column++) {
        long[] values = columns.get(column);
        long[] reference = column == 0 ? base : columns.getFirst();
        int first = column == 0 ? 0 : firstBoundedIndex;
        for (int start = first; start < plan.size(); start += CHUNK_LENGTH) {
          CodedOutputStream output = CodedOutputStream.newInstance(buffer);
          for (int index = start, end = getChunkEnd(start); index < end; index++) {
            output.writeSInt64NoTag(values[index - first] - getValue(reference, index));
          }
          storage.addBlock(Zstd.compress(Arrays.copyOf(buffer, output.getTotalBytesWritten()), 1));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unpacked = null;
  }

  private int getChunkEnd(int start) {
    return Math.min(plan.size(), start + CHUNK_LENGTH);
  }

  /** Returns the original while anything refers to it, and otherwise an equal snapshot. */
  synchronized CountSnapshot readSnapshot() {
    CountSnapshot snapshot = decoded.get();
    if (snapshot == null) {
      List<long[]> columns = unpackColumns();
      snapshot =
          new CountSnapshot(
              plan,
              columns.getFirst(),
              columns.get(columnCount / 2),
              columns.getLast(),
              firstBoundedIndex);
      decoded = new WeakReference<>(snapshot);
    }
    return snapshot;
  }

  private List<long[]> unpackColumns() {
    List<long[]> columns = new ArrayList<>();
    try {
      for (int blockIndex = 0; columns.size() < columnCount; ) {
        int first = columns.isEmpty() ? 0 : firstBoundedIndex;
        long[] values = new long[plan.size() - first];
        long[] reference = columns.isEmpty() ? base : columns.getFirst();
        for (int start = first; start < plan.size(); start += CHUNK_LENGTH) {
          CodedInputStream input =
              CodedInputStream.newInstance(Zstd.decompress(storage.readBlock(blockIndex++)));
          for (int index = start, end = getChunkEnd(start); index < end; index++) {
            values[index - first] = getValue(reference, index) + input.readSInt64();
          }
        }
        columns.add(values);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return columns;
  }
}
