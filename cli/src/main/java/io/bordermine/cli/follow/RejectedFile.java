package io.bordermine.cli.follow;

import java.time.LocalDate;
import java.time.ZoneOffset;

/** A file that some site has not loaded, and that may return as a repaired copy. */
public record RejectedFile(FileName name, FileOrder order, RejectedText text) {
  /** Returns the latest date that any time zone had at its arrival. */
  public LocalDate getLastDate() {
    return LocalDate.ofInstant(order.findLatestOrder().arrivalTime(), ZoneOffset.ofHours(14));
  }
}
