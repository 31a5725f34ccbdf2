package io.bordermine.coordinator.engine.contributions;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The excess changes that a tier's sums still lack. An expiry or a change of the quota moves many
 * excesses by one rounding step. They are added a few replies at a time, and meanwhile each reply's
 * highest increase is added to the bound of every candidate. See
 * journal/decisions/deferred-excesses.md.
 */
final class DeferredExcesses {
  /** A reply is deferred from the size of a large plan divided by this. */
  private static final int MIN_SIZE_DIVISOR = 8;

  /** The same for an expiry behind a backlog, because thousands of small replies add up. */
  private static final int BURST_MIN_SIZE_DIVISOR = 512;

  /** One rounding step is at most the quota divided by this. */
  private static final int MAX_INCREASE_DIVISOR = 8;

  /** The encoded changes take at most the tiers' memory divided by this. */
  private static final int MAX_MEMORY_DIVISOR = 8;

  private static final Duration START_DELAY = Duration.ofSeconds(3);

  /** The rate adds an expiry of 600 sites in 30 s, also while each round waits in a long queue. */
  private static final Duration REPLY_INTERVAL = Duration.ofMillis(50);

  /** Bounds the time for which one round delays a snapshot. */
  private static final int MAX_ROUND_REPLY_COUNT = 32;

  private final EngineContext context;
  private final Function<Reply, CompletableFuture<Void>> adder;
  private final Deque<Changes> pending = new ArrayDeque<>();
  private long maxIncrease;
  private long byteCount;
  private boolean isAdding;
  private long increaseLimit = Long.MAX_VALUE;

  private record Changes(ByteString excesses, long maxIncrease) {
    Reply toReply() {
      return Reply.newBuilder().setExcesses(excesses).build();
    }
  }

  /** {@code adder} queues the addition of a reply to the sums. */
  DeferredExcesses(EngineContext context, Function<Reply, CompletableFuture<Void>> adder) {
    this.context = context;
    this.adder = adder;
  }

  /**
   * Returns the part of a refresh that must be added at once, and keeps the rest.
   *
   * @param quotaDecrease by how much the site's quota has fallen, which raises each excess as much
   * @param isExpiryBurst whether the reply has an expiry, and would wait behind other replies
   */
  Reply deferExcesses(Reply reply, long quota, long quotaDecrease, boolean isExpiryBurst) {
    int sizeDivisor = isExpiryBurst ? BURST_MIN_SIZE_DIVISOR : MIN_SIZE_DIVISOR;
    ByteString excesses = reply.getExcesses();
    if (!reply.hasMaxExcessIncrease()
        || reply.getMaxExcessIncrease() > quota / MAX_INCREASE_DIVISOR + quotaDecrease
        || VectorCodec.readSize(excesses) <= context.tuning().largePlanSize() / sizeDivisor
        || byteCount + excesses.size() > context.tuning().memoryBytes() / MAX_MEMORY_DIVISOR) {
      return reply;
    }
    if (reply.getMaxExcessIncrease() > Math.max(0, increaseLimit - maxIncrease)) {
      return reply;
    }
    pending.add(new Changes(excesses, reply.getMaxExcessIncrease()));
    maxIncrease += reply.getMaxExcessIncrease();
    byteCount += excesses.size();
    context.metrics().deferredReplies().increment();
    scheduleAddition();
    return reply.toBuilder().clearExcesses().build();
  }

  /** Returns by how much a candidate's excess may exceed its sum after the queued additions. */
  long getMaxIncrease() {
    return maxIncrease;
  }

  /** Later replies are added at once if they would lift {@link #getMaxIncrease} above this. */
  void setIncreaseLimit(long limit) {
    increaseLimit = limit;
  }

  int getReplyCount() {
    return pending.size();
  }

  /** Returns what the sums will lack after the queued additions. */
  List<Reply> listReplies() {
    return pending.stream().map(Changes::toReply).toList();
  }

  /** Queues all additions. */
  void flushReplies() {
    while (!pending.isEmpty()) {
      var _ = addOldestReply();
    }
  }

  /** The delay lets the snapshots and replies of a burst go first. */
  private void scheduleAddition() {
    if (!isAdding) {
      isAdding = true;
      context.loop().schedule(START_DELAY, () -> addRemainingReplies(1));
    }
  }

  private void addRemainingReplies(int roundReplyCount) {
    isAdding = !pending.isEmpty();
    if (!isAdding) {
      return;
    }
    long startNanos = context.nanoTime();
    // A reply for each worker delays a snapshot no longer than a single one does.
    int replyCount = Math.max(roundReplyCount, context.work().countThreadsForLargestTasks());
    var additions = new CompletableFuture<?>[Math.min(replyCount, pending.size())];
    Arrays.setAll(additions, _ -> addOldestReply());
    context.continueWith(
        CompletableFuture.allOf(additions),
        _ ->
            addRemainingReplies(
                Math.clamp(
                    (context.nanoTime() - startNanos) / REPLY_INTERVAL.toNanos(),
                    1,
                    MAX_ROUND_REPLY_COUNT)),
        _ -> pending.clear());
  }

  private CompletableFuture<Void> addOldestReply() {
    Changes changes = pending.remove();
    maxIncrease -= changes.maxIncrease();
    byteCount -= changes.excesses().size();
    return adder.apply(changes.toReply());
  }
}
