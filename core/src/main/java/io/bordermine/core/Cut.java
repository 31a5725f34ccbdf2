package io.bordermine.core;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** An immutable map from every site to one position in its log, ordered by site id. */
public record Cut(Map<String, SitePosition> positions) {
  public static final Cut EMPTY = new Cut(Map.of());

  public Cut {
    positions =
        Collections.unmodifiableMap(
            new LinkedHashMap<>(isSorted(positions) ? positions : new TreeMap<>(positions)));
  }

  private static boolean isSorted(Map<String, SitePosition> positions) {
    String previous = "";
    for (String site : positions.keySet()) {
      if (site.compareTo(previous) < 0) {
        return false;
      }
      previous = site;
    }
    return true;
  }

  /** Returns the position of {@code site}, or the origin if the cut does not name it. */
  public SitePosition getPosition(String site) {
    return positions.getOrDefault(site, SitePosition.ORIGIN);
  }

  public long getBasketCount() {
    return positions.values().stream().mapToLong(SitePosition::getBasketCount).sum();
  }

  /** Returns whether this cut is at or above {@code other} at every site. */
  public boolean includes(Cut other) {
    return other.positions.entrySet().stream()
        .allMatch(entry -> getPosition(entry.getKey()).sequence() >= entry.getValue().sequence());
  }

  /** Returns the lowest cut that includes both this cut and {@code other}. */
  public Cut merge(Cut other) {
    Map<String, SitePosition> merged = new LinkedHashMap<>(positions);
    other.positions.forEach((site, position) -> merged.merge(site, position, SitePosition::max));
    return new Cut(merged);
  }
}
