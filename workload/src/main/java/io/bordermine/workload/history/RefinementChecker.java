package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Itemset;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Checks that an answer is as informative as the previous one of its stream at the same cut. */
record RefinementChecker(BatchSource source, CheckReport report) {
  /** {@code getCount} returns an itemset's true count, or 0 if the oracle has not counted it. */
  void compareAnswers(
      ReceivedAnswer previous, ReceivedAnswer answer, ToLongFunction<Itemset> getCount) {
    QueryAnswer line = answer.line();
    long previousBound = previous.line().unlistedUpperBound();
    if (line.unlistedUpperBound() > Math.max(previousBound, line.minCount() - 1)) {
      report.addViolation(
          Rule.REFINEMENT,
          line,
          "unlistedUpperBound rose from %d to %d"
              .formatted(previousBound, line.unlistedUpperBound()));
    }
    Map<Itemset, ListedItemset> previousRows = new HashMap<>();
    ListedItemset.streamResult(previous, source)
        .forEach(row -> previousRows.put(row.itemset(), row));
    ListedItemset.streamResult(answer, source)
        .forEach(row -> {
          ListedItemset before = previousRows.remove(row.itemset());
          if (before != null
              && (row.lowerBound() < before.lowerBound()
                  || row.upperBound() > before.upperBound())) {
            report.addViolation(
                Rule.REFINEMENT,
                line,
                "%s widened to %d..%d"
                    .formatted(before.formatRow(source), row.lowerBound(), row.upperBound()));
          }
        });
    for (ListedItemset row : previousRows.values()) {
      if (answer.isComplete()
          && Math.max(row.lowerBound(), getCount.applyAsLong(row.itemset())) >= line.minCount()) {
        report.addViolation(
            Rule.REFINEMENT, line, row.formatRow(source) + " is frequent, but no longer listed");
      }
    }
  }
}
