package io.bordermine.benchmarks.counting;

import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.counting.CandidateCollector;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.ItemsetLookup;
import io.bordermine.counting.ItemsetMiner;
import io.bordermine.counting.PlanCounter;
import io.bordermine.counting.ScanContext;
import io.bordermine.counting.Segment;
import io.bordermine.formats.FimiParser;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times each kind of scan on the window of one generated site, without HTTP or disk. */
@Command(name = "ScanBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ScanBenchmark implements Runnable {
  private static final long NO_LIMIT = Long.MAX_VALUE;
  private static final int UPDATE_COUNT = 300;

  @Option(names = "--baskets")
  private long basketCount = 7_500_000;

  @Option(names = "--min-support")
  private String minSupport = "0.005%";

  @Option(names = "--model")
  private Chain.Model model = Chain.Model.LOCAL;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--threads", split = ",")
  private int[] threadCounts = {1};

  private final ItemDictionary dictionary = new ItemDictionary();
  private List<Segment> window = List.of();
  private ScanContext context = ScanContext.SEQUENTIAL;
  private long minCount;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ScanBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public void run() {
    Chain chain = new Chain(model, seed, 1, basketCount);
    window =
        IntStream.range(0, Chain.WINDOW_INTERVALS)
            .parallel()
            .mapToObj(interval -> chain.generateBatch(BatchKey.createRegular(0, interval, 1)))
            .map(batch -> Segment.encode(FimiParser.parse(batch.toFimiText()), dictionary))
            .toList();
    minCount = Threshold.parseSupport(minSupport).getMinCount(Segment.countBaskets(window));
    System.out.printf(
        "%d baskets in %d MiB%n",
        Segment.countBaskets(window), window.stream().mapToLong(Segment::getByteSize).sum() >> 20);
    measureHistogram();
    for (int threadCount : threadCounts) {
      context = new ScanContext(ForkJoinPool.commonPool(), threadCount, () -> false);
      measureOnce("mine", () -> ItemsetMiner.mine(window, dictionary, minCount, NO_LIMIT, context));
      measurePlan(growPlan());
    }
  }

  /** Measures the floor of all counting: sequential increments of counters in the L1 cache. */
  private static void measureHistogram() {
    int[] counters = new int[4096];
    int[] values = new Random(0).ints(100_000, 0, counters.length).toArray();
    measureMedian(
        "100,000 increments",
        _ -> {
          for (int value : values) {
            counters[value]++;
          }
        });
  }

  /** Expands level by level, as a cold query without speculation does. */
  private Plan growPlan() {
    Plan base = Plan.EMPTY;
    PlanDelta delta =
        selectItems(
            measureOnce(
                    "items",
                    () ->
                        new PlanCounter(Plan.EMPTY, dictionary)
                            .count(window, new CandidateCollector(0), context))
                .untrackedItems());
    while (delta.expandedIndexes().length > 0) {
      Plan plan = base.extend(delta);
      SparseVector candidates = countRound("level", base, plan, delta.expandedIndexes()).toVector();
      long[] keys =
          IntStream.range(0, candidates.size())
              .filter(index -> candidates.values()[index] >= minCount)
              .mapToLong(index -> candidates.keys()[index])
              .toArray();
      delta =
          new PlanDelta(
              0,
              List.of(),
              keys,
              IntStream.range(plan.size(), plan.size() + keys.length).toArray());
      base = plan;
    }
    return base;
  }

  private PlanDelta selectItems(CountList items) {
    List<String> names =
        IntStream.range(0, items.size())
            .filter(index -> items.getCount(index) >= minCount)
            .boxed()
            .sorted(Comparator.comparingLong(index -> -items.getCount(index)))
            .map(index -> dictionary.getName((int) items.getKey(index)))
            .toList();
    return new PlanDelta(0, names, new long[0], IntStream.rangeClosed(1, names.size()).toArray());
  }

  private CountList countRound(String kind, Plan base, Plan plan, int[] addedIndexes) {
    CandidateCollector collector = new CandidateCollector(minCount / 2);
    measureOnce(
        kind + " that expands " + addedIndexes.length,
        () ->
            new PlanCounter(plan, dictionary)
                .countAdded(
                    plan.findAddedExpansions(base), addedIndexes, window, collector, context));
    return collector.getCandidates();
  }

  private void measurePlan(Plan plan) {
    PlanCounter counter = new PlanCounter(plan, dictionary);
    CandidateCollector collector = new CandidateCollector(minCount / 2);
    measureOnce(
        "scan of a plan of " + plan.size(), () -> counter.count(window, collector, context));
    measureSteps(plan, collector.getCandidates());
    for (int pollSize : new int[] {5000, 20}) {
      int[] indexes = new Random(seed).ints(pollSize, 0, plan.size()).toArray();
      measureOnce(
          "poll of " + pollSize,
          () ->
              counter.countAdded(
                  new BitSet(), indexes, window, new CandidateCollector(0), context));
    }
    List<List<String>> pair = List.of(plan.getItemNames().stream().limit(2).toList());
    measureOnce("lookup of one pair", () -> ItemsetLookup.count(window, dictionary, pair, context));
    measureMedian(
        "update with one batch",
        index ->
            counter.count(
                List.of(window.get(index * window.size() / UPDATE_COUNT)),
                new CandidateCollector(0),
                ScanContext.SEQUENTIAL));
    measureMedian(
        "update with one basket",
        index ->
            counter.count(
                List.of(Segment.sample(List.of(window.get(index)), 1)),
                new CandidateCollector(0),
                ScanContext.SEQUENTIAL));
  }

  /** Polls and expands some of the candidates that a threshold 20% lower would make frequent. */
  private void measureSteps(Plan base, CountList candidates) {
    long[] keys =
        IntStream.range(0, candidates.size())
            .filter(index -> 5 * candidates.getCount(index) >= 4 * minCount)
            .mapToLong(candidates::getKey)
            .sorted()
            .toArray();
    LongArrays.shuffle(keys, new Random(seed));
    for (int stepSize : new int[] {keys.length, 20_000, 5000, 1000, 100}) {
      long[] stepKeys = Arrays.stream(keys).limit(stepSize).sorted().toArray();
      int[] indexes = IntStream.range(base.size(), base.size() + stepKeys.length).toArray();
      countRound(
          "step", base, base.extend(new PlanDelta(0, List.of(), stepKeys, indexes)), indexes);
    }
  }

  private static <T> T measureOnce(String label, Supplier<T> action) {
    long startTime = System.nanoTime();
    T result = action.get();
    printDuration(label, System.nanoTime() - startTime);
    return result;
  }

  private static void measureMedian(String label, IntConsumer action) {
    long[] durations = new long[UPDATE_COUNT];
    for (int index = 0; index < UPDATE_COUNT; index++) {
      long startTime = System.nanoTime();
      action.accept(index);
      durations[index] = System.nanoTime() - startTime;
    }
    Arrays.sort(durations);
    printDuration(label, durations[UPDATE_COUNT / 2]);
  }

  private static void printDuration(String label, long nanoseconds) {
    System.out.printf(Locale.ROOT, "%10.3f ms  %s%n", nanoseconds / 1e6, label);
  }
}
