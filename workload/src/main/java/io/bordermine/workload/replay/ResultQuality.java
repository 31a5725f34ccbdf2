package io.bordermine.workload.replay;

import io.bordermine.client.QueryAnswer;
import io.bordermine.core.ItemsetTable;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.ReceivedAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures of approximate answers that need their whole results. */
final class ResultQuality {
  private static final double REQUIRED_ACCURACY = 0.9;

  private ResultQuality() {}

  /** Returns the wait for estimates with 90% precision and recall, relative to the last answer. */
  static double computeAccurateSeconds(QuerySample sample) {
    if (sample.error() != null) {
      return Double.POSITIVE_INFINITY;
    }
    Set<List<String>> expected = listPredictedItemsets(sample.answers().getLast());
    for (ReceivedAnswer answer : sample.answers()) {
      if (answer.line().itemsetCount() >= REQUIRED_ACCURACY * expected.size()) {
        Set<List<String>> predicted = listPredictedItemsets(answer);
        long correctCount = predicted.stream().filter(expected::contains).count();
        if (correctCount >= REQUIRED_ACCURACY * Math.max(expected.size(), predicted.size())) {
          return (answer.receivedNanos() - sample.sentNanos()) / 1e9;
        }
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  private static Set<List<String>> listPredictedItemsets(ReceivedAnswer answer) {
    if (answer.wholeResult() == null) {
      return Set.of();
    }
    ItemsetTable table = answer.wholeResult().get();
    return IntStream.range(0, table.getRowCount())
        .filter(row -> table.counts()[row] >= answer.line().minCount())
        .mapToObj(table::getItems)
        .collect(Collectors.toSet());
  }

  /** Returns the bound and the interval widths of the last answer of a query during an outage. */
  static List<Measure> measureWidths(QuerySample sample) {
    String prefix =
        ThresholdMix.formatSupport(sample.request().support())
            + (sample.error() == null ? ": " : ", unfinished: ");
    Supplier<ItemsetTable> result =
        sample.answers().isEmpty() ? null : sample.answers().getLast().wholeResult();
    if (result == null) {
      return List.of(
          new Measure(
              "R8", prefix + "unlistedUpperBound / minCount", Double.POSITIVE_INFINITY, "%", 0));
    }
    QueryAnswer line = sample.answers().getLast().line();
    ItemsetTable table = result.get();
    ItemsetTable.Bounds bounds = table.bounds();
    List<Long> widths = new ArrayList<>();
    int oldItemsetCount = 0;
    int zeroWidthCount = 0;
    for (int row = 0; row < table.getRowCount(); row++) {
      long width = bounds == null ? 0 : bounds.upper()[row] - bounds.lower()[row];
      boolean old =
          table.getItems(row).stream()
              .allMatch(item -> Integer.parseInt(item) < Chain.FIRST_NEW_ITEM_CODE);
      oldItemsetCount += old ? 1 : 0;
      if (old && width == 0) {
        zeroWidthCount++;
      } else {
        widths.add(width);
      }
    }
    return List.of(
        new Measure(
            "R8",
            prefix + "unlistedUpperBound / minCount",
            100.0
                * (line.isExact() ? line.minCount() - 1 : line.unlistedUpperBound())
                / line.minCount(),
            "%",
            1),
        Measure.ofShare(
            "R8",
            prefix + "width 0 among itemsets without new items",
            zeroWidthCount,
            oldItemsetCount),
        new Measure(
            "R8",
            prefix + "median of other widths / minCount",
            Distribution.summarizeValues(widths, width -> 100.0 * width / line.minCount()).p50(),
            "%",
            widths.size()),
        Measure.ofCount(
            "R8", prefix + "itemsets with new items", table.getRowCount() - oldItemsetCount));
  }
}
