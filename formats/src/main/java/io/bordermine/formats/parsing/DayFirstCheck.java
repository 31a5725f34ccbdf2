package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * By convention, {@code 14.03.24} and {@code 14 Mar 24} start with the day. This rejects a column
 * that is more plausible with the year first. It never selects that order.
 */
final class DayFirstCheck {
  private final LongSummaryStatistics dayFirstDays = new LongSummaryStatistics();
  private final LongSummaryStatistics yearFirstDays = new LongSummaryStatistics();

  /** The description of the first cell whose two readings differ. */
  private @Nullable String example;

  void addDate(String text, LocalDate dayFirst, @Nullable LocalDate yearFirst) {
    dayFirstDays.accept(dayFirst.toEpochDay());
    if (yearFirst != null) {
      yearFirstDays.accept(yearFirst.toEpochDay());
      if (example == null && !yearFirst.equals(dayFirst)) {
        example = "%s may be %s or %s".formatted(CellValues.quoteValue(text), dayFirst, yearFirst);
      }
    }
  }

  void checkOrder() {
    if (example != null && yearFirstDays.getCount() == dayFirstDays.getCount() && !fitsDayFirst()) {
      throw new InputException("the date " + example + "; pass --date-order dmy or ymd");
    }
  }

  /** The wrong order spreads days over years. It moves a single date into the past or future. */
  private boolean fitsDayFirst() {
    long dayFirstSpan = dayFirstDays.getMax() - dayFirstDays.getMin();
    long yearFirstSpan = yearFirstDays.getMax() - yearFirstDays.getMin();
    if (Math.abs(dayFirstSpan - yearFirstSpan) > 1) {
      return dayFirstSpan < yearFirstSpan;
    }
    long tomorrow = LocalDate.now(ZoneOffset.UTC).toEpochDay() + 1;
    return dayFirstDays.getMax() <= tomorrow
        && (yearFirstDays.getMax() > tomorrow || yearFirstDays.getMax() < dayFirstDays.getMax());
  }
}
