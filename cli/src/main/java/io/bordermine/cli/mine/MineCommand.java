package io.bordermine.cli.mine;

import io.bordermine.cli.options.FilterOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.cli.options.OutputOptions;
import io.bordermine.cli.options.ThresholdOptions;
import io.bordermine.cli.options.UsageException;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.FrequentItemsets;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.counting.ScanContext;
import io.bordermine.export.ResultColumns;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Mines files with the counting code of a site. */
@Command(
    name = "mine",
    description = "Mines files in one process, without a cluster.",
    sortOptions = false)
public final class MineCommand implements Runnable {
  private static final int MAX_THREAD_COUNT = 1024;
  private static final int MAX_ITEMSET_LIMIT = 100_000_000;

  @Spec private CommandSpec command;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Baskets; - is standard input.")
  private List<Path> files;

  @Mixin private ThresholdOptions thresholdOptions;
  @Mixin private FilterOptions filterOptions;
  @Mixin private InputOptions inputOptions;
  @Mixin private OutputOptions outputOptions;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--max-itemsets",
      paramLabel = "N",
      description = "Refuse a result with more itemsets. Default: ${DEFAULT-VALUE}.")
  private int maxItemsets = 5_000_000;

  @Override
  public void run() {
    checkRange("--threads", threadCount, MAX_THREAD_COUNT);
    checkRange("--max-itemsets", maxItemsets, MAX_ITEMSET_LIMIT);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      mineFiles(new ScanContext(executor, threadCount, () -> false));
    }
  }

  private void mineFiles(ScanContext context) {
    Threshold threshold = thresholdOptions.getThreshold();
    ItemsetFilter filter = filterOptions.toFilter();
    long startTime = System.nanoTime();
    LocalMiner miner = new LocalMiner(maxItemsets, context);
    for (Path file : files) {
      inputOptions.createReader(file, context).readBaskets(miner::addBatch);
    }
    long readTime = System.nanoTime();
    ItemsetSelection selection = miner.selectItemsets(threshold, filter, false);
    FrequentItemsets source = selection.getSource();
    ResultColumns result =
        ResultColumns.ofItemsets(selection.toTable(), source.getBasketCount(), null);
    long minedTime = System.nanoTime();
    outputOptions.writeOutput(output -> outputOptions.getFormat().write(result, output));
    command
        .commandLine()
        .getErr()
        .printf(
            Locale.ROOT,
            "%d itemsets in %d baskets at minimum count %d (read %.2f s, mine %.2f s, write %.2f s)%n",
            result.getRowCount(),
            source.getBasketCount(),
            source.getMinCount(),
            (readTime - startTime) / 1e9,
            (minedTime - readTime) / 1e9,
            (System.nanoTime() - minedTime) / 1e9);
  }

  private static void checkRange(String option, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new UsageException(
          "%s must be from 1 to %d, but is %d".formatted(option, maximum, value));
    }
  }
}
