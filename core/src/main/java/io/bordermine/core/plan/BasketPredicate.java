package io.bordermine.core.plan;

import io.bordermine.core.Validation;
import java.security.MessageDigest;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects baskets of a site by their attributes. The fields combine by intersection.
 *
 * <p>The engine only compares predicates and asks {@link #selectsAll}. The encoder and the
 * disclosure check deconstruct this record, so they do not compile until they handle a new field.
 *
 * @param fromDate the first selected date; {@link LocalDate#MIN} for no limit
 * @param toDate the last selected date; {@link LocalDate#MAX} for no limit
 * @param weekdays those of the selected dates; not empty
 * @param tags a selected basket has one of the values of each; names and values are sorted
 */
public record BasketPredicate(
    LocalDate fromDate, LocalDate toDate, Set<DayOfWeek> weekdays, Map<String, Set<String>> tags) {
  private static final Set<DayOfWeek> ALL_WEEKDAYS = Set.of(DayOfWeek.values());
  public static final BasketPredicate ALL = ofDates(null, null);

  public BasketPredicate {
    Validation.checkArgument(
        !weekdays.isEmpty(), "weekdays must name at least one day; omit it for all days");
    weekdays = Collections.unmodifiableSet(EnumSet.copyOf(weekdays));
    Map<String, Set<String>> sorted = new TreeMap<>();
    tags.forEach((name, values) -> {
      sorted.put(TagRules.checkName(name), Collections.unmodifiableSet(new TreeSet<>(values)));
      TagRules.checkCounts(name, sorted.size(), 0);
      Validation.checkArgument(
          !values.isEmpty(), "the tag '" + name + "' needs at least one value");
      values.forEach(value -> TagRules.checkValue(name, value));
    });
    tags = Collections.unmodifiableMap(sorted);
  }

  /** Null stands for no limit. */
  public static BasketPredicate ofDates(@Nullable LocalDate fromDate, @Nullable LocalDate toDate) {
    return new BasketPredicate(
        Objects.requireNonNullElse(fromDate, LocalDate.MIN),
        Objects.requireNonNullElse(toDate, LocalDate.MAX),
        ALL_WEEKDAYS,
        Map.of());
  }

  public BasketPredicate withWeekdays(Set<DayOfWeek> days) {
    return new BasketPredicate(fromDate, toDate, days, tags);
  }

  public BasketPredicate withTags(Map<String, ? extends Collection<String>> valuesByName) {
    Map<String, Set<String>> sets = new HashMap<>();
    valuesByName.forEach((name, values) -> sets.put(name, Set.copyOf(values)));
    return new BasketPredicate(fromDate, toDate, weekdays, sets);
  }

  /** Returns whether a site's position alone gives the number of selected baskets. */
  public boolean selectsAll() {
    return equals(ALL);
  }

  /** Returns whether the predicate reads a basket's date, which undated baskets lack. */
  public boolean limitsDates() {
    return !fromDate.equals(LocalDate.MIN) || !toDate.equals(LocalDate.MAX) || limitsWeekdays();
  }

  public boolean limitsTags() {
    return !tags.isEmpty();
  }

  public boolean limitsWeekdays() {
    return weekdays.size() < ALL_WEEKDAYS.size();
  }

  /** Returns whether it has no other condition than {@link #fromDate} and {@link #toDate}. */
  public boolean isDateRange() {
    return equals(ofDates(fromDate, toDate));
  }

  public boolean includesDate(LocalDate date) {
    return !date.isBefore(fromDate)
        && !date.isAfter(toDate)
        && weekdays.contains(date.getDayOfWeek());
  }

  public boolean includesDay(long epochDay) {
    return includesDate(LocalDate.ofEpochDay(epochDay));
  }

  /** Returns whether each condition is implied by the same field of {@code other}. */
  public boolean contains(BasketPredicate other) {
    return !fromDate.isAfter(other.fromDate)
        && !toDate.isBefore(other.toDate)
        && weekdays.containsAll(other.weekdays)
        && tags.entrySet().stream()
            .allMatch(tag ->
                other.tags.containsKey(tag.getKey())
                    && tag.getValue().containsAll(other.tags.get(tag.getKey())));
  }

  /** Adds only the dates for a date range, so the versions of stored plans stay valid. */
  void addToDigest(MessageDigest digest) {
    ItemMapping.addStrings(digest, List.of(fromDate.toString(), toDate.toString()));
    if (!isDateRange()) {
      ItemMapping.addStrings(digest, List.of(weekdays.toString()));
      tags.forEach((name, values) -> {
        ItemMapping.addStrings(digest, List.of(name, String.valueOf(values.size())));
        ItemMapping.addStrings(digest, List.copyOf(values));
      });
    }
  }
}
