package io.bordermine.site.partitions;

import io.bordermine.site.log.wire.StoredDayRule;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the time of a sale gives its business date. Clients apply it, and the site stores it.
 *
 * @param timeZone null if times are read as they are written, whatever their offsets
 */
public record DayRule(@Nullable ZoneId timeZone, LocalTime dayStart) {
  /** Returns the rule of a site without one. UTC is the zone of a cluster that has stated none. */
  public static DayRule createDefault(ZoneId clusterZone) {
    boolean stated = !clusterZone.normalized().equals(ZoneOffset.UTC);
    return new DayRule(stated ? clusterZone : null, LocalTime.MIDNIGHT);
  }

  static DayRule decode(StoredDayRule stored) {
    return new DayRule(
        stored.getTimeZone().isEmpty() ? null : ZoneId.of(stored.getTimeZone()),
        LocalTime.ofSecondOfDay(stored.getDayStartSeconds()));
  }

  StoredDayRule encode(long firstSequence) {
    return StoredDayRule.newBuilder()
        .setTimeZone(timeZone == null ? "" : timeZone.getId())
        .setDayStartSeconds(dayStart.toSecondOfDay())
        .setFirstSequence(firstSequence)
        .build();
  }

  /** Returns whether a time can get another date than the one that it shows. */
  public boolean canMoveDates() {
    return timeZone != null || !dayStart.equals(LocalTime.MIDNIGHT);
  }

  /** Returns by how many dates the rule can move a time with any offset near {@code epochDay}. */
  int computeMaxShiftDays(int epochDay) {
    if (timeZone == null) {
      return 1;
    }
    long zoneSeconds =
        LocalDate.ofEpochDay(epochDay).atStartOfDay(timeZone).getOffset().getTotalSeconds();
    long shiftSeconds =
        Math.abs(zoneSeconds - dayStart.toSecondOfDay()) + ZoneOffset.MAX.getTotalSeconds();
    return (int) Math.ceilDiv(shiftSeconds, Duration.ofDays(1).toSeconds());
  }

  /** A zone may have several names. */
  boolean isEquivalentTo(DayRule other) {
    return dayStart.equals(other.dayStart)
        && ((timeZone == null || other.timeZone == null)
            ? Objects.equals(timeZone, other.timeZone)
            : timeZone.getRules().equals(other.timeZone.getRules()));
  }

  /** Returns the options of {@code ingest} that state this rule. */
  String formatOptions() {
    return "%s and --day-start %s"
        .formatted(timeZone == null ? "no --time-zone" : "--time-zone " + timeZone, dayStart);
  }
}
