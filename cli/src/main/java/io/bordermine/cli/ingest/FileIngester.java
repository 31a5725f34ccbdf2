package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.cli.ingest.SourceResolver.Resolution;
import io.bordermine.client.BatchEntry;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Digests;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.formats.InputFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares one input with the sites' batches, and sends what is new. */
final class FileIngester {
  /** A site that is slower is compared by itself, while the others are loaded. */
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_SINGLE_BATCH_BYTES = 128 << 20;
  private static final int MAX_FILE_NAME_LENGTH = 48;
  private static final int PIPE_NAMING_BASKETS = 100;

  private final BordermineClient client;
  private final SiteRequests requests;
  private final BatchUploader uploader;
  private final Settings settings;
  private final SpooledInput input;
  private final List<String> sites;
  private final List<Partition> partitions;

  /** The options of {@code ingest} that have these names. */
  record Settings(
      @Nullable String site,
      boolean spread,
      @Nullable LocalDate date,
      @Nullable String source,
      boolean replace,
      boolean replaceDates,
      boolean additional) {
    /** Returns whether the user has stated that the input does not repeat another one. */
    boolean isDeclaredDistinct() {
      return source != null || additional;
    }
  }

  FileIngester(
      BordermineClient client,
      SiteRequests requests,
      BatchUploader uploader,
      Settings settings,
      SpooledInput input) {
    this.client = client;
    this.requests = requests;
    this.uploader = uploader;
    this.settings = settings;
    this.input = input;
    sites = client.getSites();
    partitions =
        input.partitions().isEmpty()
            ? List.of()
            : new InputRouter(input, settings, Set.copyOf(sites)).routeInput();
    if (settings.replace && !input.hasIds() && !partitions.isEmpty()) {
      throw Validation.createError(
          "--replace needs a basket column; for other input, pass --replace-dates");
    }
    if (settings.replaceDates
        && partitions.stream().anyMatch(partition -> partition.date() == null)) {
      throw Validation.createError("--replace-dates needs a date column or --date");
    }
  }

  /** Sends the whole input to {@code site} as the batch {@code batchId}. */
  void ingestSingleBatch(String site, String batchId) {
    if (partitions.size() > 1) {
      throw Validation.createError(
          "a batch has one date, but the input has several; omit --batch-id");
    }
    if (input.sumColumn(SpooledInput.LINE_BYTES, 0, input.getBasketCount())
        > MAX_SINGLE_BATCH_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED, "the input is too large for one batch; omit --batch-id");
    }
    var batch =
        new BatchPlanner.Batch(
            site,
            partitions.isEmpty() ? settings.date : partitions.getFirst().date(),
            IntArrayList.toList(IntStream.range(0, input.getBasketCount())),
            partitions.isEmpty() ? List.of() : partitions.getFirst().emptyIds());
    if (settings.replaceDates && batch.date() != null) {
      uploader.replaceDates(client, input, batchId, List.of(batch));
    } else {
      uploader.countReply(uploader.sendBatch(client, input, batchId, batch, settings.additional));
      countOmittedBaskets(List.of(site));
    }
  }

  /**
   * Loads the input, which was read from {@code file}, and returns its source.
   *
   * @param commandSources the sources of the inputs that the user has named together with this one
   */
  String ingestInput(Path file, Set<String> commandSources) {
    String ownSource = settings.source != null ? settings.source : deriveSource(file, input);
    Map<String, List<Partition>> partitionsBySite =
        settings.spread
            ? Map.of()
            : partitions.stream()
                .collect(Collectors.groupingBy(partition -> requireNonNull(partition.site())));
    if (settings.replaceDates) {
      requests.runRequests(
          partitionsBySite.keySet(),
          site ->
              List.of(planDateReplacement(ownSource, requireNonNull(partitionsBySite.get(site)))));
      return ownSource;
    }
    Collection<String> targetSites = settings.spread ? sites : partitionsBySite.keySet();
    Map<String, List<StoredBatch>> listings =
        requests.collectReplies(
            input.hasIds() ? targetSites : sites, LISTING_TIMEOUT, this::listBatches);
    // Without ids, and after --spread, the other sites reveal an earlier run with other options.
    if (input.hasIds()
        && !settings.spread
        && listings.values().stream().flatMap(List::stream).anyMatch(StoredBatch::spread)) {
      listings.putAll(requests.collectReplies(sites, LISTING_TIMEOUT, this::listBatches));
    }
    if (settings.spread || targetSites.size() == 1) {
      targetSites.forEach(site -> listings.computeIfAbsent(site, _ -> listBatches(client, site)));
    }
    List<StoredBatch> stored = listings.values().stream().flatMap(List::stream).toList();
    Resolution resolution = resolveInput(ownSource, stored, commandSources);
    Map<String, List<BatchPlanner.Batch>> spreadBatches =
        planBatches(settings.spread ? partitions : List.of(), resolution).stream()
            .collect(Collectors.groupingBy(BatchPlanner.Batch::site));
    requests.runRequests(
        targetSites,
        site -> {
          List<Partition> targets = partitionsBySite.get(site);
          if (targets == null) {
            return createRequests(
                resolution.source(),
                spreadBatches.getOrDefault(site, List.of()),
                settings.additional);
          }
          Resolution siteResolution =
              listings.containsKey(site)
                  ? resolution
                  : resolveInput(resolution.source(), listBatches(client, site), commandSources);
          return targets.stream()
              .flatMap(target ->
                  createRequests(
                      resolution.source(),
                      planBatches(List.of(target), siteResolution),
                      settings.additional || containsAllBatchesWithoutIds(target, siteResolution))
                      .stream())
              .toList();
        });
    countOmittedBaskets(targetSites);
    if (!input.hasIds() && uploader.getInsertedCount() > 0) {
      checkConcurrentRuns(targetSites, resolution.source());
    }
    return resolution.source();
  }

  private List<Consumer<BordermineClient>> createRequests(
      String source, List<BatchPlanner.Batch> batches, boolean additional) {
    return batches.stream()
        .map(batch -> uploader.createRequest(input, source, batch, additional))
        .toList();
  }

  private Consumer<BordermineClient> planDateReplacement(String source, List<Partition> targets) {
    var planner = new BatchPlanner(input, sites, new BitSet());
    List<BatchPlanner.Batch> batches =
        targets.stream().flatMap(target -> planner.planBatches(target).stream()).toList();
    String batchId = uploader.createRandomId(source);
    return siteClient -> uploader.replaceDates(siteClient, input, batchId, batches);
  }

  /** If so, the other receipts of {@code target} are additional. */
  private boolean containsAllBatchesWithoutIds(Partition target, Resolution resolution) {
    int matchedCount =
        resolution.presentWithoutIds().get(target.start(), target.end()).cardinality();
    LocalDate date = target.date();
    return input.hasIds()
        && matchedCount > 0
        && date != null
        && matchedCount
            == client
                .listBatches(
                    requireNonNull(target.site()), Map.of("fromDate", date, "toDate", date))
                .stream()
                .filter(batch -> batch.receiptHash() == null)
                .mapToLong(BatchEntry::basketCount)
                .sum();
  }

  /**
   * After {@code --replace}, all of the input is in the window, so any further basket is not in it.
   */
  private void countOmittedBaskets(Collection<String> targetSites) {
    if (!settings.replace || partitions.isEmpty() || partitions.getFirst().date() == null) {
      return;
    }
    Map<String, LocalDate> dates =
        Map.of(
            "fromDate",
            requireNonNull(partitions.getFirst().date()),
            "toDate",
            requireNonNull(partitions.getLast().date()));
    uploader.addOmittedBaskets(-input.getBasketCount());
    requests.runRequests(
        targetSites,
        site -> {
          Set<@Nullable LocalDate> siteDates = new HashSet<>();
          partitions.stream()
              .filter(partition -> settings.spread || site.equals(partition.site()))
              .forEach(partition -> siteDates.add(partition.date()));
          client.listBatches(site, dates).stream()
              .filter(batch -> siteDates.contains(batch.date()))
              .forEach(batch -> uploader.addOmittedBaskets(batch.basketCount()));
          return List.of();
        });
  }

  private Resolution resolveInput(
      String source, List<StoredBatch> stored, Set<String> commandSources) {
    return new SourceResolver(input, partitions, settings, source, sites.size())
        .resolveInput(
            stored.stream().filter(batch -> !batch.entry().staged()).toList(), commandSources);
  }

  /**
   * Lists only the input's dates, unless the same baskets under another date would be a mistake.
   */
  private List<StoredBatch> listBatches(BordermineClient siteClient, String site) {
    LocalDate firstDate = partitions.getFirst().date();
    LocalDate lastDate = partitions.getLast().date();
    Map<String, LocalDate> dates =
        firstDate != null && lastDate != null
            ? Map.of("fromDate", firstDate, "toDate", lastDate)
            : Map.of();
    List<StoredBatch> batches =
        new ArrayList<>(
            StoredBatch.listBatches(
                siteClient, site, input.hasIds() || settings.date == null ? dates : Map.of()));
    // The site itself compares dated receipts with the batches of other clients.
    if (!settings.isDeclaredDistinct()
        && (!input.hasIds() || dates.isEmpty())
        && (settings.spread
            || partitions.stream().anyMatch(partition -> site.equals(partition.site())))) {
      batches.addAll(StoredBatch.listBatchesOfOtherClients(siteClient, site, dates));
    }
    return batches;
  }

  private List<BatchPlanner.Batch> planBatches(List<Partition> targets, Resolution resolution) {
    var planner = new BatchPlanner(input, sites, resolution.present());
    List<BatchPlanner.Batch> batches = new ArrayList<>();
    for (Partition target : targets) {
      uploader.addPresentBaskets(
          resolution.present().get(target.start(), target.end()).cardinality());
      batches.addAll(planner.planBatches(target));
      resolution
          .repeatsByDate()
          .forEach((date, repeats) -> {
            BitSet others = new BitSet();
            others.set(target.start(), target.end());
            others.andNot(repeats);
            // The site's reply counts them as present.
            uploader.addPresentBaskets(others.cardinality() - target.size());
            batches.addAll(
                new BatchPlanner(input, sites, others)
                    .planBatches(new Partition(target.site(), date, target.start(), target.end())));
          });
    }
    return batches;
  }

  /** A write of a run with other batch boundaries can commit after this run has listed the site. */
  private void checkConcurrentRuns(Collection<String> targetSites, String source) {
    List<StoredBatch> stored =
        requests
            .collectReplies(
                targetSites,
                LISTING_TIMEOUT,
                (siteClient, site) -> StoredBatch.listSource(siteClient, site, source))
            .values()
            .stream()
            .flatMap(List::stream)
            .toList();
    var resolver = new SourceResolver(input, partitions, settings, source, sites.size());
    if (resolver.countTargetBaskets(stored) > input.getBasketCount()) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          "another run has written batches of this input meanwhile; run 'bordermine expire --source %s' and ingest it again"
              .formatted(source));
    }
  }

  /** Names a file after its path, and a pipe after its first baskets. */
  static String deriveSource(Path file, SpooledInput input) {
    if (InputFile.isStandardInput(file)
        || !(Files.isRegularFile(file) || Files.isDirectory(file))) {
      int end = Math.min(PIPE_NAMING_BASKETS, input.getBasketCount());
      return "stdin-"
          + HexFormat.of().toHexDigits(input.sumColumn(SpooledInput.CONTENT_HASH, 0, end));
    }
    String name = String.valueOf(file.getFileName()).replaceAll("[^\\w.-]", "_");
    byte[] pathHash =
        Digests.createSha256().digest(file.toAbsolutePath().normalize().toString().getBytes(UTF_8));
    return name.substring(0, Math.min(name.length(), MAX_FILE_NAME_LENGTH))
        + "-"
        + HexFormat.of().formatHex(pathHash, 0, 4);
  }
}
