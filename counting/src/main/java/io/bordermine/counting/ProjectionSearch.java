package io.bordermine.counting;

import static io.bordermine.counting.ItemDictionary.SEPARATOR;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One thread's depth-first search: gather a prefix's projection, count it, reduce it, recurse. */
final class ProjectionSearch<G extends SearchGuide> {
  private final G guide;
  private final Extensions items;
  private final ScanContext context;
  private final List<Level> levels = new ArrayList<>();
  private final int[] row;
  private final int[] mapping;
  private final BitmapSearch bitmapSearch;

  ProjectionSearch(G guide, Extensions items, ScanContext context) {
    this.guide = guide;
    this.items = items;
    this.context = context;
    this.row = new int[items.ranks[items.size - 1] + 1];
    this.mapping = Entries.createMapping(row.length);
    this.bitmapSearch = new BitmapSearch(guide, row, context);
  }

  G getGuide() {
    return guide;
  }

  /** Searches the itemsets whose highest rank is that of the item at {@code index}. */
  void searchItem(SortedBlock[] blocks, int index) {
    if (items.nodes[index] != Extensions.NOT_VISITED) {
      context.checkCancellation();
      Projection projection = getLevel(0).projection;
      projection.size = 0;
      for (SortedBlock block : blocks) {
        block.gatherPrefixes(items.ranks[index], projection);
      }
      searchProjection(0, items, index);
    }
  }

  private void searchProjection(int depth, Extensions siblings, int siblingIndex) {
    Level level = getLevel(depth);
    Projection projection = level.projection;
    Extensions extensions = level.extensions;
    Entries.addToHistogram(projection.entries, projection.size, row);
    row[SEPARATOR] = 0;
    extensions.size = 0;
    guide.visitRow(
        siblings.nodes[siblingIndex],
        row,
        projection.size < siblingIndex ? projection.entries : siblings.ranks,
        Math.min(projection.size, siblingIndex),
        extensions);
    if (extensions.size < 2) {
      return;
    }
    reduceProjection(projection, extensions);
    int basketCount = Entries.countBaskets(projection.entries, projection.size);
    context.checkCancellation(basketCount);
    if (BitmapSearch.isFaster(extensions, basketCount, projection.size)) {
      bitmapSearch.searchProjection(projection, basketCount, extensions);
    } else if (basketCount > 0) {
      searchExtensions(depth);
    }
  }

  /** Keeps only the entries of {@code extensions}, and replaces each by its index plus 1. */
  private void reduceProjection(Projection projection, Extensions extensions) {
    for (int index = 0; index < extensions.size; index++) {
      mapping[extensions.ranks[index]] = index + 1;
    }
    int size = Entries.mapEntries(projection.entries, projection.size, mapping);
    projection.size = Entries.dropShortBaskets(projection.entries, size);
    for (int index = 0; index < extensions.size; index++) {
      mapping[extensions.ranks[index]] = -1;
    }
  }

  private void searchExtensions(int depth) {
    Level level = getLevel(depth);
    level.indexOccurrences();
    for (int index = 1; index < level.extensions.size; index++) {
      if (level.extensions.nodes[index] != Extensions.NOT_VISITED) {
        level.gatherPrefixes(index, getLevel(depth + 1).projection);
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
