package io.bordermine.coordinator.results;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.bordermine.core.result.ItemsetListing;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.core.result.SnapshotTree;
import io.bordermine.export.TreeEncoder;
import io.bordermine.export.arrow.ArrowMessages;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes a result as a tree, encoding its batches in parallel. Downloads of equal rows share the
 * batches. The encoding does not wait for the client, so a slow one keeps no snapshot on the heap.
 */
public final class SharedTreeWriter {
  private static final long BYTES_PER_EXACT_ROW = 5;
  private static final long BYTES_PER_APPROXIMATE_ROW = 12;
  private static final int OVERHEAD_BYTES = 1024;

  /** A tree is useful only while its cut is current. */
  private static final Duration LIFETIME = Duration.ofSeconds(10);

  /** A smaller tree is encoded in a few milliseconds. */
  private static final int MIN_PREPARED_ROW_COUNT = 100_000;

  /** {@code rows} is equal for equal trees. */
  private record Key(Object rows, boolean exact, int rowCount, long unlistedUpperBound) {
    static Key ofSnapshot(long snapshotId, long minCount, int rowCount) {
      return new Key(List.of(snapshotId, minCount), true, rowCount, 0);
    }

    static Key ofResult(Result result) {
      ResultRows rows = result.rows();
      SortedSnapshot.Prefix prefix = rows.prefix();
      return rows.exact() && prefix != null && prefix.extraIndexes().isEmpty()
          ? ofSnapshot(prefix.snapshot().snapshotId, prefix.minEstimate(), prefix.rowCount())
          : new Key(
              rows,
              rows.exact(),
              rows.getRowCount(),
              rows.exact() ? 0 : result.unlistedUpperBound());
    }
  }

  /** The parts are the messages after the schema. */
  private record EncodedTree(TreeEncoder encoder, List<CompletableFuture<byte[]>> parts) {}

  private final long cacheBytes;
  private final AsyncCache<Key, EncodedTree> trees;

  public SharedTreeWriter(long cacheBytes) {
    this.cacheBytes = cacheBytes;
    trees =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .executor(Runnable::run)
            .weigher((Key key, EncodedTree _) ->
                Math.clamp(estimateBytes(key.rowCount(), key.exact()), 0, Integer.MAX_VALUE))
            .expireAfterWrite(LIFETIME)
            .scheduler(Scheduler.systemScheduler())
            .buildAsync();
  }

  /** Estimates the heap that a download holds while its client does not read. */
  public static long estimateBytes(ResultRows rows) {
    return estimateBytes(rows.getRowCount(), rows.exact());
  }

  private static long estimateBytes(int rowCount, boolean exact) {
    return OVERHEAD_BYTES + rowCount * (exact ? BYTES_PER_EXACT_ROW : BYTES_PER_APPROXIMATE_ROW);
  }

  /** Starts to encode an exact {@code listing}, for the downloads of a result with its rows. */
  public void prepareTree(ItemsetListing listing, Executor executor) {
    int rowCount = listing.countRows();
    if (rowCount < MIN_PREPARED_ROW_COUNT || estimateBytes(rowCount, true) > cacheBytes / 2) {
      return;
    }
    Key key = Key.ofSnapshot(listing.snapshot().getId(), listing.minEstimate(), rowCount);
    var created = new CompletableFuture<EncodedTree>();
    // This runs in a turn, so it must not wait for a download that needs one.
    if (putIfAbsent(key, created) == null) {
      var _ =
          completeTree(
              created, () -> new SnapshotTree(listing, UnaryOperator.identity()), key, executor);
    }
  }

  /** Calls {@code builder}, on this thread, unless another download has encoded the same rows. */
  public void writeTree(
      Result result,
      Supplier<ItemsetTree> builder,
      @Nullable String metadata,
      Executor executor,
      OutputStream output)
      throws IOException {
    Key key = Key.ofResult(result);
    var created = new CompletableFuture<EncodedTree>();
    var existing = putIfAbsent(key, created);
    // The failure of another download may concern only its client.
    EncodedTree tree = existing == null ? null : existing.join();
    if (tree == null) {
      tree = completeTree(created, builder, key, executor);
    }
    output.write(tree.encoder().encodeSchema(metadata));
    for (CompletableFuture<byte[]> part : tree.parts()) {
      output.write(part.join());
    }
    ArrowMessages.writeEndOfStream(output);
  }

  /** Evicts the oldest trees first, because a full Caffeine cache would reject the new one. */
  private @Nullable CompletableFuture<EncodedTree> putIfAbsent(
      Key key, CompletableFuture<EncodedTree> created) {
    if (!trees.asMap().containsKey(key)) {
      Policy<Key, EncodedTree> policy = trees.synchronous().policy();
      long excessBytes =
          policy.eviction().orElseThrow().weightedSize().orElseThrow()
              + estimateBytes(key.rowCount(), key.exact())
              - cacheBytes;
      while (excessBytes > 0) {
        Set<Key> oldest = policy.expireAfterWrite().orElseThrow().oldest(1).keySet();
        if (oldest.isEmpty()) {
          break;
        }
        Key evicted = oldest.iterator().next();
        trees.synchronous().invalidate(evicted);
        excessBytes -= estimateBytes(evicted.rowCount(), evicted.exact());
      }
    }
    return trees.asMap().putIfAbsent(key, created);
  }

  private static EncodedTree completeTree(
      CompletableFuture<EncodedTree> future,
      Supplier<ItemsetTree> builder,
      Key key,
      Executor executor) {
    EncodedTree tree = null;
    try {
      tree = startEncoding(builder.get(), key, executor);
      return tree;
    } finally {
      // The cache removes a future that completes with null.
      future.complete(tree);
    }
  }

  /** Each batch starts after an earlier one, so that a large tree does not fill the queue. */
  private static EncodedTree startEncoding(ItemsetTree tree, Key key, Executor executor) {
    String[] itemNames = tree.getItemNames();
    var encoder = new TreeEncoder(key.exact(), itemNames.length, key.unlistedUpperBound());
    List<CompletableFuture<byte[]>> parts = new ArrayList<>();
    parts.add(CompletableFuture.completedFuture(TreeEncoder.encodeItems(itemNames)));
    for (int index = 0; index < tree.getBatchCount(); index++) {
      int batchIndex = index;
      parts.add(
          parts
              .get(Math.max(0, parts.size() - Pipeline.WINDOW_SIZE))
              .thenApplyAsync(_ -> encoder.encodeBatch(tree.readBatch(batchIndex)), executor));
    }
    return new EncodedTree(encoder, parts);
  }
}
