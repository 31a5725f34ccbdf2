package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The findings of a check. Thread-safe. */
public final class CheckReport {
  private static final int MAX_MESSAGES_PER_RULE = 10;

  private final Map<Rule, Long> violationCounts = new EnumMap<>(Rule.class);
  private final Set<String> violations = new LinkedHashSet<>();
  private final Map<String, Accuracy> accuracies = new HashMap<>();
  private Totals totals = new Totals(0, 0, 0, 0);
  private long lookupCount;

  /**
   * How much was compared with the oracle's counts.
   *
   * @param partialAnswers answers without a whole result; the other two numbers exclude them
   */
  public record Totals(
      long exactAnswers, long approximateAnswers, long partialAnswers, long itemsets) {}

  /**
   * The quality of an approximate answer at its own cut.
   *
   * @param listedRecall the share of the frequent itemsets that it lists
   * @param medianWidth the median of interval width divided by count, over those itemsets
   */
  public record Accuracy(
      double listedRecall, double medianWidth, double estimatePrecision, double estimateRecall) {}

  synchronized void addViolation(Rule rule, String message) {
    if (violationCounts.merge(rule, 1L, Long::sum) <= MAX_MESSAGES_PER_RULE) {
      violations.add(rule + ": " + message);
    }
  }

  void addViolation(Rule rule, QueryAnswer line, String message) {
    addViolation(
        rule,
        "%s result %s (basketCount=%d, minCount=%d): %s"
            .formatted(
                line.status(), line.resultId(), line.basketCount(), line.minCount(), message));
  }

  synchronized void addCheckedAnswer(ReceivedAnswer answer) {
    boolean complete = answer.isComplete();
    boolean exact = answer.line().isExact();
    totals =
        new Totals(
            totals.exactAnswers() + (complete && exact ? 1 : 0),
            totals.approximateAnswers() + (complete && !exact ? 1 : 0),
            totals.partialAnswers() + (complete ? 0 : 1),
            totals.itemsets()
                + (complete ? answer.line().itemsetCount() : answer.line().itemsets().size()));
  }

  synchronized void addCheckedLookup() {
    lookupCount++;
  }

  /** Returns the number of count requests that were compared with the oracle's counts. */
  public synchronized long getLookupCount() {
    return lookupCount;
  }

  synchronized void addAccuracy(String resultId, Accuracy accuracy) {
    accuracies.put(resultId, accuracy);
  }

  /** Returns the first few violations of each rule; empty if the history is correct. */
  public synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }

  public synchronized Map<Rule, Long> getViolationCounts() {
    return new EnumMap<>(violationCounts);
  }

  /** Returns whether the logs define the baskets of every cut, which counting requires. */
  public synchronized boolean areLogsValid() {
    return Stream.of(Rule.DURABILITY, Rule.EXACTLY_ONCE, Rule.SEQUENCE_ORDER)
        .noneMatch(violationCounts::containsKey);
  }

  public synchronized Totals getTotals() {
    return totals;
  }

  public synchronized Optional<Accuracy> findAccuracy(String resultId) {
    return Optional.ofNullable(accuracies.get(resultId));
  }
}
