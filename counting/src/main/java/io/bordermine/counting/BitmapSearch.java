package io.bordermine.counting;

import static io.bordermine.counting.Bitmaps.WORDS_PER_VECTOR;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Continues one thread's search on a dense projection, with a bitmap of baskets for each item. */
final class BitmapSearch {

  /** The fixed cost of one intersection, in vectors. */
  private static final int INTERSECTION_OVERHEAD = 4;

  /** The cost of one entry in {@link ProjectionSearch}, in vectors. */
  private static final int ENTRY_COST = 14;

  /** The cost of one entry in a {@link PairMatrix}, in vectors. */
  private static final int MATRIX_ENTRY_COST = 6;

  // Fewer or shorter bitmaps have too few intersections to repay their compression.
  private static final int MIN_COMPRESSED_BITMAP_COUNT = 3;
  private static final int MIN_COMPRESSED_WORD_COUNT = 64;

  /** A poll for cancellation may read a clock, so most descents skip it. */
  private static final int POLL_INTERVAL = 64;

  private final SearchGuide guide;
  private final int[] row;
  private final BitmapWriter writer;
  private final PairMatrix matrix;
  private final BitmapCompressor compressor = new BitmapCompressor();
  private final ScanContext context;
  private final List<Level> levels = new ArrayList<>();
  private int descentCount;

  BitmapSearch(SearchGuide guide, int[] row, ScanContext context) {
    this.guide = guide;
    this.row = row;
    this.writer = new BitmapWriter(Primitives.getInstance(), row.length, getLevel(0).bitmaps);
    this.matrix = new PairMatrix(row.length);
    this.context = context;
  }

  /** Returns whether this class counts the joins of {@code extensions} faster than histograms. */
  static boolean isFaster(Extensions extensions, int basketCount, long entryCount) {
    return Math.min(
                estimateIntersectionCost(extensions, basketCount),
                estimateMatrixCost(extensions, entryCount))
            <= ENTRY_COST * entryCount
        // Bounds the memory when few of many extensions are visited.
        && (Bitmaps.countWords(basketCount) - (long) WORDS_PER_VECTOR) * extensions.size
            <= entryCount;
  }

  private static long estimateIntersectionCost(Extensions extensions, int basketCount) {
    long joinCount = 0;
    for (int index = 1; index < extensions.size; index++) {
      joinCount += extensions.nodes[index] == Extensions.NOT_VISITED ? 1 : index;
    }
    long wordCount = Bitmaps.countWords(basketCount);
    long vectorCost = wordCount / WORDS_PER_VECTOR * Primitives.getInstance().getIntersectionCost();
    return joinCount * (vectorCost + INTERSECTION_OVERHEAD);
  }

  private static long estimateMatrixCost(Extensions extensions, long entryCount) {
    return extensions.size > PairMatrix.MAX_EXTENSION_COUNT
        ? Long.MAX_VALUE
        : MATRIX_ENTRY_COST * entryCount + (long) extensions.size * extensions.size;
  }

  /** Searches below {@code extensions}. */
  void searchProjection(
      ProjectionReader reader, int basketCount, long entryCount, Extensions extensions) {
    boolean matrixUsed =
        estimateMatrixCost(extensions, entryCount)
            < estimateIntersectionCost(extensions, basketCount);
    writer.beginBitmaps(extensions, basketCount);
    if (matrixUsed) {
      matrix.beginPairs(extensions);
    }
    while (reader.readBatch()) {
      writer.writeBaskets(reader.batch);
      if (matrixUsed) {
        matrix.addBaskets(reader.batch.entries, reader.batch.size);
      }
    }
    writer.finishBitmaps();
    if (matrixUsed) {
      matrix.finishPairs(extensions);
    }
    searchLevel(0, extensions, matrixUsed);
  }

  private void searchLevel(int depth, Extensions siblings, boolean matrixUsed) {
    Level level = getLevel(depth);
    Level child = getLevel(depth + 1);
    level.countedIndex = -1;
    for (int index = siblings.size - 1; index > 0; index--) {
      if (siblings.nodes[index] != Extensions.NOT_VISITED) {
        int joinCount = guide.getMinDepth(siblings.nodes[index]) == 1 ? index : 0;
        if (joinCount > 0 && matrixUsed) {
          matrix.readRow(siblings, index, row);
        } else if (joinCount > 0) {
          countJoins(level, siblings, index);
        }
        child.extensions.size = 0;
        guide.visitRow(siblings.nodes[index], row, siblings.ranks, joinCount, child.extensions);
        if (child.extensions.size > 1) {
          if (++descentCount % POLL_INTERVAL == 0) {
            context.checkCancellation();
          }
          projectBitmaps(level.bitmaps, siblings, index, child);
          searchLevel(depth + 1, child.extensions, false);
        }
      }
    }
  }

  private void countJoins(Level level, Extensions siblings, int index) {

    if (index != level.countedIndex) {
      level.countedIndex = index - 1;
      level.counts = LongArrays.grow(level.counts, index + Primitives.COLUMN_COUNT, 0);
      Primitives.getInstance().countIntersections(level.bitmaps, index - 1, level.counts);
    }
    int shift = (index - level.countedIndex) * Integer.SIZE;
    for (int other = 0; other < index; other++) {
      row[siblings.ranks[other]] = (int) (level.counts[other] >> shift);
    }
  }

  /**
   * Reduces the bitmaps of the child's extensions to the baskets of the sibling at {@code index}.
   */
  private void projectBitmaps(Bitmaps source, Extensions siblings, int index, Level child) {
    int bitmapCount = child.extensions.size;
    Bitmaps target = child.bitmaps;
    int wordCount = source.wordCount;
    if (wordCount >= MIN_COMPRESSED_WORD_COUNT
        && bitmapCount >= MIN_COMPRESSED_BITMAP_COUNT
        && Primitives.getInstance().isCompressionFaster()) {
      wordCount = Bitmaps.countWords(compressor.selectMask(source, index));
    }
    boolean compressed = wordCount <= source.wordCount / 2;
    target.resize(bitmapCount, compressed ? wordCount : source.wordCount);
    for (int childIndex = 0, other = 0; childIndex < bitmapCount; childIndex++) {
      int rank = child.extensions.ranks[childIndex];
      while (siblings.ranks[other] < rank) {
        other++;
      }
      if (siblings.ranks[other] == rank && compressed) {
        compressor.compressBitmap(other, target, childIndex);
      } else if (siblings.ranks[other] == rank) {
        Primitives.getInstance()
            .intersectBitmaps(
                source.words,
                source.getOffset(other),
                source.getOffset(index),
                target.words,
                target.getOffset(childIndex),
                source.wordCount);
      } else {
        // An uncounted row may extend by an item that no basket has.
        target.clearRange(childIndex, childIndex + 1);
      }
    }
  }

  private Level getLevel(int depth) {
    if (depth == levels.size()) {
      levels.add(new Level());
    }
    return levels.get(depth);
  }

  /** The buffers of one depth. */
  private static final class Level {
    final Extensions extensions = new Extensions();
    final Bitmaps bitmaps = new Bitmaps();

    /**
     * The join counts of the sibling at {@link #countedIndex}, and of the next in the high halves.
     */
    long[] counts = new long[0];

    int countedIndex;
  }
}
