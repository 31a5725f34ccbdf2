package io.bordermine.formats;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rejects a table in which a column without a role appears to change the meaning of the rows. */
final class UnusedColumnCheck {
  /** Bounds the memory for the values of earlier baskets and items. */
  private static final int MAX_RETAINED_CELL_COUNT = 1 << 18;

  private static final Pattern TILL_NAME =
      Pattern.compile(
          "(till|register|lane|terminal|pos|checkout)(id|no|nr|number)|till|register|lane|terminal");
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "(transaction|trans|txn|line|record|sales?|order|receipt|doc|document|invoice)?(type|status|kind|flag)");
  private static final Pattern REVERSAL_WORD =
      Pattern.compile(
          "(?i)return(?!able|ing)|refund|\\bvoid|^isvoid|cancel|revers(al|ed)|storn|retour");

  private static final Pattern SMALL_INTEGER = Pattern.compile("(\\d{1,3}([.,]0+)?)?");

  /** A column with more distinct values is no flag. */
  private static final int MAX_FLAG_VALUE_COUNT = 8;

  private final List<Column> columns = new ArrayList<>();
  private final Map<Object, int[]> valuesByBasket = new HashMap<>();
  private final Map<Object, int[]> valuesByItem = new HashMap<>();
  private final TableLayout layout;
  private long rowCount;
  private final boolean dateMissing;
  private final boolean datesUsed;
  private final boolean quantityMissing;
  private @Nullable Object currentKey;
  private int[] firstValues = {};
  private int[] previousValues = {};
  private long basketCount;

  /** The counts of one column. A pair is two consecutive rows of one basket. */
  private static final class Column {
    final int index;
    final String name;
    boolean hasDates;
    long equalPairCount;
    long differentPairCount;

    /** Pairs that return to the value of the basket's first row. */
    long revertingPairCount;

    /** Baskets that continue with another value after the rows of other baskets. */
    long differentResumptionCount;

    long equalItemCount;
    long differentItemCount;
    long negativeCount;
    long positiveCount;

    /** The row count of each value, until there are too many values. */
    final Map<String, long[]> valueCounts = new HashMap<>();

    long zeroCount;
    long oneCount;
    boolean isRowIndex = true;

    /** Whether a value is not an integer below 1,000. */
    boolean hasOtherValues;

    Column(int index, String name) {
      this.index = index;
      this.name = name;
    }

    void addNumber(String cell, long rowIndex) {
      isRowIndex = isRowIndex && cell.equals(Long.toString(rowIndex));
      hasOtherValues = hasOtherValues || !SMALL_INTEGER.matcher(cell).matches();
      if (CellValues.isNegative(cell)) {
        negativeCount++;
      } else if (isPositive(cell)) {
        positiveCount++;
        oneCount += cell.equals("1") || cell.equals("1.0") ? 1 : 0;
      } else if (cell.startsWith("0")) {
        zeroCount++;
      }
    }
  }

  UnusedColumnCheck(TableLayout layout, InputSettings settings, boolean datesUsed) {
    for (int index : layout.unusedColumns()) {
      columns.add(new Column(index, layout.header().get(index)));
    }
    this.layout = layout;
    this.datesUsed = datesUsed;
    dateMissing = layout.dateColumn() < 0 && !settings.columns().containsKey(ColumnRole.DATE);
    quantityMissing =
        layout.quantityColumn() < 0 && !settings.columns().containsKey(ColumnRole.QUANTITY);
  }

  /** Takes null for {@code basketKey} if the row is a whole basket. */
  void addRow(@Nullable Object basketKey, Object item, List<?> cells) {
    if (columns.isEmpty()) {
      return;
    }
    int[] values = new int[columns.size()];
    rowCount++;
    boolean sameBasket = basketKey != null && basketKey.equals(currentKey);
    int[] resumedValues =
        sameBasket || basketKey == null ? null : retainValues(valuesByBasket, basketKey, values);
    int[] itemValues = item instanceof String ? retainValues(valuesByItem, item, values) : null;
    for (int index = 0; index < values.length; index++) {
      Column column = columns.get(index);
      String cell = column.index < cells.size() ? cells.get(column.index).toString() : "";
      int value = cell.hashCode();
      values[index] = value;
      column.hasDates |=
          basketCount == 0 && dateMissing && cell.length() >= 6 && DateParser.isDate(cell);
      if (quantityMissing) {
        column.addNumber(cell, rowCount - 1);
      }
      if (column.valueCounts.size() <= MAX_FLAG_VALUE_COUNT) {
        column.valueCounts.computeIfAbsent(cell, _ -> new long[1])[0]++;
      }
      if (sameBasket && value == previousValues[index]) {
        column.equalPairCount++;
      } else if (sameBasket) {
        column.differentPairCount++;
        column.revertingPairCount += value == firstValues[index] ? 1 : 0;
      } else if (resumedValues != null && value != resumedValues[index]) {
        column.differentResumptionCount++;
      }
      if (itemValues != null && value == itemValues[index]) {
        column.equalItemCount++;
      } else if (itemValues != null) {
        column.differentItemCount++;
      }
      // The time of day advances in runs within a receipt.
      column.revertingPairCount += basketCount == 0 && cell.contains(":") ? 1 : 0;
    }
    if (!sameBasket) {
      basketCount++;
      currentKey = basketKey;
      firstValues = values;
    }
    previousValues = values;
  }

  void checkColumns(Consumer<String> warningConsumer) {
    String basketColumnNames = layout.formatBasketColumns();
    for (Column column : columns) {
      String name = ColumnRole.normalizeName(column.name);
      boolean varies = column.differentPairCount + column.differentResumptionCount > 0;
      if (column.hasDates && (datesUsed || varies)) {
        throw createError(column, "has dates", "--date-column '" + column.name + "'");
      }
      boolean hasReturns = column.negativeCount > 0 && column.positiveCount >= column.negativeCount;
      // Weights have fractions too, but unlike prices they stand among many ones.
      boolean hasZeroQuantities =
          column.zeroCount > 0
              && column.positiveCount >= column.zeroCount
              && !column.isRowIndex
              && (!column.hasOtherValues || 4 * column.oneCount >= rowCount);
      if (hasReturns || hasZeroQuantities) {
        throw new InputException(
            ("the column '%s' has %s; pass --quantity-column '%1$s'"
                    + " to count only items with a positive sum in their basket, or --quantity-column none")
                .formatted(
                    column.name,
                    hasReturns
                        ? "negative numbers, which may be returns"
                        : "zeros among what may be quantities"));
      }
      if (varies && (TILL_NAME.matcher(name).matches() || isKey(column))) {
        throw createError(
            column,
            "separates rows that have the same basket id",
            "--basket-column '"
                + column.name
                + ","
                + basketColumnNames
                + "' if they are different baskets");
      }
      if (column.valueCounts.size() <= MAX_FLAG_VALUE_COUNT
          && !column.valueCounts.isEmpty()
          && IntStream.of(layout.filterColumns()).noneMatch(index -> index == column.index)) {
        checkFlag(column, name, warningConsumer);
      }
    }
  }

  /**
   * Rejects a column with few values that appears to tell sales from returns, and warns of one that
   * may.
   */
  private void checkFlag(Column column, String name, Consumer<String> warningConsumer) {
    List<String> values = new ArrayList<>(column.valueCounts.keySet());
    Collections.sort(values);
    values.sort(
        (first, second) -> Long.compare(getRowCount(column, second), getRowCount(column, first)));
    String evidence = "has the values " + CellValues.formatValues(values);
    String option = "--where '" + column.name + "=VALUES' with the values of sales";
    boolean independentOfItem =
        values.size() > 1 && (column.differentItemCount > 0 || column.equalItemCount == 0);
    if (values.stream().anyMatch(value -> REVERSAL_WORD.matcher(value).find())
        || (values.size() > 1 && REVERSAL_WORD.matcher(name).find())
        || (column.differentItemCount > 0 && TYPE_NAME.matcher(name).matches())) {
      throw createError(column, evidence + ", which may mark returns", option);
    }
    if (independentOfItem
        && values.size() <= 3
        && getRowCount(column, values.getFirst()) >= 0.75 * rowCount) {
      warningConsumer.accept(
          "the column '%s' %s, and all count as sales; pass %s, or --ignore-column '%1$s'"
              .formatted(column.name, evidence, option));
    }
  }

  private static long getRowCount(Column column, String value) {
    return column.valueCounts.getOrDefault(value, new long[1])[0];
  }

  /** A part of the key is constant in runs of rows, and is no attribute of the item. */
  private boolean isKey(Column column) {
    if (column.equalItemCount > 10 * column.differentItemCount) {
      return false;
    }
    boolean idsRestart =
        column.differentResumptionCount > 10 * column.differentPairCount
            && column.equalPairCount > 10 * column.differentPairCount;
    boolean sortedById =
        column.revertingPairCount == 0
            && column.equalPairCount > column.differentPairCount
            && 2 * column.differentPairCount > basketCount;
    return idsRestart || sortedById;
  }

  private int @Nullable [] retainValues(Map<Object, int[]> retained, Object key, int[] values) {
    return retained.size() < MAX_RETAINED_CELL_COUNT / (values.length + 3)
        ? retained.putIfAbsent(key, values)
        : retained.get(key);
  }

  private static boolean isPositive(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if ("0.,".indexOf(cell.charAt(index)) < 0) {
        return Character.isDigit(cell.charAt(index));
      }
    }
    return false;
  }

  private static InputException createError(Column column, String evidence, String option) {
    return new InputException(
        "the column '%s' %s; pass %s, or --ignore-column '%1$s'"
            .formatted(column.name, evidence, option));
  }
}
