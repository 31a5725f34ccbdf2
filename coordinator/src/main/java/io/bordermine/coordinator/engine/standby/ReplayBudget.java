package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.context.DecodingQueue;
import io.bordermine.coordinator.engine.counts.MemoryLimitException;
import io.bordermine.coordinator.engine.policy.MemoryPolicy;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the heap of the tiers that a process replays from its reply log. A tier that does not fit
 * is counted again on demand. Thread-safe. See journal/decisions/tier-memory-limits.md.
 *
 * <p>The sizes are estimates, and a process with a full heap ends without a record. A file
 * therefore counts the consecutive starts that did not finish their replay, and each from the
 * second on divides the limit by 4.
 */
final class ReplayBudget {
  static final String FILE_NAME = "unfinished-replays";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayBudget.class);

  /** The other half of the free bytes is for the excesses that the running tasks add. */
  final DecodingQueue decodingQueue = new DecodingQueue(() -> getFreeBytes() / 2);

  private final NodeRuntime runtime;
  private final long unfinishedCount;
  private final long maxByteSize;
  private final Map<Long, Long> byteSizesByTier = new HashMap<>();
  private long totalByteSize;
  private boolean replayStarted;

  /** Blocks while it reads the disk. */
  ReplayBudget(NodeRuntime runtime, long memoryBytes) {
    this.runtime = runtime;
    unfinishedCount = readUnfinishedCount(runtime.disk());
    maxByteSize =
        (long)
            (MemoryPolicy.HARD_MEMORY_RATIO
                * memoryBytes
                / Math.pow(4, (double) Math.max(0, unfinishedCount - 1)));
    if (unfinishedCount > 1) {
      LOGGER.warn(
          "{} starts in a row have ended while they loaded the tiers, so this one loads at most {} MiB",
          unfinishedCount,
          maxByteSize >> 20);
    }
  }

  private static long readUnfinishedCount(Disk disk) {
    try {
      if (!disk.listFiles().contains(FILE_NAME)) {
        return 0;
      }
      try (Disk.File file = disk.open(FILE_NAME)) {
        return file.size();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", FILE_NAME, e.toString());
      return 0;
    }
  }

  synchronized boolean hasReplayStarted() {
    return replayStarted;
  }

  /** Counts this start as unfinished until {@code replay} completes. */
  synchronized void recordFirstReplay(CompletableFuture<?> replay) {
    replayStarted = true;
    // The length is the count. It needs no sync, because a power loss is no failure of the replay.
    var _ =
        Tasks.runAsync(
                runtime.diskExecutor(),
                () -> {
                  try (Disk.File file = runtime.disk().open(FILE_NAME)) {
                    file.write(unfinishedCount, ByteBuffer.allocate(1));
                  }
                })
            .exceptionally(_ -> null)
            .thenCompose(_ -> replay)
            .thenCompose(_ ->
                Tasks.runAsync(runtime.diskExecutor(), () -> runtime.disk().delete(FILE_NAME)));
  }

  /**
   * Records the size of a tier, or releases the tier and throws if all together exceed the limit.
   */
  synchronized void reserveBytes(long tierId, long byteSize) {
    releaseTier(tierId);
    if (totalByteSize + byteSize > maxByteSize) {
      throw new MemoryLimitException(maxByteSize - totalByteSize);
    }
    byteSizesByTier.put(tierId, byteSize);
    totalByteSize += byteSize;
  }

  synchronized long getByteSize() {
    return totalByteSize;
  }

  private synchronized long getFreeBytes() {
    return maxByteSize - totalByteSize;
  }

  synchronized void releaseAllTiers() {
    byteSizesByTier.clear();
    totalByteSize = 0;
  }

  synchronized void releaseTier(long tierId) {
    totalByteSize -= Objects.requireNonNullElse(byteSizesByTier.remove(tierId), 0L);
  }
}
