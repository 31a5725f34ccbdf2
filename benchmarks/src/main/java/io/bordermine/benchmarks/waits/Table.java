package io.bordermine.benchmarks.waits;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Prints Markdown tables, and computes the statistics in their cells. */
final class Table {
  private Table() {}

  static void printHeader(String title, String... columns) {
    System.out.printf("%n## %s%n%n", title);
    printRow((Object[]) columns);
    System.out.println("|---".repeat(columns.length) + "|");
  }

  static void printRow(Object... cells) {
    System.out.println(Stream.of(cells).map(Table::formatCell).collect(joining(" | ", "| ", " |")));
  }

  static String formatCell(Object cell) {
    return cell instanceof Double value
        ? String.format(Locale.ROOT, "%.2f", value)
        : cell.toString();
  }

  static String formatPercent(double share) {
    return Math.round(100 * share) + "%";
  }

  static <T> double computeMean(Collection<T> items, ToDoubleFunction<T> getValue) {
    return items.stream().mapToDouble(getValue).average().orElse(0);
  }
}
