package io.bordermine.cli.mine;

import io.bordermine.cli.options.MeasureOptions;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasureSource;
import io.bordermine.core.analysis.RestrictedSearch;
import io.bordermine.core.analysis.SearchRestriction;
import io.bordermine.core.analysis.SizeProfiles;
import io.bordermine.core.analysis.Substitutes;
import io.bordermine.core.analysis.TopKSearch;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.ClosedItemsetMiner;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ItemsetLookup;
import io.bordermine.counting.ItemsetMiner;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.ScopeFilter;
import io.bordermine.counting.Segment;
import io.bordermine.counting.SizeCounter;
import io.bordermine.counting.ValueCounter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds baskets in memory and selects their frequent itemsets. */
final class LocalMiner implements MeasureSource {
  private static final double INITIAL_TOP_K_SUPPORT = 0.5;
  private static final int MIN_WARM_UP_PARALLELISM = 4;
  private static final int WARM_UP_RUN_COUNT = 6;
  private static final int WARM_UP_BASKET_COUNT = 5_000;
  private static final int WARM_UP_MIN_COUNT = 3;
  private static final int WARM_UP_MAX_ITEMSETS = 200_000;

  private final ItemDictionary dictionary = new ItemDictionary();
  private final List<CompletableFuture<Segment>> encodings = new ArrayList<>();

  /** The batches themselves, if their amounts are needed. */
  private final List<BasketBatch> retainedBatches = new ArrayList<>();

  private final int maxItemsets;
  private final ScopeFilter scopeFilter;
  private final ItemCatalog catalog;
  private final ScanContext context;
  private volatile boolean inputComplete;

  /** {@code catalog} describes the items after the mapping of {@code scope}. */
  LocalMiner(int maxItemsets, PlanScope scope, ItemCatalog catalog, ScanContext context) {
    scopeFilter = new ScopeFilter(scope, dictionary);
    this.catalog = catalog;
    this.maxItemsets = maxItemsets;
    this.context = context;
  }

  /** Assigns codes in call order, so that the order of the result does not depend on threads. */
  void addBatch(BasketBatch batch) {
    int[] codes = dictionary.encodeNames(batch.packedNames());
    encodings.add(
        CompletableFuture.supplyAsync(() -> Segment.encode(batch, codes), context.executor()));
    if (encodings.size() == 2 && context.parallelism() >= MIN_WARM_UP_PARALLELISM) {
      CompletableFuture<Segment> firstEncoding = encodings.getFirst();
      context.executor().execute(() -> warmUpKernel(firstEncoding.join()));
    }
  }

  /** Keeps {@code batch} for {@link #sumValues}. */
  void retainBatch(BasketBatch batch) {
    retainedBatches.add(batch);
  }

  @Override
  public ItemsetValues sumValues(List<List<String>> itemsets) {
    ItemsetValues values =
        ItemsetValues.ofTerms(
            itemsets,
            new ValueCounter(itemsets, scopeFilter.getScope())
                .sumValues(retainedBatches.size(), retainedBatches::get, context));
    MeasureOptions.printUnvalued(values.unvaluedBasketCount());
    return values;
  }

  @Override
  public SizeProfiles countSizes(List<String> items) {
    return new SizeProfiles(
        readScope(segments -> SizeCounter.countSizes(segments, dictionary, items, context)),
        List.of());
  }

  boolean hasItem(String item) {
    return dictionary.findCode(item) != 0;
  }

  /** Mines a sample and discards the result, so that the JIT compiles while the input is read. */
  private void warmUpKernel(Segment segment) {
    List<Segment> sample = List.of(Segment.sample(List.of(segment), WARM_UP_BASKET_COUNT));
    var warmUpContext = new ScanContext(Runnable::run, 1, () -> inputComplete);
    try {
      for (int run = 0; run < WARM_UP_RUN_COUNT; run++) {
        ItemsetMiner.mine(
                sample, dictionary, WARM_UP_MIN_COUNT, WARM_UP_MAX_ITEMSETS, warmUpContext)
            .toTable();
      }
    } catch (BordermineException | CancellationException e) {
      // The sample has too many itemsets, or the real scan has started.
    }
  }

  /**
   * Returns the frequent itemsets that match {@code filter}, or the {@code topK} of them.
   *
   * @param threshold null to find one for {@code topK}
   * @param subsetsRequired whether the selection's source must have all subsets, as rules need
   */
  ItemsetSelection selectItemsets(
      @Nullable Threshold threshold, ItemsetFilter filter, int topK, boolean subsetsRequired) {
    var searcher = new FileSearcher(filter, topK, subsetsRequired);
    ItemsetSelection matches =
        new RestrictedSearch(filter, catalog, topK).runSearch(threshold, searcher);
    matches = topK == 0 ? matches : matches.keepTop(topK);
    if (!subsetsRequired || !searcher.restriction.omitsSubsets()) {
      return matches;
    }
    try {
      return matches.countSubsets(this::countItemsets);
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.RESULT_TOO_LARGE) {
        throw e;
      }
      // The rules of an unrestricted result need no further counts.
      matches =
          searcher.searchItemsets(
              new Threshold.MinCount(matches.getSource().getMinCount()),
              searcher.restriction.withoutRequirements());
      return topK == 0 ? matches : matches.keepTop(topK);
    }
  }

  private final class FileSearcher implements RestrictedSearch.Searcher<ItemsetSelection> {
    private final ItemsetFilter filter;
    private final int topK;
    private final boolean subsetsRequired;

    /** That of the last search. */
    SearchRestriction restriction;

    FileSearcher(ItemsetFilter filter, int topK, boolean subsetsRequired) {
      this.filter = filter;
      this.topK = topK;
      this.subsetsRequired = subsetsRequired;
      restriction = SearchRestriction.ofFilter(filter);
    }

    @Override
    public ItemsetSelection searchItemsets(@Nullable Threshold threshold, SearchRestriction next) {
      restriction = next;
      PlanScope scope =
          next.removeItems(scopeFilter.getScope())
              .withRequiredItems(next.include())
              .withRequiredGroups(next.groups());
      return readSegments(
          next.omitsSubsets() || !next.excludedItems().isEmpty()
              ? new ScopeFilter(scope, dictionary)
              : scopeFilter,
          segments -> {
            Function<Threshold, ItemsetSelection> miner =
                value -> mineSegments(segments, value, filter, next.maxLength(), subsetsRequired);
            return threshold == null
                ? TopKSearch.findCandidates(topK, INITIAL_TOP_K_SUPPORT, miner)
                : miner.apply(threshold);
          });
    }

    @Override
    public boolean testMatches(ItemsetSelection matches, Predicate<ItemsetSelection> test) {
      return test.test(matches);
    }
  }

  private ItemsetTable.Bounds countItemsets(List<List<String>> itemsets) {
    long[] counts =
        readScope(segments -> ItemsetLookup.count(segments, dictionary, itemsets, context));
    return new ItemsetTable.Bounds(counts, counts);
  }

  /** Counts the single {@code items} with {@code target}, and returns them beside those pairs. */
  ItemsetSelection countPairs(ItemsetSelection items, String target) {
    ItemsetTable table = Substitutes.countPairs(items.toTable(), target, this::countItemsets);
    return new FrequentItemsets(
            table, items.getSource().getBasketCount(), items.getSource().getMinCount())
        .selectAll()
        .getPage(0, items.getRowCount());
  }

  private <T> T readScope(Function<List<Segment>, T> reader) {
    return readSegments(scopeFilter, reader);
  }

  private <T> T readSegments(ScopeFilter filter, Function<List<Segment>, T> reader) {
    inputComplete = true;
    return filter.readFiltered(
        encodings.stream().map(CompletableFuture::join).toList(), context, reader);
  }

  private ItemsetSelection mineSegments(
      List<Segment> segments,
      Threshold threshold,
      ItemsetFilter filter,
      int maxLength,
      boolean subsetsRequired) {
    long basketCount = Segment.countBaskets(segments);
    long minCount = threshold.getMinCount(basketCount);
    ItemsetKind kind = filter.kind();

    ItemsetTable table;
    ItemsetFilter remainingFilter = filter;
    try {
      table =
          ItemsetMiner.mine(segments, dictionary, minCount, maxLength, maxItemsets, context)
              .toTable();
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.RESULT_TOO_LARGE) {
        throw e;
      }
      if (kind == ItemsetKind.ALL || subsetsRequired) {
        throw new BordermineException(
            e.getCode(),
            e.getMessage()
                + "; raise the threshold or --max-itemsets, or pass --max-length"
                + (subsetsRequired ? "" : " or --kind closed"));
      }
      table =
          ClosedItemsetMiner.mine(
              segments, dictionary, minCount, kind == ItemsetKind.MAXIMAL, maxItemsets);
      remainingFilter = removeKind(filter);
    }
    return new FrequentItemsets(table, basketCount, minCount)
        .selectAll()
        .filter(remainingFilter, catalog);
  }

  private static ItemsetFilter removeKind(ItemsetFilter filter) {
    return new ItemsetFilter(
        ItemsetKind.ALL,
        filter.minLength(),
        filter.maxLength(),
        filter.include(),
        filter.exclude(),
        filter.includeCategories(),
        filter.excludeCategories(),
        filter.search());
  }
}
