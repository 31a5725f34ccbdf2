package io.bordermine.benchmarks.border;

import static io.bordermine.benchmarks.border.SiteWorkload.TIER_COUNT;
import static io.bordermine.workload.generator.Chain.DAY_INTERVALS;
import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.workload.generator.BatchKey;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Times an expiry of many days at one site with three tiers, on one thread, and the days after it.
 * It reads the plans that {@link TierBenchmark} has written.
 */
@Command(name = "ExpiryBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ExpiryBenchmark implements Callable<Integer> {
  private static final int INTERVALS_PER_REFRESH = 24;

  @Mixin SiteWorkload workload = new SiteWorkload();

  @Option(names = "--days-before", description = "The days for which the window slides before.")
  int daysBefore = 2;

  @Option(names = "--expired-days")
  int expiredDays = 14;

  @Option(names = "--days-after", description = "The days for which the window slides afterwards.")
  int daysAfter = 2;

  @Option(names = "--budget-mib", description = "The copy's memory budget.")
  long budgetMib = 512;

  private int nextInterval = WINDOW_INTERVALS;
  private long nextExpiredInterval;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ExpiryBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    GeneratedLog log = workload.createLog();
    SiteDriver site = new SiteDriver(log, budgetMib << 20);
    site.runMaintenance();
    for (AdvanceTask task : workload.readTierTasks(TIER_COUNT)) {
      System.out.printf("build: %.0f ms%n", site.advancePlan(task, true).millis());
    }
    slideWindow("before", daysBefore, site, log);
    expireDays(expiredDays, log);
    site.runMaintenance();
    for (long version : site.listVersions()) {
      System.out.printf(
          "expiry: %.0f ms; %s%n", site.refreshVersion(version, 0).millis(), site.describeState());
    }
    double backgroundMillis = 0;
    for (int pass = 0; pass < 2 * TIER_COUNT; pass++) {
      backgroundMillis += site.runMaintenance();
    }
    System.out.printf("background: %.0f ms; %s%n", backgroundMillis, site.describeState());
    slideWindow("after", daysAfter, site, log);
    return 0;
  }

  private void slideWindow(String name, int dayCount, SiteDriver site, GeneratedLog log) {
    double totalMillis = 0;
    double maxMillis = 0;
    double backgroundMillis = site.runMaintenance() + site.runMaintenance();
    for (int interval = 1; interval <= dayCount * DAY_INTERVALS; interval++) {
      log.cacheBatch(log.insertBatch(BatchKey.createRegular(0, nextInterval++, 1)));
      if (interval % DAY_INTERVALS == 0) {
        expireDays(1, log);
      }
      if (interval % INTERVALS_PER_REFRESH == 0) {
        for (long version : site.listVersions()) {
          double millis = site.refreshVersion(version, 0).millis();
          totalMillis += millis;
          maxMillis = Math.max(maxMillis, millis);
        }
        backgroundMillis += site.runMaintenance();
      }
    }
    System.out.printf(
        "%d days %s: refreshes %.0f ms, the longest %.0f ms, background %.0f ms; %s%n",
        dayCount, name, totalMillis, maxMillis, backgroundMillis, site.describeState());
  }

  private void expireDays(int dayCount, GeneratedLog log) {
    long firstSequence = nextExpiredInterval + 1;
    nextExpiredInterval += (long) dayCount * DAY_INTERVALS;
    LongStream.rangeClosed(firstSequence, nextExpiredInterval)
        .forEach(sequence -> {
          log.cacheBatch(sequence);
          log.expireBatch(sequence);
        });
  }
}
