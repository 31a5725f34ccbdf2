package io.bordermine.counting;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/** Copies single baskets out of segments, on one thread. */
final class BasketCopier {
  private final PageBuffer input = new PageBuffer();
  private int[] starts = new int[0];

  /** Adds each basket with one of {@code indexes} to the writer for its index. */
  void copyBaskets(Segment segment, BitSet indexes, IntFunction<SegmentWriter> writers) {
    int first = 0;
    int basket = indexes.nextSetBit(0);
    for (Segment.Page page : Segment.listPages(List.of(segment))) {
      int end = first + page.basketCount();
      if (basket >= 0 && basket < end) {
        int[] entries = input.readPage(page);
        starts = IntArrays.grow(starts, page.basketCount() + 1 + Primitives.PADDING, 0);
        Primitives.getInstance().findSeparators(entries, page.entryCount(), starts);
        for (; basket >= 0 && basket < end; basket = indexes.nextSetBit(basket + 1)) {
          writers
              .apply(basket)
              .addBaskets(entries, starts[basket - first], starts[basket - first + 1], 1);
        }
      }
      first = end;
    }
  }
}
