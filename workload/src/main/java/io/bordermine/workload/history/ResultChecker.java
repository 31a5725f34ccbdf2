package io.bordermine.workload.history;

import io.bordermine.client.LogEntry;
import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.Oracle;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.ScopedBatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the itemsets of the answers of one search with the oracle. Answers at nearby cuts share
 * one mined superset, whose counts move from cut to cut by the batches in between.
 */
final class ResultChecker {
  /** Below this, one answer's minCount can yield too many itemsets at another answer's cut. */
  private static final int MIN_SHARED_BASKETS = 50_000;

  private static final double MAX_SHARED_TURNOVER = 0.25;
  private static final int MAX_CONCURRENT_ANSWERS =
      Math.min(64, 8 * Runtime.getRuntime().availableProcessors());

  private final Oracle oracle;
  private final ScopedBatches source;
  private final CheckReport report;

  ResultChecker(Map<String, List<LogEntry>> logs, ScopedBatches source, CheckReport report) {
    this.oracle = new Oracle(logs, source);
    this.source = source;
    this.report = report;
  }

  void checkAnswers(List<CheckedAnswer> answers) {
    List<CheckedAnswer> tasks =
        answers.stream()
            .sorted(
                Comparator.comparingLong(
                    task -> task.getCut().values().stream().mapToLong(Long::longValue).sum()))
            .toList();
    for (int start = 0, end = 0; start < tasks.size(); start = end) {
      while (end < tasks.size() && canShareSuperset(tasks.get(start), tasks.get(end))) {
        end++;
      }
      checkGroup(tasks.subList(start, end));
    }
  }

  private long computeRequiredCount(CheckedAnswer task) {
    Query query = task.query();
    ReceivedAnswer answer = task.getAnswer();
    QueryAnswer line = answer.line();
    if (!answer.isComplete()) {
      return Long.MAX_VALUE;
    }
    if (line.isExact()) {
      return task.computeExactBound(source) + 1;
    }
    long aboveBound = Math.clamp(line.unlistedUpperBound(), 0, Long.MAX_VALUE - 1) + 1;
    // Accuracy needs the frequent itemsets, which may be too many if the query was refused.
    boolean measurable =
        line.basketCount() >= MIN_SHARED_BASKETS
            && query.restriction().topK() == Restriction.UNLIMITED
            && query.answers().getLast().line().isExact();
    return measurable ? Math.min(aboveBound, line.minCount()) : aboveBound;
  }

  private boolean canShareSuperset(CheckedAnswer first, CheckedAnswer other) {
    long basketCount = first.getAnswer().line().basketCount();
    return first.getCut().equals(other.getCut())
        || (basketCount >= MIN_SHARED_BASKETS
            && oracle.countChangedBaskets(first.getCut(), other.getCut())
                <= MAX_SHARED_TURNOVER * basketCount);
  }

  private void checkGroup(List<CheckedAnswer> tasks) {
    Map<String, Long> lowCut = new HashMap<>();
    Map<String, Long> highCut = new HashMap<>();
    for (CheckedAnswer task : tasks) {
      for (String site : oracle.logs().keySet()) {
        lowCut.merge(site, task.getCut().getOrDefault(site, 0L), Math::min);
        highCut.merge(site, task.getCut().getOrDefault(site, 0L), Math::max);
      }
    }
    long minCount =
        Math.max(1, tasks.stream().mapToLong(this::computeRequiredCount).min().orElseThrow());
    ItemsetCounter superset =
        new ItemsetCounter(
            oracle
                .mineSuperset(lowCut, highCut, minCount, source.getRestriction().maxLength())
                .stream()
                .filter(source::matchesItemset)
                .toList());
    Set<Itemset> uncounted = new HashSet<>();
    List<CheckedAnswer> unfinished = new ArrayList<>();
    Iterator<List<Itemset>> remainders = compareAnswers(tasks, superset, minCount).iterator();
    for (CheckedAnswer task : tasks) {
      List<Itemset> remainder = remainders.next();
      if (!remainder.isEmpty()) {
        uncounted.addAll(remainder);
        unfinished.add(task);
      }
    }
    // Approximate answers may list itemsets below the superset's threshold.
    compareAnswers(unfinished, new ItemsetCounter(List.copyOf(uncounted)), Long.MAX_VALUE)
        .forEach(_ -> {});
    tasks.forEach(task -> report.addCheckedAnswer(task.getAnswer()));
  }

  /**
   * Returns, for each task, the listed itemsets that {@code counter} lacks.
   *
   * @param completeFrom {@code counter} has every itemset with at least this count
   */
  private Stream<List<Itemset>> compareAnswers(
      List<CheckedAnswer> tasks, ItemsetCounter counter, long completeFrom) {
    long[] counts = new long[counter.getItemsets().size()];
    return IntStream.range(0, tasks.size())
        .mapToObj(index -> {
          CheckedAnswer task = tasks.get(index);
          oracle.addDifference(
              counter,
              index == 0 ? Map.of() : tasks.get(index - 1).getCut(),
              task.getCut(),
              counts);
          return new AnswerComparison(task, source, counter, counts.clone(), report);
        })
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_ANSWERS, comparison -> comparison.compareAnswer(completeFrom)));
  }
}
