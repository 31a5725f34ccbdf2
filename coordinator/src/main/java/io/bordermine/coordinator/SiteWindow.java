package io.bordermine.coordinator;

import io.bordermine.core.SitePosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The size of one site's window.
 *
 * @param dates the latest that is known; null if the site has never been asked, or never answered
 * @param current whether the site has confirmed this for the request
 */
public record SiteWindow(long basketCount, @Nullable DateCounts dates, boolean current) {
  /** Returns whether the site may have baskets that {@code dates} lacks. */
  public boolean hasUnknownDates() {
    return !current && (dates == null || dates.position().getBasketCount() != basketCount);
  }

  /** The baskets at {@code position} of each epoch day that has any. */
  public record DateCounts(SitePosition position, Map<Integer, Long> countsByDay, TagCounts tags) {
    public DateCounts(SitePosition position, Map<Integer, Long> countsByDay) {
      this(position, countsByDay, TagCounts.NONE);
    }
  }

  /**
   * The same baskets by the requested tags.
   *
   * @param untaggedByDay the baskets that lack any of them
   * @param omitsCells whether the site has too many cells to list them
   */
  public record TagCounts(
      Map<String, Set<String>> valuesByName,
      Map<Integer, Long> untaggedByDay,
      List<Cell> cells,
      boolean omitsCells) {
    public static final TagCounts NONE = new TagCounts(Map.of(), Map.of(), List.of(), false);
  }

  /**
   * The baskets with one combination of tag values: {@code counts[i]} on the epoch day {@code
   * days[i]}.
   *
   * @param values in the order of the tags' names; empty for a missing tag
   */
  public record Cell(List<String> values, int[] days, int[] counts) {}
}
