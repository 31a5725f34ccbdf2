package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.counts.Approximation;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;

/**
 * The last approximate answer of a stream.
 *
 * @param tierSupport the lowest support of the tiers that the stream's answers came from
 * @param unmasked whether this answer, or one that it refines, has unmasked small counts
 */
record SentApproximation(
    Cut cut,
    CountInterval basketCountBounds,
    double tierSupport,
    Approximation content,
    long unlistedUpperBound,
    boolean unmasked) {
  /**
   * Makes {@code next}, which may come from any tier that includes {@code querySpace}, as
   * informative.
   */
  Approximation refineSuccessor(Cut nextCut, Approximation next, SearchSpace querySpace) {
    if (!cut.equals(nextCut)) {
      return next;
    }
    // Every tier lists single items, even if the required items leave no room for one.
    boolean listsLongerItemsets =
        querySpace.maxLength() <= querySpace.scope().requiredItems().size();
    // The bounds of an itemset that lacks a required group may contradict each other.
    return content.getSpace().equals(next.getSpace())
            && !listsLongerItemsets
            && next.getSpace().scope().requiredGroups().isEmpty()
        ? next.intersect(content)
        : next.restrictTo(querySpace).intersect(content.restrictTo(querySpace));
  }
}
