package io.bordermine.core.analysis;

import io.bordermine.core.Validation;
import io.bordermine.core.WeakCache;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Immutable display names and categories of items. */
public final class ItemCatalog {
  public static final ItemCatalog EMPTY = new ItemCatalog(List.of());

  private static final int MAX_SUGGESTION_COUNT = 5;

  private final Map<String, Item> itemsByCode = new LinkedHashMap<>();
  private final WeakCache<String[], String[]> namesByCodes =
      new WeakCache<>(codes -> Arrays.stream(codes).map(this::getName).toArray(String[]::new));
  private final Set<String> categories = new HashSet<>();

  /** One item; {@code code} is its text in baskets. */
  public record Item(String code, @Nullable String name, @Nullable String category) {}

  public ItemCatalog(List<Item> items) {
    for (Item item : items) {
      if (item.category() != null && !item.category().isEmpty()) {
        categories.add(item.category());
      }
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
