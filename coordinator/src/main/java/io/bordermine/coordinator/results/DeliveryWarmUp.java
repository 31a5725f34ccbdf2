package io.bordermine.coordinator.results;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.core.result.TreeBase;
import io.bordermine.core.result.Widening;
import io.bordermine.export.PackedTreeEncoder;
import io.bordermine.runtime.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Has the JVM compile the loops over result rows. A follower never runs them, and would otherwise
 * meet all analysts' queries with interpreted code when it becomes the leader. See
 * journal/decisions/shared-results.md.
 */
public final class DeliveryWarmUp {
  private static final int ITEM_COUNT = 300;
  private static final int ITEMSET_COUNT = 20_000;
  private static final long MIN_COUNT = 1 << 16;
  private static final long MAX_COUNT = 1 << 20;
  private static final int REPEAT_COUNT = 100;

  private DeliveryWarmUp() {}

  /** Uses one core for about a second, after {@code delay}. */
  public static void startAfter(Duration delay) {
    CompletableFuture.delayedExecutor(
            delay.toMillis(),
            TimeUnit.MILLISECONDS,
            Thread.ofPlatform().name("warm-up").daemon()::start)
        .execute(DeliveryWarmUp::deliverResults);
  }

  static void deliverResults() {
    SplittableRandom random = new SplittableRandom(1);
    Plan plan = createPlan(random);
    var writer = new SharedNdjsonWriter(0);
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      long[] counts = random.longs(plan.size(), 1, MAX_COUNT).toArray();
      counts[Plan.ROOT] = MAX_COUNT;
      for (int index = 1; index < counts.length; index++) {
        long itemCount = counts[plan.findChild(Plan.ROOT, plan.getItem(index))];
        counts[index] = Math.min(counts[index], Math.min(itemCount, counts[plan.getParent(index)]));
      }
      boolean exact = repeat % 2 == 0;
      var snapshot = new CountSnapshot(plan, counts, counts, exact ? counts : counts.clone());
      // Nothing is spilled, so the path is not used.
      var budget = new RetentionBudget(0, Path.of(""), new MemoryAccount(0));
      var storage = new BlockStorage(Path.of(""), budget);
      var countStorage = new BlockStorage(Path.of(""), budget);
      var sorted =
          new SortedSnapshot(
              snapshot,
              storage,
              countStorage,
              new IncludedItems(snapshot.getItemNames(), List.of()));
      try {
        sorted.deferRows(snapshot, PackedSnapshot.NO_BASE);
        requireNonNull(sorted.addListing(ItemsetListing.ofExact(snapshot, MIN_COUNT))).run();
        var prefix =
            new SortedSnapshot.Prefix(
                sorted, snapshot.countItemsets(MIN_COUNT), MIN_COUNT, IntList.of());
        var rows =
            new ResultRows(
                sorted.getItemNames(), prefix, List.of(), exact, Widening.NONE, new Disclosure(2));
        ItemsetTree tree = requireNonNull(rows.findSnapshotTree(0, null));
        TreeBase base = tree.createBase();
        PackedTreeEncoder.encodeBatch(tree.readDifferences(0, null, base));
        PackedTreeEncoder.encodeBatch(tree.readDifferences(0, base, null));
        writer.writeRows(
            rows.getPage(0, Integer.MAX_VALUE, Runnable::run),
            true,
            Runnable::run,
            OutputStream.nullOutputStream());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        sorted.getStorages().forEach(BlockStorage::freeMemory);
        // The sorted result holds it only weakly, and no tier does here.
        Reference.reachabilityFence(snapshot);
      }
    }
  }

  private static Plan createPlan(SplittableRandom random) {
    List<String> names = IntStream.range(0, ITEM_COUNT).mapToObj(Integer::toString).toList();
    IntArrayList lastItems = IntArrayList.toList(IntStream.range(-1, ITEM_COUNT));
    Set<Long> keys = new LinkedHashSet<>();
    while (lastItems.size() < ITEMSET_COUNT) {
      int parent = random.nextInt(lastItems.size());
      int item = random.nextInt(ITEM_COUNT);
      if (item < lastItems.getInt(parent) && keys.add(Plan.createKey(parent, item))) {
        lastItems.add(item);
      }
    }
    return Plan.EMPTY.extend(
        new PlanDelta(0, names, keys.stream().mapToLong(Long::longValue).toArray(), new int[0]));
  }
}
