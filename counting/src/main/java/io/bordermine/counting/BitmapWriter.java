package io.bordermine.counting;

import java.util.Arrays;

/**
 * Converts {@link Entries} to a bitmap of baskets for each selected rank, on one thread. The bits
 * are first set in a <em>tile</em>, which stays cached and needs no lookup of a rank's bitmap.
 */
final class BitmapWriter {
  /** The number of baskets that fit in the tile. */
  static final int TILE_SIZE = 512;

  /** Leaves room in the tile for a vector of separators. */
  static final int FLUSH_THRESHOLD = TILE_SIZE - 32;

  static final int SIGNATURE_LENGTH = 32;

  static final int TILE_WORD_COUNT = TILE_SIZE / Long.SIZE;

  /** Bit {@code rank * TILE_SIZE + basket}. Only the bits of selected ranks are valid. */
  final long[] tile;

  /** Has bit {@code rank % 1024} for each selected rank. */
  final int[] signature = new int[SIGNATURE_LENGTH];

  int tileBasketCount;
  int[] bitIndexes = new int[0];

  private final Primitives primitives;
  private final Bitmaps target;
  private Extensions selected = new Extensions();
  private int flushedWordCount;

  BitmapWriter(Primitives primitives, int rankCount, Bitmaps target) {
    this.primitives = primitives;
    this.tile = new long[Math.multiplyExact(rankCount, TILE_WORD_COUNT)];
    this.target = target;
  }

  /**
   * Starts a bitmap for each of {@code ranks}, to which {@code basketCount} baskets are written.
   */
  void beginBitmaps(Extensions ranks, int basketCount) {
    selected = ranks;
    tileBasketCount = 0;
    flushedWordCount = 0;
    target.resize(selected.size, Bitmaps.countWords(basketCount));
    Arrays.fill(signature, 0);
    for (int index = 0; index < selected.size; index++) {
      int rank = selected.ranks[index];
      signature[rank / Integer.SIZE % SIGNATURE_LENGTH] |= 1 << rank;
      for (int offset = 0; offset < TILE_WORD_COUNT; offset++) {
        tile[rank * TILE_WORD_COUNT + offset] = 0;
      }
    }
  }

  void writeBaskets(Projection batch) {
    if (bitIndexes.length < batch.entries.length) {
      bitIndexes = new int[batch.entries.length];
    }
    for (int start = 0; start < batch.size; ) {
      start = primitives.setBits(batch.entries, start, batch.size, this);
      if (tileBasketCount >= FLUSH_THRESHOLD) {
        flushTile();
      }
    }
  }

  private void flushTile() {
    int wordCount = TILE_WORD_COUNT - 1;
    long[] words = target.words;
    for (int index = 0; index < selected.size; index++) {
      primitives.flushColumn(
          tile,
          selected.ranks[index] * TILE_WORD_COUNT,
          words,
          target.getOffset(index) + flushedWordCount);
    }
    flushedWordCount += wordCount;
    tileBasketCount -= wordCount * Long.SIZE;
  }

  void finishBitmaps() {
    int wordCount = Math.min(TILE_WORD_COUNT, target.wordCount - flushedWordCount);
    for (int index = 0; index < selected.size; index++) {
      int offset = target.getOffset(index) + flushedWordCount;
      System.arraycopy(
          tile, selected.ranks[index] * TILE_WORD_COUNT, target.words, offset, wordCount);
      Arrays.fill(target.words, offset + wordCount, target.getOffset(index + 1), 0);
    }
  }
}
