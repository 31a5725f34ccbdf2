package io.bordermine.core.analysis;

/**
 * The direction of a sort. Intervals descend by their lower bound, and ascend by their upper bound.
 */
public enum SortOrder {
  DESC,
  ASC
}
