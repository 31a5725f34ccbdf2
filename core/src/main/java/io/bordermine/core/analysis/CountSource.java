package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import java.util.List;

/** Counts itemsets that a result does not list, in its scope and at its cut. */
@FunctionalInterface
public interface CountSource {
  ItemsetTable.Bounds countItemsets(List<List<String>> itemsets);
}
