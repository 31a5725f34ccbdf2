package io.bordermine.core.analysis;

import io.bordermine.core.Validation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which items a scope counts in place of those in the baskets.
 *
 * @param level replaces each item by its value; null to keep the items
 * @param groups by name. The items of a group count as that name instead.
 */
public record ItemView(@Nullable String level, Map<String, Group> groups) {
  private static final int MAX_GROUP_COUNT = 100;

  /** The items that have one of {@code values} at {@code level}. */
  public record Group(String level, List<String> values) {}

  public ItemView {
    Validation.checkRange("the number of itemGroups", groups.size(), 0, MAX_GROUP_COUNT);
    groups.forEach((name, group) ->
        Validation.checkArgument(
            !group.values.isEmpty(),
            "the item group '%s' needs at least one value".formatted(Validation.checkName(name))));
    groups = Collections.unmodifiableMap(new TreeMap<>(groups));
  }

  /** Returns whether the scope depends on the catalog. */
  public boolean replacesItems() {
    return level != null || !groups.isEmpty();
  }
}
