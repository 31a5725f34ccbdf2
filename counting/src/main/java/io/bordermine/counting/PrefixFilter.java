package io.bordermine.counting;

/**
 * Rejects most occurrences of a rank whose basket lacks the rest of every itemset that a scan
 * reports. A <em>signature</em> has bit {@code rank % 64} for each rank of a set.
 */
final class PrefixFilter {
  /** Has no masks, and rejects only empty prefixes. */
  static final PrefixFilter NONE = new PrefixFilter(0);

  /** Two masks for each rank. The signature of an accepted prefix intersects both. */
  private final long[] masks;

  /** Creates a filter that rejects all prefixes. */
  PrefixFilter(int rankCount) {
    masks = new long[2 * rankCount];
  }

  /** Accepts the prefixes of {@code rank} that intersect both signatures. */
  void addCondition(int rank, long firstSignature, long secondSignature) {
    masks[2 * rank] |= firstSignature;
    masks[2 * rank + 1] |= secondSignature;
  }

  /** Returns 1 if the prefix with {@code signature} is accepted for {@code rank}, otherwise 0. */
  long testPrefix(int rank, long signature) {
    if (masks.length == 0) {
      return (signature | -signature) >>> 63;
    }
    long first = masks[2 * rank] & signature;
    long second = masks[2 * rank + 1] & signature;
    return ((first | -first) & (second | -second)) >>> 63;
  }
}
