package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.ResultLimit;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.Threshold;
import io.bordermine.core.result.ItemsetListing;
import java.util.List;

/**
 * A snapshot, and the cut at which one query reads it.
 *
 * @param minCount the threshold for {@code basketCount}
 * @param lowestMinCount the threshold for the fewest baskets that may be in scope at {@code cut}.
 *     It is lower only in a date range, because only a site knows the dates of its expiries.
 */
record AnswerBasis(
    TierSnapshot snapshot,
    Cut cut,
    long cutTimeMillis,
    CutChanges widening,
    long basketCount,
    long minCount,
    long lowestMinCount) {
  /** Selects the lowest permitted cut. */
  static AnswerBasis select(
      TierSnapshot snapshot, List<Site> sites, Cut minimumCut, Threshold threshold) {
    TierLayout layout = snapshot.getLayout();
    Cut cut =
        SiteDirectory.createCut(
            sites,
            site ->
                site.selectAnswerPosition(layout.cut().getPosition(site.getName()), minimumCut));
    long timeMillis =
        sites.stream()
            .mapToLong(site -> site.getConfirmedMillis(cut.getPosition(site.getName())))
            .min()
            .orElse(0);
    CutChanges widening = CutChanges.between(layout.cut(), cut);
    long basketCount = widening.adjustBasketCount(layout.basketCount(), layout.space().scope());
    long undatedExpiries = layout.space().scope().limitsDates() ? widening.expired() : 0;
    return new AnswerBasis(
        snapshot,
        cut,
        timeMillis,
        widening,
        basketCount,
        threshold.getMinCount(basketCount),
        threshold.getMinCount(Math.max(0, basketCount - undatedExpiries)));
  }

  /** Returns the threshold of an approximate listing: the lowest one, within the allowance. */
  long getListedMinCount() {
    return Math.max(lowestMinCount, minCount - TierSnapshot.computeAllowance(minCount));
  }

  /** Clients compare the bound with {@code minCount} to learn whether the listing is complete. */
  private long raiseIfIncomplete(long unlistedUpperBound) {
    return unlistedUpperBound < lowestMinCount
        ? unlistedUpperBound
        : Math.max(unlistedUpperBound, minCount + 1);
  }

  boolean isExact() {
    return widening.equals(CutChanges.NONE) && snapshot.isExact(minCount);
  }

  boolean mayOmitFrequentItemsets() {
    return snapshot.getUntrackedBound() + widening.inserted() >= minCount;
  }

  boolean needsGrowth() {
    return snapshot.needsGrowth(minCount, widening);
  }

  /** Lists the exact result, or throws if the query for {@code space} may not have one so large. */
  ItemsetListing listExactResult(SearchSpace space, EngineSettings settings) {
    ItemsetListing listing = ItemsetListing.ofExact(snapshot.getCounts(), minCount);
    // The limit refers to the restricted result, which is smaller than a wider tier's listing.
    if (snapshot.getLayout().plan().size() > settings.maxResultItemsets()
        && snapshot.getLayout().space().equals(space)
        && listing.countRows() > settings.maxResultItemsets()) {
      throw ResultLimit.createError(
          minCount,
          ResultLimit.describeLimit(settings),
          List.of(new SizeCurve(snapshot)),
          settings);
    }
    return listing;
  }

  Answer createAnswer(
      Membership membership,
      Lag lag,
      SearchSpace space,
      ItemsetListing listing,
      long unlistedUpperBound,
      boolean converged) {
    return new Answer(
        cut,
        cutTimeMillis,
        membership,
        minCount,
        raiseIfIncomplete(unlistedUpperBound),
        lag.sites(),
        lag.unreachableSites(),
        listing,
        basketCount,
        converged,
        new QueryEngine.Restriction(space.scope().requiredItems(), space.maxLength()),
        new CountInterval(
            Math.max(0, basketCount - widening.expired()), basketCount + widening.inserted()));
  }
}
