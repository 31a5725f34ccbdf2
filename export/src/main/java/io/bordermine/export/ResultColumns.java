package io.bordermine.export;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetComparison;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasuredRules;
import io.bordermine.core.analysis.RuleMeasure;
import io.bordermine.core.analysis.RuleTable;
import io.bordermine.core.analysis.SubstituteQuery;
import io.bordermine.core.analysis.Substitutes;
import io.bordermine.core.analysis.Trend;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The output columns of a result. Passing a catalog adds display names beside each item list. */
public final class ResultColumns {
  private final int rowCount;
  private final List<Column> columns = new ArrayList<>();
  private final List<Column> jsonColumns = new ArrayList<>();

  private ResultColumns(int rowCount) {
    this.rowCount = rowCount;
  }

  /** Returns the items of each row without a count. */
  public static ResultColumns ofItems(ItemsetTable table, @Nullable ItemCatalog catalog) {
    ResultColumns result = new ResultColumns(table.getRowCount());
    result.addItemLists("items", "names", table, catalog);
    return result;
  }

  public static ResultColumns ofItemsets(
      ItemsetTable table, long basketCount, @Nullable ItemCatalog catalog) {
    ResultColumns result = ofItems(table, catalog);
    long[] counts = table.counts();
    ItemsetTable.Bounds bounds = table.bounds();
    if (bounds == null) {
      result.addColumn(new Column.Counts("count", counts));
      result.columns.add(new Column.Ratios("support", row -> (double) counts[row] / basketCount));
    } else {
      result.addColumn(new Column.Counts("lowerBound", bounds.lower()));
      result.addColumn(new Column.Counts("upperBound", bounds.upper()));
      result.addColumn(new Column.Counts("estimate", counts));
    }
    return result;
  }

  public static ResultColumns ofRules(RuleTable rules, @Nullable ItemCatalog catalog) {
    ResultColumns result = new ResultColumns(rules.getRowCount());
    result.addItemLists("antecedent", "antecedentNames", rules.antecedents(), catalog);
    result.addItemLists("consequent", "consequentNames", rules.consequents(), catalog);
    result.addCounts("count", rules.counts(), rules.isExact());
    result.addCounts("antecedentCount", rules.antecedents().getIntervals(), rules.isExact());
    result.addCounts("consequentCount", rules.consequents().getIntervals(), rules.isExact());
    for (RuleMeasure measure : RuleMeasure.values()) {
      result.addRatios(
          measure.name().toLowerCase(Locale.ROOT),
          row -> rules.computeLowerBound(measure, row),
          row -> rules.computeUpperBound(measure, row),
          rules.isExact());
    }
    result.addRatios(
        "pValue", rules::computeLowestPValue, rules::computeHighestPValue, rules.isExact());
    return result;
  }

  /** The name of a column that is no exact value says so. */
  public static ResultColumns ofRules(MeasuredRules rules, @Nullable ItemCatalog catalog) {
    ResultColumns result = ofRules(rules.rules(), catalog);
    double[] adjustedLifts = rules.adjustedLifts();
    if (adjustedLifts != null) {
      result.addColumn(
          new Column.Ratios(
              rules.isExact() ? "adjustedLift" : "adjustedLiftEstimate",
              row -> adjustedLifts[row]));
    }
    return rules.values() == null
        ? result
        : result.addValues(rules.rules().listItemsets(), rules.values());
  }

  /** Adds the values of each row's element of {@code itemsets}, and returns this. */
  public ResultColumns addValues(List<List<String>> itemsets, ItemsetValues values) {
    boolean complete = values.uncountedSites().isEmpty();
    List<ItemsetValues.Sums> sums = itemsets.stream().map(values::getSums).toList();
    addColumn(
        new Column.Decimals(
            complete ? "value" : "partialValue",
            sums.stream().map(ItemsetValues.Sums::value).toArray(BigDecimal[]::new)));
    addColumn(
        new Column.Decimals(
            complete ? "basketValue" : "partialBasketValue",
            sums.stream().map(ItemsetValues.Sums::basketValue).toArray(BigDecimal[]::new)));
    return this;
  }

  public static ResultColumns ofComparison(
      ItemsetComparison comparison, @Nullable ItemCatalog catalog) {
    ResultColumns result = ofItems(comparison.table(), catalog);
    boolean exact = !comparison.hasIntervals();
    ItemsetComparison.Bound lower = comparison.getLowerBound();
    ItemsetComparison.Bound upper = comparison.getUpperBound();
    result.addCounts("baseCount", comparison.baseTable().getIntervals(), exact);
    result.addCounts("count", comparison.table().getIntervals(), exact);
    result.addRatios("baseSupport", lower::computeBaseSupport, upper::computeBaseSupport, exact);
    result.addRatios("support", lower::computeSupport, upper::computeSupport, exact);
    result.addRatios("change", lower::computeChange, upper::computeChange, exact);
    result.addRatios("ratio", lower::computeRatio, upper::computeRatio, exact);
    result.addColumn(new Column.Ratios("pValue", comparison::computePValue));
    return result;
  }

  public static ResultColumns ofSubstitutes(Substitutes rows, @Nullable ItemCatalog catalog) {
    ResultColumns result = ofItems(rows.items(), catalog);
    boolean exact = !rows.hasIntervals();
    BiConsumer<String, SubstituteQuery.Key> addMeasure =
        (name, measure) ->
            result.addRatios(
                name,
                row -> rows.computeBound(measure, row, false),
                row -> rows.computeBound(measure, row, true),
                exact);
    result.addCounts("itemCount", rows.items().getIntervals(), exact);
    result.addCounts("count", rows.counts(), exact);
    addMeasure.accept("expectedCount", SubstituteQuery.Key.EXPECTED_COUNT);
    addMeasure.accept("lift", SubstituteQuery.Key.LIFT);
    addMeasure.accept("pValue", SubstituteQuery.Key.P_VALUE);
    return result;
  }

  public static ResultColumns ofTrend(Trend trend) {
    List<Trend.Row> rows = trend.getRows();
    ResultColumns result = new ResultColumns(rows.size());
    boolean exact = !trend.hasIntervals();
    BiConsumer<String, Trend.Column> addCount =
        (name, column) ->
            result.addCounts(
                name,
                new ItemsetTable.Bounds(
                    rows.stream().mapToLong(row -> row.getCount(column).lowerBound()).toArray(),
                    rows.stream().mapToLong(row -> row.getCount(column).upperBound()).toArray()),
                exact);
    result.addColumn(
        new Column.Texts(
            "group", rows.stream().map(row -> row.group().key()).toArray(String[]::new)));
    addCount.accept("basketCount", Trend.Column.BASKET_COUNT);
    addCount.accept("count", Trend.Column.COUNT);
    addCount.accept("antecedentCount", Trend.Column.ANTECEDENT_COUNT);
    addCount.accept("consequentCount", Trend.Column.CONSEQUENT_COUNT);
    for (Trend.Column column :
        List.of(Trend.Column.SUPPORT, Trend.Column.CONFIDENCE, Trend.Column.LIFT)) {
      result.addRatios(
          column.name().toLowerCase(Locale.ROOT),
          row -> rows.get(row).computeBound(column, false),
          row -> rows.get(row).computeBound(column, true),
          exact);
    }
    result.addColumn(new Column.Ratios("pValue", row -> rows.get(row).pValue()));
    return result;
  }

  private void addRatios(
      String name, IntToDoubleFunction lower, IntToDoubleFunction upper, boolean exact) {
    addColumn(new Column.Ratios(exact ? name : name + "LowerBound", lower));
    if (!exact) {
      addColumn(new Column.Ratios(name + "UpperBound", upper));
    }
  }

  private void addCounts(String name, ItemsetTable.Bounds bounds, boolean exact) {
    addColumn(new Column.Counts(exact ? name : name + "LowerBound", bounds.lower()));
    if (!exact) {
      addColumn(new Column.Counts(name + "UpperBound", bounds.upper()));
    }
  }

  private void addItemLists(
      String codeColumn, String nameColumn, ItemsetTable table, @Nullable ItemCatalog catalog) {
    addColumn(new Column.ItemLists(codeColumn, table.itemNames(), table.offsets(), table.items()));
    if (catalog != null) {
      String[] names = catalog.getNames(table.itemNames());
      addColumn(new Column.ItemLists(nameColumn, names, table.offsets(), table.items()));
    }
  }

  private void addColumn(Column column) {
    columns.add(column);
    jsonColumns.add(column);
  }

  public int getRowCount() {
    return rowCount;
  }

  List<Column> getColumns() {
    return columns;
  }

  /** Omits an itemset's support, which would make each line half as long again. */
  List<Column> getJsonColumns() {
    return jsonColumns;
  }
}
