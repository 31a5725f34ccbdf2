package io.bordermine.coordinator.engine.contributions;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Site;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The replies to a step that no answer needs yet. All sites send theirs at about the same time, and
 * a snapshot waits for everything in the {@link SumsQueue}, so they enter it a few at a time.
 */
final class HeldReplies {
  /** However large they are, this many replies keep each worker busy. */
  private static final int MIN_QUEUED_REPLIES_PER_THREAD = 4;

  /**
   * Smaller replies are queued up to this multiple of the large plan size in bytes. That is 16 MB,
   * which outlasts a turn of a busy event loop, and delays a snapshot by about 0.2 s.
   */
  private static final int QUEUED_BYTES_RATIO = 80;

  /** The fixed cost of a reply equals that of this many bytes. */
  private static final int OVERHEAD_BYTES = 8 << 10;

  private final EngineContext context;
  private final SequencedMap<Site, HeldReply> replies = new LinkedHashMap<>();
  private int queuedCount;
  private long queuedBytes;

  private record HeldReply(int byteCount, Supplier<CompletableFuture<Void>> applier) {}

  HeldReplies(EngineContext context) {
    this.context = context;
  }

  /** Calls {@code applier}, which queues the reply of {@code site}, in its turn. */
  void holdReply(Site site, int byteCount, Supplier<CompletableFuture<Void>> applier) {
    replies.put(site, new HeldReply(byteCount + OVERHEAD_BYTES, applier));
    releaseOldestReplies();
    if (hasReply(site)) {
      context.metrics().heldReplies().increment();
    }
  }

  boolean hasReply(Site site) {
    return replies.containsKey(site);
  }

  /** Queues the reply of {@code site} now. */
  void releaseReply(Site site) {
    HeldReply reply = requireNonNull(replies.remove(site));
    int byteCount = reply.byteCount();
    queuedCount++;
    queuedBytes += byteCount;
    context.continueWith(
        reply.applier().get(),
        _ -> {
          queuedCount--;
          queuedBytes -= byteCount;
          releaseOldestReplies();
        },
        // The tier is discarded.
        _ -> {});
  }

  void dropReply(Site site) {
    replies.remove(site);
  }

  private void releaseOldestReplies() {
    while (!replies.isEmpty()
        && (queuedCount < MIN_QUEUED_REPLIES_PER_THREAD * context.runtime().parallelism()
            || queuedBytes < (long) QUEUED_BYTES_RATIO * context.tuning().largePlanSize())) {
      releaseReply(replies.sequencedKeySet().getFirst());
    }
  }
}
