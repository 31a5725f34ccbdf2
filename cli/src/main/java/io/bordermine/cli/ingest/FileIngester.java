package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.cli.ingest.SourceResolver.Resolution;
import io.bordermine.client.BatchEntry;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.DatedBody;
import io.bordermine.client.InsertCondition;
import io.bordermine.client.ReceiptMatches;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Digests;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.formats.InputFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One input of a command: compares it with stored batches, and creates the requests for what is
 * new.
 */
final class FileIngester {
  private static final int MAX_SINGLE_BATCH_BYTES = 128 << 20;
  private static final int MAX_FILE_NAME_LENGTH = 48;
  private static final int PIPE_NAMING_BASKETS = 100;

  private final BordermineClient client;
  private final BatchUploader uploader;
  private final Settings settings;
  private final Path file;
  private final SpooledInput input;
  private final List<String> sites;
  private final Set<String> clusterSites;
  private final List<Partition> partitions;
  private final Map<String, List<Partition>> partitionsBySite = new HashMap<>();

  /** The baskets of this run's acknowledged requests. Guarded by itself. */
  private final BitSet acknowledged = new BitSet();

  /** The baskets that another input of the command loads. */
  private final BitSet delegated = new BitSet();

  private final boolean separateTable;
  private BitSet repeatedReceipts = new BitSet();
  private volatile String source;

  /** The further sources that hold baskets of an input with several files. */
  private final Set<String> otherSources = new TreeSet<>();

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

  private FileIngester(
      BordermineClient client,
      Settings settings,
      Path file,
      SpooledInput input,
      int tableCount,
      Set<String> stores,
      Set<String> clusterSites) {
    this.client = client;
    this.settings = settings;
    this.file = file;
    this.input = input;
    this.clusterSites = clusterSites;
    uploader = new BatchUploader(settings);
    source = settings.source != null ? settings.source : deriveSource(file, input);
    sites = client.getSites();
    separateTable =
        input.hasDroppedIds() || (!input.hasIds() && settings.source != null && tableCount > 1);
    if (!input.partitions().isEmpty()) {
      partitions = new InputRouter(input, settings, clusterSites).routeInput(stores);
    } else if (settings.replaceDates && settings.site != null && settings.date != null) {
      partitions = List.of(new Partition(settings.site, settings.date, 0, 0));
    } else {
      partitions = List.of();
    }
    if (!settings.spread) {
      partitions.forEach(partition ->
          partitionsBySite
              .computeIfAbsent(requireNonNull(partition.site()), _ -> new ArrayList<>())
              .add(partition));
    }
    if (settings.replace && !input.hasIds() && !partitions.isEmpty()) {
      throw Validation.createError(
          "--replace needs a basket column whose ids differ between the tables; for other input, pass --replace-dates");
    }
    if (settings.replaceDates
        && partitions.stream().anyMatch(partition -> partition.date() == null)) {
      throw Validation.createError("--replace-dates needs a date column or --date");
    }
  }

  /** A table, and the first path from which it was read. */
  record Table(Path file, SpooledInput input) {}

  /**
   * Routes all tables of a command, or throws. If separate tables share an id, their ids identify
   * no receipt, and are dropped.
   *
   * @param clusterSites include those that the token of {@code client} does not reach
   */
  static List<FileIngester> createAll(
      BordermineClient client,
      Settings settings,
      List<Table> tables,
      boolean separateTables,
      Set<String> clusterSites) {
    Set<String> stores = new TreeSet<>();
    tables.forEach(table -> stores.addAll(InputRouter.listStores(table.input)));
    List<FileIngester> inputs =
        tables.stream()
            .map(table ->
                nameFileInErrors(
                    table.file,
                    () ->
                        new FileIngester(
                            client,
                            settings,
                            table.file,
                            table.input,
                            tables.size(),
                            stores,
                            clusterSites)))
            .toList();
    var overlap = new InputOverlap(inputs);
    if (separateTables && overlap.hasRepeatedId()) {
      System.err.println(
          "The tables share basket ids, so they are loaded like input without a basket column.");
      return createAll(
          client,
          settings,
          tables.stream().map(table -> new Table(table.file, table.input.dropIds())).toList(),
          true,
          clusterSites);
    }
    if (overlap.hasConflict()) {
      throw Validation.createError(
          "two files have one basket id with other items for the same site and date; pass --one-table or --separate-tables");
    }
    if (overlap.hasUndatedConflict()) {
      throw Validation.createError(
          "a file without dates has a basket id that a dated file has with other items; load it by itself, and pass --date");
    }
    return inputs;
  }

  private static <T> T nameFileInErrors(Path file, Supplier<T> task) {
    try {
      return task.get();
    } catch (BordermineException e) {
      throw new BordermineException(e.getCode(), file + ": " + e.getMessage());
    }
  }

  Path getFile() {
    return file;
  }

  SpooledInput getInput() {
    return input;
  }

  BatchUploader getUploader() {
    return uploader;
  }

  boolean hasIds() {
    return input.hasIds();
  }

  String getSource() {
    return source;
  }

  void setSource(String newSource) {
    source = newSource;
  }

  void setSources(Resolution resolution) {
    source = resolution.source();
    if (input.hasSeveralFiles()) {
      resolution.matchedBatches().forEach(batch -> otherSources.add(batch.source()));
      otherSources.remove(source);
    }
  }

  String formatSources() {
    return otherSources.isEmpty()
        ? source
        : source + "; other baskets are in " + String.join(", ", otherSources);
  }

  /** Returns a copy of the receipts that an earlier input of the command has too. */
  BitSet getRepeatedReceipts() {
    return (BitSet) repeatedReceipts.clone();
  }

  void setRepeatedReceipts(BitSet baskets) {
    repeatedReceipts = baskets;
  }

  /** Leaves the baskets from {@code start} to before {@code end} to another input. */
  void delegateBaskets(int start, int end) {
    delegated.set(start, end);
  }

  /** Returns whether it has no ids, and counts even if another table of the command equals it. */
  boolean isSeparateTable() {
    return separateTable;
  }

  List<Partition> getPartitions() {
    return partitions;
  }

  /** Returns the partitions that may send baskets to {@code site}. */
  List<Partition> getPartitions(String site) {
    return settings.spread ? partitions : partitionsBySite.getOrDefault(site, List.of());
  }

  /** Returns the sites that the partitions name, which are none with {@code --spread}. */
  Set<String> getTargetSites() {
    return partitionsBySite.keySet();
  }

  /** The site itself compares dated receipts with the batches of other clients. */
  boolean needsBatchesOfOtherClients() {
    return input.hasIds() ? !isDated() : !settings.isDeclaredDistinct();
  }

  boolean isDated() {
    return partitions.stream().allMatch(partition -> partition.date() != null);
  }

  /**
   * Sends the whole input to {@code site} as the batch {@code batchId}.
   *
   * @param replacement sends the parts of {@code --replace-dates}; null without that option
   */
  void ingestSingleBatch(
      String site, String batchId, @Nullable Function<List<DatedBody>, WriteReply> replacement) {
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
    if (input.hasIds() && !settings.additional && !settings.replaceDates) {
      checkIdSpellings(batch);
    }
    WriteReply reply =
        replacement != null && batch.date() != null
            ? replacement.apply(List.of(createPart(batch)))
            : uploader.sendBatch(client, input, batchId, batch, settings.additional, null);
    if (reply.duplicate()) {
      uploader.countDuplicate(reply, client.getBatch(site, batchId));
    } else {
      uploader.countInsert(reply);
    }
  }

  /** Refuses {@code batch} if its date has an id that differs only in invisible characters. */
  private void checkIdSpellings(BatchPlanner.Batch batch) {
    String site = batch.site();
    LocalDate date =
        batch.date() != null
            ? batch.date()
            : client.findReceipts(site, null, RequestBody.ofText(new byte[0])).today();
    RequestBody body = input.encodeBody(batch.baskets(), batch.emptyIds());
    if (client.findReceipts(site, date, body).matches().stream()
        .anyMatch(match -> match.kind() == ReceiptMatches.Kind.UNNORMALIZED)) {
      throw StoredReceipts.createSpellingError(site, date);
    }
  }

  /** Passes the site and the body of each part of a replacement to {@code consumer}. */
  void planParts(BitSet skipped, BiConsumer<String, DatedBody> consumer) {
    var planner = new BatchPlanner(input, sites, skipped);
    for (Partition partition : partitions) {
      String site = requireNonNull(partition.site());
      // A date whose receipts are all returned becomes empty.
      List<BatchPlanner.Batch> batches =
          partition.size() == 0
              ? List.of(new BatchPlanner.Batch(site, partition.date(), IntList.of(), List.of()))
              : planner.planBatches(partition);
      batches.forEach(batch -> consumer.accept(site, createPart(batch)));
    }
  }

  private DatedBody createPart(BatchPlanner.Batch batch) {
    return new DatedBody(
        requireNonNull(batch.date()), () -> input.encodeBody(batch.baskets(), List.of()));
  }

  /** Adds the baskets without ids to the sums of their targets. */
  void addContentSums(Map<Target, List<ContentSum>> sums) {
    if (!input.hasIds() && delegated.isEmpty()) {
      partitions.forEach(partition ->
          sums.computeIfAbsent(partition.getTarget(), _ -> new ArrayList<>())
              .add(ContentSum.of(input, partition)));
    }
  }

  /** See {@link SourceResolver#findOwnBatches}. */
  List<StoredBatch> findOwnBatches(List<StoredBatch> stored) {
    return createResolver().findOwnBatches(stored);
  }

  /** See {@link SourceResolver#resolveInput}. */
  Resolution resolveInput(List<StoredBatch> stored, Map<Target, List<ContentSum>> commandSums) {
    return nameFileInErrors(
        file, () -> createResolver().resolveInput(selectBatches(stored), delegated, commandSums));
  }

  /** See {@link SourceResolver#checkUnmatchedBatches}. */
  void checkUnmatchedBatches(List<StoredBatch> unmatched, Resolution resolution) {
    nameFileInErrors(
        file,
        () -> {
          createResolver()
              .checkUnmatchedBatches(selectBatches(unmatched), resolution.getSkippedBaskets());
          return resolution;
        });
  }

  /** See {@link SourceResolver#findLeadingBatches}. */
  List<StoredBatch> findLeadingBatches(List<StoredBatch> batches) {
    return createResolver().findLeadingBatches(batches);
  }

  /** See {@link SourceResolver#checkReplacement}. */
  void checkReplacement(List<StoredBatch> stored) {
    if (comparesAllDates()) {
      nameFileInErrors(
          file,
          () -> {
            createResolver().checkReplacement(stored);
            return stored;
          });
    }
  }

  /** See {@link SourceResolver#checkSpreadBatches}. */
  void checkSpreadBatches(List<StoredBatch> batches, Set<Target> replacedTargets) {
    nameFileInErrors(
        file,
        () -> {
          createResolver().checkSpreadBatches(batches, replacedTargets, clusterSites);
          return batches;
        });
  }

  /** See {@link SourceResolver#checkOtherSites}. */
  void checkOtherSites(List<StoredBatch> stored, Set<Target> replacedTargets) {
    nameFileInErrors(
        file,
        () -> {
          createResolver().checkOtherSites(selectBatches(stored), replacedTargets);
          return stored;
        });
  }

  /** See {@link OverlapCheck#findRefusal}. */
  Optional<String> findOverlapRefusal(
      BordermineClient siteClient, String site, List<StoredBatch> unmatched, BitSet skipped) {
    return new OverlapCheck(input, settings)
        .findRefusal(siteClient, site, getPartitions(site), unmatched, skipped)
        .map(refusal -> file + ": " + refusal);
  }

  /** Without ids, the same baskets under another --date or date directory are a mistake. */
  boolean comparesAllDates() {
    return !isDated() || (!input.hasIds() && (settings.date != null || input.datedByDirectories()));
  }

  private SourceResolver createResolver() {
    return new SourceResolver(file, input, partitions, settings, source, sites.size());
  }

  /** Returns the batches that may hold baskets of this input. */
  private List<StoredBatch> selectBatches(List<StoredBatch> stored) {
    Set<@Nullable LocalDate> dates = new HashSet<>();
    partitions.forEach(partition -> dates.add(partition.date()));
    boolean comparesAllDates = comparesAllDates();
    boolean comparesOtherClients = needsBatchesOfOtherClients();
    return stored.stream()
        .filter(batch -> batch.hasSource() || comparesOtherClients)
        // An earlier release may have read no date, or another one, from this input.
        .filter(batch ->
            comparesAllDates || batch.earlierRelease() || dates.contains(batch.entry().date()))
        .toList();
  }

  /** Returns the batches that the sites will list once the input is loaded. */
  List<StoredBatch> describeNewBatches(Resolution resolution) {
    var planner = new BatchPlanner(input, sites, resolution.getSkippedBaskets());
    return partitions.stream()
        .flatMap(partition -> planner.planBatches(partition).stream())
        .map(batch ->
            StoredBatch.describeBatch(
                input,
                batch,
                selectSource(batch, resolution, resolution.source()),
                settings.spread))
        .toList();
  }

  /**
   * Looks up the receipts that {@code site} may have under another date, route or spelling.
   *
   * @param receiptDates the dates on which the site has receipts of any client
   * @param found the receipts to omit; gains those whose ids the site has where they are sent
   */
  List<StoredReceipts.Reply> findReceipts(
      BordermineClient siteClient,
      String site,
      List<StoredBatch> listing,
      Set<LocalDate> receiptDates,
      BitSet found) {
    List<StoredReceipts.Reply> replies = new ArrayList<>();
    if (!input.hasIds()) {
      return replies;
    }
    NavigableSet<LocalDate> earlierDates = new TreeSet<>();
    listMisdatableBatches(listing).forEach(batch -> earlierDates.add(batch.entry().date()));
    for (Partition partition : getPartitions(site)) {
      LocalDate date = partition.date();
      BitSet changed = new BitSet();
      if (listing.stream()
          .filter(StoredBatch::hasIds)
          .anyMatch(batch ->
              date == null
                  || (batch.entry().date().equals(date)
                      && (batch.mayLackDate() || (settings.spread && batch.spread()))))) {
        for (StoredReceipts.Reply reply : sendLookups(siteClient, site, date, partition, found)) {
          replies.add(reply);
          reply.markMatchedBaskets(found);
          if (!reply.hasMostlyEqualReceipts()) {
            changed.or(reply.findChangedBaskets());
          }
        }
      } else if (!settings.additional && date != null && receiptDates.contains(date)) {
        // An insert compares ids exactly, so it misses those that differ in invisible characters.
        sendLookups(siteClient, site, date, partition, found).stream()
            .filter(StoredReceipts.Reply::hasUnnormalizedIds)
            .forEach(replies::add);
      }
      if (date != null && !settings.additional) {
        // Receipts do not arrive before their date, so a nightly job needs no further lookup.
        Set<LocalDate> arrivalDates = new TreeSet<>(earlierDates.tailSet(date, false));
        for (StoredBatch batch : input.hasConvertedHour24() ? listing : List.<StoredBatch>of()) {
          if (batch.earlierRelease() && batch.entry().date().equals(date.minusDays(1))) {
            arrivalDates.add(date.minusDays(1));
          }
        }
        replies.addAll(
            findMisdatedReceipts(siteClient, site, listing, partition, arrivalDates, found));
        // If ids restart, the stored ones may be those of the day before, loaded after midnight.
        // A single receipt may equal that of another date by coincidence.
        if (changed.cardinality() > 1) {
          BitSet unchanged = (BitSet) changed.clone();
          unchanged.flip(partition.start(), partition.end());
          List<LocalDate> nearestDates =
              arrivalDates.stream().limit(OverlapCheck.MAX_UNCERTAIN_DATES).toList();
          replies.addAll(
              findMisdatedReceipts(siteClient, site, listing, partition, nearestDates, unchanged));
        }
      }
    }
    return replies;
  }

  /**
   * Returns the replies of those {@code arrivalDates} on which most matching ids have equal items.
   */
  private List<StoredReceipts.Reply> findMisdatedReceipts(
      BordermineClient siteClient,
      String site,
      List<StoredBatch> listing,
      Partition partition,
      Collection<LocalDate> arrivalDates,
      BitSet skipped) {
    if (skipped.nextClearBit(partition.start()) >= partition.end()) {
      return List.of();
    }
    return arrivalDates.stream()
        .flatMap(arrivalDate -> {
          BitSet omitted = findEqualReceipts(partition, arrivalDate);
          omitted.or(skipped);
          return sendLookups(siteClient, site, arrivalDate, partition, omitted).stream();
        })
        .filter(StoredReceipts.Reply::hasMostlyEqualReceipts)
        .map(reply ->
            reply.withMisdatedOwners(
                ReceiptOwners.findOwners(siteClient, input, reply.request(), listing)))
        .toList();
  }

  /** Omits the runs that have read their dates: an undated run spans at most one midnight. */
  static List<StoredBatch> listMisdatableBatches(List<StoredBatch> listing) {
    return listing.stream()
        .filter(
            batch -> batch.earlierRelease() && batch.hasIds() && batch.entry().basketCount() > 0)
        .collect(Collectors.groupingBy(batch -> List.of(batch.source(), batch.runId())))
        .values()
        .stream()
        .filter(run -> run.stream().map(batch -> batch.entry().date()).distinct().count() <= 2)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the receipts of {@code partition} that the input itself also has on {@code date}. */
  private BitSet findEqualReceipts(Partition partition, LocalDate date) {
    var hashes = new LongOpenHashSet();
    getPartitions(requireNonNullElse(partition.site(), "")).stream()
        .filter(other -> date.equals(other.date()))
        .flatMapToInt(other -> IntStream.range(other.start(), other.end()))
        .forEach(basket -> hashes.add(input.getCell(SpooledInput.RECEIPT_HASH, basket)));
    BitSet equal = new BitSet();
    IntStream.range(partition.start(), partition.end())
        .filter(basket -> hashes.contains(input.getCell(SpooledInput.RECEIPT_HASH, basket)))
        .forEach(equal::set);
    return equal;
  }

  private List<StoredReceipts.Reply> sendLookups(
      BordermineClient siteClient,
      String site,
      @Nullable LocalDate date,
      Partition partition,
      BitSet skipped) {
    return new BatchPlanner(input, sites, skipped)
        .planBatches(partition.withTarget(site, date)).stream()
            .map(request ->
                new StoredReceipts.Reply(
                    partition,
                    request,
                    siteClient.findReceipts(
                        site, date, input.encodeBody(request.baskets(), request.emptyIds())),
                    null))
            .toList();
  }

  /** Plans the batches for {@code targetSites}, which are all sites with {@code --spread}. */
  List<BatchPlanner.Batch> planBatches(
      Set<String> targetSites, Resolution resolution, StoredReceipts receipts) {
    BitSet sent;
    synchronized (acknowledged) {
      sent = (BitSet) acknowledged.clone();
    }
    BitSet skipped = resolution.getSkippedBaskets();
    // Without ids, the comparison has found this run's batches, perhaps at equal other baskets.
    if (input.hasIds()) {
      skipped.or(sent);
    }
    List<BatchPlanner.Batch> batches = new ArrayList<>();
    for (Partition partition : partitions) {
      if (partition.site() == null || targetSites.contains(partition.site())) {
        int outdatedCount = partition.countBaskets(resolution.outdated());
        uploader.setUnsentBaskets(
            partition.getTarget(),
            Math.max(
                0, partition.countBaskets(skipped) - partition.countBaskets(sent) - outdatedCount),
            outdatedCount);
        batches.addAll(
            nameFileInErrors(
                file,
                () ->
                    receipts.planBatches(
                        input, sites, partition, skipped, settings.additional, settings.replace)));
      }
    }
    return batches;
  }

  /** Returns the idempotent requests that insert the {@code batches} of {@code site}. */
  List<Consumer<BordermineClient>> createRequests(
      String site,
      List<BatchPlanner.Batch> batches,
      Resolution resolution,
      BatchIds batchIds,
      List<StoredBatch> listing) {
    InsertCondition condition = batchIds.createCondition(listing);
    var datedWriter =
        new ConditionalWriter(
            site, listing, condition.withPatterns(StoredBatch.UNDATED_OR_SPREAD_PATTERNS));
    Set<@Nullable LocalDate> additionalDates = new HashSet<>();
    partitionsBySite.getOrDefault(site, List.of()).stream()
        .filter(partition -> containsAllBatchesWithoutIds(partition, resolution))
        .forEach(partition -> additionalDates.add(partition.date()));
    // The site itself recognizes a receipt whose site and date the input states.
    boolean dependsOnAllLoads =
        !input.hasIds()
            || !isDated()
            || settings.spread
            || settings.additional
            || !additionalDates.isEmpty();
    List<Consumer<BordermineClient>> siteRequests = new ArrayList<>();
    for (BatchPlanner.Batch batch : batches) {
      if (batch.site().equals(site)) {
        String batchId =
            batchIds.createId(selectSource(batch, resolution, source), batch.date() == null);
        boolean additional =
            input.hasIds() && (settings.additional || additionalDates.contains(batch.date()));
        BiFunction<BordermineClient, InsertCondition, WriteReply> insert =
            (siteClient, current) ->
                uploader.sendBatch(siteClient, input, batchId, batch, additional, current);
        Function<BordermineClient, WriteReply> request =
            dependsOnAllLoads
                ? siteClient -> insert.apply(siteClient, condition)
                : datedWriter.createRequest(
                    (siteClient, added) -> checkAddedBatches(siteClient, batch, added), insert);
        siteRequests.add(siteClient -> {
          uploader.countInsert(nameFileInErrors(file, () -> request.apply(siteClient)));
          synchronized (acknowledged) {
            batch.baskets().intStream().forEach(acknowledged::set);
          }
        });
      }
    }
    return siteRequests;
  }

  /**
   * Throws {@code PRECONDITION_FAILED}, which causes a new plan, if {@code added} may repeat {@code
   * batch}.
   */
  private void checkAddedBatches(
      BordermineClient siteClient, BatchPlanner.Batch batch, List<StoredBatch> added) {
    if (batch.baskets().isEmpty()) {
      return;
    }
    // A run of repeated baskets may continue in the adjacent batches.
    int margin = SourceResolver.MIN_IDENTIFYING_BASKETS;
    IntSummaryStatistics indexes = batch.baskets().intStream().summaryStatistics();
    BitSet skipped = new BitSet();
    skipped.set(0, input.getBasketCount());
    skipped.clear(Math.max(0, indexes.getMin() - margin), indexes.getMax() + 1 + margin);
    // Only a plan looks up receipts on an earlier release's day of arrival.
    if (added.stream().anyMatch(StoredBatch::spread)
        || listMisdatableBatches(added).stream()
            .anyMatch(other -> other.entry().date().isAfter(requireNonNull(batch.date())))
        || findOverlapRefusal(siteClient, batch.site(), added, skipped).isPresent()) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED, "another load may have inserted the same receipts");
    }
  }

  private String selectSource(
      BatchPlanner.Batch batch, Resolution resolution, String defaultSource) {
    return input.hasSeveralFiles()
        ? resolution
            .sourcesByFile()
            .getOrDefault(input.getFile(batch.baskets().getInt(0)), defaultSource)
        : defaultSource;
  }

  /** If so, the other receipts of {@code target} are additional. */
  private boolean containsAllBatchesWithoutIds(Partition target, Resolution resolution) {
    int matchedCount = target.countBaskets(resolution.presentWithoutIds());
    LocalDate date = target.date();
    return input.hasIds()
        && matchedCount > 0
        && matchedCount
            == client
                .listBatches(
                    requireNonNull(target.site()),
                    date == null ? Map.of() : Map.of("fromDate", date, "toDate", date))
                .stream()
                .filter(batch -> batch.receiptHash() == null)
                .mapToLong(BatchEntry::basketCount)
                .sum();
  }

  /** Names the batches of several inputs after the first, and after the sources of all. */
  static String combineSources(List<FileIngester> inputs) {
    List<String> sources =
        inputs.stream().map(FileIngester::getSource).distinct().sorted().toList();
    String first = sources.getFirst();
    return sources.size() == 1
        ? first
        : first.substring(0, first.lastIndexOf('-')) + "-" + hashText(String.join(" ", sources));
  }

  /** Names a file after its path, and a pipe after its first baskets. */
  private static String deriveSource(Path file, SpooledInput input) {
    if (InputFile.isStandardInput(file)
        || !(Files.isRegularFile(file) || Files.isDirectory(file))) {
      int end = Math.min(PIPE_NAMING_BASKETS, input.getBasketCount());
      return "stdin-"
          + HexFormat.of().toHexDigits(input.sumColumn(SpooledInput.CONTENT_HASH, 0, end));
    }
    return derivePathSource(file);
  }

  static String derivePathSource(Path file) {
    String name = String.valueOf(file.getFileName()).replaceAll("[^\\w.-]", "_");
    return name.substring(0, Math.min(name.length(), MAX_FILE_NAME_LENGTH))
        + "-"
        + hashText(file.toAbsolutePath().normalize().toString());
  }

  private static String hashText(String text) {
    return HexFormat.of().formatHex(Digests.createSha256().digest(text.getBytes(UTF_8)), 0, 4);
  }
}
