package io.bordermine.workload.generator;

/**
 * Identifies the baskets of one site in a range of 10-minute intervals. A batch is the
 * concatenation of its intervals, so the data does not depend on how it is divided into batches.
 */
public record BatchKey(Kind kind, int siteIndex, int firstInterval, int intervalCount) {
  /** The number of intervals over which a flash sale or a product launch reaches its full size. */
  public static final int EVENT_INTERVALS = 4;

  /** Returns the key of the regular baskets in a range of intervals. */
  public static BatchKey createRegular(int siteIndex, int firstInterval, int intervalCount) {
    return new BatchKey(Kind.REGULAR, siteIndex, firstInterval, intervalCount);
  }

  /** An event's baskets are regular baskets with added items. */
  public enum Kind {
    REGULAR,
    /** Adds 1% to a site's window, and makes about 4,950 border pairs locally frequent at 0.05%. */
    SALE,
    /** Adds 4% to a site's window, and brings 1,600 new items to a support of about 0.06%. */
    LAUNCH,
    /** Has the baskets of {@link #LAUNCH} in a batch of the regular size. */
    ROLLOUT,
    /** Replaces a regular batch: one new item is in 60% of its baskets, beside 1,500 others. */
    RELEASE,
    /** The same with other new items, for a cluster that has already seen {@link #RELEASE}. */
    SECOND_RELEASE,
    /** Further regular baskets, which arrive as one file. */
    FILE,
    /** One second of regular baskets at five times the average rate, and at least one basket. */
    TILL;

    /**
     * Returns whether a site inserts one batch of this or another periodic kind in each interval.
     */
    public boolean isPeriodic() {
      return this == REGULAR || this == RELEASE || this == SECOND_RELEASE;
    }
  }
}
