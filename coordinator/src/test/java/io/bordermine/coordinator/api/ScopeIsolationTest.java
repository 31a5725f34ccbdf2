package io.bordermine.coordinator.api;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.api.disclosure.GroupRestrictions;
import io.bordermine.coordinator.api.disclosure.ScopeIsolation;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.Grouping;
import io.bordermine.core.plan.PlanScope;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks by linear algebra that the permitted scopes of small random chains isolate nothing. */
class ScopeIsolationTest {
  private static final int MIN_COUNT = 3;
  private static final int SITE_COUNT = 3;
  private static final int ALL_SITES = (1 << SITE_COUNT) - 1;
  private static final int DAY_COUNT = 4;
  private static final long[] DAY_SIZES = {0, 0, 1, 1, 2, 2, 3, 9};

  @Test
  void noCombinationOfPermittedScopesCoversFewerThanTheMinimum() {
    assertNoIsolation(ScopeIsolationTest::listPermittedScopes);
  }

  /** The four cells of a site are the values of a tag, pairs of two tags, or a tag on two days. */
  @Test
  void noCombinationOfPermittedTagsSitesAndDatesCoversFewerThanTheMinimum() {
    assertNoIsolation(sizes ->
        listPermittedTagScopes(sizes, 1, List.of(Map.of("a", List.of("0", "1", "2", "")))));
    List<String> first = List.of("0", "0", "1", "1");
    assertNoIsolation(sizes ->
        listPermittedTagScopes(
            sizes,
            1,
            List.of(Map.of("a", first), Map.of("a", first, "b", List.of("0", "1", "0", "1")))));
    assertNoIsolation(sizes -> listPermittedTagScopes(sizes, 2, List.of(Map.of("a", first))));
    assertNoIsolation(sizes ->
        listPermittedTagScopes(sizes, 2, List.of(Map.of("hour", List.of("0", "1", "1", "2")))));
    assertNoIsolation(sizes ->
        listPermittedTagScopes(sizes, 2, List.of(Map.of("a", List.of("0", "1", "1", "2")))));
  }

  @Test
  void answersOfAllOutagesTogetherIsolateNoSiteOrDay() {
    assertNoIsolation(
        100,
        DAY_SIZES,
        sizes -> {
          List<long[]> scopes = new ArrayList<>(listPermittedScopes(sizes));
          Map<String, SiteWindow> windows = createTagWindows(sizes, DAY_COUNT, Map.of());
          for (BasketPredicate dates : listPredicates()) {
            for (int absent = 1; absent < ALL_SITES; absent++) {
              for (boolean isKnown : new boolean[] {true, false}) {
                findShownCells(
                        sizes,
                        windows,
                        dates,
                        absent,
                        isKnown,
                        cell -> dates.includesDay(cell % DAY_COUNT))
                    .ifPresent(scopes::add);
              }
            }
          }
          return scopes;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void answersOfAllOutagesTogetherIsolateNoTagValue(int dayCount) {
    List<String> values = dayCount == 1 ? List.of("0", "1", "2", "") : List.of("0", "0", "1", "1");
    Map<String, List<String>> layout = Map.of("a", values);
    int[] shownCount = {0};
    assertNoIsolation(
        600,
        new long[] {0, 0, 1, 2, 3, 3, 9, 9, 9, 9},
        sizes -> {
          List<long[]> scopes =
              new ArrayList<>(listPermittedTagScopes(sizes, dayCount, List.of(layout)));
          Map<String, SiteWindow> windows = createTagWindows(sizes, dayCount, layout);
          for (long days = 1; days < 1 << dayCount; days++) {
            for (String selection : List.of("0", "1", "2", "01", "02", "12", "012")) {
              BasketPredicate predicate =
                  selectWeekdays(days)
                      .withTags(
                          Map.of("a", selection.chars().mapToObj(Character::toString).toList()));
              IntPredicate isSelected =
                  cell ->
                      predicate.includesDay(cell % dayCount)
                          && !values.get(cell % DAY_COUNT).isEmpty()
                          && selection.contains(values.get(cell % DAY_COUNT));
              for (int absent = 1; absent < ALL_SITES; absent++) {
                for (boolean isKnown : new boolean[] {true, false}) {
                  findShownCells(sizes, windows, predicate, absent, isKnown, isSelected)
                      .filter(cells -> LongStream.of(cells).sum() > 0)
                      .ifPresent(cells -> {
                        scopes.add(cells);
                        shownCount[0]++;
                      });
                }
              }
            }
          }
          return scopes;
        });
    assertTrue(shownCount[0] > 2000, "answers with counts: " + shownCount[0]);
  }

  /** Returns what the chain's scopes of {@code layout} show, with all sites and in each outage. */
  private static List<long[]> listShownTagCells(long[] sizes, Map<String, List<String>> layout) {
    List<long[]> scopes = new ArrayList<>();
    Map<String, SiteWindow> windows = createTagWindows(sizes, 1, layout);
    for (long cells = 1; cells < 1 << DAY_COUNT; cells++) {
      BitSet selected = BitSet.valueOf(new long[] {cells});
      Map<String, List<String>> tags = new TreeMap<>();
      layout.forEach(
          (name, values) -> tags.put(name, selected.stream().mapToObj(values::get).toList()));
      IntPredicate isSelected =
          cell ->
              tags.entrySet().stream()
                  .allMatch(tag ->
                      tag.getValue()
                          .contains(
                              requireNonNull(layout.get(tag.getKey())).get(cell % DAY_COUNT)));
      for (int absent = 0; absent < ALL_SITES; absent++) {
        findShownCells(sizes, windows, BasketPredicate.ALL.withTags(tags), absent, true, isSelected)
            .ifPresent(scopes::add);
      }
    }
    return scopes;
  }

  private static List<long[]> listShownCardsAndLanes(long[] sizes) {
    List<String> cards = List.of("gold", "gold", "plain", "plain");
    List<long[]> scopes = listShownTagCells(sizes, Map.of("card", cards));
    scopes.addAll(
        listShownTagCells(
            sizes, Map.of("card", cards, "lane", List.of("self", "till", "self", "till"))));
    return scopes;
  }

  @Test
  void severalTagsDoNotDivideThePoolOfOne() {
    long[] sizes = {1, 0, 9, 0, 0, 9, 0, 9, 9, 9, 9, 9};
    assertNoIsolation(sizes, listShownCardsAndLanes(sizes));
  }

  @Test
  void outageOfOneTagDoesNotDivideThePoolOfSeveral() {
    // Only the first site has gold at a till. Its gold is shown, as it is no small cell.
    long[] sizes = {1, 9, 9, 0, 9, 0, 9, 0, 9, 0, 9, 0};
    List<long[]> scopes = listShownCardsAndLanes(sizes);
    assertNotEquals(
        computeRank(scopes, 0),
        computeRank(scopes, 1),
        "S1167 no longer shows: make this a plain test and remove its known issue");
    abort("known bug S1167: a site's count of one tag, minus the chain's of two, is one basket");
  }

  @Test
  void poolOfADateDoesNotDependOnOtherDates() {
    BasketPredicate predicate = selectWeekdays(1).withTags(Map.of("a", List.of("0")));
    for (long otherCount : new long[] {3, 100}) {
      long[] sizes = {1, 3, 9, 3, 9, 9, 9, 9, 5, otherCount, 5, 3};
      var isolation =
          new ScopeIsolation(
              new QueryEngine.Scope(Set.of(), new PlanScope(predicate, null)),
              createTagWindows(sizes, 2, Map.of("a", List.of("0", "0", "1", "1"))),
              MIN_COUNT);
      isolation.checkScope();
      assertEquals(Set.of("s0", "s2"), isolation.createPools().selectWithheldSites(Set.of("s0")));
    }
  }

  /**
   * Returns the cells whose sum the chain's bounds show without the sites in the bit mask {@code
   * absent}, or nothing if the scope is refused.
   */
  private static Optional<long[]> findShownCells(
      long[] sizes,
      Map<String, SiteWindow> windows,
      BasketPredicate predicate,
      int absent,
      boolean isKnown,
      IntPredicate isSelected) {
    Set<String> missing = new HashSet<>();
    BitSet.valueOf(new long[] {absent}).stream().forEach(site -> missing.add("s" + site));
    Map<String, SiteWindow> reported = new TreeMap<>(windows);
    reported.replaceAll((site, window) ->
        missing.contains(site)
            ? new SiteWindow(window.basketCount(), isKnown ? window.dates() : null, false)
            : window);
    var isolation =
        new ScopeIsolation(
            new QueryEngine.Scope(Set.of(), new PlanScope(predicate, null)), reported, MIN_COUNT);
    if (!isPermitted(isolation)) {
      return Optional.empty();
    }
    missing.addAll(isolation.createPools().selectWithheldSites(missing));
    return Optional.of(
        selectCells(sizes, isSelected.and(cell -> !missing.contains("s" + cell / DAY_COUNT))));
  }

  @Test
  void scopeIsPermittedUpToItsSmallestPart() {
    var random = new SplittableRandom(1);
    Map<String, List<String>> layout = Map.of("a", List.of("0", "0", "1", "1"));
    for (int chain = 0; chain < 300; chain++) {
      long[] sizes = random.longs(SITE_COUNT * DAY_COUNT, 0, 20).toArray();
      for (BasketPredicate dates : listPredicates()) {
        for (boolean hasTags : new boolean[] {true, false}) {
          var scope =
              new QueryEngine.Scope(
                  random.nextBoolean() ? Set.of() : Set.of("s0"),
                  new PlanScope(hasTags ? dates.withTags(Map.of("a", List.of("0"))) : dates, null));
          Map<String, SiteWindow> windows =
              createTagWindows(sizes, hasTags ? 2 : DAY_COUNT, hasTags ? layout : Map.of());
          long smallestPart = new ScopeIsolation(scope, windows, 2).findSmallestPart();
          for (long minCount = 2; minCount <= smallestPart; minCount++) {
            new ScopeIsolation(scope, windows, minCount).checkScope();
          }
        }
      }
    }
  }

  @Test
  void oneSiteGroupWithATagIsolatesNoSmallCells() {
    long[] sizes = {1, 9, 9, 9, 3, 0, 9, 0, 1, 9, 0, 9};
    List<Map<String, List<String>>> layouts = List.of(Map.of("a", List.of("x", "y", "w", "")));
    List<long[]> scopes = new ArrayList<>(listPermittedTagScopes(sizes, 1, layouts));
    scopes.addAll(listPermittedTagScopes(sizes, 1, layouts, 0b001));
    assertNoIsolation(sizes, scopes);
  }

  /** Every set of sites is a site group. */
  @Test
  void noCombinationOfPermittedTagsAndSiteGroupsCoversFewerThanTheMinimum() {
    for (int dayCount : new int[] {1, 2}) {
      for (List<String> values : List.of(List.of("0", "1", "2", ""), List.of("0", "0", "1", "1"))) {
        List<Map<String, List<String>>> layouts = List.of(Map.of("a", values));
        assertNoIsolation(
            300,
            new long[] {0, 0, 1, 2, 3, 3, 9, 9, 9, 9},
            sizes ->
                IntStream.range(1, ALL_SITES + 1)
                    .mapToObj(group -> listPermittedTagScopes(sizes, dayCount, layouts, group))
                    .flatMap(List::stream)
                    .toList());
      }
    }
  }

  @Test
  void siteGroupWithATagIsRefusedOnlyOnDatesWithASmallCell() {
    Map<String, List<String>> layout = Map.of("a", List.of("0", "0", "1", "1"));
    long[] sizes = {3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3};
    LongPredicate permitsDays =
        days ->
            isPermitted(
                new QueryEngine.Scope(
                    Set.of("s0"),
                    new PlanScope(selectWeekdays(days).withTags(Map.of("a", List.of("0"))), null)),
                createTagWindows(sizes, 2, layout));
    assertEquals(List.of(1L, 2L, 3L), LongStream.of(1, 2, 3).filter(permitsDays).boxed().toList());
    // A cell of the second day, at a site outside the group.
    sizes[11] = 1;
    assertEquals(List.of(1L), LongStream.of(1, 2, 3).filter(permitsDays).boxed().toList());
  }

  /** Regression test of S183: moves the baskets of a small cell to a value that its date lacks. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "hour"})
  void noOutcomeDependsOnTheValueOfASmallCell(String name) {
    var random = new SplittableRandom(1);
    int permittedCount = 0;
    for (int chain = 0; chain < 300; chain++) {
      long[] sizes =
          random
              .ints(SITE_COUNT * DAY_COUNT, 0, DAY_SIZES.length)
              .mapToLong(index -> DAY_SIZES[index])
              .toArray();
      // The last cell of each site is on the second day, and together they are small.
      IntStream.range(0, SITE_COUNT).forEach(site -> sizes[site * DAY_COUNT + 3] = 0);
      sizes[3] = random.nextLong(1, MIN_COUNT);
      List<String> expected = listOutcomes(sizes, name, "3");
      assertEquals(expected, listOutcomes(sizes, name, "4"), Arrays.toString(sizes));
      assertEquals(expected, listOutcomes(sizes, name, "0"), Arrays.toString(sizes));
      permittedCount +=
          (int) expected.stream().filter(outcome -> outcome.startsWith("baskets")).count();
    }
    assertTrue(permittedCount > 1000, "permitted scopes: " + permittedCount);
  }

  /** Returns the error or the basket count of each set of days and values, then the groups. */
  private static List<String> listOutcomes(long[] sizes, String name, String smallValue) {
    List<String> values = List.of("0", "1", "1", smallValue);
    Map<String, SiteWindow> windows = createTagWindows(sizes, 2, Map.of(name, values));
    List<String> outcomes = new ArrayList<>();
    for (long days = 1; days < 4; days++) {
      BasketPredicate dates = selectWeekdays(days);
      // The last bit stands for the hours from 5 on.
      for (int bits = 1; bits < 1 << 6; bits++) {
        int mask = bits;
        List<String> selected =
            IntStream.range(0, 24)
                .filter(value -> (mask >> Math.min(value, 5) & 1) == 1)
                .mapToObj(Integer::toString)
                .toList();
        var isolation =
            new ScopeIsolation(
                new QueryEngine.Scope(
                    Set.of(), new PlanScope(dates.withTags(Map.of(name, selected)), null)),
                windows,
                MIN_COUNT);
        try {
          isolation.checkScope();
          outcomes.add("baskets: " + isolation.countBaskets());
        } catch (BordermineException e) {
          outcomes.add(e.toString());
        }
      }
      var grouped =
          new ScopeIsolation(
              new QueryEngine.Scope(Set.of(), new PlanScope(dates, null)),
              Grouping.parse("groupBy", "tag:" + name),
              windows,
              MIN_COUNT);
      if (isPermitted(grouped)) {
        List<String> keys =
            listKeys(
                sizes, cell -> dates.includesDay(cell % 2), cell -> values.get(cell % DAY_COUNT));
        GroupRestrictions groups = grouped.restrictGroups(keys);
        keys.stream()
            .sorted()
            .filter(key -> !groups.omittedKeys().contains(key))
            .forEach(key -> outcomes.add(key + " is pooled: " + groups.pooledKeys().contains(key)));
      }
    }
    return outcomes;
  }

  @Test
  void smallCellsAtSomeSitesRefuseNoTag() {
    long[] sizes = {9, 9, 1, 0, 1, 1, 1, 9, 2, 9, 1, 9};
    assertEquals(
        7 + 15 + 4,
        listPermittedTagScopes(sizes, 1, List.of(Map.of("a", List.of("0", "1", "2", "3")))).size());
  }

  private static List<long[]> listPermittedTagScopes(
      long[] sizes, int dayCount, List<Map<String, List<String>>> layouts) {
    return listPermittedTagScopes(sizes, dayCount, layouts, ALL_SITES);
  }

  /**
   * Each of {@code layouts} names the tags of some scopes, with their values in each cell of a
   * site. The day of a cell is its index modulo {@code dayCount}. The scopes with tags have the
   * sites in the bit mask {@code siteGroup}.
   */
  private static List<long[]> listPermittedTagScopes(
      long[] sizes, int dayCount, List<Map<String, List<String>>> layouts, int siteGroup) {
    IntPredicate inGroup = cell -> (siteGroup >> (cell / DAY_COUNT) & 1) == 1;
    Set<String> groupSites =
        IntStream.range(0, SITE_COUNT)
            .filter(site -> siteGroup != ALL_SITES && inGroup.test(site * DAY_COUNT))
            .mapToObj(site -> "s" + site)
            .collect(Collectors.toSet());
    List<long[]> permitted = new ArrayList<>();
    for (long days = 1; days < 1 << dayCount; days++) {
      BasketPredicate dates = selectWeekdays(days);
      IntPredicate hasDate = cell -> dates.includesDay(cell % dayCount);
      for (long sites = 1; sites < 1 << SITE_COUNT; sites++) {
        BitSet selected = BitSet.valueOf(new long[] {sites});
        var scope =
            new QueryEngine.Scope(
                selected.stream().mapToObj(site -> "s" + site).collect(Collectors.toSet()),
                new PlanScope(dates, null));
        if (isPermitted(scope, createTagWindows(sizes, dayCount, Map.of()))) {
          permitted.add(selectCells(sizes, hasDate.and(cell -> selected.get(cell / DAY_COUNT))));
        }
      }
      Map<String, List<String>> firstLayout = layouts.getFirst();
      String groupedTag = firstLayout.keySet().iterator().next();
      var groupScope = new QueryEngine.Scope(groupSites, new PlanScope(dates, null));
      permitted.addAll(
          listShownGroups(
              groupScope,
              "tag:" + groupedTag,
              createTagWindows(sizes, dayCount, firstLayout),
              sizes,
              hasDate.and(inGroup),
              cell -> requireNonNull(firstLayout.get(groupedTag)).get(cell % DAY_COUNT)));
      for (Map<String, List<String>> layout : layouts) {
        for (long cells = 1; cells < 1 << DAY_COUNT; cells++) {
          BitSet selected = BitSet.valueOf(new long[] {cells});
          Map<String, List<String>> tags = new TreeMap<>();
          layout.forEach(
              (name, values) -> tags.put(name, selected.stream().mapToObj(values::get).toList()));
          // With the hours that no cell has, a scope can select all small cells of a date.
          if (cells % 2 == 1) {
            tags.computeIfPresent(
                "hour",
                (_, hours) ->
                    Stream.concat(
                            hours.stream(), IntStream.range(3, 24).mapToObj(Integer::toString))
                        .toList());
          }
          if (tags.values().stream().noneMatch(values -> values.contains(""))
              && isPermitted(
                  new QueryEngine.Scope(groupSites, new PlanScope(dates.withTags(tags), null)),
                  createTagWindows(sizes, dayCount, layout))) {
            permitted.add(
                selectCells(
                    sizes,
                    hasDate
                        .and(inGroup)
                        .and(cell ->
                            tags.entrySet().stream()
                                .allMatch(tag ->
                                    tag.getValue()
                                        .contains(
                                            requireNonNull(layout.get(tag.getKey()))
                                                .get(cell % DAY_COUNT))))));
          }
        }
      }
    }
    return permitted;
  }

  /** Returns each group that a permitted scope shows, with the pooled ones as one. */
  private static List<long[]> listShownGroups(
      QueryEngine.Scope scope,
      String groupBy,
      Map<String, SiteWindow> windows,
      long[] sizes,
      IntPredicate inScope,
      IntFunction<String> keys) {
    var isolation =
        new ScopeIsolation(scope, Grouping.parse("groupBy", groupBy), windows, MIN_COUNT);
    if (!isPermitted(isolation)) {
      return List.of();
    }
    Set<String> pooled = isolation.restrictGroups(listKeys(sizes, inScope, keys)).pooledKeys();
    IntFunction<String> shownKeys =
        cell -> pooled.contains(keys.apply(cell)) ? "pool" : keys.apply(cell);
    return IntStream.range(0, sizes.length)
        .filter(inScope)
        .mapToObj(shownKeys)
        .distinct()
        .map(key -> selectCells(sizes, inScope.and(cell -> shownKeys.apply(cell).equals(key))))
        .toList();
  }

  private static List<String> listKeys(
      long[] sizes, IntPredicate inScope, IntFunction<String> keys) {
    return IntStream.range(0, sizes.length)
        .filter(cell -> sizes[cell] > 0)
        .filter(inScope)
        .mapToObj(keys)
        .distinct()
        .toList();
  }

  private static long[] selectCells(long[] sizes, IntPredicate selected) {
    return IntStream.range(0, sizes.length)
        .mapToLong(cell -> selected.test(cell) ? Long.signum(sizes[cell]) : 0)
        .toArray();
  }

  private static Map<String, SiteWindow> createTagWindows(
      long[] sizes, int dayCount, Map<String, List<String>> layout) {
    Map<String, SiteWindow> windows = new TreeMap<>();
    for (int site = 0; site < SITE_COUNT; site++) {
      Map<Integer, Long> countsByDay = new TreeMap<>();
      List<SiteWindow.Cell> cells = new ArrayList<>();
      for (int cell = 0; cell < DAY_COUNT; cell++) {
        int index = cell;
        long size = sizes[site * DAY_COUNT + cell];
        if (size > 0) {
          countsByDay.merge(cell % dayCount, size, Long::sum);
          cells.add(
              new SiteWindow.Cell(
                  new TreeMap<>(layout).values().stream().map(values -> values.get(index)).toList(),
                  new int[] {cell % dayCount},
                  new int[] {(int) size}));
        }
      }
      long basketCount = countsByDay.values().stream().mapToLong(Long::longValue).sum();
      windows.put(
          "s" + site,
          new SiteWindow(
              basketCount,
              new SiteWindow.DateCounts(
                  new SitePosition(1, 0, basketCount, 0),
                  countsByDay,
                  new SiteWindow.TagCounts(Map.of(), Map.of(), cells, false)),
              true));
    }
    return windows;
  }

  private static void assertNoIsolation(Function<long[], List<long[]>> permittedScopes) {
    assertNoIsolation(1000, DAY_SIZES, permittedScopes);
  }

  private static void assertNoIsolation(
      int chainCount, long[] cellSizes, Function<long[], List<long[]>> permittedScopes) {
    var random = new SplittableRandom(1);
    for (int chain = 0; chain < chainCount; chain++) {
      long[] sizes =
          random
              .ints(SITE_COUNT * DAY_COUNT, 0, cellSizes.length)
              .mapToLong(index -> cellSizes[index])
              .toArray();
      assertNoIsolation(sizes, permittedScopes.apply(sizes));
    }
  }

  private static void assertNoIsolation(long[] sizes, List<long[]> scopes) {
    int rank = computeRank(scopes, 0);
    for (int cells = 1; cells < 1 << sizes.length; cells++) {
      int mask = cells;
      int[] selected =
          IntStream.range(0, sizes.length).filter(cell -> (mask >> cell & 1) == 1).toArray();
      // The rank falls without some cells exactly if a combination is 0 outside them.
      if (IntStream.of(selected).allMatch(cell -> sizes[cell] > 0)
          && IntStream.of(selected).mapToLong(cell -> sizes[cell]).sum() < MIN_COUNT) {
        assertEquals(
            rank,
            computeRank(scopes, cells),
            () -> Arrays.toString(selected) + " of " + Arrays.toString(sizes));
      }
    }
  }

  @Test
  void earlierCountsAreAcceptedOnlyIfTheirScopeWasPermitted() {
    var random = new SplittableRandom(1);
    int[] acceptedCounts = new int[2];
    for (int history = 0; history < 20_000; history++) {
      Map<Integer, Long> days = new TreeMap<>();
      IntStream.range(0, 5).forEach(_ -> days.put(random.nextInt(6), random.nextLong(1, 10)));
      long basketCount = days.values().stream().mapToLong(Long::longValue).sum();
      var earlier = new SitePosition(1, 0, basketCount, 0);
      Map<String, SiteWindow> earlierWindows =
          ApiFixture.createWindows(Map.of("a", Map.copyOf(days)));
      long expiredCount = Optional.ofNullable(days.remove(random.nextInt(12))).orElse(0L);
      long insertedCount = random.nextLong(1, 5);
      days.merge(random.nextInt(6), insertedCount, Long::sum);
      var later = new SitePosition(2, 0, basketCount + insertedCount, expiredCount);
      var window =
          new SiteWindow(later.getBasketCount(), new SiteWindow.DateCounts(later, days), true);
      for (BasketPredicate predicate :
          List.of(
              BasketPredicate.ofDates(null, LocalDate.ofEpochDay(random.nextInt(6))),
              selectWeekdays(history % 63 + 1))) {
        var scope = new QueryEngine.Scope(Set.of(), new PlanScope(predicate, null));
        if (!new ScopeIsolation(scope, Map.of("a", window), MIN_COUNT)
            .mayIsolateEarlierBaskets("a", earlier)) {
          new ScopeIsolation(scope, earlierWindows, MIN_COUNT).checkScope();
          acceptedCounts[predicate.isDateRange() ? 0 : 1]++;
        }
      }
    }
    assertTrue(
        acceptedCounts[0] > 5000 && acceptedCounts[1] > 1000, Arrays.toString(acceptedCounts));
  }

  @Test
  void chainWithoutSmallDaysPermitsEveryScope() {
    long[] sizes = new long[SITE_COUNT * DAY_COUNT];
    Arrays.fill(sizes, MIN_COUNT);
    assertEquals(7 * (10 + 15 + 4 + 3), listPermittedScopes(sizes).size());
  }

  /** Returns each scope as a vector with a 1 for each of its nonempty cells. */
  private static List<long[]> listPermittedScopes(long[] sizes) {
    Map<String, Map<Integer, Long>> countsByDay = new TreeMap<>();
    for (int cell = 0; cell < sizes.length; cell++) {
      Map<Integer, Long> days =
          countsByDay.computeIfAbsent("s" + cell / DAY_COUNT, _ -> new TreeMap<>());
      if (sizes[cell] > 0) {
        days.put(cell % DAY_COUNT, sizes[cell]);
      }
    }
    List<long[]> permitted = new ArrayList<>();
    for (int sites = 1; sites < 1 << SITE_COUNT; sites++) {
      for (BasketPredicate predicate : listPredicates()) {
        long[] vector = new long[sizes.length];
        Set<String> names = new HashSet<>();
        for (int cell = 0; cell < sizes.length; cell++) {
          if ((sites >> (cell / DAY_COUNT) & 1) == 1) {
            names.add("s" + cell / DAY_COUNT);
            vector[cell] = predicate.includesDay(cell % DAY_COUNT) ? Long.signum(sizes[cell]) : 0;
          }
        }
        if (isPermitted(
            new QueryEngine.Scope(names, new PlanScope(predicate, null)),
            ApiFixture.createWindows(countsByDay))) {
          permitted.add(vector);
        }
        if (predicate.equals(selectWeekdays(0b1111)) || predicate.equals(selectWeekdays(0b1011))) {
          permitted.addAll(
              listShownGroups(
                  new QueryEngine.Scope(names, new PlanScope(predicate, null)),
                  "day",
                  ApiFixture.createWindows(countsByDay),
                  sizes,
                  cell -> vector[cell] > 0,
                  cell -> LocalDate.ofEpochDay(cell % DAY_COUNT).toString()));
        }
      }
    }
    return permitted;
  }

  /** Returns each range of the days, and each set of their weekdays. */
  private static List<BasketPredicate> listPredicates() {
    List<BasketPredicate> predicates = new ArrayList<>();
    for (int first = 0; first < DAY_COUNT; first++) {
      for (int last = first; last < DAY_COUNT; last++) {
        predicates.add(
            BasketPredicate.ofDates(LocalDate.ofEpochDay(first), LocalDate.ofEpochDay(last)));
      }
    }
    for (long days = 1; days < 1 << DAY_COUNT; days++) {
      predicates.add(selectWeekdays(days));
    }
    return predicates;
  }

  private static BasketPredicate selectWeekdays(long epochDayMask) {
    return BasketPredicate.ALL.withWeekdays(
        BitSet.valueOf(new long[] {epochDayMask}).stream()
            .mapToObj(day -> LocalDate.ofEpochDay(day).getDayOfWeek())
            .collect(Collectors.toSet()));
  }

  private static boolean isPermitted(QueryEngine.Scope scope, Map<String, SiteWindow> windows) {
    return isPermitted(new ScopeIsolation(scope, windows, MIN_COUNT));
  }

  private static boolean isPermitted(ScopeIsolation isolation) {
    try {
      isolation.checkScope();
      return isolation.countBaskets() >= MIN_COUNT;
    } catch (BordermineException e) {
      assertEquals(ErrorCode.PERMISSION_DENIED, e.getCode());
      return false;
    }
  }

  /** Uses fraction-free Gaussian elimination, without the columns in {@code omittedCells}. */
  private static int computeRank(List<long[]> vectors, int omittedCells) {
    List<long[]> rows = new ArrayList<>(vectors.stream().map(long[]::clone).toList());
    long divisor = 1;
    for (int cell = 0; cell < SITE_COUNT * DAY_COUNT; cell++) {
      int column = cell;
      Optional<long[]> pivot = rows.stream().filter(row -> row[column] != 0).findFirst();
      if (pivot.isPresent() && (omittedCells >> cell & 1) == 0) {
        long[] pivotRow = pivot.get();
        rows.remove(pivotRow);
        for (long[] row : rows) {
          long factor = row[column];
          for (int index = 0; index < row.length; index++) {
            row[index] = (row[index] * pivotRow[column] - pivotRow[index] * factor) / divisor;
          }
        }
        divisor = pivotRow[column];
      }
    }
    return vectors.size() - rows.size();
  }
}
