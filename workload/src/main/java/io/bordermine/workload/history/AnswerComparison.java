package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.ScopedBatches;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compares one answer with the true counts of some itemsets at its cut. For a single use. */
final class AnswerComparison {
  private final CheckedAnswer checked;
  private final ReceivedAnswer answer;
  private final QueryAnswer line;
  private final ScopedBatches source;
  private final ItemsetCounter counter;
  private final long[] counts;
  private final CheckReport report;
  private final Rule countRule;
  private final BitSet listed = new BitSet();
  private final List<Itemset> uncounted = new ArrayList<>();
  private final DoubleArrayList frequentWidths = new DoubleArrayList();
  private long rowCount;
  private long predictedCount;
  private long truePositiveCount;

  AnswerComparison(
      CheckedAnswer checked,
      ScopedBatches source,
      ItemsetCounter counter,
      long[] counts,
      CheckReport report) {
    this.checked = checked;
    this.answer = checked.getAnswer();
    this.line = answer.line();
    this.source = source;
    this.counter = counter;
    this.counts = counts;
    this.report = report;
    this.countRule = line.isExact() ? Rule.EXACTNESS : Rule.SOUND_BOUNDS;
  }

  /**
   * Reports violations, and returns the listed itemsets that the counter lacks.
   *
   * @param completeFrom the counter has every itemset with at least this count
   */
  List<Itemset> compareAnswer(long completeFrom) {
    List<ListedItemset> inlineRows = ListedItemset.streamLine(line, source).toList();
    for (int index = 1; index < inlineRows.size(); index++) {
      if (inlineRows.get(index - 1).estimate() < inlineRows.get(index).estimate()) {
        reportRow(Rule.ANSWER_FORMAT, inlineRows.get(index), "follows a lower count");
      }
    }
    Set<ListedItemset> unmatched = new HashSet<>(inlineRows);
    if (unmatched.size() < inlineRows.size()) {
      report.addViolation(Rule.ANSWER_FORMAT, line, "the line repeats an itemset");
    }
    long lastInline = inlineRows.isEmpty() ? Long.MAX_VALUE : inlineRows.getLast().estimate();
    ListedItemset.streamResult(answer, source)
        .forEach(row -> {
          compareRow(row);
          if (row.estimate() >= lastInline
              && !unmatched.remove(row)
              && row.estimate() > lastInline) {
            reportRow(Rule.ANSWER_FORMAT, row, "is missing from the line's highest counts");
          }
        });
    unmatched.forEach(row -> reportRow(countRule, row, "is in the line but not in the result"));
    if (answer.isComplete()) {
      checkCompleteness();
      if (!line.isExact() && line.minCount() >= completeFrom) {
        report.addAccuracy(line.resultId(), computeAccuracy());
      }
    }
    checked
        .findPredecessor()
        .ifPresent(previous ->
            new RefinementChecker(source, report)
                .compareAnswers(previous, answer, this::findCount));
    return uncounted;
  }

  private long findCount(Itemset itemset) {
    int index = counter.findIndex(itemset);
    if (index == ItemsetCounter.ABSENT) {
      uncounted.add(itemset);
      return 0;
    }
    return counts[index];
  }

  private void compareRow(ListedItemset row) {
    rowCount++;
    boolean predicted = row.estimate() >= line.minCount();
    predictedCount += predicted ? 1 : 0;
    if (!row.sorted() || row.itemset().size() == 0) {
      reportRow(Rule.ANSWER_FORMAT, row, "is empty or not sorted by code point");
    }
    if (row.estimate() < row.lowerBound() || row.estimate() > row.upperBound()) {
      reportRow(countRule, row, "has the estimate " + row.estimate());
    }
    if (line.isExact() && (!predicted || row.lowerBound() != row.upperBound())) {
      reportRow(countRule, row, "is not an exact count of at least minCount");
    }
    if (!source.matchesItemset(row.itemset())) {
      reportRow(Rule.ANSWER_FORMAT, row, "does not match " + source.getRestriction());
      return;
    }
    int index = counter.findIndex(row.itemset());
    if (index == ItemsetCounter.ABSENT) {
      uncounted.add(row.itemset());
      return;
    }
    if (listed.get(index)) {
      reportRow(Rule.ANSWER_FORMAT, row, "is listed twice");
    }
    listed.set(index);
    if (counts[index] < row.lowerBound() || counts[index] > row.upperBound()) {
      reportRow(countRule, row, "has the true count " + counts[index]);
    }
    if (!line.isExact() && counts[index] >= line.minCount()) {
      truePositiveCount += predicted ? 1 : 0;
      frequentWidths.add((double) (row.upperBound() - row.lowerBound()) / counts[index]);
    }
  }

  private void checkCompleteness() {
    if (rowCount != line.itemsetCount()) {
      report.addViolation(
          Rule.ANSWER_FORMAT,
          line,
          "itemsetCount=%d, but the result has %d rows".formatted(line.itemsetCount(), rowCount));
    }
    if (line.isExact() && rowCount > source.getRestriction().topK()) {
      report.addViolation(Rule.ANSWER_FORMAT, line, rowCount + " rows exceed topK");
    }
    long bound = line.isExact() ? checked.computeExactBound(source) : line.unlistedUpperBound();
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] > bound && !listed.get(index)) {
        report.addViolation(
            countRule,
            line,
            "%s is not listed, but its count %d exceeds %d"
                .formatted(getNames(counter.getItemsets().get(index)), counts[index], bound));
        return;
      }
    }
  }

  private CheckReport.Accuracy computeAccuracy() {
    long frequentCount = Arrays.stream(counts).filter(count -> count >= line.minCount()).count();
    double[] widths = frequentWidths.doubleStream().sorted().toArray();
    return new CheckReport.Accuracy(
        computeRatio(widths.length, frequentCount),
        widths.length == 0 ? 0 : widths[widths.length / 2],
        computeRatio(truePositiveCount, predictedCount),
        computeRatio(truePositiveCount, frequentCount));
  }

  private static double computeRatio(long part, long total) {
    return total == 0 ? 1 : (double) part / total;
  }

  private void reportRow(Rule rule, ListedItemset row, String message) {
    report.addViolation(rule, line, row.formatRow(source) + " " + message);
  }

  private List<String> getNames(Itemset itemset) {
    return Arrays.stream(itemset.items()).mapToObj(source::getItemName).toList();
  }
}
