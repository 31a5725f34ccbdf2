package io.bordermine.site.border;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.runtime.NodeRuntime;

/** What all site copies of one process share: item names, decoded plans and the scan queue. */
public final class SharedResources {

  final ItemDictionary dictionary = new ItemDictionary();
  final PlanCache plans = new PlanCache(dictionary);
  final ScanScheduler scheduler = new ScanScheduler();
  final BudgetShares budgetShares = new BudgetShares();
  final BorderTuning tuning;

  public SharedResources() {
    this(BorderTuning.DEFAULT);
  }

  public SharedResources(BorderTuning tuning) {
    this.tuning = tuning;
  }

  ScanScheduler.Job createJob(NodeRuntime runtime, String site, boolean background) {
    return scheduler.createJob(runtime, budgetShares.getBasketFraction(site), background);
  }
}
