package io.bordermine.formats.schema;

import io.bordermine.core.plan.TagRules;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.RowCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The column indexes of a table; -1 for an absent column.
 *
 * @param basketColumns in the file's order
 * @param timeColumn the second column of {@code --time-column Date,Time}
 * @param tagColumns the column of each tag name
 * @param fillColumns those of {@code --fill-down}
 * @param filterColumns the column of each condition of the row filter
 * @param unusedColumns those that have no role and that the user has not chosen to ignore
 */
public record TableLayout(
    List<String> header,
    int[] basketColumns,
    int[] itemColumns,
    int siteColumn,
    int dateColumn,
    int timeColumn,
    int quantityColumn,
    int valueColumn,
    Map<String, Integer> tagColumns,
    int[] fillColumns,
    int[] filterColumns,
    int[] unusedColumns) {
  private static final List<String> LIST_NAMES =
      List.of("items", "products", "articles", "skus", "itemlist");
  private static final List<String> NUMBERED_PREFIXES =
      List.of("item", "product", "article", "sku", "column", "col", "");
  private static final int MAX_LISTED_COUNT = 30;
  private static final List<String> OTHER_NAMES =
      List.of("id", "name", "description", "price", "time", "customer");

  /** Assigns the columns that {@code settings} names, and the others by their usual names. */
  public static TableLayout resolveColumns(List<String> header, InputSettings settings) {
    int[] basketColumns = resolveRole(header, ColumnRole.BASKET, settings);
    int[] itemColumns = resolveItemColumns(header, settings);
    if (basketColumns.length == 0
        && !settings.columns().containsKey(ColumnRole.BASKET)
        && isListName(header.get(itemColumns[0]))) {
      basketColumns =
          IntStream.range(0, header.size())
              .filter(index -> header.get(index).equalsIgnoreCase("id"))
              .toArray();
    }
    int[] timeColumns = resolveTimeColumns(header, settings);
    int[] filterColumns =
        settings.rowFilter().stream()
            .mapToInt(condition -> findFilterColumn(header, condition))
            .toArray();
    int[] idColumns =
        IntStream.of(basketColumns).filter(index -> index != itemColumns[0]).toArray();
    return new TableLayout(
        header,
        idColumns,
        itemColumns,
        resolveColumn(header, ColumnRole.SITE, settings),
        timeColumns.length > 0 ? timeColumns[0] : resolveColumn(header, ColumnRole.DATE, settings),
        timeColumns.length > 1 ? timeColumns[1] : -1,
        resolveColumn(header, ColumnRole.QUANTITY, settings),
        resolveColumn(header, ColumnRole.VALUE, settings),
        resolveTagColumns(header, settings),
        resolveRole(header, ColumnRole.FILL, settings),
        filterColumns,
        findUnassignedColumns(header, settings)
            .filter(index -> Arrays.binarySearch(itemColumns, index) < 0)
            .filter(index -> Arrays.binarySearch(idColumns, index) < 0)
            .toArray());
  }

  /** A tag has the name that {@code --tag-column} states, however a file spells its column. */
  private static Map<String, Integer> resolveTagColumns(
      List<String> header, InputSettings settings) {
    Map<String, Integer> columns = new TreeMap<>();
    for (String element : splitOption(header, ColumnRole.TAG, settings)) {
      String column = removeFieldName(header, element);
      String name = column.equals(element) ? element : element.substring(0, element.indexOf('='));
      int[] matches = findNamedColumns(header, column);
      if (matches.length != 1) {
        throw new InputException(
            "--tag-column is '%s', which must be exactly one of the columns %s"
                .formatted(column, header));
      }
      if (columns.put(TagRules.checkName(name), matches[0]) != null) {
        throw new InputException("--tag-column names the tag '%s' twice".formatted(name));
      }
    }
    return columns;
  }

  private int[] listTagColumns() {
    return tagColumns.values().stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns the columns of {@code --time-column} in the option's order. */
  private static int[] resolveTimeColumns(List<String> header, InputSettings settings) {
    int[] columns = resolveRole(header, ColumnRole.TIME, settings);
    if (columns.length > 2) {
      throw new InputException("--time-column must name one column, or a date and a time column");
    }
    return columns.length < 2
            || findNamedColumns(
                    header, getStatedNames(header, ColumnRole.TIME, settings).getFirst())[0]
                == columns[0]
        ? columns
        : new int[] {columns[1], columns[0]};
  }

  private static int findFilterColumn(List<String> header, RowCondition condition) {
    int[] matches = findNamedColumns(header, condition.column());
    if (matches.length != 1) {
      throw new InputException(
          "--where names '%s', which must be exactly one of the columns %s; its only operators are = and !="
              .formatted(condition.column(), header));
    }
    return matches[0];
  }

  private static int[] resolveItemColumns(List<String> header, InputSettings settings) {
    if (settings.columns().containsKey(ColumnRole.ITEM)) {
      int[] stated = resolveRole(header, ColumnRole.ITEM, settings);
      if (stated.length > 0) {
        return stated;
      }
    }
    int[] columns = findNumberedColumns(header);
    if (settings.matrix() != null || Objects.equals(settings.headerRows(), 0)) {
      columns =
          findUnassignedColumns(header, settings)
              .filter(index ->
                  !header.get(index).isEmpty()
                      && settings.rowFilter().stream()
                          .noneMatch(condition -> findFilterColumn(header, condition) == index))
              .toArray();
    } else if (columns.length < 2
        || (!findColumns(header, ColumnRole.ITEM, settings).isEmpty()
            && !isColumnName(header.get(columns[0]).replaceAll("\\d", "")))) {
      columns = header.size() == 1 ? new int[1] : resolveRole(header, ColumnRole.ITEM, settings);
    } else if (findColumns(header, ColumnRole.ITEM, settings).stream()
        .anyMatch(index -> !isListName(header.get(index)))) {
      throw new InputException(
          "the header has both an item column and numbered item columns; pass --item-column");
    }
    if (columns.length == 0) {
      throw createMissingColumnError(header, ColumnRole.ITEM);
    }
    return columns;
  }

  /** Returns the columns that have no role, except that of items, and are not ignored. */
  private static IntStream findUnassignedColumns(List<String> header, InputSettings settings) {
    Set<Integer> assigned = new HashSet<>();
    for (ColumnRole role : ColumnRole.values()) {
      if (role != ColumnRole.ITEM && role != ColumnRole.FILL) {
        boolean disabled = List.of(InputSettings.NO_COLUMN).equals(settings.columns().get(role));
        assigned.addAll(findColumns(header, role, disabled ? InputSettings.DEFAULT : settings));
      }
    }
    return IntStream.range(0, header.size()).filter(index -> !assigned.contains(index));
  }

  /** Returns the columns that have a role, in ascending order. */
  public int[] getUsedColumns() {
    return Stream.of(
            basketColumns,
            itemColumns,
            filterColumns,
            listTagColumns(),
            new int[] {siteColumn, dateColumn, timeColumn, quantityColumn, valueColumn})
        .flatMapToInt(IntStream::of)
        .filter(index -> index >= 0)
        .distinct()
        .sorted()
        .toArray();
  }

  public String formatBasketColumns() {
    return String.join(",", IntStream.of(basketColumns).mapToObj(header::get).toList());
  }

  /** Returns text such as {@code basket: Receipt; item: Item; ignored: Price}. */
  public String describeColumns() {
    int[] used = getUsedColumns();
    int[] ignored =
        IntStream.range(0, header.size())
            .filter(index -> Arrays.binarySearch(used, index) < 0)
            .toArray();
    return describeRole("basket", basketColumns)
        + describeRole("item", itemColumns)
        + describeRole("site", siteColumn)
        + describeRole("date", dateColumn, timeColumn)
        + describeRole("quantity", quantityColumn)
        + describeRole("value", valueColumn)
        + describeRole("tags", listTagColumns())
        + describeRole("filter", filterColumns)
        + describeRole("ignored", ignored);
  }

  private String describeRole(String label, int... columns) {
    List<String> names =
        IntStream.of(columns)
            .filter(index -> index >= 0)
            .limit(MAX_LISTED_COUNT)
            .mapToObj(
                index -> header.get(index).isEmpty() ? "column " + (index + 1) : header.get(index))
            .toList();
    return names.isEmpty()
        ? ""
        : "; "
            + label
            + ": "
            + String.join(", ", names)
            + (columns.length > MAX_LISTED_COUNT
                ? " and " + (columns.length - MAX_LISTED_COUNT) + " more"
                : "");
  }

  public static boolean isHeader(List<String> cells, InputSettings settings) {
    return !findColumns(cells, ColumnRole.ITEM, settings).isEmpty()
        && (settings.itemSeparator() != null
            || !findColumns(cells, ColumnRole.BASKET, settings).isEmpty());
  }

  public static boolean isColumnName(String cell) {
    String name = ColumnRole.normalizeName(cell);
    return LIST_NAMES.contains(name) || OTHER_NAMES.contains(name) || ColumnRole.hasUsualName(name);
  }

  /** Returns whether a column with this name usually has several items in a cell. */
  public static boolean isListName(String name) {
    return LIST_NAMES.contains(ColumnRole.normalizeName(name));
  }

  /** Returns the indexes of consecutively numbered columns such as {@code Item 1, Item 2}. */
  public static int[] findNumberedColumns(List<String> header) {
    List<String> names = header.stream().map(ColumnRole::normalizeName).toList();
    for (String prefix : NUMBERED_PREFIXES) {
      int firstNumber = names.contains(prefix + 0) ? 0 : 1;
      int start = names.indexOf(prefix + firstNumber);
      // Bare numbers are a header only after the unnamed index column of pandas.
      if (prefix.isEmpty()
          ? start == 1 && firstNumber == 0 && header.getFirst().isEmpty()
          : start >= 0) {
        int end = start;
        while (end < names.size() && names.get(end).equals(prefix + (firstNumber + end - start))) {
          end++;
        }
        return IntStream.range(start, end).toArray();
      }
    }
    return new int[0];
  }

  public static InputException createMissingColumnError(List<String> header, ColumnRole role) {
    return new InputException(
        "found no %s column among %s; pass %s%s"
            .formatted(
                role.getLabel(),
                header,
                role.getOption(),
                role == ColumnRole.ITEM
                    ? ", or --one-hot or --quantity-matrix for a column for each item"
                    : ""));
  }

  private static int resolveColumn(List<String> header, ColumnRole role, InputSettings settings) {
    int[] columns = resolveRole(header, role, settings);
    if (columns.length > 1) {
      throw new InputException(role.getOption() + " must name one column");
    }
    return columns.length == 0 ? -1 : columns[0];
  }

  private static int[] resolveRole(List<String> header, ColumnRole role, InputSettings settings) {
    List<Integer> matches = findColumns(header, role, settings);
    List<String> statedNames = getStatedNames(header, role, settings);
    if (matches.size() > Math.max(1, statedNames.size()) && role != ColumnRole.IGNORE) {
      throw new InputException(
          "the %s column may be any of %s; pass %s with a unique name"
              .formatted(
                  role.getLabel(), matches.stream().map(header::get).toList(), role.getOption()));
    }
    for (String name : statedNames) {
      if (!name.equals(InputSettings.NO_COLUMN) && findNamedColumns(header, name).length == 0) {
        throw new InputException(
            "%s is '%s', but the columns are %s".formatted(role.getOption(), name, header));
      }
    }
    return matches.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Splits each value of the role's option at commas, unless it is the name of a column. */
  static List<String> splitOption(List<String> header, ColumnRole role, InputSettings settings) {
    return settings.columns().getOrDefault(role, List.of()).stream()
        .flatMap(
            value -> header.contains(value) ? Stream.of(value) : Stream.of(value.split(",", -1)))
        .toList();
  }

  /** Returns the COLUMN of an element {@code [FIELD=]COLUMN} of an option. */
  static String removeFieldName(List<String> header, String element) {
    return header.contains(element) ? element : element.substring(element.indexOf('=') + 1);
  }

  private static List<String> getStatedNames(
      List<String> header, ColumnRole role, InputSettings settings) {
    return splitOption(header, role, settings).stream()
        .map(element ->
            role == ColumnRole.BASKET || role == ColumnRole.TAG
                ? removeFieldName(header, element)
                : element)
        .toList();
  }

  /**
   * Returns the columns that have {@code name}, or else those with its letters and digits. No
   * symbol of {@code name} is dropped, because it may be an operator or a unit.
   */
  static int[] findNamedColumns(List<String> header, String name) {
    String normalizedName = ColumnRole.normalizeName(name);
    boolean isExact = header.contains(name);
    return IntStream.range(0, header.size())
        .filter(index ->
            isExact
                ? header.get(index).equals(name)
                : ColumnRole.normalizeName(header.get(index)).equals(normalizedName)
                    && hasSymbols(header.get(index), name))
        .toArray();
  }

  private static boolean hasSymbols(String column, String name) {
    return CellValues.normalizeText(name)
        .chars()
        .allMatch(character ->
            Character.isLetterOrDigit(character)
                || " _-.#".indexOf(character) >= 0
                || column.indexOf(character) >= 0);
  }

  /** Returns the columns that the role's option names, or else those with a usual name. */
  static List<Integer> findColumns(List<String> header, ColumnRole role, InputSettings settings) {
    if (settings.isStated(role)) {
      return getStatedNames(header, role, settings).stream()
          .flatMapToInt(name -> IntStream.of(findNamedColumns(header, name)))
          .distinct()
          .sorted()
          .boxed()
          .toList();
    }
    List<Integer> matches = findUsualColumns(header, role, settings, ColumnRole.FILL);
    // A part of the id can also be the site or the date.
    return matches.isEmpty() && (role == ColumnRole.SITE || role == ColumnRole.DATE)
        ? findUsualColumns(header, role, settings, ColumnRole.FILL, ColumnRole.BASKET)
        : matches;
  }

  /** Skips the columns that an option gives a role other than {@code compatibleRoles}. */
  private static List<Integer> findUsualColumns(
      List<String> header, ColumnRole role, InputSettings settings, ColumnRole... compatibleRoles) {
    List<String> reservedNames =
        settings.columns().keySet().stream()
            .filter(other -> other != ColumnRole.TAG && !List.of(compatibleRoles).contains(other))
            .flatMap(other -> getStatedNames(header, other, settings).stream())
            .map(ColumnRole::normalizeName)
            .toList();
    // These are the fields of a request to a site.
    boolean hasValueLists = header.contains("items") && !settings.isStated(ColumnRole.ITEM);
    List<Integer> matches = new ArrayList<>();
    for (int index = 0; index < header.size(); index++) {
      String name = ColumnRole.normalizeName(header.get(index));
      if (!reservedNames.contains(name)
          && (role.isUsualName(name)
              || (role == ColumnRole.ITEM && LIST_NAMES.contains(name))
              || (role == ColumnRole.VALUE && hasValueLists && name.equals("values")))) {
        matches.add(index);
      }
    }
    return matches;
  }
}
