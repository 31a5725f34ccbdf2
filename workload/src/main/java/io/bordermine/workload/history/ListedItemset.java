package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.core.ItemsetTable;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Itemset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One row of an answer in the oracle's item codes. An exact row has three equal numbers.
 *
 * @param sorted whether the item names were distinct and in code point order
 */
record ListedItemset(
    Itemset itemset, boolean sorted, long lowerBound, long estimate, long upperBound) {
  /** Returns the rows of the whole result, or those of the line if it was not downloaded. */
  static Stream<ListedItemset> streamResult(ReceivedAnswer answer, BatchSource source) {
    if (answer.wholeResult() == null) {
      return streamLine(answer.line(), source);
    }
    ItemsetTable table = answer.wholeResult().get();
    Vocabulary vocabulary = new Vocabulary(List.of(table.itemNames()), source);
    ItemsetTable.Bounds bounds = table.bounds();
    long[] lowerBounds = bounds == null ? table.counts() : bounds.lower();
    long[] upperBounds = bounds == null ? table.counts() : bounds.upper();
    return IntStream.range(0, table.getRowCount())
        .mapToObj(row ->
            vocabulary.createRow(
                Arrays.copyOfRange(table.items(), table.offsets()[row], table.offsets()[row + 1]),
                lowerBounds[row],
                table.counts()[row],
                upperBounds[row]));
  }

  static Stream<ListedItemset> streamLine(QueryAnswer line, BatchSource source) {
    return line.itemsets().stream()
        .map(row -> {
          Vocabulary vocabulary = new Vocabulary(row.items(), source);
          int[] indexes = IntStream.range(0, row.items().size()).toArray();
          return line.isExact()
              ? vocabulary.createRow(indexes, row.count(), row.count(), row.count())
              : vocabulary.createRow(indexes, row.lowerBound(), row.estimate(), row.upperBound());
        });
  }

  String formatRow(BatchSource source) {
    return "%s with bounds %d..%d"
        .formatted(
            Arrays.stream(itemset.items()).mapToObj(source::getItemName).toList(),
            lowerBound,
            upperBound);
  }

  private record Vocabulary(int[] codes, int[][] codePoints) {
    Vocabulary(List<String> names, BatchSource source) {
      this(
          names.stream().mapToInt(source::getItemCode).toArray(),
          names.stream().map(name -> name.codePoints().toArray()).toArray(int[][]::new));
    }

    ListedItemset createRow(int[] nameIndexes, long lowerBound, long estimate, long upperBound) {
      int[] items = new int[nameIndexes.length];
      boolean sorted = true;
      for (int index = 0; index < items.length; index++) {
        items[index] = codes[nameIndexes[index]];
        sorted &=
            index == 0
                || Arrays.compare(
                        codePoints[nameIndexes[index - 1]], codePoints[nameIndexes[index]])
                    < 0;
      }
      return new ListedItemset(new Itemset(items), sorted, lowerBound, estimate, upperBound);
    }
  }
}
