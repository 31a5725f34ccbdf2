package io.bordermine.coordinator.engine.context;

import io.bordermine.runtime.MemoryAccount;
import java.time.Duration;

/**
 * The engine's size and time thresholds. No value affects whether an answer is right, so the
 * simulation draws them from its seed.
 *
 * @param memoryBytes the heap for the plans and sums of all tiers
 * @param largePlanSize above this many itemsets, refreshes and results take noticeable time
 * @param maxTierCount the most tiers of the default scope; scoped tiers may be twice as many
 * @param minObsoleteItemsets a tier with fewer obsolete itemsets is not rebuilt
 * @param maxDeltaCount a tier that has grown in more steps is rebuilt
 * @param maxChunkCount a site's vector with more stored replies is merged
 * @param bulkChangeCount a refresh over more baskets is a bulk load, which can take seconds
 * @param minSiteCount count-ahead stops where the threshold is this many baskets a site, because
 *     lower quotas prune little
 * @param activePeriod for this long after a query, the tiers follow every commit
 * @param unusedTierLifetime a tier that only queries asked for is evicted after this time without
 *     one
 * @param minStepTimeout the least time that a step waits for a reachable site
 * @param checkpointInterval the least time between two checkpoints of a tier's sums
 * @param minRefreshPause the least time between two refreshes of a site for an unused deep tier
 * @param logSegmentBytes the largest size at which the reply log starts a new segment
 */
public record EngineTuning(
    long memoryBytes,
    int largePlanSize,
    int maxTierCount,
    int minObsoleteItemsets,
    int maxDeltaCount,
    int maxChunkCount,
    int bulkChangeCount,
    int minSiteCount,
    Duration activePeriod,
    Duration unusedTierLifetime,
    Duration minStepTimeout,
    Duration checkpointInterval,
    Duration minRefreshPause,
    int logSegmentBytes) {
  /** An idle coordinator and the decoding of one vector need this much, however small the heap. */
  private static final long MIN_RESERVED_HEAP_BYTES = 64 << 20;

  private static final int DEEP_SIZE_RATIO = 20;

  public static final EngineTuning DEFAULT = createForHeap(4L << 30);

  /**
   * Leaves the other half of the heap to replies, snapshots and downloads in progress. A heap below
   * 256 MiB gives the tiers less, so that their hard limit, 3/2 of {@code memoryBytes}, leaves
   * {@link #MIN_RESERVED_HEAP_BYTES}.
   */
  public static EngineTuning createForHeap(long heapBytes) {
    return new EngineTuning(
        Math.clamp((heapBytes - MIN_RESERVED_HEAP_BYTES) * 2 / 3, heapBytes / 8, heapBytes / 2),
        200_000,
        5,
        1000,
        1024,
        256,
        20_000,
        12,
        Duration.ofMinutes(2),
        Duration.ofHours(2),
        Duration.ofSeconds(3),
        Duration.ofSeconds(10),
        Duration.ofSeconds(10),
        256 << 20);
  }

  /** Returns the number of itemsets above which a tier's work yields to that of large tiers. */
  public int getDeepPlanSize() {
    return Math.clamp((long) DEEP_SIZE_RATIO * largePlanSize, 0, Integer.MAX_VALUE);
  }

  /** Creates an account for the heap of which {@link #createForHeap} gives the tiers half. */
  public MemoryAccount createMemoryAccount() {
    // An eighth of a small heap does not cover the fixed objects and the collector's unused space.
    long overheadBytes =
        Math.clamp(memoryBytes - MIN_RESERVED_HEAP_BYTES, 0, MIN_RESERVED_HEAP_BYTES);
    return new MemoryAccount(2 * memoryBytes - overheadBytes);
  }
}
