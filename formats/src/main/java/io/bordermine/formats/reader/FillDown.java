package io.bordermine.formats.reader;

import io.bordermine.formats.InputException;
import io.bordermine.formats.schema.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Copies the cells of {@code --fill-down} from a row to the next row of the same basket. */
final class FillDown {
  private final int[] columns;
  private final int[] keyColumns;
  private List<?> previousRow = List.of();

  FillDown(TableLayout layout) {
    columns = layout.fillColumns();
    keyColumns =
        IntStream.concat(IntStream.of(layout.basketColumns()), IntStream.of(layout.siteColumn()))
            .filter(column -> column >= 0)
            .toArray();
    if (columns.length > 0 && layout.basketColumns().length == 0) {
      throw new InputException("--fill-down needs a basket column; pass --basket-column");
    }
  }

  List<?> fillRow(List<?> cells) {
    if (columns.length == 0) {
      return cells;
    }
    List<Object> row = new ArrayList<>(cells);
    if (continuesBasket(cells)) {
      for (int column : columns) {
        if (column < Math.min(row.size(), previousRow.size()) && row.get(column).equals("")) {
          row.set(column, previousRow.get(column));
        }
      }
    }
    previousRow = row;
    return row;
  }

  private boolean continuesBasket(List<?> cells) {
    for (int column : keyColumns) {
      Object cell = cells.get(column);
      if (previousRow.isEmpty() || !(cell.equals("") || cell.equals(previousRow.get(column)))) {
        return false;
      }
    }
    return true;
  }
}
