package io.bordermine.coordinator.results;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.runtime.MemoryAccount;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The memory and the disk space of retained results, and the share of one client. Thread-safe. */
final class RetentionBudget {
  /** Spilling leaves this much free for the coordinator's durable state. */
  private static final long MIN_FREE_DISK_BYTES = 256L << 20;

  private static final int DISK_DIVISOR = 4;

  /** The last quarter of a budget is for clients that hold at most the budget divided by this. */
  private static final int SHARE_DIVISOR = 16;

  /** Filters stay on the heap, within the memory budget divided by this. */
  private static final int VIEW_BUDGET_DIVISOR = 16;

  /** Packed snapshots that are being read take heap up to the memory budget divided by this. */
  private static final int READ_BUDGET_DIVISOR = 2;

  /** So do the mappings of the results' scopes. A query with item groups has its own. */
  private static final int MAPPING_BUDGET_DIVISOR = 2;

  /** Storing fewer rows takes milliseconds. */
  private static final int MIN_RESERVED_ROW_COUNT = 1 << 16;

  /** A copy of a catalog shares its items. */
  private static final long BYTES_PER_CATALOG_ITEM = 48;

  private static final long SORT_BYTES_PER_ROW = 12;

  final long memoryBytes;
  final AtomicLong residentBytes = new AtomicLong();
  final AtomicLong spilledBytes = new AtomicLong();
  final AtomicLong pendingBytes = new AtomicLong();
  final AtomicLong viewBytes = new AtomicLong();
  final MemoryAccount.Budget readMemory;
  private final MemoryAccount.Budget mappingMemory;
  private final MemoryAccount.Budget sortingMemory;
  private final File spillDirectory;

  RetentionBudget(long memoryBytes, Path spillDirectory, MemoryAccount account) {
    readMemory = account.createBudget(memoryBytes / READ_BUDGET_DIVISOR);
    mappingMemory = account.createBudget(memoryBytes / MAPPING_BUDGET_DIVISOR);
    sortingMemory = account.createBudget(Math.max(memoryBytes, account.getCapacityBytes()));
    this.memoryBytes = memoryBytes;
    this.spillDirectory = spillDirectory.toFile();
  }

  /** Returns how many more bytes may be spilled. */
  long getFreeDiskBytes() {
    return Math.max(
        0,
        Math.min(
            spillDirectory.getUsableSpace() - MIN_FREE_DISK_BYTES,
            spillDirectory.getTotalSpace() / DISK_DIVISOR - spilledBytes.get()));
  }

  /** Fails with {@code OVERLOADED} if a client with {@code clientBytes} may retain no more rows. */
  void checkRows(LongSupplier clientBytes) {
    long spilled = spilledBytes.get();
    long usedBytes = residentBytes.get() + spilled + pendingBytes.get();
    if (isNearlyFull(usedBytes, memoryBytes)) {
      checkShare(
          "retained results", usedBytes, memoryBytes + spilled + getFreeDiskBytes(), clientBytes);
    }
  }

  /**
   * Charges the mapping of a result's {@code scope}, and the {@code catalog} that has its item
   * groups, once each. Fails with {@code OVERLOADED}.
   */
  MemoryAccount.Reservation reserveMapping(PlanScope scope, ItemCatalog catalog) {
    if (scope.mapping() == null) {
      return () -> {};
    }
    // An empty budget admits both, so that no result is refused for good.
    boolean isFirst = mappingMemory.getUsedBytes() == 0;
    var mapping = reserveObject(scope.mapping(), scope.estimateEntryBytes(), isFirst);
    try {
      var items = reserveObject(catalog, BYTES_PER_CATALOG_ITEM * catalog.getItemCount(), isFirst);
      return () -> {
        mapping.close();
        items.close();
      };
    } catch (BordermineException e) {
      mapping.close();
      throw e;
    }
  }

  private MemoryAccount.Reservation reserveObject(Object object, long byteCount, boolean isForced) {
    int key = System.identityHashCode(object);
    var reservation =
        isForced
            ? mappingMemory.reserveBytes(key, byteCount)
            : mappingMemory.tryReserveBytes(key, byteCount);
    if (reservation == null) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "the levels and item groups of retained results take %d bytes; repeat the request after they expire"
              .formatted(mappingMemory.getUsedBytes()));
    }
    return reservation;
  }

  /**
   * Charges {@code snapshot} while {@code rowCount} of its rows are stored, or fails with {@code
   * OVERLOADED}. A wait would keep it on the heap too.
   */
  MemoryAccount.Reservation reserveSorting(CountSnapshot snapshot, int rowCount) {
    if (rowCount < MIN_RESERVED_ROW_COUNT) {
      return () -> {};
    }
    var reservation =
        sortingMemory.tryReserveBytes(
            snapshot, snapshot.getByteCount() + SORT_BYTES_PER_ROW * rowCount);
    if (reservation == null) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "other large results are being stored, and use the free heap; repeat the request");
    }
    return reservation;
  }

  void checkViews(LongSupplier clientBytes) {
    checkShare(
        "the filters of retained results",
        viewBytes.get(),
        memoryBytes / VIEW_BUDGET_DIVISOR,
        clientBytes);
  }

  private static boolean isNearlyFull(long usedBytes, long capacityBytes) {
    return usedBytes > capacityBytes / 4 * 3;
  }

  private static void checkShare(
      String description, long usedBytes, long capacityBytes, LongSupplier clientBytes) {
    if (isNearlyFull(usedBytes, capacityBytes)) {
      long shareBytes = clientBytes.getAsLong();
      if (usedBytes > capacityBytes || shareBytes > capacityBytes / SHARE_DIVISOR) {
        throw new BordermineException(
            ErrorCode.OVERLOADED,
            "%s take %d of %d bytes, and this client's take %d; repeat the request after they expire"
                .formatted(description, usedBytes, capacityBytes, shareBytes));
      }
    }
  }
}
