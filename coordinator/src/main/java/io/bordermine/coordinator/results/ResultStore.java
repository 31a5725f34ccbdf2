package io.bordermine.coordinator.results;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.core.result.Widening;
import io.bordermine.runtime.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each result for the retention time after its last use. Results of one snapshot share their
 * rows. Above three quarters of the memory budget, rows that can be stored again are discarded.
 * Then the oldest of the rest are spilled to disk, from where they are still read. No result is
 * dropped early: as the {@link RetentionBudget} fills, new work is refused.
 */
public final class ResultStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultStore.class);

  /** Long enough for the watches at one cut to share their rows. */
  private static final Duration TEMPORARY_RETENTION = Duration.ofMillis(500);

  /** A smaller filter is never refused. */
  private static final long SMALL_VIEW_BYTES = 4096;

  /** Packed snapshots keep plans and bases on the heap, up to the memory budget divided by this. */
  private static final int PACKING_BUDGET_DIVISOR = 3;

  /** Saved results that are loaded take heap up to the memory budget divided by this. */
  private static final int CACHE_BUDGET_DIVISOR = 4;

  private static final int RESULT_OVERHEAD_BYTES = 512;
  private static final long STORED_BYTES_PER_ROW = 9;
  private static final long BYTES_PER_POSITION = 56;

  /** The client that a result is charged to, and the threads that store its rows. */
  public record Owner(String clientId, Executor executor) {}

  private static final class Entry {
    final String clientId;
    final Result result;
    final String description;
    final List<BlockStorage> storages;
    final Duration retention;

    /** The heap of a result that can be loaded again; 0 for any other. */
    long cachedBytes;

    /** Where a save must check the scopes of the result. */
    final List<UncheckedScope> uncheckedScopes = new ArrayList<>();

    /** Analysts may not read the result at any other {@code minDisclosedCount}. */
    volatile SettingRange permittedSettings = SettingRange.ALL;

    /** Where the sites have the baskets of an answer. */
    volatile Result.@Nullable SiteSubsets baskets;

    /** The largest complete sums so far, because each page of a sorted result needs all. */
    volatile SoftReference<@Nullable ItemsetValues> values = new SoftReference<>(null);

    MemoryAccount.Reservation mappingReservation = () -> {};

    int leaseCount;
    long lastUseNanos;

    Entry(
        String clientId,
        Result result,
        String description,
        List<BlockStorage> storages,
        Duration retention) {
      this.clientId = clientId;
      this.description = description;
      this.result = result;
      this.storages = storages;
      this.retention = retention;
    }

    long getOverheadBytes() {
      return cachedBytes > 0
          ? 0
          : (long) RESULT_OVERHEAD_BYTES
              + description.length()
              + BYTES_PER_POSITION
                  * Stream.concat(
                          uncheckedScopes.stream().map(UncheckedScope::baskets),
                          Stream.ofNullable(baskets))
                      .mapToLong(scope -> scope.sites().size())
                      .sum();
    }

    long getViewBytes() {
      return cachedBytes > 0 ? 0 : result.view().estimateByteCount();
    }
  }

  /** The baskets of a result, and the {@link Answer#partialSites} of its counts. */
  public record UncheckedScope(Result.SiteSubsets baskets, Set<String> partialSites) {}

  private final Path spillDirectory;
  private final RetentionBudget budget;
  private final Duration retention;
  private final Map<String, Entry> entriesById = new HashMap<>();
  private final Map<String, Set<Entry>> entriesByClient = new HashMap<>();
  private final Map<CountSnapshot, SortedSnapshot> sortedSnapshots = new WeakHashMap<>();

  /** In order of creation. */
  private final Map<BlockStorage, Integer> referenceCounts = new LinkedHashMap<>();

  /** In order of creation. */
  private final Set<SortedSnapshot> packedSnapshots = new LinkedHashSet<>();

  /** The estimated size of the rows that each client's requests are storing. */
  private final Map<String, Long> pendingBytesByClient = new HashMap<>();

  private long storageCount;
  private long cachedBytes;

  /** Deletes the files that an earlier process left in {@code spillDirectory}. */
  public ResultStore(
      Path spillDirectory, long memoryBudgetBytes, Duration retention, MemoryAccount account)
      throws IOException {
    this.spillDirectory = Files.createDirectories(spillDirectory);
    budget = new RetentionBudget(memoryBudgetBytes, spillDirectory, account);
    this.retention = retention;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(spillDirectory, "*.result")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** Keeps a result until it is closed, which starts the retention time. */
  public final class Lease implements AutoCloseable {
    private final Entry entry;
    private Result result;

    private Lease(Entry entry) {
      this.entry = entry;
      result = entry.result;
      entry.leaseCount++;
    }

    public Result getResult() {
      return result;
    }

    /** Returns the JSON object that says which question and cut the result answers. */
    public String getDescription() {
      return entry.description;
    }

    /**
     * Records that the result has counts of {@code scope}, which no check at {@code cut} has
     * permitted to analysts.
     */
    public void addUncheckedScope(
        QueryEngine.Scope scope, QueryEngine.AnsweredCut cut, Set<String> partialSites) {
      synchronized (ResultStore.this) {
        chargeEntry(entry, -1);
        entry.uncheckedScopes.add(
            new UncheckedScope(Result.SiteSubsets.of(cut, scope), partialSites));
        chargeEntry(entry, 1);
      }
    }

    /** Returns null for a result that is saved, or is no answer to a query. */
    public Result.@Nullable SiteSubsets findBaskets() {
      return entry.baskets;
    }

    public void setBaskets(QueryEngine.Scope scope, QueryEngine.AnsweredCut cut) {
      synchronized (ResultStore.this) {
        chargeEntry(entry, -1);
        entry.baskets = Result.SiteSubsets.of(cut, scope);
        chargeEntry(entry, 1);
      }
    }

    public @Nullable ItemsetValues findValues() {
      return entry.values.get();
    }

    public void cacheValues(ItemsetValues values) {
      ItemsetValues cached = findValues();
      if (cached == null || cached.sumsByItemset().size() <= values.sumsByItemset().size()) {
        entry.values = new SoftReference<>(values);
      }
    }

    public void limitSettings(SettingRange range) {
      synchronized (ResultStore.this) {
        entry.permittedSettings = entry.permittedSettings.intersect(range);
      }
    }

    public SettingRange getPermittedSettings() {
      return entry.permittedSettings;
    }

    public List<UncheckedScope> listUncheckedScopes() {
      synchronized (ResultStore.this) {
        return List.copyOf(entry.uncheckedScopes);
      }
    }

    @Override
    public void close() {
      synchronized (ResultStore.this) {
        entry.leaseCount--;
        entry.lastUseNanos = System.nanoTime();
      }
    }
  }

  /**
   * Retains the rows of {@code answer}. Those of a large one are stored only when they are read.
   *
   * @param id null for a result that is needed only during the lease
   */
  public Lease addAnswer(
      @Nullable String id,
      String description,
      Answer answer,
      QueryEngine.Scope scope,
      ResultView view,
      Owner owner) {
    return addAnswer(id, description, answer, scope, view, answer.restriction().maxLength(), owner);
  }

  /** Also takes the {@link Result#searchedLength}. */
  public Lease addAnswer(
      @Nullable String id,
      String description,
      Answer answer,
      QueryEngine.Scope scope,
      ResultView view,
      int searchedLength,
      Owner owner) {
    Executor executor = owner.executor();
    ItemsetListing listing = answer.listing();
    CountSnapshot snapshot = listing.snapshot();
    SortedSnapshot sorted =
        retainSnapshot(
            snapshot, new IncludedItems(snapshot.getItemNames(), answer.restriction().include()));
    List<BlockStorage> storages = new ArrayList<>(sorted.getStorages());
    storages.add(createStorage());
    long pendingBytes = 0;
    try {
      int rowCount = snapshot.countItemsets(listing.minEstimate());
      if (id != null) {
        pendingBytes =
            admitRows(
                owner.clientId(),
                sorted.countUnstoredRows(rowCount) + listing.extraIndexes().length);
      }
      startPacking(sorted, listing, id == null ? 0 : rowCount, executor);
      try (var _ = budget.reserveSorting(snapshot, sorted.countUnstoredRows(rowCount))) {
        sorted.retainRows(snapshot, listing.minEstimate(), executor);
      }
      var rows =
          new ResultRows(
              sorted.getItemNames(),
              new SortedSnapshot.Prefix(
                  sorted, rowCount, listing.minEstimate(), IntList.of(listing.extraIndexes())),
              sorted.storeItemsets(
                  snapshot,
                  snapshot.sortIndexes(listing.extraIndexes()),
                  storages.getLast(),
                  executor),
              listing.exact(),
              listing.widening(),
              Disclosure.UNRESTRICTED);
      var result =
          new Result(
              rows,
              answer.basketCount(),
              answer.getBasketCountBounds(scope),
              answer.minCount(),
              answer.unlistedUpperBound(),
              searchedLength,
              answer.restriction().omitsSubsets()
                  ? Result.SiteSubsets.of(answer.toAnsweredCut(), scope)
                  : null,
              view,
              null,
              null);
      if (id != null) {
        var entry = new Entry(owner.clientId(), result, description, storages, retention);
        entry.mappingReservation = budget.reserveMapping(scope.baskets(), view.catalog());
        return addEntry(id, entry);
      }
      // Only the lease has the filter, which is charged to its request.
      Lease lease =
          addEntry(
              UUID.randomUUID().toString(),
              new Entry(
                  owner.clientId(),
                  result.withView(ResultView.ALL),
                  description,
                  storages,
                  TEMPORARY_RETENTION));
      lease.result = result;
      return lease;
    } finally {
      addReferences(storages, -1);
      addPendingBytes(owner.clientId(), -pendingBytes);
    }
  }

  /**
   * Repeats the check of a client's share, which concurrent requests all pass before their sizes
   * are known. Returns the bytes that are now pending.
   */
  private long admitRows(String clientId, int rowCount) {
    if (rowCount <= RowBlock.MAX_ROW_COUNT) {
      return 0;
    }
    synchronized (this) {
      checkShare(clientId);
      addPendingBytes(clientId, STORED_BYTES_PER_ROW * rowCount);
    }
    return STORED_BYTES_PER_ROW * rowCount;
  }

  private synchronized void addPendingBytes(String clientId, long change) {
    budget.pendingBytes.addAndGet(change);
    if (pendingBytesByClient.merge(clientId, change, Long::sum) == 0) {
      pendingBytesByClient.remove(clientId);
    }
  }

  private void checkShare(String clientId) {
    budget.checkRows(() -> countClientBytes(clientId));
  }

  private synchronized long countClientBytes(String clientId) {
    return sumClientBytes(clientId, this::getChargedBytes)
        + pendingBytesByClient.getOrDefault(clientId, 0L);
  }

  /**
   * Stores the itemsets of {@code table}, unless {@code id} exists, which must have the same ones.
   */
  public Lease addItemsets(String id, ItemsetTable table, Owner owner) {
    return storeResult(
        id,
        "{}",
        owner,
        writer ->
            Result.ofRows(
                writer.storeTables(table.itemNames(), List.of(table), true),
                0,
                CountInterval.ofCount(0),
                0,
                ResultView.ALL,
                null));
  }

  /** Stores the rows of a new result. */
  public interface RowWriter {
    /** Unless {@code exact}, the rows are read with their bounds. */
    ResultRows storeTables(String[] itemNames, Iterable<ItemsetTable> tables, boolean exact);
  }

  /**
   * Stores the result that {@code builder} creates, unless {@code id} exists. Fails with {@code
   * OVERLOADED} if the owner has exceeded its share since its request began.
   */
  public Lease addResult(
      String id, String description, Owner owner, Function<RowWriter, Result> builder) {
    checkShare(owner.clientId());
    return storeResult(id, description, owner, builder);
  }

  private Lease storeResult(
      String id, String description, Owner owner, Function<RowWriter, Result> builder) {
    Lease existing = findResult(id);
    if (existing != null) {
      return existing;
    }
    List<BlockStorage> storages = List.of(createStorage());
    try {
      Result result =
          builder.apply((itemNames, tables, exact) -> {
            List<RowBlock> blocks = new ArrayList<>();
            for (ItemsetTable table : tables) {
              blocks.addAll(
                  RowBlock.storeRows(
                      table.getRowCount(),
                      (from, to) -> Tables.sliceRows(table, from, to),
                      storages.getFirst(),
                      owner.executor()));
            }
            return new ResultRows(
                itemNames, null, blocks, exact, Widening.NONE, Disclosure.UNRESTRICTED);
          });
      return addEntry(id, new Entry(owner.clientId(), result, description, storages, retention));
    } finally {
      addReferences(storages, -1);
    }
  }

  /**
   * Keeps a result whose rows are stored elsewhere, unless {@code id} exists. Drops others of that
   * kind to make room. If they are in use, only the returned lease has the result.
   *
   * @param reserveBytes charges such a result to its request, and may throw
   */
  public Lease cacheResult(
      String id, String description, String clientId, Result result, LongConsumer reserveBytes) {
    var entry = new Entry(clientId, result, description, List.of(), retention);
    entry.cachedBytes = entry.getOverheadBytes() + result.estimateHeapBytes();
    synchronized (this) {
      // One result above the budget is loaded alone.
      if (entriesById.containsKey(id)
          || evictCachedResults(
              Math.max(0, budget.memoryBytes / CACHE_BUDGET_DIVISOR - entry.cachedBytes))) {
        return addEntry(id, entry);
      }
    }
    reserveBytes.accept(entry.cachedBytes);
    return new Lease(entry);
  }

  /** Returns whether the cache is now within {@code targetBytes}. */
  private boolean evictCachedResults(long targetBytes) {
    if (cachedBytes <= targetBytes) {
      return true;
    }
    for (String id :
        entriesById.entrySet().stream()
            .filter(named -> named.getValue().cachedBytes > 0 && named.getValue().leaseCount == 0)
            .sorted(Comparator.comparingLong(named -> named.getValue().lastUseNanos))
            .map(Map.Entry::getKey)
            .toList()) {
      releaseEntry(requireNonNull(entriesById.remove(id)));
      if (cachedBytes <= targetBytes) {
        return true;
      }
    }
    return false;
  }

  private void releaseEntry(Entry entry) {
    entry.mappingReservation.close();
    requireNonNull(entriesByClient.get(entry.clientId)).remove(entry);
    chargeEntry(entry, -1);
  }

  /** Returns null if the result has expired or never existed. */
  public synchronized @Nullable Lease findResult(String id) {
    Entry entry = entriesById.get(id);
    return entry == null ? null : new Lease(entry);
  }

  /**
   * Fails with {@code OVERLOADED} unless the client may retain a result with {@code view}, after
   * spilling if necessary.
   */
  public void checkCapacity(String clientId, ResultView view) {
    if (!spillRows(budget.memoryBytes)) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "retained results exceed the memory budget of " + budget.memoryBytes + " bytes");
    }
    checkShare(clientId);
    if (view.estimateByteCount() > SMALL_VIEW_BYTES) {
      budget.checkViews(() -> sumClientBytes(clientId, Entry::getViewBytes));
    }
  }

  private synchronized long sumClientBytes(String clientId, ToLongFunction<Entry> getBytes) {
    return entriesByClient.getOrDefault(clientId, Set.of()).stream().mapToLong(getBytes).sum();
  }

  /** Shared rows are divided among the results that refer to them. */
  private synchronized long getChargedBytes(Entry entry) {
    return entry.getOverheadBytes()
        + entry.storages.stream()
            .mapToLong(
                storage -> storage.getStoredBytes() / requireNonNull(referenceCounts.get(storage)))
            .sum();
  }

  /** Deletes expired results, and spills ahead of demand so that requests rarely wait for it. */
  public void reclaimMemory() {
    removeExpiredResults().forEach(BlockStorage::deleteBlocks);
    spillRows(budget.memoryBytes / 4 * 3);
  }

  /** Returns the heap of the filters, the loaded saved results, and the plans and bases. */
  public synchronized long getHeapBytes() {
    return budget.viewBytes.get()
        + cachedBytes
        + PackingBudget.countRetainedBytes(listPackedSnapshots());
  }

  private synchronized List<PackedSnapshot> listPackedSnapshots() {
    return packedSnapshots.stream().map(sorted -> requireNonNull(sorted.getPacked())).toList();
  }

  public long getResidentBytes() {
    return budget.residentBytes.get();
  }

  @Override
  public void close() {
    listStorages().forEach(BlockStorage::deleteBlocks);
  }

  private synchronized List<BlockStorage> listStorages() {
    return List.copyOf(referenceCounts.keySet());
  }

  /** The caller holds the first reference. */
  private synchronized BlockStorage createStorage() {
    var storage = new BlockStorage(spillDirectory.resolve(storageCount++ + ".result"), budget);
    referenceCounts.put(storage, 1);
    return storage;
  }

  private synchronized SortedSnapshot retainSnapshot(
      CountSnapshot snapshot, IncludedItems includedItems) {
    SortedSnapshot sorted = sortedSnapshots.get(snapshot);
    if (sorted != null && isRetained(sorted)) {
      addReferences(sorted.getStorages(), 1);
    } else {
      sorted = new SortedSnapshot(snapshot, createStorage(), createStorage(), includedItems);
      sortedSnapshots.put(snapshot, sorted);
    }
    return sorted;
  }

  private boolean isRetained(SortedSnapshot sorted) {
    return referenceCounts.containsKey(sorted.getStorages().getFirst());
  }

  /** Packs the rows of {@code listing} without delaying its answer, unless they must be stored. */
  private void startPacking(
      SortedSnapshot sorted, ItemsetListing listing, int retainedRowCount, Executor executor) {
    Runnable packing;
    synchronized (this) {
      long[] base =
          sorted.getPacked() != null
              ? null
              : new PackingBudget(budget.memoryBytes / PACKING_BUDGET_DIVISOR)
                  .findBase(listing.snapshot(), retainedRowCount, listPackedSnapshots());
      if (base != null) {
        sorted.deferRows(listing.snapshot(), base);
        packedSnapshots.add(sorted);
      }
      packing = sorted.addListing(listing);
      if (packing == null) {
        return;
      }
      addReferences(sorted.getStorages(), 1);
    }
    executor.execute(() -> {
      try {
        packing.run();
      } finally {
        addReferences(sorted.getStorages(), -1);
      }
    });
  }

  private synchronized void discardUnleasedRows(long targetBytes) {
    Set<SortedSnapshot> leased = new HashSet<>();
    for (Entry entry : entriesById.values()) {
      SortedSnapshot.Prefix prefix = entry.result.rows().prefix();
      if (entry.leaseCount > 0 && prefix != null) {
        leased.add(prefix.snapshot());
      }
    }
    for (SortedSnapshot sorted : packedSnapshots) {
      if (getResidentBytes() > targetBytes && !leased.contains(sorted)) {
        sorted.discardRows();
      }
    }
  }

  private synchronized void addReferences(List<BlockStorage> storages, int change) {
    storages.forEach(storage -> referenceCounts.merge(storage, change, Integer::sum));
  }

  private synchronized Lease addEntry(String id, Entry entry) {
    Entry existing = entriesById.putIfAbsent(id, entry);
    if (existing != null) {
      entry.mappingReservation.close();
      return new Lease(existing);
    }
    entriesByClient.computeIfAbsent(entry.clientId, _ -> new HashSet<>()).add(entry);
    chargeEntry(entry, 1);
    return new Lease(entry);
  }

  /** {@code sign} is -1 for an entry that has expired. */
  private void chargeEntry(Entry entry, int sign) {
    addReferences(entry.storages, sign);
    budget.residentBytes.addAndGet(sign * entry.getOverheadBytes());
    budget.viewBytes.addAndGet(sign * entry.getViewBytes());
    cachedBytes += sign * entry.cachedBytes;
  }

  /** Returns the storages that no result refers to any more. */
  private synchronized List<BlockStorage> removeExpiredResults() {
    long nowNanos = System.nanoTime();
    for (var entries = entriesById.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.leaseCount == 0 && nowNanos - entry.lastUseNanos > entry.retention.toNanos()) {
        entries.remove();
        releaseEntry(entry);
      }
    }
    entriesByClient.values().removeIf(Set::isEmpty);
    List<BlockStorage> unused =
        referenceCounts.entrySet().stream()
            .filter(count -> count.getValue() == 0)
            .map(Map.Entry::getKey)
            .toList();
    unused.forEach(referenceCounts::remove);
    packedSnapshots.removeIf(sorted -> !isRetained(sorted));
    sortedSnapshots.values().removeIf(sorted -> !isRetained(sorted));
    return unused;
  }

  private boolean spillRows(long targetBytes) {
    if (getResidentBytes() <= targetBytes) {
      return true;
    }
    discardUnleasedRows(targetBytes);
    try {
      for (BlockStorage storage : listStorages()) {
        long byteCount = storage.getResidentBytes();
        if (getResidentBytes() <= targetBytes
            || (byteCount > 0 && byteCount > budget.getFreeDiskBytes())) {
          break;
        }
        storage.spillBlocks();
      }
    } catch (IOException e) {
      LOGGER.warn("cannot spill a result to {}: {}", spillDirectory, e.toString());
    }
    return getResidentBytes() <= targetBytes;
  }
}
