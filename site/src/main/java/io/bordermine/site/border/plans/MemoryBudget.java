package io.bordermine.site.border.plans;

import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.border.counters.BorderCounts;
import io.bordermine.site.border.counters.Report;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.RefusalException;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** Keeps one copy's counts within its memory budget by raising their watermarks. Thread-safe. */
public final class MemoryBudget {
  /** An entry takes up to 4 bytes, and one plan may take half of the free budget. */
  private static final int BUDGET_BYTES_PER_ENTRY = 8;

  /**
   * Under a small quota, bounds need a scan in most refreshes, so a plan may take the whole free
   * budget to avoid them. Its counts take one byte. See journal/measurements/scaling.md.
   */
  private static final int SMALL_QUOTA_BYTES_PER_ENTRY = 3;

  /**
   * From this quota on, bounds rarely need a scan, and millions of entries only slow down
   * refreshes. See journal/decisions/border-maintenance.md.
   */
  private static final long MIN_QUOTA_FOR_BOUNDS = 16;

  /** A low estimate of the distinct candidates in a basket, for a large plan. */
  private static final int CANDIDATES_PER_BASKET = 32;

  /** The counts of two versions of a tier, for each tracked itemset. */
  private static final int COUNT_BYTES_PER_ITEMSET = 24;

  /** Plans and reports lie outside the budget, in a part of the heap that is proportional to it. */
  private static final int PLAN_BYTES_PER_ITEMSET = 48;

  private static final int BYTES_PER_EXCESS = 40;

  /** This many itemsets or excesses fit in the smallest heap that a node runs in. */
  private static final long MIN_LIMIT = 1 << 20;

  private final int parallelism;
  private final long equalShareBytes;
  private final BorderTuning tuning;
  private volatile long budgetBytes;
  private final IntSupplier copyCount;
  private volatile long usedBytes;
  private volatile long budgetedBytes;

  /** {@code copyCount} returns the number of copies in the process. */
  public MemoryBudget(
      long equalShareBytes, IntSupplier copyCount, int parallelism, BorderTuning tuning) {
    this.copyCount = copyCount;
    this.parallelism = parallelism;
    this.tuning = tuning;
    this.equalShareBytes = equalShareBytes;
    this.budgetBytes = equalShareBytes;
  }

  /** Sets the budget to a multiple of an equal share of the process's memory. */
  public void setShare(double share) {
    budgetBytes = (long) (share * equalShareBytes);
  }

  /**
   * Returns how many tracked itemsets fit, in all tiers together. It has three significant bits.
   */
  public long getItemsetCapacity() {
    long capacity =
        Math.max(
            MIN_LIMIT,
            Math.min(
                equalShareBytes / COUNT_BYTES_PER_ITEMSET,
                getProcessBytes() / PLAN_BYTES_PER_ITEMSET));
    return capacity & -(Long.highestOneBit(capacity) / 4);
  }

  /** Refuses a plan that would not fit even without the other tiers. */
  void checkPlanSize(long itemsetCount) {
    long limit = Math.max(MIN_LIMIT, getProcessBytes() / PLAN_BYTES_PER_ITEMSET * 5 / 4);
    if (itemsetCount > limit) {
      throw new RefusalException(
          RefusalReason.TOO_MANY_CANDIDATES,
          "the plan has %d itemsets, but the site's heap holds %d".formatted(itemsetCount, limit));
    }
  }

  /** Refuses a report with more excesses than the heap holds while every thread builds one. */
  void checkExcessCount(long excessCount, long quota) {
    if (excessCount > getExcessLimit()) {
      throw createRefusal(excessCount, quota);
    }
  }

  long getExcessLimit() {
    return Math.max(
        MIN_LIMIT, Math.max(budgetBytes, getProcessBytes() / parallelism) / BYTES_PER_EXCESS);
  }

  /** Returns the heap that the items of one report may take. */
  long getItemByteLimit() {
    return getExcessLimit() * BYTES_PER_EXCESS;
  }

  /** Refuses a plan with the items {@code names} if they would not fit. The copies share a plan. */
  void checkPlanItems(Stream<String> names) {
    long limit = Math.max(MIN_LIMIT * BYTES_PER_EXCESS, getProcessBytes());
    long byteCount = names.mapToLong(Report::estimateItemBytes).sum();
    if (byteCount > limit) {
      throw new RefusalException(
          RefusalReason.TOO_MANY_CANDIDATES,
          "the plan's items take %d bytes, but the site's heap holds %d"
              .formatted(byteCount, limit));
    }
  }

  private long getMaxEntries() {
    return Math.min(
        tuning.maxExplicitCandidates(),
        Math.max(budgetBytes / SMALL_QUOTA_BYTES_PER_ENTRY, 2 * getExcessLimit()));
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  int getCopyCount() {
    return Math.max(1, copyCount.getAsInt());
  }

  long getProcessBytes() {
    return equalShareBytes * getCopyCount();
  }

  private static RefusalException createRefusal(long excessCount, long quota) {
    return new RefusalException(
        RefusalReason.TOO_MANY_CANDIDATES,
        "%d candidates exceed the quota of %d, more than the site's heap holds"
            .formatted(excessCount, quota));
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Records the size of all counts, of which a tier's growth will free {@code transientBytes}. */
  void setUsedBytes(long usedBytes, long transientBytes) {
    this.usedBytes = usedBytes;
    // A raised watermark outlasts the growth, so transient counts may exceed the budget by half.
    budgetedBytes = usedBytes - Math.min(transientBytes, budgetBytes / 2);
  }

  /** Returns the number of suspects beyond which a refresh must recount the plan. */
  long getSuspectLimit() {
    return Math.clamp(budgetBytes / 256, 16, 1 << 20);
  }

  /** Returns the number of collisions in the sketch that start a recount in the background. */
  long getOverflowLimit() {
    return Math.min(getSuspectLimit() / 8, 1 << 15);
  }

  /** Leaves watermark 0 before a scan that would exceed the limit, which saves discarded output. */
  void prepareScan(BorderCounts counts, long joinCount, long basketCount, long chargedBytes) {
    long estimate = Math.min(joinCount, CANDIDATES_PER_BASKET * basketCount);
    if (counts.getWatermark() == 0
        && counts.getQuota() > 0
        && estimate > getEntryLimit(counts, chargedBytes)) {
      counts.raiseWatermark(getNextWatermark(counts));
    }
  }

  /**
   * Above the limit, removes explicit candidates until an eighth of it is free.
   *
   * @param chargedBytes the part of the used bytes that {@code counts} will replace
   */
  void enforceLimit(BorderCounts counts, long chargedBytes) {
    long limit = getEntryLimit(counts, chargedBytes);
    // Once the watermark cannot rise, a pass over the table is worthwhile only after much growth.
    long trigger =
        counts.getWatermark() < counts.getQuota()
            ? limit
            : Math.max(limit, 2 * counts.getRetainedCount());
    if (counts.getExplicitCount() <= Math.min(trigger, getMaxEntries())) {
      return;
    }
    counts.raiseWatermark(counts.getWatermark());
    while (counts.getExplicitCount() > getEntryLimit(counts, chargedBytes) * 7 / 8
        && counts.getWatermark() < counts.getQuota()) {
      counts.raiseWatermark(getNextWatermark(counts));
    }
    if (counts.getExplicitCount() > getMaxEntries() * 7 / 8) {
      throw createRefusal(counts.getExplicitCount(), counts.getQuota());
    }
  }

  private long getEntryLimit(BorderCounts counts, long chargedBytes) {
    // A watermark at the quota saves few bytes, and makes every refresh scan the window.
    boolean hasLastMargin =
        counts.getWatermark() > 0 && getNextWatermark(counts) == counts.getQuota();
    long freeBytes =
        Math.clamp(
            budgetBytes - budgetedBytes + chargedBytes,
            budgetBytes / (hasLastMargin ? 2 : 8),
            budgetBytes);
    if (counts.getWatermark() == 0 && counts.getQuota() < MIN_QUOTA_FOR_BOUNDS) {
      return Math.min(freeBytes / SMALL_QUOTA_BYTES_PER_ENTRY, tuning.maxExplicitCandidates());
    }
    return Math.min(
        freeBytes / BUDGET_BYTES_PER_ENTRY,
        counts.getWatermark() == 0
            ? tuning.preferredExplicitCandidates()
            : tuning.maxExplicitCandidates());
  }

  /** Returns the lowest of 1/2, 3/4 and all of the quota that is above the watermark. */
  private static int getNextWatermark(BorderCounts counts) {
    long quota = counts.getQuota();
    int watermark = counts.getWatermark();
    return Math.toIntExact(
        watermark < quota / 2 ? quota / 2 : watermark < 3 * quota / 4 ? 3 * quota / 4 : quota);
  }
}
