package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides whether an analyst may use a scope. No sum or difference of permitted scopes at one cut
 * isolates fewer than {@code minDisclosedCount} baskets. journal/decisions/scope-subtraction.md has
 * the proof.
 */
public final class ScopeIsolation {
  private final QueryEngine.Scope scope;
  private final Map<String, SiteWindow> windows;
  private final long minCount;
  private final List<SiteUnit> units;
  private final long firstDay;
  private final long endDay;

  public ScopeIsolation(QueryEngine.Scope scope, Map<String, SiteWindow> windows, long minCount) {
    this.scope = scope;
    this.windows = windows;
    this.minCount = minCount;
    units = SiteUnit.createUnits(windows, minCount);
    firstDay = scope.baskets().fromDate().toEpochDay();
    endDay = scope.baskets().toDate().toEpochDay() + 1;
  }

  private boolean includesSite(String site) {
    return scope.sites().isEmpty() || scope.sites().contains(site);
  }

  private boolean includesUnit(SiteUnit unit) {
    return unit.sites.stream().anyMatch(this::includesSite);
  }

  /** Returns the baskets in scope that are known. */
  public long countBaskets() {
    return scope.baskets().limitsDates()
        ? units.stream()
            .filter(this::includesUnit)
            .mapToLong(unit -> unit.countBaskets(firstDay, endDay))
            .sum()
        : windows.keySet().stream()
            .filter(this::includesSite)
            .mapToLong(site -> requireNonNull(windows.get(site)).basketCount())
            .sum();
  }

  /** Returns the sites in scope that have not confirmed their windows. */
  List<String> listOutdatedSites() {
    return windows.entrySet().stream()
        .filter(site -> includesSite(site.getKey()) && !site.getValue().current())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the outdated sites at which {@code counted} includes baskets of unknown dates. */
  List<String> listUncheckedSites(Cut counted) {
    return listOutdatedSites().stream()
        .filter(site -> {
          SiteWindow.DateCounts dates = requireNonNull(windows.get(site)).dates();
          return scope.baskets().limitsDates()
              && counted.getPosition(site).sequence()
                  > (dates == null ? 0 : dates.position().sequence());
        })
        .toList();
  }

  /** Returns the known positions at which the scope's dates divide no period of their site. */
  Map<String, SitePosition> getUndividedPositions() {
    Map<String, SitePosition> positions = new HashMap<>();
    windows.forEach((site, window) -> {
      SiteWindow.DateCounts dates = window.dates();
      if (dates != null
          && includesSite(site)
          && dates.position().getBasketCount() >= minCount
          && !mayDivideEarlierPeriod(dates, 0, false)) {
        positions.put(site, dates.position());
      }
    });
    return positions;
  }

  /** Returns whether the scope may be forbidden at an earlier position of {@code site}. */
  public boolean mayIsolateEarlierBaskets(String site, SitePosition counted) {
    SiteWindow window = windows.get(site);
    if (window == null
        || counted.getBasketCount() == 0
        || (scope.sites().isEmpty() && !scope.baskets().limitsDates())) {
      return false;
    }
    if (counted.getBasketCount() < Math.min(minCount, window.basketCount())) {
      return true;
    }
    SiteWindow.DateCounts dates = window.dates();
    return dates != null
        && counted.sequence() < dates.position().sequence()
        && mayDivideEarlierPeriod(
            dates,
            dates.position().insertedBaskets() - counted.insertedBaskets(),
            dates.position().expiredBaskets() > counted.expiredBaskets());
  }

  /** Does the same for {@code counts} that were widened from a stored vector of {@code site}. */
  boolean mayIsolateEarlierBaskets(String site, QueryEngine.SiteCounts counts) {
    SiteWindow window = windows.get(site);
    SiteWindow.DateCounts dates = window == null ? null : window.dates();
    CountInterval bounds = counts.basketCountBounds();
    return dates != null
        && counts.basketCount() > 0
        && bounds.computeWidth() > 0
        && counts.basketCount() != sumDays(dates, firstDay, endDay)
        && mayDivideEarlierPeriod(
            dates, bounds.computeWidth(), bounds.lowerBound() < counts.basketCount());
  }

  private boolean mayDivideEarlierPeriod(
      SiteWindow.DateCounts dates, long insertedCount, boolean hasExpiries) {
    return (!scope.baskets().fromDate().equals(LocalDate.MIN)
            && !wasPeriodStart(dates, firstDay, insertedCount, hasExpiries))
        || (!scope.baskets().toDate().equals(LocalDate.MAX)
            && !wasPeriodStart(dates, endDay, insertedCount, hasExpiries));
  }

  /**
   * Returns whether {@code boundary} divided no period before the changes that led to {@code
   * dates}, whichever days those had. A day of {@code minCount} baskets ends a period if as many
   * follow it.
   */
  private boolean wasPeriodStart(
      SiteWindow.DateCounts dates, long boundary, long insertedCount, boolean hasExpiries) {
    long laterCount = sumDays(dates, boundary, Long.MAX_VALUE);
    OptionalLong lastDay =
        dates.countsByDay().keySet().stream()
            .mapToLong(Integer::longValue)
            .filter(day -> day < boundary)
            .max();
    if (!hasExpiries && (lastDay.isEmpty() || laterCount == 0)) {
      return true;
    }
    long lastDayCount =
        sumDays(dates, hasExpiries ? boundary - 1 : lastDay.orElseThrow(), boundary);
    return Math.min(lastDayCount, laterCount) - insertedCount >= minCount;
  }

  private static long sumDays(SiteWindow.DateCounts dates, long firstDay, long endDay) {
    return dates.countsByDay().entrySet().stream()
        .filter(day -> firstDay <= day.getKey() && day.getKey() < endDay)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns the sites in scope whose counts may be shown only as a sum. */
  Set<String> selectPooledSites() {
    return units.stream()
        .filter(this::includesUnit)
        .filter(
            unit -> unit.sites.size() > 1 || unit.isDividedAt(firstDay) || unit.isDividedAt(endDay))
        .flatMap(unit -> unit.sites.stream())
        .collect(Collectors.toSet());
  }

  /** Fails with {@code PERMISSION_DENIED} if the scope isolates too few baskets. */
  public void checkScope() {
    for (SiteUnit unit : units) {
      if (includesUnit(unit) && !unit.sites.stream().allMatch(this::includesSite)) {
        throw new BordermineException(
            ErrorCode.PERMISSION_DENIED,
            "one of the sites %.1000s has fewer than %d baskets, so an analyst token's scope must include all of them or none"
                .formatted(unit.sites, minCount),
            unit.sites);
      }
    }
    checkBoundary("fromDate", firstDay, 0);
    checkBoundary("toDate", endDay, -1);
  }

  /** The date in the field {@code name} is {@code boundary + dayOffset}. */
  private void checkBoundary(String name, long boundary, int dayOffset) {
    List<String> dividedSites =
        listDividedUnits(boundary).stream()
            .filter(this::includesUnit)
            .flatMap(unit -> unit.sites.stream())
            .sorted()
            .toList();
    if (dividedSites.isEmpty()) {
      return;
    }
    NavigableSet<Long> days = new TreeSet<>();
    units.forEach(unit -> days.addAll(unit.countsByDay.keySet()));
    NavigableSet<Long> permitted = selectPermittedBoundaries(days);
    long day = requireNonNull(days.ceiling(boundary));
    if (!permitted.contains(day)) {
      long earlier = requireNonNull(permitted.lower(day));
      long later = requireNonNull(days.lower(requireNonNull(permitted.higher(day)))) + 1;
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          ("%s %s would let an analyst token isolate fewer than %d baskets of site %s; the nearest"
                  + " permitted dates are %s and %s")
              .formatted(
                  name,
                  LocalDate.ofEpochDay(boundary + dayOffset),
                  minCount,
                  dividedSites.getFirst(),
                  LocalDate.ofEpochDay(earlier + dayOffset),
                  LocalDate.ofEpochDay(later + dayOffset)),
          dividedSites);
    }
  }

  private List<SiteUnit> listDividedUnits(long boundary) {
    return units.stream().filter(unit -> unit.isDividedAt(boundary)).toList();
  }

  /**
   * A scope may divide periods only if it includes every unit that is divided there, and these have
   * enough baskets on both sides together. Returns a subset of {@code days}, and a last boundary.
   */
  private NavigableSet<Long> selectPermittedBoundaries(NavigableSet<Long> days) {
    boolean mayOmitDividedUnit =
        units.stream().anyMatch(unit -> !unit.hasAllDates && !includesUnit(unit));
    NavigableSet<Long> permitted = new TreeSet<>(Set.of(Long.MAX_VALUE));
    long nextChainBoundary = Long.MAX_VALUE;
    for (long day : days.descendingSet()) {
      List<SiteUnit> divided = listDividedUnits(day);
      long next = nextChainBoundary;
      boolean isChainBoundary =
          divided.isEmpty()
              || divided.stream().mapToLong(unit -> unit.countSmallerPart(day, next)).sum()
                  >= minCount;
      nextChainBoundary = isChainBoundary ? day : next;
      if (divided.stream().noneMatch(this::includesUnit)
          || (isChainBoundary
              && !mayOmitDividedUnit
              && divided.stream().allMatch(this::includesUnit))) {
        permitted.add(day);
      }
    }
    return permitted;
  }
}
