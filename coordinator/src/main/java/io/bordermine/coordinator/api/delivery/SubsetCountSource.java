package io.bordermine.coordinator.api.delivery;

import io.bordermine.coordinator.results.Result;
import io.bordermine.core.ItemsetTable;
import java.util.List;

/** Supplies the counts of the subsets that the rules of a restricted result need. */
public interface SubsetCountSource {
  ItemsetTable.Bounds countItemsets(
      List<List<String>> itemsets, Result.SubsetSource source, Result result);
}
