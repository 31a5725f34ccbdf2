package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name one date or a range of dates. */
public final class DateOptions {
  @Option(names = "--date", paramLabel = "YYYY-MM-DD", description = "The only date.")
  private @Nullable String date;

  @Option(names = "--from-date", paramLabel = "YYYY-MM-DD", description = "The first date.")
  private @Nullable String fromDate;

  @Option(names = "--to-date", paramLabel = "YYYY-MM-DD", description = "The last date.")
  private @Nullable String toDate;

  public void validateOptions() {
    Validation.checkArgument(
        (fromDate == null) == (toDate == null), "pass both --from-date and --to-date");
    Validation.checkArgument(
        date == null || fromDate == null, "--date excludes --from-date and --to-date");
    Validation.checkDateRange(getFromDate(), getToDate());
  }

  /** Returns the value of {@code --date}. */
  public @Nullable LocalDate getDate() {
    return Validation.parseDate("--date", date);
  }

  /** Returns the first named date, or null if no option names one. */
  public @Nullable LocalDate getFromDate() {
    return date != null ? getDate() : Validation.parseDate("--from-date", fromDate);
  }

  /** Returns the last named date, or null if no option names one. */
  public @Nullable LocalDate getToDate() {
    return date != null ? getDate() : Validation.parseDate("--to-date", toDate);
  }
}
