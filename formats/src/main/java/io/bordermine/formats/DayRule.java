package io.bordermine.formats;

import java.time.LocalTime;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * Maps the time of a sale to its business date.
 *
 * @param zone the zone to which a time with an offset is converted; null to take it as written
 * @param dayStart an earlier time belongs to the previous date
 */
public record DayRule(@Nullable ZoneId zone, LocalTime dayStart) {
  public static final DayRule NONE = new DayRule(null, LocalTime.MIDNIGHT);

  public boolean startsAtMidnight() {
    return dayStart.equals(LocalTime.MIDNIGHT);
  }
}
