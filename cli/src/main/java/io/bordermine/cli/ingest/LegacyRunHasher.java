package io.bordermine.cli.ingest;

import java.lang.foreign.ValueLayout;

/** Hashes {@linkplain RunSamples runs} as the batch ids of release 0.1.0 store them. */
final class LegacyRunHasher {
  /** The strings before the items of a receipt's line: two field names and the id. */
  private static final int RECEIPT_PREFIX_STRINGS = 3;

  private final SpooledInput input;
  private int nextBasket;
  private long runHash;

  LegacyRunHasher(SpooledInput input) {
    this.input = input;
  }

  /** {@code start} must not be below that of the previous call. */
  long hashRun(int start) {
    for (nextBasket = Math.max(nextBasket, start);
        nextBasket < start + RunSamples.RUN_LENGTH;
        nextBasket++) {
      // A basket is shifted out after RUN_LENGTH steps.
      runHash = (runHash << (Long.SIZE / RunSamples.RUN_LENGTH)) + hashBasket(nextBasket);
    }
    return runHash;
  }

  /** Sums the hashes of the items as JSON strings, quotes included. */
  private long hashBasket(int basket) {
    byte[] line = input.getLine(basket).toArray(ValueLayout.JAVA_BYTE);
    int itemIndex = line[0] == '{' ? -RECEIPT_PREFIX_STRINGS : 0;
    long sum = 0;
    for (int offset = 0; offset < line.length; offset++) {
      if (line[offset] == '"') {
        long hash = mixBits(line[offset]);
        boolean escaped = false;
        while (line[++offset] != '"' || escaped) {
          escaped = !escaped && line[offset] == '\\';
          hash = mixBits(hash + line[offset]);
        }
        sum += itemIndex++ < 0 ? 0 : mixBits(hash + line[offset]);
      }
    }
    return sum;
  }

  /** The output function of SplitMix64. */
  private static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
    return bits ^ bits >>> 31;
  }
}
