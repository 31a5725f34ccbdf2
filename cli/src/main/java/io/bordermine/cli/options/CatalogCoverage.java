package io.bordermine.cli.options;

import io.bordermine.core.analysis.ItemCatalog;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the items that a catalog lacks, because its codes may be written in another way. */
public final class CatalogCoverage {
  private final Set<String> codes;
  private final Set<String> missingItems = new LinkedHashSet<>();
  private boolean hasMatch;

  public CatalogCoverage(List<ItemCatalog.Item> catalog) {
    codes =
        catalog.stream()
            .map(ItemCatalog.Item::code)
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  public void addItems(Collection<String> items) {
    for (String item : items) {
      if (codes.contains(item)) {
        hasMatch = true;
      } else {
        missingItems.add(item);
      }
    }
  }

  public boolean hasMatch() {
    return hasMatch;
  }

  public Optional<String> findProblem() {
    return missingItems.stream()
        .findFirst()
        .map(item ->
            hasMatch
                ? "the catalog lacks at least %d of the items, such as '%s'; they count at no level"
                    .formatted(missingItems.size(), item)
                : "no item is in the catalog: the baskets have codes such as '%s', and the catalog such as '%s'; write them the same way"
                    .formatted(item, codes.iterator().next()));
  }
}
