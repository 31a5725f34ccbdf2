package io.bordermine.core.plan;

import io.bordermine.core.Validation;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The names of weekdays in requests and replies: {@code mon} to {@code sun}. */
public final class Weekdays {
  private Weekdays() {}

  public static String formatDay(DayOfWeek day) {
    return day.name().substring(0, 3).toLowerCase(Locale.ROOT);
  }

  /** Also accepts whole English names, in any letter case. Null stands for all days. */
  public static Set<DayOfWeek> parseDays(@Nullable List<String> names) {
    return names == null
        ? Set.of(DayOfWeek.values())
        : names.stream().map(Weekdays::parseDay).collect(Collectors.toSet());
  }

  static DayOfWeek parseDay(String name) {
    return Arrays.stream(DayOfWeek.values())
        .filter(day -> formatDay(day).equalsIgnoreCase(name) || day.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            Validation.createError(
                "weekdays has '%.100s', expected mon, tue, wed, thu, fri, sat or sun"
                    .formatted(name)));
  }
}
