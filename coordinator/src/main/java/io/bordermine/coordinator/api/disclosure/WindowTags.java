package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.TagRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What the windows of the sites say about the tags of one scope. */
record WindowTags(QueryEngine.Scope scope, Map<String, SiteWindow> windows) {
  /**
   * Fails with {@code INVALID_ARGUMENT} if no site in scope has a tag or value of {@code
   * requested}. A site whose latest baskets are unknown may have any. A restricted {@code
   * disclosure} takes a value that is small on every date for an unknown one.
   */
  void checkStored(Map<String, Set<String>> requested, Disclosure disclosure) {
    List<SiteWindow.TagCounts> sites = new ArrayList<>();
    for (Map.Entry<String, SiteWindow> site : windows.entrySet()) {
      SiteWindow window = site.getValue();
      SiteWindow.DateCounts dates = window.dates();
      if (!scope.sites().isEmpty() && !scope.sites().contains(site.getKey())) {
        continue;
      }
      if (window.hasUnknownDates()) {
        return;
      }
      if (dates != null) {
        sites.add(dates.tags());
      }
    }
    String owner = scope.sites().isEmpty() ? "the chain" : "the scope";
    Map<String, Set<String>> stored = new HashMap<>();
    if (disclosure.equals(Disclosure.UNRESTRICTED)) {
      sites.forEach(site ->
          site.valuesByName()
              .forEach((name, values) ->
                  stored.computeIfAbsent(name, _ -> new HashSet<>()).addAll(values)));
      TagRules.checkStored(requested, stored, owner + " has no basket", /* listsValues= */ true);
    } else if (sites.stream().noneMatch(SiteWindow.TagCounts::omitsCells)) {
      long minCount = disclosure.minDisclosedCount();
      List<String> names = requested.keySet().stream().sorted().toList();
      for (int tag = 0; tag < names.size(); tag++) {
        stored.put(names.get(tag), TagIsolation.listLargeValues(sites, tag, _ -> true, minCount));
      }
      TagRules.checkStored(
          requested,
          stored,
          "%s has no date with %d baskets".formatted(owner, minCount),
          /* listsValues= */ false);
    }
  }

  /** Returns whether the tags of each site of {@code cut} are known at its position. */
  boolean describesCut(Cut cut) {
    return cut.positions().entrySet().stream()
        .allMatch(site -> site.getValue().equals(getDates(site.getKey()).position()));
  }

  /** Returns these windows with those of {@code others} that have dates. */
  WindowTags addWindows(Map<String, SiteWindow> others) {
    Map<String, SiteWindow> merged = new HashMap<>(windows);
    others.forEach((site, window) -> {
      if (window.dates() != null) {
        merged.put(site, window);
      }
    });
    return new WindowTags(scope, merged);
  }

  /** Returns the fields of a reply that state the baskets at {@code cut} that lack a tag. */
  Map<String, Object> describeUntagged(Cut cut) {
    long knownCount = 0;
    CountInterval bounds = CountInterval.ofCount(0);
    for (Map.Entry<String, SitePosition> site : cut.positions().entrySet()) {
      SitePosition position = site.getValue();
      SiteWindow.DateCounts dates = getDates(site.getKey());
      long count =
          dates.tags().untaggedByDay().entrySet().stream()
              .filter(day -> scope.baskets().predicate().includesDay(day.getKey()))
              .mapToLong(Map.Entry::getValue)
              .sum();
      // The dates may be of an earlier or a later position.
      long insertedCount = position.insertedBaskets() - dates.position().insertedBaskets();
      long expiredCount = position.expiredBaskets() - dates.position().expiredBaskets();
      long upper =
          Math.min(
              position.getBasketCount(),
              count + Math.max(0, insertedCount) + Math.max(0, -expiredCount));
      long lower =
          Math.clamp(count - Math.max(0, expiredCount) - Math.max(0, -insertedCount), 0, upper);
      knownCount += Math.min(count, upper);
      bounds = bounds.add(new CountInterval(lower, upper));
    }
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("untaggedBasketCount", knownCount));
    if (bounds.computeWidth() > 0) {
      fields.put("untaggedBasketCountBounds", bounds);
    }
    return fields;
  }

  private SiteWindow.DateCounts getDates(String site) {
    SiteWindow window = windows.get(site);
    return Objects.requireNonNullElse(
        window == null ? null : window.dates(),
        new SiteWindow.DateCounts(SitePosition.ORIGIN, Map.of()));
  }
}
