package io.bordermine.coordinator.results;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.ZstdInputStream;
import io.bordermine.client.TreeParser;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Membership;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.runtime.MemoryAccount;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large results are retained as packed counts, and their rows are stored when they are read. */
@Timeout(120)
class ResultStoreTest {
  private static final int ITEM_COUNT = 200_000;
  private static final long MEMORY_BYTES = 32 << 20;
  private static final int RESULT_COUNT = 40;

  private final MemoryAccount account = new MemoryAccount(4 * MEMORY_BYTES);
  private final Path directory;
  @AutoClose private final ResultStore store;
  private final Random random = new Random(1);
  private final Plan plan =
      Plan.EMPTY.extend(
          new PlanDelta(
              0,
              IntStream.range(0, ITEM_COUNT).mapToObj("i%06d"::formatted).toList(),
              new long[0],
              new int[0]));

  ResultStoreTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    store = new ResultStore(directory, MEMORY_BYTES, Duration.ofMinutes(5), account);
  }

  @Test
  void pageOfEachCutCostsLittleAndEveryResultStaysReadable() throws IOException {
    long[] counts = random.longs(plan.size(), 1, 1 << 20).toArray();
    List<Integer> expectedHashes = new ArrayList<>();
    List<WeakReference<CountSnapshot>> snapshots = new ArrayList<>();
    for (int cut = 0; cut < RESULT_COUNT; cut++) {
      random.ints(100, 1, plan.size()).forEach(index -> counts[index]++);
      ItemsetListing listing = createListing(counts.clone(), cut % 2 == 0);
      expectedHashes.add(computeHash(listing.toTable()));
      snapshots.add(new WeakReference<>(listing.snapshot()));
      try (var lease = addResult(cut, listing)) {
        assertEquals(
            10, lease.getResult().rows().getPage(0, 10, Runnable::run).readTable().getRowCount());
      }
    }
    assertTrue(
        store.getResidentBytes() < RESULT_COUNT * ITEM_COUNT / 2,
        "bytes: " + store.getResidentBytes());

    while (!snapshots.stream().allMatch(snapshot -> snapshot.refersTo(null))) {
      System.gc();
    }
    // All rows together exceed the budget, so the second pass stores them again.
    for (int pass = 0; pass < 2 * RESULT_COUNT; pass++) {
      try (var lease = requireNonNull(store.findResult("r" + pass % RESULT_COUNT))) {
        store.reclaimMemory();
        assertEquals(
            expectedHashes.get(pass % RESULT_COUNT),
            computeHash(lease.getResult().rows().readTable()));
      }
    }
    assertTrue(store.getResidentBytes() <= MEMORY_BYTES);
    try (Stream<Path> files = Files.list(directory)) {
      assertEquals(List.of(), files.toList());
    }
  }

  @Test
  void higherThresholdsAndWidenedAnswersStoreNoRows() {
    var snapshot = new CountSnapshot(plan, random.longs(plan.size(), 1, 1000).toArray());
    long byteCount = readAllRows(0, ItemsetListing.ofExact(snapshot, 1));
    readAllRows(1, ItemsetListing.ofExact(snapshot, 333));
    assertEquals(
        (double) byteCount,
        (double) readAllRows(2, ItemsetListing.ofExact(snapshot, 1).widen(5, 9, 1 << 30)),
        2000);
    assertTrue(byteCount > ITEM_COUNT && byteCount < 12 * ITEM_COUNT, "bytes: " + byteCount);
  }

  @Test
  void everyThresholdOfASnapshotOutlivesItAndItsRows() {
    long[] counts = random.longs(plan.size(), -1, 1 << 20).toArray();
    int firstBoundedIndex = ITEM_COUNT / 2;
    long[] lower = Arrays.stream(counts).skip(firstBoundedIndex).map(count -> count / 2).toArray();
    long[] upper = Arrays.stream(counts).skip(firstBoundedIndex).map(count -> count + 9).toArray();
    var snapshot = new CountSnapshot(plan, counts.clone(), lower, upper, firstBoundedIndex);
    List<Integer> expectedHashes = new ArrayList<>();
    List<Integer> expectedTreeHashes = new ArrayList<>();
    // The first result is stored at once, and the third adds no band.
    for (long minCount : List.of(1_040_000, 500_000, 900_000, 2000, 0)) {
      int[] extraIndexes =
          minCount == 0 ? new int[0] : snapshot.selectIndexes(minCount - 900, minCount - 800);
      var listing = new ItemsetListing(snapshot, minCount, extraIndexes, false);
      try (var lease = addResult(expectedHashes.size(), listing)) {
        expectedTreeHashes.add(computeTreeHash(lease));
      }
      expectedHashes.add(computeHash(listing.toTable()));
    }
    var reference = new WeakReference<>(snapshot);
    snapshot = null;
    while (!reference.refersTo(null)) {
      System.gc();
    }
    for (int index = 0; index < expectedHashes.size(); index++) {
      try (var lease = requireNonNull(store.findResult("r" + index))) {
        assertEquals(expectedHashes.get(index), computeHash(lease.getResult().rows().readTable()));
        assertEquals(expectedTreeHashes.get(index), computeTreeHash(lease));
      }
    }
  }

  @Test
  void secondDownloadEncodesNothing() throws IOException {
    // The cache holds three trees, so it is full of those that have been read.
    var writer = new SharedTreeWriter(16L * ITEM_COUNT);
    for (int cut = 0; cut < 8; cut++) {
      ItemsetListing listing = createListing(random.longs(plan.size(), 1, 1 << 20).toArray(), true);
      var options = new TreeOptions("r" + cut, true, false, null, null);
      var output = new ByteArrayOutputStream();
      try (var lease = addResult(cut, listing)) {
        Result result = lease.getResult();
        writer.writeTree(
            result,
            options,
            snapshotTree -> snapshotTree.get().orElseThrow(),
            new ResultStore.Owner("first", Runnable::run),
            OutputStream.nullOutputStream());
        var owner = new ResultStore.Owner("second", _ -> Assertions.fail());
        writer.writeTree(result, options, _ -> Assertions.fail(), owner, output);
      }
      ItemsetTable table = TreeParser.parseTree(new ByteArrayInputStream(output.toByteArray()));
      Assertions.assertArrayEquals(listing.toTable().counts(), table.counts());
    }
  }

  /** Each mapping takes 4.8 MB of a budget of 16 MiB. */
  @Test
  void mappingsOfResultsAreChargedOnceAndLimited() {
    Map<String, String> values =
        IntStream.range(0, 100_000).boxed().collect(Collectors.toMap(String::valueOf, _ -> "a"));
    var shared = new ItemMapping(values);
    BiConsumer<Integer, ItemMapping> adder =
        (index, mapping) ->
            addResult(
                index,
                createListing(new long[plan.size()], true),
                new QueryEngine.Scope(Set.of(), new PlanScope(BasketPredicate.ALL, mapping)));
    IntStream.range(0, 10).forEach(index -> adder.accept(index, shared));
    IntStream.range(10, 12).forEach(index -> adder.accept(index, new ItemMapping(values)));
    var error =
        assertThrows(BordermineException.class, () -> adder.accept(12, new ItemMapping(values)));
    assertEquals(ErrorCode.OVERLOADED, error.getCode());
    assertNull(store.findResult("r12"));
  }

  @Test
  void concurrentFirstPagesWaitForTheMemoryOfTheirSnapshots() throws Exception {
    long[] counts = random.longs(plan.size(), 1, 1 << 20).toArray();
    var sortingCount = new AtomicInteger();
    var sortPermits = new Semaphore(0);
    Executor blockedExecutor =
        task -> {
          sortingCount.incrementAndGet();
          sortPermits.acquireUninterruptibly();
          task.run();
        };
    List<FutureTask<Integer>> pages = new ArrayList<>();
    for (int cut = 0; cut < RESULT_COUNT; cut++) {
      ResultRows rows = addResult(cut, createListing(counts.clone(), true)).getResult().rows();
      pages.add(new FutureTask<>(() -> rows.getPage(0, 10, blockedExecutor).getRowCount()));
    }
    List<Thread> readers = pages.stream().map(Thread.ofPlatform().daemon()::start).toList();
    while (!readers.stream().allMatch(reader -> reader.getState() == Thread.State.WAITING)) {
      Thread.sleep(1);
    }
    long snapshotBytes = (long) sortingCount.get() * Long.BYTES * ITEM_COUNT;
    sortPermits.release(Integer.MAX_VALUE);

    for (FutureTask<Integer> page : pages) {
      assertEquals(10, page.get());
    }
    assertTrue(snapshotBytes <= MEMORY_BYTES / 2, "bytes: " + snapshotBytes);
    assertEquals(0, account.getTotalBytes());
  }

  /** If few names are long, only the first block exceeds its limit. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "10, false", "10, true"})
  void downloadOfLongNamesEncodesNoMoreAheadThanItReserves(int longNameDivisor, boolean zstd)
      throws IOException {
    int itemCount = 20_000;
    List<String> names =
        IntStream.range(0, itemCount)
            .mapToObj(item ->
                random
                    .ints(item < itemCount / longNameDivisor ? 1000 : 12, 'a', 'z')
                    .mapToObj(Character::toString)
                    .collect(Collectors.joining()))
            .toList();
    long[] counts = LongStream.rangeClosed(0, itemCount).map(index -> 100_000 - index).toArray();
    ItemsetListing listing =
        ItemsetListing.ofExact(
            new CountSnapshot(
                Plan.EMPTY.extend(new PlanDelta(0, names, new long[0], new int[0])), counts),
            1);
    var expected = new ByteArrayOutputStream();
    OutputFormat.NDJSON.write(ResultColumns.ofItemsets(listing.toTable(), 0, null), expected);
    var largestWrite = new AtomicInteger();
    var output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            largestWrite.accumulateAndGet(length, Math::max);
            super.write(bytes, offset, length);
          }
        };
    try (var lease = addResult(0, listing)) {
      ResultRows rows = lease.getResult().rows().getPage(0, itemCount, Runnable::run);
      new SharedNdjsonWriter(0).writeRows(rows, zstd, Runnable::run, output);
      long blockBytes =
          SharedNdjsonWriter.estimateTextBytes(
              rows.getPage(0, RowBlock.MAX_ROW_COUNT, Runnable::run));
      assertTrue(largestWrite.get() <= (zstd ? 1 << 19 : blockBytes), "bytes: " + largestWrite);
    }
    InputStream text = new ByteArrayInputStream(output.toByteArray());
    Assertions.assertArrayEquals(
        expected.toByteArray(), (zstd ? new ZstdInputStream(text) : text).readAllBytes());
  }

  private static int computeTreeHash(ResultStore.Lease lease) {
    try (var reader = lease.getResult().rows().openReader()) {
      ItemsetTree tree = requireNonNull(lease.getResult().rows().findSnapshotTree(0, reader));
      return IntStream.range(0, tree.getBatchCount())
          .mapToObj(index -> computeHash(tree.readBatch(index).toTable(tree.getItemNames())))
          .toList()
          .hashCode();
    }
  }

  /** Returns the resident bytes afterwards. */
  private long readAllRows(int cut, ItemsetListing listing) {
    try (var lease = addResult(cut, listing)) {
      assertEquals(listing.countRows(), lease.getResult().rows().readTable().getRowCount());
    }
    return store.getResidentBytes();
  }

  /** An exception there would halt the coordinator. */
  @Test
  void warmUpDeliversItsResults() {
    Assertions.assertDoesNotThrow(DeliveryWarmUp::deliverResults);
  }

  @Test
  void smallPartOfAPlanIsPacked() {
    long[] counts = random.longs(plan.size(), 1, 1 << 20).toArray();
    int rowCount = ITEM_COUNT / 20;
    for (int cut = 0; cut < 300; cut++) {
      counts[1 + cut]++;
      var snapshot = new CountSnapshot(plan, counts.clone());
      addResult(cut, ItemsetListing.ofExact(snapshot, (1 << 20) - (1 << 20) / 20)).close();
    }
    assertTrue(
        store.getResidentBytes() < 300L * rowCount * 4, "bytes: " + store.getResidentBytes());
  }

  @Test
  void unrelatedSnapshotsKeepOnlyABoundedHeapReachable() {
    List<WeakReference<long[]>> columns = new ArrayList<>();
    for (int cut = 0; cut < 30; cut++) {
      long[] counts = random.longs(plan.size(), 1, 1 << 20).toArray();
      columns.add(new WeakReference<>(counts));
      addResult(cut, createListing(counts, true)).close();
    }
    while (columns.stream().filter(column -> !column.refersTo(null)).count()
            * Long.BYTES
            * ITEM_COUNT
        > MEMORY_BYTES / 3) {
      System.gc();
    }
    assertTrue(store.getResidentBytes() > 10L * ITEM_COUNT, "the later results have no base");
  }

  private ItemsetListing createListing(long[] counts, boolean exact) {
    long[] upper =
        exact
            ? counts
            : Arrays.stream(counts).map(count -> count + (count % 100 == 0 ? 7 : 0)).toArray();
    return new ItemsetListing(
        new CountSnapshot(plan, counts, counts, upper), 1000, new int[0], exact);
  }

  private ResultStore.Lease addResult(int cut, ItemsetListing listing) {
    return addResult(cut, listing, QueryEngine.Scope.ALL);
  }

  private ResultStore.Lease addResult(int cut, ItemsetListing listing, QueryEngine.Scope scope) {
    var answer =
        new Answer(
            Cut.EMPTY,
            0,
            Membership.createInitial(List.of()),
            1000,
            999,
            List.of(),
            List.of(),
            listing,
            1 << 30,
            false,
            QueryEngine.Restriction.NONE);
    return store.addAnswer(
        "r" + cut,
        "{}",
        answer,
        scope,
        ResultView.ALL,
        new ResultStore.Owner("client", Runnable::run));
  }

  private static int computeHash(ItemsetTable table) {
    return Arrays.deepHashCode(
        new Object[] {
          table.items(), table.counts(), table.getIntervals().lower(), table.getIntervals().upper()
        });
  }
}
