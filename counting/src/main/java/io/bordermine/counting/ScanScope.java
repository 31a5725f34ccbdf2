package io.bordermine.counting;

import io.bordermine.core.plan.Plan;
import java.util.function.IntPredicate;

/** The part of a plan that one scan counts. Arguments are plan indexes. */
interface ScanScope {
  /** Returns whether the scan reports the itemset's count. */
  boolean isReported(int index);

  /** Returns whether the itemset is an operand of a join that the scan counts. */
  boolean isOperand(int index);

  /** Returns whether the scan counts the extensions of an operand. */
  boolean isVisited(int index);

  /** Returns whether the scan reports the candidate that adds {@code item} to {@code index}. */
  boolean includesCandidate(int index, int item);

  /** Returns false if {@link #includesCandidate} is false for every item. */
  boolean mayIncludeCandidates(int index);

  /** Returns true only if {@link #includesCandidate} is true for every item. */
  boolean includesAllCandidates(int index);

  /** See {@link SearchGuide#getMinDepth}. */
  int getMinDepth(int index);

  /** All items, and all extensions of the {@code visited} itemsets. */
  record Complete(Plan plan, IntPredicate visited) implements ScanScope {
    @Override
    public int getMinDepth(int index) {
      return 1;
    }

    @Override
    public boolean isReported(int index) {
      return true;
    }

    @Override
    public boolean isOperand(int index) {
      return plan.isExpanded(index);
    }

    @Override
    public boolean isVisited(int index) {
      return visited.test(index);
    }

    @Override
    public boolean mayIncludeCandidates(int index) {
      return true;
    }

    @Override
    public boolean includesAllCandidates(int index) {
      return true;
    }

    @Override
    public boolean includesCandidate(int index, int item) {
      return true;
    }
  }
}
