package io.bordermine.core.analysis;

import io.bordermine.core.ItemsetTable;
import io.bordermine.core.SearchText;
import io.bordermine.core.Validation;
import io.bordermine.core.plan.ItemGroup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Conditions that an itemset must all meet.
 *
 * @param includeCategories the itemset needs an item of each of these categories
 * @param search for each word, the itemset needs an item whose code, name or category contains it
 * @param normalizesSearch whether the search ignores accents and commas. It is null in the filters
 *     that older releases saved, whose rows must not change.
 * @param foldsCase whether letters with one upper case are equal, such as both sigmas; null
 *     likewise
 */
public record ItemsetFilter(
    ItemsetKind kind,
    int minLength,
    int maxLength,
    List<String> include,
    List<String> exclude,
    List<String> includeCategories,
    List<String> excludeCategories,
    String search,
    @Nullable Boolean normalizesSearch,
    @Nullable Boolean foldsCase) {
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** Each requirement takes one bit of an item's mask, and the sign bit marks an exclusion. */
  private static final int MAX_REQUIREMENT_COUNT = Long.SIZE - 1;

  /** A larger group excludes too few baskets to be worth sending to each site. */
  private static final int MAX_GROUP_SIZE = 10_000;

  public static final ItemsetFilter NONE = ofKind(ItemsetKind.ALL);

  public ItemsetFilter {
    Validation.checkRange("minLength", minLength, 1, Integer.MAX_VALUE);
    Validation.checkRange("maxLength", maxLength, minLength, Integer.MAX_VALUE);
    Validation.checkRange(
        "the total number of include items, includeCategory values and search words",
        (long) include.size()
            + includeCategories.size()
            + splitWords(search, normalizesSearch, foldsCase).size(),
        0,
        MAX_REQUIREMENT_COUNT);
  }

  public ItemsetFilter(
      ItemsetKind kind,
      int minLength,
      int maxLength,
      List<String> include,
      List<String> exclude,
      List<String> includeCategories,
      List<String> excludeCategories,
      String search) {
    this(
        kind,
        minLength,
        maxLength,
        include,
        exclude,
        includeCategories,
        excludeCategories,
        search,
        search.isEmpty() ? null : true,
        search.isEmpty() ? null : true);
  }

  /** Returns a filter of the single items, other than {@code target}, that meet this one. */
  public ItemsetFilter selectSubstitutes(String target) {
    Validation.checkArgument(
        kind == ItemsetKind.ALL && minLength == 1 && include.isEmpty(),
        "kind and minLength do not apply to substitutes, and neither do included items");
    return new ItemsetFilter(
        kind,
        1,
        1,
        include,
        Stream.concat(exclude.stream(), Stream.of(target)).toList(),
        includeCategories,
        excludeCategories,
        search);
  }

  /** Compares with {@link #NONE}, without the slow first call of a record's {@code equals}. */
  boolean acceptsAll() {
    return kind == NONE.kind
        && minLength == NONE.minLength
        && maxLength == NONE.maxLength
        && include.isEmpty()
        && exclude.isEmpty()
        && includeCategories.isEmpty()
        && excludeCategories.isEmpty()
        && search.isEmpty();
  }

  /**
   * Returns this filter, unless it names a category or a level's value that {@code catalog} lacks.
   */
  public ItemsetFilter checkNames(ItemCatalog catalog) {
    catalog.checkItems("include", include);
    catalog.checkItems("exclude", exclude);
    includeCategories.forEach(category -> catalog.checkCategory("includeCategory", category));
    excludeCategories.forEach(category -> catalog.checkCategory("excludeCategory", category));
    return this;
  }

  public boolean needsCatalog() {
    return !includeCategories.isEmpty() || !excludeCategories.isEmpty() || !search.isEmpty();
  }

  public static ItemsetFilter ofKind(ItemsetKind kind) {
    return new ItemsetFilter(
        kind, 1, Integer.MAX_VALUE, List.of(), List.of(), List.of(), List.of(), "");
  }

  /** Returns a test of the rows of {@code table} for every condition except {@code kind}. */
  IntPredicate createRowPredicate(ItemsetTable table, ItemCatalog catalog) {
    int[] offsets = table.offsets();
    IntPredicate hasLength =
        row -> {
          int length = offsets[row + 1] - offsets[row];
          return length >= minLength && length <= maxLength;
        };
    List<Predicate<String>> requirements = createRequirements(catalog);
    if (requirements.isEmpty() && exclude.isEmpty() && excludeCategories.isEmpty()) {
      return hasLength;
    }
    long[] itemMasks = computeItemMasks(table.itemNames(), requirements, catalog);
    long expectedMask = (1L << requirements.size()) - 1;
    int[] items = table.items();
    return hasLength.and(row -> {
      long mask = 0;
      for (int index = offsets[row]; index < offsets[row + 1]; index++) {
        mask |= itemMasks[items[index]];
      }
      return mask == expectedMask;
    });
  }

  private List<Predicate<String>> createRequirements(ItemCatalog catalog) {
    List<Predicate<String>> requirements = new ArrayList<>();
    include.forEach(item -> requirements.add(item::equals));
    includeCategories.forEach(category -> requirements.add(matchCategory(category, catalog)));
    splitWords(search, normalizesSearch, foldsCase)
        .forEach(word -> requirements.add(matchWord(word, catalog)));
    return requirements;
  }

  private static Predicate<String> matchCategories(List<String> names, ItemCatalog catalog) {
    CatalogMatches fixed = catalog.getFixedMatches();
    Set<String> categories = new HashSet<>(names);
    Predicate<String> hadCategory = fixed.createCategoryMatcher(categories);
    categories.removeIf(fixed.itemsByCategory()::containsKey);
    return hadCategory.or(code -> categories.contains(catalog.getCategory(code)));
  }

  private static Predicate<String> matchCategory(String category, ItemCatalog catalog) {
    return matchCategories(List.of(category), catalog);
  }

  private Predicate<String> matchWord(String word, ItemCatalog catalog) {
    Predicate<String> fixed = catalog.getFixedMatches().findWordMatcher(word);
    return fixed != null
        ? fixed
        : code ->
            foldText(
                    code + " " + catalog.getName(code) + " " + catalog.getCategory(code),
                    normalizesSearch,
                    foldsCase)
                .contains(word);
  }

  /** Returns those of {@code itemNames} that each of this filter's categories and words matches. */
  public CatalogMatches computeMatches(String[] itemNames, ItemCatalog catalog) {
    Map<String, List<Integer>> itemsByCategory =
        IntStream.range(0, itemNames.length)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    item -> catalog.getCategory(itemNames[item]),
                    HashMap::new,
                    Collectors.toList()));
    itemsByCategory.putAll(catalog.getFixedMatches().itemsByCategory());
    return new CatalogMatches(
        itemNames,
        Stream.concat(includeCategories.stream(), excludeCategories.stream())
            .distinct()
            .collect(
                Collectors.toMap(
                    category -> category,
                    category -> itemsByCategory.getOrDefault(category, List.of()))),
        splitWords(search, normalizesSearch, foldsCase).stream()
            .distinct()
            .collect(
                Collectors.toMap(
                    word -> word, word -> selectItems(itemNames, matchWord(word, catalog)))));
  }

  private static BitSet selectItems(String[] itemNames, Predicate<String> matches) {
    return IntStream.range(0, itemNames.length)
        .filter(item -> matches.test(itemNames[item]))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /** Returns how many items a matching itemset may need in order to match. */
  int countRequirements() {
    return include.size()
        + includeCategories.size()
        + splitWords(search, normalizesSearch, foldsCase).size();
  }

  Set<String> listExcludedItems(ItemCatalog catalog) {
    Set<String> items = new HashSet<>(exclude);
    if (!excludeCategories.isEmpty()) {
      catalog.getItems().stream()
          .map(ItemCatalog.Item::code)
          .filter(matchCategories(excludeCategories, catalog))
          .forEach(items::add);
    }
    return items;
  }

  /** Returns groups from each of which a matching itemset has an item. */
  public List<ItemGroup> listItemGroups(ItemCatalog catalog) {
    return Stream.concat(
            includeCategories.stream()
                .map(category -> createGroup(matchCategory(category, catalog), "", catalog)),
            splitWords(search, normalizesSearch, foldsCase).stream()
                .map(word -> createGroup(matchWord(word, catalog), word, catalog)))
        .filter(group -> group.items().size() <= MAX_GROUP_SIZE)
        .distinct()
        .toList();
  }

  private static ItemGroup createGroup(
      Predicate<String> matches, String word, ItemCatalog catalog) {
    return new ItemGroup(
        catalog.getItems().stream()
            .map(ItemCatalog.Item::code)
            .filter(matches)
            .collect(Collectors.toSet()),
        word);
  }

  private long[] computeItemMasks(
      String[] codes, List<Predicate<String>> requirements, ItemCatalog catalog) {
    // Set.copyOf probes linearly, which takes quadratic time for many short codes.
    Set<String> excludedItems = new HashSet<>(exclude);
    Predicate<String> hasExcludedCategory = matchCategories(excludeCategories, catalog);
    long[] masks = new long[codes.length];
    for (int item = 0; item < codes.length; item++) {
      String code = codes[item];
      if (excludedItems.contains(code) || hasExcludedCategory.test(code)) {
        masks[item] = Long.MIN_VALUE;
      }
      for (int bit = 0; bit < requirements.size(); bit++) {
        masks[item] |= requirements.get(bit).test(code) ? 1L << bit : 0;
      }
    }
    return masks;
  }

  private static String foldText(
      String text, @Nullable Boolean normalizes, @Nullable Boolean foldsCase) {
    return normalizes == null
        ? text.toLowerCase(Locale.ROOT)
        : foldsCase == null
            ? SearchText.normalizeToLowerCase(text)
            : SearchText.normalizeText(text);
  }

  private static List<String> splitWords(
      String text, @Nullable Boolean normalizes, @Nullable Boolean foldsCase) {
    return WHITESPACE
        .splitAsStream(foldText(text, normalizes, foldsCase))
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
