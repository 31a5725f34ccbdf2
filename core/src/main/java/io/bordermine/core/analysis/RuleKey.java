package io.bordermine.core.analysis;

/**
 * A measure that sorts rules in place of a {@link RuleMeasure}. Arguments are rows of the itemsets'
 * source.
 */
public interface RuleKey {
  double computeKey(int row, int antecedentRow, int consequentRow);

  /** Returns false if all rules of one itemset have the same key. */
  boolean readsSides();
}
