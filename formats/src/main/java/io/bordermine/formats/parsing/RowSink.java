package io.bordermine.formats.parsing;

import io.bordermine.formats.schema.TableLayout;
import java.util.List;
import java.util.Map;

/** Receives the rows of a table from the parser of its format. */
public interface RowSink {
  TableLayout getLayout();

  /** Returns the file's columns that have a role, in ascending order. */
  int[] getUsedColumns();

  /** Returns the file's columns without a role whose cells are needed too. */
  int[] getCheckedColumns();

  /** Returns the first column with item codes, or -1 if each item has a column. */
  int getItemColumn();

  /** Returns whether the cells are numbers, such as quantities and amounts, and no codes. */
  boolean isQuantityColumn(int column);

  /** Returns false if the options ignore the field {@code tags} of a JSON line. */
  boolean readsTagObjects();

  /** Rejects a field that is not in the header, unless the options ignore it. */
  void checkIgnored(String name);

  /**
   * Adds a row whose cells are strings, empty if missing, or lists of strings. An amount may be a
   * {@code BigDecimal} instead. Returns false if the row filter skips it.
   */
  default boolean addRow(List<?> cells) {
    return addRow(cells, Map.of());
  }

  /** Also takes the {@code tags} object of a JSON line, sorted by name. */
  boolean addRow(List<?> cells, Map<String, String> objectTags);
}
