package io.bordermine.coordinator.engine.queries;

import java.util.List;

/**
 * The sites at which a tier lacks writes from before a query, or its settled version.
 *
 * @param permitsExact whether the query's {@code allowLag} lets an exact answer hold them
 */
record Lag(List<String> sites, List<String> unreachableSites, boolean permitsExact) {
  List<String> listReachableSites() {
    return sites.stream().filter(name -> !unreachableSites.contains(name)).toList();
  }
}
