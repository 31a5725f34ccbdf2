package io.bordermine.coordinator.routing;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Decodes and adds replies in parallel as they arrive. One thread calls the public methods. */
public final class ReplySum {
  private static final int PAGE_BITS = 14;

  private final Executor executor;
  private final List<CompletableFuture<Void>> additions = new ArrayList<>();
  private final Map<String, Long> itemExcesses = new HashMap<>();

  /** By the bit length of their size: merging only similar sizes bounds the work per element. */
  private final Map<Integer, SparseVector> excessesByRank = new TreeMap<>();

  /** The summed counts, in pages of consecutive plan indexes. Each page is its own lock. */
  private final NavigableMap<Long, long[]> countPages = new ConcurrentSkipListMap<>();

  public ReplySum(Executor executor) {
    this.executor = executor;
  }

  /** Returns the sum of one or more replies. */
  public static CompletableFuture<CountChanges> sumReplies(List<Reply> replies, Executor executor) {
    if (replies.size() == 1) {
      return CompletableFuture.supplyAsync(() -> CountChanges.decode(replies.getFirst()), executor);
    }
    ReplySum sum = new ReplySum(executor);
    replies.forEach(sum::add);
    return sum.computeSum();
  }

  public void add(Reply reply) {
    additions.add(CompletableFuture.runAsync(() -> addChanges(reply), executor));
  }

  /** Returns the sum of the replies added so far. */
  public CompletableFuture<CountChanges> computeSum() {
    return CompletableFuture.allOf(additions.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> mergeRanks(), executor);
  }

  private void addChanges(Reply reply) {
    VectorCodec.decodeInParts(reply.getCounts(), this::addCounts);
    synchronized (this) {
      CountChanges.addItemExcesses(ItemExcessCodec.decode(reply), 1, itemExcesses);
    }
    SparseVector sum = VectorCodec.decode(reply.getExcesses());
    for (SparseVector other; (other = storeOrTake(sum)) != null; ) {
      sum = sum.add(other);
    }
  }

  private void addCounts(SparseVector added) {
    long[] indexes = added.keys();
    for (int offset = 0; offset < indexes.length; ) {
      long number = indexes[offset] >> PAGE_BITS;
      long[] page = countPages.computeIfAbsent(number, _ -> new long[1 << PAGE_BITS]);
      synchronized (page) {
        for (; offset < indexes.length && indexes[offset] >> PAGE_BITS == number; offset++) {
          page[(int) indexes[offset] & (page.length - 1)] += added.values()[offset];
        }
      }
    }
  }

  /** Stores {@code sum} if its rank is free; otherwise removes and returns the stored vector. */
  private synchronized @Nullable SparseVector storeOrTake(SparseVector sum) {
    int rank = Integer.SIZE - Integer.numberOfLeadingZeros(sum.size());
    return excessesByRank.putIfAbsent(rank, sum) == null ? null : excessesByRank.remove(rank);
  }

  private synchronized CountChanges mergeRanks() {
    SparseVector excesses =
        excessesByRank.values().stream().reduce(SparseVector.EMPTY, SparseVector::add);
    return new CountChanges(collectCounts(), excesses, itemExcesses);
  }

  private SparseVector collectCounts() {
    int size = 0;
    for (long[] page : countPages.values()) {
      for (long count : page) {
        size += count != 0 ? 1 : 0;
      }
    }
    long[] indexes = new long[size];
    long[] counts = new long[size];
    int next = 0;
    for (Map.Entry<Long, long[]> entry : countPages.entrySet()) {
      long start = entry.getKey() << PAGE_BITS;
      long[] page = entry.getValue();
      for (int offset = 0; offset < page.length && next < size; offset++) {
        indexes[next] = start + offset;
        counts[next] = page[offset];
        next += page[offset] != 0 ? 1 : 0;
      }
    }
    return new SparseVector(indexes, counts);
  }
}
