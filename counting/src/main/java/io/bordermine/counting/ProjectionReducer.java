package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Removes from a projection the items and baskets that no deeper count needs, on one thread. */
final class ProjectionReducer {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** Entries that pass through all steps together, within the L1 cache. */
  private static final int CHUNK_SIZE = 2048;

  private final int[] mapping;
  private int[] chunk = new int[0];
  private int[] basketStarts = new int[0];
  private int basketCount;

  ProjectionReducer(int rankCount) {
    mapping = Entries.createMapping(rankCount);
  }

  /**
   * Fills {@code target} with the baskets that have at least {@code minLength} of the {@code
   * extensions}, each as its index plus 1. Returns the number of these baskets.
   */
  int reduceProjection(Projection source, Extensions extensions, int minLength, Projection target) {
    for (int index = 0; index < extensions.size; index++) {
      mapping[extensions.ranks[index]] = index + 1;
    }
    basketCount = 0;
    target.size = 0;
    for (int start = 0, end; start < source.size; start = end) {
      end = Math.min(source.size, start + CHUNK_SIZE);
      while (end < source.size && source.entries[end] != SEPARATOR) {
        end++;
      }
      chunk = IntArrays.grow(chunk, end - start + Primitives.PADDING, 0);
      basketStarts = IntArrays.grow(basketStarts, chunk.length, 0);
      appendLongBaskets(
          Entries.mapEntries(source.entries, start, end, mapping, chunk), minLength, target);
    }
    for (int index = 0; index < extensions.size; index++) {
      mapping[extensions.ranks[index]] = -1;
    }
    return basketCount;
  }

  private void appendLongBaskets(int chunkSize, int minLength, Projection target) {
    int[] starts = basketStarts;
    int chunkBasketCount = PRIMITIVES.findSeparators(chunk, chunkSize, starts);
    target.reserveCapacity(chunkSize);
    int size = target.size;
    int keptCount = 0;
    for (int basket = 0; basket < chunkBasketCount; basket++) {
      int length = starts[basket + 1] - starts[basket];
      int keptMask = (minLength - length) >> 31;
      PRIMITIVES.copyValues(chunk, starts[basket], target.entries, size, length);
      size += length & keptMask;
      keptCount -= keptMask;
    }
    target.size = size;
    basketCount += keptCount;
  }
}
