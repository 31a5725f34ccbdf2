package io.bordermine.benchmarks.border;

import static io.bordermine.counting.ScanContext.SEQUENTIAL;
import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import io.bordermine.core.plan.Plan;
import io.bordermine.counting.CandidateCollector;
import io.bordermine.counting.CountList;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.PlanCounter;
import io.bordermine.counting.Segment;
import io.bordermine.workload.generator.BatchKey;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * Shows how soon two rejected bounds on the implicit candidates pass the quota: one bound for each
 * prefix, and a Misra-Gries summary of the increments. {@link BorderBenchmark} measures the sketch.
 */
@Command(name = "BoundComparison", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class BoundComparison implements Runnable {
  private static final int BATCH_COUNT = 2048;
  private static final int SUMMARY_CAPACITY = 390_000;

  @Mixin SiteWorkload workload = new SiteWorkload();

  private final ItemDictionary dictionary = new ItemDictionary();
  private final Long2IntOpenHashMap summary = new Long2IntOpenHashMap();
  private int decrementCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BoundComparison()).execute(arguments));
  }

  @Override
  public void run() {
    Plan plan = Plan.EMPTY.extendAll(workload.loadPlanLevels());
    GeneratedLog log = workload.createLog();
    PlanCounter counter = new PlanCounter(plan, dictionary);
    long quota = plan.getQuota(workload.basketCount);
    long slack = quota - quota / 2;
    List<Segment> window =
        LongStream.rangeClosed(1, WINDOW_INTERVALS)
            .mapToObj(sequence -> Segment.encode(log.readBatch(sequence), dictionary))
            .toList();
    LongSet explicitKeys =
        new LongOpenHashSet(countCandidates(counter, window, quota / 2).toVector().keys());
    System.out.printf("quota %d, %d explicit candidates%n", quota, explicitKeys.size());
    int[] prefixIncreases = new int[plan.size()];
    for (int batch = 1; batch <= BATCH_COUNT; batch++) {
      long sequence = log.insertBatch(BatchKey.createRegular(0, WINDOW_INTERVALS + batch, 1));
      Segment segment = Segment.encode(log.readBatch(sequence), dictionary);
      addIncrements(countCandidates(counter, List.of(segment), 0), explicitKeys, prefixIncreases);
      if (batch >= 16 && Integer.bitCount(batch) == 1) {
        System.out.printf(
            "%d batches: %d prefix bounds are above the quota; the summary has used %d of a slack of %d%n",
            batch,
            Arrays.stream(prefixIncreases).filter(increase -> increase > slack).count(),
            decrementCount,
            slack);
      }
    }
  }

  private static CountList countCandidates(
      PlanCounter counter, List<Segment> segments, long watermark) {
    CandidateCollector collector = new CandidateCollector(watermark);
    counter.count(segments, collector, SEQUENTIAL);
    return collector.getCandidates();
  }

  private void addIncrements(CountList increments, LongSet explicitKeys, int[] prefixIncreases) {
    Int2IntOpenHashMap maxima = new Int2IntOpenHashMap();
    for (int index = 0; index < increments.size(); index++) {
      long key = increments.getKey(index);
      if (!explicitKeys.contains(key)) {
        maxima.mergeInt(Plan.getKeyParent(key), (int) increments.getCount(index), Math::max);
        summary.addTo(key, (int) increments.getCount(index));
      }
    }
    maxima
        .int2IntEntrySet()
        .forEach(entry -> prefixIncreases[entry.getIntKey()] += entry.getIntValue());
    for (; summary.size() > SUMMARY_CAPACITY; decrementCount++) {
      for (long key : summary.keySet().toLongArray()) {
        if (summary.addTo(key, -1) == 1) {
          summary.remove(key);
        }
      }
    }
  }
}
