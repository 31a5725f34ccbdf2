package io.bordermine.coordinator.api.delivery;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.bordermine.coordinator.api.admission.BacklogLimit;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.FairScheduler;
import io.bordermine.coordinator.api.admission.ResourceLimit;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.coordinator.results.SharedNdjsonWriter;
import io.bordermine.coordinator.results.SharedTreeWriter;
import io.bordermine.coordinator.results.TreeOptions;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetComparison;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.ItemsetSort;
import io.bordermine.core.analysis.RuleGenerator;
import io.bordermine.core.analysis.RuleKey;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.RuleTable;
import io.bordermine.core.analysis.TableTree;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.system.ProcessExecutors;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cores and the heap memory with which requests store, filter and encode results. */
public final class ResultWorkspace {
  /** Estimates of heap memory. A table that is analyzed also has an index and subset links. */
  private static final long BYTES_PER_ANALYZED_ROW = 80;

  private static final long BYTES_PER_ROW = 32;
  private static final long BYTES_PER_RULE = 128;

  /** A row group and the encoders' pages. */
  private static final long MAX_PARQUET_BUFFER_BYTES = 32 << 20;

  /** A table is useful while an analyst explores it. */
  private static final Duration TABLE_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** A longer page is a download, which is not followed by the next. */
  private static final int MAX_BROWSED_PAGE_ROWS = 1000;

  private static final int MAX_RANKED_ROWS = 1 << 16;

  private record OrderKey(
      Result result,
      ItemsetFilter filter,
      ItemsetSort sort,
      ItemCatalog catalog,
      boolean includeNames) {
    /** The key keeps its result on the heap after that has expired. */
    long estimateByteCount() {
      return ResultView.estimateByteCount(filter) + result.estimateHeapBytes();
    }
  }

  private final ResourceLimit tableMemory;
  private final ResourceLimit ruleMemory;

  private final Cache<Result, FrequentItemsets> tables;
  private final Cache<OrderKey, SortedRows> orders;
  private final SharedNdjsonWriter ndjsonWriter;
  private final SharedTreeWriter treeWriter;

  private final FairScheduler blockScheduler;
  private final FairScheduler analysisScheduler;

  /** Uses {@code memoryBytes} at most, including the reserves of the limits. */
  public ResultWorkspace(long memoryBytes, MemoryAccount account) {
    tableMemory = new ResourceLimit(memoryBytes / 10 * 4, "bytes for filtered itemsets", account);
    ruleMemory = new ResourceLimit(memoryBytes / 10 * 3, "bytes for rules", account);
    tables =
        createCache(
            memoryBytes / 12,
            (_, itemsets) ->
                estimateBytes(
                    itemsets.getTable().getRowCount(),
                    itemsets.getTable().bounds() == null,
                    BYTES_PER_ANALYZED_ROW));
    orders =
        createCache(
            memoryBytes / 24,
            (key, sorted) ->
                key.estimateByteCount() + (sorted.rows().length + 256L) * Integer.BYTES);
    ndjsonWriter = new SharedNdjsonWriter(memoryBytes / 24);
    treeWriter = new SharedTreeWriter(memoryBytes / 24);
    int coreCount = Runtime.getRuntime().availableProcessors();
    Executor threads =
        Executors.newCachedThreadPool(ProcessExecutors.createComputationThreadFactory("result-"));
    // The engine's event loop and consensus keep a core.
    blockScheduler = new FairScheduler(Math.max(2, coreCount - 1), threads);
    analysisScheduler = new FairScheduler(Math.max(1, coreCount / 2), threads);
  }

  private static <K, V> Cache<K, V> createCache(
      long capacityBytes, ToLongBiFunction<K, V> byteCounter) {
    return Caffeine.newBuilder()
        .maximumWeight(capacityBytes)
        // Evicts before a put returns.
        .executor(Runnable::run)
        .weigher((K key, V value) ->
            Math.clamp(byteCounter.applyAsLong(key, value), 0, Integer.MAX_VALUE))
        .expireAfterAccess(TABLE_IDLE_TIMEOUT)
        .scheduler(Scheduler.systemScheduler())
        .build();
  }

  private static long estimateBytes(int rowCount, boolean exact, long bytesPerRow) {
    // The constant covers the objects around an empty table.
    return (rowCount + 16L) * (exact ? 1 : 2) * bytesPerRow;
  }

  public long getCachedBytes() {
    return Stream.of(tables, orders)
            .mapToLong(cache -> cache.policy().eviction().orElseThrow().weightedSize().orElse(0))
            .sum()
        + ndjsonWriter.getCachedBytes()
        + treeWriter.getCachedBytes();
  }

  public Session openSession(ClientConnection connection) {
    return new Session(connection);
  }

  /**
   * Some of the itemsets that match a request.
   *
   * @param omittedUpperBound no listed match beyond {@code topK} has a higher count
   * @param blocks at least one table
   * @param comparison null unless the result is a comparison, whose rows are then here instead
   */
  public record Page(
      int matchCount,
      long omittedUpperBound,
      Iterable<ItemsetTable> blocks,
      @Nullable ItemsetComparison comparison) {}

  /** The work for one reply. What it returns is accounted for until it is closed. */
  public final class Session implements AutoCloseable {
    private final ClientConnection connection;
    private final ResourceLimit.Reservation tableBytes;
    private final ResourceLimit.Reservation ruleBytes;

    private Session(ClientConnection connection) {
      this.connection = connection;
      tableBytes = tableMemory.createReservation(connection);
      ruleBytes = ruleMemory.createReservation(connection);
    }

    /** Calls {@code onIdle} while it waits for the capacity to store and send {@code listing}. */
    public void admitAnswer(ItemsetListing listing, Runnable onIdle) {
      BacklogLimit.ANSWERS.awaitAdmission(this::getBacklog, listing::countRows, onIdle);
    }

    private int getBacklog() {
      return blockScheduler.getBacklog(connection.getClientId());
    }

    Executor getExecutor() {
      return blockScheduler.getExecutor(connection.getClientId());
    }

    public ResultStore.Owner getOwner() {
      return new ResultStore.Owner(connection.getClientId(), getExecutor());
    }

    /** Returns whether there is memory to encode uncompressed blocks ahead of the client. */
    public boolean tryReserveText(ResultRows rows) {
      return tableBytes.tryGrowOptionally(SharedNdjsonWriter.estimateTextBytes(rows));
    }

    public void writeNdjson(ResultRows rows, boolean zstd, OutputStream output) throws IOException {
      ndjsonWriter.writeRows(rows, zstd, getExecutor(), output);
    }

    /** Writes all rows of {@code result}, which has neither a view nor a base. */
    public void writeTree(Result result, TreeOptions options, OutputStream output)
        throws IOException {
      BacklogLimit.DOWNLOADS.awaitAdmission(this::getBacklog, result.rows()::getRowCount, () -> {});
      reserveBytes(SharedTreeWriter.estimateBytes(result.rows(), options));
      treeWriter.writeTree(
          result, options, snapshotTree -> buildTree(result, snapshotTree), getOwner(), output);
    }

    private ItemsetTree buildTree(Result result, Supplier<Optional<ItemsetTree>> snapshotTree) {
      return blockScheduler
          .runInTurn(connection.getClientId(), snapshotTree)
          .orElseGet(() ->
              analyzeResult(
                  result, 0, all -> new TableTree(all.getSource(), result.unlistedUpperBound())));
    }

    /** Without filters, an appendable format is read block by block and needs no reservation. */
    public Page readPage(Result result, PageRequest request) {
      ResultRows matches = request.findStoredMatches(result);
      if (matches == null) {
        return readFilteredPage(result, request);
      }
      ResultRows rows = getStoredPage(matches, request.offset(), request.limit());
      if (request.format().isAppendable() && rows.getRowCount() > 0) {
        return new Page(matches.getRowCount(), 0, rows, null);
      }
      reserveReply(rows.getRowCount(), rows.exact());
      return new Page(matches.getRowCount(), 0, List.of(rows.readTable()), null);
    }

    /**
     * Returns the rows that the view of {@code result} selects, if storing them saves an analysis.
     * Those of an approximate result depend on the token's mask.
     */
    public @Nullable ItemsetTable findViewMatches(Result result) {
      return result.view().keepsAll() || !result.rows().exact() || result.base() != null
          ? null
          : readFilteredPage(result, PageRequest.ALL_ROWS).blocks().iterator().next();
    }

    private ResultRows getStoredPage(ResultRows rows, int offset, int limit) {
      BacklogLimit.DOWNLOADS.awaitAdmission(
          this::getBacklog,
          () -> Math.clamp((long) offset + limit, 0, rows.getRowCount()),
          () -> {});
      return rows.getPage(offset, limit, getExecutor());
    }

    /** Like {@link #readPage}, but sorts all rows once, and keeps their order for further pages. */
    public Page browsePage(Result result, PageRequest request) {
      Page firstRanks = findFirstRanks(result, request);
      if (firstRanks != null) {
        return firstRanks;
      }
      // The command line prints only the first ranks, which need no complete sort.
      if (request.findStoredMatches(result) != null
          || request.limit() == 0
          || request.limit() > MAX_BROWSED_PAGE_ROWS
          || (request.sort().key() == ItemsetSort.Key.RANK && request.offset() == 0)) {
        return readPage(result, request);
      }
      var key =
          new OrderKey(
              result, request.filter(), request.sort(), request.catalog(), request.includeNames());
      SortedRows sorted = orders.getIfPresent(key);
      if (sorted == null) {
        sorted = sortRows(result, request, Integer.MAX_VALUE, (rows, _) -> rows);
        orders.put(key, sorted);
      }
      reserveReply(2 * request.limit(), false);
      return sorted.readPage(result, request, (side, rows) -> side.rows().gatherRows(rows));
    }

    /**
     * The order {@code rank} differs from the stored one only in ties, so an early page needs the
     * rows only up to the end of its last tie. Returns null for any other page.
     */
    private @Nullable Page findFirstRanks(Result result, PageRequest request) {
      ResultRows matches = request.findRankedMatches(result);
      if (matches == null || request.limit() == 0) {
        return null;
      }
      for (long rowCount = 2 * request.getEndRow(); rowCount <= MAX_RANKED_ROWS; rowCount *= 4) {
        reserveReply((int) rowCount, matches.exact());
        ItemsetTable first = getStoredPage(matches, 0, (int) rowCount).readTable();
        int endRow = (int) request.getEndRow();
        if (first.getRowCount() < rowCount
            || first.counts()[first.getRowCount() - 1] < first.counts()[endRow - 1]) {
          ItemsetSelection ranked = new FrequentItemsets(first, 0, 0).selectAll().keepTop(endRow);
          ItemsetTable page = ranked.getPage(request.offset(), request.limit()).toTable();
          return new Page(matches.getRowCount(), 0, List.of(page), null);
        }
      }
      return null;
    }

    private Page readFilteredPage(Result result, PageRequest request) {
      Page page =
          sortRows(
              result,
              request,
              request.getEndRow(),
              (sorted, getTable) ->
                  sorted.readPage(
                      result,
                      request,
                      (side, rows) -> ItemsetSelection.gatherRows(getTable.apply(side), rows)));
      int rowCount = Math.min(page.matchCount(), request.limit());
      reserveReply(result.base() == null ? rowCount : 2 * rowCount, result.rows().exact());
      return page;
    }

    /**
     * Passes at least {@code rowLimit} sorted rows, and the table of each side, to {@code reader}.
     */
    private <T> T sortRows(
        Result result,
        PageRequest request,
        long rowLimit,
        BiFunction<SortedRows, Function<Result, ItemsetTable>, T> reader) {
      Result base = result.base();
      result.checkKind(request.filter());
      Validation.checkArgument(
          base == null || request.filter().kind() == ItemsetKind.ALL,
          "kind needs the itemsets of each scope; pass it when creating the comparison");
      return analyzeResult(
          result,
          0,
          matches -> {
            ItemsetTable table = matches.getSource().getTable();
            ItemsetTable baseTable = base == null ? table : readItemsets(base).getTable();
            ItemsetComparison comparison =
                base == null
                    ? null
                    : ItemsetComparison.ofTables(
                        table, result.basketCountBounds(), baseTable, base.basketCountBounds());
            ItemsetSelection top = result.view().keepTop(matches);
            ItemsetSelection selected = top.filter(request.filter(), request.catalog());
            ItemsetSelection sorted =
                comparison == null
                    ? request.sort().sortItemsets(selected, request.getSortCatalog(), rowLimit)
                    : request.limit() == 0
                        ? selected
                        : request
                            .sort()
                            .sortComparison(
                                selected, comparison, request.getSortCatalog(), rowLimit);
            return reader.apply(
                new SortedRows(
                    sorted.copyRows(0, (int) Math.min(sorted.getRowCount(), rowLimit)),
                    selected.getRowCount(),
                    result.view().topK() == ResultView.NO_TOP_K || result.rows().exact()
                        ? 0
                        : matches.computeStableBoundOutside(top),
                    comparison != null && comparison.hasIntervals()),
                side -> side.equals(result) ? table : baseTable);
          });
    }

    /** Returns the itemsets of {@code request} in a source that has all their subsets. */
    public ItemsetSelection selectWithSubsets(
        Result result, PageRequest request, SubsetCountSource counter) {
      ItemsetSelection selected =
          analyzeResult(
              result,
              0,
              matches ->
                  result.view().keepTop(matches).filter(request.filter(), request.catalog()));
      Result.SubsetSource source = result.subsetSource();
      return source == null
          ? selected
          : selected.countSubsets(subsets -> {
            ruleBytes.resize(estimateBytes(subsets.size(), result.rows().exact(), BYTES_PER_RULE));
            return counter.countItemsets(subsets, source, result);
          });
    }

    /** Takes the outcome of {@link #selectWithSubsets}, and the key of an extra measure. */
    public RuleTable generateRules(
        Result result, ItemsetSelection itemsets, RuleQuery query, @Nullable RuleKey key) {
      IntConsumer reserveRules =
          ruleCount ->
              ruleBytes.resize(estimateBytes(ruleCount, result.rows().exact(), BYTES_PER_RULE));
      IntConsumer onProgress =
          ruleCount ->
              analysisScheduler.yieldTurn(
                  connection.getClientId(),
                  () -> {
                    connection.checkConnected();
                    reserveRules.accept(ruleCount);
                  });

      RuleTable rules =
          analysisScheduler.runInTurn(
              connection.getClientId(),
              () -> RuleGenerator.generateRules(itemsets, query, key, onProgress));
      reserveRules.accept(rules.getRowCount());
      reserveBytes(0);
      return rules;
    }

    /**
     * Applies {@code analysis} to the itemsets that match the result's filter.
     *
     * @param otherRowCount the further rows that {@code analysis} reads
     */
    public <T> T analyzeResult(
        Result result, int otherRowCount, Function<ItemsetSelection, T> analysis) {
      return analyzeResult(result, otherRowCount, 0, analysis);
    }

    /** Also reserves {@code exactRowCount} rows that have no bounds, even if {@code result} has. */
    public <T> T analyzeResult(
        Result result,
        int otherRowCount,
        int exactRowCount,
        Function<ItemsetSelection, T> analysis) {
      reserveBytes(
          BYTES_PER_ANALYZED_ROW * exactRowCount
              + estimateBytes(
                  result.rows().getRowCount() + otherRowCount,
                  result.rows().exact(),
                  BYTES_PER_ANALYZED_ROW));
      // The analysis would store missing rows on one thread.
      var _ = result.rows().getPage(0, Integer.MAX_VALUE, getExecutor());
      return analysisScheduler.runInTurn(
          connection.getClientId(),
          () -> analysis.apply(result.view().selectMatches(readItemsets(result))));
    }

    private FrequentItemsets readItemsets(Result result) {
      return tables.get(
          result.withView(ResultView.ALL), whole -> whole.readItemsets(getExecutor()));
    }

    /** Accounts only for the {@code rowCount} rows that remain to be sent. */
    public void reserveReply(int rowCount, boolean exact) {
      long byteCount = estimateBytes(rowCount, exact, BYTES_PER_ROW);
      reserveBytes(byteCount + Math.min(byteCount, MAX_PARQUET_BUFFER_BYTES));
    }

    /**
     * A table above the budget is analyzed alone. Its estimate then needs no margin, which is at
     * least a quarter; see journal/decisions/memory-account.md.
     */
    private void reserveBytes(long byteCount) {
      long capacity = tableMemory.getCapacity();
      tableBytes.resizeWithExcess(byteCount - Math.max(0, byteCount - capacity) / 4, capacity);
    }

    @Override
    public void close() {
      tableBytes.close();
      ruleBytes.close();
    }
  }
}
