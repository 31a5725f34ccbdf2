package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.context.EngineTuning;
import io.bordermine.coordinator.engine.context.WorkQueue;
import io.bordermine.coordinator.engine.storage.LogEntry;
import io.bordermine.coordinator.engine.storage.LogReplicator;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the reply log as it arrives, so that a follower has every tier when it is elected. A
 * restart takes the same path, from the start of the log. Confined to the event loop.
 */
public final class StandbyTiers implements LogReplicator.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyTiers.class);
  private static final int MAX_ENTRIES_PER_READ = 1024;

  private final NodeRuntime runtime;
  private final LogReplicator replicator;
  private final long memoryBytes;
  private final ReplayBudget budget;
  private final WorkQueue work;
  private Replay replay = new Replay();
  private boolean leading;

  public StandbyTiers(NodeRuntime runtime, LogReplicator replicator, EngineTuning tuning) {
    memoryBytes = tuning.memoryBytes();
    work = new WorkQueue(runtime.workers(), runtime.parallelism(), tuning.largePlanSize());
    budget = new ReplayBudget(runtime, memoryBytes);
    this.runtime = runtime;
    this.replicator = replicator;
  }

  @Override
  public void onRecords() {
    replay.readEntries();
  }

  @Override
  public void onRewind() {
    replay.close();
    budget.releaseAllTiers();
    replay = new Replay();
  }

  @Override
  public long getAppliedOffset() {
    return replay.tiers.values().stream()
        .mapToLong(StandbyTier::getAppliedOffset)
        .reduce(replay.readOffset, Math::min);
  }

  @Override
  public List<SiteVector> listUnreadRecords() {
    return replay.tiers.values().stream().flatMap(StandbyTier::streamUnreadRecords).toList();
  }

  /** Returns the estimated heap of the tiers, or 0 once a leader has taken them over. */
  public long getByteSize() {
    return leading ? 0 : budget.getByteSize();
  }

  /** Returns whether this follower would keep queries waiting if it were elected now. */
  public boolean isLoading() {
    return !leading
        && (replay.readOffset == 0
            || replay.tiers.values().stream()
                .anyMatch(tier -> tier.getStored().getServing() && !tier.firstReplay.isDone()));
  }

  /** Returns the tiers at the end of the log, on the event loop; never if the term ends first. */
  public CompletableFuture<List<StandbyTier>> startLeading(long term) {
    leading = true;
    return replicator.startLeading(term).thenCompose(_ -> replay.finish());
  }

  /** The leader has changed the sums that it took over, so they are read again. */
  public void stopLeading() {
    if (leading) {
      leading = false;
      replicator.stopLeading();
      onRewind();
    }
  }

  /** One pass over the log. */
  private final class Replay {
    private final Map<Long, StandbyTier> tiers = new LinkedHashMap<>();
    private @Nullable CompletableFuture<List<StandbyTier>> result;
    private long nextOffset;
    private boolean scanned;

    /** The tiers have all entries before it, and have started on their sums. */
    private long readOffset;

    private boolean reading;
    private boolean hasUnreadRecords;
    private boolean closed;

    CompletableFuture<List<StandbyTier>> finish() {
      result = new CompletableFuture<>();
      readEntries();
      return result;
    }

    void close() {
      closed = true;
      tiers.values().forEach(StandbyTier::abort);
    }

    void readEntries() {
      hasUnreadRecords = reading;
      if (!reading) {
        reading = true;
        if (!scanned) {
          scanLog();
          return;
        }
        long endOffset = replicator.getLog().getWrittenEnd();
        var _ =
            replicator
                .getLog()
                .readEntries(nextOffset, MAX_ENTRIES_PER_READ)
                .exceptionally(_ -> List.of())
                .thenAccept(
                    entries -> runtime.loop().execute(() -> applyEntries(entries, endOffset)));
      }
    }

    private void scanLog() {
      scanned = true;
      long startNanos = runtime.loop().nanoTime();
      NeededEntries needed = new NeededEntries();
      var _ =
          replicator
              .getLog()
              .scanBackward(needed::prependSegment)
              .thenRun(() -> runtime.loop().execute(() -> applyInitialEntries(needed, startNanos)));
    }

    /** Continues with the entries that have been written since the scan. */
    private void applyInitialEntries(NeededEntries needed, long startNanos) {
      if (closed) {
        return;
      }
      List<LogEntry> entries = needed.takeEntries(MAX_ENTRIES_PER_READ);
      entries.forEach(this::applyEntry);
      if (entries.size() == MAX_ENTRIES_PER_READ) {
        runtime.loop().execute(() -> applyInitialEntries(needed, startNanos));
        return;
      }
      if (!tiers.isEmpty()) {
        LOGGER.info(
            "Read {} headers of the reply log in {} ms",
            needed.getScannedCount(),
            (runtime.loop().nanoTime() - startNanos) / 1_000_000);
      }
      reading = false;
      readEntries();
    }

    private void applyEntries(List<LogEntry> entries, long endOffset) {
      reading = false;
      if (closed) {
        return;
      }
      entries.forEach(this::applyEntry);

      boolean isAtEnd = entries.size() < MAX_ENTRIES_PER_READ;
      if (isAtEnd) {
        // Until here, a later checkpoint could have made the work needless.
        readOffset = endOffset;
        if (!tiers.isEmpty() && !budget.hasReplayStarted()) {
          budget.recordFirstReplay(
              CompletableFuture.allOf(
                  tiers.values().stream()
                      .filter(StandbyTier::hasManifest)
                      .map(tier -> tier.firstReplay)
                      .toArray(CompletableFuture<?>[]::new)));
        }
        tiers.values().forEach(tier -> tier.updateSums(endOffset));
      }
      if (!isAtEnd || hasUnreadRecords) {
        readEntries();
      } else if (result != null) {
        result.complete(tiers.values().stream().filter(StandbyTier::hasManifest).toList());
        // The leader frees the memory of a tier that it discards.
        tiers.clear();
        result = null;
        closed = true;
      }
    }

    private void applyEntry(LogEntry entry) {
      nextOffset = entry.chunk().getEnd();
      LogRecord header = entry.header();
      if (header.hasLiveTiers()) {
        for (StandbyTier tier : List.copyOf(tiers.values())) {
          if (!header.getLiveTiers().getIdsList().contains(tier.getId())) {
            tier.close();
            tiers.remove(tier.getId());
          }
        }
      } else if (header.getBodyCase() != LogRecord.BodyCase.BODY_NOT_SET) {
        StandbyTier tier =
            tiers.computeIfAbsent(
                header.getTierId(),
                id -> new StandbyTier(runtime, replicator.getLog(), id, memoryBytes, budget, work));
        if (header.getTier().hasManifest() && !tier.hasManifest()) {
          tiers.values().stream()
              .filter(other -> other.hasSimilarSums(header.getTier().getManifest()))
              .findFirst()
              .ifPresent(tier::copyFrom);
        }
        tier.applyEntry(entry);
      }
    }
  }
}
