package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code expire}. */
@Command(name = "expire", sortOptions = false, description = "Removes batches from the window.")
public final class ExpireCommand implements Runnable {
  /** Keeps the request line below the server's limit of 8 KiB. */
  private static final int MAX_IGNORED_ID_CHARACTERS = 2000;

  private static final int MAX_NAMED_BATCHES = 20;

  /** Release 0.3.0 wrote a run and a batch number, where 0.2.0 wrote 16 random digits. */
  private static final Pattern NUMBERED_EARLIER_ID =
      Pattern.compile(".+\\.[0-9a-f]{8}0000[0-9a-f]{4}(\\.\\d+)?");

  @Parameters(paramLabel = "BATCH_ID", description = "Batches of --site.")
  private List<String> batchIds = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "Default for --source: all sites.")
  private @Nullable String site;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Expire all batches of this source, which ingest prints. Repeatable.")
  private List<String> sources = new ArrayList<>();

  @Option(
      names = "--date",
      converter = IngestCommand.DateConverter.class,
      paramLabel = "YYYY-MM-DD",
      description = "With --source: only the batches of this date.")
  private @Nullable LocalDate date;

  @Option(names = "--all-dates", description = "With --source: its batches of every date.")
  private boolean allDates;

  @Option(names = "--force", description = "Also remove receipts that other batches have brought.")
  private boolean force;

  @Mixin private ConnectionOptions connection;

  private final AtomicLong batchCount = new AtomicLong();
  private final AtomicLong basketCount = new AtomicLong();

  @Override
  public void run() {
    try (BordermineClient client = connection.createSiteClient(site);
        SiteRequests requests = new SiteRequests(client, SiteRequests.DEFAULT_PARALLELISM)) {
      if (date != null && allDates) {
        throw Validation.createError("pass only one of --date and --all-dates");
      }
      if (!sources.isEmpty() && batchIds.isEmpty()) {
        expireSources(client, requests);
      } else if (sources.isEmpty() && date == null && site != null && !batchIds.isEmpty()) {
        requests.runRequests(
            List.of(site),
            target ->
                batchIds.stream()
                    .map(batchId -> createRequest(target, List.of(batchId), List.of(), batchIds))
                    .toList());
      } else {
        throw Validation.createError("pass either --source NAME, or --site SITE and batch ids");
      }
    } catch (BordermineException e) {
      if (batchCount.get() == 0) {
        throw e;
      }
      throw new BordermineException(
          e.getCode(),
          """
          %s
            The expiry is incomplete: %s.
            To complete it, remove the cause and repeat the command; to undo it, %s\
          """
              .formatted(
                  e.getMessage(),
                  formatCounts(),
                  batchIds.isEmpty()
                      ? "load the input again"
                      : "send the batches again with new batch ids"));
    }
    System.out.println(formatCounts());
  }

  private String formatCounts() {
    return "%d baskets in %d batches expired".formatted(basketCount.get(), batchCount.get());
  }

  private void expireSources(BordermineClient client, SiteRequests requests) {
    Set<String> storedSources = new ConcurrentSkipListSet<>();
    Map<String, ?> filters = date == null ? Map.of() : Map.of("fromDate", date, "toDate", date);
    BiFunction<BordermineClient, String, List<StoredBatch>> listSources =
        (siteClient, target) -> {
          List<StoredBatch> batches =
              new ArrayList<>(StoredBatch.listBatches(siteClient, target, filters));
          batches.forEach(batch -> storedSources.add(batch.source()));
          batches.removeIf(batch -> !sources.contains(batch.source()));
          return batches;
        };
    List<String> sites = site == null ? client.getSites() : List.of(site);
    // A site that does not reply may hold the only batches of another load.
    Map<String, List<StoredBatch>> listings =
        date == null && !allDates ? requests.requireReplies(sites, listSources) : Map.of();
    listings.values().stream()
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(StoredBatch::source))
        .forEach(ExpireCommand::checkSingleLoad);
    requests.runRequests(
        sites,
        target -> {
          List<StoredBatch> batches =
              listings.containsKey(target)
                  ? listings.get(target)
                  : listSources.apply(client, target);
          List<String> prefixes = findIdPrefixes(storedSources);
          return batches.stream()
              .collect(
                  Collectors.groupingBy(
                      batch -> batch.entry().date(), TreeMap::new, Collectors.toList()))
              .values()
              .stream()
              // Only earlier batches hold the receipts that a batch has skipped.
              .map(dated ->
                  createRequest(
                      target,
                      getIds(dated.reversed().stream()),
                      prefixes,
                      getIds(dated.stream().filter(batch -> !batch.isWhole()))))
              .toList();
        });
    for (String name : sources) {
      if (!storedSources.contains(name)
          && sites.stream().noneMatch(target -> wasExpired(client, target, name))) {
        throw new BordermineException(
            ErrorCode.NOT_FOUND,
            "no batch has the source '%s'; the sources include %s"
                .formatted(name, storedSources.stream().limit(20).toList()));
      }
    }
  }

  /** Returns the id prefixes of the expired sources that no batch of another source has. */
  private List<String> findIdPrefixes(Set<String> storedSources) {
    return sources.stream()
        .filter(name ->
            storedSources.stream()
                .noneMatch(other -> other.startsWith(name + ".") && !sources.contains(other)))
        .flatMap(name -> StoredBatch.getIdPrefixes(name).stream())
        .toList();
  }

  private static List<String> getIds(Stream<StoredBatch> batches) {
    return batches.map(batch -> batch.entry().batchId()).toList();
  }

  /** A nightly job that reuses a file name gives every night the same source. */
  private static void checkSingleLoad(String source, List<StoredBatch> batches) {
    List<StoredBatch> loaded = batches.stream().filter(batch -> batch.size() > 0).toList();
    Set<LocalDate> dates = new TreeSet<>();
    loaded.forEach(batch -> dates.add(batch.entry().date()));
    if (dates.size() > 1 && loaded.stream().map(StoredBatch::runId).distinct().count() > 1) {
      throw Validation.createError(
          "several loads have given the source %s %d dates; pass --date with one of them, or --all-dates: %s"
              .formatted(source, dates.size(), dates));
    }
    // Two nights without dates can arrive on one day.
    List<StoredBatch> counted =
        loaded.stream().filter(batch -> batch.entry().basketCount() > 0).toList();
    if (counted.stream().collect(Collectors.groupingBy(StoredBatch::site)).values().stream()
        .anyMatch(ExpireCommand::mayHaveSeveralNights)) {
      throw Validation.createError(
          """
          several loads of the source %s have the date %s, which may be only the day of their arrival.
            To expire them all, pass --all-dates
            To expire one, pass --site SITE and the ids of its batches; the %d batches include: %s\
          """
              .formatted(
                  source,
                  counted.getFirst().entry().date(),
                  counted.size(),
                  counted.stream()
                      .limit(MAX_NAMED_BATCHES)
                      .map(batch ->
                          "%s (site %s, %d baskets)"
                              .formatted(
                                  batch.entry().batchId(),
                                  batch.site(),
                                  batch.entry().basketCount()))
                      .collect(Collectors.joining(", "))));
    }
  }

  private static boolean mayHaveSeveralNights(List<StoredBatch> siteBatches) {
    return siteBatches.stream()
            .anyMatch(batch ->
                batch.isUndated()
                    || (batch.hasIds()
                        && NUMBERED_EARLIER_ID.matcher(batch.entry().batchId()).matches()))
        && siteBatches.stream().map(StoredBatch::runId).distinct().count() > 1;
  }

  /** Tells a repeated expiry, which succeeds, from a misspelled source. */
  private static boolean wasExpired(BordermineClient client, String target, String name) {
    Map<String, ?> filters = Map.of("expired", true, "prefix", StoredBatch.getIdPrefixes(name));
    return StoredBatch.listBatches(client, target, filters).stream()
        .anyMatch(batch -> batch.source().equals(name));
  }

  /**
   * Expires {@code ids} in order, although batches of {@code ignoredIds} share their receipts. One
   * of {@code prefixes} stands for all of them that start with it.
   */
  private Consumer<BordermineClient> createRequest(
      String target, List<String> ids, List<String> prefixes, List<String> ignoredIds) {
    Set<String> ignored = new TreeSet<>();
    Set<String> ignoredPrefixes = new TreeSet<>();
    int characterCount = 0;
    for (String id : ignoredIds) {
      Optional<String> prefix = prefixes.stream().filter(id::startsWith).findFirst();
      String value = prefix.orElse(id);
      if ((prefix.isPresent() ? ignoredPrefixes : ignored).add(value)) {
        characterCount += ApiRequest.encodeComponent(value).length();
      }
      if (characterCount > MAX_IGNORED_ID_CHARACTERS) {
        break;
      }
    }
    Map<String, ?> parameters =
        force
            ? Map.of("force", true)
            : Map.of("ignore", List.copyOf(ignored), "ignorePrefix", List.copyOf(ignoredPrefixes));
    return client ->
        ids.forEach(batchId -> countReply(client.expireBatch(target, batchId, parameters)));
  }

  private void countReply(WriteReply reply) {
    if (!reply.duplicate()) {
      batchCount.incrementAndGet();
      basketCount.addAndGet(reply.basketCount());
    }
  }
}
