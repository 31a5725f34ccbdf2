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
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.formats.InputFormat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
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

  /**
   * Parses a valid {@code mine} command line that has only the most common options, and returns
   * null for any other. Starting picocli takes longer than mining most files; see
   * journal/mine-command.md.
   */
  public static @Nullable MineCommand parseCommonArguments(String... arguments) {
    if (arguments.length == 0 || !arguments[0].equals("mine")) {
      return null;
    }
    MineCommand command = new MineCommand();
    Set<String> names = new HashSet<>();
    try {
      for (int index = 1; index < arguments.length; index++) {
        if (arguments[index].equals("-") || isLiteralValue(arguments[index])) {
          command.files.add(Path.of(arguments[index]));
          continue;
        }
        String[] parts = arguments[index].split("=", 2);
        String name = parts[0].equals("-o") ? "--output" : parts[0];
        String value =
            parts.length == 2 ? parts[1] : ++index < arguments.length ? arguments[index] : "";
        if (!isLiteralValue(value) || !names.add(name)) {
          return null;
        }
        command.setOption(name, value);
      }
    } catch (IllegalArgumentException e) {
      return null;
    }
    return command.files.isEmpty() ? null : command;
  }

  /** Returns whether {@code argument} can be neither an option nor an argument file. */
  private static boolean isLiteralValue(String argument) {
    return !argument.isEmpty() && !argument.startsWith("-") && !argument.startsWith("@");
  }

  private void setOption(String name, String value) {
    String constantName = value.toUpperCase(Locale.ROOT);
    switch (name) {
      case "--min-support" -> thresholdOptions.setMinSupport(value);
      case "--min-count" -> thresholdOptions.setMinCount(Long.parseLong(value));
      case "--kind" -> filterOptions.setKind(ItemsetKind.valueOf(constantName));
      case "--input-format" ->
          inputOptions.setFormat(InputFormat.valueOf(constantName.replace('-', '_')));
      case "--format" -> outputOptions.setFormat(OutputFormat.valueOf(constantName));
      case "--output" -> outputOptions.setFile(Path.of(value));
      case "--threads" -> threadCount = Integer.parseInt(value);
      default -> throw new IllegalArgumentException("option " + name + " requires picocli");
    }
  }

  @Override
  public void run() {
    checkRange("--threads", threadCount, 1, MAX_THREAD_COUNT);
    checkRange("--max-itemsets", maxItemsets, 1, MAX_ITEMSET_LIMIT);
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
    RuleQuery ruleQuery = rules ? ruleOptions.toQuery(Integer.MAX_VALUE) : null;
    long startTime = System.nanoTime();
    LocalMiner miner = new LocalMiner(maxItemsets, context);
    for (Path file : files) {
      inputOptions.createReader(file, context).readBaskets(miner::addBatch);
    }
    long readTime = System.nanoTime();
    ItemsetSelection selection = selectItemsets(miner, threshold, filter);
    FrequentItemsets source = selection.getSource();
    ResultColumns result =
        ruleQuery != null
            ? ResultColumns.ofRules(
                RuleGenerator.generateRules(selection, ruleQuery, _ -> {}), null)
            : ResultColumns.ofItemsets(selection.toTable(), source.getBasketCount(), null);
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
