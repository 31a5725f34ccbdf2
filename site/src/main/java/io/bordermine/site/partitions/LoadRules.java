package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Dating;
import io.bordermine.site.log.wire.PartitionKind;
import io.bordermine.site.log.wire.StoredDayRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides a load from its parameters and the sums of its baskets, as the site is now. */
final class LoadRules {
  private static final int MAX_NAMED_SOURCES = 5;

  private final PartitionLog log;
  private final Load load;
  private final List<Partition> partitions;

  LoadRules(PartitionLog log, Load load) {
    this.log = log;
    this.load = load;
    partitions = log.listPartitions(DayRange.ALL);
  }

  static @Nullable StoredDayRule findDayRule(List<Partition> partitions) {
    StoredDayRule latest = null;
    for (Partition partition : partitions) {
      latest = Partition.selectLater(latest, partition.dayRule);
    }
    return latest;
  }

  /** Returns the site's rule after the load, which each of its batches keeps alive. */
  @Nullable StoredDayRule resolveDayRule() {
    StoredDayRule stored = findDayRule(partitions);
    DayRule stated = load.dayRule();
    if (stated == null || (stored != null && stated.isEquivalentTo(DayRule.decode(stored)))) {
      return stored;
    }
    if (stored != null && !load.changesDayRule()) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          "site %s dates its baskets with %s, but the input has %s; omit those options, or pass --change-day-rule if no stored sale would get another date"
              .formatted(log.site, DayRule.decode(stored).formatOptions(), stated.formatOptions()));
    }
    return stated.encode(log.getSequence() + 1);
  }

  /**
   * Returns whether the load states a rule or a kind of column that its own batches of {@code
   * epochDay} lack. Those of another source may expire before it.
   */
  boolean addsDating(int epochDay) {
    boolean statesDating = load.dating() != Dating.DATING_UNSTATED;
    if (!statesDating && load.dayRule() == null) {
      return false;
    }
    StoredDayRule rule = resolveDayRule();
    return log.getPartition(epochDay).datings.stream()
        .noneMatch(stored ->
            (load.source().equals(stored.source())
                    || load.getDatingSource().equals(stored.source()))
                && (!statesDating || stored.dating() == load.dating())
                && (load.dayRule() == null || Objects.equals(stored.rule(), rule)));
  }

  List<Integer> listDaysWithoutDating(NavigableMap<Integer, Content> inputs) {
    return inputs.keySet().stream()
        .filter(day -> requireNonNull(inputs.get(day)).basketCount() > 0 && addsDating(day))
        .toList();
  }

  /** Throws if the site may hold the baskets of {@code days} under another date. */
  void checkDates(SortedSet<Integer> days) {
    DayRange range = load.range();
    for (int day : days) {
      Validation.checkArgument(
          range == null || range.containsDay(day),
          "the input has baskets of %s, outside the overwritten dates"
              .formatted(DayRange.formatDay(day)));
    }
    if (range == null && days.isEmpty()) {
      return;
    }
    int firstDay = range == null ? days.first() : range.firstDay();
    boolean undated = firstDay == RecordHeader.UNDATED;
    Validation.checkArgument(
        undated || !days.contains(RecordHeader.UNDATED),
        "the input has both dated and undated baskets");
    for (Partition other : partitions.reversed()) {
      if ((other.basketCount > 0 || other.claimed)
          && undated != (other.epochDay == RecordHeader.UNDATED)) {
        throw log.createConflict(
            other.epochDay,
            undated
                ? "has baskets that an undated input may repeat; pass --date, or name its date column"
                : "has baskets that a dated input may repeat; run expire --all-dates, and load them with --date");
      }
      if (other.unconfirmedBatch != null
          && (other.epochDay >= firstDay
              || (other.epochDay == firstDay - 1 && other.mayHoldNextDay))) {
        throw log.createConflict(
            other.epochDay,
            ("has batch %s, which is from an earlier release or was dated by its arrival, and may hold sales of %2$s;"
                    + " if the batches from %2$s on have the right site and date, run adopt --from-date %2$s; otherwise expire them")
                .formatted(other.unconfirmedBatch, DayRange.formatDay(firstDay)));
      }
      checkDating(other, days);
    }
  }

  /** A date column and a time column put a night sale on nearby dates. */
  private void checkDating(Partition other, Set<Integer> days) {
    if (load.dating() == Dating.DATING_UNSTATED || load.changesDayRule()) {
      return;
    }
    boolean byTime = load.dating() == Dating.DATING_TIME;
    DayRange range = load.range();
    IntPredicate isWritten = range == null ? days::contains : range::containsDay;
    int day = other.epochDay;
    if (day == RecordHeader.UNDATED || (range != null && range.containsDay(day))) {
      return;
    }
    int maxShift =
        other.datings.stream()
            .filter(stored -> stored.dating() == (byTime ? Dating.DATING_DATE : Dating.DATING_TIME))
            // Release 0.5.0 stored no rule with a skipped load.
            .map(stored ->
                byTime || stored.rule() == null ? load.dayRule() : DayRule.decode(stored.rule()))
            .mapToInt(rule -> rule == null ? 1 : rule.computeMaxShiftDays(day))
            .reduce(0, Math::max);
    if (IntStream.rangeClosed(1, maxShift)
        .anyMatch(shift -> isWritten.test(day - shift) || isWritten.test(day + shift))) {
      throw log.createConflict(
          day,
          ("was loaded with %s, and %s may put the same sales on another date; keep that option,"
                  + " replace all dates of the export with --replace-dates, or pass --change-day-rule if the input repeats no stored sale")
              .formatted(
                  byTime ? "a date column (--date-column)" : "--time-column",
                  byTime ? "--time-column" : "a date column"));
    }
  }

  /** Throws the refusal of a load with {@code inputs}, or returns the action for each epoch day. */
  Map<Integer, LoadAction> decideInputs(NavigableMap<Integer, Content> inputs) {
    checkDates(inputs.navigableKeySet());
    if (load.range() != null) {
      checkOverwrite(load.range());
    }
    LoadAction sourceAction = load.source().isEmpty() ? null : decideSource(inputs);
    Map<Integer, LoadAction> actions = new HashMap<>();
    inputs.forEach((day, input) -> {
      Partition partition = log.getPartition(day);
      actions.put(
          day,
          switch (load.operation()) {
            case INSERT, UPSERT -> decideReceipts(partition, input);
            case CREATE, APPEND, CLAIM ->
                sourceAction == null
                    ? decideBaskets(partition, input)
                    : refineAction(sourceAction, partition);
            case OVERWRITE -> LoadAction.WRITE;
          });
    });
    new EqualInputs(log, load, partitions).checkInputs(inputs, actions);
    return actions;
  }

  private LoadAction refineAction(LoadAction sourceAction, Partition partition) {
    Partition.KeyState state = partition.sources.get(load.source());
    return sourceAction == LoadAction.SKIP && state != null && state.superseded
        ? LoadAction.SUPERSEDED
        : sourceAction;
  }

  /** Returns whether an overwrite with {@code inputs} would leave its dates as they are. */
  boolean isOverwrittenWith(DayRange range, Map<Integer, Content> inputs) {
    return Objects.equals(findDayRule(partitions), resolveDayRule())
        && range
            .streamDays()
            .allMatch(day ->
                log.getPartition(day)
                    .equalsOverwrite(inputs.getOrDefault(day, Content.EMPTY), load));
  }

  static BordermineException createIdFieldsError(
      PartitionLog log, Partition partition, IdFields stated, String remedy) {
    return log.createConflict(
        partition.epochDay,
        "has the id fields %s, but the input has %s; %s"
            .formatted(partition.idFields, stated, remedy));
  }

  static BordermineException createMissingIdsError(
      PartitionLog log, Partition partition, String batchId) {
    return log.createConflict(
        partition.epochDay,
        "has baskets without ids in batch %s, which may include these receipts; %s, or pass --additional (additional=true) if it has none of them"
            .formatted(batchId, adviseReplacement(partition)));
  }

  private static String adviseReplacement(Partition partition) {
    return partition.epochDay == RecordHeader.UNDATED || partition.claimed
        ? "remove them with expire"
        : "pass all its files with --replace-dates";
  }

  /** The other sites would keep their shares of the baskets that the input has again. */
  private void checkOverwrite(DayRange range) {
    for (Partition partition : partitions) {
      if (partition.claimed && range.containsDay(partition.epochDay) && !load.allSites()) {
        throw log.createConflict(
            partition.epochDay,
            "has a share of a --spread input, whose other shares would remain; expire it at all sites first");
      }
    }
  }

  private LoadAction decideReceipts(Partition partition, Content input) {
    if (partition.idFields.isStated() && !partition.idFields.matchesFields(load.idFields())) {
      throw createIdFieldsError(
          log,
          partition,
          load.idFields(),
          "map them with --basket-column FIELD=COLUMN"
              + (partition.adoptedIdFields.isStated()
                  ? ", or repeat adopt with --id-fields in the stored ids' order, with NAME:time for a Parquet time"
                  : ""));
    }
    if (partition.batchWithoutIds != null && !load.isAdditionalTo(partition)) {
      if (!partition.hasReceipts && input.basketCount() > 0) {
        throw createMissingIdsError(log, partition, partition.batchWithoutIds);
      }
      return LoadAction.COMPARE;
    }
    return partition.hasReceipts ? LoadAction.COMPARE : LoadAction.WRITE;
  }

  /** Decides a create, its claim, or an append whose key is its batch id. */
  private LoadAction decideBaskets(Partition partition, Content input) {
    Partition.KeyState stored = partition.snapshot;
    if (load.operation() != Load.Operation.APPEND && stored.claim != null) {
      LoadAction action = compareContent(stored, input);
      if (action != null) {
        return action;
      }
      String found =
          stored.claim.equals(load.claim())
              ? "has %d baskets that differ from the input's %d"
                  .formatted(requireNonNull(stored.content).basketCount(), input.basketCount())
              : stored.claim.isEmpty()
                  ? "has %d baskets that were not loaded with --spread"
                      .formatted(partition.basketCount)
                  : "has a share of another --spread load";
      throw createBasketsError(partition, found);
    }
    if (input.basketCount() == 0 && load.claim().isEmpty()) {
      return LoadAction.SKIP;
    }
    if (partition.kind != PartitionKind.PARTITION_KIND_NONE
        && partition.kind != load.getKind()
        && !load.isAdditional()) {
      throw createBasketsError(
          partition,
          "has %d baskets as %s, which the input may repeat"
              .formatted(partition.basketCount, PartitionEntry.formatKind(partition.kind)));
    }
    return LoadAction.WRITE;
  }

  private BordermineException createBasketsError(Partition partition, String found) {
    return log.createConflict(
        partition.epochDay,
        "%s%s; %s, or %s to add the input's"
            .formatted(
                found,
                partition.sources.isEmpty()
                    ? ""
                    : " (its sources include %s; only the name of its first load skips a loaded input)"
                        .formatted(
                            partition.sources.keySet().stream().limit(MAX_NAMED_SOURCES).toList()),
                adviseReplacement(partition),
                load.operation() == Load.Operation.APPEND ? "--additional" : "--source NAME"));
  }

  /** Returns null if {@code input} conflicts with a key that is in use. */
  private @Nullable LoadAction compareContent(Partition.KeyState stored, Content input) {
    if (!load.claim().equals(stored.claim)) {
      return null;
    }
    if (load.operation() == Load.Operation.CLAIM) {
      return LoadAction.SKIP;
    }
    if (stored.content == null) {
      return LoadAction.WRITE;
    }
    return !input.mayEqual(stored.content)
        ? null
        : input.isKnown() ? LoadAction.SKIP : LoadAction.COMPARE;
  }

  /** Decides an append or its claim for all dates. A source of receipts is only their label. */
  private LoadAction decideSource(NavigableMap<Integer, Content> inputs) {
    NavigableMap<Integer, Partition.KeyState> stored = new TreeMap<>();
    for (Partition partition : partitions) {
      Partition.KeyState state = partition.sources.get(load.source());
      if (state == null) {
        continue;
      }
      if (state.hasIds != load.idFields().isStated() || !load.claim().equals(state.claim)) {
        throw createSourceError(
            partition.epochDay, "was loaded with other ids or another --spread");
      }
      if (state.content != null) {
        stored.put(partition.epochDay, state);
      }
    }
    if (load.idFields().isStated()) {
      return LoadAction.WRITE;
    }
    if (load.operation() == Load.Operation.CLAIM) {
      return log.getPartition(inputs.firstKey()).sources.containsKey(load.source())
              || !stored.isEmpty()
          ? LoadAction.SKIP
          : LoadAction.WRITE;
    }
    if (stored.isEmpty()) {
      inputs.keySet().forEach(this::checkSourceIsNoBatchId);
      inputs.forEach(this::checkEarlierBaskets);
      return load.claim().isEmpty()
              && inputs.values().stream().allMatch(input -> input.basketCount() == 0)
          ? LoadAction.SKIP
          : LoadAction.WRITE;
    }
    SortedSet<Integer> days = new TreeSet<>(stored.keySet());
    days.addAll(inputs.keySet());
    for (int day : days) {
      Partition.KeyState state = stored.get(day);
      Content content = state == null ? Content.EMPTY : requireNonNull(state.content);
      Content input = inputs.getOrDefault(day, Content.EMPTY);
      if (!input.mayEqual(content)) {
        throw createSourceError(
            day,
            "has %d baskets there that differ from the input's %d"
                .formatted(content.basketCount(), input.basketCount()));
      }
    }
    return inputs.values().stream().allMatch(Content::isKnown)
        ? LoadAction.SKIP
        : LoadAction.COMPARE;
  }

  /** Before 0.5.0, a batch id was a source too, to which the Python client appended each date. */
  private void checkSourceIsNoBatchId(int epochDay) {
    for (String batchId :
        List.of(load.source(), load.source() + "." + DayRange.formatDay(epochDay))) {
      RecordHeader insert = log.index.findInsert(batchId);
      if (insert != null && !log.isExpired(insert)) {
        throw log.createConflict(
            insert.epochDay(),
            "has batch %s, which may be this input; expire it first, or pass another --source"
                .formatted(batchId));
      }
    }
  }

  /** The key of an append without a source is its batch id, which must not be a source's name. */
  void checkBatchIdIsNoSource(String batchId) {
    if (load.operation() != Load.Operation.APPEND || !load.source().isEmpty()) {
      return;
    }
    for (Partition partition : partitions) {
      if (partition.sources.containsKey(batchId)) {
        throw log.createConflict(
            partition.epochDay,
            "has the source %s, which may be this input; pass --source %1$s to compare them, or another --batch-id"
                .formatted(batchId));
      }
    }
  }

  private void checkEarlierBaskets(int epochDay, Content input) {
    Partition partition = log.getPartition(epochDay);
    if ((input.basketCount() > 0 || !load.claim().isEmpty()) && !load.isAdditionalTo(partition)) {
      throw log.createConflict(
          epochDay,
          ("has the adopted batch %s, which may be this input under another name; pass the --source"
                  + " of its first load, or --additional (additional=true) if the date has none of its baskets")
              .formatted(partition.earlierBatchWithoutIds));
    }
  }

  private BordermineException createSourceError(int epochDay, String difference) {
    return log.createConflict(
        epochDay,
        "conflicts with the input: source %s %s; pass another --source to add the input, or remove all dates of that source with expire --source %1$s first"
            .formatted(load.source(), difference));
  }
}
