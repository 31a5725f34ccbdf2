package io.bordermine.systemtests.loading.model;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An inclusive range, which never has the undated partition. */
public record DateRange(LocalDate from, LocalDate to) {
  public boolean contains(@Nullable LocalDate date) {
    return date != null && !date.isBefore(from) && !date.isAfter(to);
  }

  public List<LocalDate> listDates() {
    return from.datesUntil(to.plusDays(1)).toList();
  }
}
