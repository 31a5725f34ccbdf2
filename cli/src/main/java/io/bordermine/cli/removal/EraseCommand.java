package io.bordermine.cli.removal;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.options.DateOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ErasureReply;
import io.bordermine.client.SiteLoader;
import io.bordermine.core.Validation;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code erase}. */
@Command(
    name = "erase",
    sortOptions = false,
    description =
        "Removes a receipt from every file of a site. No later load restores it. An id that several dates have needs its dates, or --all-dates.")
public final class EraseCommand implements Runnable {
  @Option(
      names = "--site",
      required = true,
      paramLabel = "SITE",
      description = "The receipt's site.")
  private String site;

  @Option(
      names = "--receipt",
      required = true,
      paramLabel = "ID",
      description = "Its id; with several fields, NAME=VALUE,NAME=VALUE.")
  private String receiptId;

  @Mixin private DateOptions dates;

  @Option(names = "--all-dates", description = "Erase the receipts of every date that has the id.")
  private boolean allDates;

  @Option(
      names = "--dry-run",
      description = "Print the dates that have this id, and change nothing.")
  private boolean dryRun;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    dates.validateOptions();
    Validation.checkArgument(
        !allDates || dates.getFromDate() == null, "--all-dates excludes other dates");
    try (BordermineClient client = connection.createSiteClient(site)) {
      SiteLoader loader = client.getLoader(site);
      ErasureReply reply =
          allDates
              ? loader.eraseReceiptOnAllDates(receiptId, dryRun)
              : loader.eraseReceipt(receiptId, dates.getFromDate(), dates.getToDate(), dryRun);
      int receiptCount = reply.dates().size();
      System.out.printf(
          "%s: %s %d %s with id '%s', on %s; %d baskets %s the window%n",
          site,
          dryRun ? "would erase" : "erased",
          receiptCount,
          receiptCount == 1 ? "receipt" : "receipts",
          receiptId,
          reply.dates().stream()
              .map(date -> Objects.toString(date, "no date"))
              .collect(Collectors.joining(", ")),
          reply.basketCount(),
          dryRun ? "would leave" : "left");
      if (dryRun && receiptCount > 1) {
        System.out.println("To erase only one of them, pass --date; to erase all, --all-dates");
      }
      reply
          .offlineNodes()
          .forEach(node ->
              System.out.println(node + " is offline, and removes the receipt when it returns"));
    }
  }
}
