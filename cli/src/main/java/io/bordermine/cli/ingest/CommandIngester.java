package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.ingest.FileIngester.Settings;
import io.bordermine.cli.ingest.SourceResolver.Resolution;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.DatedBody;
import io.bordermine.client.InsertCondition;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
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
import java.util.stream.Collectors;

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
    List<FileIngester> compared =
        inputs.stream()
            .filter(input -> !input.hasIds() && input.getInput().datedByDirectories())
            .toList();
    Map<String, List<StoredBatch>> listings =
        compared.isEmpty()
            ? Map.of()
            : requests.collectReplies(
                partsBySite.keySet(), COMPARISON_TIMEOUT, StoredBatch::listPrefixedBatches);
    listings.values().forEach(listing -> checkReplacement(compared, listing));
    requests.runRequests(
        partsBySite.keySet(),
        site -> {
          if (!compared.isEmpty() && !listings.containsKey(site)) {
            checkReplacement(compared, StoredBatch.listPrefixedBatches(client, site));
          }
          awaitPrimary(site);
          String batchId = batchIds.createId(source);
          List<DatedBody> parts = requireNonNull(partsBySite.get(site));
          return List.of(
              siteClient -> uploader.countInsert(siteClient.replaceDates(site, batchId, parts)));
        });
  }

  /** An earlier release has stored the files of date directories under their day of arrival. */
  private static void checkReplacement(List<FileIngester> compared, List<StoredBatch> listing) {
    List<StoredBatch> batches =
        listing.stream()
            .filter(batch ->
                batch.earlierRelease()
                    && !batch.entry().staged()
                    && batch.entry().basketCount() > 0)
            .toList();
    compared.forEach(input -> input.checkReplacement(batches));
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
    Map<String, List<StoredBatch>> listings =
        collectReplies(listedSites, requiredSites, deadlineNanos, this::listBatches);
    listedSites.stream().filter(site -> !listings.containsKey(site)).forEach(lateSites::add);
    // Without ids, and after --spread, the other sites reveal an earlier run with other options.
    if (hasIds && listings.values().stream().flatMap(List::stream).anyMatch(StoredBatch::spread)) {
      List<String> otherSites = sites.stream().filter(site -> !targetSites.contains(site)).toList();
      listings.putAll(requests.collectReplies(otherSites, COMPARISON_TIMEOUT, this::listBatches));
    }
    Map<FileIngester, Resolution> resolutions =
        resolveInputs(listings.values().stream().flatMap(List::stream).toList());
    Map<String, List<StoredReceipts.Reply>> lookups =
        collectReplies(
            targetSites.stream().filter(listings::containsKey).toList(),
            requiredSites,
            // A site that is down may have used up the time of those that have replied.
            Math.max(deadlineNanos, System.nanoTime() + Duration.ofSeconds(1).toNanos()),
            (siteClient, site) ->
                findReceipts(siteClient, site, requireNonNull(listings.get(site)), resolutions));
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
        planBatches(resolutions, Map.of(site, findReceipts(client, site, listing, resolutions))));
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
    Set<String> combinedParts = splitCombinedSource(batches);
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
        combinedParts.contains(resolution.source())
            ? resolution.withSource(combinedSource)
            : resolution);
    return resolutions;
  }

  /**
   * Gives the {@code batches} without ids of {@link #combinedSource} the sources of the inputs that
   * have their baskets, and returns those sources. It changes nothing unless the inputs have all
   * such batches of their sites and dates, because a file may have been edited.
   */
  private Set<String> splitCombinedSource(List<StoredBatch> batches) {
    if (inputs.stream()
        .anyMatch(input -> input.hasIds() || input.getSource().equals(combinedSource))) {
      return Set.of();
    }
    Set<Target> targets = new HashSet<>();
    inputs.forEach(
        input -> input.getPartitions().forEach(partition -> targets.add(partition.getTarget())));
    List<StoredBatch> remaining =
        batches.stream()
            .filter(
                batch -> batch.source().equals(combinedSource) && batch.entry().basketCount() > 0)
            .filter(batch -> targets.contains(new Target(batch.site(), batch.entry().date())))
            .collect(Collectors.toCollection(ArrayList::new));
    if (remaining.stream().anyMatch(batch -> batch.hasIds() || !batch.isWhole())) {
      return Set.of();
    }
    Map<StoredBatch, StoredBatch> renamed = new HashMap<>();
    for (FileIngester input : inputs) {
      input
          .findOwnBatches(
              remaining.stream().map(batch -> batch.withSource(input.getSource())).toList())
          .forEach(batch -> renamed.put(batch.withSource(combinedSource), batch));
      remaining.removeIf(renamed::containsKey);
    }
    if (!remaining.isEmpty()) {
      return Set.of();
    }
    batches.replaceAll(batch -> renamed.getOrDefault(batch, batch));
    return renamed.values().stream().map(StoredBatch::source).collect(Collectors.toSet());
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

  private static List<StoredReceipts.Reply> findReceipts(
      BordermineClient siteClient,
      String site,
      List<StoredBatch> listing,
      Map<FileIngester, Resolution> resolutions) {
    List<StoredReceipts.Reply> replies = new ArrayList<>();
    resolutions.forEach((input, resolution) ->
        replies.addAll(input.findReceipts(siteClient, site, listing, resolution)));
    return replies;
  }

  /** Plans the batches of the sites that are the keys of {@code lookups}. */
  private static Map<FileIngester, List<BatchPlanner.Batch>> planBatches(
      Map<FileIngester, Resolution> resolutions, Map<String, List<StoredReceipts.Reply>> lookups) {
    var receipts = new StoredReceipts(lookups.values().stream().flatMap(List::stream).toList());
    Map<FileIngester, List<BatchPlanner.Batch>> plan = new HashMap<>();
    resolutions.forEach((input, resolution) ->
        plan.put(input, input.planBatches(lookups.keySet(), resolution, receipts)));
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
    InsertCondition condition = batchIds.createCondition(listing);
    List<List<Consumer<BordermineClient>>> phases = new ArrayList<>();
    resolutions.forEach((input, resolution) ->
        phases.add(
            input
                .createRequests(
                    site, requireNonNull(plan.get(input)), resolution, batchIds, condition)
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
      client.findReceipts(site, null, RequestBody.ofText(new byte[0]));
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
