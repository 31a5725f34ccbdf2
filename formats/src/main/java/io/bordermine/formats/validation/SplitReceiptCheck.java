package io.bordermine.formats.validation;

import io.bordermine.formats.InputException;
import io.bordermine.formats.parsing.DateParser;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.HashMap;
import java.util.Map;

/** Rejects a receipt whose lines would be divided between two dates. */
public final class SplitReceiptCheck {
  private static final LocalTime LATE_START = LocalTime.of(23, 30);
  private static final LocalTime EARLY_END = LocalTime.of(0, 30);

  private record Crossing(String site, String basketId, LocalDate nextDate) {}

  /** Whether the receipt's first line near that midnight was before it. */
  private final Map<Crossing, Boolean> crossings = new HashMap<>();

  public void addRow(String site, String basketId, int dateCode, DateParser dates) {
    LocalTime time = dates.getLastTime();
    // A column of dates may be written with the time 00:00 throughout.
    if (time == null
        || (time.isAfter(EARLY_END) && time.isBefore(LATE_START))
        || (time.equals(LocalTime.MIDNIGHT) && crossings.isEmpty())) {
      return;
    }
    boolean late = time.isAfter(EARLY_END);
    for (LocalDate date : dates.getPossibleDates(dateCode)) {
      if (crossings.computeIfAbsent(
              new Crossing(site, basketId, date.plusDays(late ? 1 : 0)), _ -> late)
          != late) {
        throw new InputException(
            "basket '"
                + basketId
                + "' has lines just before and after midnight; pass --time-column with --day-start 04:00 to keep them"
                + " on the earlier date, or with --time-zone if the times are in UTC, or pass --date-column if they are two baskets");
      }
    }
  }
}
