package io.bordermine.formats.reader;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.schema.TableFiles;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.DuplicateReceiptCheck;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Files of one table among which the lines of a basket may be divided. A basket id in two parts is
 * probably two baskets.
 *
 * @param partitionValues the partition columns that have no role
 * @param group the result of {@link TableFiles#getGroup}, or null if the user stated that the files
 *     are one table
 */
record TablePart(
    Map<String, String> partitionValues, @Nullable Path group, String basketColumnNames) {
  static TablePart createPart(Path file, TableLayout layout, boolean oneTable) {
    Map<String, String> partition = TableFiles.parsePartition(file);
    Map<String, String> values = new TreeMap<>();
    for (int column : layout.unusedColumns()) {
      values.compute(layout.header().get(column), (name, _) -> partition.get(name));
    }
    return new TablePart(
        values, oneTable ? null : TableFiles.getGroup(file), layout.formatBasketColumns());
  }

  InputException createOverlapError(TablePart other, String basketId) {
    String basket = "basket " + CellValues.quoteValue(basketId);
    for (var entry : partitionValues.entrySet()) {
      String name = entry.getKey();
      if (!Objects.equals(entry.getValue(), other.partitionValues.get(name))) {
        return new InputException(
            "%s is in several partitions of the column '%s'; pass %s if they are different baskets, or --ignore-column '%2$s'"
                .formatted(
                    basket,
                    name,
                    DateParser.isDate(entry.getValue())
                        ? "--date-column '" + name + "'"
                        : "--basket-column '" + name + "," + basketColumnNames + "'"));
      }
    }
    return new InputException(
        basket
            + " is in "
            + group
            + " and in "
            + other.group
            + "; "
            + DuplicateReceiptCheck.ADVICE);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TablePart part
        && partitionValues.equals(part.partitionValues)
        && Objects.equals(group, part.group);
  }

  @Override
  public int hashCode() {
    return Objects.hash(partitionValues, group);
  }
}
