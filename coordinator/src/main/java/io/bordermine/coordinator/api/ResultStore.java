package io.bordermine.coordinator.api;

import io.bordermine.coordinator.Answer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemsetSelection;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each result for the retention time after its last use. Results with the same table share
 * it. Above half the memory budget, unused tables are spilled to disk. No result is dropped early:
 * if spilling does not free enough memory, new work is refused.
 */
final class ResultStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultStore.class);
  private static final int RESULT_OVERHEAD_BYTES = 512;

  /** Spilling leaves this much free for the coordinator's durable state. */
  private static final long MIN_FREE_DISK_BYTES = 256L << 20;

  /** Tables are equal when they have the same array instances. */
  private record TableKey(ItemsetTable table, long basketCount, long minCount) {}

  private static final class TableEntry {
    final StoredTable table;
    int resultCount;
    int leaseCount;
    long lastUseNanos;

    /** Null while the table is spilled. */
    @Nullable TableKey residentKey;

    TableEntry(StoredTable table) {
      this.table = table;
    }
  }

  private static final class ResultEntry {
    final TableEntry tableEntry;
    final ResultView view;
    int leaseCount;
    long lastUseNanos;

    ResultEntry(TableEntry tableEntry, ResultView view) {
      this.tableEntry = tableEntry;
      this.view = view;
    }

    long getByteCount() {
      return RESULT_OVERHEAD_BYTES + 2L * view.filter().toString().length();
    }
  }

  private final Path spillDirectory;
  private final long memoryBudgetBytes;
  private final long retentionNanos;
  private final Map<String, ResultEntry> resultsById = new HashMap<>();
  private final Map<TableKey, TableEntry> residentTables = new HashMap<>();
  private long residentBytes;

  /** Serializes file writes and deletions, which run without the lock on the maps. */
  private final Object diskLock = new Object();

  /** Deletes the files that an earlier process left in {@code spillDirectory}. */
  ResultStore(Path spillDirectory, QueryApi.Limits limits) throws IOException {
    this.spillDirectory = Files.createDirectories(spillDirectory);
    this.memoryBudgetBytes = limits.resultMemoryBytes();
    this.retentionNanos = limits.resultRetention().toNanos();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(spillDirectory, "*.result")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** Keeps a result in memory until it is closed, which starts the retention time. */
  final class Lease implements AutoCloseable {
    private final ResultEntry result;

    private Lease(ResultEntry result) {
      this.result = result;
      updateLeaseCount(result, 1);
    }

    ResultView getView() {
      return result.view;
    }

    /** Returns all frequent itemsets of the answer. */
    FrequentItemsets loadItemsets() {
      try {
        // The table's lock keeps its entry in step with a concurrent spill.
        synchronized (result.tableEntry.table) {
          FrequentItemsets itemsets = result.tableEntry.table.loadItemsets();
          setResident(result.tableEntry, createKey(itemsets));
          return itemsets;
        }
      } catch (IOException e) {
        LOGGER.warn("cannot read a spilled result", e);
        throw new BordermineException(
            ErrorCode.RESULT_EXPIRED, "the result was lost to a disk error; repeat the query");
      }
    }

    /** Returns the itemsets that the result's request asked for. */
    ItemsetSelection loadSelection() {
      return result.view.keepTop(result.view.selectMatches(loadItemsets()));
    }

    @Override
    public void close() {
      updateLeaseCount(result, -1);
    }
  }

  /** Adds a result, unless {@code id} exists, in which case both must have the same itemsets. */
  synchronized Lease addResult(String id, FrequentItemsets itemsets, ResultView view) {
    ResultEntry result = resultsById.get(id);
    if (result == null) {
      TableEntry tableEntry = residentTables.get(createKey(itemsets));
      if (tableEntry == null) {
        Path file = spillDirectory.resolve(UUID.randomUUID() + ".result");
        tableEntry = new TableEntry(new StoredTable(itemsets, file));
        setResident(tableEntry, createKey(itemsets));
      }
      tableEntry.resultCount++;
      result = new ResultEntry(tableEntry, view);
      resultsById.put(id, result);
      residentBytes += result.getByteCount();
    }
    return new Lease(result);
  }

  /** Returns null if the result has expired or never existed. */
  @Nullable Lease findResult(String id) {
    Lease lease;
    synchronized (this) {
      ResultEntry result = resultsById.get(id);
      if (result == null) {
        return null;
      }
      lease = new Lease(result);
      if (result.tableEntry.residentKey != null) {
        return lease;
      }
    }
    if (!ensureCapacity()) {
      lease.close();
      throw createOverloadError();
    }
    return lease;
  }

  /** Returns whether memory is within the budget, after spilling if necessary. */
  boolean ensureCapacity() {
    return spillTables(memoryBudgetBytes);
  }

  void checkCapacity() {
    if (!ensureCapacity()) {
      throw createOverloadError();
    }
  }

  private BordermineException createOverloadError() {
    return new BordermineException(
        ErrorCode.OVERLOADED,
        "retained results exceed the memory budget of " + memoryBudgetBytes + " bytes");
  }

  /** Deletes expired results, and spills ahead of demand so that requests rarely wait for it. */
  void reclaimMemory() {
    synchronized (diskLock) {
      for (StoredTable table : removeExpiredResults()) {
        try {
          table.deleteFile();
        } catch (IOException e) {
          LOGGER.warn("cannot delete a spilled result", e);
        }
      }
    }
    spillTables(memoryBudgetBytes / 2);
  }

  synchronized long getResidentBytes() {
    return residentBytes;
  }

  /** Returns the tables that no result refers to any more. */
  private synchronized List<StoredTable> removeExpiredResults() {
    long nowNanos = System.nanoTime();
    List<StoredTable> unusedTables = new ArrayList<>();
    for (var results = resultsById.values().iterator(); results.hasNext(); ) {
      ResultEntry result = results.next();
      if (result.leaseCount == 0 && nowNanos - result.lastUseNanos > retentionNanos) {
        results.remove();
        residentBytes -= result.getByteCount();
        if (--result.tableEntry.resultCount == 0) {
          setResident(result.tableEntry, null);
          unusedTables.add(result.tableEntry.table);
        }
      }
    }
    return unusedTables;
  }

  private boolean spillTables(long targetBytes) {
    while (getResidentBytes() > targetBytes) {
      synchronized (diskLock) {
        TableEntry entry = findLeastRecentlyUsedTable();
        if (entry == null || !trySpill(entry)) {
          return getResidentBytes() <= targetBytes;
        }
      }
    }
    return true;
  }

  private boolean trySpill(TableEntry entry) {
    long freeBytes = spillDirectory.toFile().getUsableSpace();
    if (freeBytes - entry.table.getByteCount() < MIN_FREE_DISK_BYTES) {
      return false;
    }
    try {
      synchronized (entry.table) {
        entry.table.spillToFile();
        setResident(entry, null);
      }
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot spill a result to {}: {}", spillDirectory, e.toString());
      return false;
    }
  }

  private synchronized @Nullable TableEntry findLeastRecentlyUsedTable() {
    return residentTables.values().stream()
        .filter(entry -> entry.leaseCount == 0)
        .min(Comparator.comparingLong(entry -> entry.lastUseNanos))
        .orElse(null);
  }

  private synchronized void setResident(TableEntry entry, @Nullable TableKey key) {
    if (entry.residentKey != null) {
      residentTables.remove(entry.residentKey);
      residentBytes -= entry.table.getByteCount();
    }
    entry.residentKey = key;
    if (key != null) {
      residentTables.put(key, entry);
      residentBytes += entry.table.getByteCount();
    }
  }

  private synchronized void updateLeaseCount(ResultEntry result, int change) {
    result.leaseCount += change;
    result.tableEntry.leaseCount += change;
    result.lastUseNanos = System.nanoTime();
    result.tableEntry.lastUseNanos = result.lastUseNanos;
  }

  private static TableKey createKey(FrequentItemsets itemsets) {
    return new TableKey(itemsets.getTable(), itemsets.getBasketCount(), itemsets.getMinCount());
  }

  static FrequentItemsets toItemsets(Answer answer) {
    return new FrequentItemsets(
        answer.itemsets(), answer.cut().getBasketCount(), answer.minCount());
  }
}
