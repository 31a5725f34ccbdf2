package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.ResultLimit;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SizeCurve;
import io.bordermine.coordinator.engine.counts.SubspaceSearch;
import io.bordermine.coordinator.engine.counts.TierLayout;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.tiers.AbsentItemBounds;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.result.ItemsetListing;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot, and the cut at which one query reads it.
 *
 * @param absentChanges the part of {@code widening} for which a tier grows. That of the late sites
 *     ends by itself, and a step would only delay them further.
 * @param basketCountBounds have a width only in a date range, because only a site knows the dates
 *     of the changes that it has not counted
 * @param boundedSites those whose own item counts limit {@code widening}
 */
record AnswerBasis(
    TierSnapshot snapshot,
    Cut cut,
    long cutTimeMillis,
    CutChanges widening,
    CutChanges absentChanges,
    long basketCount,
    CountInterval basketCountBounds,
    Threshold threshold,
    Set<String> boundedSites) {
  /** Selects the lowest permitted cut. */
  static AnswerBasis select(
      TierSnapshot snapshot,
      List<Site> sites,
      Cut minimumCut,
      Threshold threshold,
      AbsentItemBounds itemBounds) {
    TierLayout layout = snapshot.getLayout();
    AnswerCut selected = AnswerCut.select(layout.cut(), sites, minimumCut);
    CutChanges widening = CutChanges.NONE;
    CutChanges absentChanges = CutChanges.NONE;
    Set<String> boundedSites = new HashSet<>();
    for (Site site : selected.isCounted() ? List.<Site>of() : sites) {
      SitePosition counted = layout.cut().getPosition(site.getName());
      SitePosition position = selected.cut().getPosition(site.getName());
      if (counted.sequence() == 0 || !position.equals(counted)) {
        CutChanges changes =
            itemBounds.limitChanges(
                CutChanges.between(counted, position), site, position, layout.space().scope());
        widening = widening.add(changes);
        if (itemBounds.hasBounds(site, layout.space().scope())) {
          boundedSites.add(site.getName());
        }
        if (counted.sequence() == 0 || site.isUnreachable()) {
          absentChanges = absentChanges.add(changes);
        }
      }
    }
    long basketCount = widening.adjustBasketCount(layout.basketCount(), layout.space().scope());
    CountInterval bounds =
        layout.space().scope().limitsBaskets()
            ? new CountInterval(
                Math.max(0, basketCount - widening.expired()), basketCount + widening.inserted())
            : CountInterval.ofCount(basketCount);
    return new AnswerBasis(
        snapshot,
        selected.cut(),
        selected.timeMillis(),
        widening,
        absentChanges,
        basketCount,
        bounds,
        threshold,
        boundedSites);
  }

  /** Keeps what the stream's {@code previous} answer knew of the basket count at the same cut. */
  AnswerBasis narrowBasketCount(@Nullable SentApproximation previous) {
    if (previous == null || !previous.cut().equals(cut)) {
      return this;
    }
    var bounds =
        new CountInterval(
            Math.max(basketCountBounds.lowerBound(), previous.basketCountBounds().lowerBound()),
            Math.min(basketCountBounds.upperBound(), previous.basketCountBounds().upperBound()));
    return new AnswerBasis(
        snapshot,
        cut,
        cutTimeMillis,
        widening,
        absentChanges,
        Math.clamp(basketCount, bounds.lowerBound(), bounds.upperBound()),
        bounds,
        threshold,
        boundedSites);
  }

  long minCount() {
    return threshold.getMinCount(basketCount);
  }

  private long getLowestMinCount() {
    return threshold.getMinCount(basketCountBounds.lowerBound());
  }

  /** Returns the threshold of an approximate listing: the lowest one, within the allowance. */
  long getListedMinCount() {
    return Math.max(getLowestMinCount(), minCount() - TierSnapshot.computeAllowance(minCount()));
  }

  /**
   * Returns 1 if no analyst may read an answer at this cut, whatever its basket count proves to be.
   * A {@code converged} answer must list all rows at its own {@code minCount}, which decides
   * access.
   */
  long getMinDisclosedCount(EngineSettings settings, boolean converged) {
    long decidingCount =
        converged && basketCount > 0 ? basketCount : basketCountBounds.upperBound();
    return threshold.getMinCount(decidingCount) < settings.minDisclosedCount()
        ? 1
        : settings.minDisclosedCount();
  }

  /**
   * Returns the bound of an approximate answer. Clients compare it with {@code minCount} to learn
   * whether the listing is complete. If it is not, the bound exceeds every {@code minCount} of this
   * cut, so that it need not rise later. It may equal one if the stream's {@code previous} answer,
   * at a higher threshold, has already stated that bound.
   */
  long raiseIfIncomplete(long unlistedUpperBound, @Nullable SentApproximation previous) {
    long highestMinCount = threshold.getMinCount(basketCountBounds.upperBound());
    boolean isStated =
        previous != null
            && previous.cut().equals(cut)
            && previous.unlistedUpperBound() == highestMinCount;
    return unlistedUpperBound < getLowestMinCount()
        ? unlistedUpperBound
        : Math.max(unlistedUpperBound, isStated ? highestMinCount : highestMinCount + 1);
  }

  /**
   * Returns the {@link Answer#partialSites} of an approximate answer, which inherits bounds from
   * the stream's {@code previous} one at the same cut.
   */
  Set<String> listPartialSites(@Nullable SentApproximation previous) {
    TierLayout layout = snapshot.getLayout();
    Set<String> sites = new HashSet<>(boundedSites);
    if (!layout.settled().isEmpty()) {
      sites.addAll(layout.absentSites());
      cut.positions().keySet().stream()
          .filter(site -> layout.cut().getPosition(site).sequence() == 0)
          .forEach(sites::add);
    }
    if (previous != null && previous.cut().equals(cut)) {
      sites.addAll(previous.partialSites());
    }
    sites.removeIf(site -> cut.getPosition(site).getBasketCount() == 0);
    return sites;
  }

  boolean isExact() {
    return widening.equals(CutChanges.NONE) && snapshot.isExact(minCount());
  }

  boolean mayOmitFrequentItemsets() {
    return snapshot.getUntrackedBound() + widening.inserted() >= minCount();
  }

  boolean needsGrowth() {
    return needsGrowth(0);
  }

  private boolean needsGrowth(long ignoredCount) {
    TierLayout layout = snapshot.getLayout();
    long countedBaskets =
        absentChanges.adjustBasketCount(layout.basketCount(), layout.space().scope());
    return snapshot.needsGrowth(
        threshold.getMinCount(countedBaskets) + ignoredCount, absentChanges);
  }

  /**
   * Returns whether only the sites of {@code lag} have more to count. Beside late sites, the answer
   * does not wait for the deferred excesses either, which only raise its unlisted bound.
   */
  boolean hasConverged(Lag lag) {
    return !needsGrowth(lag.hasLateSites() ? snapshot.getDeferredIncrease() : 0);
  }

  /** Returns the lowest count at this cut that is certainly frequent after {@code changes}. */
  long computeProvenCount(CutChanges changes) {
    long maxBasketChange =
        snapshot.getLayout().space().scope().limitsBaskets()
            ? changes.inserted()
            : changes.basketChange();
    return Math.max(
        minCount(), threshold.getMinCount(basketCount + maxBasketChange) + changes.expired());
  }

  /**
   * Lists the exact result, or nothing if the query for {@code space} may not have one so large.
   * Throws if even the itemsets that reach {@code provenCount} exceed that limit.
   *
   * @param isTopKStep if so, a wider tier answers at any size, because only the top rows are sent
   */
  Optional<ItemsetListing> listExactResult(
      SearchSpace space, EngineSettings settings, long provenCount, boolean isTopKStep) {
    ItemsetListing listing = ItemsetListing.ofExact(snapshot.getCounts(), minCount());
    int maxSize = settings.maxResultItemsets();
    if (exceedsResultLimit(listing, space, maxSize, isTopKStep)) {
      if (provenCount > minCount() && countRows(space, provenCount) <= maxSize) {
        return Optional.empty();
      }
      throw ResultLimit.createError(
          minCount(),
          ResultLimit.describeLimit(settings),
          List.of(new SizeCurve(snapshot, space)),
          settings);
    }
    return Optional.of(listing);
  }

  /**
   * Returns whether {@code listing} and the frequent itemsets of {@code space} exceed the limit.
   */
  boolean exceedsResultLimit(
      ItemsetListing listing, SearchSpace space, int maxSize, boolean isTopKStep) {
    return snapshot.getLayout().plan().size() > maxSize
        && (!isTopKStep || snapshot.getLayout().space().equals(space))
        && listing.countRows() > maxSize
        && countRows(space, minCount()) > maxSize;
  }

  /** The limit refers to the restricted result, which is smaller than a wider tier's listing. */
  private int countRows(SearchSpace space, long lowestCount) {
    if (snapshot.getLayout().space().equals(space)) {
      return ItemsetListing.ofExact(snapshot.getCounts(), lowestCount).countRows();
    }
    int[] rowCount = {0};
    new SubspaceSearch(snapshot.getLayout(), space)
        .visitItemsets(
            (index, _) -> rowCount[0] += snapshot.getLowerBound(index) >= lowestCount ? 1 : 0);
    return rowCount[0];
  }

  Answer createAnswer(
      Membership membership,
      Lag lag,
      SearchSpace space,
      ItemsetListing listing,
      long unlistedUpperBound,
      boolean converged,
      boolean unmasked,
      Set<String> partialSites) {
    return new Answer(
        cut,
        cutTimeMillis,
        membership,
        minCount(),
        unlistedUpperBound,
        lag.sites(),
        lag.unreachableSites(),
        listing,
        basketCount,
        converged,
        new QueryEngine.Restriction(
            space.scope().requiredItems(), space.maxLength(), space.scope().requiredGroups()),
        basketCountBounds,
        snapshot.getLayout().cut(),
        unmasked,
        // An uncounted change may have brought baskets.
        snapshot.getLayout().emptySites().stream()
            .filter(site ->
                cut.positions().containsKey(site)
                    && cut.getPosition(site).equals(snapshot.getLayout().cut().getPosition(site)))
            .toList(),
        partialSites);
  }
}
