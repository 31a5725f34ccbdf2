package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.client.BatchOverlaps;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ReceiptMatches;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a site whether it has the baskets that an input is about to send. Unlike the hash sums of
 * {@link SourceResolver}, that finds any part of a batch, and an edited copy. It only refuses.
 */
record OverlapCheck(SpooledInput input, FileIngester.Settings settings) {
  /** Keeps a body below 1 MiB, which is the limit of a site with a heap of 32 MiB. */
  private static final int MAX_REQUEST_HASHES = 50_000;

  /** Consecutive requests share these, so that their boundary hides no run. */
  private static final int REPEATED_HASHES = 1000;

  static final int MAX_REQUEST_BATCHES = 1000;

  /**
   * Of the later dates that are not known to have an undated load, only this many are asked.
   * Otherwise a long history needs one lookup for each pair of dates.
   */
  static final int MAX_UNCERTAIN_DATES = 7;

  /** Bounds the duration of one request. */
  private static final int MAX_REQUEST_STORED_BASKETS = 1_000_000;

  /**
   * Returns the reason to refuse the input, if any.
   *
   * @param partitions those that may send baskets to {@code site}
   * @param unmatched the batches of {@code site} that the input is not known to contain
   */
  Optional<String> findRefusal(
      BordermineClient client,
      String site,
      List<Partition> partitions,
      List<StoredBatch> unmatched,
      BitSet skipped) {
    BitSet baskets = new BitSet();
    partitions.forEach(partition -> baskets.set(partition.start(), partition.end()));
    baskets.andNot(skipped);
    if (baskets.isEmpty() || (input.hasIds() && settings.additional())) {
      return Optional.empty();
    }
    Set<@Nullable LocalDate> dates = new HashSet<>();
    partitions.stream()
        .filter(partition -> partition.countBaskets(baskets) > 0)
        .forEach(partition -> dates.add(partition.date()));
    LocalDate firstDate =
        dates.stream().filter(Objects::nonNull).min(LocalDate::compareTo).orElse(LocalDate.MIN);
    BitSet omitted = (BitSet) skipped.clone();
    if (settings.replaceDates()
        && input.hasIds()
        && unmatched.stream()
            .anyMatch(batch ->
                isComparable(batch)
                    && batch.earlierRelease()
                    && mayRepeat(batch, dates, firstDate))) {
      omitted.or(findReplacedReceipts(client, site, partitions, skipped));
      baskets.andNot(omitted);
    }
    boolean comparesAllDates =
        settings.replaceDates()
            && !input.hasIds()
            && (settings.date() != null || input.datedByDirectories());
    for (Map<String, StoredBatch> batches :
        splitBatches(
            unmatched.stream()
                .filter(this::isComparable)
                .filter(batch -> comparesAllDates || mayRepeat(batch, dates, firstDate))
                .toList())) {
      for (int start = baskets.nextSetBit(0); start >= 0; ) {
        int[] indexes =
            IntStream.iterate(
                    start, basket -> basket >= 0, basket -> baskets.nextSetBit(basket + 1))
                .limit(MAX_REQUEST_HASHES)
                .toArray();
        long[] hashes =
            IntStream.of(indexes)
                .mapToLong(basket -> input.getCell(SpooledInput.CONTENT_HASH, basket))
                .toArray();
        for (BatchOverlaps.Overlap overlap :
            client.findOverlaps(site, hashes, batches.keySet()).overlaps()) {
          StoredBatch batch = requireNonNull(batches.get(overlap.batchId()));
          boolean identified = overlap.distinctCount() >= SourceResolver.MIN_IDENTIFYING_BASKETS;
          // Every nightly job is compared with the day before, which rarely is its day of arrival.
          if (mayRepeat(batch, dates, firstDate)
              ? identified || !batch.entry().date().isBefore(firstDate)
              : identified && isMajority(overlap.distinctCount(), batch, hashes)) {
            return Optional.of(
                formatRefusal(
                    new Target(site, batch.entry().date()),
                    "source " + batch.source(),
                    "bordermine expire --source " + batch.source() + " [--date DATE]",
                    overlap.distinctCount()));
          }
        }
        start =
            indexes.length < MAX_REQUEST_HASHES ? -1 : indexes[indexes.length - REPEATED_HASHES];
      }
    }
    return input.hasIds()
        ? findMisdatedReceipts(client, site, partitions, unmatched, omitted)
        : Optional.empty();
  }

  /**
   * Returns the receipts that {@code site} has on their own date, so that replacing adds no copy.
   */
  private BitSet findReplacedReceipts(
      BordermineClient client, String site, List<Partition> partitions, BitSet skipped) {
    BitSet replaced = new BitSet();
    var planner = new BatchPlanner(input, List.of(site), skipped);
    for (Partition partition : partitions) {
      for (BatchPlanner.Batch request :
          planner.planBatches(partition.withTarget(site, partition.date()))) {
        ReceiptMatches result =
            client.findReceipts(
                site, request.date(), input.encodeBody(request.baskets(), List.of()));
        if (new StoredReceipts.Reply(partition, request, result, null).hasMostlyEqualReceipts()) {
          result.matches().stream()
              .filter(match -> match.kind() == ReceiptMatches.Kind.EQUAL)
              .flatMap(match -> match.indexes().stream())
              .forEach(index -> replaced.set(request.baskets().getInt(index)));
        }
      }
    }
    return replaced;
  }

  /** Finds dated receipts that are stored under a later day of arrival, by id and in any order. */
  private Optional<String> findMisdatedReceipts(
      BordermineClient client,
      String site,
      List<Partition> partitions,
      List<StoredBatch> unmatched,
      BitSet skipped) {
    NavigableSet<LocalDate> arrivalDates = new TreeSet<>();
    NavigableSet<LocalDate> uncertainDates = new TreeSet<>();
    Set<LocalDate> earlierReleaseDates = new HashSet<>();
    Map<LocalDate, Integer> minBatchSizes = new HashMap<>();
    Map<LocalDate, Integer> smallBatchTotals = new HashMap<>();
    // Without --replace-dates, FileIngester.findReceipts covers the earlier releases.
    Set<StoredBatch> misdatable =
        settings.replaceDates()
            ? new HashSet<>(FileIngester.listMisdatableBatches(unmatched))
            : Set.of();
    // A batch without baskets counts, because the correction that emptied it has kept its date.
    for (StoredBatch batch : unmatched) {
      if (!batch.hasIds()
          || batch.entry().staged()
          || (settings.source() != null && !batch.source().equals(settings.source()))) {
        continue;
      }
      if (batch.isUndated() || misdatable.contains(batch)) {
        arrivalDates.add(batch.entry().date());
      } else if (hasUncertainDate(batch)) {
        uncertainDates.add(batch.entry().date());
        if (batch.earlierRelease()) {
          earlierReleaseDates.add(batch.entry().date());
        } else if (batch.size() >= SourceResolver.MIN_DISTINCT_BASKETS) {
          minBatchSizes.merge(batch.entry().date(), batch.size(), Math::min);
        } else if (smallBatchTotals.merge(batch.entry().date(), batch.size(), Integer::sum)
            >= SourceResolver.MIN_DISTINCT_BASKETS) {
          // The matches may fill several small batches.
          minBatchSizes.put(batch.entry().date(), 0);
        }
      }
    }
    BitSet omitted = (BitSet) skipped.clone();
    for (Partition partition : partitions) {
      LocalDate date = partition.date();
      if (date == null || !hasEnoughReceipts(partition, omitted)) {
        continue;
      }
      Set<LocalDate> laterDates = new TreeSet<>(arrivalDates.tailSet(date, false));
      if (laterDates.addAll(
          uncertainDates.tailSet(date, false).stream().limit(MAX_UNCERTAIN_DATES).toList())) {
        omitted.or(findReplacedReceipts(client, site, List.of(partition), omitted));
      }
      if (!hasEnoughReceipts(partition, omitted)) {
        continue;
      }
      var planner = new BatchPlanner(input, List.of(site), omitted);
      int comparedCount = partition.size() - partition.countBaskets(omitted);
      for (LocalDate arrivalDate : laterDates) {
        // Standing orders recur in another client's dated batches, so a majority must match.
        // A lookup names no batch, so the matches may all be in the smallest one.
        int maxMatchCount =
            arrivalDates.contains(arrivalDate) || earlierReleaseDates.contains(arrivalDate)
                ? 0
                : Math.min(comparedCount, minBatchSizes.getOrDefault(arrivalDate, comparedCount))
                    / 2;
        int matchCount = 0;
        for (BatchPlanner.Batch request :
            planner.planBatches(partition.withTarget(site, arrivalDate))) {
          long[] equalHashes = findEqualReceiptHashes(client, partition, request);
          matchCount += equalHashes.length;
          int equalCount = (int) LongStream.of(equalHashes).distinct().count();
          if (equalCount >= SourceResolver.MIN_DISTINCT_BASKETS && matchCount > maxMatchCount) {
            ReceiptOwners owners = ReceiptOwners.findOwners(client, input, request, unmatched);
            return Optional.of(
                formatRefusal(
                    new Target(site, arrivalDate),
                    owners.formatNames(),
                    owners.formatExpiryCommand(),
                    equalCount));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean hasEnoughReceipts(Partition partition, BitSet omitted) {
    return partition.size() - partition.countBaskets(omitted)
        >= SourceResolver.MIN_DISTINCT_BASKETS;
  }

  /** Of the other clients, only Python states a date that it has read, in the batch id. */
  private static boolean hasUncertainDate(StoredBatch batch) {
    return batch.hasSource()
        ? batch.earlierRelease() && batch.entry().basketCount() == 0
        : !(batch.entry().batchId() + ".").contains("." + batch.entry().date() + ".");
  }

  /** Returns the content hashes of the equal receipts, or none if most ids are reused. */
  private long[] findEqualReceiptHashes(
      BordermineClient client, Partition partition, BatchPlanner.Batch request) {
    ReceiptMatches result =
        client.findReceipts(
            request.site(), request.date(), input.encodeBody(request.baskets(), List.of()));
    if (!new StoredReceipts.Reply(partition, request, result, null).hasMostlyEqualReceipts()) {
      return new long[0];
    }
    return result.matches().stream()
        .filter(match -> match.kind() == ReceiptMatches.Kind.EQUAL)
        .flatMap(match -> match.indexes().stream())
        .mapToLong(
            index -> input.getCell(SpooledInput.CONTENT_HASH, request.baskets().getInt(index)))
        .toArray();
  }

  /** Standing orders recur on other dates, but an edited copy shares most baskets of one side. */
  private static boolean isMajority(int distinctCount, StoredBatch batch, long[] hashes) {
    return 2L * distinctCount > Math.min(batch.size(), LongStream.of(hashes).distinct().count());
  }

  private boolean isComparable(StoredBatch batch) {
    return batch.hasSource()
        && !batch.entry().staged()
        && batch.entry().basketCount() > 0
        && (settings.source() == null || batch.source().equals(settings.source()));
  }

  /** Returns whether {@code batch} may hold baskets of {@code dates} that would count twice. */
  private boolean mayRepeat(
      StoredBatch batch, Set<@Nullable LocalDate> dates, LocalDate firstDate) {
    LocalDate date = batch.entry().date();
    boolean bothHaveIds = input.hasIds() && batch.hasIds();
    if (dates.contains(null)) {
      return !bothHaveIds || batch.earlierRelease();
    }
    // East of the cluster's time zone, baskets can arrive on the day before their date.
    return (!bothHaveIds && dates.contains(date))
        || (!date.plusDays(1).isBefore(firstDate) && batch.mayLackDate());
  }

  /** Returns the batches of each request, by their ids. */
  private static List<Map<String, StoredBatch>> splitBatches(List<StoredBatch> batches) {
    List<Map<String, StoredBatch>> groups = new ArrayList<>();
    long basketCount = 0;
    for (StoredBatch batch : batches) {
      if (groups.isEmpty()
          || groups.getLast().size() == MAX_REQUEST_BATCHES
          || basketCount >= MAX_REQUEST_STORED_BASKETS) {
        groups.add(new LinkedHashMap<>());
        basketCount = 0;
      }
      groups.getLast().put(batch.entry().batchId(), batch);
      basketCount += batch.size();
    }
    return groups;
  }

  private String formatRefusal(
      Target target, String names, String expiryCommand, int distinctCount) {
    return """
    the input repeats at least %1$d baskets of the %2$s (site %3$s, %4$s).
      To keep that source, load only the new files or lines
      If you still have all files of that source, run this and load them again: %5$s
      To count this input in addition, pass %6$s\
    """
        .formatted(
            distinctCount,
            names,
            target.site(),
            target.date(),
            expiryCommand,
            input.hasIds() && !settings.replaceDates()
                ? "--additional"
                : "--source with a new name, for one file or directory and without --batch-id");
  }
}
