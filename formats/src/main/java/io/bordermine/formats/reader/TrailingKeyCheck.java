package io.bordermine.formats.reader;

import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.parsing.TextRow;
import io.bordermine.formats.schema.TableLayout;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the last cell of a table with the cells above it, to find a truncated key. */
final class TrailingKeyCheck {
  /** A single cell shows no format of its column. */
  private static final int MIN_SAMPLE_COUNT = 2;

  private static final Comparator<String> LONGEST_FIRST =
      Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder());

  private final TableLayout layout;
  private final int[] keyColumns;

  /** The last column of the file, or -1 if it is no part of the key. */
  private final int sampledColumn;

  /** The first distinct cells of {@link #sampledColumn}, by {@link #LONGEST_FIRST}. */
  private final NavigableSet<String> samples = new TreeSet<>(LONGEST_FIRST);

  private long rowCount;
  private @Nullable TextRow previousRow;

  TrailingKeyCheck(TableLayout layout, int columnCount) {
    this.layout = layout;
    keyColumns =
        IntStream.concat(
                IntStream.of(layout.basketColumns()),
                IntStream.of(layout.siteColumn(), layout.dateColumn(), layout.timeColumn()))
            .filter(column -> column >= 0)
            .toArray();
    sampledColumn = containsColumn(keyColumns, columnCount - 1) ? columnCount - 1 : -1;
  }

  private static boolean containsColumn(int[] columns, int column) {
    return IntStream.of(columns).anyMatch(index -> index == column);
  }

  /** Adds a row that another one follows. */
  void addCompleteRow(TextRow row) {
    previousRow = row;
    rowCount++;
    if (sampledColumn < 0) {
      return;
    }
    String cell = row.getCell(sampledColumn);
    if (samples.size() < MIN_SAMPLE_COUNT || LONGEST_FIRST.compare(cell, samples.last()) < 0) {
      samples.add(cell);
    }
    if (samples.size() > MIN_SAMPLE_COUNT) {
      samples.pollLast();
    }
  }

  /** Returns the last cell of {@code lastRow}, if it may be the start of another receipt's key. */
  @Nullable TrailingKey findTrailingKey(TextRow lastRow) {
    int column = lastRow.cells().size() - 1;
    if (!containsColumn(keyColumns, column) || continuesReceipt(lastRow)) {
      return null;
    }
    String cell = lastRow.getCell(column);
    boolean mayContinue;
    if (containsColumn(layout.basketColumns(), column)) {
      mayContinue = column != sampledColumn || !hasFullLength(cell);
    } else if (column == sampledColumn && isOnlyValue(cell)) {
      mayContinue = false;
    } else {
      mayContinue =
          column == layout.siteColumn()
              || DateParser.mayContinue(
                  cell, previousRow == null ? "" : previousRow.getCell(column));
    }
    return mayContinue
        ? new TrailingKey(layout.header().get(column), column == layout.siteColumn() ? cell : null)
        : null;
  }

  /** A truncated key could then change only a receipt that the grown file has too. */
  private boolean continuesReceipt(TextRow row) {
    TextRow previous = previousRow;
    return previous != null
        && IntStream.of(keyColumns)
            .allMatch(column -> row.getCell(column).equals(previous.getCell(column)));
  }

  /** The 10 of a counter's 100 is as long as 99, but sorts before it. */
  private boolean hasFullLength(String id) {
    return samples.size() == MIN_SAMPLE_COUNT
        && samples.stream()
            .allMatch(sample -> sample.length() == id.length() && sample.compareTo(id) < 0);
  }

  private boolean isOnlyValue(String cell) {
    return rowCount >= MIN_SAMPLE_COUNT && samples.stream().allMatch(cell::equals);
  }
}
