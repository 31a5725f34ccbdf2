package io.bordermine.counting;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Continues one thread's search on a dense projection, with a bitmap of baskets for each item. */
final class BitmapSearch {
  private static final int WORDS_PER_VECTOR = 8;

  /** The fixed cost of one intersection, in vectors. */
  private static final int INTERSECTION_OVERHEAD = 4;

  /** The cost of one entry in {@link ProjectionSearch}, in vectors. */
  private static final int ENTRY_COST = 14;

  private final SearchGuide guide;
  private final int[] row;
  private final ScanContext context;
  private final List<Level> levels = new ArrayList<>();

  BitmapSearch(SearchGuide guide, int[] row, ScanContext context) {
    this.guide = guide;
    this.row = row;
    this.context = context;
  }

  /** Returns whether intersections count the joins of {@code extensions} faster than histograms. */
  static boolean isFaster(Extensions extensions, int basketCount, int entryCount) {
    long joinCount = 0;
    for (int index = 1; index < extensions.size; index++) {
      joinCount += extensions.nodes[index] == Extensions.NOT_VISITED ? 1 : index;
    }
    long wordCount = countWords(basketCount);
    return joinCount * (wordCount / WORDS_PER_VECTOR + INTERSECTION_OVERHEAD)
            <= (long) ENTRY_COST * entryCount
        // Bounds the memory when few of many extensions are visited.
        && (wordCount - WORDS_PER_VECTOR) * extensions.size <= entryCount;
  }

  /** Searches below {@code extensions}. An item's entry is its index in them plus 1. */
  void searchProjection(Projection projection, int basketCount, Extensions extensions) {
    Level level = getLevel(0);
    level.allocateBitmaps(extensions.size + 1, countWords(basketCount));
    level.clearBitmaps(0, extensions.size);
    setBits(projection.entries, projection.size, level.words, level.wordCount);
    searchLevel(0, extensions);
  }

  private static void setBits(int[] entries, int size, long[] words, int wordCount) {
    for (int index = 0, basket = -1; index < size; index++) {
      basket -= Entries.getSeparatorMask(entries[index]);
      words[entries[index] * wordCount + (basket >> 6)] |= 1L << basket;
    }
  }

  private void searchLevel(int depth, Extensions siblings) {
    Level level = getLevel(depth);
    Level child = getLevel(depth + 1);
    for (int index = 1; index < siblings.size; index++) {
      if (siblings.nodes[index] != Extensions.NOT_VISITED) {
        int joinCount = guide.getMinDepth(siblings.nodes[index]) == 1 ? index : 0;
        countJoins(level, siblings, index, joinCount);
        child.extensions.size = 0;
        guide.visitRow(siblings.nodes[index], row, siblings.ranks, joinCount, child.extensions);
        if (child.extensions.size > 1) {
          context.checkCancellation(level.wordCount * Long.SIZE);
          projectBitmaps(level, siblings, index, child);
          searchLevel(depth + 1, child.extensions);
        }
      }
    }
  }

  private void countJoins(Level level, Extensions siblings, int index, int joinCount) {
    for (int other = 0; other < joinCount; other++) {
      row[siblings.ranks[other]] = level.countIntersection(index, other);
    }
  }

  /**
   * Reduces the bitmaps of the child's extensions to the baskets of the sibling at {@code index}.
   */
  private static void projectBitmaps(Level level, Extensions siblings, int index, Level child) {
    int bitmapCount = child.extensions.size;
    child.allocateBitmaps(bitmapCount + 1, level.wordCount);
    for (int childIndex = 0, other = 0; childIndex < bitmapCount; childIndex++) {
      int rank = child.extensions.ranks[childIndex];
      while (siblings.ranks[other] < rank) {
        other++;
      }
      if (siblings.ranks[other] == rank) {
        level.intersectBitmaps(other, index, child.words, child.getOffset(childIndex));
      } else {
        // An uncounted row may extend by an item that no basket has.
        child.clearBitmaps(childIndex, childIndex + 1);
      }
    }
  }

  private static int countWords(int basketCount) {
    return Math.ceilDiv(basketCount, Long.SIZE * WORDS_PER_VECTOR) * WORDS_PER_VECTOR;
  }

  private Level getLevel(int depth) {
    if (depth == levels.size()) {
      levels.add(new Level());
    }
    return levels.get(depth);
  }

  /** The bitmaps of one recursion depth. The first belongs to the separator and is never read. */
  private static final class Level {
    final Extensions extensions = new Extensions();
    long[] words = new long[0];
    int wordCount;

    void allocateBitmaps(int bitmapCount, int newWordCount) {
      wordCount = newWordCount;
      words = LongArrays.grow(words, bitmapCount * wordCount, 0);
    }

    void clearBitmaps(int start, int end) {
      Arrays.fill(words, getOffset(start), getOffset(end), 0);
    }

    int getOffset(int index) {
      return (index + 1) * wordCount;
    }

    int countIntersection(int first, int second) {
      return Primitives.getInstance()
          .countIntersection(words, getOffset(first), getOffset(second), wordCount);
    }

    void intersectBitmaps(int first, int second, long[] target, int offset) {
      Primitives.getInstance()
          .intersectBitmaps(words, getOffset(first), getOffset(second), target, offset, wordCount);
    }
  }
}
