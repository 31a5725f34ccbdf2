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

  /** A poll for cancellation may read a clock, so most descents skip it. */
  private static final int POLL_INTERVAL = 64;

  private final SearchGuide guide;
  private final int[] row;
  private final BitmapWriter writer;
  private final ScanContext context;
  private final List<Level> levels = new ArrayList<>();
  private int descentCount;

  BitmapSearch(SearchGuide guide, int[] row, ScanContext context) {
    this.guide = guide;
    this.row = row;
    this.writer = new BitmapWriter(Primitives.getInstance(), row.length, getLevel(0).bitmaps);
    this.context = context;
  }

  /** Returns whether intersections count the joins of {@code extensions} faster than histograms. */
  static boolean isFaster(Extensions extensions, int basketCount, long entryCount) {
    long joinCount = 0;
    for (int index = 1; index < extensions.size; index++) {
      joinCount += extensions.nodes[index] == Extensions.NOT_VISITED ? 1 : index;
    }
    long wordCount = Bitmaps.countWords(basketCount);
    long vectorCost = wordCount / WORDS_PER_VECTOR * Primitives.getInstance().getIntersectionCost();
    return joinCount * (vectorCost + INTERSECTION_OVERHEAD) <= (long) ENTRY_COST * entryCount
        // Bounds the memory when few of many extensions are visited.
        && (wordCount - WORDS_PER_VECTOR) * extensions.size <= entryCount;
  }

  /** Searches below {@code extensions}. */
  void searchProjection(ProjectionReader reader, int basketCount, Extensions extensions) {

    writer.beginBitmaps(extensions, basketCount);
    while (reader.readBatch()) {
      writer.writeBaskets(reader.batch);
    }
    writer.finishBitmaps();
    searchLevel(0, extensions);
  }

  private void searchLevel(int depth, Extensions siblings) {
    Level level = getLevel(depth);
    Level child = getLevel(depth + 1);
    level.countedIndex = -1;
    for (int index = siblings.size - 1; index > 0; index--) {
      if (siblings.nodes[index] != Extensions.NOT_VISITED) {
        int joinCount = guide.getMinDepth(siblings.nodes[index]) == 1 ? index : 0;
        if (joinCount > 0) {
          countJoins(level, siblings, index);
        }
        child.extensions.size = 0;
        guide.visitRow(siblings.nodes[index], row, siblings.ranks, joinCount, child.extensions);
        if (child.extensions.size > 1) {
          if (++descentCount % POLL_INTERVAL == 0) {
            context.checkCancellation();
          }
          projectBitmaps(level.bitmaps, siblings, index, child);
          searchLevel(depth + 1, child.extensions);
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
  private static void projectBitmaps(Bitmaps source, Extensions siblings, int index, Level child) {
    int bitmapCount = child.extensions.size;
    Bitmaps target = child.bitmaps;
    target.resize(bitmapCount, source.wordCount);
    for (int childIndex = 0, other = 0; childIndex < bitmapCount; childIndex++) {
      int rank = child.extensions.ranks[childIndex];
      while (siblings.ranks[other] < rank) {
        other++;
      }
      if (siblings.ranks[other] == rank) {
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
