package io.bordermine.coordinator.results;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.PlanTables;

/**
 * Blocks that have the plan index of each row in place of its items. Finding the items is most of
 * the cost of a row, so a download can start long before that is done for all.
 */
record PlanIndexBlocks(BlockStorage storage, Plan plan, IncludedItems includedItems)
    implements BlockSource {
  @Override
  public byte[] readBlock(int index) {
    return storage.readBlock(index);
  }

  @Override
  public ItemsetTable expandRows(ItemsetTable rows) {
    return includedItems.addToRows(
        PlanTables.createTable(plan, rows.items(), rows.counts(), rows.bounds()));
  }
}
