package io.bordermine.cli.mine;

import static io.bordermine.core.Validation.checkRange;

import io.bordermine.cli.options.CatalogCoverage;
import io.bordermine.cli.options.FilterOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.cli.options.ItemArguments;
import io.bordermine.cli.options.MeasureOptions;
import io.bordermine.cli.options.MixedValues;
import io.bordermine.cli.options.OutputOptions;
import io.bordermine.cli.options.RuleOptions;
import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.cli.options.ThresholdOptions;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasuredRules;
import io.bordermine.core.analysis.RuleGenerator;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.core.analysis.SubstituteQuery;
import io.bordermine.core.analysis.Substitutes;
import io.bordermine.core.analysis.Trend;
import io.bordermine.core.plan.Grouping;
import io.bordermine.counting.GroupCounter;
import io.bordermine.counting.ScanContext;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.reader.CatalogReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** Mines files with the counting code of a site. */
@Command(
    name = "mine",
    description = "Mines files in one process, without a cluster.",
    sortOptions = false)
public final class MineCommand implements Runnable {
  private static final int MAX_THREAD_COUNT = 1024;
  private static final int MAX_ITEMSET_LIMIT = 100_000_000;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Baskets; - is standard input.")
  private List<Path> files = new ArrayList<>();

  @Mixin private ThresholdOptions thresholdOptions = new ThresholdOptions();
  @Mixin private ScopeOptions scopeOptions = new ScopeOptions();
  @Mixin private FilterOptions filterOptions = new FilterOptions();

  @Option(
      names = "--catalog",
      paramLabel = "FILE",
      description = "CSV file with the items' names, categories and levels.")
  private @Nullable Path catalogFile;

  @Option(
      names = "--top-k",
      paramLabel = "K",
      description = "Only the K most frequent itemsets; needs no threshold.")
  private @Nullable Integer topK;

  @Option(names = "--rules", description = "Print association rules; each rule option implies it.")
  private boolean rules;

  @Option(
      names = "--substitutes",
      paramLabel = "ITEM",
      description =
          "Print the likely substitutes of ITEM. Of the rule options, it takes --max-p-value.")
  private @Nullable String target;

  @Option(
      names = "--by",
      paramLabel = "GROUP",
      description =
          "Print the trend of --antecedent and --consequent by day, week, weekday, hour, site or tag:NAME.")
  private @Nullable String groupBy;

  @Mixin private RuleOptions ruleOptions = new RuleOptions();
  @Mixin private MeasureOptions measureOptions = new MeasureOptions();
  @Mixin private InputOptions inputOptions = new InputOptions();
  @Mixin private OutputOptions outputOptions = new OutputOptions();

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--max-itemsets",
      paramLabel = "N",
      description = "Refuse a result with more itemsets. Default: ${DEFAULT-VALUE}.")
  private int maxItemsets = 5_000_000;

  @Option(names = "--limit", paramLabel = "N", description = "Rows to print. Default: all.")
  private int limit = Integer.MAX_VALUE;

  @Override
  public void run() {
    checkRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
    checkRange("--max-itemsets", maxItemsets, 1, MAX_ITEMSET_LIMIT);
    checkRange("--limit", limit, 0, Integer.MAX_VALUE);
    if (topK != null) {
      checkRange("--top-k", topK, 1, maxItemsets);
    }
    Validation.checkArgument(
        target == null
            || (!rules
                && topK == null
                && Set.of("maxPValue").containsAll(ruleOptions.listChangedFields())),
        "--substitutes takes neither --top-k nor a rule option other than --max-p-value");
    target = target == null ? null : CellValues.normalizeItem(target);
    ExtraMeasures measures = ruleOptions.toMeasures(measureOptions);
    Validation.checkArgument(
        !measures.values() || (target == null && groupBy == null),
        "--values takes neither --substitutes nor --by");
    // A sort by values also applies to itemsets.
    Set<String> itemsetFields =
        measures.sort() == null || measures.adjustedLift() ? Set.of() : Set.of("sort", "order");
    rules |= target == null && !itemsetFields.containsAll(ruleOptions.listChangedFields());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      mineFiles(
          threadCount == 1
              ? ScanContext.SEQUENTIAL
              : new ScanContext(executor, threadCount, () -> false));
    }
  }

  private void mineFiles(ScanContext context) {
    ItemCatalog items = readCatalog();
    FileScope scope = new FileScope(scopeOptions, items);
    ItemCatalog catalog = items.selectView(scopeOptions.toItemView());
    if (groupBy != null) {
      writeTrend(Grouping.parse("--by", groupBy), scope, catalog, context);
      return;
    }
    ItemCatalog nameCatalog = filterOptions.hasNames() ? catalog : null;
    // The top itemsets are chosen before their rules.
    if (rules && topK == null) {
      filterOptions.requireItems(ruleOptions.listRequiredItems());
    }
    ItemsetFilter filter = filterOptions.toFilter().checkNames(catalog);
    if (target != null) {
      catalog.checkItems("--substitutes", List.of(target));
      filter = filter.selectSubstitutes(target);
    }
    MixedValues.printNote(catalog.findMixedValues(filter));
    // Which itemsets are maximal depends on the threshold, so --top-k cannot choose it.
    boolean thresholdRequired = topK == null || filter.kind() == ItemsetKind.MAXIMAL;
    Threshold threshold =
        target != null && !thresholdOptions.isPresent()
            ? Substitutes.DEFAULT_THRESHOLD
            : thresholdRequired || thresholdOptions.isPresent()
                ? thresholdOptions.getThreshold()
                : null;
    RuleQuery ruleQuery = rules ? ruleOptions.toQuery(limit).checkNames(catalog) : null;
    ExtraMeasures measures = ruleOptions.toMeasures(measureOptions);
    long startTime = System.nanoTime();
    LocalMiner miner = new LocalMiner(maxItemsets, scope.getBaskets(), catalog, context);
    CatalogCoverage coverage = new CatalogCoverage(items.getItems());
    if (outputOptions.getFormat() == OutputFormat.TREE) {
      throw OutputFormat.createTreeError();
    }
    scope.readBaskets(
        inputOptions.createReaders(files, context),
        batch -> {
          miner.addBatch(batch);
          if (measures.values()) {
            miner.retainBatch(batch);
          }
          if (catalogFile != null) {
            coverage.addItems(Arrays.asList(batch.itemNames()));
          }
        });
    coverage
        .findProblem()
        .ifPresent(problem -> {
          Validation.checkArgument(
              coverage.hasMatch() || !scopeOptions.toItemView().replacesItems(), problem);
          System.err.println("warning: " + problem);
        });
    if (!scopeOptions.toItemView().replacesItems()) {
      List<String> namedItems = new ArrayList<>(filter.include());
      namedItems.addAll(filter.exclude());
      if (ruleQuery != null) {
        namedItems.addAll(ruleQuery.antecedent());
        namedItems.addAll(ruleQuery.consequent());
        namedItems.addAll(ruleQuery.basket());
      }
      for (String item : namedItems) {
        ItemArguments.checkItem(item, miner::hasItem);
      }
    }
    long readTime = System.nanoTime();
    ItemsetSelection selection =
        miner.selectItemsets(threshold, filter, topK == null ? 0 : topK, rules);
    FrequentItemsets source = selection.getSource();
    ResultColumns result =
        target != null
            ? ResultColumns.ofSubstitutes(findSubstitutes(miner, selection, target), nameCatalog)
            : ruleQuery != null
                ? ResultColumns.ofRules(
                    MeasuredRules.generateRules(
                        selection,
                        measures,
                        miner,
                        1,
                        key -> RuleGenerator.generateRules(selection, ruleQuery, key, _ -> {})),
                    nameCatalog)
                : listItemsets(selection, measures, miner, nameCatalog);
    long minedTime = System.nanoTime();
    String metadata = outputOptions.hasMetadata() ? describeResult(source) : null;
    outputOptions.writeOutput(output -> outputOptions.getFormat().write(result, metadata, output));
    System.err.println(
        result.getRowCount()
            + (target != null ? " items in " : rules ? " rules in " : " itemsets in ")
            + (source.getBasketCount() + " baskets at minimum count " + source.getMinCount())
            + (" (read " + formatSeconds(readTime - startTime))
            + (", mine " + formatSeconds(minedTime - readTime))
            + (", write " + formatSeconds(System.nanoTime() - minedTime) + ")"));
  }

  private ResultColumns listItemsets(
      ItemsetSelection selection,
      ExtraMeasures measures,
      LocalMiner miner,
      @Nullable ItemCatalog nameCatalog) {
    measures.checkItemsetCount(selection.getRowCount());
    int rowCount = measures.sort() == null ? limit : Integer.MAX_VALUE;
    ItemsetTable table = selection.keepTop(Math.max(1, rowCount)).getPage(0, rowCount).toTable();
    long basketCount = selection.getSource().getBasketCount();
    if (!measures.values()) {
      return ResultColumns.ofItemsets(table, basketCount, nameCatalog);
    }
    ItemsetValues values = miner.sumValues(table.listItemsets());
    table = measures.sort() == null ? table : values.sortPage(table, measures, 0, limit);
    return ResultColumns.ofItemsets(table, basketCount, nameCatalog)
        .addValues(table.listItemsets(), values);
  }

  private Substitutes findSubstitutes(LocalMiner miner, ItemsetSelection items, String item) {
    Substitutes page =
        Substitutes.selectPage(
            miner.countPairs(items, item),
            item,
            new SubstituteQuery(
                ruleOptions.getMaxPValue(), SubstituteQuery.Key.P_VALUE, SortOrder.ASC, 0, limit));
    System.err.println("'" + item + "' is in " + page.targetCount().lowerBound() + " baskets");
    return page;
  }

  private void writeTrend(
      Grouping grouping, FileScope scope, ItemCatalog catalog, ScanContext context) {
    Validation.checkArgument(
        topK == null
            && target == null
            && !thresholdOptions.isPresent()
            && limit == Integer.MAX_VALUE
            && !outputOptions.hasMetadata()
            && filterOptions.toFilter().equals(ItemsetFilter.NONE)
            && Set.of("antecedent", "consequent").containsAll(ruleOptions.listChangedFields()),
        "--by takes --antecedent, --consequent and a scope, but no threshold, filter, other rule option, --limit or --metadata");
    RuleQuery rule = ruleOptions.toQuery(limit).checkNames(catalog);
    List<List<String>> itemsets =
        new ArrayList<>(
            Trend.listItemsets(List.copyOf(rule.antecedent()), List.copyOf(rule.consequent())));
    itemsets.add(List.of());
    GroupCounter counter =
        scope.countGroups(inputOptions.createReaders(files, context), itemsets, grouping, context);
    var trend =
        new Trend(
            counter.getCounts().entrySet().stream()
                .map(group -> CountGroup.ofExact(group.getKey(), group.getValue()))
                .toList(),
            CountGroup.ofExact(Grouping.NO_KEY, counter.sumCounts()).counts(),
            Trend.Column.GROUP,
            null);
    outputOptions.writeOutput(
        output -> outputOptions.getFormat().write(ResultColumns.ofTrend(trend), output));
  }

  private ItemCatalog readCatalog() {
    if (catalogFile == null) {
      Validation.checkArgument(
          !scopeOptions.toItemView().replacesItems() && !filterOptions.hasNames(),
          "--level, --item-group and --names require --catalog");
      return ItemCatalog.EMPTY;
    }
    CatalogReader reader = inputOptions.createCatalogReader();
    ItemCatalog catalog;
    try {
      catalog = new ItemCatalog(reader.readItems(catalogFile));
    } catch (BordermineException e) {
      throw CatalogAdvice.replaceOptions(e);
    }
    System.err.println(reader.getReport());
    return catalog;
  }

  private String describeResult(FrequentItemsets source) {
    Map<String, Object> query = new TreeMap<>(filterOptions.toFields());
    query.putAll(thresholdOptions.isPresent() ? thresholdOptions.toFields() : Map.of());
    query.putAll(topK == null ? Map.of() : Map.of("topK", topK));
    record Metadata(
        List<String> files,
        Map<String, Object> query,
        Map<String, Object> scope,
        long basketCount,
        long minCount) {}
    return JsonMapper.shared()
        .writeValueAsString(
            new Metadata(
                files.stream().map(Path::toString).toList(),
                query,
                scopeOptions.toFields(),
                source.getBasketCount(),
                source.getMinCount()));
  }

  /** Avoids {@link String#format}, whose first call loads locale data. */
  private static String formatSeconds(long nanoseconds) {
    long hundredths = Math.round(nanoseconds / 1e7);
    return hundredths / 100 + "." + hundredths / 10 % 10 + hundredths % 10 + " s";
  }
}
