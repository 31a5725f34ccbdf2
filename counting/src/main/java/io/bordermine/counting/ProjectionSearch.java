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

  ProjectionSearch(G guide, Extensions items, ScanContext context) {
    this.guide = guide;
    this.items = items;
    this.context = context;
    this.row = new int[items.ranks[items.size - 1] + 1];
    this.mapping = new int[row.length];
    Arrays.fill(mapping, SEPARATOR + 1, mapping.length, -1);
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
    indexOccurrences(level);
    Projection child = getLevel(depth + 1).projection;
    for (int index = 1; index < extensions.size; index++) {
      if (extensions.nodes[index] != Extensions.NOT_VISITED) {
        child.size = 0;
        for (int offset = level.ends[index - 1]; offset < level.ends[index]; offset++) {
          long occurrence = level.occurrences[offset];
          child.append(projection.entries, (int) (occurrence >>> 32), (int) occurrence);
        }
        searchProjection(depth + 1, extensions, index);
      }
    }
  }

  private void reduceProjection(Projection projection, Extensions extensions) {
    for (int index = 0; index < extensions.size; index++) {
      mapping[extensions.ranks[index]] = extensions.ranks[index];
    }
    int size = Entries.mapEntries(projection.entries, projection.size, mapping);
    projection.size = Entries.dropShortBaskets(projection.entries, size);
    for (int index = 0; index < extensions.size; index++) {
      mapping[extensions.ranks[index]] = -1;
    }
  }

  private void indexOccurrences(Level level) {
    Extensions extensions = level.extensions;
    int[] entries = level.projection.entries;
    int size = level.projection.size;
    level.occurrences = LongArrays.grow(level.occurrences, size, 0);
    level.ends = IntArrays.grow(level.ends, extensions.size, 0);
    Entries.addToHistogram(entries, size, row);
    int total = row[SEPARATOR];
    row[SEPARATOR] = 0;
    for (int index = 0; index < extensions.size; index++) {
      int count = row[extensions.ranks[index]];
      row[extensions.ranks[index]] = total;
      total += count;
      level.ends[index] = total;
    }
    for (int index = 0, start = 0; index < size; index++) {
      start += (index - start) & Entries.getSeparatorMask(entries[index]);
      level.occurrences[row[entries[index]]++] = (long) start << 32 | (index - start);
    }
    row[SEPARATOR] = 0;
    for (int index = 0; index < extensions.size; index++) {
      row[extensions.ranks[index]] = 0;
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
  }
}
