package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.NewNames;
import io.bordermine.counting.PackedNames;
import io.bordermine.site.replication.ReplicatedLog;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Keeps the item names of a process's windows within {@code maxBytes} of heap. A stored batch must
 * be loaded, also after a restart, so only its insert can be refused. An accepted insert reserves
 * its new names until the window has loaded it. Thread-safe.
 */
final class ItemLimit {
  private final ItemDictionary dictionary;
  private final long maxBytes;
  private final Set<Reservation> reservations = new HashSet<>();

  /** The new names of one write. */
  static final class Reservation {
    private final ReplicatedLog log;
    private final LongSupplier loadedSequence;
    private final long byteCount;
    private volatile long sequence = Long.MAX_VALUE;

    private Reservation(ReplicatedLog log, LongSupplier loadedSequence, long byteCount) {
      this.log = log;
      this.loadedSequence = loadedSequence;
      this.byteCount = byteCount;
    }

    /** Call it after a failure too, since such a write may be in the log. */
    void completeWrite() {
      sequence = log.getIndex().getTail().sequence();
    }

    private boolean isReleased() {
      return sequence != Long.MAX_VALUE
          && (!log.isPrimary()
              || loadedSequence.getAsLong()
                  >= Math.min(sequence, log.getIndex().getTail().sequence()));
    }
  }

  ItemLimit(ItemDictionary dictionary, long maxBytes) {
    this.dictionary = dictionary;
    this.maxBytes = maxBytes;
  }

  long getFreeBytes() {
    return Math.max(0, maxBytes - dictionary.estimateReusableBytes());
  }

  /**
   * Returns the heap that the new names of {@code batches} need together, or throws {@code
   * LIMIT_EXCEEDED}. It reads no batch beyond the limit.
   */
  long checkNames(Stream<PackedNames> batches, ReplicatedLog log) {
    var names = new NewNames(dictionary);
    long freeBytes = log.getItemCapacity().getFreeBytes();
    for (Iterator<PackedNames> iterator = batches.iterator(); iterator.hasNext(); ) {
      names.addNames(iterator.next());
      if (names.getByteCount() > freeBytes) {
        throw new BordermineException(
            ErrorCode.LIMIT_EXCEEDED,
            "with its new items, the distinct items of the %s process would exceed their limit of a quarter of its heap, which has %d bytes left; remove ids and other unique values from the items, expire batches that have them, or enlarge the heap"
                .formatted(freeBytes < getFreeBytes() ? "replica's" : "site's", freeBytes));
      }
    }
    return names.getByteCount();
  }

  /**
   * Throws {@code OVERLOADED} if earlier writes may need the memory. They may share their names.
   */
  synchronized Reservation reserveBytes(
      long byteCount, ReplicatedLog log, LongSupplier loadedSequence) {
    var reservation = new Reservation(log, loadedSequence, byteCount);
    reservations.removeIf(Reservation::isReleased);
    if (byteCount == 0) {
      return reservation;
    }
    long reservedBytes = reservations.stream().mapToLong(other -> other.byteCount).sum();
    if (reservedBytes + byteCount > log.getItemCapacity().getFreeBytes()) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "the site is loading the new items of earlier batches, which may reach its limit of distinct items; repeat the request");
    }
    reservations.add(reservation);
    return reservation;
  }
}
