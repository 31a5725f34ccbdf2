package io.bordermine.site.border;

import io.bordermine.counting.ItemDictionary;
import io.bordermine.runtime.NodeRuntime;

/** What all site copies of one process share: item names, decoded plans and the scan queue. */
public final class SharedResources {
  /** A smaller window is recounted in a fraction of a second. */
  private static final long DEFAULT_MIN_CHECKPOINT_BASKETS = 250_000;

  final ItemDictionary dictionary = new ItemDictionary();
  final PlanCache plans = new PlanCache(dictionary);
  final ScanScheduler scheduler = new ScanScheduler();
  final BudgetShares budgetShares = new BudgetShares();
  final long minCheckpointBaskets;

  public SharedResources() {
    this(DEFAULT_MIN_CHECKPOINT_BASKETS);
  }

  /** Lets copies write checkpoints from a window of {@code minCheckpointBaskets} baskets on. */
  public SharedResources(long minCheckpointBaskets) {
    this.minCheckpointBaskets = minCheckpointBaskets;
  }

  ScanScheduler.Job createJob(NodeRuntime runtime, String site, boolean background) {
    return scheduler.createJob(runtime, budgetShares.getBasketFraction(site), background);
  }
}
