package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.SiteWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Sites that an analyst's scope includes together or not at all: usually one. Their days form
 * <em>periods</em> of at least {@code minDisclosedCount} baskets. A <em>boundary</em> is the first
 * epoch day of a date range, or the first one after it.
 */
final class SiteUnit {
  final List<String> sites;

  /** False if a site with baskets has never reported their dates. */
  final boolean hasAllDates;

  final NavigableMap<Long, Long> countsByDay = new TreeMap<>();
  private final NavigableSet<Long> periodStarts = new TreeSet<>();

  private SiteUnit(List<String> sites, Map<String, SiteWindow> windows, long minCount) {
    this.sites = sites;
    List<SiteWindow.DateCounts> dates =
        sites.stream().map(windows::get).map(SiteWindow::dates).filter(Objects::nonNull).toList();
    hasAllDates = dates.size() == sites.size();
    dates.forEach(site ->
        site.countsByDay()
            .forEach((day, count) -> countsByDay.merge((long) day, count, Long::sum)));
    long periodCount = minCount;
    for (Map.Entry<Long, Long> day : countsByDay.entrySet()) {
      if (periodCount >= minCount) {
        periodStarts.add(day.getKey());
        periodCount = 0;
      }
      periodCount += day.getValue();
    }
    if (periodCount < minCount && periodStarts.size() > 1) {
      periodStarts.removeLast();
    }
  }

  /** Merges the sites with fewer than {@code minCount} baskets, if necessary with the next one. */
  static List<SiteUnit> createUnits(Map<String, SiteWindow> windows, long minCount) {
    List<SiteUnit> units = new ArrayList<>();
    List<String> smallSites = new ArrayList<>();
    long smallCount = 0;
    for (Map.Entry<String, SiteWindow> site :
        windows.entrySet().stream()
            .filter(entry -> entry.getValue().basketCount() > 0)
            .sorted(Comparator.comparingLong(entry -> entry.getValue().basketCount()))
            .toList()) {
      long basketCount = site.getValue().basketCount();
      if (basketCount < minCount || (smallCount > 0 && smallCount < minCount)) {
        smallSites.add(site.getKey());
        smallCount += basketCount;
      } else {
        units.add(new SiteUnit(List.of(site.getKey()), windows, minCount));
      }
    }
    if (!smallSites.isEmpty()) {
      units.add(new SiteUnit(smallSites.stream().sorted().toList(), windows, minCount));
    }
    return units;
  }

  /** Returns whether no scope of sites and dates selects only one site's baskets of {@code day}. */
  boolean sharesPeriod(long day) {
    return sites.size() > 1 || isDividedAt(day) || isDividedAt(day + 1);
  }

  /** Returns whether one period has baskets on both sides of {@code boundary}. */
  boolean isDividedAt(long boundary) {
    Long nextDay = countsByDay.ceilingKey(boundary);
    return nextDay != null && !periodStarts.contains(nextDay);
  }

  /**
   * Returns the smaller part of the period that {@code boundary} divides. The later part ends
   * before {@code nextBoundary}.
   */
  long countSmallerPart(long boundary, long nextBoundary) {
    long end = Objects.requireNonNullElse(periodStarts.higher(boundary), Long.MAX_VALUE);
    return Math.min(
        countBaskets(Objects.requireNonNull(periodStarts.floor(boundary)), boundary),
        countBaskets(boundary, Math.min(end, nextBoundary)));
  }

  /** Returns the baskets from {@code firstDay} to before {@code endDay}. */
  long countBaskets(long firstDay, long endDay) {
    return countsByDay.subMap(firstDay, endDay).values().stream().mapToLong(Long::longValue).sum();
  }
}
