package io.bordermine.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** An immutable map from every site to one position in its log, ordered by site id. */
public record Cut(Map<String, SitePosition> positions) {
  public static final Cut EMPTY = new Cut(Map.of());

  public Cut {
    if (!(positions instanceof PositionMap)) {
      positions =
          PositionMap.create(
              List.copyOf(positions.entrySet()), Map.Entry::getKey, Map.Entry::getValue);
    }
  }

  /** Returns the cut of {@code sites}, which must have distinct ids. */
  public static <T> Cut ofSites(
      List<T> sites, Function<T, String> getId, Function<T, SitePosition> getPosition) {
    return new Cut(PositionMap.create(sites, getId, getPosition));
  }

  private PositionMap getMap() {
    return (PositionMap) positions;
  }

  /** Returns the position of {@code site}, or the origin if the cut does not name it. */
  public SitePosition getPosition(String site) {
    SitePosition position = positions.get(site);
    return position == null ? SitePosition.ORIGIN : position;
  }

  public long getBasketCount() {
    return positions.values().stream().mapToLong(SitePosition::getBasketCount).sum();
  }

  /** Returns whether this cut is at or above {@code other} at every site. */
  @SuppressWarnings("ReferenceEquality")
  public boolean includes(Cut other) {
    PositionMap required = other.getMap();
    for (int index = 0; index < required.size(); index++) {
      SitePosition position = getPosition(required.sites[index]);
      // Cuts share most positions, and reading one is a cache miss.
      if (position != required.positions[index]
          && position.sequence() < required.positions[index].sequence()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the lowest cut that includes both this cut and {@code other}. */
  @SuppressWarnings("ReferenceEquality")
  public Cut merge(Cut other) {
    PositionMap own = getMap();
    PositionMap added = other.getMap();
    SitePosition[] merged = own.positions.clone();
    for (int addedIndex = 0; addedIndex < added.size(); addedIndex++) {
      int index = own.findIndex(added.sites[addedIndex]);
      if (index < 0) {
        return mergeWithNewSites(other);
      }
      if (merged[index] != added.positions[addedIndex]) {
        merged[index] = SitePosition.max(merged[index], added.positions[addedIndex]);
      }
    }
    return new Cut(new PositionMap(own.sites, merged));
  }

  private Cut mergeWithNewSites(Cut other) {
    Map<String, SitePosition> merged = new LinkedHashMap<>(positions);
    other.positions.forEach((site, position) -> merged.merge(site, position, SitePosition::max));
    return new Cut(merged);
  }
}
