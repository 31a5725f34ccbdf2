package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The measures of one rule in each group of baskets. */
public final class Trend {
  // The indexes in listItemsets.
  private static final int RULE = 0;
  private static final int ANTECEDENT = 1;
  private static final int CONSEQUENT = 2;

  /** The columns, which are also the sort keys. */
  public enum Column {
    GROUP,
    BASKET_COUNT,
    COUNT,
    ANTECEDENT_COUNT,
    CONSEQUENT_COUNT,
    SUPPORT,
    CONFIDENCE,
    LIFT,
    P_VALUE
  }

  /**
   * One group.
   *
   * @param pValue of Fisher's two-sided test of the confidence against that of all other groups;
   *     with intervals, for the smallest difference that they permit
   */
  public record Row(CountGroup group, double pValue) {
    /** Takes one of the four columns of counts. */
    public CountInterval getCount(Column column) {
      return switch (column) {
        case BASKET_COUNT -> group.basketCount();
        case COUNT -> group.counts().get(RULE);
        case ANTECEDENT_COUNT -> group.counts().get(ANTECEDENT);
        case CONSEQUENT_COUNT -> group.counts().get(CONSEQUENT);
        default -> throw new IllegalArgumentException(column + " is no count");
      };
    }

    /** Returns one bound of a numeric column, or NaN if a side that it divides by never occurs. */
    public double computeBound(Column column, boolean upper) {
      return switch (column) {
        // The upper bound of a masked count can exceed the group's baskets.
        case SUPPORT -> Math.min(1, computeMeasure(RuleMeasure.SUPPORT, upper));
        case CONFIDENCE -> computeMeasure(RuleMeasure.CONFIDENCE, upper);
        case LIFT -> computeMeasure(RuleMeasure.LIFT, upper);
        case P_VALUE -> pValue;
        default -> (double) (upper ? getCount(column).upperBound() : getCount(column).lowerBound());
      };
    }

    private double computeMeasure(RuleMeasure measure, boolean upper) {
      CountInterval count = getCount(Column.COUNT);
      CountInterval antecedent = getCount(Column.ANTECEDENT_COUNT);
      CountInterval consequent = getCount(Column.CONSEQUENT_COUNT);
      if ((measure != RuleMeasure.SUPPORT && antecedent.upperBound() == 0)
          || (measure == RuleMeasure.LIFT && consequent.upperBound() == 0)) {
        return Double.NaN;
      }
      return upper
          ? measure.computeUpperBound(
              count.upperBound(),
              antecedent.lowerBound(),
              consequent.lowerBound(),
              group.basketCount())
          : measure.computeLowerBound(
              count.lowerBound(),
              antecedent.upperBound(),
              consequent.lowerBound(),
              consequent.upperBound(),
              group.basketCount());
    }
  }

  private final List<Row> rows;

  /**
   * Takes the counts of {@link #listItemsets} in each group, in the order of their keys, and in all
   * groups together.
   *
   * @param order null for the usual one: ascending for groups and p-values
   */
  public Trend(
      List<CountGroup> groups, List<CountInterval> totals, Column sort, @Nullable SortOrder order) {
    List<Row> unsorted =
        groups.stream()
            .map(group -> new Row(group, computePValue(group.counts(), totals)))
            .toList();
    boolean ascends =
        order == null ? sort == Column.GROUP || sort == Column.P_VALUE : order == SortOrder.ASC;
    if (sort == Column.GROUP) {
      rows = ascends ? unsorted : unsorted.reversed();
    } else {
      // A row ranks by what is certain of it, and NaN compares as the highest value.
      rows =
          unsorted.stream()
              .sorted(
                  Comparator.comparingDouble(
                      row -> (ascends ? 1 : -1) * row.computeBound(sort, ascends)))
              .toList();
    }
  }

  /** Returns the itemsets to count: both sides together, and each side. */
  public static List<List<String>> listItemsets(List<String> antecedent, List<String> consequent) {
    Validation.checkArgument(
        !antecedent.isEmpty() && !consequent.isEmpty(),
        "a trend needs an antecedent and a consequent");
    Validation.checkArgument(
        Collections.disjoint(antecedent, consequent),
        "the antecedent and the consequent must have no item in common");
    return Stream.of(
            Stream.concat(antecedent.stream(), consequent.stream()).toList(),
            antecedent,
            consequent)
        .map(items -> items.stream().distinct().sorted(ItemsetTable.ITEM_ORDER).toList())
        .toList();
  }

  public List<Row> getRows() {
    return rows;
  }

  /**
   * Returns whether the rows are exact, in a scope of up to {@code maxBasketCount} baskets. An
   * absent site widens every row, but a group that only such a site has is in none.
   */
  public boolean isExact(long maxBasketCount) {
    return rows.isEmpty() ? maxBasketCount == 0 : !hasIntervals();
  }

  public boolean hasIntervals() {
    return rows.stream()
        .map(Row::group)
        .anyMatch(group ->
            group.basketCount().computeWidth() > 0
                || group.counts().stream().anyMatch(count -> count.computeWidth() > 0));
  }

  private static double computePValue(List<CountInterval> counts, List<CountInterval> totals) {
    CountInterval count = counts.get(RULE);
    CountInterval trials = counts.get(ANTECEDENT);
    CountInterval otherCount = subtractInterval(totals.get(RULE), count);
    CountInterval otherTrials = subtractInterval(totals.get(ANTECEDENT), trials);
    return Math.min(
        testExcess(count, trials, otherCount, otherTrials),
        testExcess(otherCount, otherTrials, count, trials));
  }

  private static CountInterval subtractInterval(CountInterval total, CountInterval part) {
    return new CountInterval(
        Math.max(0, total.lowerBound() - part.upperBound()),
        Math.max(0, total.upperBound() - part.lowerBound()));
  }

  /** Returns 1 unless the first proportion certainly exceeds the other. */
  private static double testExcess(
      CountInterval count,
      CountInterval trials,
      CountInterval otherCount,
      CountInterval otherTrials) {
    long successes = count.lowerBound();
    long otherSuccesses = Math.min(otherCount.upperBound(), otherTrials.lowerBound());
    return (double) successes / trials.upperBound()
            > (double) otherSuccesses / otherTrials.lowerBound()
        ? new FisherTest(
                successes + otherSuccesses,
                trials.upperBound(),
                trials.upperBound() + otherTrials.lowerBound())
            .computeBothTails(successes)
        : 1;
  }
}
