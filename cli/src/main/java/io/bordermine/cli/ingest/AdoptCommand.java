package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.cli.sites.SiteTask;
import io.bordermine.cli.sites.SiteTasks;
import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code adopt}. */
@Command(
    name = "adopt",
    sortOptions = false,
    description =
        "States that the batches of an earlier release, or dated by their arrival, have the right site and date.")
public final class AdoptCommand implements Runnable {
  @Option(
      names = "--from-date",
      required = true,
      paramLabel = "YYYY-MM-DD",
      description = "The first date that is right. Files cannot write to earlier ones.")
  private String fromDate;

  @Option(
      names = "--id-fields",
      split = ",",
      paramLabel = "FIELD",
      description =
          "The stored ids' columns, in the file's order or that of Python's basket_column. Default: id.")
  private List<String> idFields = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "Default: all sites.")
  private @Nullable String site;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    LocalDate firstDate = requireNonNull(Validation.parseDate("--from-date", fromDate));
    SiteTasks.runCommand(
        connection,
        site,
        target -> new Adoption(target, firstDate, idFields),
        AdoptCommand::formatCounts);
  }

  private static String formatCounts(Collection<Adoption> adoptions) {
    return adoptions.stream().mapToLong(adoption -> adoption.dateCount).sum() + " dates adopted";
  }

  private static final class Adoption implements SiteTask {
    private final String site;
    private final LocalDate fromDate;
    private final List<String> idFields;
    private long dateCount;

    Adoption(String site, LocalDate fromDate, List<String> idFields) {
      this.site = site;
      this.fromDate = fromDate;
      this.idFields = idFields;
    }

    @Override
    public void checkWrites(SiteRequests requests) {
      requests.sendRequest(client -> client.getLoader(site).adoptBatches(fromDate, idFields, true));
    }

    @Override
    public void sendWrites(SiteRequests requests) {
      dateCount =
          requests
              .sendRequest(client -> client.getLoader(site).adoptBatches(fromDate, idFields, false))
              .partitionCount();
    }
  }
}
