package io.bordermine.counting;

import java.util.List;

/** Counts only the pairs of few items, such as categories, which needs no projections. */
final class PairScan {
  private final BasketSorter sorter;
  private final PairMatrix matrix;

  private PairScan(Extensions items, int[] ranks) {
    sorter = new BasketSorter(ranks);
    matrix = new PairMatrix(items.getRankLimit());
    matrix.beginPairs(items);
  }

  /** Returns whether the matrix fits the caches and is smaller than the baskets. */
  static boolean isFaster(Extensions items, List<Segment.Page> pages) {
    return items.size <= PairMatrix.MAX_EXTENSION_COUNT
        && PairMatrix.getRowOffset(items.size) <= Segment.countEntries(pages);
  }

  /** Passes the row of each visited item to {@code guide}. {@code ranks} is indexed by code. */
  static void countPairs(
      List<Segment.Page> pages,
      Extensions items,
      int[] ranks,
      SearchGuide guide,
      ScanContext context) {
    List<PairScan> parts =
        context.runLoop(
            pages.size(),
            () -> new PairScan(items, ranks),
            (part, index) -> {
              int size = part.sorter.selectPage(pages.get(index));
              part.matrix.addBaskets(part.sorter.sortBaskets(), size);
            });
    PairMatrix total = parts.getFirst().matrix;
    parts.stream().skip(1).forEach(part -> total.addCounts(part.matrix));
    int[] row = new int[items.getRankLimit()];
    for (int index = 1; index < items.size; index++) {
      if (items.nodes[index] != Extensions.NOT_VISITED) {
        total.readRow(items, index, row);
        guide.visitRow(items.nodes[index], row, items.ranks, index, new Extensions());
      }
    }
  }
}
