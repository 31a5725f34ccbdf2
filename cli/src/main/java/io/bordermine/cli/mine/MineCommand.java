package io.bordermine.cli.mine;

import static io.bordermine.core.Validation.checkRange;

import io.bordermine.cli.options.FilterOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.cli.options.OutputOptions;
import io.bordermine.cli.options.RuleOptions;
import io.bordermine.cli.options.ThresholdOptions;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.RuleGenerator;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.TopKSearch;
import io.bordermine.counting.ScanContext;
import io.bordermine.export.ResultColumns;
import io.bordermine.formats.BasketReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Mines files with the counting code of a site. */
@Command(
    name = "mine",
    description = "Mines files in one process, without a cluster.",
    sortOptions = false)
public final class MineCommand implements Runnable {
  private static final int MAX_THREAD_COUNT = 1024;
  private static final int MAX_ITEMSET_LIMIT = 100_000_000;
  private static final double INITIAL_TOP_K_SUPPORT = 0.5;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Baskets; - is standard input.")
  private List<Path> files = new ArrayList<>();

  @Mixin private ThresholdOptions thresholdOptions = new ThresholdOptions();
  @Mixin private FilterOptions filterOptions = new FilterOptions();

  @Option(
      names = "--top-k",
      paramLabel = "K",
      description = "Only the K most frequent itemsets; needs no threshold.")
  private @Nullable Integer topK;

  @Option(names = "--rules", description = "Print association rules; each rule option implies it.")
  private boolean rules;

  @Mixin private RuleOptions ruleOptions = new RuleOptions();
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
    rules |= ruleOptions.isPresent();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      mineFiles(
          threadCount == 1
              ? ScanContext.SEQUENTIAL
              : new ScanContext(executor, threadCount, () -> false));
    }
  }

  private void mineFiles(ScanContext context) {
    ItemsetFilter filter = filterOptions.toFilter();
    // Which itemsets are maximal depends on the threshold, so --top-k cannot choose it.
    boolean thresholdRequired = topK == null || filter.kind() == ItemsetKind.MAXIMAL;
    Threshold threshold =
        thresholdRequired || thresholdOptions.isPresent() ? thresholdOptions.getThreshold() : null;
    RuleQuery ruleQuery = rules ? ruleOptions.toQuery(limit) : null;
    long startTime = System.nanoTime();
    LocalMiner miner = new LocalMiner(maxItemsets, context);
    for (BasketReader reader : inputOptions.createReaders(files, context)) {
      reader.readBaskets(miner::addBatch);
      reader.getReport().forEach(System.err::println);
    }
    long readTime = System.nanoTime();
    ItemsetSelection selection = selectItemsets(miner, threshold, filter);
    FrequentItemsets source = selection.getSource();
    ResultColumns result =
        ruleQuery != null
            ? ResultColumns.ofRules(
                RuleGenerator.generateRules(selection, ruleQuery, _ -> {}), null)
            : ResultColumns.ofItemsets(
                selection.keepTop(Math.max(1, limit)).getPage(0, limit).toTable(),
                source.getBasketCount(),
                null);
    long minedTime = System.nanoTime();
    outputOptions.writeOutput(output -> outputOptions.getFormat().write(result, output));
    System.err.println(
        result.getRowCount()
            + (rules ? " rules in " : " itemsets in ")
            + (source.getBasketCount() + " baskets at minimum count " + source.getMinCount())
            + (" (read " + formatSeconds(readTime - startTime))
            + (", mine " + formatSeconds(minedTime - readTime))
            + (", write " + formatSeconds(System.nanoTime() - minedTime) + ")"));
  }

  /** Avoids {@link String#format}, whose first call loads locale data. */
  private static String formatSeconds(long nanoseconds) {
    long hundredths = Math.round(nanoseconds / 1e7);
    return hundredths / 100 + "." + hundredths / 10 % 10 + hundredths % 10 + " s";
  }

  private ItemsetSelection selectItemsets(
      LocalMiner miner, @Nullable Threshold threshold, ItemsetFilter filter) {
    Function<Threshold, ItemsetSelection> select =
        value -> miner.selectItemsets(value, filter, rules);
    if (topK == null) {
      return select.apply(threshold);
    }
    return (threshold == null
            ? TopKSearch.findCandidates(topK, INITIAL_TOP_K_SUPPORT, select)
            : select.apply(threshold))
        .keepTop(topK);
  }
}
