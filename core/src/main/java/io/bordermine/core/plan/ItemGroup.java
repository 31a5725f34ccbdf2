package io.bordermine.core.plan;

import io.bordermine.core.SearchText;
import java.util.Locale;
import java.util.Set;

/**
 * Items of which a filter needs at least one.
 *
 * @param word unless it is empty, each item whose normalized code contains it is a member too. Only
 *     the sites know the codes that the catalog lacks.
 */
public record ItemGroup(Set<String> items, String word) {
  public ItemGroup {
    items = Set.copyOf(items);
  }

  public boolean containsItem(String item) {
    return items.contains(item) || (!word.isEmpty() && containsWord(item));
  }

  /** The counts that release 0.3.0 stored are those of a word in lower case. */
  private boolean containsWord(String item) {
    return (word.equals(word.toUpperCase(Locale.ROOT))
            ? SearchText.normalizeText(item)
            : SearchText.normalizeToLowerCase(item))
        .contains(word);
  }

  /** Scopes are frequent keys, and a group has up to thousands of items. */
  @Override
  public int hashCode() {
    return 31 * items.size() + word.hashCode();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ItemGroup group && word.equals(group.word) && items.equals(group.items);
  }
}
