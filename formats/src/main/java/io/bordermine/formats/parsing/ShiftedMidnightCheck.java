package io.bordermine.formats.parsing;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a column of dates that are taken as written, if its times may be each site's midnight in
 * another zone. {@code 2026-03-01T23:00Z} then stands for 2 March.
 */
final class ShiftedMidnightCheck {
  private static final int SECONDS_PER_DAY = 86_400;
  private static final int MAX_OFFSET_SECONDS = 14 * 3600;
  private static final long OFFSET_STEP_NANOS = Duration.ofMinutes(15).toNanos();
  private static final int DAYLIGHT_SAVING_SECONDS = 3600;

  /** For each site, the offsets at which its cells are midnight. */
  private final Map<String, IntSummaryStatistics> offsetsBySite = new HashMap<>();

  private boolean hasSaleTimes;
  private @Nullable String firstShiftedCell;
  private boolean hasEvidence;

  void addCell(String text, String site, LocalTime time, ZoneOffset writtenOffset) {
    hasSaleTimes |= time.toNanoOfDay() % OFFSET_STEP_NANOS != 0;
    if (hasSaleTimes) {
      return;
    }
    int offset = writtenOffset.getTotalSeconds() - time.toSecondOfDay();
    if (!time.equals(LocalTime.MIDNIGHT) && offset + SECONDS_PER_DAY <= MAX_OFFSET_SECONDS) {
      offset += SECONDS_PER_DAY;
      firstShiftedCell = firstShiftedCell == null ? text : firstShiftedCell;
      // Between two zones other than UTC, only a whole hour on several dates is evidence.
      hasEvidence |=
          offset == 0
              || writtenOffset.equals(ZoneOffset.UTC)
              || (time.getMinute() == 0
                  && !DateParser.removeTime(text).equals(DateParser.removeTime(firstShiftedCell)));
    }
    IntSummaryStatistics offsets =
        offsetsBySite.computeIfAbsent(site, _ -> new IntSummaryStatistics());
    offsets.accept(offset);
    hasSaleTimes = offsets.getMax() - offsets.getMin() > DAYLIGHT_SAVING_SECONDS;
  }

  void checkCells() {
    if (firstShiftedCell != null && hasEvidence && !hasSaleTimes) {
      throw new InputException(
          ("the date %s may be the start of the next date in another zone; name its column with --time-column, and pass"
                  + " --day-start 00:00 and the --time-zone of its dates, such as Europe/Berlin or UTC; or export dates without a time")
              .formatted(CellValues.quoteValue(firstShiftedCell)));
    }
  }
}
