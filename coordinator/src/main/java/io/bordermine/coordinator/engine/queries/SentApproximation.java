package io.bordermine.coordinator.engine.queries;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.counts.Approximation;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.result.ItemsetListing;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last approximate answer of a stream.
 *
 * @param tierSupport the lowest support of the tiers that the stream's answers came from
 * @param content null once it has been released
 * @param contentBytes the heap of its snapshot, and of its plan unless that is a tier's
 * @param unmasked whether this answer, or one that it refines, has unmasked small counts
 */
record SentApproximation(
    Cut cut,
    CountInterval basketCountBounds,
    double tierSupport,
    @Nullable Approximation content,
    long contentBytes,
    long unlistedUpperBound,
    boolean unmasked,
    Set<String> partialSites) {
  ItemsetListing getListing() {
    return requireNonNull(content).getListing();
  }

  SentApproximation withoutContent() {
    return new SentApproximation(
        cut, basketCountBounds, tierSupport, null, 0, unlistedUpperBound, unmasked, partialSites);
  }

  /** Without the content, another approximate answer at the same cut could widen an interval. */
  boolean permitsSuccessor(Cut nextCut) {
    return content != null || !cut.equals(nextCut);
  }

  /**
   * Makes {@code next}, which may come from any tier that includes {@code querySpace}, as
   * informative.
   */
  Approximation refineSuccessor(Cut nextCut, Approximation next, SearchSpace querySpace) {
    if (!cut.equals(nextCut)) {
      return next;
    }
    requireNonNull(content);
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
