package io.bordermine.site.border.resources;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.runtime.NodeRuntime;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** What all site copies of one process share: item names, decoded plans and the task queues. */
public final class SharedResources {
  /**
   * A scan gets this multiple of its copy's share of the threads: half of the copies are standbys,
   * and the largest scan should not finish last. More threads would only cost CPU time.
   */
  private static final int THREAD_OVERCOMMIT = 3;

  public final ItemDictionary dictionary = new ItemDictionary();
  public final ScopeFilters filters;
  public final LookupQueue lookups;
  public final PlanCache plans;
  public final BudgetShares budgetShares = new BudgetShares();
  public final ProcessMemory memory;
  public final BorderTuning tuning;
  public final ScanScheduler scans;

  private final AtomicBoolean metersRegistered = new AtomicBoolean();
  private final AtomicLong jobCount = new AtomicLong();

  public SharedResources() {
    this(BorderTuning.DEFAULT);
  }

  public SharedResources(BorderTuning tuning) {
    this(tuning, new ProcessMemory(Runtime.getRuntime().maxMemory()));
  }

  public SharedResources(BorderTuning tuning, ProcessMemory memory) {
    this.tuning = tuning;
    this.memory = memory;
    filters = new ScopeFilters(dictionary, memory);
    lookups = new LookupQueue(memory);
    plans =
        new PlanCache(
            memory,
            plan -> PreparedPlan.create(plan, dictionary, filters.getFilter(plan.getScope())));
    scans = new ScanScheduler(memory, tuning);
  }

  public ItemDictionary getDictionary() {
    return dictionary;
  }

  /** Updates the dictionary's size in the process's account. */
  public void chargeItems() {
    memory.setItemBytes(dictionary.estimateReusableBytes());
  }

  /** Has an effect only for the first copy. */
  public void registerMeters(MeterRegistry meters) {
    if (!metersRegistered.getAndSet(true)) {
      FunctionCounter.builder(
              "bordermine.window.scan.preemptions", this, _ -> scans.getPreemptionCount())
          .register(meters);
      meters.gauge(
          "bordermine.reserved.heap.bytes", memory.getAccount(), MemoryAccount::getTotalBytes);
    }
  }

  public Job createJob(NodeRuntime runtime, String site, WorkClass workClass) {
    double threadShare =
        THREAD_OVERCOMMIT * budgetShares.getBasketFraction(site) * runtime.parallelism();
    int threadCount = Math.clamp((long) Math.ceil(threadShare), 1, runtime.parallelism());
    return new Job(this, runtime, site, threadCount, jobCount.incrementAndGet(), workClass);
  }
}
