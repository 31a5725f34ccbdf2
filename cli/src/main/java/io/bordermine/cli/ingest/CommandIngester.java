package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.ingest.FileIngester.Settings;
import io.bordermine.cli.ingest.SourceResolver.Resolution;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.DatedBody;
import io.bordermine.client.InsertCondition;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads the inputs of one command. All of them are compared with the sites' batches before anything
 * is sent, and again if a site reports that another load has written to it since.
 */
final class CommandIngester {
  /** A site that is slower is compared by itself, while the others are loaded. */
  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration REPLAN_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PLAN_COUNT = 100;
  private static final Duration BACKOFF_STEP = Duration.ofMillis(100);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  private final BordermineClient client;
  private final SiteRequests requests;
  private final BatchIds batchIds;
  private final Settings settings;
  private final List<String> sites;

  /**
   * Those with ids come first, because a site refuses receipts after baskets without ids. Then
   * dated ones do, because only an undated input is compared with every date.
   */
  private final List<FileIngester> inputs;

  /** The source that {@code --replace-dates} gives to these inputs. */
  private final String combinedSource;

  /** The sites that have refused the current plan. */
  private final Set<String> outdatedSites = ConcurrentHashMap.newKeySet();

  /** The sites that have missed a comparison. A later one asks them only if it loads them. */
  private final Set<String> lateSites = new HashSet<>();

  /** A site's replies to the lookups of receipts, and the refusals of {@link OverlapCheck}. */
  private record SiteLookup(List<StoredReceipts.Reply> replies, List<String> refusals) {}

  /**
   * A site's batches, those outside the replaced dates, and the refusals of {@link OverlapCheck}.
   */
  private record ReplacementLookup(
      List<StoredBatch> listing, List<StoredBatch> retainedBatches, List<String> refusals) {}

  CommandIngester(
      BordermineClient client,
      SiteRequests requests,
      Settings settings,
      List<FileIngester> inputs) {
    this.client = client;
    this.requests = requests;
    batchIds = new BatchIds(settings.spread());
    this.settings = settings;
    this.inputs =
        inputs.stream()
            .filter(input -> !input.getPartitions().isEmpty())
            .sorted(
                Comparator.comparing(FileIngester::hasIds)
                    .thenComparing(FileIngester::isDated)
                    .reversed())
            .toList();
    sites = client.getSites();
    combinedSource = FileIngester.combineSources(inputs);
  }

  void ingestInputs() {
    Queue<BordermineException> failures = new ConcurrentLinkedQueue<>();
    Map<String, CompletableFuture<?>> uploads = new HashMap<>();
    Map<String, Integer> planCounts = new HashMap<>();
    Set<String> targetSites = findTargetSites();
    while (!targetSites.isEmpty() || !uploads.isEmpty()) {
      try {
        if (!targetSites.isEmpty()) {
          delayPlan(targetSites, planCounts);
          uploads.putAll(startPlan(targetSites, failures));
        }
      } catch (BordermineException e) {
        failures.add(e);
      }
      targetSites = awaitOutdatedSites(uploads);
    }
    if (!failures.isEmpty()) {
      throw SiteRequests.summarizeFailures(failures);
    }
    countOmittedBaskets();
  }

  /** Backs off before a repeated plan, or throws if a site has refused too many. */
  private static void delayPlan(Set<String> targetSites, Map<String, Integer> planCounts) {
    int planCount = 0;
    for (String site : targetSites) {
      planCount = Math.max(planCount, planCounts.merge(site, 1, Integer::sum));
    }
    if (planCount > MAX_PLAN_COUNT) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          "other loads have changed the sites %s during each of %d comparisons; repeat the command"
              .formatted(targetSites, MAX_PLAN_COUNT));
    }
    if (planCount > 1) {
      LockSupport.parkNanos(
          ThreadLocalRandom.current()
              .nextLong(Math.min((planCount - 1) * BACKOFF_STEP.toNanos(), MAX_BACKOFF.toNanos())));
    }
  }

  /** Removes the {@code uploads} that have ended, and returns the sites to plan again. */
  private Set<String> awaitOutdatedSites(Map<String, CompletableFuture<?>> uploads) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(uploads.values().toArray(CompletableFuture<?>[]::new));
    // A spread plan depends on every site. Otherwise, one that is down must not delay the others.
    (settings.spread()
            ? all
            : all.completeOnTimeout(null, REPLAN_INTERVAL.toMillis(), TimeUnit.MILLISECONDS))
        .join();
    List<String> endedSites =
        uploads.entrySet().stream()
            .filter(upload -> upload.getValue().isDone())
            .map(Map.Entry::getKey)
            .toList();
    endedSites.forEach(site -> requireNonNull(uploads.remove(site)).join());
    Set<String> targetSites = new TreeSet<>(outdatedSites);
    targetSites.removeAll(uploads.keySet());
    outdatedSites.removeAll(targetSites);
    return settings.spread() && !targetSites.isEmpty() ? findTargetSites() : targetSites;
  }

  /** Makes all inputs together the content of their dates, under {@code source}. */
  void replaceDates(String source, BatchUploader uploader) {
    Map<FileIngester, Resolution> resolutions = resolveInputs(List.of());
    Map<String, List<DatedBody>> partsBySite = new TreeMap<>();
    resolutions.forEach((input, resolution) -> {
      BitSet repeated = input.getRepeatedReceipts();
      repeated.or(resolution.present());
      uploader.addPresentBaskets(repeated.cardinality());
      input.planParts(
          repeated,
          (site, part) -> partsBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(part));
    });
    Map<String, ReplacementLookup> lookups =
        compareReplacement(partsBySite.keySet(), this::lookUpReplacement);
    requests.runRequests(
        partsBySite.keySet(),
        site -> {
          ReplacementLookup lookup = lookups.get(site);
          if (lookup == null) {
            lookup = lookUpReplacement(client, site);
            checkReplacement(lookup);
          }
          awaitPrimary(site);
          String batchId = batchIds.createId(source);
          List<DatedBody> parts = requireNonNull(partsBySite.get(site));
          Function<BordermineClient, WriteReply> request =
              createReplacement(site, batchId, parts, lookup.listing);
          return List.of(siteClient -> uploader.countInsert(request.apply(siteClient)));
        });
  }

  /**
   * Checks a replacement against all sites that reply within {@link #COMPARISON_TIMEOUT}, and
   * returns the lookups of those among {@code targetSites}.
   */
  private Map<String, ReplacementLookup> compareReplacement(
      Set<String> targetSites,
      BiFunction<BordermineClient, String, ReplacementLookup> lookUpTarget) {
    if (inputs.isEmpty()) {
      return Map.of();
    }
    Map<String, LocalDate> dateFilter =
        inputs.stream().anyMatch(FileIngester::comparesAllDates)
            ? Map.of()
            : createDateFilter(
                inputs.stream().flatMap(input -> input.getPartitions().stream()).toList());
    Map<String, Object> copyFilter = new HashMap<>(dateFilter);
    copyFilter.put("current", false);
    Map<String, List<StoredBatch>> listings = new ConcurrentHashMap<>();
    Map<String, ReplacementLookup> replies = new ConcurrentHashMap<>();
    Map<String, List<StoredBatch>> currentListings =
        requests.collectReplies(
            Stream.concat(sites.stream(), targetSites.stream()).distinct().toList(),
            COMPARISON_TIMEOUT,
            (siteClient, site) -> {
              if (targetSites.contains(site)) {
                ReplacementLookup lookup = lookUpTarget.apply(siteClient, site);
                replies.put(site, lookup);
                return lookup.listing;
              }
              // A site with one running copy serves only this listing.
              listings.put(site, StoredBatch.listBatches(siteClient, site, copyFilter));
              return StoredBatch.listBatches(siteClient, site, dateFilter);
            });
    listings.putAll(currentListings);
    Map<String, ReplacementLookup> lookups = new TreeMap<>(replies);
    lookups.values().forEach(this::checkReplacement);
    List<StoredBatch> stored =
        selectCountedBatches(listings.values().stream().flatMap(List::stream).toList());
    Set<Target> replacedTargets = findReplacedTargets();
    inputs.forEach(input -> input.checkOtherSites(stored, replacedTargets));
    return lookups;
  }

  private static List<StoredBatch> selectCountedBatches(List<StoredBatch> listing) {
    return listing.stream()
        .filter(StoredBatch::hasSource)
        .filter(batch -> !batch.entry().staged() && batch.entry().basketCount() > 0)
        .toList();
  }

  private Set<Target> findReplacedTargets() {
    return inputs.stream()
        .flatMap(input -> input.getPartitions().stream())
        .map(Partition::getTarget)
        .collect(Collectors.toSet());
  }

  /** Returns an idempotent replacement that is also compared with batches after {@code listing}. */
  private Function<BordermineClient, WriteReply> createReplacement(
      String site, String batchId, List<DatedBody> parts, List<StoredBatch> listing) {
    InsertCondition planned = batchIds.createCondition(listing);
    if (inputs.stream().noneMatch(FileIngester::comparesAllDates)) {
      planned = planned.withPatterns(StoredBatch.UNDATED_OR_SPREAD_PATTERNS);
    }
    Function<BordermineClient, WriteReply> activation =
        new ConditionalWriter(site, listing, planned)
            .createRequest(
                (siteClient, added) -> checkReplacement(lookUpReplacement(siteClient, site, added)),
                (siteClient, condition) ->
                    siteClient.activatePartsIf(condition, site, batchId, parts));
    return siteClient -> {
      siteClient.stageParts(site, batchId, parts);
      try {
        return activation.apply(siteClient);
      } catch (BordermineException e) {
        // After another error, the parts may be active.
        if (e.getCode() == ErrorCode.INVALID_ARGUMENT
            || e.getCode() == ErrorCode.PRECONDITION_FAILED) {
          for (int number = 1; number < parts.size(); number++) {
            siteClient.expireBatch(site, batchId + "." + number, Map.of("force", true));
          }
        }
        throw e;
      }
    };
  }

  private ReplacementLookup lookUpReplacement(BordermineClient siteClient, String site) {
    return lookUpReplacement(siteClient, site, StoredBatch.listPrefixedBatches(siteClient, site));
  }

  private ReplacementLookup lookUpReplacement(
      BordermineClient siteClient, String site, List<StoredBatch> listing) {
    Set<LocalDate> dates =
        inputs.stream()
            .flatMap(input -> input.getPartitions(site).stream())
            .map(partition -> requireNonNull(partition.date()))
            .collect(Collectors.toSet());
    List<StoredBatch> retained =
        selectCountedBatches(listing).stream()
            .filter(batch -> !dates.contains(batch.entry().date()))
            .toList();
    List<StoredBatch> compared =
        addReceiptsOfOtherClients(siteClient, site, listing).stream()
            .filter(batch -> !dates.contains(batch.entry().date()))
            .toList();
    return new ReplacementLookup(
        listing,
        retained,
        inputs.stream()
            .flatMap(input ->
                input.findOverlapRefusal(siteClient, site, compared, new BitSet()).stream())
            .toList());
  }

  /**
   * Checks a replacement with {@code --batch-id}, unless the site knows that id from a former run.
   * Returns the function that sends its parts.
   */
  Function<List<DatedBody>, WriteReply> prepareSingleReplacement(String site, String batchId) {
    try {
      client.getBatch(site, batchId);
      return parts -> client.replaceDates(site, batchId, parts);
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    ReplacementLookup lookup = lookUpReplacement(client, site);
    checkReplacement(lookup);
    compareReplacement(Set.of(site), (_, _) -> lookup);
    return parts -> createReplacement(site, batchId, parts, lookup.listing).apply(client);
  }

  /** Refuses a replacement whose baskets would also stay under another date or in a spread load. */
  private void checkReplacement(ReplacementLookup lookup) {
    List<StoredBatch> spreadBatches =
        selectCountedBatches(lookup.listing).stream().filter(StoredBatch::spread).toList();
    if (!spreadBatches.isEmpty()) {
      Set<Target> replacedTargets = findReplacedTargets();
      inputs.forEach(input -> input.checkSpreadBatches(spreadBatches, replacedTargets));
    }
    inputs.forEach(input -> input.checkReplacement(lookup.retainedBatches));
    throwFirstRefusal(lookup.refusals);
  }

  private static void throwFirstRefusal(List<String> refusals) {
    if (!refusals.isEmpty()) {
      throw Validation.createError(refusals.getFirst());
    }
  }

  private Set<String> findTargetSites() {
    Set<String> targetSites =
        new TreeSet<>(settings.spread() && !inputs.isEmpty() ? sites : List.of());
    inputs.forEach(input -> targetSites.addAll(input.getTargetSites()));
    return targetSites;
  }

  /** Returns the upload of each site, which adds its errors to {@code failures}. */
  private Map<String, CompletableFuture<?>> startPlan(
      Set<String> targetSites, Queue<BordermineException> failures) {
    long deadlineNanos = System.nanoTime() + COMPARISON_TIMEOUT.toNanos();
    // With --spread, each basket may be at any site.
    Set<String> requiredSites =
        settings.spread() || targetSites.size() == 1 ? targetSites : Set.of();
    boolean hasIds = inputs.stream().allMatch(FileIngester::hasIds);
    List<String> listedSites =
        (hasIds ? targetSites : sites)
            .stream()
                .filter(site -> targetSites.contains(site) || !lateSites.contains(site))
                .toList();
    // A site with one running copy has no current listing, but its batches can still cause a
    // refusal.
    Map<String, List<StoredBatch>> copyListings = new ConcurrentHashMap<>();
    BiFunction<BordermineClient, String, List<StoredBatch>> listSite =
        (siteClient, site) -> {
          if (!requiredSites.contains(site)) {
            copyListings.put(
                site, StoredBatch.listBatches(siteClient, site, Map.of("current", false)));
          }
          return listBatches(siteClient, site);
        };
    Map<String, List<StoredBatch>> listings =
        collectReplies(listedSites, requiredSites, deadlineNanos, listSite);
    listedSites.stream().filter(site -> !listings.containsKey(site)).forEach(lateSites::add);
    // Without ids, and after --spread, the other sites reveal an earlier run with other options.
    if (hasIds && listings.values().stream().flatMap(List::stream).anyMatch(StoredBatch::spread)) {
      List<String> otherSites =
          sites.stream()
              .filter(site -> !targetSites.contains(site) && !lateSites.contains(site))
              .toList();
      listings.putAll(requests.collectReplies(otherSites, COMPARISON_TIMEOUT, listSite));
      otherSites.stream().filter(site -> !listings.containsKey(site)).forEach(lateSites::add);
    }
    Map<String, List<StoredBatch>> comparedListings = new TreeMap<>(copyListings);
    comparedListings.putAll(listings);
    Map<FileIngester, Resolution> resolutions =
        resolveInputs(comparedListings.values().stream().flatMap(List::stream).toList());
    Map<String, SiteLookup> lookups =
        collectReplies(
            targetSites.stream().filter(listings::containsKey).toList(),
            requiredSites,
            // A site that is down may have used up the time of those that have replied.
            Math.max(deadlineNanos, System.nanoTime() + Duration.ofSeconds(1).toNanos()),
            (siteClient, site) ->
                lookUpBaskets(siteClient, site, requireNonNull(listings.get(site)), resolutions));
    Map<FileIngester, List<BatchPlanner.Batch>> plan = planBatches(resolutions, lookups);
    resolutions.forEach(FileIngester::setSources);
    if (settings.spread() && sites.size() > 1) {
      fenceOtherLoads(plan, listings);
      if (!outdatedSites.isEmpty()) {
        return Map.of();
      }
    }
    return requests.startPhases(
        targetSites,
        site ->
            lookups.containsKey(site)
                ? createRequests(site, requireNonNull(listings.get(site)), resolutions, plan)
                : planLateSite(site),
        failures);
  }

  private List<List<Consumer<BordermineClient>>> planLateSite(String site) {
    List<StoredBatch> listing = listBatches(client, site);
    Map<FileIngester, Resolution> resolutions = resolveInputs(listing);
    return createRequests(
        site,
        listing,
        resolutions,
        planBatches(resolutions, Map.of(site, lookUpBaskets(client, site, listing, resolutions))));
  }

  /**
   * Waits for {@code requiredSites} as long as a request is retried, and for others until the
   * deadline.
   */
  private <T> Map<String, T> collectReplies(
      Collection<String> askedSites,
      Set<String> requiredSites,
      long deadlineNanos,
      BiFunction<BordermineClient, String, T> request) {
    Map<String, T> replies =
        requests.collectReplies(
            askedSites.stream().filter(site -> !requiredSites.contains(site)).toList(),
            Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())),
            request);
    replies.putAll(requests.requireReplies(requiredSites, request));
    return replies;
  }

  private List<StoredBatch> listBatches(BordermineClient siteClient, String site) {
    List<StoredBatch> batches = new ArrayList<>(StoredBatch.listPrefixedBatches(siteClient, site));
    List<Partition> compared =
        inputs.stream()
            .filter(FileIngester::needsBatchesOfOtherClients)
            .flatMap(input -> input.getPartitions(site).stream())
            .toList();
    if (!compared.isEmpty()) {
      batches.addAll(
          StoredBatch.listBatchesOfOtherClients(siteClient, site, createDateFilter(compared)));
    }
    return batches;
  }

  private static Map<String, LocalDate> createDateFilter(List<Partition> partitions) {
    if (partitions.stream().anyMatch(partition -> partition.date() == null)) {
      return Map.of();
    }
    List<LocalDate> dates =
        partitions.stream().map(partition -> requireNonNull(partition.date())).toList();
    return Map.of("fromDate", Collections.min(dates), "toDate", Collections.max(dates));
  }

  /** Compares each input with {@code stored}, and with what the inputs before it will add. */
  private Map<FileIngester, Resolution> resolveInputs(List<StoredBatch> stored) {
    List<StoredBatch> batches = new ArrayList<>(stored);
    batches.removeIf(batch -> batch.entry().staged() || batch.size() == 0);
    Map<String, String> storedSources = splitCombinedSource(batches);
    Set<StoredBatch> unmatched = new LinkedHashSet<>(batches);
    Map<StoredBatch, FileIngester> owners = findOwners(batches);
    Map<Target, List<ContentSum>> commandSums = new HashMap<>();
    inputs.forEach(input -> input.addContentSums(commandSums));
    Map<FileIngester, Resolution> resolutions = new LinkedHashMap<>();
    List<StoredBatch> withPlanned = new ArrayList<>(batches);
    for (FileIngester input : inputs) {
      Resolution resolution;
      if (input.isSeparateTable()) {
        // Separate tables may be equal, so each batch stands for at most one of them.
        resolution =
            input.resolveInput(
                batches.stream()
                    .filter(batch -> owners.getOrDefault(batch, input) == input)
                    .toList(),
                commandSums);
        resolution.ownedBatches().forEach(batch -> owners.put(batch, input));
      } else {
        resolution = input.resolveInput(input.hasIds() ? batches : withPlanned, commandSums);
      }
      resolutions.put(input, resolution);
      unmatched.removeAll(resolution.matchedBatches());
      if (input != inputs.getLast() && !inputs.getLast().hasIds()) {
        withPlanned.addAll(input.describeNewBatches(resolution));
      }
    }
    if (!settings.isDeclaredDistinct()) {
      List<StoredBatch> unmatchedBatches = List.copyOf(unmatched);
      resolutions.forEach(
          (input, resolution) -> input.checkUnmatchedBatches(unmatchedBatches, resolution));
    }
    resolutions.replaceAll((_, resolution) ->
        resolution.withSource(
            storedSources.getOrDefault(resolution.source(), resolution.source())));
    return resolutions;
  }

  /**
   * Divides each source without ids that several inputs were loaded under, such as {@link
   * #combinedSource}: its {@code batches} get the sources of the inputs that have their baskets.
   * Returns the stored source for each of those.
   */
  private Map<String, String> splitCombinedSource(List<StoredBatch> batches) {
    Set<String> ownSources =
        inputs.stream().map(FileIngester::getSource).collect(Collectors.toSet());
    if (ownSources.contains(combinedSource) || inputs.stream().anyMatch(FileIngester::hasIds)) {
      return Map.of();
    }
    Set<Target> targets = new HashSet<>();
    inputs.forEach(
        input -> input.getPartitions().forEach(partition -> targets.add(partition.getTarget())));
    Map<String, String> storedSources = new HashMap<>();
    batches.stream()
        .filter(batch ->
            batch.hasSource()
                && !ownSources.contains(batch.source())
                && batch.entry().basketCount() > 0)
        .filter(batch -> targets.contains(new Target(batch.site(), batch.entry().date())))
        .collect(Collectors.groupingBy(StoredBatch::source, TreeMap::new, Collectors.toList()))
        .forEach((source, group) -> {
          Map<StoredBatch, StoredBatch> renamed = assignBatches(source, group);
          if (!renamed.isEmpty()) {
            batches.replaceAll(batch -> renamed.getOrDefault(batch, batch));
            renamed.values().forEach(batch -> storedSources.putIfAbsent(batch.source(), source));
          }
        });
    return storedSources;
  }

  /**
   * Returns each of the {@code batches} of {@code source} with the source of the input that has it.
   * It returns none unless the inputs have all, because a file may have been edited.
   */
  private Map<StoredBatch, StoredBatch> assignBatches(String source, List<StoredBatch> batches) {
    // The name identifies the combined source. Any other needs the evidence of its baskets.
    boolean named = source.equals(combinedSource);
    if (batches.stream().anyMatch(batch -> batch.hasIds() || !batch.isWhole())
        || (!named && StoredBatch.countBaskets(batches) < SourceResolver.MIN_IDENTIFYING_BASKETS)) {
      return Map.of();
    }
    List<StoredBatch> remaining = new ArrayList<>(batches);
    Map<StoredBatch, StoredBatch> renamed = new HashMap<>();
    for (FileIngester input : inputs) {
      if (named || !(input.isSeparateTable() || input.getInput().hasSeveralFiles())) {
        List<StoredBatch> candidates =
            remaining.stream().map(batch -> batch.withSource(input.getSource())).toList();
        (named ? input.findOwnBatches(candidates) : input.findLeadingBatches(candidates))
            .forEach(batch -> renamed.put(batch.withSource(source), batch));
        remaining.removeIf(renamed::containsKey);
      }
    }
    return remaining.isEmpty()
            && (named || renamed.values().stream().map(StoredBatch::source).distinct().count() > 1)
        ? renamed
        : Map.of();
  }

  /** Assigns the batches to the inputs that have their source and their baskets. */
  private Map<StoredBatch, FileIngester> findOwners(List<StoredBatch> batches) {
    Map<StoredBatch, FileIngester> owners = new HashMap<>();
    if (inputs.stream().anyMatch(FileIngester::isSeparateTable)) {
      for (FileIngester input : inputs) {
        input
            .findOwnBatches(batches.stream().filter(batch -> !owners.containsKey(batch)).toList())
            .forEach(batch -> owners.put(batch, input));
      }
    }
    return owners;
  }

  /**
   * Returns {@code listing} and the receipts of other clients from the first date of the dated
   * receipts on. A later date may be their day of arrival.
   */
  private List<StoredBatch> addReceiptsOfOtherClients(
      BordermineClient siteClient, String site, List<StoredBatch> listing) {
    Optional<LocalDate> firstDate =
        inputs.stream()
            .filter(FileIngester::hasIds)
            .flatMap(input -> input.getPartitions(site).stream())
            .map(Partition::date)
            .filter(Objects::nonNull)
            .min(LocalDate::compareTo);
    if (firstDate.isEmpty() || settings.additional()) {
      return listing;
    }
    return Stream.concat(
            listing.stream(),
            StoredBatch.listBatchesOfOtherClients(
                    siteClient, site, Map.of("fromDate", firstDate.get()))
                .stream()
                .filter(StoredBatch::hasIds))
        .distinct()
        .toList();
  }

  private SiteLookup lookUpBaskets(
      BordermineClient siteClient,
      String site,
      List<StoredBatch> comparedBatches,
      Map<FileIngester, Resolution> resolutions) {
    Set<StoredBatch> matchedByCommand =
        resolutions.values().stream()
            .flatMap(resolution -> resolution.matchedBatches().stream())
            .filter(batch -> batch.site().equals(site))
            .collect(Collectors.toSet());
    List<StoredBatch> listing = addReceiptsOfOtherClients(siteClient, site, comparedBatches);
    Set<LocalDate> receiptDates =
        listing.stream()
            .filter(StoredBatch::hasIds)
            .map(batch -> batch.entry().date())
            .collect(Collectors.toSet());
    var lookup = new SiteLookup(new ArrayList<>(), new ArrayList<>());
    resolutions.forEach((input, resolution) -> {
      if (input.getPartitions(site).isEmpty()) {
        return;
      }
      BitSet found = (BitSet) resolution.present().clone();
      lookup.replies.addAll(input.findReceipts(siteClient, site, listing, receiptDates, found));
      found.or(resolution.outdated());
      // Separate tables may repeat each other.
      Set<StoredBatch> matched =
          input.isSeparateTable() ? matchedByCommand : resolution.matchedBatches();
      // Between receipts, a match means only an equal source; their ids may differ.
      List<StoredBatch> unmatched =
          listing.stream()
              .filter(batch -> (input.hasIds() && batch.hasIds()) || !matched.contains(batch))
              .toList();
      input.findOverlapRefusal(siteClient, site, unmatched, found).ifPresent(lookup.refusals::add);
    });
    return lookup;
  }

  /** Plans the batches of the sites that are the keys of {@code lookups}. */
  private static Map<FileIngester, List<BatchPlanner.Batch>> planBatches(
      Map<FileIngester, Resolution> resolutions, Map<String, SiteLookup> lookups) {
    var receipts =
        new StoredReceipts(
            lookups.values().stream().flatMap(lookup -> lookup.replies.stream()).toList());
    Map<FileIngester, List<BatchPlanner.Batch>> plan = new HashMap<>();
    resolutions.forEach((input, resolution) ->
        plan.put(input, input.planBatches(lookups.keySet(), resolution, receipts)));
    lookups.values().forEach(lookup -> throwFirstRefusal(lookup.refusals));
    return plan;
  }

  /**
   * Two spread loads without ids may send one basket to different sites. An empty batch at every
   * site makes each of them refuse the other load's plan.
   */
  private void fenceOtherLoads(
      Map<FileIngester, List<BatchPlanner.Batch>> plan, Map<String, List<StoredBatch>> listings) {
    FileIngester input =
        inputs.stream()
            .filter(other -> !other.hasIds() && !requireNonNull(plan.get(other)).isEmpty())
            .findFirst()
            .orElse(null);
    if (input == null) {
      return;
    }
    LocalDate date = input.getPartitions().getLast().date();
    requests.runRequests(
        sites,
        site -> {
          String batchId = batchIds.createId(input.getSource());
          InsertCondition condition = batchIds.createCondition(requireNonNull(listings.get(site)));
          RequestBody body = RequestBody.ofText(new byte[0]);
          return List.of(
              recordOutdatedPlan(
                  site,
                  siteClient -> {
                    try {
                      siteClient.insertBatchIf(condition, site, batchId, date, body);
                    } catch (BordermineException e) {
                      if (e.getCode() != ErrorCode.OUTSIDE_WINDOW) {
                        throw e;
                      }
                      // The input's other dates may be in the window, as the day of arrival is.
                      siteClient.insertBatchIf(condition, site, batchId, null, body);
                    }
                  }));
        });
  }

  /** Returns the requests of each input for {@code site}. */
  private List<List<Consumer<BordermineClient>>> createRequests(
      String site,
      List<StoredBatch> listing,
      Map<FileIngester, Resolution> resolutions,
      Map<FileIngester, List<BatchPlanner.Batch>> plan) {
    List<List<Consumer<BordermineClient>>> phases = new ArrayList<>();
    resolutions.forEach((input, resolution) ->
        phases.add(
            input
                .createRequests(
                    site, requireNonNull(plan.get(input)), resolution, batchIds, listing)
                .stream()
                .map(request -> recordOutdatedPlan(site, request))
                .toList()));
    phases.removeIf(List::isEmpty);
    if (!phases.isEmpty()) {
      awaitPrimary(site);
    }
    return phases;
  }

  /**
   * Sends an empty request that only the primary answers. An upload to a frozen one would count
   * against the parallelism until it times out, and so delay other sites.
   */
  private void awaitPrimary(String site) {
    if (sites.size() > 1) {
      // Without a date, the lookup fails while the site's clocks disagree.
      client.findReceipts(site, LocalDate.EPOCH, RequestBody.ofText(new byte[0]));
    }
  }

  private Consumer<BordermineClient> recordOutdatedPlan(
      String site, Consumer<BordermineClient> request) {
    var started = new AtomicBoolean();
    return siteClient -> {
      // A request whose outcome is unknown is repeated in any case.
      if (!started.getAndSet(true) && outdatedSites.contains(site)) {
        return;
      }
      try {
        request.accept(siteClient);
      } catch (BordermineException e) {
        if (e.getCode() != ErrorCode.PRECONDITION_FAILED) {
          throw e;
        }
        outdatedSites.add(site);
      }
    };
  }

  /**
   * After {@code --replace}, all of the input is in the window, so any further basket is not in it.
   */
  void countOmittedBaskets() {
    List<Partition> partitions =
        inputs.stream().flatMap(input -> input.getPartitions().stream()).toList();
    if (!settings.replace() || partitions.isEmpty() || createDateFilter(partitions).isEmpty()) {
      return;
    }
    BatchUploader uploader = inputs.getLast().getUploader();
    partitions.forEach(partition -> uploader.addOmittedBaskets(-partition.size()));
    inputs.forEach(input -> uploader.addOmittedBaskets(input.getRepeatedReceipts().cardinality()));
    Set<Target> targets = partitions.stream().map(Partition::getTarget).collect(Collectors.toSet());
    Map<String, LocalDate> dates = createDateFilter(partitions);
    requests
        .requireReplies(
            findTargetSites(),
            (siteClient, site) ->
                siteClient.listBatches(site, dates).stream()
                    .filter(batch ->
                        targets.contains(new Target(settings.spread() ? null : site, batch.date())))
                    .mapToLong(batch -> batch.basketCount())
                    .sum())
        .values()
        .forEach(uploader::addOmittedBaskets);
  }
}
