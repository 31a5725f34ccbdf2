package io.bordermine.cli.ingest;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares an input with the stored batches. This covers what a site cannot decide by receipt
 * identity: baskets without ids or dates, and receipts that {@code --spread} sent to other sites.
 */
final class SourceResolver {
  /** Fewer equal baskets than this in two inputs can be a coincidence. */
  private static final int MIN_IDENTIFYING_BASKETS = 100;

  private final SpooledInput input;
  private final FileIngester.Settings settings;
  private final int siteCount;
  private final Partition wholeInput;
  private final Map<Key, Partition> partitions = new HashMap<>();
  private final BatchMatcher contentMatcher;
  private final BitSet present = new BitSet();
  private final BitSet presentWithoutIds = new BitSet();
  private final Map<LocalDate, BitSet> repeatsByDate = new TreeMap<>();
  private final Set<StoredBatch> matchedBatches = new HashSet<>();
  private final Set<Partition> replacedPartitions = new HashSet<>();
  private final String ownSource;
  private String continuedSource;

  private record Key(@Nullable String site, @Nullable LocalDate date) {}

  /**
   * The source of the new batches, and the baskets that are in the window already.
   *
   * @param presentWithoutIds those of {@code present} that batches without ids hold
   * @param repeatsByDate those that are sent again under the date that they have in the window, so
   *     that the site knows that this input has brought them too
   */
  record Resolution(
      String source,
      BitSet present,
      BitSet presentWithoutIds,
      Map<LocalDate, BitSet> repeatsByDate) {}

  SourceResolver(
      SpooledInput input,
      List<Partition> targets,
      FileIngester.Settings settings,
      String source,
      int siteCount) {
    this.input = input;
    this.settings = settings;
    this.siteCount = siteCount;
    wholeInput = new Partition(null, null, 0, input.getBasketCount());
    targets.forEach(target -> partitions.put(new Key(target.site(), target.date()), target));
    contentMatcher = new BatchMatcher(input, SpooledInput.CONTENT_HASH);
    ownSource = source;
    continuedSource = source;
  }

  /**
   * Throws if loading the input might count a basket of {@code stored} again.
   *
   * @param commandSources the sources of the inputs that the user has named together with this one
   */
  Resolution resolveInput(List<StoredBatch> stored, Set<String> commandSources) {
    List<StoredBatch> current = stored.stream().filter(batch -> !batch.isEmptied()).toList();
    Set<Partition> loadedPartitions = groupByPartition(current).keySet();
    groupBatches(
            stored.stream().filter(batch -> batch.hasSource() && batch.isEmptied()).toList(),
            StoredBatch::source)
        .forEach(batches -> compareReplacedContent(batches, loadedPartitions));
    for (List<StoredBatch> batches :
        groupBatches(current, batch -> List.of(batch.source(), batch.hasIds()))) {
      String source = batches.getFirst().source();
      if (source.isEmpty() || (settings.source() != null && !source.equals(ownSource))) {
        continue;
      }
      if (input.hasIds() && batches.getFirst().hasIds()) {
        compareReceipts(source, batches);
      } else {
        compareContent(source, batches);
      }
    }
    if (!settings.isDeclaredDistinct()) {
      checkUnmatchedBatches(
          current.stream().filter(batch -> !commandSources.contains(batch.source())).toList());
    }
    return new Resolution(continuedSource, present, presentWithoutIds, repeatsByDate);
  }

  /** Counts the baskets of {@code stored} that have a site and date of the input. */
  long countTargetBaskets(List<StoredBatch> stored) {
    return groupByPartition(stored).values().stream().mapToLong(StoredBatch::countBaskets).sum();
  }

  private void compareReceipts(String source, List<StoredBatch> batches) {
    List<StoredBatch> rerouted =
        batches.stream().filter(batch -> batch.spread() != settings.spread()).toList();
    if (!rerouted.isEmpty()
        && (source.equals(ownSource) || contentMatcher.equalsPartition(rerouted, wholeInput))) {
      throw createConflictError("the use of --spread differs from that for", source);
    }
    var matcher = new BatchMatcher(input, SpooledInput.RECEIPT_HASH);
    groupByPartition(batches.stream().filter(StoredBatch::isWhole).toList())
        .forEach((partition, group) -> {
          if (source.equals(ownSource) && matcher.equalsPartition(group, partition)) {
            present.set(partition.start(), partition.end());
          } else if (partition.date() == null) {
            // The site would give these receipts today's date, and not recognize them.
            for (List<StoredBatch> dated : groupBatches(group, batch -> batch.entry().date())) {
              BatchMatcher.Match match =
                  matcher.findBatches(dated, partition, partition.getBlockSize(siteCount));
              markBaskets(present, partition, match);
              markBaskets(
                  repeatsByDate.computeIfAbsent(dated.getFirst().entry().date(), _ -> new BitSet()),
                  partition,
                  match);
            }
          }
        });
  }

  /** A rerun of an input whose dates have since been replaced must not add its baskets again. */
  private void compareReplacedContent(List<StoredBatch> batches, Set<Partition> loadedPartitions) {
    groupByPartition(batches)
        .forEach((partition, group) -> {
          if (!settings.replace()
              && loadedPartitions.contains(partition)
              && contentMatcher.equalsPartition(group, partition)) {
            present.set(partition.start(), partition.end());
            replacedPartitions.add(partition);
          }
        });
  }

  private void compareContent(String source, List<StoredBatch> batches) {
    Map<Partition, List<StoredBatch>> groups = groupByPartition(batches);
    groups.keySet().removeAll(replacedPartitions);
    boolean related =
        source.equals(ownSource) || countEqualBaskets(groups) >= MIN_IDENTIFYING_BASKETS;
    checkOtherTargets(source, batches, related);
    groups.forEach((partition, group) -> {
      boolean legacyTable =
          partition.date() != null && group.stream().anyMatch(StoredBatch::datedLegacy);
      if (!related && !legacyTable) {
        return;
      }
      BatchMatcher.Match match = contentMatcher.findBatches(group, partition, 1);
      if (match.complete()) {
        markBaskets(present, partition, match);
        markBaskets(presentWithoutIds, partition, match);
        matchedBatches.addAll(group);
        continuedSource = source;
      } else if (related) {
        throw createConflictError("the input differs from", source);
      }
    });
    if (contentMatcher.equalsPartition(batches, wholeInput)
        && present.cardinality() < wholeInput.size()) {
      throw createConflictError("the input has the same baskets as", source);
    }
  }

  /** Counts the baskets of the equal partitions and of the equal large batches. */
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
              : contentMatcher
                  .findBatches(large, partition, partition.getBlockSize(siteCount))
                  .baskets()
                  .cardinality();
    }
    return count;
  }

  /** Refuses an input that contains what {@code source} has at another site or date. */
  private void checkOtherTargets(String source, List<StoredBatch> batches, boolean related) {
    List<StoredBatch> others =
        batches.stream().filter(batch -> findPartition(batch) == null).toList();
    List<List<StoredBatch>> groups =
        new ArrayList<>(groupBatches(others, batch -> batch.entry().date()));
    groups.addAll(groupBatches(others, batch -> new Key(batch.site(), batch.entry().date())));
    // The other sites have the rest of a source that was spread.
    boolean partlySpread =
        !settings.spread()
            && !others.isEmpty()
            && batches.stream().anyMatch(batch -> batch.spread() && findPartition(batch) != null);
    if ((related && partlySpread)
        || countEqualBaskets(Map.of(wholeInput, others)) > 0
        || groups.stream().anyMatch(group -> contentMatcher.equalsPartition(group, wholeInput))) {
      throw createConflictError(
          "with another --site, --spread or --date, the input repeats", source);
    }
  }

  /**
   * Unless both have ids, nothing tells new baskets from an edited copy of a batch of their site
   * and date. An input without a date may repeat a batch of any date.
   */
  private void checkUnmatchedBatches(List<StoredBatch> batches) {
    for (StoredBatch batch : batches) {
      Partition partition = findPartition(batch);
      if (partition != null
          && !(input.hasIds() && batch.hasIds())
          && batch.entry().basketCount() > 0
          && !matchedBatches.contains(batch)
          && present.nextClearBit(partition.start()) < partition.end()) {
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
                    input.hasIds() ? "" : ", or --source with a new name",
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
    Partition dated = partitions.get(new Key(site, batch.entry().date()));
    return dated != null ? dated : partitions.get(new Key(site, null));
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

  private static BordermineException createConflictError(String relation, String source) {
    return Validation.createError(
        """
        %1$s the source %2$s.
          To replace that source, first run: bordermine expire --source %2$s [--date DATE]
          To make this input the whole content of its sites and dates, pass --replace-dates
          To count this input in addition, pass --source with a new name\
        """
            .formatted(relation, source));
  }
}
