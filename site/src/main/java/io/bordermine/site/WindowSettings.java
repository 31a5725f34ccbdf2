package io.bordermine.site;

import io.bordermine.protocol.wire.SharedSettings;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/**
 * The settings of a site's automatic window.
 *
 * @param windowDays the length of the window; 0 if only clients expire batches
 * @param timeZone defines the days of the window and of undated batches
 */
public record WindowSettings(int windowDays, ZoneId timeZone) {
  public static WindowSettings decode(SharedSettings settings) {
    return new WindowSettings(settings.getWindowDays(), ZoneId.of(settings.getTimeZone()));
  }

  /** Returns the date of a wall-clock reading. */
  public LocalDate toDate(long timeMillis) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), timeZone);
  }

  /** Returns the window's first epoch day at a wall-clock reading. */
  public int computeFirstDay(long timeMillis) {
    return windowDays == 0
        ? Integer.MIN_VALUE
        : Math.toIntExact(toDate(timeMillis).toEpochDay() - windowDays);
  }
}
