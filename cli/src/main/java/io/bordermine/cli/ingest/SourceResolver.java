package io.bordermine.cli.ingest;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an input with the hashes of the stored batches. This covers what a site cannot decide by
 * receipt identity: baskets without ids, and inputs that an earlier run has read differently.
 */
final class SourceResolver {
  /** Fewer equal baskets than this in two inputs can be a coincidence. */
  static final int MIN_IDENTIFYING_BASKETS = 100;

  /** An equal file with fewer baskets than this in two directories can be a coincidence. */
  private static final int MIN_EQUAL_FILE_BASKETS = 20;

  /** A source with this many different baskets is recognized beside an identified one. */
  static final int MIN_DISTINCT_BASKETS = 8;

  /** With this many it is refused there. Fewer are often equal by coincidence. */
  private static final int MIN_REFUSED_DISTINCT_BASKETS = 4;

  /** Of more sources or batches than this, only consecutive ones are combined. */
  private static final int MAX_COMBINED_SUMS = 16;

  private static final int MAX_PROBE_COUNT = 1 << 20;

  private final Path inputPath;
  private final SpooledInput input;
  private final FileIngester.Settings settings;
  private final int siteCount;
  private final Partition wholeInput;
  private final Map<Target, Partition> partitions = new HashMap<>();
  private final BatchMatcher contentMatcher;
  private final BitSet present = new BitSet();
  private final BitSet presentWithoutIds = new BitSet();
  private final BitSet outdated = new BitSet();
  private final Set<StoredBatch> matchedBatches = new HashSet<>();
  private final Set<StoredBatch> ownedBatches = new HashSet<>();
  private final Map<Path, String> sourcesByFile = new HashMap<>();

  /** The batches that {@link #compareContent} has found so far. */
  private final Map<Target, List<StoredBatch>> foundBatches = new HashMap<>();

  /** The partitions that are wholly present or outdated, whatever other batches hold. */
  private final Set<Target> settledTargets = new HashSet<>();

  private final String ownSource;
  private String continuedSource;

  /**
   * The source of the new batches, and the baskets that are in the window already.
   *
   * @param sourcesByFile the other sources that files of the input continue
   * @param presentWithoutIds those of {@code present} that batches without ids hold
   * @param outdated the other baskets that an unexpired replacement of their date has removed
   * @param matchedBatches the batches whose baskets the command's inputs are known to contain
   * @param ownedBatches those that hold baskets of this input alone, each basket once
   */
  record Resolution(
      String source,
      Map<Path, String> sourcesByFile,
      BitSet present,
      BitSet presentWithoutIds,
      BitSet outdated,
      Set<StoredBatch> matchedBatches,
      Set<StoredBatch> ownedBatches) {
    Resolution withSource(String newSource) {
      return new Resolution(
          newSource,
          sourcesByFile,
          present,
          presentWithoutIds,
          outdated,
          matchedBatches,
          ownedBatches);
    }

    BitSet getSkippedBaskets() {
      BitSet skipped = (BitSet) present.clone();
      skipped.or(outdated);
      return skipped;
    }
  }

  SourceResolver(
      Path inputPath,
      SpooledInput input,
      List<Partition> targets,
      FileIngester.Settings settings,
      String source,
      int siteCount) {
    this.inputPath = inputPath;
    this.input = input;
    this.settings = settings;
    this.siteCount = siteCount;
    wholeInput = new Partition(null, null, 0, input.getBasketCount());
    targets.forEach(target -> partitions.put(target.getTarget(), target));
    contentMatcher = new BatchMatcher(input, SpooledInput.CONTENT_HASH);
    ownSource = source;
    continuedSource = source;
  }

  /** Returns the batches of the input's own source whose baskets it still has. */
  List<StoredBatch> findOwnBatches(List<StoredBatch> stored) {
    return groupBatches(
            stored.stream().filter(batch -> batch.source().equals(ownSource)).toList(),
            batch -> List.of(batch.entry().outdated(), batch.isWhole()))
        .stream()
        .flatMap(batches -> groupByPartition(batches).entrySet().stream())
        .flatMap(group ->
            contentMatcher.findBatches(group.getValue(), group.getKey(), 1).batches().stream())
        .toList();
  }

  /**
   * Returns the {@code batches} with which the input's files start, in any order, unless that can
   * be a coincidence.
   */
  List<StoredBatch> findLeadingBatches(List<StoredBatch> batches) {
    List<StoredBatch> found = new ArrayList<>();
    BitSet baskets = new BitSet();
    groupByPartition(batches)
        .forEach((partition, group) -> {
          BatchMatcher.Match match =
              contentMatcher.findAdjacentBatches(group, partition, new BitSet());
          found.addAll(match.batches());
          markBaskets(baskets, partition, match);
        });
    return baskets.cardinality() >= MIN_EQUAL_FILE_BASKETS
            && countDistinctBaskets(baskets.stream()) >= MIN_DISTINCT_BASKETS
        ? found
        : List.of();
  }

  /**
   * Throws if the input conflicts with a source of {@code stored}. The caller must also call {@link
   * #checkUnmatchedBatches}.
   *
   * @param delegated the baskets that another input of the command loads
   * @param commandSums the baskets without ids of each input of the command
   */
  Resolution resolveInput(
      List<StoredBatch> stored, BitSet delegated, Map<Target, List<ContentSum>> commandSums) {
    present.or(delegated);
    List<StoredBatch> compared =
        stored.stream()
            .filter(batch ->
                batch.hasSource()
                    && (settings.source() == null || batch.source().equals(ownSource)))
            .toList();
    groupBatches(
            compared.stream().filter(batch -> input.hasIds() && batch.hasIds()).toList(),
            StoredBatch::source)
        .forEach(batches -> compareReceipts(batches.getFirst().source(), batches));
    List<StoredBatch> withoutIds =
        compared.stream().filter(batch -> !(input.hasIds() && batch.hasIds())).toList();
    List<StoredBatch> replaced =
        withoutIds.stream()
            .filter(batch -> batch.entry().outdated() && !settings.replace())
            .toList();
    groupBatches(replaced, StoredBatch::source).forEach(this::compareReplacedContent);
    compareReplacedInput(replaced);
    List<StoredBatch> current =
        withoutIds.stream().filter(batch -> batch.entry().basketCount() > 0).toList();
    groupByPartition(current)
        .forEach((partition, group) -> compareSums(partition, group, commandSums));
    Collection<List<StoredBatch>> sources =
        groupBatches(current, batch -> List.of(batch.source(), batch.hasIds()));
    sources.forEach(batches -> compareContent(batches.getFirst().source(), batches));
    groupByPartition(current)
        .forEach((partition, group) ->
            compareInputSubsets(
                partition, group, commandSums.getOrDefault(partition.getTarget(), List.of())));
    if (!input.hasIds() && !matchedBatches.isEmpty()) {
      compareSmallSources(sources);
    }
    outdated.andNot(present);
    // The site compares these with the input's receipts, whichever of them it still has.
    compared.stream()
        .filter(batch -> input.hasIds() && batch.hasIds() && findPartition(batch) != null)
        .filter(batch -> batch.source().equals(ownSource) || batch.source().equals(continuedSource))
        .forEach(matchedBatches::add);
    // The appended version sends these baskets, unless it has found their batches itself.
    if (!input.hasIds() && !delegated.isEmpty()) {
      matchedBatches.clear();
    }
    var resolution =
        new Resolution(
            selectSource(),
            sourcesByFile,
            present,
            presentWithoutIds,
            outdated,
            matchedBatches,
            ownedBatches);
    BitSet skipped = resolution.getSkippedBaskets();
    if (skipped.cardinality() < wholeInput.size()) {
      sources.forEach(batches -> checkEqualSource(batches, skipped));
      checkReplacedSources(replaced, current, skipped);
      checkFileSources(current, skipped);
      checkEarlierDates(current);
      checkLaterArrivals(current, skipped);
    }
    return resolution;
  }

  /** The expiry of another source must not remove the files that it never had. */
  private String selectSource() {
    return input.hasSeveralFiles()
            && (present.cardinality() + outdated.cardinality() < wholeInput.size()
                || matchedBatches.stream().anyMatch(batch -> batch.source().equals(ownSource)))
        ? ownSource
        : continuedSource;
  }

  /** Refuses a file or subdirectory that was loaded by itself, and has been edited since. */
  private void checkFileSources(List<StoredBatch> batches, BitSet skipped) {
    if (!input.hasSeveralFiles()) {
      return;
    }
    Path root = input.getFile(0);
    for (Path file : input.filesByStart().values()) {
      while (root != null && !file.startsWith(root)) {
        root = root.getParent();
      }
    }
    List<StoredBatch> unmatched =
        batches.stream().filter(batch -> !matchedBatches.contains(batch)).toList();
    for (Map.Entry<Partition, List<StoredBatch>> group : groupByPartition(unmatched).entrySet()) {
      Set<String> sources =
          group.getValue().stream().map(StoredBatch::source).collect(Collectors.toSet());
      for (Partition file : input.splitByFile(group.getKey())) {
        if (file.countBaskets(skipped) == file.size()) {
          continue;
        }
        for (Path path = input.getFile(file.start());
            path != null && !path.equals(root);
            path = path.getParent()) {
          String source = FileIngester.derivePathSource(path);
          if (sources.contains(source)) {
            throw createConflictError(path + " differs from", source);
          }
        }
      }
    }
  }

  private void compareReceipts(String source, List<StoredBatch> batches) {
    List<StoredBatch> rerouted =
        batches.stream().filter(batch -> batch.spread() != settings.spread()).toList();
    if (!rerouted.isEmpty()
        && (source.equals(ownSource) || contentMatcher.equalsPartition(rerouted, wholeInput))) {
      throw createConflictError("the use of --spread differs from that for", source, false);
    }
    var matcher = new BatchMatcher(input, SpooledInput.RECEIPT_HASH);
    if (source.equals(ownSource)) {
      groupByPartition(batches.stream().filter(StoredBatch::isWhole).toList())
          .forEach((partition, group) -> {
            // An undated correction may be meant for another date that has its ids.
            if (matcher.equalsPartition(group, partition)
                && (partition.date() != null || !settings.replace())) {
              present.set(partition.start(), partition.end());
            }
          });
    }
    if (!settings.additional() && present.cardinality() < wholeInput.size()) {
      checkEarlierReceipts(
          source,
          batches.stream()
              .filter(batch -> batch.earlierRelease() && batch.entry().basketCount() > 0)
              .toList(),
          matcher);
    }
  }

  /** Refuses receipts from which an earlier release has read other ids or other dates. */
  private void checkEarlierReceipts(
      String source, List<StoredBatch> batches, BatchMatcher matcher) {
    List<List<StoredBatch>> loads = new ArrayList<>(groupBatches(batches, StoredBatch::runId));
    loads.addAll(groupBatches(batches, batch -> batch.entry().date()));
    loads.add(batches);
    for (List<StoredBatch> load : loads) {
      if (!source.equals(ownSource) && StoredBatch.countBaskets(load) < MIN_IDENTIFYING_BASKETS) {
        continue;
      }
      Map<Partition, List<StoredBatch>> groups = groupByPartition(load);
      if (matcher.equalsPartition(load, wholeInput)
          ? !groups.entrySet().stream()
                  .allMatch(group -> matcher.equalsPartition(group.getValue(), group.getKey()))
              || load.stream().anyMatch(batch -> findPartition(batch) == null)
          : contentMatcher.equalsPartition(load, wholeInput)
              && load.stream().allMatch(batch -> findPartition(batch) != null)) {
        throw createEarlierReleaseError(
            "has loaded the same baskets with other ids, dates or sites", source);
      }
    }
  }

  /**
   * Without ids on both sides, nothing finds the baskets of a changed input that an earlier release
   * has stored under the day of their arrival.
   */
  private void checkEarlierDates(List<StoredBatch> batches) {
    if (settings.additional()
        || settings.date() != null
        || input.partitions().getFirst().date() == null) {
      return;
    }
    Set<@Nullable String> sites = new HashSet<>();
    partitions.keySet().forEach(target -> sites.add(target.site()));
    for (StoredBatch batch : batches) {
      boolean own = batch.source().equals(ownSource);
      boolean mayLackDates =
          input.datedByDirectories()
              ? batch.earlierRelease()
                  && !batch.datedLegacy()
                  && !batch.hasIds()
                  && (own || settings.spread() || sites.contains(batch.site()))
              : own && batch.isUndatedLegacy();
      if (mayLackDates && findPartition(batch) == null) {
        throw createEarlierReleaseError(
            "may have loaded baskets of this input without their dates", batch.source());
      }
    }
  }

  /**
   * Covers the input that an earlier release may have loaded either with or without its dates.
   * Baskets do not arrive before their date, so the next day of a nightly job is not refused.
   */
  private void checkLaterArrivals(List<StoredBatch> batches, BitSet skipped) {
    if (settings.additional()) {
      return;
    }
    Map<@Nullable String, LocalDate> firstDatesBySite = new HashMap<>();
    for (Partition partition : partitions.values()) {
      LocalDate date = partition.date();
      if (date != null && partition.countBaskets(skipped) < partition.size()) {
        firstDatesBySite.merge(partition.site(), date, BinaryOperator.minBy(LocalDate::compareTo));
      }
    }
    for (StoredBatch batch : batches) {
      LocalDate firstDate = firstDatesBySite.get(settings.spread() ? null : batch.site());
      boolean mayLackDates =
          input.belowDateDirectories()
              ? batch.earlierRelease() && !batch.datedLegacy() && !batch.hasIds()
              : batch.isUndatedLegacy() && settings.date() == null;
      if (mayLackDates && firstDate != null && batch.entry().date().isAfter(firstDate)) {
        throw createEarlierReleaseError(
            "may have loaded baskets of this input without their dates", batch.source());
      }
    }
  }

  /** A rerun of an input whose dates have since been replaced must not add its baskets again. */
  private void compareReplacedContent(List<StoredBatch> batches) {
    groupByPartition(batches)
        .forEach((partition, group) -> {
          if (settledTargets.contains(partition.getTarget())) {
            return;
          }
          // A source can have several removed versions, and a replacement several files.
          List<StoredBatch> equal = findEqualBatches(group, partition);
          if (equal.size() == group.size()
              || (!equal.isEmpty()
                  && (equal.getFirst().source().equals(ownSource)
                      || partition.size() >= MIN_IDENTIFYING_BASKETS))) {
            outdated.set(partition.start(), partition.end());
            settledTargets.add(partition.getTarget());
            ownedBatches.addAll(equal);
          }
        });
  }

  /** Finds an input that was removed entirely, however it is divided among sources and targets. */
  private void compareReplacedInput(List<StoredBatch> replaced) {
    if (wholeInput.size() < MIN_IDENTIFYING_BASKETS) {
      return;
    }
    Map<Partition, List<StoredBatch>> groups = groupByPartition(replaced);
    List<StoredBatch> found = new ArrayList<>();
    for (Partition partition : partitions.values()) {
      if (!settledTargets.contains(partition.getTarget())) {
        List<StoredBatch> equal =
            findEqualBatches(groups.getOrDefault(partition, List.of()), partition);
        if (equal.isEmpty()) {
          return;
        }
        found.addAll(equal);
      }
    }
    outdated.set(0, wholeInput.size());
    settledTargets.addAll(partitions.keySet());
    ownedBatches.addAll(found);
  }

  /** Returns some {@code batches} that hold exactly the baskets of {@code partition}, or none. */
  private List<StoredBatch> findEqualBatches(List<StoredBatch> batches, Partition partition) {
    return contentMatcher.equalsPartition(batches, partition)
        ? batches
        : findSubset(
                batches.stream().map(List::of).map(ContentSum::of).toList(),
                ContentSum.of(input, partition))
            .stream()
            .mapToObj(batches::get)
            .toList();
  }

  /** Refuses removed baskets that were not skipped. They may count at another site or date. */
  private void checkReplacedSources(
      List<StoredBatch> replaced, List<StoredBatch> current, BitSet skipped) {
    List<StoredBatch> sameTargets =
        Stream.concat(replaced.stream(), current.stream())
            .filter(batch -> findPartition(batch) != null)
            .toList();
    groupBatches(sameTargets, StoredBatch::source).stream()
        .filter(batches -> batches.stream().anyMatch(batch -> batch.entry().outdated()))
        .forEach(batches -> checkEqualSource(batches, skipped));
  }

  /** Finds the same baskets in any order, however they are divided among inputs and sources. */
  private void compareSums(
      Partition partition, List<StoredBatch> batches, Map<Target, List<ContentSum>> commandSums) {
    List<List<StoredBatch>> sources =
        groupBatches(batches, StoredBatch::source).stream()
            .filter(source -> source.stream().allMatch(StoredBatch::isWhole))
            .toList();
    // Some batches of its own source are a shortened input.
    List<List<StoredBatch>> otherBatches =
        batches.stream()
            .filter(batch -> batch.isWhole() && !batch.source().equals(ownSource))
            .map(List::of)
            .toList();
    ContentSum ownSum = ContentSum.of(input, partition);
    ContentSum commandSum =
        input.hasIds()
            ? ownSum
            : commandSums.getOrDefault(partition.getTarget(), List.of()).stream()
                .reduce(ContentSum::add)
                .orElse(ownSum);
    for (List<List<StoredBatch>> units : List.of(sources, otherBatches)) {
      List<ContentSum> sums = units.stream().map(ContentSum::of).toList();
      for (ContentSum sum : Stream.of(ownSum, commandSum).distinct().toList()) {
        BitSet subset = findSubset(sums, sum);
        if (sum.basketCount() >= MIN_IDENTIFYING_BASKETS && !subset.isEmpty()) {
          List<StoredBatch> found =
              subset.stream().mapToObj(units::get).flatMap(List::stream).toList();
          markPartition(partition, found);
          if (sum.equals(ownSum)) {
            ownedBatches.addAll(found);
          }
          return;
        }
      }
    }
  }

  /**
   * Finds a source that equals this input together with some other inputs of the command. The
   * batches of a concatenation, or of a directory of an earlier release, do not end with a file.
   */
  private void compareInputSubsets(
      Partition partition, List<StoredBatch> batches, List<ContentSum> inputSums) {
    if (input.hasIds()
        || inputSums.size() < 2
        || partition.countBaskets(present) + partition.countBaskets(outdated) > 0) {
      return;
    }
    ContentSum ownSum = ContentSum.of(input, partition);
    for (List<StoredBatch> source : groupBatches(batches, StoredBatch::source)) {
      ContentSum sourceSum = ContentSum.of(source);
      if (sourceSum.basketCount() <= partition.size()
          || sourceSum.basketCount() < MIN_EQUAL_FILE_BASKETS
          || !source.stream().allMatch(StoredBatch::isWhole)) {
        continue;
      }
      long equalCount =
          findSubsetOrComplement(inputSums, sourceSum).stream()
              .mapToObj(inputSums::get)
              .filter(ownSum::equals)
              .count();
      if (equalCount > 0) {
        // Of several equal separate tables, nothing tells which are in the source.
        if (sourceSum.basketCount() < MIN_IDENTIFYING_BASKETS
            || equalCount < Collections.frequency(inputSums, ownSum)) {
          throw createConflictError(
              "with other files of the command, the input has the same baskets as",
              source.getFirst().source());
        }
        markPartition(partition, source);
        return;
      }
    }
  }

  /**
   * Like {@link #findSubset}, but of many {@code sums}, the omitted ones may be the consecutive
   * ones.
   */
  private static BitSet findSubsetOrComplement(List<ContentSum> sums, ContentSum total) {
    BitSet subset = findSubset(sums, total);
    if (subset.isEmpty() && sums.size() > MAX_COMBINED_SUMS) {
      ContentSum omitted = sums.stream().reduce(ContentSum.EMPTY, ContentSum::add).subtract(total);
      if (omitted.basketCount() > 0) {
        subset = findSubset(sums, omitted);
        subset.flip(0, subset.isEmpty() ? 0 : sums.size());
      }
    }
    return subset;
  }

  /** Returns the indexes of some {@code sums} that add up to {@code total}, or none. */
  private static BitSet findSubset(List<ContentSum> sums, ContentSum total) {
    BitSet subset = new BitSet();
    if (sums.size() <= MAX_COMBINED_SUMS) {
      extendSubset(sums, 0, total, subset);
      return subset;
    }
    ContentSum remainder = total;
    for (int start = 0, end = 0; end < sums.size(); ) {
      remainder = remainder.subtract(sums.get(end++));
      while (remainder.basketCount() < 0) {
        remainder = remainder.add(sums.get(start++));
      }
      if (remainder.equals(ContentSum.EMPTY)) {
        subset.set(start, end);
        break;
      }
    }
    return subset;
  }

  private static boolean extendSubset(
      List<ContentSum> sums, int start, ContentSum remainder, BitSet subset) {
    for (int index = start; index < sums.size() && remainder.basketCount() > 0; index++) {
      if (extendSubset(sums, index + 1, remainder.subtract(sums.get(index)), subset)) {
        subset.set(index);
        return true;
      }
    }
    return remainder.equals(ContentSum.EMPTY);
  }

  /** Records that {@code batches} hold all baskets of {@code partition}. */
  private void markPartition(Partition partition, List<StoredBatch> batches) {
    present.set(partition.start(), partition.end());
    presentWithoutIds.set(partition.start(), partition.end());
    settledTargets.add(partition.getTarget());
    matchedBatches.addAll(batches);
    if (batches.stream().noneMatch(batch -> batch.source().equals(ownSource))) {
      continuedSource = batches.getFirst().source();
    }
  }

  private void compareContent(String source, List<StoredBatch> batches) {
    Map<Partition, List<StoredBatch>> groups = groupByPartition(batches);
    boolean related =
        source.equals(ownSource) || countEqualBaskets(groups) >= MIN_IDENTIFYING_BASKETS;
    checkOtherTargets(source, batches, related);
    groups.forEach((partition, group) -> {
      boolean legacyTable =
          partition.date() != null && group.stream().anyMatch(StoredBatch::datedLegacy);
      if ((!related && !legacyTable)
          || partition.countBaskets(present) == Math.max(1, partition.size())) {
        return;
      }
      BatchMatcher.Match match = contentMatcher.findBatches(group, partition, 1);
      // The hash of a batch also covers the receipts that it has skipped or lost.
      boolean whole = group.stream().allMatch(StoredBatch::isWhole);
      // One file of a directory, or of a replacement, has only some of that source's batches.
      boolean covered =
          !source.equals(ownSource) && match.baskets().cardinality() == partition.size();
      if (whole && (match.batches().size() == group.size() || covered)) {
        if (!present.get(partition.start(), partition.end()).intersects(match.baskets())) {
          ownedBatches.addAll(match.batches());
        }
        recordFileSources(source, partition, match.baskets());
        markMatch(partition, match);
        matchedBatches.addAll(match.batches());
        continuedSource = source;
      } else if (related && !settledTargets.contains(partition.getTarget())) {
        throw createConflictError("the input differs from", source);
      }
    });
  }

  /**
   * Finds the sources that are too small to identify an input, once another one has. A directory
   * gets such a source for the files that it adds under each of its names.
   */
  private void compareSmallSources(Collection<List<StoredBatch>> sources) {
    int matchedCount;
    do {
      matchedCount = matchedBatches.size();
      sources.forEach(batches -> groupByPartition(batches).forEach(this::compareSmallSource));
    } while (matchedBatches.size() > matchedCount);
  }

  private void compareSmallSource(Partition partition, List<StoredBatch> batches) {
    if (settledTargets.contains(partition.getTarget())
        || batches.stream().anyMatch(batch -> !batch.isWhole() || matchedBatches.contains(batch))) {
      return;
    }
    BatchMatcher.Match match = contentMatcher.findAdjacentBatches(batches, partition, present);
    if (match.batches().size() < batches.size()) {
      return;
    }
    String source = batches.getFirst().source();
    long distinctCount =
        countDistinctBaskets(match.baskets().stream().map(offset -> partition.start() + offset));
    if (distinctCount >= MIN_DISTINCT_BASKETS && !mayBeAppended(partition, match.baskets())) {
      ownedBatches.addAll(batches);
      recordFileSources(source, partition, match.baskets());
      markMatch(partition, match);
      matchedBatches.addAll(batches);
    } else if (distinctCount >= MIN_REFUSED_DISTINCT_BASKETS) {
      throw createConflictError("a part of the input has the same baskets as", source);
    }
  }

  /**
   * Returns whether the baskets at {@code offsets} may be new sales at the end of a loaded file.
   * Otherwise, they start a file, or are in a concatenation under a new name.
   */
  private boolean mayBeAppended(Partition partition, BitSet offsets) {
    return input.splitByFile(partition).stream()
            .noneMatch(file -> offsets.get(file.start() - partition.start()))
        && (input.hasSeveralFiles()
            || offsets.cardinality() < MIN_EQUAL_FILE_BASKETS
            || hasMatchedOwnPath());
  }

  /**
   * Returns whether a matched batch has the source of the input's file or of a parent directory.
   */
  private boolean hasMatchedOwnPath() {
    Set<String> sources = new HashSet<>(Set.of(ownSource));
    Path file = input.filesByStart().getOrDefault(0, inputPath);
    for (Path path = file.toAbsolutePath().normalize(); path != null; path = path.getParent()) {
      sources.add(FileIngester.derivePathSource(path));
      // The source of the argument "." starts with that name instead of the directory's.
      sources.add(FileIngester.derivePathSource(path.resolve(".")));
    }
    return matchedBatches.stream().anyMatch(batch -> sources.contains(batch.source()));
  }

  /** Stops at {@link #MIN_DISTINCT_BASKETS}. */
  private long countDistinctBaskets(IntStream baskets) {
    return baskets
        .mapToLong(basket -> input.getCell(SpooledInput.CONTENT_HASH, basket))
        .distinct()
        .limit(MIN_DISTINCT_BASKETS)
        .count();
  }

  /** The new baskets of a file continue the source that has its other baskets. */
  private void recordFileSources(String source, Partition partition, BitSet offsets) {
    if (!input.hasSeveralFiles() || source.equals(ownSource)) {
      return;
    }
    for (Partition file : input.splitByFile(partition)) {
      BitSet matched =
          offsets.get(file.start() - partition.start(), file.end() - partition.start());
      if (matched.get(0) || matched.cardinality() >= MIN_IDENTIFYING_BASKETS) {
        sourcesByFile.putIfAbsent(input.getFile(file.start()), source);
      }
    }
  }

  /** If two sources match the same baskets and a directory has them twice, both are present. */
  private void markMatch(Partition partition, BatchMatcher.Match match) {
    List<StoredBatch> found =
        foundBatches.computeIfAbsent(partition.getTarget(), _ -> new ArrayList<>());
    found.addAll(match.batches());
    BatchMatcher.Match marked = match;
    if (input.hasSeveralFiles()
        && present.get(partition.start(), partition.end()).intersects(match.baskets())) {
      BatchMatcher.Match joint = contentMatcher.findBatches(found, partition, 1);
      BitSet uncovered = present.get(partition.start(), partition.end());
      uncovered.andNot(joint.baskets());
      if (joint.batches().size() == found.size() && uncovered.isEmpty()) {
        marked = joint;
      }
    }
    markBaskets(present, partition, marked);
    markBaskets(presentWithoutIds, partition, marked);
  }

  /**
   * Refuses an input that equals a source or some of its batches, or has such a file, but was too
   * small to be recognized.
   */
  private void checkEqualSource(List<StoredBatch> batches, BitSet skipped) {
    List<StoredBatch> sameTargets =
        batches.stream().filter(batch -> findPartition(batch) != null).toList();
    if (contentMatcher.equalsPartition(batches, wholeInput)
        || contentMatcher
                .findBatches(sameTargets, wholeInput, wholeInput.size())
                .baskets()
                .cardinality()
            == wholeInput.size()) {
      throw createConflictError("the input has the same baskets as", batches.getFirst().source());
    }
    if (!input.hasIds()
        && sameTargets.size() == batches.size()
        && batches.stream().noneMatch(matchedBatches::contains)
        && groupByPartition(batches).entrySet().stream()
            .allMatch(group ->
                input.splitByFile(group.getKey()).stream()
                    .anyMatch(file ->
                        contentMatcher.equalsPartition(group.getValue(), file)
                            && file.countBaskets(skipped) == 0))) {
      throw createConflictError(
          "a file or date of the input has the same baskets as", batches.getFirst().source());
    }
    groupByPartition(sameTargets.stream().filter(batch -> !matchedBatches.contains(batch)).toList())
        .forEach((partition, group) -> {
          for (Partition file : findEqualFiles(group, partition)) {
            if (file.countBaskets(skipped) == 0) {
              throw createConflictError(
                  input.getFile(file.start()) + " has the same baskets as a part of",
                  batches.getFirst().source());
            }
          }
        });
  }

  /**
   * Returns the files of a directory, or their prefixes, that consist of some {@code batches},
   * unless that can be a coincidence.
   */
  private List<Partition> findEqualFiles(List<StoredBatch> batches, Partition partition) {
    long storedCount = StoredBatch.countBaskets(batches);
    if (!input.hasSeveralFiles() || storedCount < MIN_EQUAL_FILE_BASKETS) {
      return List.of();
    }
    BitSet baskets = new BitSet();
    markBaskets(
        baskets, partition, contentMatcher.findBatches(batches, partition, partition.size()));
    List<Partition> files =
        input.splitByFile(partition).stream()
            .filter(file -> file.countBaskets(baskets) == file.size())
            .toList();
    return files.stream().mapToLong(Partition::size).sum() == storedCount
        ? files
        : input.splitByFile(partition).stream()
            .map(file ->
                new Partition(
                    file.site(),
                    file.date(),
                    file.start(),
                    Math.min(file.end(), baskets.nextClearBit(file.start()))))
            .filter(prefix -> prefix.size() >= MIN_EQUAL_FILE_BASKETS)
            .toList();
  }

  /** Counts the baskets of the equal partitions and files, large batches and runs of batches. */
  private long countEqualBaskets(Map<Partition, List<StoredBatch>> groups) {
    long count = 0;
    for (Map.Entry<Partition, List<StoredBatch>> group : groups.entrySet()) {
      Partition partition = group.getKey();
      List<StoredBatch> large =
          group.getValue().stream()
              .filter(batch -> batch.size() >= MIN_IDENTIFYING_BASKETS)
              .toList();
      count +=
          contentMatcher.equalsPartition(group.getValue(), partition)
              ? partition.size()
              : Math.max(
                  Math.max(
                      countLargeBatches(large, partition),
                      countAdjacentBatches(group.getValue(), partition)),
                  findEqualFiles(group.getValue(), partition).stream()
                      .mapToInt(Partition::size)
                      .sum());
    }
    return count;
  }

  /** Counts the baskets in runs of adjacent {@code batches} that are too long for a coincidence. */
  private int countAdjacentBatches(List<StoredBatch> batches, Partition partition) {
    if (StoredBatch.countBaskets(batches) < MIN_IDENTIFYING_BASKETS) {
      return 0;
    }
    BitSet baskets =
        contentMatcher.findBatches(batches, partition, partition.getBlockSize(siteCount)).baskets();
    int count = 0;
    for (int start = baskets.nextSetBit(0); start >= 0; ) {
      int end = baskets.nextClearBit(start);
      if (end - start >= MIN_IDENTIFYING_BASKETS) {
        count += end - start;
      }
      start = baskets.nextSetBit(end);
    }
    return count;
  }

  /** Counts the baskets of the {@code batches} that start where a run may have started one. */
  private int countLargeBatches(List<StoredBatch> batches, Partition partition) {
    IntSet strides = new IntOpenHashSet(new int[] {partition.getBlockSize(siteCount)});
    // The blocks of --spread depend on the size of the earlier input, and on the sites of that
    // time.
    batches.stream()
        .filter(StoredBatch::spread)
        .mapToInt(StoredBatch::size)
        .max()
        .ifPresent(strides::add);
    // With --additional, a batch that is not found causes no refusal.
    if (settings.additional()
        && batches.stream().map(StoredBatch::size).distinct().count() * partition.size()
            <= MAX_PROBE_COUNT) {
      strides.add(1);
    }
    return strides
        .intStream()
        .map(stride ->
            contentMatcher.findBatches(batches, partition, stride).baskets().cardinality())
        .max()
        .orElseThrow();
  }

  /** Finds a batch in which an earlier release has joined the partition directories of a site. */
  private boolean startsAtSomeDate(StoredBatch batch) {
    return !input.hasIds()
        && batch.earlierRelease()
        && batch.size() >= MIN_IDENTIFYING_BASKETS
        && partitions.values().stream()
            .mapToLong(Partition::start)
            .filter(start -> start + batch.size() <= wholeInput.size())
            .anyMatch(start ->
                input.sumColumn(SpooledInput.CONTENT_HASH, start, start + batch.size())
                    == batch.getHash(SpooledInput.CONTENT_HASH));
  }

  /** Refuses an input that contains what {@code source} has at another site or date. */
  private void checkOtherTargets(String source, List<StoredBatch> batches, boolean related) {
    List<StoredBatch> others =
        batches.stream().filter(batch -> findPartition(batch) == null).toList();
    List<List<StoredBatch>> groups =
        new ArrayList<>(groupBatches(others, batch -> batch.entry().date()));
    groups.addAll(groupBatches(others, batch -> new Target(batch.site(), batch.entry().date())));
    // The other sites have the rest of a source that was spread.
    boolean partlySpread =
        !settings.spread()
            && !others.isEmpty()
            && batches.stream().anyMatch(batch -> batch.spread() && findPartition(batch) != null);
    if ((related && partlySpread)
        || countEqualBaskets(Map.of(wholeInput, others)) > 0
        || others.stream().anyMatch(this::startsAtSomeDate)
        || groups.stream().anyMatch(group -> contentMatcher.equalsPartition(group, wholeInput))) {
      // --replace-dates is no remedy, because it leaves the other sites and dates unchanged.
      throw Validation.createError(
          """
          with another --site, --spread or --date, the input repeats the source %1$s.
            To replace that source, first run: bordermine expire --source %1$s [--date DATE]
            To count this input in addition, pass --source with a new name, for one file or directory%2$s\
          """
              .formatted(
                  source,
                  input.datedByDirectories()
                      ? "\n  The input's directories state its dates. To ignore them, as releases before 0.4.0 did, pass --date-column none"
                      : ""));
    }
  }

  /**
   * Refuses a replacement whose baskets would also stay at another site or date of {@code stored}.
   */
  void checkReplacement(List<StoredBatch> stored) {
    // The few baskets of two dated days can be equal.
    boolean identifiable =
        wholeInput.size() >= MIN_IDENTIFYING_BASKETS
            || countDistinctBaskets(IntStream.range(0, wholeInput.size())) >= MIN_DISTINCT_BASKETS;
    List<StoredBatch> compared =
        stored.stream()
            .filter(batch ->
                identifiable
                    || batch.isUndated()
                    || (batch.earlierRelease() && input.datedByDirectories()))
            .toList();
    groupBatches(compared, StoredBatch::source).stream()
        .filter(
            batches -> settings.source() == null || batches.getFirst().source().equals(ownSource))
        .forEach(batches -> checkOtherTargets(batches.getFirst().source(), batches, false));
  }

  /**
   * Refuses to replace spread {@code batches} unless all {@code clusterSites} replace their date.
   * The other sites have the rest of that load, so the refusal needs no reply from them.
   */
  void checkSpreadBatches(
      List<StoredBatch> batches, Set<Target> replacedTargets, Set<String> clusterSites) {
    for (StoredBatch batch : batches) {
      Partition partition = findPartition(batch);
      if (partition != null
          && partition.size() > 0
          && (settings.source() == null || batch.source().equals(ownSource))
          && !clusterSites.stream()
              .allMatch(site -> replacedTargets.contains(new Target(site, partition.date())))) {
        throw createSpreadError(batch);
      }
    }
  }

  /** Refuses a replacement whose baskets would also stay at a site to which it sends nothing. */
  void checkOtherSites(List<StoredBatch> stored, Set<Target> replacedTargets) {
    Set<@Nullable String> sites = new HashSet<>();
    Set<@Nullable LocalDate> dates = new HashSet<>();
    for (Partition partition : partitions.values()) {
      sites.add(partition.site());
      if (partition.size() > 0) {
        dates.add(partition.date());
      }
    }
    // Without --spread, equal receipts at two sites are different receipts.
    List<StoredBatch> compared =
        stored.stream()
            .filter(batch -> batch.spread() || !(input.hasIds() && batch.hasIds()))
            .filter(batch -> settings.source() == null || batch.source().equals(ownSource))
            .toList();
    for (List<StoredBatch> batches : groupBatches(compared, StoredBatch::source)) {
      String source = batches.getFirst().source();
      List<StoredBatch> retained =
          batches.stream()
              .filter(batch -> !sites.contains(batch.site()))
              .filter(batch ->
                  !replacedTargets.contains(new Target(batch.site(), batch.entry().date())))
              .toList();
      if (retained.isEmpty()) {
        continue;
      }
      for (StoredBatch batch : retained) {
        if (batch.spread() && source.equals(ownSource) && dates.contains(batch.entry().date())) {
          throw createSpreadError(batch);
        }
      }
      if (retained.size() < batches.size() && contentMatcher.equalsPartition(batches, wholeInput)) {
        throw createConflictError(
            "other sites would keep baskets of the input under", source, false);
      }
      checkReplacement(retained);
    }
  }

  /**
   * Unless both have ids, nothing tells new baskets from an edited copy of a batch of their site
   * and date. An input without a date may repeat a batch of any date.
   *
   * @param batches those that no input of the command has matched
   */
  void checkUnmatchedBatches(List<StoredBatch> batches, BitSet skipped) {
    for (StoredBatch batch : batches) {
      Partition partition = findPartition(batch);
      if (partition != null
          && !(input.hasIds() && batch.hasIds())
          && batch.entry().basketCount() > 0
          && skipped.nextClearBit(partition.start()) < partition.end()) {
        throw Validation.createError(
            """
            the input may repeat baskets of the %s (site %s, %s), because %s has no basket ids.
              If none of its baskets has been loaded, pass --additional%s
              If it replaces those baskets, %s\
            """
                .formatted(
                    batch.hasSource()
                        ? "source " + batch.source()
                        : "batch " + batch.entry().batchId(),
                    batch.site(),
                    batch.entry().date(),
                    input.hasIds() ? "the earlier input" : "it",
                    input.hasIds()
                        ? ""
                        : ", or --source with a new name, for one file or directory",
                    formatReplacementAdvice(partition, batch)));
      }
    }
  }

  private static String formatReplacementAdvice(Partition partition, StoredBatch batch) {
    if (partition.date() != null && partition.site() != null) {
      return "and is the whole content of its sites and dates, pass --replace-dates";
    }
    return "first run: bordermine expire "
        + (batch.hasSource()
            ? "--source " + batch.source()
            : "--site " + batch.site() + " " + batch.entry().batchId());
  }

  private static void markBaskets(BitSet baskets, Partition partition, BatchMatcher.Match match) {
    match.baskets().stream().forEach(offset -> baskets.set(partition.start() + offset));
  }

  /** Returns the partition that is sent to the site and date of {@code batch}, if any. */
  private @Nullable Partition findPartition(StoredBatch batch) {
    String site = settings.spread() ? null : batch.site();
    Partition dated = partitions.get(new Target(site, batch.entry().date()));
    return dated != null ? dated : partitions.get(new Target(site, null));
  }

  private Map<Partition, List<StoredBatch>> groupByPartition(List<StoredBatch> batches) {
    Map<Partition, List<StoredBatch>> groups = new LinkedHashMap<>();
    for (StoredBatch batch : batches) {
      Partition partition = findPartition(batch);
      if (partition != null) {
        groups.computeIfAbsent(partition, _ -> new ArrayList<>()).add(batch);
      }
    }
    return groups;
  }

  private static Collection<List<StoredBatch>> groupBatches(
      List<StoredBatch> batches, Function<StoredBatch, Object> classifier) {
    return batches.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private static BordermineException createEarlierReleaseError(String relation, String source) {
    return Validation.createError(
        """
        an earlier release %1$s, as the source %2$s.
          If none of the input's baskets has been loaded, pass --additional
          If you still have all files of that source, run this and load them again: bordermine expire --source %2$s [--date DATE]\
        """
            .formatted(relation, source));
  }

  private static BordermineException createSpreadError(StoredBatch batch) {
    return createConflictError(
        "other sites would keep the baskets of %s that --spread has loaded as"
            .formatted(batch.entry().date()),
        batch.source(),
        false);
  }

  private BordermineException createConflictError(String relation, String source) {
    // --replace-dates excludes --spread.
    return createConflictError(relation, source, !settings.spread());
  }

  private static BordermineException createConflictError(
      String relation, String source, boolean advisesReplacement) {
    return Validation.createError(
        """
        %1$s the source %2$s.
          To replace that source, first run: bordermine expire --source %2$s [--date DATE]%3$s
          To count this input in addition, pass --source with a new name, for one file or directory\
        """
            .formatted(
                relation,
                source,
                advisesReplacement
                    ? "\n  To make this input the whole content of its sites and dates, pass --replace-dates"
                    : ""));
  }
}
