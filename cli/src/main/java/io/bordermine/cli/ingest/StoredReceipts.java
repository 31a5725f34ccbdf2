package io.bordermine.cli.ingest;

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
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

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
   * @param misdatedSources if the receipts are stored under another date, the sources that an
   *     earlier release has there
   */
  record Reply(
      Partition partition,
      BatchPlanner.Batch request,
      ReceiptMatches result,
      Set<String> misdatedSources) {
    Reply withMisdatedSources(Set<String> sources) {
      return new Reply(partition, request, result, sources);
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
      boolean additional) {
    Int2ObjectMap<Location> basketLocations = new Int2ObjectOpenHashMap<>();
    Map<String, Location> emptyLocations = new HashMap<>();
    for (Reply reply : repliesByPartition.getOrDefault(partition, List.of())) {
      if (!reply.misdatedSources.isEmpty()) {
        throw Validation.createError(
            """
            site %s has receipts of %s under %s; an earlier release may have loaded them %5$s, as the source %s.
              If they are other receipts, pass --additional
              If you still have all files of that source, run this and load them again: bordermine expire --source SOURCE --date %3$s\
            """
                .formatted(
                    reply.request.site(),
                    partition.date(),
                    reply.request.date(),
                    String.join(" or ", reply.misdatedSources),
                    input.hasConvertedHour24()
                        ? "without their dates, or with 24:00 as the start of the day"
                        : "without their dates"));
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
    Stream.concat(basketLocations.values().stream(), emptyLocations.values().stream())
        .distinct()
        .forEach(location -> checkLocation(partition, location));

    Map<Target, BatchPlanner.Batch> located = new LinkedHashMap<>();
    BitSet excluded = (BitSet) skipped.clone();
    for (int basket = partition.start(); basket < partition.end(); basket++) {
      Location location = basketLocations.get(basket);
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
        site %s has receipts of %s whose ids differ from the input's only in invisible characters, such as no-break spaces.
          If they were loaded with another --item-formatting, pass that value
          If the input replaces them and is the whole content of its sites and dates, pass --replace-dates; otherwise first expire their source
          If they are other receipts, pass --additional\
        """
            .formatted(site, date));
  }

  private static void checkLocation(Partition partition, Location location) {
    if (location.kind == Kind.UNNORMALIZED) {
      throw createSpellingError(location.site, location.date);
    }
    if (location.kind == Kind.AMBIGUOUS) {
      throw Validation.createError(
          "the input has no date, and site %s has some of its basket ids on several dates, also with other items; pass --date with the date of its receipts"
              .formatted(location.site));
    }
    if (location.kind == Kind.CHANGED && partition.date() == null && !location.today) {
      throw Validation.createError(
          """
          the input has no date, and site %s has some of its basket ids on %s with other items.
            If the input has other receipts that use those ids again, pass --date with their date
            To correct the receipts of %2$s, load only those with --date %2$s --replace\
          """
              .formatted(location.site, location.date));
    }
  }
}
