package io.bordermine.workload.oracle;

import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The baskets that a request counts, and the catalog level of their items. A null field does not
 * restrict. A site group is recorded as its sites.
 *
 * @param weekdays names such as {@code sat}
 */
public record Scope(
    @Nullable Set<String> sites,
    @Nullable LocalDate fromDate,
    @Nullable LocalDate toDate,
    @Nullable List<String> weekdays,
    @Nullable Map<String, Set<String>> tags,
    @Nullable String level) {
  public static final Scope DEFAULT = new Scope(null, null, null, null);

  public Scope(
      @Nullable Set<String> sites,
      @Nullable LocalDate fromDate,
      @Nullable LocalDate toDate,
      @Nullable String level) {
    this(sites, fromDate, toDate, null, null, level);
  }

  /**
   * Returns the scope of the group {@code key} of a trend by {@code day}, {@code weekday} or {@code
   * tag:NAME}.
   */
  public Scope selectGroup(String groupBy, String key) {
    boolean isDay = groupBy.equals("day");
    Map<String, Set<String>> groupTags = new TreeMap<>(Objects.requireNonNullElse(tags, Map.of()));
    if (groupBy.startsWith("tag:")) {
      groupTags.put(groupBy.substring("tag:".length()), Set.of(key));
    }
    return new Scope(
        sites,
        isDay ? LocalDate.parse(key) : fromDate,
        isDay ? LocalDate.parse(key) : toDate,
        groupBy.equals("weekday") ? List.of(key) : weekdays,
        groupTags,
        level);
  }

  /** Returns whether it selects only some baskets of its sites. */
  public boolean limitsBaskets() {
    return fromDate != null || toDate != null || weekdays != null || tags != null;
  }

  /** Returns how many of the {@code basketCount} baskets of a batch are in scope. */
  public long countBaskets(BatchSource source, String site, String batchId, long basketCount) {
    if (!includesBatch(source, site, batchId)) {
      return 0;
    }
    return tags == null
        ? basketCount
        : source.getTags(site, batchId).stream().filter(this::includesTags).count();
  }

  boolean includesTags(Map<String, String> basketTags) {
    return tags == null
        || tags.entrySet().stream()
            .allMatch(tag -> tag.getValue().contains(basketTags.getOrDefault(tag.getKey(), "")));
  }

  public boolean includesSite(String site) {
    return sites == null || sites.contains(site);
  }

  boolean includesBatch(BatchSource source, String site, String batchId) {
    return includesSite(site)
        && (fromDate == null || !source.getDate(site, batchId).isBefore(fromDate))
        && (toDate == null || !source.getDate(site, batchId).isAfter(toDate))
        && (weekdays == null
            || weekdays.contains(
                source
                    .getDate(site, batchId)
                    .getDayOfWeek()
                    .name()
                    .substring(0, 3)
                    .toLowerCase(Locale.ROOT)));
  }
}
