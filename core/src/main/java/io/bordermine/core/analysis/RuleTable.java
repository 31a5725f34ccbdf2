package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;

/**
 * Association rules in columnar form: rule {@code r} is row {@code r} of each component.
 *
 * @param counts the number of baskets that contain both sides
 */
public record RuleTable(
    ItemsetTable antecedents, ItemsetTable consequents, long[] counts, long basketCount) {
  public int getRowCount() {
    return counts.length;
  }

  public double computeMeasure(RuleMeasure measure, int row) {
    return measure.computeValue(
        counts[row], antecedents.counts()[row], consequents.counts()[row], basketCount);
  }
}
