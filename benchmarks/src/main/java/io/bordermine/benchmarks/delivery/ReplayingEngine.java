package io.bordermine.benchmarks.delivery;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.Cut;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Answers from mined counts that are scaled to a whole chain and change at a given rate. Each query
 * gets the last snapshot widened at once, and an exact answer after {@link #REFRESH_MILLIS}.
 */
final class ReplayingEngine implements QueryEngine {
  private static final long BASKET_COUNT = 4_500_000_000L;
  private static final int SITE_COUNT = 600;
  private static final int BATCH_BASKET_COUNT = 580;
  private static final long REFRESH_MILLIS = 100;

  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("engine-", 0).factory());
  private final SplittableRandom random = new SplittableRandom(1);
  private final Cut cut =
      new Cut(
          IntStream.range(0, SITE_COUNT)
              .boxed()
              .collect(
                  Collectors.toMap(
                      "site-%03d"::formatted,
                      _ -> new SitePosition(13_000, 0, BASKET_COUNT / SITE_COUNT, 0))));
  private final Membership membership = Membership.createInitial(cut.positions().keySet());
  private final MemoryAccount account = new MemoryAccount(Runtime.getRuntime().maxMemory());
  private final Plan plan;
  private final long[] counts;
  private volatile CountSnapshot snapshot;

  /** {@code table} has all frequent itemsets of {@code minedBasketCount} baskets. */
  ReplayingEngine(ItemsetTable table, long minedBasketCount, double cutsPerSecond) {
    int[] rows = IntStream.range(0, table.getRowCount()).toArray();
    int[] offsets = table.offsets();
    IntArrays.mergeSort(
        rows,
        (first, second) ->
            (offsets[first + 1] - offsets[first]) - (offsets[second + 1] - offsets[second]));
    List<String> names = new ArrayList<>();
    int[] ids = new int[table.itemNames().length];
    LongArrayList keys = new LongArrayList();
    Long2IntOpenHashMap indexesByKey = new Long2IntOpenHashMap();
    counts = new long[rows.length + 1];
    long scale = BASKET_COUNT / minedBasketCount;
    for (int row : rows) {
      if (offsets[row + 1] - offsets[row] == 1) {
        ids[table.items()[offsets[row]]] = names.size();
        names.addAll(table.getItems(row));
      }
      int[] path =
          Arrays.stream(table.items(), offsets[row], offsets[row + 1])
              .map(item -> ids[item])
              .sorted()
              .toArray();
      long key = Plan.createKey(Plan.ROOT, path[path.length - 1]);
      for (int position = path.length - 2; position >= 0; position--) {
        key = Plan.createKey(indexesByKey.get(key), path[position]);
      }
      if (path.length > 1) {
        keys.add(key);
      }
      indexesByKey.put(key, indexesByKey.size() + 1);
      counts[indexesByKey.size()] = table.counts()[row] * scale + random.nextLong(scale);
    }
    plan = Plan.EMPTY.extend(new PlanDelta(0, names, keys.toLongArray(), new int[0]));
    snapshot = new CountSnapshot(plan, counts.clone());
    var _ =
        timer.scheduleAtFixedRate(
            this::insertBatch, 0, (long) (1e6 / cutsPerSecond), TimeUnit.MICROSECONDS);
  }

  /**
   * Visits every 64th itemset with 64 times its probability, to keep this cheap beside delivery.
   */
  private void insertBatch() {
    for (int index = random.nextInt(Long.SIZE); index < counts.length; index += Long.SIZE) {
      counts[index] +=
          random.nextLong(BASKET_COUNT) < counts[index] * BATCH_BASKET_COUNT * Long.SIZE ? 1 : 0;
    }
    snapshot = new CountSnapshot(plan, counts.clone());
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return account;
  }

  @Override
  public Cancellable submitQuery(Query query, Listener listener) {
    long minCount = query.threshold().getMinCount(BASKET_COUNT);
    Consumer<ItemsetListing> sender =
        listing ->
            listener.onAnswer(
                new Answer(
                    cut,
                    0,
                    membership,
                    minCount,
                    minCount - 1,
                    List.of(),
                    List.of(),
                    listing,
                    BASKET_COUNT,
                    false,
                    Restriction.NONE));
    sender.accept(
        ItemsetListing.ofExact(snapshot, minCount).widen(0, BATCH_BASKET_COUNT, BASKET_COUNT));
    Future<?> exact =
        timer.schedule(
            () -> sender.accept(ItemsetListing.ofExact(snapshot, minCount)),
            REFRESH_MILLIS,
            TimeUnit.MILLISECONDS);
    return () -> exact.cancel(false);
  }

  @Override
  public Cancellable watchThreshold(
      Threshold threshold, AllowLag allowLag, Scope scope, Listener listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ItemsetCounts> countItemsets(CountRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Map<String, SiteWindow>> describeWindows(WindowRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<EngineStatus> getStatus() {
    List<EngineStatus.SiteStatus> sites =
        cut.positions().entrySet().stream()
            .map(site ->
                new EngineStatus.SiteStatus(
                    site.getKey(),
                    EngineStatus.SiteHealth.HEALTHY,
                    site.getValue(),
                    0,
                    "",
                    SiteDirective.getDefaultInstance(),
                    true,
                    List.of()))
            .toList();
    return CompletableFuture.completedFuture(
        new EngineStatus(membership, cut, 0, 0, List.of(), List.of(), sites, List.of()));
  }
}
