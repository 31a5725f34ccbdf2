package io.bordermine.systemtests.loading.model;

import java.time.LocalTime;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The time zone and the time of day at which a site's business date begins. */
public record DayRule(@Nullable ZoneId zone, LocalTime start) {
  /** The rule of a site that has stored none, which reads times as they are written. */
  public static final DayRule DEFAULT = new DayRule(null, LocalTime.MIDNIGHT);
}
