package io.bordermine.formats;

import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the consumer of a table decides about its dates.
 *
 * @param dayRules is called at most once for each value of the site column, or for null if there is
 *     no such column, and only if the table has times
 * @param fromDate a row with an earlier date is refused
 * @param toDate a row with a later date is refused
 */
public record LoadRules(
    Function<@Nullable String, DayRule> dayRules,
    @Nullable LocalDate fromDate,
    @Nullable LocalDate toDate) {
  /** Returns rules that allow every date, and apply the options to every site. */
  public static LoadRules of(InputSettings.Dates options) {
    var rule =
        new DayRule(
            options.zone(), Objects.requireNonNullElse(options.dayStart(), LocalTime.MIDNIGHT));
    return new LoadRules(_ -> rule, null, null);
  }

  public boolean hasSingleDate() {
    return fromDate != null && fromDate.equals(toDate);
  }

  /** Throws if {@code date} is outside the bounds. */
  public void checkDate(LocalDate date) {
    if (fromDate != null && date.isBefore(fromDate)) {
      throw new DateRangeException(date, hasSingleDate() ? "--date" : "--from-date", fromDate);
    }
    if (toDate != null && date.isAfter(toDate)) {
      throw new DateRangeException(date, hasSingleDate() ? "--date" : "--to-date", toDate);
    }
  }

  private static final class DateRangeException extends InputException {
    private static final String SUBJECT = "a row";

    DateRangeException(LocalDate date, String option, LocalDate bound) {
      super("%s is dated %s, but %s is %s".formatted(SUBJECT, date, option, bound));
    }

    @Override
    public InputException addLocation(String location) {
      return new InputException(String.valueOf(getMessage()).replace(SUBJECT, location));
    }
  }
}
