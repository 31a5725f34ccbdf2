package io.bordermine.client;

import java.time.LocalTime;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * How the time of a sale gives its business date.
 *
 * @param timeZone null if times are read as they are written, whatever their offsets
 * @param stored false if a site has no rule yet, and this is its default
 */
public record DayRule(@Nullable ZoneId timeZone, LocalTime dayStart, boolean stored) {
  public DayRule(@Nullable ZoneId timeZone, LocalTime dayStart) {
    this(timeZone, dayStart, false);
  }
}
