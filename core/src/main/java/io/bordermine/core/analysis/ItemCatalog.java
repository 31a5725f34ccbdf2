package io.bordermine.core.analysis;

import io.bordermine.core.Validation;
import io.bordermine.core.WeakCache;
import io.bordermine.core.plan.ItemMapping;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Immutable display names of items, and their values at each level. */
public final class ItemCatalog {
  public static final ItemCatalog EMPTY = new ItemCatalog(List.of());

  public static final String CATEGORY_LEVEL = "category";

  private static final int MAX_SUGGESTION_COUNT = 5;

  private final Map<String, Item> itemsByCode = new LinkedHashMap<>();
  private final WeakCache<String[], String[]> namesByCodes =
      new WeakCache<>(codes -> Arrays.stream(codes).map(this::getName).toArray(String[]::new));
  private final Set<String> categories = new HashSet<>();

  private final SortedSet<String> levelNames = new TreeSet<>();
  private final Map<String, Level> levelsByName = new ConcurrentHashMap<>();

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
      levels = levels == null ? Map.of() : Map.copyOf(levels);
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
   * @param values has each value as an item, with the category that all of its items share
   */
  public record Level(ItemMapping mapping, ItemCatalog values) {}

  public ItemCatalog(List<Item> items) {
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

  public List<Item> getItems() {
    return List.copyOf(itemsByCode.values());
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
    return levelsByName.computeIfAbsent(name, this::createLevel);
  }

  private Level createLevel(String name) {
    Map<String, String> valuesByCode = new HashMap<>();
    Map<String, Item> values = new LinkedHashMap<>();
    for (Item item : itemsByCode.values()) {
      String value = item.getValue(name);
      if (!value.isEmpty()) {
        valuesByCode.put(item.code(), value);
        values.merge(
            value,
            new Item(value, value, item.category()),
            (first, second) -> first.equals(second) ? first : new Item(value, value, null));
      }
    }
    return new Level(new ItemMapping(valuesByCode), new ItemCatalog(List.copyOf(values.values())));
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

  /** Fails unless an item has {@code category}, and suggests those that start most like it. */
  public void checkCategory(String parameterName, String category) {
    if (categories.contains(category)) {
      return;
    }
    List<String> suggestions =
        categories.stream()
            .sorted(
                Comparator.comparingInt((String known) -> -getCommonPrefixLength(known, category))
                    .thenComparing(Comparator.naturalOrder()))
            .limit(MAX_SUGGESTION_COUNT)
            .toList();
    throw Validation.createError(
        "%s is '%.100s', but the catalog has %s"
            .formatted(
                parameterName,
                category,
                categories.isEmpty()
                    ? "no categories"
                    : "no such category; its categories include " + suggestions));
  }

  private static int getCommonPrefixLength(String first, String second) {
    int length = 0;
    while (first.regionMatches(true, length, second, length, 1)) {
      length++;
    }
    return length;
  }
}
