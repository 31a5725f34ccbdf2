package io.bordermine.core.plan;

import io.bordermine.core.Validation;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Divides the baskets of a scope into groups, each with a key.
 *
 * @param tagName empty unless the unit is {@link Unit#TAG}
 */
public record Grouping(Unit unit, String tagName) {
  /** The key of the baskets that lack the tag, or a date. */
  public static final String NO_KEY = "";

  private static final String TAG_PREFIX = "tag:";
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  /** What the baskets of a group have in common. */
  public enum Unit {
    DAY,
    WEEK,
    WEEKDAY,
    SITE,
    TAG
  }

  /** Parses the value of {@code parameter}, in which {@code hour} stands for {@code tag:hour}. */
  public static Grouping parse(String parameter, String text) {
    return switch (text) {
      case "day", "week", "weekday", "site" ->
          new Grouping(Unit.valueOf(text.toUpperCase(Locale.ROOT)), "");
      case TagRules.HOUR -> new Grouping(Unit.TAG, text);
      default -> {
        Validation.checkArgument(
            text.startsWith(TAG_PREFIX),
            "%s is '%.100s', expected day, week, weekday, hour, site or tag:NAME"
                .formatted(parameter, text));
        yield new Grouping(Unit.TAG, TagRules.checkName(text.substring(TAG_PREFIX.length())));
      }
    };
  }

  public boolean readsDates() {
    return unit != Unit.SITE && unit != Unit.TAG;
  }

  /** Returns the key of the baskets of {@code date}, if the grouping {@link #readsDates}. */
  public String getKey(LocalDate date) {
    return switch (unit) {
      case DAY -> date.toString();
      case WEEK -> date.with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY)).toString();
      case WEEKDAY -> Weekdays.formatDay(date.getDayOfWeek());
      case SITE, TAG -> NO_KEY;
    };
  }

  /** Returns the order of time, or that of numbers and then of text. {@link #NO_KEY} is last. */
  public Comparator<String> getKeyOrder() {
    return Comparator.<String, Boolean>comparing(NO_KEY::equals)
        .thenComparingLong(this::getRank)
        .thenComparing(Comparator.naturalOrder());
  }

  private long getRank(String key) {
    if (unit == Unit.WEEKDAY && !key.equals(NO_KEY)) {
      return Weekdays.parseDay(key).getValue();
    }
    return NUMBER.matcher(key).matches() ? Long.parseLong(key) : Long.MAX_VALUE;
  }

  /** Returns the text that {@link #parse} reads. */
  @Override
  public String toString() {
    return unit == Unit.TAG ? TAG_PREFIX + tagName : unit.name().toLowerCase(Locale.ROOT);
  }
}
