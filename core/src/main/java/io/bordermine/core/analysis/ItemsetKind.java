package io.bordermine.core.analysis;

/** A class of frequent itemsets. */
public enum ItemsetKind {
  ALL,
  /** No superset has the same count. */
  CLOSED,
  /** No superset is frequent. */
  MAXIMAL
}
