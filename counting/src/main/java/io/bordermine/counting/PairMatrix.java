package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Counts all pairs of some extensions in a triangular matrix, on one thread. It takes an increment
 * for each pair that occurs, where intersections take time for each pair that could.
 */
final class PairMatrix {
  /** A larger matrix would leave the caches. */
  static final int MAX_EXTENSION_COUNT = 1024;

  private static final Primitives PRIMITIVES = Primitives.getInstance();

  /** The cells of the listed pairs, within the L1 cache. */
  final int[] listedCells = new int[3 * MAX_EXTENSION_COUNT];

  int listedCount;

  /** The index of the first item of the basket in which the listing stopped. */
  int basketStart;

  /** Each extension's index plus 1, by rank. */
  private final int[] mapping;

  private int[] cells = new int[0];

  PairMatrix(int rankCount) {
    mapping = Entries.createMapping(rankCount);
  }

  /** Returns the cell before those of the pairs whose higher entry is {@code entry}. */
  static int getRowOffset(int entry) {
    return (entry * (entry - 1)) >> 1;
  }

  void beginPairs(Extensions extensions) {
    extensions.addToMapping(mapping);
    int cellCount = getRowOffset(extensions.size + 1);
    cells = IntArrays.grow(cells, cellCount, 0);
    Arrays.fill(cells, 0, cellCount, 0);
  }

  /** Counts the pairs in {@code entries}, and overwrites them. */
  void addBaskets(int[] entries, int entryCount) {
    int size = Entries.mapEntries(entries, entryCount, mapping);
    basketStart = 0;
    for (int start = 0; start < size; ) {
      start = PRIMITIVES.listPairs(entries, start, size, this);
      Entries.addToHistogram(listedCells, listedCount, cells);
    }
  }

  /** Adds the counts of a matrix with the same extensions. */
  void addCounts(PairMatrix other) {
    Arrays.setAll(cells, cell -> cells[cell] + other.cells[cell]);
  }

  void finishPairs(Extensions extensions) {
    extensions.removeFromMapping(mapping);
  }

  /** Writes the count of the extension at {@code index} with each lower one to {@code row}. */
  void readRow(Extensions extensions, int index, int[] row) {
    int start = getRowOffset(index + 1) + 1;
    for (int other = 0; other < index; other++) {
      row[extensions.ranks[other]] = cells[start + other];
    }
  }
}
