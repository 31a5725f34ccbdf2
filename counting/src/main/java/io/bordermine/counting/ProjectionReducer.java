package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** Removes from a projection the items and baskets that no deeper count needs, on one thread. */
final class ProjectionReducer {
  private static final Primitives PRIMITIVES = Primitives.getInstance();

  private final int[] mapping;

  private int[] basketStarts = new int[0];

  ProjectionReducer(int rankCount) {
    mapping = Entries.createMapping(rankCount);
  }

  /**
   * Fills {@code target} with the baskets that have at least {@code minLength} of the {@code
   * extensions}, each as its index plus 1.
   */
  void reduceProjection(
      ProjectionReader reader, Extensions extensions, int minLength, Projection target) {
    extensions.addToMapping(mapping);
    target.size = 0;
    Projection batch = reader.batch;
    while (reader.readBatch()) {
      appendLongBaskets(
          batch.entries, Entries.mapEntries(batch.entries, batch.size, mapping), minLength, target);
    }
    extensions.removeFromMapping(mapping);
  }

  private void appendLongBaskets(int[] chunk, int chunkSize, int minLength, Projection target) {
    basketStarts = IntArrays.grow(basketStarts, chunk.length, 0);
    int[] starts = basketStarts;
    int chunkBasketCount = PRIMITIVES.findSeparators(chunk, chunkSize, starts);
    target.reserveCapacity(chunkSize);
    int size = target.size;

    for (int basket = 0; basket < chunkBasketCount; basket++) {
      int length = starts[basket + 1] - starts[basket];
      int keptMask = (minLength - length) >> 31;
      PRIMITIVES.copyValues(chunk, starts[basket], target.entries, size, length);
      size += length & keptMask;
    }
    target.size = size;
  }
}
