package io.bordermine.coordinator.api.disclosure;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The <em>pools</em> of a permitted scope: sets of sites that hide each other's small parts. Bounds
 * that lack the counts of a site show the sum of the others, so they must lack all of a pool or
 * none of it. See journal/decisions/absent-sites-and-disclosure.md.
 */
public final class SitePools {
  private final List<Set<String>> unitPools;
  private final Predicate<String> isUnknown;
  private final Function<Boolean, List<Set<String>>> listPools;
  private final Map<Boolean, List<Set<String>>> cachedPools = new HashMap<>();

  /**
   * Computes nothing before an answer lacks a site.
   *
   * @param unitPools those of the small sites, which need no dates
   * @param isUnknown whether a site may have a small part of any date or tag, and so be in any
   *     other pool
   * @param listPools returns the others, and takes whether they must also hide the parts of such a
   *     site
   */
  SitePools(
      List<Set<String>> unitPools,
      Predicate<String> isUnknown,
      Function<Boolean, List<Set<String>>> listPools) {
    this.unitPools = unitPools;
    this.isUnknown = isUnknown;
    this.listPools = listPools;
  }

  /** Returns the sites whose counts must be withheld beside those of {@code partialSites}. */
  public Set<String> selectWithheldSites(Collection<String> partialSites) {
    if (partialSites.isEmpty()) {
      return Set.of();
    }
    boolean lacksUnknownSite = partialSites.stream().anyMatch(isUnknown);
    List<Set<String>> pools =
        new ArrayList<>(cachedPools.computeIfAbsent(lacksUnknownSite, listPools));
    Set<String> withheld = new TreeSet<>();
    if (lacksUnknownSite) {
      pools.forEach(withheld::addAll);
    }
    pools.addAll(unitPools);
    Set<String> partial = Set.copyOf(partialSites);
    for (boolean isGrowing = true; isGrowing; ) {
      isGrowing = false;
      for (Set<String> pool : pools) {
        if (!Collections.disjoint(pool, partial) || !Collections.disjoint(pool, withheld)) {
          isGrowing |= withheld.addAll(pool);
        }
      }
    }
    return withheld;
  }
}
