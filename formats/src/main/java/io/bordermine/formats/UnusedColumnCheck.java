package io.bordermine.formats;

import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rejects a table in which a column without a role appears to change the meaning of the rows. */
final class UnusedColumnCheck {
  /** Bounds the memory for the values of earlier items. */
  private static final int MAX_RETAINED_CELL_COUNT = 1 << 18;

  private static final Pattern TILL_NAME =
      Pattern.compile(
          "(till|register|lane|terminal|pos|checkout)(id|no|nr|number)|till|register|lane|terminal");
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "(transaction|trans|txn|line|record|sales?|order|receipt|doc|document|invoice)?(type|status|kind|flag)");
  private static final Pattern REVERSAL_WORD =
      Pattern.compile(
          "(?i)return(?!able|ing)|refund(?!able)|\\bvoid|^isvoid|cancel(?!l?able)|revers(al|ed)|storn|retour");

  private static final Pattern SMALL_INTEGER = Pattern.compile("(\\d{1,3}([.,]0+)?)?");

  private static final Pattern QUANTITY_WORD = Pattern.compile("quantit|qty|^units$");

  /** Names a number whose sign marks no return. */
  private static final Pattern MEASURE_WORD =
      Pattern.compile("^temp|temperature|celsius|latitude|longitude|altitude|offset");

  /** A value within a list or an object, or with the colon a field name. */
  private static final Pattern NESTED_TOKEN =
      Pattern.compile("(?:\"([^\"]*)\"|'([^']*)'|([^\\s,:\\[\\]{}]+))(\\s*:)?");

  /** A longer negative integer is a hash or an id. */
  private static final int MAX_RETURN_LENGTH = 4;

  /** A column with more distinct values is no flag. */
  private static final int MAX_FLAG_VALUE_COUNT = 8;

  private final List<Column> columns = new ArrayList<>();
  private final ReceiptGrouper grouper;
  private final Map<Object, int[]> valuesByItem = new HashMap<>();
  private final TableLayout layout;
  private long rowCount;
  private final boolean siteMissing;
  private final boolean dateMissing;
  private final boolean datesUsed;
  private final boolean quantityMissing;
  private final @Nullable NumericDateCheck numericDateCheck;
  private final @Nullable DayStartCheck dayStartCheck;
  private final @Nullable LocalDate statedDate;
  private final String midnightHint;

  /** Stays small, because a column is parsed only until its first other date. */
  private final Map<String, List<LocalDate>> datesByText = new HashMap<>();

  private @Nullable Object currentKey;
  private int[] firstValues = {};
  private int[] previousValues = {};
  private long basketCount;

  /** The counts of one column. A pair is two consecutive rows of one basket. */
  private static final class Column {
    final int index;
    final String name;
    final int grouperIndex;
    boolean hasDates;
    boolean hasOnlyStatedDate = true;
    boolean hasTimes;
    @Nullable String nestedTillName;
    long equalPairCount;
    long differentPairCount;

    /** Pairs that return to the value of the basket's first row. */
    long revertingPairCount;

    /** Consecutive rows of two baskets that have one value. */
    long equalBoundaryCount;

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

    Column(int index, String name, int grouperIndex) {
      this.grouperIndex = grouperIndex;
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

  UnusedColumnCheck(
      TableLayout layout, InputSettings settings, boolean datesUsed, ReceiptGrouper grouper) {
    for (int index : layout.unusedColumns()) {
      String name = layout.header().get(index);
      boolean unique = Collections.frequency(layout.header(), name) == 1;
      columns.add(
          new Column(index, name, grouper.registerUnusedColumn(unique ? name : name + index)));
    }
    this.grouper = grouper;
    siteMissing = layout.siteColumn() < 0 && !settings.columns().containsKey(ColumnRole.SITE);
    this.layout = layout;
    this.datesUsed = datesUsed;
    dateMissing = layout.dateColumn() < 0 && !settings.columns().containsKey(ColumnRole.DATE);
    quantityMissing =
        layout.quantityColumn() < 0 && !settings.columns().containsKey(ColumnRole.QUANTITY);
    statedDate = settings.dates().statedDate();
    midnightHint = NumericDateCheck.formatMidnightHint(settings.dates());
    LocalTime dayStart = settings.dates().dayStart();
    dayStartCheck =
        (dayStart != null || settings.dates().zone() != null) && layout.dateColumn() >= 0
            ? new DayStartCheck(layout, settings.dates())
            : null;
    numericDateCheck =
        dateMissing && datesUsed ? new NumericDateCheck(layout, settings.dates()) : null;
  }

  /** Takes null for {@code basketKey} if the row is a whole basket. */
  void addRow(@Nullable Object basketKey, Object item, List<?> cells) {
    if (dayStartCheck != null && basketKey != null) {
      dayStartCheck.addRow(basketKey, cells, grouper.getDateParser());
    }
    if (columns.isEmpty()) {
      return;
    }
    if (numericDateCheck != null) {
      numericDateCheck.checkRow(cells);
    }
    int[] values = new int[columns.size()];
    rowCount++;
    boolean sameBasket = basketKey != null && basketKey.equals(currentKey);
    int[] itemValues = item instanceof String ? retainValues(item, values) : null;
    for (int index = 0; index < values.length; index++) {
      Column column = columns.get(index);
      String cell = column.index < cells.size() ? cells.get(column.index).toString() : "";
      int value = cell.hashCode();
      values[index] = value;
      if (cell.startsWith("[") || cell.startsWith("{")) {
        checkNestedValues(column, cell);
      }
      // A fraction that changes within a run is an amount, and would only enlarge the basket.
      if (basketKey != null
          && layout.basketColumns().length > 0
          && (!sameBasket
              || (value != previousValues[index] && !cell.contains(".") && !cell.contains(",")))) {
        grouper.addUnusedValue(column.grouperIndex, value, !sameBasket);
      }
      column.hasDates |=
          basketCount == 0 && dateMissing && cell.length() >= 6 && DateParser.isDate(cell);
      column.hasOnlyStatedDate =
          column.hasOnlyStatedDate && column.hasDates && matchesStatedDate(column.index, cell);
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
      } else if (basketCount > 0 && value == previousValues[index]) {
        column.equalBoundaryCount++;
      }
      if (itemValues != null && value == itemValues[index]) {
        column.equalItemCount++;
      } else if (itemValues != null) {
        column.differentItemCount++;
      }
      column.hasTimes |= basketCount == 0 && cell.contains(":");
    }
    if (!sameBasket) {
      basketCount++;
      currentKey = basketKey;
      firstValues = values;
    }
    previousValues = values;
  }

  /** Returns whether there is a stated date, and {@code cell} is missing or can mean it. */
  private boolean matchesStatedDate(int column, String cell) {
    if (statedDate == null || numericDateCheck == null) {
      return false;
    }
    List<LocalDate> dates =
        datesByText.computeIfAbsent(
            cell.substring(0, DateParser.findTimeIndex(cell)),
            text -> DateParser.listDates(text, true));
    return numericDateCheck.applyDateOptions(column, cell, dates).contains(statedDate)
        || CellValues.MISSING_VALUE.matcher(cell).matches();
  }

  /** Returns {@code text} as one token of a nested value. */
  static String quoteNestedText(String text) {
    return '"' + text.replace('"', ' ') + '"';
  }

  /** Rejects a list or an object that has a part of the key, or marks a return. */
  private void checkNestedValues(Column column, String cell) {
    String name = ColumnRole.normalizeName(column.name);
    for (Matcher token = NESTED_TOKEN.matcher(cell); token.find(); ) {
      String text = token.group(token.start(1) >= 0 ? 1 : token.start(2) >= 0 ? 2 : 3);
      boolean isName = token.start(4) >= 0;
      name = isName ? ColumnRole.normalizeName(text) : name;
      if (isName ? isKeyName(name) : isDateOrReturn(name, text)) {
        throw createNestedError(column, isName ? "field" : "value", text);
      }
      // Like a flat column, a till matters only if the cells differ within a basket.
      if (isName && layout.basketColumns().length > 0 && TILL_NAME.matcher(name).matches()) {
        column.nestedTillName = text;
      }
    }
  }

  private static InputException createNestedError(Column column, String kind, String text) {
    return createError(
        column,
        "has the nested " + kind + " " + CellValues.quoteValue(text),
        "the table with a flat column for each site, date, till, quantity and type");
  }

  private boolean isKeyName(String name) {
    return (siteMissing && ColumnRole.SITE.isUsualName(name))
        || (dateMissing && ColumnRole.DATE.isUsualName(name));
  }

  private boolean isDateOrReturn(String name, String value) {
    boolean negative = CellValues.isNegative(value);
    return (dateMissing && datesUsed && basketCount == 0 && DateParser.isDate(value))
        || (quantityMissing
            && negative
            && value.length() <= MAX_RETURN_LENGTH
            && !value.contains(".")
            && !MEASURE_WORD.matcher(name).find())
        || (quantityMissing
            && (negative || (value.startsWith("0") && !isPositive(value)))
            && QUANTITY_WORD.matcher(name).find())
        || (CellValues.isTrue(value) && REVERSAL_WORD.matcher(name).find())
        || (TYPE_NAME.matcher(name).matches() && REVERSAL_WORD.matcher(value).find());
  }

  /** Rejects a column that divides the rows of a basket. The baskets must have been emitted. */
  void checkKeyColumns() {
    for (Column column : columns) {
      BasketValueStatistics statistics = grouper.getStatistics(column.grouperIndex);
      if (column.differentPairCount + statistics.getDifferentResumptionCount() == 0) {
        continue;
      }
      if (column.hasDates && !column.hasOnlyStatedDate) {
        throw createDateError(column);
      }
      // isKey misses a reused id if the time also changes between the rows of a receipt.
      if (column.hasDates) {
        throw new InputException(
            ("the column '%s' differs between rows that have the same basket id;"
                    + " pass --basket-column '%1$s,%2$s' if all rows of a basket have one value."
                    + " Otherwise pass --ignore-column '%1$s', and if ids are reused, also split the"
                    + " file where they restart and pass --separate-tables."
                    + " If the file has been loaded with other ids, expire its source first")
                .formatted(column.name, layout.formatBasketColumns()));
      }
      if (column.nestedTillName != null) {
        throw createNestedError(column, "field", column.nestedTillName);
      }
      if (TILL_NAME.matcher(ColumnRole.normalizeName(column.name)).matches()
          || isKey(column, statistics)) {
        throw createError(
            column,
            "separates rows that have the same basket id",
            "--basket-column '%s,%s' if they are different baskets (if the file has been loaded, expire its source first)"
                .formatted(column.name, layout.formatBasketColumns()));
      }
    }
  }

  void checkColumns(Consumer<String> warningConsumer) {
    if (dayStartCheck != null) {
      dayStartCheck.checkRows();
    }
    for (Column column : columns) {
      String name = ColumnRole.normalizeName(column.name);
      if (column.hasDates && datesUsed && !column.hasOnlyStatedDate) {
        throw createDateError(column);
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
  private boolean isKey(Column column, BasketValueStatistics statistics) {
    long resumptionCount = statistics.getDifferentResumptionCount();
    // Any column that seldom changes agrees with the items, but an attribute does so where it
    // changes.
    if (column.equalItemCount > 10 * column.differentItemCount
        && (resumptionCount == 0 || 2 * column.differentItemCount < resumptionCount)) {
      return false;
    }
    boolean idsRestart =
        resumptionCount > 10 * column.differentPairCount
            && column.equalPairCount > 10 * column.differentPairCount;
    // The time of day advances in runs within a receipt.
    boolean sortedById =
        !column.hasTimes
            && column.revertingPairCount == 0
            && column.equalPairCount > column.differentPairCount
            && 2 * column.differentPairCount > basketCount;
    // Unlike a line number, the value of a key repeats within a basket.
    boolean mostIdsShared =
        statistics.hasIdRanges()
            && (statistics.hasRepeatedValue() || column.equalPairCount > 0)
            && column.differentItemCount + resumptionCount > 0;
    // A column with one dominant value is constant in most baskets by chance.
    boolean fewIdsShared =
        !column.hasTimes
            && resumptionCount > 0
            && statistics.getEqualResumptionCount()
                > 10 * (resumptionCount + column.differentPairCount)
            && 4 * column.equalBoundaryCount < 3 * basketCount;
    return idsRestart || sortedById || mostIdsShared || fewIdsShared;
  }

  private int @Nullable [] retainValues(Object item, int[] values) {
    return valuesByItem.size() < MAX_RETAINED_CELL_COUNT / (values.length + 3)
        ? valuesByItem.putIfAbsent(item, values)
        : valuesByItem.get(item);
  }

  private static boolean isPositive(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if ("0.,".indexOf(cell.charAt(index)) < 0) {
        return Character.isDigit(cell.charAt(index));
      }
    }
    return false;
  }

  private InputException createDateError(Column column) {
    return new InputException(
        createError(column, "has dates", "--date-column '" + column.name + "'").getMessage()
            + midnightHint);
  }

  private static InputException createError(Column column, String evidence, String option) {
    return new InputException(
        "the column '%s' %s; pass %s, or --ignore-column '%1$s'"
            .formatted(column.name, evidence, option));
  }
}
