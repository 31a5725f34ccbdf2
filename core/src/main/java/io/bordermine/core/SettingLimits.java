package io.bordermine.core;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Validates the settings that both {@code cluster.json} and the settings API accept. */
public final class SettingLimits {
  public static final int MAX_WINDOW_DAYS = 36_500;
  public static final int MAX_MIN_DISCLOSED_COUNT = 1_000_000;

  private SettingLimits() {}

  /** Returns the id of the zone {@code name}. UTC has one spelling in it. */
  public static String normalizeTimeZone(String name) {
    try {
      ZoneId zone = ZoneId.of(name).normalized();
      return zone.equals(ZoneOffset.UTC) ? "UTC" : zone.getId();
    } catch (DateTimeException e) {
      throw Validation.createError(
          "timeZone is %.100s, expected a zone such as Europe/Berlin or an offset such as +01:00"
              .formatted(name));
    }
  }
}
