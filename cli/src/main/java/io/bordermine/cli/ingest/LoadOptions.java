package io.bordermine.cli.ingest;

import io.bordermine.cli.options.DateOptions;
import io.bordermine.cli.options.InputOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.client.Load;
import io.bordermine.client.Load.Operation;
import io.bordermine.core.SourceNames;
import io.bordermine.core.Validation;
import io.bordermine.formats.InputSettings.ItemFormatting;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code ingest} that apply to each input, with or without {@code --follow}. */
final class LoadOptions {
  private static final int MAX_PARALLELISM = 1024;

  @Option(names = "--site", paramLabel = "SITE", description = "Default: the site column.")
  @Nullable String site;

  @Option(names = "--spread", description = "Divide the baskets among all sites, for a trial.")
  boolean spread;

  @Mixin DateOptions dates;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Add the input to what its dates have, once, under this name.")
  @Nullable String source;

  @Option(
      names = "--replace",
      description =
          "Replace loaded receipts that have other items, values or tags, and void those that have none.")
  boolean replace;

  @Option(
      names = "--replace-dates",
      description = "Make the input the whole content of the named dates at its sites.")
  boolean replaceDates;

  @Option(
      names = "--allow-empty-dates",
      description = "With --replace-dates: empty a named date for which the input has no basket.")
  private boolean allowsEmptyDates;

  @Option(
      names = "--additional",
      description = "The input repeats no stored baskets without ids, even if it equals them.")
  private boolean additional;

  @Option(
      names = "--batch-id",
      paramLabel = "ID",
      description = "Send the input to --site as one batch with this id.")
  @Nullable String batchId;

  @Option(
      names = "--change-day-rule",
      description =
          "Accept another --time-zone, --day-start or column option than earlier loads had.")
  private boolean changeDayRule;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Concurrent requests. Default: ${DEFAULT-VALUE}.")
  int parallelism = SiteRequests.DEFAULT_PARALLELISM;

  @Option(
      names = "--item-formatting",
      paramLabel = "keep|remove",
      description = "For direction marks and joiners in ASCII items. Default: refuse them.")
  @Nullable ItemFormatting itemFormatting;

  @Option(
      names = "--dry-run",
      description = "Print what each site and date would get, and change nothing.")
  boolean dryRun;

  @Option(names = "--json", description = "Print the counts of each site and date as JSON.")
  boolean json;

  @Mixin InputOptions input;

  void validateOptions() {
    Validation.checkRange("--parallelism", parallelism, 1, MAX_PARALLELISM);
    dates.validateOptions();
    Validation.checkArgument(
        !spread || (site == null && !replace), "--spread excludes --site and --replace");
    Validation.checkArgument(
        !replaceDates || (!replace && source == null),
        "--replace-dates excludes --replace and --source");
    Validation.checkArgument(
        replaceDates || !allowsEmptyDates, "--allow-empty-dates needs --replace-dates");
    Validation.checkArgument(
        batchId == null || (site != null && source == null),
        "--batch-id needs --site and excludes --source");
    if (source != null && !source.matches(SourceNames.PATTERN)) {
      throw Validation.createError(
          "--source must have 1 to 64 ASCII letters, digits, '.', '_' or '-', but is '%s'"
              .formatted(source));
    }
  }

  /** Returns the parameters that the requests to all sites share. */
  Load createLoad(List<String> idFields) {
    Load load = Load.of(selectOperation(!idFields.isEmpty()));
    LocalDate fromDate = dates.getFromDate();
    LocalDate toDate = dates.getToDate();
    if (replaceDates && fromDate != null && toDate != null) {
      load = load.withDates(fromDate, toDate);
    }
    load = idFields.isEmpty() ? load : load.withIdFields(idFields);
    load = allowsEmptyDates ? load.withEmptyDates() : load;
    load = additional ? load.withAdditional() : load;
    return changeDayRule ? load.withDayRuleChange() : load;
  }

  private Operation selectOperation(boolean hasIds) {
    if (replaceDates) {
      return Operation.OVERWRITE;
    }
    if (hasIds) {
      return replace ? Operation.UPSERT : Operation.INSERT;
    }
    Validation.checkArgument(
        !replace,
        "--replace needs a basket column, and excludes --separate-tables; for other input, pass --replace-dates");
    return source != null || batchId != null ? Operation.APPEND : Operation.CREATE;
  }
}
