package io.bordermine.coordinator.engine.storage;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Decides from the spare bytes of the reply log which refreshes pause. Requested bulk refreshes
 * count as if they had arrived. Confined to the event loop. See journal/decisions/reply-log.md.
 */
public final class LogSpace {
  /** With two segments of slack and a round in progress, the log stays within 1.4 times. */
  private static final double TARGET_SIZE_RATIO = 4.0 / 3;

  /** From here on the cleaner works at its highest rate, so that refreshes rarely have to pause. */
  private static final double WARNING_SIZE_RATIO = 1.25;

  /** About a second of the disk. Until they are written, replies stay on the heap. */
  private static final long MAX_UNWRITTEN_BYTES = 256 << 20;

  private final ReplyLog log;
  private final int largePlanSize;
  private final BooleanSupplier hasLaggingFollower;
  private final Map<Refresh, Long> reservations = new HashMap<>();
  private long reservedBytes;

  /** While tiers are being restored, none counts as the largest. */
  private int maxPlanSize = Integer.MAX_VALUE;

  private boolean cleanerStalled;

  private record Refresh(long tierId, String site) {}

  LogSpace(ReplyLog log, int largePlanSize, BooleanSupplier hasLaggingFollower) {
    this.largePlanSize = largePlanSize;
    this.log = log;
    this.hasLaggingFollower = hasLaggingFollower;
  }

  public void setLiveBytes(long byteCount) {
    log.liveBytes.set(byteCount);
  }

  /** Returns 0 until the cleaner has inspected all tiers. */
  public long getLiveBytes() {
    return log.liveBytes.get();
  }

  /** Records whether further cleaning would free nothing, so that a pause would never end. */
  public void setCleanerStalled(boolean isStalled) {
    cleanerStalled = isStalled;
  }

  /**
   * Reserves the expected size of a refresh until its reply is saved. A count changes by about the
   * root of its share of the changed baskets, so the reply grows with that root too.
   */
  public void reserveRefresh(long tierId, String site, SiteVector vector, double changedFraction) {
    releaseRefresh(tierId, site);
    long byteCount =
        (long) (Math.min(1, 2 * Math.sqrt(changedFraction)) * vector.largestChunk().countBytes());
    reservations.put(new Refresh(tierId, site), byteCount);
    reservedBytes += byteCount;
  }

  public void releaseRefresh(long tierId, String site) {
    Long byteCount = reservations.remove(new Refresh(tierId, site));
    reservedBytes -= byteCount == null ? 0 : byteCount;
  }

  void retainTiers(Collection<Long> tierIds) {
    reservations.keySet().removeIf(refresh -> !tierIds.contains(refresh.tierId()));
    reservedBytes = reservations.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns about how much a round of cleaning writes, which is stored twice until it ends. */
  public long computeRoundBytes() {
    return Math.max(log.computeSegmentBytes(), getLiveBytes() / LogParts.GROUP_COUNT);
  }

  /** Returns whether more than {@code segmentCount} segments are obsolete or wait for a merge. */
  public boolean hasGarbage(int segmentCount) {
    return getLogBytes() > getLiveBytes() + segmentCount * log.computeSegmentBytes();
  }

  public boolean approachesTargetSize() {
    return exceedsSize(WARNING_SIZE_RATIO);
  }

  /** Returns whether rounds of cleaning should follow each other without a pause. */
  public boolean isLogTooLarge() {
    return hasGarbage(2) && (exceedsSize(TARGET_SIZE_RATIO) || isPauseNear());
  }

  /** Returns whether the disk is so short that queries will soon wait for the cleaner. */
  boolean isPauseNear() {
    return isDiskShort(10);
  }

  public int getMaxPlanSize() {
    return maxPlanSize;
  }

  /** Sets the size of the largest tier, whose refreshes pause first. */
  public void setMaxPlanSize(int planSize) {
    maxPlanSize = planSize;
  }

  /**
   * Returns whether a tier of {@code planSize} itemsets may request another refresh. The pause of a
   * tier that {@code isInUse} delays queries, so it only protects the disk and the heap.
   */
  public boolean allowsRefresh(int planSize, boolean isInUse) {
    if (planSize <= largePlanSize) {
      return true;
    }
    boolean isLargest = planSize > maxPlanSize / 2;
    if (log.getUnwrittenBytes() > (isLargest ? 1 : 2) * MAX_UNWRITTEN_BYTES) {
      return false;
    }
    if (isInUse) {
      return !(isDiskShort(isLargest ? 4 : 2) && expectsRelief());
    }
    return !((exceedsSize(TARGET_SIZE_RATIO) || isDiskShort(6)) && expectsRelief())
        && !hasLaggingFollower.getAsBoolean();
  }

  /** A pause must end, so it needs garbage, present or requested, that the cleaner can remove. */
  private boolean expectsRelief() {
    return !cleanerStalled
        && !log.hasLastWriteFailed()
        && getLogBytes() + reservedBytes > getLiveBytes() + 2 * log.computeSegmentBytes();
  }

  private boolean exceedsSize(double liveRatio) {
    return getLogBytes() + reservedBytes
        > liveRatio * getLiveBytes() + 2 * log.computeSegmentBytes();
  }

  private boolean isDiskShort(int roundCount) {
    return log.files.getSpareBytes() - log.getUnwrittenBytes() - reservedBytes
        < roundCount * computeRoundBytes();
  }

  private long getLogBytes() {
    return log.files.getByteCount() + log.getUnwrittenBytes();
  }
}
