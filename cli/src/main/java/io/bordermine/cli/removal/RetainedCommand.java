package io.bordermine.cli.removal;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.cli.sites.SiteTask;
import io.bordermine.cli.sites.SiteTasks;
import io.bordermine.client.RetainedBatches;
import io.bordermine.client.RetainedBatches.DateEntry;
import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code retained}. */
@Command(
    name = "retained",
    description =
        "Lists, reinserts or purges the batches that sites keep after an automatic expiry.")
public final class RetainedCommand {
  /** The sites and dates of a subcommand. */
  static final class Selection {
    @Option(names = "--site", paramLabel = "SITE", description = "Default: all sites.")
    private @Nullable String site;

    @Option(names = "--from-date", paramLabel = "YYYY-MM-DD", description = "The first date.")
    private @Nullable String fromDate;

    @Option(names = "--to-date", paramLabel = "YYYY-MM-DD", description = "The last date.")
    private @Nullable String toDate;

    @Mixin private ConnectionOptions connection;

    Map<String, Object> createParameters() {
      LocalDate firstDate = Validation.parseDate("--from-date", fromDate);
      LocalDate lastDate = Validation.parseDate("--to-date", toDate);
      Validation.checkDateRange(firstDate, lastDate);
      Map<String, Object> parameters = new HashMap<>();
      if (firstDate != null) {
        parameters.put("fromDate", firstDate);
      }
      if (lastDate != null) {
        parameters.put("toDate", lastDate);
      }
      return parameters;
    }

    private void runTasks(
        Function<RetainedBatches, RetainedBatches.Outcome> change,
        Function<Collection<Task>, String> formatter) {
      Map<String, Object> dateRange = createParameters();
      SiteTasks.runCommand(
          connection, site, target -> new Task(target, dateRange, change), formatter);
    }
  }

  /** Applies a change at one site, and then lists what remains retained there. */
  private static final class Task implements SiteTask {
    private final String site;
    private final Map<String, ?> dateRange;
    private final Function<RetainedBatches, RetainedBatches.Outcome> change;
    private RetainedBatches.Outcome outcome = NO_CHANGE;
    private List<DateEntry> dates = List.of();

    Task(
        String site,
        Map<String, ?> dateRange,
        Function<RetainedBatches, RetainedBatches.Outcome> change) {
      this.site = site;
      this.dateRange = dateRange;
      this.change = change;
    }

    /** No site's state refuses these requests. */
    @Override
    public void checkWrites(SiteRequests requests) {}

    @Override
    public void sendWrites(SiteRequests requests) {
      outcome = requests.sendRequest(client -> change.apply(client.getRetainedBatches(site)));
      dates = requests.sendRequest(client -> client.getRetainedBatches(site).listDates(dateRange));
    }
  }

  private static final RetainedBatches.Outcome NO_CHANGE = new RetainedBatches.Outcome(0, 0);

  @Command(
      name = "list",
      sortOptions = false,
      description = "Prints the retained amount of each date.")
  void listDates(@Mixin Selection selection) {
    selection.runTasks(_ -> NO_CHANGE, RetainedCommand::formatListing);
  }

  @Command(
      name = "reinsert",
      sortOptions = false,
      description = "Counts the retained batches again whose dates are inside the window.")
  void reinsertBatches(@Mixin Selection selection) {
    selection.runTasks(
        retained -> retained.reinsertBatches(selection.createParameters()),
        tasks ->
            formatOutcomes(tasks)
                + " reinserted"
                + (countRetained(tasks) == 0
                    ? ""
                    : "; %d baskets stay retained, because their dates are before the window"
                        .formatted(countRetained(tasks))));
  }

  @Command(name = "purge", sortOptions = false, description = "Deletes retained batches for good.")
  void purgeBatches(
      @Mixin Selection selection,
      @Option(names = "--all-dates", description = "In place of --to-date.") boolean allDates) {
    Map<String, Object> parameters = selection.createParameters();
    Validation.checkArgument(
        allDates ? parameters.isEmpty() : parameters.containsKey("toDate"),
        "pass either --to-date, with an optional --from-date, or --all-dates");
    parameters.put("allDates", allDates);
    selection.runTasks(
        retained -> retained.purgeBatches(parameters), tasks -> formatOutcomes(tasks) + " purged");
  }

  private static long countRetained(Collection<Task> tasks) {
    return tasks.stream()
        .flatMap(task -> task.dates.stream())
        .mapToLong(DateEntry::basketCount)
        .sum();
  }

  /** The total of several sites has no line for each date. */
  private static String formatListing(Collection<Task> tasks) {
    var listing = new StringBuilder(countRetained(tasks) + " baskets retained");
    for (DateEntry entry :
        tasks.size() == 1 ? tasks.iterator().next().dates : List.<DateEntry>of()) {
      listing.append(
          "%n  %s: %d baskets in %d batches, %d bytes%s"
              .formatted(
                  entry.date(),
                  entry.basketCount(),
                  entry.batchCount(),
                  entry.byteCount(),
                  entry.insideWindow() ? ", inside the window" : ""));
    }
    return listing.toString();
  }

  private static String formatOutcomes(Collection<Task> tasks) {
    return "%d baskets in %d batches"
        .formatted(
            tasks.stream().mapToLong(task -> task.outcome.basketCount()).sum(),
            tasks.stream().mapToLong(task -> task.outcome.batchCount()).sum());
  }
}
