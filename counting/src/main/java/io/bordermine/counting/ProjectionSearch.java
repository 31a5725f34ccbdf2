package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One thread's depth-first search: gather a prefix's projection, count it, recurse. */
final class ProjectionSearch<G extends SearchGuide> {
  private final G guide;
  private final Extensions items;
  private final StoreCursor cursor;
  private final ScanContext context;
  private final List<Level> levels = new ArrayList<>();
  private final int[] row;
  private final ProjectionReducer reducer;

  /** Reads the projection of the current prefix. */
  private final ProjectionReader reader;

  private final BitmapSearch bitmapSearch;

  ProjectionSearch(G guide, Extensions items, StoreCursor cursor, ScanContext context) {
    this.reader = new ProjectionReader(cursor.stores);
    this.guide = guide;
    this.items = items;
    this.cursor = cursor;
    this.context = context;
    this.row = new int[items.getRankLimit()];
    this.reducer = new ProjectionReducer(row.length);
    this.bitmapSearch = new BitmapSearch(guide, row, context);
  }

  G getGuide() {
    return guide;
  }

  /** Searches the itemsets whose highest rank is that of the item at {@code index}. */
  void searchItem(int index) {
    int rank = items.ranks[index];
    cursor.openRank(rank);
    if (items.nodes[index] != Extensions.NOT_VISITED) {
      reader.selectBucket(rank);
      searchProjection(0, items, index);
    }
    cursor.closeRank(rank);
  }

  /** Returns the number of entries in the selected projection. */
  private long countRow() {
    long entryCount = 0;
    while (reader.readBatch()) {
      Entries.addToHistogram(reader.batch.entries, reader.batch.size, row);
      entryCount += reader.batch.size;
    }
    return entryCount;
  }

  private void searchProjection(int depth, Extensions siblings, int siblingIndex) {
    long entryCount = countRow();
    Level level = getLevel(depth);
    Extensions extensions = level.extensions;
    Projection batch = reader.batch;
    if (entryCount == 0) {
      return;
    }
    int basketCount = row[SEPARATOR];
    row[SEPARATOR] = 0;
    extensions.size = 0;
    if (entryCount == batch.size && entryCount < siblingIndex) {
      guide.visitRow(siblings.nodes[siblingIndex], row, batch.entries, batch.size, extensions);
    } else {
      guide.visitRow(siblings.nodes[siblingIndex], row, siblings.ranks, siblingIndex, extensions);
    }
    if (extensions.size < 2) {
      return;
    }
    context.checkCancellation(basketCount);
    if (BitmapSearch.isFaster(extensions, basketCount, entryCount)) {
      bitmapSearch.searchProjection(reader, basketCount, entryCount, extensions);
    } else {
      reducer.reduceProjection(reader, extensions, findMinLength(extensions), level.projection);
      searchExtensions(depth);
    }
  }

  /** Returns how many of the {@code extensions} a basket needs to affect a reported count. */
  private int findMinLength(Extensions extensions) {
    int minDepth = extensions.size;
    for (int index = 1; index < extensions.size; index++) {
      if (extensions.nodes[index] != Extensions.NOT_VISITED) {
        minDepth = Math.min(minDepth, guide.getMinDepth(extensions.nodes[index]));
      }
    }
    return 1 + minDepth;
  }

  private void searchExtensions(int depth) {
    Level level = getLevel(depth);
    level.indexOccurrences();
    for (int index = level.extensions.size - 1; index > 0; index--) {
      if (level.extensions.nodes[index] != Extensions.NOT_VISITED) {
        level.gatherPrefixes(index, reader.selectBuffer());
        searchProjection(depth + 1, level.extensions, index);
      }
    }
  }

  private Level getLevel(int depth) {
    if (depth == levels.size()) {
      levels.add(new Level());
    }
    return levels.get(depth);
  }

  /** The buffers of one recursion depth. */
  private static final class Level {
    final Projection projection = new Projection();
    final Extensions extensions = new Extensions();
    long[] occurrences = new long[0];
    int[] ends = new int[0];

    /** Lists the occurrences in a reduced projection, and converts its entries back to ranks. */
    void indexOccurrences() {
      int[] entries = projection.entries;
      occurrences = LongArrays.grow(occurrences, projection.size, 0);
      ends = IntArrays.grow(ends, extensions.size + 1, 0);
      Arrays.fill(ends, 0, extensions.size + 1, 0);
      Entries.addToHistogram(entries, projection.size, ends);
      for (int index = 0, total = 0; index <= extensions.size; index++) {
        int count = ends[index];
        ends[index] = total;
        total += count;
      }
      for (int index = 0, start = 0; index < projection.size; index++) {
        int entry = entries[index];
        int separatorMask = Entries.getSeparatorMask(entry);
        start = Math.max(start, index & separatorMask);
        occurrences[ends[entry]++] = (long) start << 32 | (index - start);
        entries[index] = extensions.ranks[(entry - 1) & ~separatorMask] & ~separatorMask;
      }
    }

    void gatherPrefixes(int index, Projection target) {
      target.size = 0;
      for (int offset = ends[index]; offset < ends[index + 1]; offset++) {
        target.appendEntries(
            projection.entries, (int) (occurrences[offset] >>> 32), (int) occurrences[offset]);
      }
    }
  }
}
