package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The sites at which a tier lacks writes from before a query, or its settled version. Those that
 * are reachable are <em>late</em>.
 *
 * @param permitsExact whether an exact answer may hold them
 * @param isMajority whether most sites, with most baskets, are late, so that no step could settle
 */
record Lag(
    List<String> sites, List<String> unreachableSites, boolean permitsExact, boolean isMajority) {
  /** Takes the reachability of the {@code sites} as it is now. */
  static Lag ofSites(List<Site> sites, boolean permitsExact, boolean isMajority) {
    List<Site> sorted = sites.stream().sorted(Comparator.comparing(Site::getName)).toList();
    return new Lag(
        SiteDirectory.listNames(sorted, _ -> true),
        SiteDirectory.listNames(sorted, Site::isUnreachable),
        permitsExact,
        isMajority);
  }

  /** Returns the lag of an answer that promises no freshness. */
  static Lag ofInterimAnswer(List<String> unreachableSites) {
    return new Lag(List.of(), unreachableSites, false, false);
  }

  boolean hasLateSites() {
    return sites.size() > unreachableSites.size();
  }

  List<String> listLateSites() {
    Set<String> unreachable = Set.copyOf(unreachableSites);
    return sites.stream().filter(name -> !unreachable.contains(name)).toList();
  }
}
