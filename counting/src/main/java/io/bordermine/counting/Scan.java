package io.bordermine.counting;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the phases of one scan: count the items, sort the baskets, and search each item. */
final class Scan {
  private static final long MIN_RANGE_ENTRIES = 1 << 22;

  private final List<Segment.Page> pages;
  private final long basketCount;
  private final int codeCount;
  private final ScanContext context;
  private int @Nullable [] itemCounts;

  Scan(List<Segment> segments, ItemDictionary dictionary, ScanContext context) {
    this.pages = Segment.listPages(segments);
    this.basketCount = Segment.countBaskets(segments);
    this.codeCount = dictionary.size() + 1;
    this.context = context;
    if (basketCount > Integer.MAX_VALUE) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "one scan has %d baskets, but the limit is %d".formatted(basketCount, Integer.MAX_VALUE));
    }
  }

  int getBasketCount() {
    return (int) basketCount;
  }

  /** Returns the count of each dictionary code. Only the first call reads the baskets. */
  int[] countItems() {
    if (itemCounts == null) {
      record Histogram(PageBuffer buffer, int[] counts) {}
      List<Histogram> histograms =
          context.runLoop(
              pages.size(),
              () -> new Histogram(new PageBuffer(), new int[codeCount]),
              (histogram, index) -> {
                Segment.Page page = pages.get(index);
                Entries.addToHistogram(
                    histogram.buffer().readPage(page), page.entryCount(), histogram.counts());
              });
      itemCounts = histograms.getFirst().counts();
      for (Histogram histogram : histograms.subList(1, histograms.size())) {
        for (int code = 0; code < codeCount; code++) {
          itemCounts[code] += histogram.counts()[code];
        }
      }
    }
    return itemCounts;
  }

  /**
   * Searches the itemsets of two or more {@code items}, and returns the guides that it created.
   *
   * @param codes the dictionary code of each rank
   */
  <G extends SearchGuide> List<G> searchItemsets(
      Extensions items, int[] codes, PrefixFilter filter, Supplier<G> guideFactory) {
    List<G> guides = new ArrayList<>();
    if (items.size < 2) {
      return guides;
    }
    SortedBlock[] blocks = sortBaskets(items, codes, filter);
    long[] entryTotals = new long[items.size + 1];
    for (int index = 0; index < items.size; index++) {
      entryTotals[index + 1] = entryTotals[index];
      if (items.nodes[index] != Extensions.NOT_VISITED) {
        for (SortedBlock block : blocks) {
          entryTotals[index + 1] += block.getProjectionSize(items.ranks[index]);
        }
      }
    }
    // All projections together are several times as large as the baskets, so they are built for one
    // range of ranks at a time.
    long rangeSize = MIN_RANGE_ENTRIES;
    for (SortedBlock block : blocks) {
      rangeSize += block.getEntryCount() / 4;
    }
    for (int start = 0, end = 0; start < items.size; start = end) {
      while (end < items.size && entryTotals[end] - entryTotals[start] <= rangeSize) {
        end++;
      }
      for (ProjectionSearch<G> search : searchRange(blocks, items, start, end, guideFactory)) {
        guides.add(search.getGuide());
      }
    }
    return guides;
  }

  private <G extends SearchGuide> List<ProjectionSearch<G>> searchRange(
      SortedBlock[] blocks, Extensions items, int start, int end, Supplier<G> guideFactory) {
    context.runLoop(
        blocks.length, () -> items, (_, index) -> blocks[index].projectRange(items, start, end));
    return context.runLoop(
        end - start,
        () -> new ProjectionSearch<>(guideFactory.get(), items, context),
        (search, index) -> search.searchItem(blocks, start + index));
  }

  private SortedBlock[] sortBaskets(Extensions items, int[] codes, PrefixFilter filter) {
    List<List<Segment.Page>> groups = groupPages();
    SortedBlock[] blocks = new SortedBlock[groups.size()];
    context.runLoop(
        blocks.length,
        () -> new BasketSorter(items, codes, codeCount, filter, context),
        (sorter, index) -> blocks[index] = sorter.sortPages(groups.get(index)));
    return blocks;
  }

  /** Splits the pages into groups of similar size, equally many for each thread. */
  private List<List<Segment.Page>> groupPages() {
    long entryCount = 0;
    for (Segment.Page page : pages) {
      entryCount += page.entryCount();
    }
    long threadEntryCount = entryCount / context.parallelism() + 1;
    long groupSize =
        threadEntryCount / Math.ceilDiv(threadEntryCount, SortedBlock.TARGET_ENTRY_COUNT);
    List<List<Segment.Page>> groups = new ArrayList<>();
    for (int start = 0, end = 0; start < pages.size(); start = end) {
      for (long size = 0; end < pages.size() && size <= groupSize; end++) {
        size += pages.get(end).entryCount();
      }
      groups.add(pages.subList(start, end));
    }
    return groups;
  }
}
