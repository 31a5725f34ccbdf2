package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Association rules in columnar form: rule {@code r} is row {@code r} of each component.
 *
 * @param counts bounds on the number of baskets that contain both sides
 */
public record RuleTable(
    ItemsetTable antecedents,
    ItemsetTable consequents,
    ItemsetTable.Bounds counts,
    CountInterval basketCount) {

  public int getRowCount() {
    return antecedents.getRowCount();
  }

  /** Returns whether each lower bound is the exact value. */
  public boolean isExact() {
    return antecedents.bounds() == null;
  }

  /** Returns the items of both sides of each rule, in {@link ItemsetTable#ITEM_ORDER}. */
  public List<List<String>> listItemsets() {
    return IntStream.range(0, getRowCount())
        .mapToObj(row ->
            Stream.concat(antecedents.getItems(row).stream(), consequents.getItems(row).stream())
                .sorted(ItemsetTable.ITEM_ORDER)
                .toList())
        .toList();
  }

  public double computeLowerBound(RuleMeasure measure, int row) {
    return measure.computeLowerBound(
        counts.lower()[row],
        antecedents.getIntervals().upper()[row],
        consequents.getIntervals().lower()[row],
        consequents.getIntervals().upper()[row],
        basketCount);
  }

  /** Returns the lowest probability of so many baskets with both sides, were they independent. */
  public double computeLowestPValue(int row) {
    return new FisherTest(
            antecedents.getIntervals().lower()[row],
            consequents.getIntervals().lower()[row],
            basketCount.upperBound())
        .computeUpperTail(counts.upper()[row]);
  }

  public double computeHighestPValue(int row) {
    return new FisherTest(
            antecedents.getIntervals().upper()[row],
            consequents.getIntervals().upper()[row],
            basketCount.lowerBound())
        .computeUpperTail(counts.lower()[row]);
  }

  public double computeUpperBound(RuleMeasure measure, int row) {
    return measure.computeUpperBound(
        counts.upper()[row],
        antecedents.getIntervals().lower()[row],
        consequents.getIntervals().lower()[row],
        basketCount);
  }
}
