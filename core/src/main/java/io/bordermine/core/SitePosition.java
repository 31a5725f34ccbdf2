package io.bordermine.core;

/**
 * A prefix of one site's log.
 *
 * @param chainHash the hash of all operations up to {@code sequence}
 * @param insertedBaskets the number of baskets that these operations inserted
 * @param expiredBaskets the number of baskets that these operations expired
 */
public record SitePosition(
    long sequence, long chainHash, long insertedBaskets, long expiredBaskets) {
  /** The position of an empty log. */
  public static final SitePosition ORIGIN = new SitePosition(0, 0, 0, 0);

  public long getBasketCount() {
    return insertedBaskets - expiredBaskets;
  }

  /** Returns the number of baskets inserted or expired after {@code earlier}. */
  public long countChangesSince(SitePosition earlier) {
    return insertedBaskets - earlier.insertedBaskets + expiredBaskets - earlier.expiredBaskets;
  }

  /** Returns the position with the higher sequence, and {@code first} on a tie. */
  public static SitePosition max(SitePosition first, SitePosition second) {
    return second.sequence > first.sequence ? second : first;
  }
}
