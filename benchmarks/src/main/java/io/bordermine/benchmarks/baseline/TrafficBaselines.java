package io.bordermine.benchmarks.baseline;

import io.bordermine.core.Threshold;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.ReferenceMiner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures both baselines, and fails if any of their results differs from the oracle's. */
@Command(
    name = "baselines",
    description =
        "Measures Count Distribution's bytes for each batch and FDM's polls in a flash sale.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class TrafficBaselines implements Runnable {
  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "Seed of the data.")
  private long seed = 1;

  @Option(names = "--sites", description = "Number of sites.")
  private int siteCount = 16;

  @Option(names = "--baskets", description = "Baskets of all sites; each takes 150 bytes of heap.")
  private long basketCount = 1_000_000;

  @Option(names = "--min-support", description = "The threshold.")
  private String minSupport = "0.05%";

  @Option(names = "--rounds", description = "10-minute batches at each site.")
  private int roundCount = 3;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TrafficBaselines()).execute(arguments));
  }

  @Override
  public void run() {
    Chain chain = new Chain(seed, siteCount, basketCount);
    List<SiteWindow> sites =
        IntStream.range(0, siteCount)
            .parallel()
            .mapToObj(site -> new SiteWindow(chain, site, roundCount))
            .toList();
    Threshold.MinSupport threshold = Threshold.parseSupport(minSupport);
    measureCountDistribution(sites, threshold);
    measureFlashSale(sites, threshold);
  }

  private void measureCountDistribution(List<SiteWindow> sites, Threshold threshold) {
    CountDistribution baseline = new CountDistribution(sites, threshold);
    for (int index = 0; index <= roundCount; index++) {
      CountDistribution.Round round =
          baseline.applyChanges(
              index == 0 ? List.of() : sites.stream().map(SiteWindow::advanceInterval).toList());
      checkResult(sites, threshold, round.frequent());
      spec.commandLine()
          .getOut()
          .printf(
              "count-distribution round=%d frequent=%d border=%d update_bytes_per_site=%d expansion_bytes_per_site=%d%n",
              index,
              round.frequent().size(),
              round.borderSize(),
              round.updateBytes() / siteCount,
              round.expansionBytes() / siteCount);
    }
  }

  private void measureFlashSale(List<SiteWindow> sites, Threshold.MinSupport threshold) {
    FdmPolling baseline = new FdmPolling(sites, threshold);
    FdmPolling.Run before = baseline.mineWindows();
    checkResult(sites, threshold, before.frequent());
    sites
        .getFirst()
        .insertBatch(
            new BatchKey(BatchKey.Kind.SALE, 0, Chain.WINDOW_INTERVALS, BatchKey.EVENT_INTERVALS));
    FdmPolling.Run during = baseline.mineWindows();
    checkResult(sites, threshold, during.frequent());
    spec.commandLine()
        .getOut()
        .printf(
            "fdm polled_before_sale=%d added_polls=%d nomination_bytes_per_site=%d poll_bytes_per_site=%d%n",
            before.polled().size(),
            during.polled().stream().filter(itemset -> !before.polled().contains(itemset)).count(),
            during.nominationBytes() / siteCount,
            during.pollBytes() / siteCount);
  }

  static void checkResult(List<SiteWindow> sites, Threshold threshold, Map<Itemset, Long> actual) {
    List<Itemset> itemsets =
        ReferenceMiner.mineItemsets(
            SiteWindow.listBatches(sites), threshold.getMinCount(SiteWindow.countBaskets(sites)));
    ItemsetCounter counter = new ItemsetCounter(itemsets);
    Map<Itemset, Long> expected = new HashMap<>();
    for (long[] counts : sites.parallelStream().map(site -> site.countItemsets(counter)).toList()) {
      for (int index = 0; index < counts.length; index++) {
        expected.merge(itemsets.get(index), counts[index], Long::sum);
      }
    }
    if (!expected.equals(actual)) {
      throw new IllegalStateException(
          "the baseline's %d itemsets differ from the oracle's %d"
              .formatted(actual.size(), expected.size()));
    }
  }
}
