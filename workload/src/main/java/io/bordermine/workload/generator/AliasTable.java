package io.bordermine.workload.generator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Samples a discrete distribution in constant time, by the alias method. */
final class AliasTable {
  /** The alias in the high half, and the 31-bit probability of not taking it in the low half. */
  private final long[] slots;

  AliasTable(double[] weights) {
    double mean = Arrays.stream(weights).sum() / weights.length;
    double[] masses = Arrays.stream(weights).map(weight -> weight / mean).toArray();
    slots = new long[weights.length];
    IntArrayList underfull = new IntArrayList();
    IntArrayList overfull = new IntArrayList();
    for (int index = 0; index < masses.length; index++) {
      slots[index] = (long) index << 32;
      (masses[index] < 1 ? underfull : overfull).add(index);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int index = underfull.popInt();
      int alias = overfull.popInt();
      slots[index] = (long) alias << 32 | (int) (masses[index] * Integer.MAX_VALUE);
      masses[alias] -= 1 - masses[index];
      (masses[alias] < 1 ? underfull : overfull).add(alias);
    }
  }

  int sampleIndex(long randomBits) {
    int index = (int) (((randomBits >>> 32) * slots.length) >>> 32);
    long slot = slots[index];
    int keepMask = (((int) randomBits >>> 1) - (int) slot) >> 31;
    return (index & keepMask) | ((int) (slot >>> 32) & ~keepMask);
  }
}
