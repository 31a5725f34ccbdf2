package io.bordermine.cli.options;

import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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

  public void setKind(ItemsetKind kind) {
    this.kind = kind;
  }

  public ItemsetFilter toFilter() {
    return new ItemsetFilter(
        kind, minLength, maxLength, include, exclude, List.of(), List.of(), search);
  }

  /** Returns the filter as fields of an API request. */
  public Map<String, Object> toFields() {
    return Map.of(
        "kind", kind.name().toLowerCase(Locale.ROOT),
        "minLength", minLength,
        "maxLength", maxLength,
        "include", include,
        "exclude", exclude,
        "search", search);
  }
}
