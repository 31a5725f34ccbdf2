package io.bordermine.formats.reader;

import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.RowCondition;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.ConditionCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Applies {@code --where} to the rows of one file. Many exports state a basket's status only in its
 * first row, so an empty cell is ambiguous if another row of the basket has a value with the
 * opposite result. Each row has flags for that, whose union {@link #checkBasket} takes.
 */
final class RowFilter {
  static final int ACCEPTED = 1;

  /** Each condition has two bits. Further conditions share them, which only adds refusals. */
  private static final int FLAGGED_CONDITION_COUNT = 15;

  private static final int MAX_CACHED_CELLS = 1 << 16;

  private final List<RowCondition> conditions;
  private final List<ConditionCheck> checks = new ArrayList<>();

  /** For each condition, whether it accepts each recent cell. */
  private final List<Map<String, Boolean>> results = new ArrayList<>();

  private final boolean[] acceptsEmptyCell;
  private final int[] columns;
  private final boolean[] flagged;

  RowFilter(TableLayout layout, List<RowCondition> conditions) {
    this.conditions = conditions;
    columns = layout.filterColumns();
    flagged = new boolean[columns.length];
    acceptsEmptyCell = new boolean[columns.length];
    for (int index = 0; index < columns.length; index++) {
      int column = columns[index];
      results.add(new HashMap<>());
      acceptsEmptyCell[index] = conditions.get(index).acceptsCell("");
      boolean hasKeys =
          column == layout.siteColumn()
              || IntStream.concat(
                      IntStream.of(layout.basketColumns()), IntStream.of(layout.itemColumns()))
                  .anyMatch(other -> other == column);
      checks.add(new ConditionCheck(conditions.get(index), hasKeys));
      // A key is equal in all rows of a basket, and an item belongs to its row.
      flagged[index] =
          !conditions.get(index).perRow()
              && layout.basketColumns().length > 0
              && column != layout.dateColumn()
              && !hasKeys;
    }
  }

  /** Returns the flags of a row, which are 0 if it is skipped and does not concern its basket. */
  int computeFlags(List<?> cells) {
    int flags = ACCEPTED;
    for (int index = 0; index < columns.length; index++) {
      String cell = cells.get(columns[index]).toString();
      boolean accepted = acceptsCell(index, cell);
      flags &= accepted ? ~0 : ~ACCEPTED;
      if (flagged[index] && cell.isEmpty()) {
        flags |= getEmptyFlag(index);
      } else if (flagged[index] && accepted != acceptsEmptyCell[index]) {
        flags |= getEmptyFlag(index) << 1;
      }
    }
    return flags;
  }

  private boolean acceptsCell(int conditionIndex, String cell) {
    Map<String, Boolean> cache = results.get(conditionIndex);
    Boolean accepted = cache.get(cell);
    if (accepted == null) {
      RowCondition condition = conditions.get(conditionIndex);
      accepted = condition.acceptsCell(cell);
      if (accepted == condition.negated()) {
        checks.get(conditionIndex).checkCell(cell);
      } else {
        checks.get(conditionIndex).addListedCell(cell);
      }
      if (cache.size() == MAX_CACHED_CELLS) {
        cache.clear();
      }
      cache.put(cell, accepted);
    }
    return accepted;
  }

  /** Checks the cells of all rows. */
  void checkColumns() {
    checks.forEach(ConditionCheck::checkColumn);
  }

  /** Returns whether a row, or any row of a basket, meets all conditions. */
  static boolean isAccepted(int flags) {
    return (flags & ACCEPTED) != 0;
  }

  /** Rejects a basket whose rows have the union {@code flags}, if an empty cell is ambiguous. */
  static void checkBasket(int flags, String basketId, List<RowCondition> conditions) {
    for (int index = 0; index < conditions.size(); index++) {
      if ((flags & flags >> 1 & getEmptyFlag(index)) != 0) {
        throw new InputException(
            ("the column '%s' of --where is empty in some rows of basket %s; pass --fill-down '%1$s' if a basket"
                    + " has its value in the first of its adjacent rows, or --where-row if each row has its own")
                .formatted(
                    conditions.get(index).column(),
                    CellValues.quoteValue(basketId.replace(BasketChunk.ID_SEPARATOR, ','))));
      }
    }
  }

  private static int getEmptyFlag(int conditionIndex) {
    return 2 << (2 * (conditionIndex % FLAGGED_CONDITION_COUNT));
  }
}
