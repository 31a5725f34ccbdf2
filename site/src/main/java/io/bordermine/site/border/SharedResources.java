package io.bordermine.site.border;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.runtime.NodeRuntime;
import java.util.concurrent.atomic.AtomicLong;

/** What all site copies of one process share: item names, decoded plans and the task queues. */
public final class SharedResources {
  /**
   * A scan gets this multiple of its copy's share of the threads: half of the copies are standbys,
   * and the largest scan should not finish last. More threads would only cost CPU time.
   */
  private static final int THREAD_OVERCOMMIT = 3;

  final ItemDictionary dictionary = new ItemDictionary();
  final PlanCache plans = new PlanCache(dictionary);
  final BudgetShares budgetShares = new BudgetShares();
  final BorderTuning tuning;
  final ScanScheduler scans;
  final ScanScheduler updates;

  private final AtomicLong jobCount = new AtomicLong();

  public SharedResources() {
    this(BorderTuning.DEFAULT);
  }

  public SharedResources(BorderTuning tuning) {
    this.tuning = tuning;
    scans = new ScanScheduler(NodeRuntime::backgroundWorkers, true, tuning);
    updates = new ScanScheduler(NodeRuntime::workers, false, tuning);
  }

  long getPreemptionCount() {
    return scans.getPreemptionCount() + updates.getPreemptionCount();
  }

  Job createJob(NodeRuntime runtime, String site, WorkClass workClass) {
    double threadShare =
        THREAD_OVERCOMMIT * budgetShares.getBasketFraction(site) * runtime.parallelism();
    int threadCount = Math.clamp((long) Math.ceil(threadShare), 1, runtime.parallelism());
    return new Job(this, runtime, site, threadCount, jobCount.incrementAndGet(), workClass);
  }
}
