package io.bordermine.benchmarks.border;

import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CandidateCollector;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ItemsetMiner;
import io.bordermine.counting.PlanCounter;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.formats.FimiParser;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Counts each site once, and derives the polls and bytes of every alpha and cap headroom from those
 * counts. Prints tab-separated rows; see journal/decisions/alpha-and-headroom.md.
 */
@Command(name = "quota-sweep", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class QuotaSweep implements Runnable {
  @Option(names = "--sites")
  private int siteCount = 60;

  @Option(names = "--baskets")
  private long basketCount = 45_000_000;

  @Option(names = "--floor", description = "The plan's floor as a fraction.")
  private double floorSupport = 0.00035;

  private final ItemDictionary dictionary = new ItemDictionary();

  private record Counts(long basketCount, SparseVector tracked, SparseVector candidates) {}

  private record Setting(double quotaSupport, int headroomDivisor) {
    long getQuota(Counts counts) {
      return (long) (quotaSupport * counts.basketCount);
    }

    SparseVector computeExcesses(Counts counts) {
      return counts.candidates.mapValues(
          (_, count) -> Plan.computeExcess(count, getQuota(counts), headroomDivisor));
    }
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new QuotaSweep()).execute(arguments));
  }

  @Override
  public void run() {
    Chain chain = new Chain(1, siteCount, basketCount);
    List<List<Segment>> logs =
        IntStream.range(0, siteCount)
            .parallel()
            .mapToObj(site -> generateLog(chain, site))
            .toList();
    List<List<Segment>> windows = logs.stream().map(log -> log.subList(0, log.size() - 1)).toList();
    PlanCounter counter = new PlanCounter(minePlan(windows), dictionary);
    List<Counts> before =
        windows.parallelStream().map(window -> countWindow(counter, window)).toList();
    List<Counts> after =
        logs.parallelStream().map(log -> countWindow(counter, log.subList(1, log.size()))).toList();
    List<Segment> saleWindow = new ArrayList<>(windows.getFirst());
    saleWindow.add(
        generateSegment(
            chain,
            new BatchKey(BatchKey.Kind.SALE, 0, WINDOW_INTERVALS, BatchKey.EVENT_INTERVALS)));
    List<Counts> duringSale = new ArrayList<>(before);
    duringSale.set(0, countWindow(counter, saleWindow));
    System.out.println(
        "alpha\theadroom_divisor\tpolled_below_floor\tsale_polls\treported_per_site"
            + "\tcold_bytes_per_site\trefresh_bytes_per_site");
    for (double alpha : new double[] {0.5, 0.6, 0.7, 0.75, 0.8, 0.85, 0.9}) {
      for (int divisor : new int[] {2, 4, 8, 16, Integer.MAX_VALUE}) {
        System.out.print(alpha + "\t" + divisor + "\t");
        printCosts(new Setting(alpha * floorSupport, divisor), before, after, duringSale);
      }
    }
  }

  /** Returns a window, whose first segment is one interval, and the interval that follows it. */
  private List<Segment> generateLog(Chain chain, int site) {
    List<BatchKey> keys = new ArrayList<>(chain.splitHistory(site, 1));
    keys.addFirst(BatchKey.createRegular(site, 0, 1));
    keys.add(BatchKey.createRegular(site, WINDOW_INTERVALS, 1));
    return keys.stream().map(key -> generateSegment(chain, key)).toList();
  }

  private Segment generateSegment(Chain chain, BatchKey key) {
    return Segment.encode(FimiParser.parse(chain.generateBatch(key).toFimiText()), dictionary);
  }

  private Plan minePlan(List<List<Segment>> windows) {
    List<Segment> segments = windows.stream().flatMap(List::stream).toList();
    var context =
        new ScanContext(
            ForkJoinPool.commonPool(), ForkJoinPool.getCommonPoolParallelism(), () -> false);
    long floorCount = (long) Math.ceil(floorSupport * basketCount);
    var frequent = ItemsetMiner.mine(segments, dictionary, floorCount, Integer.MAX_VALUE, context);
    System.err.println(frequent.getItemsetCount() + " itemsets reach the floor");
    return Plan.EMPTY.extend(frequent.toPlan().delta());
  }

  private Counts countWindow(PlanCounter counter, List<Segment> window) {
    int lowestQuota = (int) (0.5 * floorSupport * Segment.countBaskets(window));
    var collector = new CandidateCollector(lowestQuota);
    var counts = counter.count(window, collector, ScanContext.SEQUENTIAL);
    return new Counts(
        counts.basketCount(), counts.tracked().toVector(), collector.getCandidates().toVector());
  }

  private long[] selectPolls(Setting setting, List<Counts> sites) {
    double slack =
        sites.stream()
            .mapToDouble(site -> floorSupport * site.basketCount - setting.getQuota(site))
            .sum();
    return sites.stream()
        .map(setting::computeExcesses)
        .reduce(SparseVector.EMPTY, SparseVector::add)
        .mapValues((_, sum) -> sum >= slack ? sum : 0)
        .keys();
  }

  private void printCosts(
      Setting setting, List<Counts> before, List<Counts> after, List<Counts> duringSale) {
    long[] polled = selectPolls(setting, before);
    long reportedCount = 0;
    double coldBytes = 0;
    double refreshBytes = 0;
    long[] trackedIndexes =
        before.stream().map(Counts::tracked).reduce(SparseVector.EMPTY, SparseVector::add).keys();
    // A polled candidate is charged the bytes of an average tracked itemset.
    double planGrowth = 1 + (double) polled.length / trackedIndexes.length;
    for (int site = 0; site < siteCount; site++) {
      SparseVector tracked = before.get(site).tracked;
      SparseVector excesses = setting.computeExcesses(before.get(site));
      SparseVector changes = setting.computeExcesses(after.get(site)).subtract(excesses);
      reportedCount += excesses.removeKeys(polled).size();
      coldBytes += planGrowth * countBytes(tracked) + countBytes(excesses);
      refreshBytes +=
          planGrowth * countBytes(after.get(site).tracked.subtract(tracked))
              + countBytes(changes.removeKeys(polled));
    }
    System.out.printf(
        "%d\t%d\t%d\t%.0f\t%.0f%n",
        polled.length,
        Arrays.stream(selectPolls(setting, duringSale))
            .filter(key -> Arrays.binarySearch(polled, key) < 0)
            .count(),
        reportedCount / siteCount,
        coldBytes / siteCount,
        refreshBytes / siteCount);
  }

  private static int countBytes(SparseVector vector) {
    return VectorCodec.encode(vector).size();
  }
}
