package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.client.ReceiptMatches;
import io.bordermine.client.ReceiptMatches.Kind;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the sites have the receipts of a command. A receipt without a date, or one that is spread,
 * is sent there again, so that its identity depends neither on the day nor on the number of sites.
 */
final class StoredReceipts {
  private static final BinaryOperator<Location> PREFERENCE =
      BinaryOperator.maxBy(
          Comparator.comparing(Location::kind)
              .thenComparing(Location::today)
              .thenComparing(Location::date));

  /** The partitions of two inputs can be equal. */
  private final IdentityHashMap<Partition, List<Reply>> repliesByPartition =
      new IdentityHashMap<>();

  /**
   * A site's reply to the lookup of {@code request}, which is a part of {@code partition}.
   *
   * @param misdatedOwners null unless the receipts are stored under another date
   */
  record Reply(
      Partition partition,
      BatchPlanner.Batch request,
      ReceiptMatches result,
      @Nullable ReceiptOwners misdatedOwners) {
    Reply withMisdatedOwners(ReceiptOwners owners) {
      return new Reply(partition, request, result, owners);
    }

    /** Returns the input's index of each basket whose id the site has with other items. */
    BitSet findChangedBaskets() {
      BitSet baskets = new BitSet();
      result.matches().stream()
          .filter(match -> match.kind() == Kind.CHANGED)
          .flatMap(match -> match.indexes().stream())
          .filter(index -> index < request.baskets().size())
          .forEach(index -> baskets.set(request.baskets().getInt(index)));
      return baskets;
    }

    /** Ids that are reused on each date mostly have other items, unlike those of a repeat. */
    boolean hasMostlyEqualReceipts() {
      return countMatches(Kind.EQUAL) + countMatches(Kind.UNNORMALIZED)
          > countMatches(Kind.CHANGED);
    }

    boolean hasUnnormalizedIds() {
      return countMatches(Kind.UNNORMALIZED) > 0;
    }

    /** Sets the input's index of each matched basket in {@code baskets}. */
    void markMatchedBaskets(BitSet baskets) {
      result.matches().stream()
          .flatMap(match -> match.indexes().stream())
          .filter(index -> index < request.baskets().size())
          .forEach(index -> baskets.set(request.baskets().getInt(index)));
    }

    private int countMatches(Kind kind) {
      return result.matches().stream()
          .filter(match -> match.kind() == kind)
          .mapToInt(match -> match.indexes().size())
          .sum();
    }
  }

  private record Location(String site, LocalDate date, boolean today, Kind kind) {}

  StoredReceipts(List<Reply> replies) {
    replies.forEach(reply ->
        repliesByPartition.computeIfAbsent(reply.partition, _ -> new ArrayList<>()).add(reply));
  }

  /**
   * Plans the baskets of {@code partition} that are not {@code skipped}, or throws if their
   * identity is ambiguous.
   */
  List<BatchPlanner.Batch> planBatches(
      SpooledInput input,
      List<String> sites,
      Partition partition,
      BitSet skipped,
      boolean additional,
      boolean replace) {
    Int2ObjectMap<Location> basketLocations = new Int2ObjectOpenHashMap<>();
    Map<String, Location> emptyLocations = new HashMap<>();
    for (Reply reply : repliesByPartition.getOrDefault(partition, List.of())) {
      ReceiptOwners owners = reply.misdatedOwners;
      if (owners != null) {
        throw Validation.createError(
            """
            site %s has receipts of %s under %s; an earlier release may have loaded them %5$s, as the %s.
              If they are other receipts, pass --additional
              If you still have all files of that source, run this and load them again: %6$s\
            """
                .formatted(
                    reply.request.site(),
                    partition.date(),
                    reply.request.date(),
                    owners.formatNames(),
                    input.hasConvertedHour24()
                        ? "without their dates, or with 24:00 as the start of the day"
                        : "without their dates",
                    owners.formatExpiryCommand()));
      }
      int basketCount = reply.request.baskets().size();
      for (ReceiptMatches.Match match : reply.result.matches()) {
        if (match.kind() == Kind.UNNORMALIZED && additional) {
          continue;
        }
        var location =
            new Location(
                reply.request.site(),
                match.date(),
                match.date().equals(reply.result.today()),
                match.kind());
        for (int index : match.indexes()) {
          if (index < basketCount) {
            basketLocations.merge(
                reply.request.baskets().getInt(index), location, StoredReceipts::mergeLocations);
          } else {
            emptyLocations.merge(
                reply.request.emptyIds().get(index - basketCount),
                location,
                StoredReceipts::mergeLocations);
          }
        }
      }
    }
    if (basketLocations.isEmpty() && emptyLocations.isEmpty()) {
      return new BatchPlanner(input, sites, skipped).planBatches(partition);
    }
    List<Location> locations =
        Stream.concat(basketLocations.values().stream(), emptyLocations.values().stream())
            .distinct()
            .toList();
    LocalDate today = requireNonNull(repliesByPartition.get(partition)).getFirst().result.today();
    String dateAdvice = formatDateAdvice(locations, today);
    locations.forEach(location -> checkLocation(partition, location, dateAdvice));
    if (partition.site() != null && partition.date() != null) {
      // In one batch, a conflict also rejects the new ids, which may belong to another date.
      return new BatchPlanner(input, sites, skipped).planBatches(partition);
    }
    // A conflict must also reject the new ids, so they join the batch of today.
    boolean conflicts =
        !replace
            && partition.site() != null
            && locations.stream().anyMatch(location -> location.kind == Kind.CHANGED);
    Location newLocation =
        conflicts
            ? new Location(requireNonNull(partition.site()), today, true, Kind.CHANGED)
            : null;

    Map<Target, BatchPlanner.Batch> located = new LinkedHashMap<>();
    BitSet excluded = (BitSet) skipped.clone();
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      Location location =
          basketLocations.containsKey(basket) ? basketLocations.get(basket) : newLocation;
      if (location != null && !skipped.get(basket)) {
        getBatch(located, location).baskets().add(basket);
        excluded.set(basket);
      }
    }
    emptyLocations.forEach((id, location) -> getBatch(located, location).emptyIds().add(id));
    Partition others = partition.withTarget(partition.site(), partition.date());
    others.emptyIds().removeAll(emptyLocations.keySet());
    var planner = new BatchPlanner(input, sites, excluded);
    List<BatchPlanner.Batch> batches = new ArrayList<>(planner.planBatches(others));
    located.values().forEach(batch -> batches.addAll(planner.splitBatch(batch)));
    return batches;
  }

  /** Combines the matches that two sites have for a receipt that is spread. */
  private static Location mergeLocations(Location first, Location second) {
    Location preferred = PREFERENCE.apply(first, second);
    List<Kind> kinds = List.of(first.kind, second.kind);
    return kinds.contains(Kind.CHANGED)
            && !kinds.contains(Kind.UNNORMALIZED)
            && !first.date.equals(second.date)
        ? new Location(preferred.site, preferred.date, preferred.today, Kind.AMBIGUOUS)
        : preferred;
  }

  private static BatchPlanner.Batch getBatch(
      Map<Target, BatchPlanner.Batch> batches, Location location) {
    return batches.computeIfAbsent(
        new Target(location.site, location.date),
        _ ->
            new BatchPlanner.Batch(
                location.site, location.date, new IntArrayList(), new ArrayList<>()));
  }

  static BordermineException createSpellingError(String site, LocalDate date) {
    return Validation.createError(
        """
        site %s has receipts of %s whose ids differ from the input's only in invisible characters, such as no-break spaces, or in the order of their columns.
          If they were loaded with another --item-formatting, pass that value
          If they came from another export or from Python, give the file's basket columns the order of that load
          If the input replaces them and is the whole content of its sites and dates, pass --replace-dates; otherwise first expire their source
          If they are other receipts, pass --additional\
        """
            .formatted(site, date));
  }

  /**
   * After undated loads past midnight, the date of the sales has the receipts of the day before.
   */
  private static String formatDateAdvice(List<Location> locations, LocalDate today) {
    return """
    If the input has other receipts that use those ids again, pass --date, without --replace or --replace-dates:
        after loads with dates, the date of its receipts
        after loads without dates, which got their day of arrival, %s\
    """
        .formatted(
            locations.stream().anyMatch(Location::today)
                ? "a date that has none of those ids"
                : "--date " + today);
  }

  private static void checkLocation(Partition partition, Location location, String dateAdvice) {
    if (location.kind == Kind.UNNORMALIZED) {
      throw createSpellingError(location.site, location.date);
    }
    if (location.kind == Kind.AMBIGUOUS) {
      throw Validation.createError(
          """
          the input has no date, and site %s has some of its basket ids on several dates, also with other items.
            %s
            To correct loaded receipts, pass --date with their stored date, which for a load without dates is its day of arrival\
          """
              .formatted(location.site, dateAdvice));
    }
    if (location.kind == Kind.CHANGED && partition.date() == null && !location.today) {
      throw Validation.createError(
          """
          the input has no date, and site %s has some of its basket ids on %s with other items.
            %s
            To correct the receipts that are stored under %2$s, load only those with --date %2$s --replace\
          """
              .formatted(location.site, location.date, dateAdvice));
    }
  }
}
