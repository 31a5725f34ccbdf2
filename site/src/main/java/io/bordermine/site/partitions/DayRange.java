package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.Validation;
import io.bordermine.site.log.format.RecordHeader;
import java.time.LocalDate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An inclusive range of epoch days. */
public record DayRange(int firstDay, int lastDay) {
  /** All dates and the undated partition. */
  public static final DayRange ALL = new DayRange(Integer.MIN_VALUE, RecordHeader.UNDATED);

  public static DayRange of(int epochDay) {
    return new DayRange(epochDay, epochDay);
  }

  /** Returns the dates between two bounds, of which a null one is no limit. */
  public static DayRange of(@Nullable LocalDate fromDate, @Nullable LocalDate toDate) {
    Validation.checkDateRange(fromDate, toDate);
    return fromDate == null && toDate == null
        ? ALL
        : new DayRange(
            fromDate == null ? Integer.MIN_VALUE : toEpochDay(fromDate),
            toDate == null ? RecordHeader.UNDATED - 1 : toEpochDay(toDate));
  }

  /** Returns null for the undated partition. */
  public static @Nullable LocalDate toDate(int epochDay) {
    return epochDay == RecordHeader.UNDATED ? null : LocalDate.ofEpochDay(epochDay);
  }

  /** The inverse of {@link #toDate}. */
  public static int toEpochDay(@Nullable LocalDate date) {
    return date == null ? RecordHeader.UNDATED : Math.toIntExact(date.toEpochDay());
  }

  static String formatDay(int epochDay) {
    return String.valueOf(requireNonNullElse(toDate(epochDay), "undated partition"));
  }

  public boolean containsDay(int epochDay) {
    return firstDay <= epochDay && epochDay <= lastDay;
  }

  IntStream streamDays() {
    return IntStream.rangeClosed(firstDay, lastDay);
  }
}
