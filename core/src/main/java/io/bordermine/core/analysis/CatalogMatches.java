package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The items of one result that some categories and search words matched in an earlier catalog.
 *
 * @param itemNames in {@link ItemsetTable#ITEM_ORDER}; both maps have indexes of this array
 */
public record CatalogMatches(
    String[] itemNames,
    Map<String, List<Integer>> itemsByCategory,
    Map<String, BitSet> itemsByWord) {
  public static final CatalogMatches NONE = new CatalogMatches(new String[0], Map.of(), Map.of());

  /** Returns null if the current catalog decides which items contain {@code word}. */
  @Nullable Predicate<String> findWordMatcher(String word) {
    BitSet items = itemsByWord.get(word);
    return items == null ? null : toPredicate(items);
  }

  /** Returns a test for the items that had any of {@code categories}. */
  Predicate<String> createCategoryMatcher(Collection<String> categories) {
    BitSet items = new BitSet();
    categories.forEach(
        category -> itemsByCategory.getOrDefault(category, List.of()).forEach(items::set));
    return items.isEmpty() ? _ -> false : toPredicate(items);
  }

  private Predicate<String> toPredicate(BitSet items) {
    return code -> {
      int index = Arrays.binarySearch(itemNames, code, ItemsetTable.ITEM_ORDER);
      return index >= 0 && items.get(index);
    };
  }
}
