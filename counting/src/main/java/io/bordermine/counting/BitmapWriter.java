package io.bordermine.counting;

import java.util.Arrays;

/** Converts {@link Entries} to a bitmap of baskets for each selected rank, on one thread. */
final class BitmapWriter {
  /**
   * Other ranks are written to unused bitmaps at this many offsets from 0, so that consecutive
   * writes rarely depend on each other.
   */
  static final int UNUSED_OFFSET_COUNT = 8;

  static final int SIGNATURE_LENGTH = 32;

  /** The start of each rank's bitmap. */
  final int[] offsets;

  /** Has bit {@code rank % 1024} for each selected rank. */
  final int[] signature = new int[SIGNATURE_LENGTH];

  /** The number of baskets written so far. */
  int basketCount;

  int[] rankBuffer = new int[0];
  int[] basketBuffer = new int[0];

  BitmapWriter(int rankCount) {
    offsets = new int[rankCount];
    for (int rank = 0; rank < rankCount; rank++) {
      offsets[rank] = rank % UNUSED_OFFSET_COUNT;
    }
  }

  /**
   * Selects ranks, and gives each an empty bitmap of {@code capacity} baskets in {@code target}.
   */
  void beginBitmaps(Extensions selected, int capacity, Bitmaps target) {
    target.resize(selected.size, Bitmaps.countWords(capacity));
    target.clearRange(0, selected.size);
    basketCount = 0;
    for (int index = 0; index < selected.size; index++) {
      int rank = selected.ranks[index];
      offsets[rank] = target.getOffset(index);
      signature[rank / Integer.SIZE % SIGNATURE_LENGTH] |= 1 << rank;
    }
  }

  void writeBaskets(Projection batch, Bitmaps target) {
    Primitives.getInstance().setBits(batch.entries, batch.size, this, target.words);
  }

  /** Must precede the selection of other ranks. */
  void deselectRanks(Extensions selected) {
    for (int index = 0; index < selected.size; index++) {
      offsets[selected.ranks[index]] = selected.ranks[index] % UNUSED_OFFSET_COUNT;
    }
    Arrays.fill(signature, 0);
  }

  void reserveBuffers(int length) {
    if (rankBuffer.length < length) {
      rankBuffer = new int[length];
      basketBuffer = new int[length];
    }
  }
}
