package io.bordermine.site.border;

import io.bordermine.counting.ItemDictionary;

/** What all site copies of one process share: item names, decoded plans and the scan queue. */
public final class SharedResources {
  final ItemDictionary dictionary = new ItemDictionary();
  final PlanCache plans = new PlanCache();
  final ScanScheduler scheduler = new ScanScheduler();
}
