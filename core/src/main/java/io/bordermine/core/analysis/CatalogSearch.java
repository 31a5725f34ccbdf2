package io.bordermine.core.analysis;

import static io.bordermine.core.SearchText.normalizeText;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Finds catalog items by parts of their text, ignoring case and accents. Immutable. */
public final class CatalogSearch {
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** An item and its normalized texts. */
  private record Entry(ItemCatalog.Item item, String code, String name, String allText) {
    int computeRank(String text) {
      if (code.equals(text) || name.equals(text)) {
        return 0;
      }
      return code.startsWith(text) || name.startsWith(text) ? 1 : 2;
    }

    boolean containsWords(List<String> words) {
      for (String word : words) {
        if (!allText.contains(word)) {
          return false;
        }
      }
      return true;
    }
  }

  private final List<Entry> entries;

  public CatalogSearch(ItemCatalog catalog) {
    entries =
        catalog.getItems().stream()
            .map(item -> {
              String code = normalizeText(item.code());
              String name = normalizeText(catalog.getName(item.code()));
              String category = normalizeText(catalog.getCategory(item.code()));
              return new Entry(item, code, name, code + " " + name + " " + category);
            })
            .sorted(Comparator.comparing(Entry::name))
            .toList();
  }

  /**
   * Returns the items that have each word of {@code text}: those whose code or name equals it, then
   * those that start with it, then the others, each by name.
   */
  public List<ItemCatalog.Item> findItems(String text) {
    String normalized = normalizeText(text);
    List<String> words = WHITESPACE.splitAsStream(normalized).distinct().toList();
    Map<Integer, List<ItemCatalog.Item>> itemsByRank = new TreeMap<>();
    for (Entry entry : entries) {
      if (entry.containsWords(words)) {
        itemsByRank
            .computeIfAbsent(entry.computeRank(normalized), _ -> new ArrayList<>())
            .add(entry.item());
      }
    }
    return itemsByRank.values().stream().flatMap(List::stream).toList();
  }
}
