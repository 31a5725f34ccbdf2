package io.bordermine.workload.generator;

import static io.bordermine.workload.generator.BatchGenerator.combineHash;

/**
 * How one site differs from its region in {@link Chain.Model#LOCAL}. Every property is a hash, so
 * that thousands of sites need no tables. journal/decisions/generator.md has the calibration.
 */
record SiteProfile(long seed, Catalog catalog) {
  /** A site prefers one of each 8 patterns of adjacent popularity. */
  private static final int GROUP_MASK = 7;

  /** The most popular bundles sell equally at all sites of a region. */
  private static final int COMMON_BUNDLE_COUNT = 64;

  // Probabilities, in units of 1/256.
  private static final int PREFERRED_ITEM_PROBABILITY = 24;
  private static final int PREFERRED_BUNDLE_PROBABILITY = 112;
  private static final int UNSTOCKED_PROBABILITY = 13;

  private static final int OWN_BUNDLE_COUNT = 128;
  private static final int MAX_OWN_BUNDLE_LENGTH = 7;

  /** Moves a share of the draws to the preferred pattern; {@code randomByte} is 0 to 255. */
  int applyPreference(int pattern, int randomByte) {
    boolean item = pattern < Catalog.ITEM_COUNT;
    int first = pattern & ~GROUP_MASK;
    boolean moved =
        item
            ? randomByte < PREFERRED_ITEM_PROBABILITY && first >= Catalog.STAPLE_COUNT
            : randomByte < PREFERRED_BUNDLE_PROBABILITY
                && first >= Catalog.ITEM_COUNT + COMMON_BUNDLE_COUNT;
    return moved ? first + (int) (combineHash(seed, -1L - first) & GROUP_MASK) : pattern;
  }

  boolean isStocked(int code) {
    return (combineHash(seed, code) & 255) >= UNSTOCKED_PROBABILITY || catalog.isStaple(code);
  }

  /** Returns the seed of one of the bundles that only this site sells. */
  long selectOwnBundle(long randomBits) {
    return combineHash(~seed, Math.floorMod(randomBits, OWN_BUNDLE_COUNT));
  }

  int getOwnBundleLength(long bundleSeed) {
    return 2 + Math.floorMod(bundleSeed, MAX_OWN_BUNDLE_LENGTH - 1);
  }

  int getOwnBundleRank(long bundleSeed, int memberIndex) {
    return catalog.sampleRank(combineHash(bundleSeed, memberIndex));
  }
}
