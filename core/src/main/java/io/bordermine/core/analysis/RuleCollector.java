package io.bordermine.core.analysis;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Keeps the rules with the highest sort keys. Among equal keys, the earlier rule wins. */
final class RuleCollector {
  static final int MAX_RULE_COUNT = 5_000_000;
  private static final int MIN_BUFFER_SIZE = 256;

  private record Rule(double key, int itemsetRow, int antecedentRow, int consequentRow) {}

  private final List<Rule> rules = new ArrayList<>();
  private final int offset;
  private final long capacity;
  private final boolean distinctConsequents;

  /** Keys up to this one cannot reach the page; NaN while any key can. */
  private double cutoff = Double.NaN;

  /** With {@code distinctConsequents}, only the first rule of each consequent is kept. */
  RuleCollector(int offset, int limit, boolean distinctConsequents) {
    this.distinctConsequents = distinctConsequents;
    this.offset = offset;
    this.capacity = (long) offset + limit;
    if (limit == 0) {
      cutoff = Double.POSITIVE_INFINITY;
    }
  }

  int getRuleCount() {
    return rules.size();
  }

  boolean isRejected(double key) {
    return key <= cutoff;
  }

  void addRule(double key, int itemsetRow, int antecedentRow, int consequentRow) {
    rules.add(new Rule(key, itemsetRow, antecedentRow, consequentRow));
    if (Math.min(rules.size(), capacity) > MAX_RULE_COUNT) {
      throw new BordermineException(
          ErrorCode.RESULT_TOO_LARGE,
          "more than the limit of %d rules match; raise minConfidence or minLift, or request fewer rules"
              .formatted(MAX_RULE_COUNT));
    }
    if (rules.size() >= capacity + Math.max(MIN_BUFFER_SIZE, capacity / 4)) {
      sortAndTruncate();
      cutoff = rules.size() == capacity ? rules.getLast().key() : cutoff;
    }
  }

  /** Discards the rules, but goes on rejecting keys that they prove to be too low. */
  void restartWithCutoff() {
    sortAndTruncate();
    if (!rules.isEmpty() && rules.size() == capacity) {
      double lowestKey = rules.getLast().key();
      cutoff = lowestKey == Double.NEGATIVE_INFINITY ? Double.NaN : Math.nextDown(lowestKey);
    }
    rules.clear();
  }

  private void sortAndTruncate() {
    rules.sort((first, second) -> Double.compare(second.key(), first.key()));
    if (distinctConsequents) {
      Set<Integer> consequentRows = new HashSet<>();
      rules.removeIf(rule -> !consequentRows.add(rule.consequentRow()));
    }
    rules.subList((int) Math.min(capacity, rules.size()), rules.size()).clear();
  }

  RuleTable createTable(FrequentItemsets source) {
    sortAndTruncate();
    return new RuleTable(
        selectRows(source, Rule::antecedentRow).toTable(),
        selectRows(source, Rule::consequentRow).toTable(),
        selectRows(source, Rule::itemsetRow).toTable().getIntervals(),
        source.getBasketCountBounds());
  }

  private ItemsetSelection selectRows(FrequentItemsets source, ToIntFunction<Rule> getRow) {
    return new ItemsetSelection(source, rules.stream().skip(offset).mapToInt(getRow).toArray());
  }
}
