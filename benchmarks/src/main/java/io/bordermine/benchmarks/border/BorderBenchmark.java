package io.bordermine.benchmarks.border;

import static io.bordermine.workload.generator.Chain.DAY_INTERVALS;
import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import io.bordermine.benchmarks.border.SiteDriver.TimedReply;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.workload.generator.BatchKey;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times a cold expansion, refreshes, a flash sale and large moves at one site, on one thread. */
@Command(name = "BorderBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class BorderBenchmark implements Runnable {
  @Mixin SiteWorkload workload = new SiteWorkload();

  @Option(names = "--budget-mib", description = "The site's memory budget for counts.")
  long budgetMebibytes = 256;

  @Option(names = "--days", description = "The number of days of 10-minute batches.")
  int dayCount = 2;

  @Option(names = "--speculated", description = "Send all levels of the plan in one delta.")
  boolean speculated;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BorderBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    List<PlanDelta> deltas = workload.loadPlanLevels();
    GeneratedLog log = workload.createLog();
    SiteDriver site = new SiteDriver(log, budgetMebibytes << 20);
    site.runMaintenance();
    measureExpansion(site, speculated ? List.of(mergeLevels(deltas)) : deltas);
    measureRefreshes(site, log);
    measureFlashSale(site, log);
    measureLargeMoves(site, log);
  }

  /** Inserts 1%, 3% and 6% of the window. */
  private static void measureLargeMoves(SiteDriver site, GeneratedLog log) {
    int interval = WINDOW_INTERVALS;
    for (int batchCount : new int[] {1, 3, 6}) {
      for (int index = 0; index < batchCount; index++) {
        log.insertBatch(new BatchKey(BatchKey.Kind.LAUNCH, 0, interval++, 1));
      }
      site.runMaintenance(); // Generates and caches the batches.
      System.out.printf(
          "move over %d launch batches: %.0f ms; background %.0f ms; %s%n",
          batchCount, site.refreshPlan().millis(), site.runMaintenance(), site.describeState());
    }
  }

  private static PlanDelta mergeLevels(List<PlanDelta> deltas) {
    return new PlanDelta(
        deltas.getFirst().quotaSupport(),
        deltas.stream().flatMap(delta -> delta.itemNames().stream()).toList(),
        deltas.stream().flatMapToLong(delta -> Arrays.stream(delta.candidateKeys())).toArray(),
        deltas.stream().flatMapToInt(delta -> Arrays.stream(delta.expandedIndexes())).toArray());
  }

  private static void measureExpansion(SiteDriver site, List<PlanDelta> deltas) {
    double totalMillis = 0;
    for (PlanDelta delta : deltas) {
      TimedReply step = site.expandPlan(delta);
      totalMillis += step.millis();
      System.out.printf(
          "expansion to %d itemsets: %.0f ms, %d bytes%n",
          site.getPlan().size(), step.millis(), step.reply().getSerializedSize());
    }
    System.out.printf("cold expansion: %.0f ms; %s%n", totalMillis, site.describeState());
  }

  private void measureRefreshes(SiteDriver site, GeneratedLog log) {
    double[] millis = new double[dayCount * DAY_INTERVALS];
    double backgroundMillis = 0;
    long replyBytes = 0;
    for (int index = 0; index < millis.length; index++) {
      log.readBatch(log.insertBatch(BatchKey.createRegular(0, WINDOW_INTERVALS + index, 1)));
      log.expireBatch(index + 1L);
      TimedReply refresh = site.refreshPlan();
      millis[index] = refresh.millis();
      replyBytes += refresh.reply().getSerializedSize();
      backgroundMillis += site.runMaintenance();
    }
    Arrays.sort(millis);
    int count = millis.length;
    System.out.printf(
        "%d refreshes: median %.1f ms, p99 %.1f ms, max %.1f ms, mean %d bytes; background %.1f ms each; %s%n",
        count,
        millis[count / 2],
        millis[count * 99 / 100],
        millis[count - 1],
        replyBytes / count,
        backgroundMillis / count,
        site.describeState());
  }

  private static void measureFlashSale(SiteDriver site, GeneratedLog log) {
    long firstSequence = log.getHead().sequence() + 1;
    for (int index = 0; index < 2 * BatchKey.EVENT_INTERVALS; index++) {
      boolean isInsert = index < BatchKey.EVENT_INTERVALS;
      if (isInsert) {
        log.readBatch(
            log.insertBatch(new BatchKey(BatchKey.Kind.SALE, 0, WINDOW_INTERVALS + index, 1)));
      } else {
        log.expireBatch(firstSequence + index - BatchKey.EVENT_INTERVALS);
      }
      TimedReply refresh = site.refreshPlan();
      System.out.printf(
          "sale %s: %.0f ms, %d changed excesses; background %.0f ms; %s%n",
          isInsert ? "insert" : "expiry",
          refresh.millis(),
          VectorCodec.decode(refresh.reply().getExcesses()).size(),
          site.runMaintenance(),
          site.describeState());
    }
  }
}
