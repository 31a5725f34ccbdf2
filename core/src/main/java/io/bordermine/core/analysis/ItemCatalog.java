package io.bordermine.core.analysis;

import io.bordermine.core.Surrogates;
import io.bordermine.core.Validation;
import io.bordermine.core.WeakCache;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Immutable display names of items, and their values at each level. */
public final class ItemCatalog {
  public static final ItemCatalog EMPTY = new ItemCatalog(List.of());

  public static final String CATEGORY_LEVEL = "category";

  private static final int MAX_SUGGESTION_COUNT = 5;
  private static final int MAX_CACHED_VIEW_COUNT = 8;

  private final Map<String, Item> itemsByCode;
  private final WeakCache<String[], String[]> namesByCodes;
  private final boolean levelValues;
  private final Set<String> categories;

  /** Whether a saved level knows only the categories of its values. */
  private boolean lacksEmptyCategories;

  private final Map<String, Set<String>> categoriesByMixedValue;
  private final SortedSet<String> levelNames;
  private final CatalogMatches fixedMatches;
  private final Map<String, Level> levelsByName = new ConcurrentHashMap<>();

  // Each view has the size of the catalog, and no budget, so the collector may clear it.
  private final Map<ItemView, SoftReference<Level>> groupedLevels = new ConcurrentHashMap<>();
  private final Map<ItemView, SoftReference<ItemCatalog>> catalogsWithGroups =
      new ConcurrentHashMap<>();

  /**
   * The item group that counts in place of each code, in a catalog without {@link #levelValues}.
   */
  private final Map<String, String> groupsByCode;

  /**
   * One item.
   *
   * @param code its text in baskets
   * @param levels its non-empty values at the levels other than {@code category}
   */
  public record Item(
      String code, @Nullable String name, @Nullable String category, Map<String, String> levels) {
    public Item {
      // The items that release 0.1.0 stored have no levels.
      levels = levels == null ? Map.of() : escapeValues(levels);
      // Earlier releases stored unpaired surrogates, which cannot be sent to a site.
      code = Surrogates.escapeUnpaired(code);
      category = category == null ? null : Surrogates.escapeUnpaired(category);
    }

    private static Map<String, String> escapeValues(Map<String, String> levels) {
      return levels.entrySet().stream()
          .collect(
              Collectors.toUnmodifiableMap(
                  Map.Entry::getKey, level -> Surrogates.escapeUnpaired(level.getValue())));
    }

    public Item(String code, @Nullable String name, @Nullable String category) {
      this(code, name, category, Map.of());
    }

    private String getValue(String level) {
      return Objects.requireNonNullElse(
          level.equals(CATEGORY_LEVEL) ? category : levels.get(level), "");
    }
  }

  /**
   * One level.
   *
   * @param values has each value as an item, with the category of most of its items
   */
  public record Level(ItemMapping mapping, ItemCatalog values) {}

  public ItemCatalog(List<Item> items) {
    this(items, false);
  }

  /** With {@code levelValues}, the {@code items} are all values of a level. */
  public ItemCatalog(List<Item> items, boolean levelValues) {
    this.levelValues = levelValues;
    itemsByCode = new LinkedHashMap<>();
    namesByCodes =
        new WeakCache<>(codes -> Arrays.stream(codes).map(this::getName).toArray(String[]::new));
    categories = new HashSet<>();
    categoriesByMixedValue = new HashMap<>();
    levelNames = new TreeSet<>();
    fixedMatches = CatalogMatches.NONE;
    groupsByCode = new HashMap<>();
    for (Item item : items) {
      if (item.category() != null && !item.category().isEmpty()) {
        categories.add(item.category());
        levelNames.add(CATEGORY_LEVEL);
      }
      levelNames.addAll(item.levels().keySet());
      Item previous = itemsByCode.put(item.code(), item);
      if (previous != null && !previous.equals(item)) {
        throw Validation.createError(
            "the catalog has two different entries for code '" + item.code() + "'");
      }
    }
  }

  private ItemCatalog(ItemCatalog source, CatalogMatches fixedMatches) {
    levelValues = source.levelValues;
    itemsByCode = source.itemsByCode;
    namesByCodes = source.namesByCodes;
    categories = source.categories;
    categoriesByMixedValue = source.categoriesByMixedValue;
    levelNames = source.levelNames;
    groupsByCode = source.groupsByCode;
    this.fixedMatches = fixedMatches;
  }

  /**
   * Returns this catalog, except that filters take {@code matches} for its categories and words.
   */
  public ItemCatalog withFixedMatches(CatalogMatches matches) {
    return new ItemCatalog(this, matches);
  }

  CatalogMatches getFixedMatches() {
    return fixedMatches;
  }

  /** Catalogs are cache keys, so their items are compared by identity. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(Object other) {
    return other instanceof ItemCatalog catalog
        && itemsByCode == catalog.itemsByCode
        && fixedMatches.equals(catalog.fixedMatches);
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(itemsByCode);
  }

  public List<Item> getItems() {
    return List.copyOf(itemsByCode.values());
  }

  public boolean hasLevelValues() {
    return levelValues;
  }

  public int getItemCount() {
    return itemsByCode.size();
  }

  public List<String> getLevelNames() {
    return List.copyOf(levelNames);
  }

  /** Fails unless an item has a value at the level {@code name}. */
  public Level getLevel(String name) {
    if (!levelNames.contains(name)) {
      throw Validation.createError(
          "level is '%.100s', but the catalog has %s"
              .formatted(
                  name, levelNames.isEmpty() ? "no levels" : "only the levels " + levelNames));
    }
    return levelsByName.computeIfAbsent(name, _ -> createLevel(name, Map.of()));
  }

  public PlanScope createScope(BasketPredicate predicate, ItemView view) {
    return new PlanScope(predicate, view.replacesItems() ? getLevel(view).mapping() : null);
  }

  /** Returns the catalog of the items that {@code view} counts. */
  public ItemCatalog selectView(ItemView view) {
    return view.replacesItems() ? getLevel(view).values() : this;
  }

  private Level getLevel(ItemView view) {
    if (view.groups().isEmpty()) {
      return getLevel(Objects.requireNonNull(view.level()));
    }
    return getCached(groupedLevels, view, _ -> createLevel(view.level(), assignGroups(view)));
  }

  private static <T> T getCached(
      Map<ItemView, SoftReference<T>> cache, ItemView view, Function<ItemView, T> factory) {
    if (cache.size() >= MAX_CACHED_VIEW_COUNT && !cache.containsKey(view)) {
      cache.clear();
    }
    var result = new AtomicReference<T>();
    cache.compute(
        view,
        (_, reference) -> {
          T cached = reference == null ? null : reference.get();
          result.set(cached == null ? factory.apply(view) : cached);
          return new SoftReference<>(result.get());
        });
    return Objects.requireNonNull(result.get());
  }

  /**
   * Returns this catalog with an entry for each item group of {@code view}. Unlike {@link
   * #selectView}, it accepts a view that was defined on an earlier catalog.
   */
  public ItemCatalog withGroups(ItemView view) {
    return view.groups().isEmpty() ? this : getCached(catalogsWithGroups, view, this::addGroups);
  }

  private ItemCatalog addGroups(ItemView view) {
    Map<String, Item> items = new LinkedHashMap<>(itemsByCode);
    view.groups()
        .forEach((name, group) -> {
          Set<String> values = Set.copyOf(group.values());
          Map<String, Integer> itemCounts = new HashMap<>(Map.of("", 0));
          itemsByCode.values().stream()
              .filter(item -> values.contains(item.getValue(group.level())))
              .forEach(item -> itemCounts.merge(item.getValue(CATEGORY_LEVEL), 1, Integer::sum));
          items.put(name, new Item(name, name, findMostCommonCategory(itemCounts)));
        });
    return new ItemCatalog(List.copyOf(items.values()));
  }

  /** Returns the group of each item that has one. */
  private Map<String, String> assignGroups(ItemView view) {
    ItemCatalog others = view.level() == null ? this : getLevel(view.level()).values();
    Map<String, String> groups = new HashMap<>();
    view.groups()
        .forEach((name, group) -> {
          Validation.checkArgument(
              !others.itemsByCode.containsKey(name),
              "the item group '%s' has the name of an item or value; choose another"
                  .formatted(name));
          Level level = getLevel(group.level());
          level.values().checkItems("the item group '" + name + "'", group.values());
          Set<String> values = Set.copyOf(group.values());
          level
              .mapping()
              .getValuesByItem()
              .forEach((code, value) -> {
                String other = values.contains(value) ? groups.put(code, name) : null;
                if (other != null) {
                  throw Validation.createError(
                      "the item '%s' is in the item groups '%s' and '%s'"
                          .formatted(code, other, name));
                }
              });
        });
    return groups;
  }

  /** With a null {@code name}, the items outside {@code groups} remain. */
  private Level createLevel(@Nullable String name, Map<String, String> groups) {
    Map<String, String> valuesByCode = new HashMap<>();
    Map<String, Map<String, Integer>> itemCounts = new LinkedHashMap<>();
    List<Item> items = new ArrayList<>();
    for (Item item : itemsByCode.values()) {
      String value = groups.getOrDefault(item.code(), name == null ? "" : item.getValue(name));
      if (!value.isEmpty()) {
        valuesByCode.put(item.code(), value);
        itemCounts
            .computeIfAbsent(value, _ -> new HashMap<>())
            .merge(item.getValue(CATEGORY_LEVEL), 1, Integer::sum);
      } else if (name == null) {
        items.add(item);
      }
    }
    itemCounts.forEach(
        (value, counts) -> items.add(new Item(value, value, findMostCommonCategory(counts))));
    var values = new ItemCatalog(items, name != null);
    values.categories.addAll(categories);
    values.groupsByCode.putAll(name == null ? groups : Map.of());
    itemCounts.forEach((value, counts) -> {
      if (counts.size() > 1) {
        values.categoriesByMixedValue.put(value, Set.copyOf(counts.keySet()));
      }
    });
    return new Level(new ItemMapping(valuesByCode, name == null), values);
  }

  /** A tie goes to the first name, and to a name before no category. */
  private static @Nullable String findMostCommonCategory(Map<String, Integer> itemCounts) {
    String category =
        Collections.min(
            itemCounts.keySet(),
            Comparator.comparing((String name) -> itemCounts.get(name), Comparator.reverseOrder())
                .thenComparing(String::isEmpty)
                .thenComparing(Comparator.naturalOrder()));
    return category.isEmpty() ? null : category;
  }

  /**
   * Returns the values of a level that have items both inside and outside a category of {@code
   * filter}, each with the category that it counts as.
   */
  public SortedMap<String, String> findMixedValues(ItemsetFilter filter) {
    Set<String> filtered = new HashSet<>(filter.includeCategories());
    filtered.addAll(filter.excludeCategories());
    SortedMap<String, String> mixedValues = new TreeMap<>();
    categoriesByMixedValue.forEach((value, itemCategories) -> {
      if (itemCategories.stream().anyMatch(filtered::contains)) {
        mixedValues.put(value, getCategory(value));
      }
    });
    return mixedValues;
  }

  /**
   * Returns the catalog of a level.
   *
   * @param categories exist even if no value is in them; null if those are unknown
   */
  public static ItemCatalog createLevelValues(
      List<Item> values, @Nullable List<String> categories) {
    var catalog = new ItemCatalog(values, true);
    catalog.lacksEmptyCategories = categories == null;
    catalog.categories.addAll(Objects.requireNonNullElse(categories, List.of()));
    return catalog;
  }

  public boolean lacksEmptyCategories() {
    return lacksEmptyCategories;
  }

  /**
   * Returns the values of this level with each further category of the {@code current} ones that
   * has none of them. Such a category matches no value in either catalog.
   */
  public ItemCatalog addEmptyCategories(ItemCatalog current) {
    Set<String> known = new HashSet<>(current.categories);
    itemsByCode.keySet().forEach(value -> known.remove(current.getCategory(value)));
    known.addAll(categories);
    return known.equals(categories) ? this : createLevelValues(getItems(), List.copyOf(known));
  }

  public List<String> getCategories() {
    return categories.stream().sorted().toList();
  }

  /** Returns the display name of an item, which is its code if it has no name. */
  public String getName(String code) {
    Item item = itemsByCode.get(code);
    return item == null || item.name() == null || item.name().isEmpty() ? code : item.name();
  }

  public String[] getNames(String[] codes) {
    return namesByCodes.getValue(codes);
  }

  /** Returns the category of an item, which is empty if it has none. */
  public String getCategory(String code) {
    Item item = itemsByCode.get(code);
    return item == null || item.category() == null ? "" : item.category();
  }

  /** Fails unless an item has {@code category}. */
  public void checkCategory(String parameterName, String category) {
    if (!categories.contains(category) && !fixedMatches.itemsByCategory().containsKey(category)) {
      throw Validation.createError(
          "%s is '%.100s', but the catalog has %s"
              .formatted(
                  parameterName,
                  category,
                  categories.isEmpty()
                      ? "no categories"
                      : "no such category; its categories include "
                          + findSuggestions(categories, category)));
    }
  }

  /**
   * Fails if one of {@code codes} is not a value of this level. Baskets may have items outside any
   * other catalog.
   */
  public void checkItems(String parameterName, List<String> codes) {
    for (String code : codes) {
      if (groupsByCode.containsKey(code)) {
        throw Validation.createError(
            "%s has '%.100s', which counts as the item group '%s'"
                .formatted(parameterName, code, groupsByCode.get(code)));
      }
      if (levelValues && !itemsByCode.containsKey(code)) {
        throw Validation.createError(
            "%s has '%.100s', but the level has no such value; its values include %s"
                .formatted(parameterName, code, findSuggestions(itemsByCode.keySet(), code)));
      }
    }
  }

  /** Returns the {@code values} that start most like {@code text}. */
  private static List<String> findSuggestions(Set<String> values, String text) {
    return values.stream()
        .sorted(
            Comparator.comparingInt((String known) -> -getCommonPrefixLength(known, text))
                .thenComparing(Comparator.naturalOrder()))
        .limit(MAX_SUGGESTION_COUNT)
        .toList();
  }

  private static int getCommonPrefixLength(String first, String second) {
    int length = 0;
    while (first.regionMatches(true, length, second, length, 1)) {
      length++;
    }
    return length;
  }
}
