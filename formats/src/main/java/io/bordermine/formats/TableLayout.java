package io.bordermine.formats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The column indexes of a table; -1 for an absent column. */
record TableLayout(int basketColumn, int[] itemColumns, int siteColumn, int dateColumn) {
  /** The option value that disables the detection of a column. */
  private static final String NO_COLUMN = "none";

  private static final List<String> LIST_NAMES =
      List.of("items", "products", "articles", "skus", "itemlist");
  private static final List<String> NUMBERED_PREFIXES =
      List.of("item", "product", "article", "sku", "column", "col");
  private static final List<String> OTHER_NAMES =
      List.of("id", "name", "description", "quantity", "qty", "price", "time", "customer");

  /** Assigns the columns that {@code settings} names, and the others by their usual names. */
  static TableLayout resolveColumns(List<String> header, InputSettings settings) {
    int[] itemColumns = findNumberedColumns(header);
    if (itemColumns.length < 2 || settings.columns().containsKey(ColumnRole.ITEM)) {
      int itemColumn = resolveColumn(header, ColumnRole.ITEM, settings);
      if (itemColumn < 0 && header.size() != 1) {
        throw createMissingColumnError(header, ColumnRole.ITEM);
      }
      itemColumns = new int[] {Math.max(itemColumn, 0)};
    }
    int basketColumn = resolveColumn(header, ColumnRole.BASKET, settings);
    return new TableLayout(
        basketColumn == itemColumns[0] ? -1 : basketColumn,
        itemColumns,
        resolveColumn(header, ColumnRole.SITE, settings),
        resolveColumn(header, ColumnRole.DATE, settings));
  }

  static boolean isHeader(List<String> cells, InputSettings settings) {
    return !findColumns(cells, ColumnRole.ITEM, settings).isEmpty()
        && (settings.itemSeparator() != null
            || !findColumns(cells, ColumnRole.BASKET, settings).isEmpty());
  }

  static boolean isColumnName(String cell) {
    String name = ColumnRole.normalizeName(cell);
    return LIST_NAMES.contains(name)
        || OTHER_NAMES.contains(name)
        || Arrays.stream(ColumnRole.values()).anyMatch(role -> role.isUsualName(name));
  }

  /** Returns whether a column with this name usually has several items in a cell. */
  static boolean isListName(String name) {
    return LIST_NAMES.contains(ColumnRole.normalizeName(name));
  }

  /** Returns the indexes of consecutively numbered columns such as {@code Item 1, Item 2}. */
  static int[] findNumberedColumns(List<String> header) {
    List<String> names = header.stream().map(ColumnRole::normalizeName).toList();
    for (String prefix : NUMBERED_PREFIXES) {
      int firstNumber = names.contains(prefix + 0) ? 0 : 1;
      int start = names.indexOf(prefix + firstNumber);
      if (start >= 0) {
        int end = start;
        while (end < names.size() && names.get(end).equals(prefix + (firstNumber + end - start))) {
          end++;
        }
        return IntStream.range(start, end).toArray();
      }
    }
    return new int[0];
  }

  static InputException createMissingColumnError(List<String> header, ColumnRole role) {
    return new InputException(
        "found no %s column among %s; pass %s"
            .formatted(role.getLabel(), header, role.getOption()));
  }

  private static int resolveColumn(List<String> header, ColumnRole role, InputSettings settings) {
    List<Integer> matches = findColumns(header, role, settings);
    String statedName = settings.columns().get(role);
    if (matches.size() > 1) {
      throw new InputException(
          "the %s column may be any of %s; pass %s with a unique name"
              .formatted(
                  role.getLabel(), matches.stream().map(header::get).toList(), role.getOption()));
    }
    if (matches.isEmpty() && statedName != null && !statedName.equals(NO_COLUMN)) {
      throw new InputException(
          "%s is '%s', but the columns are %s".formatted(role.getOption(), statedName, header));
    }
    return matches.isEmpty() ? -1 : matches.getFirst();
  }

  private static List<Integer> findColumns(
      List<String> header, ColumnRole role, InputSettings settings) {
    String statedName = settings.columns().get(role);
    List<String> statedNames =
        settings.columns().values().stream().map(ColumnRole::normalizeName).toList();
    List<Integer> matches = new ArrayList<>();
    for (int index = 0; index < header.size(); index++) {
      String name = ColumnRole.normalizeName(header.get(index));
      if (statedName != null
          ? name.equals(ColumnRole.normalizeName(statedName))
          : !statedNames.contains(name)
              && (role.isUsualName(name)
                  || (role == ColumnRole.ITEM && LIST_NAMES.contains(name)))) {
        matches.add(index);
      }
    }
    return matches;
  }
}
