package io.bordermine.cli.options;

import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import io.bordermine.formats.CellValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The conditions that an itemset must meet to be listed. */
public final class FilterOptions {
  @Option(names = "--kind", paramLabel = "KIND", description = "all (default), closed or maximal.")
  private ItemsetKind kind = ItemsetKind.ALL;

  @Option(names = "--min-length", paramLabel = "N", description = "Minimum number of items.")
  private int minLength = 1;

  @Option(names = "--max-length", paramLabel = "N", description = "Maximum number of items.")
  private int maxLength = Integer.MAX_VALUE;

  @Option(names = "--include", paramLabel = "ITEM", description = "Required item; repeatable.")
  private List<String> include = new ArrayList<>();

  @Option(names = "--exclude", paramLabel = "ITEM", description = "Excluded item; repeatable.")
  private List<String> exclude = new ArrayList<>();

  @Option(
      names = "--search",
      paramLabel = "WORDS",
      description = "Each word must occur in an item, ignoring case.")
  private String search = "";

  @Option(
      names = {"--include-category", "--category"},
      paramLabel = "NAME",
      description = "Required catalog category; repeatable.")
  private List<String> includeCategories = new ArrayList<>();

  @Option(
      names = "--exclude-category",
      paramLabel = "NAME",
      description = "Excluded catalog category; repeatable.")
  private List<String> excludeCategories = new ArrayList<>();

  @Option(names = "--names", description = "Add the item names of the catalog.")
  private boolean names;

  public boolean hasNames() {
    return names;
  }

  /** Adds to {@code --include}, which restricts the search and not only the rows. */
  public void requireItems(List<String> items) {
    include = Stream.concat(include.stream(), items.stream()).distinct().toList();
  }

  /** Returns the filter for files, whose items are normalized. */
  public ItemsetFilter toFilter() {
    return new ItemsetFilter(
        kind,
        minLength,
        maxLength,
        CellValues.normalizeItems(include),
        CellValues.normalizeItems(exclude),
        CellValues.normalizeItems(includeCategories),
        CellValues.normalizeItems(excludeCategories),
        search);
  }

  /** Returns a mutable map of the API fields that differ from their defaults. */
  public Map<String, Object> toFields() {
    Map<String, Object> fields = new HashMap<>(listAllFields());
    fields.entrySet().removeAll(new FilterOptions().listAllFields().entrySet());
    return fields;
  }

  public static Set<String> listFieldNames() {
    return new FilterOptions().listAllFields().keySet();
  }

  private Map<String, Object> listAllFields() {
    return Map.of(
        "kind",
        kind.name().toLowerCase(Locale.ROOT),
        "minLength",
        minLength,
        "maxLength",
        maxLength,
        "include",
        include,
        "exclude",
        exclude,
        "includeCategory",
        includeCategories,
        "excludeCategory",
        excludeCategories,
        "names",
        names,
        "search",
        search);
  }
}
