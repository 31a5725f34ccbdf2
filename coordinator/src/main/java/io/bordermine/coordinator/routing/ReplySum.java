package io.bordermine.coordinator.routing;

import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Decodes and adds replies in parallel as they arrive. One thread calls the public methods. */
public final class ReplySum {
  private final Executor executor;
  private final List<CompletableFuture<Void>> additions = new ArrayList<>();
  private final Map<String, Long> itemExcesses = new HashMap<>();

  /** Sums of 2^key excess vectors: merging only equal ranks bounds the work per element. */
  private final Map<Integer, SparseVector> excessesByRank = new TreeMap<>();

  private long[] counts = new long[0];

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
    additions.add(
        CompletableFuture.runAsync(() -> addChanges(CountChanges.decode(reply)), executor));
  }

  /** Returns the sum of the replies added so far. */
  public CompletableFuture<CountChanges> computeSum() {
    return CompletableFuture.allOf(additions.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> mergeRanks(), executor);
  }

  private void addChanges(CountChanges changes) {
    addCounts(changes);
    SparseVector sum = changes.excesses();
    SparseVector other;
    for (int rank = 0; (other = storeOrTake(rank, sum)) != null; rank++) {
      sum = sum.add(other);
    }
  }

  private synchronized void addCounts(CountChanges changes) {
    SparseVector added = changes.counts();
    if (added.size() > 0) {
      int length = Math.toIntExact(added.keys()[added.size() - 1] + 1);
      if (counts.length < length) {
        // The headroom spares a copy for each growth step in a vector.
        counts = Arrays.copyOf(counts, length + length / 32);
      }
      added.addTo(counts);
    }
    changes.addItemExcessesTo(itemExcesses, 1);
  }

  /** Stores {@code sum} if its rank is free; otherwise removes and returns the stored vector. */
  private synchronized @Nullable SparseVector storeOrTake(int rank, SparseVector sum) {
    return excessesByRank.putIfAbsent(rank, sum) == null ? null : excessesByRank.remove(rank);
  }

  private synchronized CountChanges mergeRanks() {
    SparseVector excesses =
        excessesByRank.values().stream().reduce(SparseVector.EMPTY, SparseVector::add);
    return new CountChanges(SparseVector.fromDense(counts, 0), excesses, itemExcesses);
  }
}
