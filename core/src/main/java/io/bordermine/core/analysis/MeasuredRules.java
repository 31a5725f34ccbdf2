package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rules with their {@link ExtraMeasures}.
 *
 * @param values null unless they were requested
 * @param adjustedLifts likewise; an estimate unless {@code rules} are exact and no site is
 *     uncounted
 * @param uncountedSites the unreachable sites that the extra measures lack
 */
public record MeasuredRules(
    RuleTable rules,
    @Nullable ItemsetValues values,
    double @Nullable [] adjustedLifts,
    List<String> uncountedSites) {

  public boolean isExact() {
    return rules.isExact() && uncountedSites.isEmpty();
  }

  /**
   * Measures only the rules that {@code generator} returns, unless a measure sorts them.
   *
   * @param minCount the lowest count that the client may see
   * @param generator takes the key that sorts the rules of {@code itemsets}, if any
   */
  public static MeasuredRules generateRules(
      ItemsetSelection itemsets,
      ExtraMeasures measures,
      MeasureSource source,
      long minCount,
      Function<@Nullable RuleKey, RuleTable> generator) {
    ItemsetValues values = null;
    SizeProfiles profiles = null;
    RuleKey key = null;
    if (measures.sort() != null) {
      measures.checkItemsetCount(itemsets.getRowCount());
      List<List<String>> sorted =
          itemsets.toTable().listItemsets().stream().filter(items -> items.size() > 1).toList();
      FrequentItemsets closure = itemsets.getSource().getSubsetClosure();
      if (measures.sort() == ExtraMeasures.Key.ADJUSTED_LIFT) {
        profiles = countSizes(sorted, source);
        key =
            new LiftKey(
                closure, new AdjustedLift(profiles, closure.getTable().itemNames(), minCount));
      } else {
        values = source.sumValues(sorted);
        key = new ValueKey(closure.getTable(), values, measures.sort());
      }
    }
    RuleTable rules = generator.apply(key);
    if (measures.values() && values == null) {
      values = source.sumValues(rules.listItemsets().stream().distinct().toList());
    }
    if (measures.adjustedLift() && profiles == null) {
      profiles = countSizes(rules.listItemsets(), source);
    }
    Set<String> uncountedSites =
        new TreeSet<>(values == null ? List.of() : values.uncountedSites());
    uncountedSites.addAll(profiles == null ? List.of() : profiles.uncountedSites());
    return new MeasuredRules(
        rules,
        values,
        profiles == null
            ? null
            : adjustLifts(
                rules, new AdjustedLift(profiles, rules.antecedents().itemNames(), minCount)),
        List.copyOf(uncountedSites));
  }

  private static SizeProfiles countSizes(List<List<String>> itemsets, MeasureSource source) {
    return source.countSizesWithCommonItems(
        itemsets.stream().flatMap(List::stream).collect(Collectors.toSet()));
  }

  private static double[] adjustLifts(RuleTable rules, AdjustedLift model) {
    return IntStream.range(0, rules.getRowCount())
        .mapToDouble(row -> {
          int[] antecedent = copyItems(rules.antecedents(), row);
          int[] consequent = copyItems(rules.consequents(), row);
          int[] items =
              IntStream.concat(IntStream.of(antecedent), IntStream.of(consequent))
                  .sorted()
                  .toArray();
          return rules.basketCount().upperBound()
              * divideCount(rules.counts(), row, model.computeExpectedSupport(items))
              / (divideCount(
                      rules.antecedents().getIntervals(),
                      row,
                      model.computeExpectedSupport(antecedent))
                  * divideCount(
                      rules.consequents().getIntervals(),
                      row,
                      model.computeExpectedSupport(consequent)));
        })
        .toArray();
  }

  private static int[] copyItems(ItemsetTable table, int row) {
    return Arrays.copyOfRange(table.items(), table.offsets()[row], table.offsets()[row + 1]);
  }

  /** Takes the middle of an interval. */
  private static double divideCount(ItemsetTable.Bounds counts, int row, double expectedSupport) {
    return (counts.lower()[row] + counts.upper()[row]) / 2.0 / expectedSupport;
  }

  private record ValueKey(ItemsetTable table, ItemsetValues values, ExtraMeasures.Key column)
      implements RuleKey {
    @Override
    public double computeKey(int row, int antecedentRow, int consequentRow) {
      return values.getSums(table.getItems(row)).getSum(column).doubleValue();
    }

    @Override
    public boolean readsSides() {
      return false;
    }
  }

  private static final class LiftKey implements RuleKey {
    private final FrequentItemsets source;
    private final AdjustedLift model;

    /** Each row's count over its expected support; 0 until it is needed. */
    private final double[] ratios;

    LiftKey(FrequentItemsets source, AdjustedLift model) {
      this.source = source;
      this.model = model;
      ratios = new double[source.getTable().getRowCount()];
    }

    @Override
    public double computeKey(int row, int antecedentRow, int consequentRow) {
      return source.getBasketCount()
          * getRatio(row)
          / (getRatio(antecedentRow) * getRatio(consequentRow));
    }

    private double getRatio(int row) {
      if (ratios[row] == 0) {
        ItemsetTable table = source.getTable();
        ratios[row] =
            divideCount(
                table.getIntervals(), row, model.computeExpectedSupport(copyItems(table, row)));
      }
      return ratios[row];
    }

    @Override
    public boolean readsSides() {
      return true;
    }
  }
}
