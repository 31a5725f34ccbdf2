package io.bordermine.systemtests.loading;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The window that a sequence of commands must leave. Each basket has an item that no other has. */
final class LoadingModel {
  /** The {@code id} is 0 without a basket column. */
  record Basket(String site, String date, int id, int item) {
    List<String> getTarget() {
      return List.of(site, date);
    }
  }

  /** One input of the command with the index {@code step}. */
  record Load(String source, int step) {}

  private final Map<Basket, Load> window = new HashMap<>();

  /** The baskets that a correction has removed, with the corrections that are unexpired. */
  private final Map<Basket, Set<Load>> corrections = new HashMap<>();

  Map<Basket, Load> getWindow() {
    return window;
  }

  Map<Integer, Long> countItems() {
    Map<Integer, Long> counts = new TreeMap<>();
    window.keySet().forEach(basket -> counts.merge(basket.item, 1L, Long::sum));
    return counts;
  }

  boolean isOutdated(Basket basket) {
    return !window.containsKey(basket) && !corrections.getOrDefault(basket, Set.of()).isEmpty();
  }

  /** Returns whether the window has other baskets on the sites and dates of {@code baskets}. */
  boolean hasOtherBaskets(Collection<Basket> baskets) {
    Set<List<String>> targets = getTargets(baskets);
    Set<Basket> own = new HashSet<>(baskets);
    return window.keySet().stream()
        .anyMatch(basket -> targets.contains(basket.getTarget()) && !own.contains(basket));
  }

  void addBaskets(Collection<Basket> baskets, Load load) {
    baskets.forEach(basket -> window.putIfAbsent(basket, load));
  }

  void replaceReceipts(Collection<Basket> baskets, Load load) {
    Map<Integer, Basket> basketsById = new HashMap<>();
    baskets.forEach(basket -> basketsById.put(basket.id, basket));
    correctBaskets(old -> !basketsById.getOrDefault(old.id, old).equals(old), load);
    addBaskets(baskets, load);
  }

  void replaceDates(Collection<Basket> baskets, Load load) {
    Set<List<String>> targets = getTargets(baskets);
    corrections.forEach((basket, loads) -> {
      if (targets.contains(basket.getTarget())) {
        loads.add(load);
      }
    });
    correctBaskets(old -> targets.contains(old.getTarget()), load);
    addBaskets(baskets, load);
  }

  void expireSource(String source, Predicate<Basket> filter) {
    window
        .entrySet()
        .removeIf(entry -> entry.getValue().source.equals(source) && filter.test(entry.getKey()));
    corrections.forEach((basket, loads) ->
        loads.removeIf(load -> load.source.equals(source) && filter.test(basket)));
  }

  private void correctBaskets(Predicate<Basket> filter, Load load) {
    for (Basket old : window.keySet().stream().filter(filter).toList()) {
      window.remove(old);
      corrections.computeIfAbsent(old, _ -> new HashSet<>()).add(load);
    }
  }

  private static Set<List<String>> getTargets(Collection<Basket> baskets) {
    return baskets.stream().map(Basket::getTarget).collect(Collectors.toSet());
  }
}
