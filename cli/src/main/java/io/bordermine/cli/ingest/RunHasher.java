package io.bordermine.cli.ingest;

/**
 * Hashes each run of {@link #RUN_LENGTH} consecutive, distinct baskets. Independent inputs share no
 * such run, whereas a copy does, whatever was edited elsewhere. Batch ids contain these hashes.
 */
final class RunHasher {
  static final int RUN_LENGTH = 8;
  static final long NO_RUN = 0;

  private final long[] recentHashes = new long[RUN_LENGTH];
  private int cursor;
  private int distinctCount;
  private long runHash;

  /** Returns the hash of the run that ends with this basket, or {@link #NO_RUN}. */
  long addBasket(long basketHash) {
    int maxCount = Math.min(distinctCount + 1, RUN_LENGTH);
    distinctCount = 1;
    while (distinctCount < maxCount
        && recentHashes[Math.floorMod(cursor - distinctCount, RUN_LENGTH)] != basketHash) {
      distinctCount++;
    }
    recentHashes[cursor] = basketHash;
    cursor = (cursor + 1) % RUN_LENGTH;
    // A basket is shifted out after RUN_LENGTH steps.
    runHash = (runHash << (Long.SIZE / RUN_LENGTH)) + basketHash;
    return distinctCount == RUN_LENGTH ? runHash : NO_RUN;
  }
}
