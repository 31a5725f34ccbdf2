package io.bordermine.coordinator.results;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.bordermine.core.result.ItemsetTree;
import io.bordermine.core.result.TreeBase;
import io.bordermine.export.PackedTreeEncoder;
import io.bordermine.export.TreeEncoder;
import io.bordermine.export.arrow.ArrowMessages;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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

  /** A tree that only {@code clientId} has received, so that no other can use it as a base. */
  private record BaseId(String clientId, String resultId) {}

  /** The parts are the messages after the schema. {@code rowsId} is from {@link #identifyRows}. */
  private record EncodedTree(
      Object rowsId,
      int itemCount,
      int byteCount,
      List<CompletableFuture<byte[]>> parts,
      @Nullable TreeBase base) {
    boolean isComplete() {
      return parts.stream().allMatch(part -> part.state() == Future.State.SUCCESS);
    }

    /** Returns an entry with only the base, which is complete when this tree is. */
    EncodedTree dropParts() {
      CompletableFuture<byte[]> end =
          CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> new byte[0]);
      return new EncodedTree(
          rowsId,
          itemCount,
          OVERHEAD_BYTES + (base == null ? 0 : base.getByteCount()),
          List.of(end),
          base);
    }
  }

  /** Builds the tree of a result. */
  public interface TreeBuilder {
    /** {@code snapshotTree} does the work for that of the snapshot, and is empty without one. */
    ItemsetTree buildTree(Supplier<Optional<ItemsetTree>> snapshotTree);
  }

  private final long cacheBytes;
  private final AsyncCache<Object, EncodedTree> trees;

  public SharedTreeWriter(long cacheBytes) {
    this.cacheBytes = cacheBytes;
    trees =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .executor(Runnable::run)
            .weigher((Object _, EncodedTree tree) -> tree.byteCount())
            .expireAfterWrite(LIFETIME)
            .scheduler(Scheduler.systemScheduler())
            .buildAsync();
  }

  public long getCachedBytes() {
    return trees.synchronous().policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** Estimates the heap that a download holds while its client does not read. */
  public static int estimateBytes(ResultRows rows, TreeOptions options) {
    long bytesPerRow =
        (rows.exact() || options.packed() ? BYTES_PER_EXACT_ROW : BYTES_PER_APPROXIMATE_ROW)
            + (options.keep() ? Integer.BYTES : 0);
    return Math.clamp(OVERHEAD_BYTES + bytesPerRow * rows.getRowCount(), 0, Integer.MAX_VALUE);
  }

  /** Calls {@code builder}, on this thread, unless another download has encoded the same rows. */
  public void writeTree(
      Result result,
      TreeOptions options,
      TreeBuilder builder,
      ResultStore.Owner owner,
      OutputStream output)
      throws IOException {
    Object rowsId = identifyRows(result);
    EncodedTree baseTree = takeBase(owner.clientId(), options.baseResultId());
    TreeBase base = baseTree == null ? null : baseTree.base();
    Supplier<EncodedTree> encoder =
        () -> encodeTree(builder, result, options, base, owner.executor());
    int byteCount = estimateBytes(result.rows(), options);
    EncodedTree tree;
    if (baseTree != null && baseTree.rowsId().equals(rowsId)) {
      // A stream without a dictionary stands for its base.
      tree = new EncodedTree(rowsId, 0, 0, List.of(), base);
    } else if (options.keep() || base != null) {
      tree = encoder.get();
    } else {
      tree = shareTree(List.of(rowsId, options.packed()), byteCount, encoder);
    }
    if (options.keep()) {
      EncodedTree kept = tree.dropParts();
      evictOldestTrees(kept.byteCount());
      trees.synchronous().put(new BaseId(owner.clientId(), options.resultId()), kept);
    }
    boolean exact = result.rows().exact();
    output.write(
        options.packed()
            ? PackedTreeEncoder.encodeSchema(exact, options.metadata())
            : new TreeEncoder(exact, tree.itemCount()).encodeSchema(options.metadata()));
    for (CompletableFuture<byte[]> part : tree.parts()) {
      output.write(part.join());
    }
    ArrowMessages.writeEndOfStream(output);
  }

  /** Returns equal objects for equal trees. */
  private static Object identifyRows(Result result) {
    ResultRows rows = result.rows();
    SortedSnapshot.Prefix prefix = rows.prefix();
    long unlistedUpperBound = rows.exact() ? 0 : result.unlistedUpperBound();
    return prefix == null
        ? List.of(rows, unlistedUpperBound)
        : List.of(
            prefix.snapshot().snapshotId,
            prefix.minEstimate(),
            prefix.extraIndexes(),
            rows.exact(),
            rows.widening(),
            rows.disclosure(),
            unlistedUpperBound);
  }

  /** A base serves one download, so that it does not displace those of other queries. */
  private @Nullable EncodedTree takeBase(String clientId, @Nullable String resultId) {
    EncodedTree tree =
        resultId == null
            ? null
            : trees.synchronous().asMap().remove(new BaseId(clientId, resultId));
    return tree != null && tree.isComplete() ? tree : null;
  }

  private EncodedTree shareTree(Object key, int byteCount, Supplier<EncodedTree> encoder) {
    if (!trees.asMap().containsKey(key)) {
      evictOldestTrees(byteCount);
    }
    var created = new CompletableFuture<EncodedTree>();
    var existing = trees.asMap().putIfAbsent(key, created);
    // The failure of another download may concern only its client.
    EncodedTree tree = existing == null ? null : existing.join();
    try {
      tree = tree == null ? encoder.get() : tree;
      return tree;
    } finally {
      // The cache removes a future that completes with null.
      created.complete(tree);
    }
  }

  /** A full Caffeine cache would reject the new tree instead. */
  private void evictOldestTrees(int addedBytes) {
    Policy<Object, EncodedTree> policy = trees.synchronous().policy();
    long excessBytes = getCachedBytes() + addedBytes - cacheBytes;
    while (excessBytes > 0) {
      Map<Object, EncodedTree> oldest = policy.expireAfterWrite().orElseThrow().oldest(1);
      if (oldest.isEmpty()) {
        break;
      }
      trees.synchronous().invalidateAll(oldest.keySet());
      excessBytes -= oldest.values().iterator().next().byteCount();
    }
  }

  /** Reserves the snapshot until the last batch is encoded, however slowly the client reads. */
  private static EncodedTree encodeTree(
      TreeBuilder builder,
      Result result,
      TreeOptions options,
      @Nullable TreeBase base,
      Executor executor) {
    PackedSnapshot.Reader reader = result.rows().openReader();
    List<CompletableFuture<byte[]>> parts = List.of();
    try {
      ItemsetTree tree =
          builder.buildTree(() ->
              Optional.ofNullable(
                  result.rows().findSnapshotTree(result.unlistedUpperBound(), reader)));
      EncodedTree encoded = startEncoding(tree, result, options, base, executor);
      parts = encoded.parts();
      return encoded;
    } finally {
      if (reader != null) {
        var _ =
            CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> reader.close());
      }
    }
  }

  /** Each batch starts after an earlier one, so that a large tree does not fill the queue. */
  private static EncodedTree startEncoding(
      ItemsetTree tree,
      Result result,
      TreeOptions options,
      @Nullable TreeBase base,
      Executor executor) {
    ResultRows rows = result.rows();
    String[] itemNames = tree.getItemNames();
    TreeBase ownBase = options.keep() ? tree.createBase() : null;
    IntFunction<byte[]> encoder =
        options.packed()
            ? index -> PackedTreeEncoder.encodeBatch(tree.readDifferences(index, base, ownBase))
            : index ->
                new TreeEncoder(rows.exact(), itemNames.length).encodeBatch(tree.readBatch(index));
    List<CompletableFuture<byte[]>> parts = new ArrayList<>();
    parts.add(CompletableFuture.completedFuture(TreeEncoder.encodeItems(itemNames)));
    for (int index = 0; index < tree.getBatchCount(); index++) {
      int batchIndex = index;
      parts.add(
          parts
              .get(Math.max(0, parts.size() - Pipeline.WINDOW_SIZE))
              .thenApplyAsync(_ -> encoder.apply(batchIndex), executor));
    }
    return new EncodedTree(
        identifyRows(result), itemNames.length, estimateBytes(rows, options), parts, ownBase);
  }
}
