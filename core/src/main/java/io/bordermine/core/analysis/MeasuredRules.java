package io.bordermine.core.analysis;

import io.bordermine.core.CountInterval;
import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
          return model.adjustLift(
              rules.basketCount().upperBound(),
              List.of(
                  getCount(rules.counts(), row),
                  getCount(rules.antecedents().getIntervals(), row),
                  getCount(rules.consequents().getIntervals(), row)),
              Stream.of(items, antecedent, consequent)
                  .mapToDouble(model::computeExpectedSupport)
                  .toArray());
        })
        .toArray();
  }

  private static int[] copyItems(ItemsetTable table, int row) {
    return Arrays.copyOfRange(table.items(), table.offsets()[row], table.offsets()[row + 1]);
  }

  private static CountInterval getCount(ItemsetTable.Bounds counts, int row) {
    return new CountInterval(counts.lower()[row], counts.upper()[row]);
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

    /** Each row's expected support; 0 until it is needed. */
    private final double[] supports;

    LiftKey(FrequentItemsets source, AdjustedLift model) {
      this.source = source;
      this.model = model;
      supports = new double[source.getTable().getRowCount()];
    }

    @Override
    public double computeKey(int row, int antecedentRow, int consequentRow) {
      ItemsetTable.Bounds counts = source.getTable().getIntervals();
      return model.adjustLift(
          source.getBasketCountBounds().upperBound(),
          List.of(
              getCount(counts, row),
              getCount(counts, antecedentRow),
              getCount(counts, consequentRow)),
          new double[] {getSupport(row), getSupport(antecedentRow), getSupport(consequentRow)});
    }

    private double getSupport(int row) {
      if (supports[row] == 0) {
        supports[row] = model.computeExpectedSupport(copyItems(source.getTable(), row));
      }
      return supports[row];
    }

    @Override
    public boolean readsSides() {
      return true;
    }
  }
}
