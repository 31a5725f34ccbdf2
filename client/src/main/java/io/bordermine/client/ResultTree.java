package io.bordermine.client;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.result.TreeRows;
import java.util.List;

/** A whole result as {@link TreeParser} has read it. */
public record ResultTree(List<String> itemNames, TreeRows rows) {
  static final ResultTree EMPTY = new ResultTree(List.of(), TreeRows.EMPTY);

  /** Returns the listed itemsets by descending count or estimate, as {@link ResultParser} does. */
  public ItemsetTable toTable() {
    return rows.toTable(itemNames.toArray(String[]::new));
  }
}
