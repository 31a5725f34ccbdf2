package io.bordermine.site.border;

/** Turns one copy's memory budget into limits and watermarks. Thread-safe. */
final class MemoryBudget {
  /** An entry takes up to 4 bytes, and one plan may take half of the free budget. */
  private static final int BUDGET_BYTES_PER_ENTRY = 8;

  /** Bounds the output of one scan, which is several times larger than the stored entries. */
  private static final long MAX_ENTRIES = 8_000_000;

  /**
   * At watermark 0, a batch's new candidates cause a copy of most of the table, so a larger table
   * slows down every refresh. See journal/border-maintenance.md.
   */
  private static final long MAX_ENTRIES_AT_WATERMARK_ZERO = 5_000_000;

  /** A low estimate of the distinct candidates in a basket, for a large plan. */
  private static final int CANDIDATES_PER_BASKET = 32;

  private final long budgetBytes;
  private volatile long usedBytes;

  MemoryBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  void setUsedBytes(long bytes) {
    usedBytes = bytes;
  }

  /** Returns the limit on the explicit candidates of a plan whose counts take {@code ownBytes}. */
  long getEntryLimit(int watermark, long ownBytes) {
    long freeBytes = Math.clamp(budgetBytes - usedBytes + ownBytes, budgetBytes / 8, budgetBytes);
    return Math.min(
        freeBytes / BUDGET_BYTES_PER_ENTRY,
        watermark == 0 ? MAX_ENTRIES_AT_WATERMARK_ZERO : MAX_ENTRIES);
  }

  long getSuspectLimit() {
    return Math.clamp(budgetBytes / 256, 16, 1 << 18);
  }

  /** Returns the next of 1/2, 3/4 and all of {@code quota} that is above {@code watermark}. */
  static int getNextWatermark(int watermark, long quota) {
    long next =
        watermark < quota / 2 ? quota / 2 : watermark < 3 * quota / 4 ? 3 * quota / 4 : quota;
    return Math.toIntExact(next);
  }

  /** Estimates how many candidates occur, to avoid a scan that would exceed the limit. */
  static long estimateOccurringCandidates(PreparedPlan plan, long basketCount) {
    return Math.min(plan.joinCount(), CANDIDATES_PER_BASKET * basketCount);
  }
}
