package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.routing.SiteCopy;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The copy of each site that has a tier's counts in memory, at the position of its last reply. The
 * other copy would first move its counts there, or restore them.
 */
final class CountingCopies {
  /** By site id. Each call records the node that has answered. */
  final Map<String, String> preferredNodes = new HashMap<>();

  private final Map<Site, CopyState> statesBySite = new HashMap<>();

  private record CopyState(String node, long startMillis) {}

  /** Prefers the other copy if the preferred one has restarted. Returns whether it has changed. */
  boolean replaceRestartedCopy(Site site) {
    SiteCopy preferred = findCopy(site, true).orElse(null);
    if (preferred == null) {
      return false;
    }
    var state = new CopyState(preferred.getNode(), preferred.status().getStateStartMillis());
    CopyState previous = statesBySite.put(site, state);
    if (previous == null || previous.equals(state) || !previous.node().equals(state.node())) {
      return false;
    }
    Optional<SiteCopy> other = findCopy(site, false);
    other.ifPresent(copy -> preferredNodes.put(site.getName(), copy.getNode()));
    return other.isPresent();
  }

  boolean lacksPreferredCopy(Site site) {
    return preferredNodes.containsKey(site.getName()) && findCopy(site, true).isEmpty();
  }

  private Optional<SiteCopy> findCopy(Site site, boolean isPreferred) {
    String node = preferredNodes.get(site.getName());
    return site.getServingCopies().stream()
        .filter(copy -> copy.getNode().equals(node) == isPreferred)
        .findFirst();
  }

  void removeSite(Site site) {
    statesBySite.remove(site);
  }
}
