package io.bordermine.cli.removal;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.options.DateOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.cli.sites.SiteTask;
import io.bordermine.cli.sites.SiteTasks;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.ExpiryReply;
import io.bordermine.client.WriteReply;
import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code expire}. */
@Command(
    name = "expire",
    sortOptions = false,
    description = "Removes dates, named sources or batches from the window.")
public final class ExpireCommand implements Runnable {
  /** Keeps the request line below the server's limit of 8 KiB. */
  private static final int MAX_IGNORED_ID_CHARACTERS = 2000;

  @Parameters(paramLabel = "BATCH_ID", description = "Batches of --site.")
  private List<String> batchIds = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "Default: all sites.")
  private @Nullable String site;

  @Mixin private DateOptions dates;

  @Option(names = "--all-dates", description = "Every date, and the baskets without one.")
  private boolean allDates;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Only what ingest --source has loaded under this name. Repeatable.")
  private List<String> sources = new ArrayList<>();

  @Option(names = "--force", description = "Also remove receipts that other batches have brought.")
  private boolean force;

  @Mixin private ConnectionOptions connection;

  @Override
  public void run() {
    dates.validateOptions();
    boolean hasDates = dates.getFromDate() != null;
    Validation.checkArgument(!hasDates || !allDates, "--all-dates excludes other dates");
    boolean selectsPartitions = hasDates || allDates || !sources.isEmpty();
    Validation.checkArgument(
        batchIds.isEmpty() ? selectsPartitions : site != null && !selectsPartitions,
        "pass --date, --from-date and --to-date, --all-dates or --source; or only --site and batch ids");
    Collection<Expiry> expiries =
        SiteTasks.runCommand(connection, site, Expiry::new, ExpireCommand::formatCounts);
    if (!sources.isEmpty()
        && expiries.stream()
            .allMatch(expiry ->
                expiry.batchCount + expiry.purgedBatchCount + expiry.keptBatchCount == 0)) {
      System.err.printf(
          "warning: no unexpired batch has the source %s; what was loaded without --source, or before release 0.5.0, expires by date%n",
          String.join(" or ", sources));
    }
  }

  private static String formatCounts(Collection<Expiry> expiries) {
    long purgedBatchCount = expiries.stream().mapToLong(expiry -> expiry.purgedBatchCount).sum();
    return "%d baskets in %d batches expired%s"
        .formatted(
            expiries.stream().mapToLong(expiry -> expiry.basketCount).sum(),
            expiries.stream().mapToLong(expiry -> expiry.batchCount).sum(),
            purgedBatchCount == 0
                ? ""
                : ", %d baskets in %d retained batches purged"
                    .formatted(
                        expiries.stream().mapToLong(expiry -> expiry.purgedBasketCount).sum(),
                        purgedBatchCount));
  }

  private Map<String, ?> createPartitionParameters(boolean dryRun) {
    Map<String, Object> parameters = new HashMap<>(Map.of("dryRun", dryRun));
    if (!sources.isEmpty()) {
      parameters.put("source", sources);
    }
    LocalDate fromDate = dates.getFromDate();
    LocalDate toDate = dates.getToDate();
    if (fromDate != null && toDate != null) {
      parameters.putAll(Map.of("fromDate", fromDate, "toDate", toDate));
    } else if (sources.isEmpty()) {
      parameters.put("allDates", true);
    }
    if (force && !sources.isEmpty()) {
      parameters.put("force", true);
    }
    return parameters;
  }

  /** The named batches may share receipts with each other. */
  private Map<String, ?> createBatchParameters() {
    List<String> ignoredIds = new ArrayList<>();
    int characterCount = 0;
    for (String batchId : batchIds) {
      characterCount += ApiRequest.encodeComponent(batchId).length();
      if (characterCount <= MAX_IGNORED_ID_CHARACTERS) {
        ignoredIds.add(batchId);
      }
    }
    return force ? Map.of("force", true) : Map.of("ignore", ignoredIds);
  }

  private final class Expiry implements SiteTask {
    private final String target;
    private long basketCount;
    private long batchCount;
    private long purgedBasketCount;
    private long purgedBatchCount;
    private long keptBatchCount;

    Expiry(String target) {
      this.target = target;
    }

    @Override
    public void checkWrites(SiteRequests requests) {
      if (batchIds.isEmpty()) {
        expirePartitions(requests, true);
      }
      // A misspelled id fails before another batch expires.
      requests.sendRequests(batchIds, (client, batchId) -> client.getBatch(target, batchId));
      if (batchIds.size() > 1) {
        // One batch takes shared receipts with it only if the others expire too.
        Map<String, ?> parameters = createBatchParameters();
        requests.sendRequests(
            batchIds, (client, batchId) -> client.checkBatchExpiry(target, batchId, parameters));
      }
    }

    @Override
    public void sendWrites(SiteRequests requests) {
      if (batchIds.isEmpty()) {
        ExpiryReply reply = expirePartitions(requests, false);
        basketCount = reply.basketCount();
        batchCount = reply.batchCount();
        purgedBasketCount = reply.purgedBasketCount();
        purgedBatchCount = reply.purgedBatchCount();
        keptBatchCount = reply.keptBatchCount();
        if (keptBatchCount > 0) {
          System.err.printf(
              "warning: %d batches of site %s are outside the window, but stay retained; only an administrator token purges them%n",
              keptBatchCount, target);
        }
      }
      Map<String, ?> parameters = createBatchParameters();
      for (String batchId : batchIds) {
        WriteReply reply =
            requests.sendRequest(client -> client.expireBatch(target, batchId, parameters));
        if (!reply.duplicate()) {
          basketCount += reply.basketCount();
          batchCount++;
        } else if ("purged".equals(reply.retained())) {
          purgedBasketCount += reply.basketCount();
          purgedBatchCount++;
        } else if (reply.retained() != null) {
          System.err.printf(
              "warning: batch %s is outside the window, but stays retained; to purge it, use an administrator token, and name the batches that need its receipts too, or pass --force%n",
              batchId);
        }
      }
    }

    private ExpiryReply expirePartitions(SiteRequests requests, boolean dryRun) {
      Map<String, ?> parameters = createPartitionParameters(dryRun);
      return requests.sendRequest(client -> client.getLoader(target).expirePartitions(parameters));
    }
  }
}
