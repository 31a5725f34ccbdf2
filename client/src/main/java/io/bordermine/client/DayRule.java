package io.bordermine.client;

import java.time.LocalTime;
import java.time.ZoneId;

/**
 * How the time of a sale gives its business date.
 *
 * @param stored false if a site has no rule yet, and this is its default
 */
public record DayRule(ZoneId timeZone, LocalTime dayStart, boolean stored) {
  public DayRule(ZoneId timeZone, LocalTime dayStart) {
    this(timeZone, dayStart, false);
  }
}
