package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.follow.FileOrder;
import io.bordermine.cli.follow.FileVersion;
import io.bordermine.cli.follow.FollowedDirectory;
import io.bordermine.cli.follow.RejectedFile;
import io.bordermine.cli.follow.RejectedText;
import io.bordermine.cli.follow.SiteOutages;
import io.bordermine.cli.options.OptionNames;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.cli.sites.SiteTasks;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SourceNames;
import io.bordermine.core.Validation;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Loads the files of a {@link FollowedDirectory} one by one, as they arrive. A file that comes late
 * undoes no newer one; see {@link ReceiptOrder}.
 */
final class DirectoryFeed implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Covers a failover. After it, a site's files wait and the others load. */
  private static final Duration MAX_RETRY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration MIN_FILE_BACKOFF = Duration.ofSeconds(1);
  private static final Duration MAX_FILE_BACKOFF = Duration.ofMinutes(5);

  /** The causes that lie in the file. Any other, such as a revoked token, lets it wait. */
  private static final Set<ErrorCode> REFUSALS =
      EnumSet.of(
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.BATCH_CONFLICT,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.OUTSIDE_WINDOW);

  /** The one conflict that is a state of the site. It ends with {@code retained reinsert}. */
  private static final Pattern PENDING_REINSERTION =
      Pattern.compile("^site [^ ]+: \\d+ expired baskets are inside the window again;");

  private final FollowedDirectory directory;
  private final ConnectionOptions connection;
  private final LoadOptions options;
  private final boolean mayEndInsideLine;
  private final LongSupplier nanoTime;
  private final SiteOutages outages = new SiteOutages();

  /** The sites that each waiting file lacks, so that it is not read again meanwhile. */
  private final Map<FileVersion, Set<String>> awaitedSites = new HashMap<>();

  /** The files that have failed for a cause in this process or its disks. */
  private final Map<FileVersion, Backoff> backoffs = new HashMap<>();

  private ClientSettings clientSettings;
  private BordermineClient client;

  private record Backoff(long startNanos, long delayNanos) {}

  private enum Status {
    DONE,
    WAITING,
    REJECTED
  }

  DirectoryFeed(
      FollowedDirectory directory,
      ConnectionOptions connection,
      LoadOptions options,
      boolean mayEndInsideLine,
      LongSupplier nanoTime) {
    this.directory = directory;
    this.connection = connection;
    this.options = options;
    this.mayEndInsideLine = mayEndInsideLine;
    this.nanoTime = nanoTime;
    clientSettings = connection.getSettings();
    client = connection.createSiteClient(options.site);
    String site = options.site;
    Validation.checkArgument(
        site == null || client.getSites().contains(site), "the cluster has no site " + site);
  }

  void runUntilInterrupted() throws IOException {
    try {
      while (true) {
        runPass();
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Attempts each ready file that a site can take. */
  void runPass() throws IOException {
    List<FileVersion> entries = directory.listReadyFiles(nanoTime.getAsLong());
    Set<FileVersion> listed = new HashSet<>(entries);
    awaitedSites.keySet().retainAll(listed);
    backoffs.keySet().retainAll(listed);
    if (entries.isEmpty()) {
      return;
    }
    reloadSettings();
    Duration retryTimeout =
        Collections.min(List.of(MAX_RETRY_TIMEOUT, clientSettings.retryTimeout()));
    var requests = new SiteRequests(client, retryTimeout, options.parallelism);
    outages.probeSites(requests, nanoTime.getAsLong());
    Set<String> blockedSites = outages.getBlockedSites();
    for (FileVersion entry : entries) {
      Set<String> awaited = awaitedSites.get(entry);
      if ((awaited == null || !blockedSites.containsAll(awaited)) && !isBackingOff(entry)) {
        try {
          loadFile(entry, requests, blockedSites);
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
          postponeFile(entry, e);
        }
        blockedSites = outages.getBlockedSites();
      }
    }
  }

  private boolean isBackingOff(FileVersion entry) {
    Backoff backoff = backoffs.get(entry);
    return backoff != null && nanoTime.getAsLong() - backoff.startNanos < backoff.delayNanos;
  }

  /** No parser and no site has refused the file, so it waits, and the others load. */
  private void postponeFile(FileVersion entry, Throwable cause) {
    Backoff last = backoffs.get(entry);
    long delayNanos = last == null ? MIN_FILE_BACKOFF.toNanos() : 2 * last.delayNanos;
    backoffs.put(
        entry, new Backoff(nanoTime.getAsLong(), Math.min(delayNanos, MAX_FILE_BACKOFF.toNanos())));
    BordermineException failure =
        cause instanceof BordermineException known
            ? known
            : new BordermineException(ErrorCode.INTERNAL, cause.toString());
    printOutcome(entry, Status.WAITING, new LoadReport(new TreeMap<>(), new TreeMap<>()), failure);
  }

  /** Picks up an added site or a new token. A file that is being replaced changes nothing yet. */
  private void reloadSettings() {
    try {
      ClientSettings current = connection.getSettings();
      if (!current.equals(clientSettings)) {
        BordermineClient former = client;
        client = connection.createSiteClient(options.site);
        clientSettings = current;
        former.close();
      }
    } catch (BordermineException | UncheckedIOException e) {
      directory.warnOnce("the earlier connection settings remain: " + e.getMessage());
    }
  }

  private void loadFile(FileVersion entry, SiteRequests requests, Set<String> blockedSites)
      throws IOException {
    if (!entry.isCurrent()) {
      return;
    }
    List<String> sites = clientSettings.siteUrls().keySet().stream().sorted().toList();
    FileOrder position = directory.resolveOrder(entry);
    var loader = new InputLoader(options, sites, blockedSites, mayEndInsideLine);
    Set<String> loadedSites = new TreeSet<>(directory.getLoadedSites(entry));
    try (InputSpool spool = loader.createSpool()) {
      SortedMap<String, SiteLoad> loads;
      try {
        loads = loader.planLoads(List.of(entry.path()), createSource(entry), requests, spool);
      } catch (BordermineException e) {
        handleReadFailure(entry, loadedSites, e);
        return;
      }
      if (entry.isCurrent()) {
        // A truncated last line may have named a site that the grown file lacks.
        for (String site : directory.getUnterminatedBatchIds(entry).keySet()) {
          if (sites.contains(site)) {
            loads.putIfAbsent(site, ReceiptLoad.createEmptyLoad(site, spool.finishInput()));
          }
        }
        loads.keySet().removeAll(loadedSites);
        sendLoads(
            entry,
            position,
            loads,
            loadedSites,
            requests.withSiteCount(loads.size()),
            blockedSites);
      }
    }
  }

  /** Baskets without ids need a key for each file. */
  private @Nullable String createSource(FileVersion entry) {
    return options.source == null
        ? null
        : SourceNames.encodeFileSource(entry.name().toBytes(options.source + "."));
  }

  private void handleReadFailure(
      FileVersion entry, Set<String> loadedSites, BordermineException failure) throws IOException {
    var report = new LoadReport(new TreeMap<>(), new TreeMap<>());
    if (SiteRequests.isUnavailable(failure) && !failure.getSites().isEmpty()) {
      Set<String> blockedSites = outages.getBlockedSites();
      failure.getSites().stream()
          .filter(site -> !blockedSites.contains(site))
          .forEach(site -> outages.recordFailure(site, nanoTime.getAsLong()));
      awaitedSites.put(entry, Set.copyOf(failure.getSites()));
      printOutcome(entry, Status.WAITING, report, failure);
    } else if (!isRefusal(failure)) {
      postponeFile(entry, failure);
    } else if (entry.isCurrent()) {
      rejectFile(
          entry,
          loadedSites,
          failure,
          RejectedText.createFileSource(
              entry.path(), options.input.toSettings(options.itemFormatting)));
      // A parser may quote a line, and no log may hold a basket.
      printOutcome(
          entry,
          Status.REJECTED,
          report,
          new BordermineException(failure.getCode(), "see its message in the rejected directory"));
    }
  }

  private void sendLoads(
      FileVersion entry,
      FileOrder position,
      SortedMap<String, SiteLoad> loads,
      Set<String> loadedSites,
      SiteRequests requests,
      Set<String> blockedSites)
      throws IOException {
    Set<String> awaited = new TreeSet<>(loads.keySet());
    List<SiteLoad> allLoads = List.copyOf(loads.values());
    var order =
        ReceiptOrder.of(
            directory.getReceiptHistory(), entry.name(), position, loads, options.replace);
    loads.keySet().removeAll(blockedSites);
    boolean isFirstAttempt = order.isFirstAttempt();
    boolean isMovedBack = directory.isRejected(entry);
    var sentBatches =
        new SentBatches(
            directory.getReceiptHistory(),
            entry.name(),
            position,
            options.replace ? loads.keySet() : Set.of());
    order.markSupersededReceipts();
    for (RejectedFile rejected :
        options.replace ? directory.listRejectedFiles(entry) : List.<RejectedFile>of()) {
      order.markCopiedReceipts(rejected);
    }
    ReceiptOrder.markReinstatedReceipts(
        loads, directory.addVoidKeys(entry, ReceiptOrder.listVoidKeys(loads)));
    SiteRequests probes = requests.withProbeTimeout();
    Map<String, String> batchIds = new HashMap<>(directory.getUnterminatedBatchIds(entry));
    SortedMap<String, BordermineException> failures =
        SiteRequests.runAtSites(
            loads.keySet(),
            site -> {
              // A site that has passed its probe may only be slow.
              SiteRequests sender = outages.hasFailed(site) ? requests : probes;
              if (loads.get(site) instanceof ReceiptLoad load) {
                sentBatches.markAppliedReceipts(load, isMovedBack, sender);
                load.resolveUnterminatedBatch(batchIds.get(site), sender);
              }
              requireNonNull(loads.get(site)).checkWrites(sender);
            });
    if (selectRefusals(failures).isEmpty()) {
      failures.putAll(
          SiteRequests.runAtSites(
              listCheckedSites(loads, failures),
              site -> {
                if (loads.get(site) instanceof ReceiptLoad load) {
                  load.expireTruncatedBatch(requests);
                }
              }));
    }
    if (selectRefusals(failures).isEmpty()) {
      List<String> checkedSites = listCheckedSites(loads, failures);
      order.recordPlannedBatches(checkedSites, entry.size());
      for (String site : checkedSites) {
        batchIds.compute(
            site,
            (_, _) ->
                loads.get(site) instanceof ReceiptLoad load ? load.getUnterminatedBatchId() : null);
      }
      directory.writeUnterminatedBatchIds(entry, batchIds);
      failures.putAll(
          SiteRequests.runAtSites(
              checkedSites, site -> requireNonNull(loads.get(site)).sendWrites(requests)));
      checkedSites.stream()
          .filter(site -> !failures.containsKey(site))
          .forEach(site -> {
            loadedSites.add(site);
            outages.recordSuccess(site);
          });
    }
    order.recordLoads(loadedSites, isFirstAttempt);
    SortedMap<String, BordermineException> refusals = selectRefusals(failures);
    failures.keySet().stream()
        .filter(site -> !refusals.containsKey(site))
        .forEach(site -> outages.recordFailure(site, nanoTime.getAsLong()));
    awaited.removeAll(loadedSites);
    // Such a site does not count as loaded, so the last attempt finds its refusal again.
    loads.forEach((site, load) -> {
      BordermineException refusal = loadedSites.contains(site) ? order.findSkipRefusal(load) : null;
      if (refusal != null) {
        loadedSites.remove(site);
        if (awaited.isEmpty()) {
          refusals.put(site, refusal);
        }
      }
    });
    var report = new LoadReport(loads, failures);
    if (!refusals.isEmpty()) {
      BordermineException refusal = explainRefusal(SiteTasks.joinFailures(refusals), order);
      rejectFile(entry, loadedSites, refusal, consumer -> readLines(allLoads, consumer));
      printOutcome(entry, Status.REJECTED, report, refusal);
    } else if (awaited.isEmpty()) {
      directory.moveFile(entry, loadedSites, null);
      printOutcome(entry, Status.DONE, report, null);
    } else {
      if (!loadedSites.isEmpty()) {
        directory.writeLoadedSites(entry, loadedSites);
      }
      awaitedSites.put(entry, awaited);
      printOutcome(
          entry,
          Status.WAITING,
          report,
          failures.isEmpty()
              ? new BordermineException(
                  ErrorCode.UNAVAILABLE, "site " + awaited.iterator().next() + " takes no writes")
              : SiteTasks.joinFailures(failures));
    }
  }

  private static List<String> listCheckedSites(
      Map<String, SiteLoad> loads, Map<String, BordermineException> failures) {
    return loads.keySet().stream().filter(site -> !failures.containsKey(site)).toList();
  }

  private static BordermineException explainRefusal(
      BordermineException refusal, ReceiptOrder order) {
    return order.isTooOld() && refusal.getCode() == ErrorCode.BATCH_CONFLICT
        ? new BordermineException(
            refusal.getCode(),
            refusal.getMessage()
                + ". But this file is older than one that was loaded over a week ago, which it could undo;"
                + " to let it replace receipts, load it with ingest --replace")
        : refusal;
  }

  private static SortedMap<String, BordermineException> selectRefusals(
      SortedMap<String, BordermineException> failures) {
    SortedMap<String, BordermineException> refusals = new TreeMap<>(failures);
    refusals.values().removeIf(failure -> !isRefusal(failure));
    return refusals;
  }

  private static boolean isRefusal(BordermineException failure) {
    return REFUSALS.contains(failure.getCode())
        && !PENDING_REINSERTION.matcher(String.valueOf(failure.getMessage())).find();
  }

  private static void readLines(List<SiteLoad> loads, Consumer<String> consumer) {
    for (SiteLoad load : loads) {
      load.partitions.stream()
          .flatMap(partition -> load.spool.splitBatches(partition).stream())
          .forEach(batch -> load.spool.decodeLines(batch.baskets()).forEach(consumer));
    }
  }

  private void rejectFile(
      FileVersion entry,
      Set<String> loadedSites,
      BordermineException refusal,
      RejectedText.LineSource lines)
      throws IOException {
    if (options.replace && !formatFailure(refusal).contains(FollowedDirectory.LOADED_NOTICE)) {
      directory.getRejectedText(entry).writeLines(lines);
    }
    directory.moveFile(
        entry,
        loadedSites,
        formatFailure(refusal)
            + (loadedSites.isEmpty()
                ? ""
                : "\nThese sites have loaded the file, and do not get it again unless it changes: "
                    + String.join(", ", loadedSites)));
  }

  private static String formatFailure(BordermineException failure) {
    return failure.getCode()
        + ": "
        + OptionNames.replaceFields(String.valueOf(failure.getMessage()));
  }

  private void printOutcome(
      FileVersion entry, Status status, LoadReport report, @Nullable BordermineException failure) {
    String statusName = status.name().toLowerCase(Locale.ROOT);
    if (options.json) {
      ObjectNode line =
          JsonNodeFactory.instance
              .objectNode()
              .put("file", entry.name().toString())
              .put("status", statusName);
      if (failure != null) {
        line.set("error", LoadReport.describeError(failure));
      }
      System.out.println(report.addFields(line));
    } else {
      System.out.println(
          "%s: %s, %s%s"
              .formatted(
                  entry.name(),
                  statusName,
                  LoadReport.formatSum(report.loads().values()),
                  failure == null ? "" : "; " + formatFailure(failure)));
    }
  }

  @Override
  public void close() throws IOException {
    try (directory) {
      client.close();
    }
  }
}
