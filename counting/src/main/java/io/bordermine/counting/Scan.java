package io.bordermine.counting;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the phases of one scan: count the items, sort the baskets, and search each item. */
final class Scan implements ItemsetSource {
  private final List<Segment.Page> pages;
  private final long basketCount;
  private final int codeCount;
  private final ScanContext context;
  private int @Nullable [] itemCounts;

  Scan(List<Segment> segments, ItemDictionary dictionary, ScanContext context) {
    this(
        Segment.listPages(segments),
        Segment.countBaskets(segments),
        dictionary.size() + 1,
        context);
  }

  private Scan(List<Segment.Page> pages, long basketCount, int codeCount, ScanContext context) {
    this.pages = pages;
    this.basketCount = basketCount;
    this.codeCount = codeCount;
    this.context = context;
    if (basketCount > Integer.MAX_VALUE) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "one scan has %d baskets, but the limit is %d".formatted(basketCount, Integer.MAX_VALUE));
    }
  }

  @Override
  public int getBasketCount() {
    return (int) basketCount;
  }

  /** Returns the length of an array with an element for each code in the baskets. */
  int getCodeCount() {
    return codeCount;
  }

  /** Returns a scan of the {@linkplain Segment#samplePages sampled pages}. */
  Scan samplePages() {
    List<Segment.Page> sample = Segment.samplePages(pages);
    return new Scan(
        sample, sample.stream().mapToLong(Segment.Page::basketCount).sum(), codeCount, context);
  }

  /** Returns the count of each itemset of {@code conditions}. */
  int[] matchItemsets(MatchConditions conditions, Supplier<@Nullable MatchBuffer> bufferFactory) {
    int[] counts = new int[conditions.size()];
    List<ItemsetMatcher> matchers =
        context.runLoop(
            counts.length == 0 ? 0 : pages.size(),
            () -> new ItemsetMatcher(conditions, bufferFactory.get()),
            (matcher, index) -> matcher.addPage(pages.get(index)));
    context.runLoop(
        matchers.size(), () -> matchers, (_, index) -> matchers.get(index).finishPages());
    for (ItemsetMatcher matcher : matchers) {
      Arrays.setAll(counts, index -> counts[index] + matcher.counts[index]);
    }
    return counts;
  }

  @Override
  public int[] countItems() {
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

  @Override
  public <G extends SearchGuide> List<G> searchItemsets(
      Extensions items, int[] codes, boolean pairsOnly, Supplier<G> guideFactory) {
    List<G> guides = new ArrayList<>();
    if (items.size < 2 || pages.isEmpty()) {
      return guides;
    }
    int[] ranks = Entries.createMapping(codeCount);
    for (int index = 0; index < items.size; index++) {
      ranks[codes[items.ranks[index]]] = items.ranks[index];
    }
    if (pairsOnly && PairScan.isFaster(items, pages)) {
      guides.add(guideFactory.get());
      PairScan.countPairs(pages, items, ranks, guides.getFirst(), context);
      return guides;
    }
    ProjectionStore[] stores = new StoreLoader(pages, ranks, items, context).loadStores();
    AtomicInteger threadCount = new AtomicInteger();
    try {
      for (ProjectionSearch<G> search :
          context.runLoop(
              items.size - 1,
              () ->
                  new ProjectionSearch<>(
                      guideFactory.get(), items, new StoreCursor(stores, threadCount), context),
              (search, index) -> search.searchItem(items.size - 1 - index))) {
        guides.add(search.getGuide());
      }
    } finally {
      for (ProjectionStore store : stores) {
        store.discardBuckets();
      }
    }
    return guides;
  }
}
