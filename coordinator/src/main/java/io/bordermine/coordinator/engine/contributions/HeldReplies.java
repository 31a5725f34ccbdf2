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
  /** Keeps each worker busy while the event loop releases the next replies. */
  private static final int QUEUED_REPLIES_PER_THREAD = 4;

  private final EngineContext context;
  private final SequencedMap<Site, Supplier<CompletableFuture<Void>>> appliers =
      new LinkedHashMap<>();
  private int queuedCount;

  HeldReplies(EngineContext context) {
    this.context = context;
  }

  /** Calls {@code applier}, which queues the reply of {@code site}, in its turn. */
  void holdReply(Site site, Supplier<CompletableFuture<Void>> applier) {
    appliers.put(site, applier);
    releaseOldestReplies();
    if (hasReply(site)) {
      context.metrics().heldReplies().increment();
    }
  }

  boolean hasReply(Site site) {
    return appliers.containsKey(site);
  }

  /** Queues the reply of {@code site} now. */
  void releaseReply(Site site) {
    queuedCount++;
    context.continueWith(
        requireNonNull(appliers.remove(site)).get(),
        _ -> {
          queuedCount--;
          releaseOldestReplies();
        },
        // The tier is discarded.
        _ -> {});
  }

  void dropReply(Site site) {
    appliers.remove(site);
  }

  private void releaseOldestReplies() {
    while (!appliers.isEmpty()
        && queuedCount < QUEUED_REPLIES_PER_THREAD * context.runtime().parallelism()) {
      releaseReply(appliers.sequencedKeySet().getFirst());
    }
  }
}
