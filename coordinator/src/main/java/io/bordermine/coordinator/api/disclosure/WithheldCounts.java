package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.result.CountSnapshot;
import io.bordermine.core.result.ItemsetListing;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the counts of some sites by the bounds that their numbers of baskets give. */
final class WithheldCounts {
  private WithheldCounts() {}

  /**
   * Returns the counts of {@code site} without its vector.
   *
   * @param keepsSize whether its number of baskets in scope may be shown
   */
  static QueryEngine.SiteCounts hideCounts(
      QueryEngine.SiteCounts counts, SitePosition site, boolean keepsSize) {
    CountInterval size =
        keepsSize ? counts.basketCountBounds() : new CountInterval(0, site.getBasketCount());
    long[] upper = new long[counts.upper().length];
    Arrays.fill(upper, size.upperBound());
    return new QueryEngine.SiteCounts(
        new long[upper.length], upper, keepsSize ? counts.basketCount() : 0, size);
  }

  /** Gives all small counts of a lagging site one interval, whether its vector has them or not. */
  static QueryEngine.SiteCounts maskCounts(QueryEngine.SiteCounts counts, Disclosure disclosure) {
    return counts.basketCountBounds().upperBound() == 0
        ? counts
        : new QueryEngine.SiteCounts(
            Arrays.stream(counts.lower()).map(disclosure::maskLowerBound).toArray(),
            Arrays.stream(counts.upper()).map(disclosure::maskUpperBound).toArray(),
            counts.basketCount(),
            counts.basketCountBounds());
  }

  static Cut removeSites(Cut cut, Collection<String> sites) {
    Map<String, SitePosition> positions = new TreeMap<>(cut.positions());
    sites.forEach(positions::remove);
    return new Cut(positions);
  }

  static List<String> mergeSites(Collection<String> first, Collection<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }

  /**
   * Returns a converged answer at the cut of {@code whole} with the rows of {@code part}.
   *
   * @param part the answer for the sites that are not {@code withheld}; null if there are none
   */
  static Answer widenAnswer(
      Answer whole,
      @Nullable Answer part,
      Set<String> withheld,
      Threshold threshold,
      CountInterval basketCount) {
    CutChanges changes = CutChanges.between(part == null ? Cut.EMPTY : part.cut(), whole.cut());
    ItemsetListing listing =
        part == null
            ? ItemsetListing.ofExact(new CountSnapshot(Plan.EMPTY, new long[1]), whole.minCount())
            : part.listing();
    long unlistedBound =
        Math.min(
            basketCount.upperBound(),
            (part == null ? 0 : part.unlistedUpperBound()) + changes.inserted());
    // The bound of an incomplete listing exceeds every minCount of its cut.
    if (unlistedBound >= threshold.getMinCount(basketCount.lowerBound())) {
      unlistedBound = Math.max(unlistedBound, threshold.getMinCount(basketCount.upperBound()) + 1);
    }
    Answer source = part == null ? whole : part;
    return new Answer(
        whole.cut(),
        whole.cutTimeMillis(),
        whole.membership(),
        whole.minCount(),
        unlistedBound,
        mergeSites(mergeSites(whole.laggingSites(), source.laggingSites()), withheld),
        mergeSites(whole.unreachableSites(), source.unreachableSites()),
        listing.widen(changes.expired(), changes.inserted(), basketCount.upperBound()),
        whole.basketCount(),
        /* converged= */ true,
        source.restriction(),
        whole.datedCountBounds(),
        removeSites(
            source.countedCut(), part == null ? whole.cut().positions().keySet() : withheld),
        /* unmasked= */ false,
        whole.emptySites(),
        Set.copyOf(mergeSites(source.partialSites(), withheld)));
  }
}
