package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.core.BordermineException;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.Grouping;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
  private final BasketPredicate predicate;
  private final @Nullable Grouping grouping;
  private final Set<String> tiedValues = new HashSet<>();

  /** Null if the request names no tag. */
  private final @Nullable TagIsolation tagIsolation;

  /** Those of the date range, and those that the weekdays put between two days with baskets. */
  private final List<Boundary> boundaries = new ArrayList<>();

  /**
   * The first epoch day of a run of selected days, or the first one after it.
   *
   * @param field the field of the scope that causes it
   */
  private record Boundary(String field, long day) {}

  public ScopeIsolation(QueryEngine.Scope scope, Map<String, SiteWindow> windows, long minCount) {
    this(scope, null, windows, minCount);
  }

  /** Also takes a grouping by dates or a tag, each of whose groups is a scope. */
  public ScopeIsolation(
      QueryEngine.Scope scope,
      @Nullable Grouping grouping,
      Map<String, SiteWindow> windows,
      long minCount) {
    this.grouping = grouping;
    this.scope = scope;
    this.windows = windows;
    this.minCount = minCount;
    units = SiteUnit.createUnits(windows, minCount);
    predicate = scope.baskets().predicate();
    // A new field of the predicate does not compile here until it has a check.
    switch (predicate) {
      case BasketPredicate(
              LocalDate fromDate,
              LocalDate toDate,
              Set<DayOfWeek> _,
              Map<String, Set<String>> tags) -> {
        List<String> tagNames = listTagNames(tags.keySet(), grouping);
        tagIsolation =
            tagNames.isEmpty()
                ? null
                : new TagIsolation(predicate, tagNames, minCount, tiedValues::add);
        if (!fromDate.equals(LocalDate.MIN)) {
          boundaries.add(new Boundary("fromDate", fromDate.toEpochDay()));
        }
        if (!toDate.equals(LocalDate.MAX)) {
          boundaries.add(new Boundary("toDate", toDate.toEpochDay() + 1));
        }
        if (predicate.limitsWeekdays()) {
          listKeyChanges(predicate::includesDay)
              .keySet()
              .forEach(day -> boundaries.add(new Boundary("weekdays", day)));
        }
      }
    }
  }

  static List<String> listTagNames(Set<String> scopeNames, @Nullable Grouping grouping) {
    Set<String> names = new TreeSet<>(scopeNames);
    if (grouping != null && grouping.unit() == Grouping.Unit.TAG) {
      names.add(grouping.tagName());
    }
    return List.copyOf(names);
  }

  /** Maps each day with baskets to the previous one, if they have different {@code keys}. */
  private Map<Long, Long> listKeyChanges(LongFunction<Object> keys) {
    NavigableSet<Long> days = listDays();
    Map<Long, Long> changes = new TreeMap<>();
    for (long day : days) {
      Long previous = days.lower(day);
      if (previous != null && !keys.apply(previous).equals(keys.apply(day))) {
        changes.put(day, previous);
      }
    }
    return changes;
  }

  /** Takes the keys of the groups with baskets. Call it after {@link #checkScope}. */
  public GroupRestrictions restrictGroups(List<String> keys) {
    if (grouping == null) {
      return GroupRestrictions.NONE;
    }
    if (grouping.readsDates()) {
      return new GroupRestrictions(selectPooledDates(grouping), Set.of());
    }
    Set<String> omitted = new HashSet<>(keys);
    omitted.remove(Grouping.NO_KEY);
    omitted.removeAll(
        TagIsolation.listLargeValues(
            collectTags(this::includesSite).values(),
            requireNonNull(tagIsolation).tagNames().indexOf(grouping.tagName()),
            predicate::includesDay,
            minCount));
    Set<String> pooled = new HashSet<>(omitted);
    keys.stream().filter(tiedValues::contains).forEach(pooled::add);
    return new GroupRestrictions(pooled, omitted);
  }

  private Set<String> selectPooledDates(Grouping dates) {
    LongFunction<String> keys = day -> dates.getKey(LocalDate.ofEpochDay(day));
    NavigableSet<Long> permitted = selectPermittedBoundaries(listDays());
    Set<String> pooled = new HashSet<>();
    listKeyChanges(keys::apply)
        .forEach((day, previous) -> {
          if (predicate.includesDay(day)
              && predicate.includesDay(previous)
              && !permitted.contains(day)) {
            pooled.addAll(List.of(keys.apply(previous), keys.apply(day)));
          }
        });
    return pooled;
  }

  /** Returns whether the check depends on the dates or tags of the sites outside the scope. */
  boolean needsOtherSites() {
    return !scope.sites().isEmpty()
        && (grouping != null
            || (scope.baskets().limitsBaskets() && !selectPooledSites().isEmpty()));
  }

  private NavigableSet<Long> listDays() {
    NavigableSet<Long> days = new TreeSet<>();
    units.forEach(unit -> days.addAll(unit.countsByDay.keySet()));
    return days;
  }

  private boolean includesSite(String site) {
    return scope.sites().isEmpty() || scope.sites().contains(site);
  }

  private boolean includesUnit(SiteUnit unit) {
    return unit.sites.stream().anyMatch(this::includesSite);
  }

  /** Returns the baskets in scope that are known. */
  public long countBaskets() {
    if (tagIsolation != null && predicate.limitsTags()) {
      List<SiteWindow.TagCounts> sites = List.copyOf(collectTags(this::includesSite).values());
      tagIsolation.checkListed(sites);
      return sites.stream().mapToLong(tagIsolation::countBaskets).sum();
    }
    return scope.baskets().limitsBaskets()
        ? units.stream()
            .filter(this::includesUnit)
            .mapToLong(unit -> sumSelectedDays(unit.countsByDay))
            .sum()
        : windows.keySet().stream()
            .filter(this::includesSite)
            .mapToLong(site -> requireNonNull(windows.get(site)).basketCount())
            .sum();
  }

  /** Returns the known tags of the sites that have baskets and pass {@code siteFilter}. */
  private Map<String, SiteWindow.TagCounts> collectTags(Predicate<String> siteFilter) {
    Map<String, SiteWindow.TagCounts> tags = new TreeMap<>();
    windows.forEach((site, window) -> {
      if (window.basketCount() > 0 && window.dates() != null && siteFilter.test(site)) {
        tags.put(site, window.dates().tags());
      }
    });
    return tags;
  }

  private void checkTags(TagIsolation isolation) {
    Map<String, SiteUnit> unitsBySite = new HashMap<>();
    units.forEach(unit -> unit.sites.forEach(site -> unitsBySite.put(site, unit)));
    Map<String, SiteWindow.TagCounts> tags = collectTags(_ -> true);
    List<SiteWindow.TagCounts> sites = List.copyOf(tags.values());
    List<SiteUnit> siteUnits = tags.keySet().stream().map(unitsBySite::get).toList();
    if (units.stream().allMatch(this::includesUnit)) {
      isolation.checkChain(sites, siteUnits);
    } else {
      isolation.checkSiteGroup(sites, siteUnits);
      List<String> unknownSites = listOtherSitesOfUnknownTags();
      if (!unknownSites.isEmpty()) {
        throw new BordermineException(
            ErrorCode.PERMISSION_DENIED,
            "the tags at %s are unknown, because it does not answer, and an analyst token's siteGroup with tags must be checked against every site"
                .formatted(unknownSites.getFirst()),
            unknownSites);
      }
    }
  }

  /** Returns the sites outside the scope that may have any number of baskets of a named tag. */
  List<String> listOtherSitesOfUnknownTags() {
    return windows.entrySet().stream()
        .filter(site -> tagIsolation != null && !includesSite(site.getKey()))
        .filter(site -> site.getValue().basketCount() > 0 && site.getValue().dates() == null)
        .map(Map.Entry::getKey)
        .toList();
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
          return scope.baskets().limitsBaskets()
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
        || (scope.sites().isEmpty() && !scope.baskets().limitsBaskets())) {
      return false;
    }
    if (counted.getBasketCount() < Math.min(minCount, window.basketCount())) {
      return true;
    }
    SiteWindow.DateCounts dates = window.dates();
    return dates != null
        && counted.sequence() < dates.position().sequence()
        && (tagIsolation != null
            || mayDivideEarlierPeriod(
                dates,
                dates.position().insertedBaskets() - counted.insertedBaskets(),
                dates.position().expiredBaskets() > counted.expiredBaskets()));
  }

  /** Does the same for {@code counts} that were widened from a stored vector of {@code site}. */
  boolean mayIsolateEarlierBaskets(String site, QueryEngine.SiteCounts counts) {
    SiteWindow window = windows.get(site);
    SiteWindow.DateCounts dates = window == null ? null : window.dates();
    CountInterval bounds = counts.basketCountBounds();
    return dates != null
        && counts.basketCount() > 0
        && bounds.computeWidth() > 0
        && (tagIsolation != null
            || (counts.basketCount() != sumSelectedDays(dates.countsByDay())
                && mayDivideEarlierPeriod(
                    dates, bounds.computeWidth(), bounds.lowerBound() < counts.basketCount())));
  }

  private boolean mayDivideEarlierPeriod(
      SiteWindow.DateCounts dates, long insertedCount, boolean hasExpiries) {
    // The weekdays of expired days are unknown.
    return (hasExpiries && predicate.limitsWeekdays())
        || !boundaries.stream()
            .allMatch(
                boundary -> wasPeriodStart(dates, boundary.day(), insertedCount, hasExpiries));
  }

  private long sumSelectedDays(Map<? extends Number, Long> countsByDay) {
    return countsByDay.entrySet().stream()
        .filter(day -> predicate.includesDay(day.getKey().longValue()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /**
   * Returns whether {@code boundary} divided no period before the changes that led to {@code
   * dates}, whichever days those had. A day of {@code minCount} baskets ends a period if as many
   * follow it.
   */
  private boolean wasPeriodStart(
      SiteWindow.DateCounts dates, long boundary, long insertedCount, boolean hasExpiries) {
    return countPeriodMargin(dates, boundary, hasExpiries) - insertedCount >= minCount;
  }

  /** Returns the baskets of the last day before {@code boundary}, or the fewer ones from it on. */
  private static long countPeriodMargin(
      SiteWindow.DateCounts dates, long boundary, boolean hasExpiries) {
    long laterCount = sumDays(dates, boundary, Long.MAX_VALUE);
    OptionalLong lastDay =
        dates.countsByDay().keySet().stream()
            .mapToLong(Integer::longValue)
            .filter(day -> day < boundary)
            .max();
    if (!hasExpiries && (lastDay.isEmpty() || laterCount == 0)) {
      return Long.MAX_VALUE;
    }
    long lastDayCount =
        sumDays(dates, hasExpiries ? boundary - 1 : lastDay.orElseThrow(), boundary);
    return Math.min(lastDayCount, laterCount);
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
        .filter(unit ->
            tagIsolation != null
                || unit.sites.size() > 1
                || boundaries.stream().map(Boundary::day).anyMatch(unit::isDividedAt))
        .flatMap(unit -> unit.sites.stream())
        .collect(Collectors.toSet());
  }

  /** Call it after {@link #checkScope}. */
  public SitePools createPools() {
    return new SitePools(
        units.stream()
            .filter(unit -> unit.sites.size() > 1 && includesUnit(unit))
            .map(unit -> Set.copyOf(unit.sites))
            .toList(),
        site -> {
          SiteWindow window = windows.get(site);
          return (scope.baskets().limitsBaskets() || grouping != null)
              && window != null
              && window.basketCount() > 0
              && window.hasUnknownDates();
        },
        this::listPools);
  }

  private List<Set<String>> listPools(boolean coversUnknownSite) {
    List<Boundary> dividing = new ArrayList<>(boundaries);
    if (grouping != null && grouping.readsDates()) {
      listKeyChanges(day -> grouping.getKey(LocalDate.ofEpochDay(day))).keySet().stream()
          .filter(predicate::includesDay)
          .forEach(day -> dividing.add(new Boundary("groupBy", day)));
    }
    List<Set<String>> pools = new ArrayList<>();
    dividing.forEach(boundary -> pools.add(Set.copyOf(listDividedSites(boundary))));
    if (tagIsolation != null) {
      pools.addAll(
          tagIsolation.listPools(
              units.stream().filter(this::includesUnit).toList(),
              collectTags(this::includesSite),
              grouping != null && grouping.unit() == Grouping.Unit.TAG,
              coversUnknownSite));
    }
    return pools;
  }

  /**
   * Returns the size of the smallest site, day or cell that the scope tells from others. It needs
   * no pool up to that {@code minDisclosedCount}, and is thus permitted.
   */
  public long findSmallestPart() {
    LongStream.Builder sizes = LongStream.builder().add(countBaskets());
    windows.forEach((site, window) -> {
      SiteWindow.DateCounts dates = window.dates();
      if (window.basketCount() > 0) {
        sizes.add(window.basketCount());
      }
      if (tagIsolation != null && window.basketCount() > 0) {
        if (dates == null) {
          sizes.add(0);
        } else {
          dates.tags().cells().forEach(cell -> Arrays.stream(cell.counts()).forEach(sizes::add));
        }
      }
      if (dates != null && includesSite(site)) {
        boundaries.forEach(boundary -> sizes.add(countPeriodMargin(dates, boundary.day(), false)));
      }
    });
    return sizes.build().min().orElseThrow();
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
    if (tagIsolation != null) {
      checkTags(tagIsolation);
    }
    List<Boundary> dividing =
        boundaries.stream().filter(boundary -> !listDividedSites(boundary).isEmpty()).toList();
    if (!dividing.isEmpty()) {
      NavigableSet<Long> days = listDays();
      NavigableSet<Long> permitted = selectPermittedBoundaries(days);
      dividing.forEach(boundary -> checkBoundary(boundary, days, permitted));
    }
  }

  private List<String> listDividedSites(Boundary boundary) {
    return listDividedUnits(boundary.day()).stream()
        .filter(this::includesUnit)
        .flatMap(unit -> unit.sites.stream())
        .sorted()
        .toList();
  }

  private void checkBoundary(
      Boundary boundary, NavigableSet<Long> days, NavigableSet<Long> permitted) {
    long day = requireNonNull(days.ceiling(boundary.day()));
    if (permitted.contains(day)) {
      return;
    }
    List<String> sites = listDividedSites(boundary);
    String isolation =
        "would let an analyst token isolate fewer than %d baskets of site %s"
            .formatted(minCount, sites.getFirst());
    long earlier = requireNonNull(permitted.lower(day));
    long later = requireNonNull(days.lower(requireNonNull(permitted.higher(day)))) + 1;
    int dayOffset = boundary.field().equals("toDate") ? -1 : 0;
    throw new BordermineException(
        ErrorCode.PERMISSION_DENIED,
        boundary.field().endsWith("Date")
            ? "%s %s %s; the nearest permitted dates are %s and %s"
                .formatted(
                    boundary.field(),
                    LocalDate.ofEpochDay(boundary.day() + dayOffset),
                    isolation,
                    LocalDate.ofEpochDay(earlier + dayOffset),
                    LocalDate.ofEpochDay(later + dayOffset))
            : "%s %s; select dates before %s or from %s on, or other sites"
                .formatted(
                    boundary.field(),
                    isolation,
                    LocalDate.ofEpochDay(earlier),
                    LocalDate.ofEpochDay(later)),
        sites);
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
