package io.bordermine.benchmarks.border;

import static io.bordermine.workload.generator.Chain.DAY_INTERVALS;
import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.workload.generator.BatchKey;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Times the requests that find one site's counts at another position or version, for three tiers
 * and a backlog of one day, on one thread. It reads the plans that {@link TierBenchmark} has
 * written.
 */
@Command(name = "CatchUpBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class CatchUpBenchmark implements Callable<Integer> {
  /** Lets a standby derive all tiers, one after the other. */
  private static final int LISTING_COUNT = 6;

  enum Event {
    /** The standby has counted the backlog, and is asked for its refresh. */
    STANDBY_REFRESH,
    /** The same, after a step at the position before the backlog. */
    STANDBY_STEP,
    /** Each tier has taken a step during an outage, and the leader asks late. */
    LATE_CATCH_UP,
    /** The standby has followed that step, and is asked for the site's catch-up. */
    STANDBY_CATCH_UP
  }

  @Mixin SiteWorkload workload = new SiteWorkload();

  @Option(names = "--event", description = "One of ${COMPLETION-CANDIDATES}.")
  Event event = Event.STANDBY_REFRESH;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CatchUpBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    GeneratedLog log = workload.createLog();
    SiteDriver site = new SiteDriver(log, Runtime.getRuntime().maxMemory() / 4);
    List<AdvanceTask> tasks = workload.readTierTasks(2 * SiteWorkload.TIER_COUNT);
    List<AdvanceTask> steps = tasks.subList(SiteWorkload.TIER_COUNT, tasks.size());
    List<Long> bases = steps.stream().map(AdvanceTask::getBaseVersion).toList();
    tasks.subList(0, SiteWorkload.TIER_COUNT).forEach(task -> site.advancePlan(task, true));
    steps.forEach(site::recordChain);
    listPlans(site, bases, List.of());
    if (event != Event.LATE_CATCH_UP) {
      site.restartSite();
      listPlans(site, bases, List.of());
    }

    SitePosition from = log.getHead();
    for (int interval = 0; interval < DAY_INTERVALS; interval++) {
      log.cacheBatch(log.insertBatch(BatchKey.createRegular(0, WINDOW_INTERVALS + interval, 1)));
    }
    if (event == Event.LATE_CATCH_UP) {
      site.runFor(Duration.ofSeconds(20));
    }
    boolean catchesUp = event == Event.LATE_CATCH_UP || event == Event.STANDBY_CATCH_UP;
    double backgroundMillis =
        catchesUp
            ? listPlans(site, steps.stream().map(AdvanceTask::getPlanVersion).toList(), bases)
            : listPlans(site, bases, List.of());
    StringBuilder times = new StringBuilder();
    for (AdvanceTask step : steps) {
      double millis =
          switch (event) {
            case STANDBY_REFRESH -> site.refreshVersion(step.getBaseVersion(), 0).millis();
            case STANDBY_STEP ->
                site.advancePlan(step, false, from).millis()
                    + site.refreshVersion(step.getPlanVersion(), 0).millis();
            case LATE_CATCH_UP, STANDBY_CATCH_UP -> site.advancePlan(step, false).millis();
          };
      times.append(" %.0f".formatted(millis));
    }
    System.out.printf(
        "requests:%s ms; background before: %.0f ms; %s%n",
        times, backgroundMillis, site.describeState());
    return 0;
  }

  private static double listPlans(SiteDriver site, List<Long> active, List<Long> pending) {
    double millis = 0;
    for (int listing = 0; listing < LISTING_COUNT; listing++) {
      millis += site.runMaintenance(active, pending);
    }
    return millis;
  }
}
