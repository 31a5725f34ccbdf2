package io.bordermine.coordinator.engine.tiers;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.AbsentSites;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.TierCounts;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.LruMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The item counts of unreachable sites. A tier with required items or groups has no vector of such
 * a site, which could otherwise add its whole window to every count. Confined to the event loop.
 */
public final class AbsentItemBounds {
  /** Each site costs the decoding of a deep vector, and wide outages make bounds useless anyway. */
  private static final int MAX_SITE_COUNT = 32;

  private static final int MAX_CACHED_GROUPS = 64;

  private final EngineContext context;
  private final Function<Site, Optional<Tier>> sources;
  private final Map<Site, Bounds> boundsBySite = new HashMap<>();
  private final Set<Site> readingSites = new HashSet<>();
  private List<Site> sites = List.of();

  /** {@code namedItems} are those whose bounds exceed that of an unknown item. */
  private record Bounds(
      SitePosition position,
      ToLongFunction<String> upperBounds,
      List<String> namedItems,
      Map<ItemGroup, Long> groupBounds) {
    /** An itemset that meets {@code group} has one of its items. */
    long boundGroup(ItemGroup group) {
      return groupBounds.computeIfAbsent(
          group,
          _ ->
              namedItems.stream()
                  .filter(group::containsItem)
                  .mapToLong(upperBounds)
                  .reduce(upperBounds.applyAsLong(""), Math::max));
    }
  }

  /** {@code sources} returns the tier with a site's best vector of all its baskets. */
  AbsentItemBounds(EngineContext context, Function<Site, Optional<Tier>> sources) {
    this.context = context;
    this.sources = sources;
  }

  /** Reads the vectors of the {@code unreachable} sites a few at a time, and forgets all others. */
  void updateSites(List<Site> unreachable) {
    sites = unreachable;
    boundsBySite.keySet().retainAll(unreachable);
    for (Site site : unreachable) {
      if (readingSites.size() < AbsentSites.computeDecodingConcurrency(context)
          && unreachable.size() <= MAX_SITE_COUNT
          && !boundsBySite.containsKey(site)
          && !readingSites.contains(site)) {
        sources.apply(site).ifPresent(tier -> readBounds(site, tier.getCounts()));
      }
    }
  }

  private void readBounds(Site site, TierCounts counts) {
    Contribution contribution = counts.getContribution(site);
    SitePosition position = contribution.state().position();
    readingSites.add(site);
    context.continueWith(
        counts
            .createReportReader(contribution)
            .get()
            .thenApply(
                report -> createBounds(position, report.boundItems(), report.listItemNames()))
            .exceptionally(
                _ -> createBounds(position, _ -> contribution.state().basketCount(), List.of())),
        bounds -> {
          readingSites.remove(site);
          boundsBySite.put(site, bounds);
          updateSites(sites);
        },
        _ -> readingSites.remove(site));
  }

  private static Bounds createBounds(
      SitePosition position, ToLongFunction<String> upperBounds, List<String> namedItems) {
    return new Bounds(position, upperBounds, namedItems, new LruMap<>(MAX_CACHED_GROUPS));
  }

  /** With a predicate, the insertions also bound the number of baskets. */
  private static boolean appliesTo(PlanScope scope) {
    return scope.filtersBaskets() && scope.mapping() == null && !scope.limitsBaskets();
  }

  /**
   * Returns whether bounds that are still being read will narrow the answers from {@code counts}.
   */
  public boolean isReadingFor(TierCounts counts) {
    return !readingSites.isEmpty()
        && appliesTo(counts.getSpace().scope())
        && sites.stream()
            .filter(site -> !boundsBySite.containsKey(site))
            .map(counts.getContributions()::get)
            .anyMatch(
                contribution -> contribution != null && contribution.state().version().isEmpty());
  }

  /** Returns whether {@link #limitChanges} may read the item counts of {@code site}. */
  public boolean hasBounds(Site site, PlanScope scope) {
    return appliesTo(scope) && boundsBySite.containsKey(site);
  }

  /** Lowers the insertions of {@code site} to what an itemset in {@code scope} can gain. */
  public CutChanges limitChanges(
      CutChanges changes, Site site, SitePosition position, PlanScope scope) {
    Bounds bounds = appliesTo(scope) ? boundsBySite.get(site) : null;
    if (bounds == null || position.sequence() < bounds.position().sequence()) {
      return changes;
    }
    long itemBound =
        LongStream.concat(
                scope.requiredItems().stream().mapToLong(bounds.upperBounds()),
                scope.requiredGroups().stream().mapToLong(bounds::boundGroup))
            .min()
            .orElseThrow();
    // An answer adds the insertions after it has masked its counts.
    long maxCount =
        Math.max(itemBound, context.settings().minDisclosedCount() - 1)
            + CutChanges.between(bounds.position(), position).inserted();
    return new CutChanges(
        Math.min(changes.inserted(), maxCount), changes.expired(), changes.basketChange());
  }
}
