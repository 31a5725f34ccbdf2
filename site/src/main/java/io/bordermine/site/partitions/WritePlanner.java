package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Validation;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.index.Erasures;
import io.bordermine.site.log.wire.Transition;
import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the writes of one group into records. Each method sees the inserts that the group has
 * added, except those that revise other batches; the caller keeps those and all commands alone in
 * their groups, and starts a new group for a comparison after an expiry. A refusal is a {@link
 * BordermineException}.
 */
public final class WritePlanner {
  private final PartitionLog log;
  private final FencedWrites fences;

  /** An operation on whole partitions. */
  public interface Command<T> {
    T runCommand(WritePlanner planner) throws IOException;
  }

  public WritePlanner(String site, LogStore store) {
    log = new PartitionLog(site, store);
    fences = new FencedWrites(log, new FenceHistory());
  }

  public FenceHistory getFenceHistory() {
    return fences.history();
  }

  /** Returns the size of the receipt tables. Any thread may call it. */
  public long getOffHeapBytes() {
    return log.receipts.getOffHeapBytes();
  }

  /** Starts a group after {@code tail}, which is the end of the log. */
  public void startGroup(SitePosition tail) {
    log.startGroup(tail);
  }

  /** Sets the stamp of the next write's records. */
  public void setStamp(RecordHeader.Stamp stamp) {
    log.setStamp(stamp);
  }

  /** Returns the sequence of the last record, those of the group included. */
  public long getSequence() {
    return log.getSequence();
  }

  /** Makes the group's records durable. */
  public void finishGroup() throws IOException {
    log.finishGroup();
  }

  /** Inserts a batch whose id is new. */
  public WriteResult insertBatch(
      String batchId,
      EncodedBatch request,
      int epochDay,
      boolean datedByArrival,
      InsertOptions options,
      WriteConditions conditions)
      throws IOException {
    return fences.runUnlessRefused(
        conditions.fence(),
        batchId,
        () -> decideInsert(batchId, request, epochDay, datedByArrival, options, conditions));
  }

  private WriteResult decideInsert(
      String batchId,
      EncodedBatch request,
      int epochDay,
      boolean datedByArrival,
      InsertOptions options,
      WriteConditions conditions)
      throws IOException {
    RetentionPlan.reinsertWrittenDates(log, batchId, epochDay, options);
    FencedWrites.InsertExecutor executor =
        chosen -> {
          var plan = new InsertPlan(log, batchId, request, epochDay, datedByArrival, chosen);
          WriteResult result = plan.executePlan();
          return new FencedWrites.Execution(result, plan.getHashes());
        };
    if (options.mode() == InsertOptions.Mode.STAGE) {
      return executor.executeInsert(options).result();
    }
    Map<Integer, Content> inputs = new Commit(log, batchId, request, epochDay, options).sumInputs();
    Load load = options.load();
    List<DayRange> ranges = listRanges(options, inputs.keySet().stream());
    fences.checkInsert(conditions.fence(), ranges, options, request.hashes(), executor);
    if (load != null) {
      conditions.checkEmptiedDates(log, load, inputs);
    }
    FencedWrites.Execution execution = executor.executeInsert(options);
    fences.recordInsert(conditions.fence(), ranges, options, execution);
    return execution.result();
  }

  /**
   * Protects from late requests what the reply to a repeat of {@code insert} promises. The event
   * loop calls it between two groups.
   */
  public void recordRepeat(
      RecordHeader insert, EncodedBatch request, InsertOptions options, @Nullable Fence fence) {
    if (options.mode() == InsertOptions.Mode.STAGE) {
      return;
    }
    Stream<RecordHeader> parts =
        IntStream.rangeClosed(1, options.partCount())
            .mapToObj(number -> log.index.findInsert(insert.batchId() + "." + number))
            .takeWhile(Objects::nonNull);
    fences.recordInsert(
        fence,
        listRanges(options, Stream.concat(Stream.of(insert), parts).map(RecordHeader::epochDay)),
        options,
        new FencedWrites.Execution(WriteResult.of(insert).asDuplicate(), request.hashes()));
  }

  /** Returns the dates that an insert with baskets on {@code epochDays} writes to. */
  private static List<DayRange> listRanges(InsertOptions options, Stream<Integer> epochDays) {
    Load load = options.load();
    DayRange overwritten = load == null ? null : load.range();
    return overwritten == null
        ? epochDays.distinct().map(DayRange::of).toList()
        : List.of(overwritten);
  }

  /**
   * Expires a live batch or purges a retained one, unless it shares receipts with one that is not
   * {@code ignored}.
   *
   * @param firstWindowDay the first epoch day that a reinsertion would count again
   * @param mayPurge if false, a retained batch is kept or refused
   */
  public WriteResult expireBatch(
      RecordHeader insert,
      boolean force,
      Predicate<String> ignored,
      int firstWindowDay,
      @Nullable Fence fence,
      boolean mayPurge)
      throws IOException {
    return fences.runUnlessRefused(
        fence,
        insert.getFirstSequence(),
        () -> decideExpiry(insert, force, ignored, firstWindowDay, fence, mayPurge));
  }

  /** Throws the refusal that an expiry of a batch in the window would get, and changes nothing. */
  public WriteResult previewExpiry(String batchId, boolean force, Predicate<String> ignored)
      throws IOException {
    RecordHeader insert = log.index.findInsert(batchId);
    if (insert == null) {
      throw createMissingBatchError(log.site, batchId);
    }
    checkNoErasure(insert);
    if (log.isExpired(insert)) {
      return new WriteResult(log.getSequence(), 0, true);
    }
    if (!force) {
      new SharedReceipts(log).checkExpiry(insert, other -> ignored.test(other.batchId()));
    }
    return new WriteResult(log.getSequence(), log.index.countRemainingBaskets(insert), false);
  }

  public static BordermineException createMissingBatchError(String site, String batchId) {
    return new BordermineException(
        ErrorCode.NOT_FOUND, "site " + site + " has no batch " + batchId);
  }

  private static void checkNoErasure(RecordHeader insert) {
    Validation.checkArgument(
        !Erasures.isErasure(insert),
        "batch " + insert.batchId() + " records an erasure, and never expires");
  }

  private WriteResult decideExpiry(
      RecordHeader insert,
      boolean force,
      Predicate<String> ignored,
      int firstWindowDay,
      @Nullable Fence fence,
      boolean mayPurge)
      throws IOException {
    checkNoErasure(insert);
    fences.checkBatchExpiry(fence, insert, force);
    RecordHeader retain = log.index.findRetention(insert.getSequence());
    if (retain != null && !mayPurge) {
      RetentionPlan.checkKeptBatch(insert, firstWindowDay);
      return WriteResult.of(retain).asRepeatOfRetention(WriteResult.Retained.KEPT);
    }
    try {
      if (!force) {
        new SharedReceipts(log).checkExpiry(insert, other -> ignored.test(other.batchId()));
      }
    } catch (BordermineException e) {
      if (retain == null || insert.epochDay() >= firstWindowDay) {
        throw e;
      }
      // A till that repeats an automatic expiry was never refused.
      return WriteResult.of(retain).asRepeatOfRetention(WriteResult.Retained.KEPT);
    }
    fences.recordBatchExpiry(fence, insert);
    if (retain == null) {
      return WriteResult.of(log.addExpiry(insert));
    }
    // No reinsertion may undo the client's request.
    log.addTransition(insert, Transition.TRANSITION_PURGE);
    return WriteResult.of(retain).asRepeatOfRetention(WriteResult.Retained.PURGED);
  }

  /** Moves an unexpired batch to the end of the log. */
  public WriteResult relocateBatch(long insertSequence) throws IOException {
    EncodedBatch batch = log.store.prepareRelocation(insertSequence);
    if (batch == null) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT, "record " + insertSequence + " cannot be relocated");
    }
    RecordHeader insert = log.index.getHeader(insertSequence);
    return WriteResult.of(
        log.addInsert(insert.batchId(), insert.epochDay(), batch, insert.fields()));
  }

  /** Throws the refusal of a load with {@code inputs}, or returns the action for each epoch day. */
  public Map<Integer, LoadAction> checkLoad(
      Load load,
      NavigableMap<Integer, Content> inputs,
      Map<String, List<String>> tagValues,
      WriteConditions conditions) {
    TagLimits.admitValues(log, RecordHeader.UNDATED, tagValues);
    var rules = new LoadRules(log, load);
    rules.resolveDayRule();
    Map<Integer, LoadAction> actions = rules.decideInputs(inputs);
    conditions.checkEmptiedDates(log, load, inputs);
    fences.recordCheck(actions);
    // The site skips those baskets, but stores how they were dated.
    for (int day : rules.listDaysWithoutDating(inputs)) {
      actions.computeIfPresent(day, (_, action) -> action.isSkipped() ? LoadAction.WRITE : action);
    }
    return actions;
  }

  public List<PartitionEntry> listPartitions(DayRange range) {
    return log.listPartitions(range).stream().map(PartitionEntry::of).toList();
  }

  public Optional<DayRule> findDayRule() {
    return Optional.ofNullable(LoadRules.findDayRule(log.listPartitions(DayRange.ALL)))
        .map(DayRule::decode);
  }

  /** Returns the rule of a site without one. Before release 0.5.0, it had no zone. */
  public DayRule selectDefaultRule(ZoneId clusterZone) {
    boolean hasEarlierBatch =
        log.listPartitions(DayRange.ALL).stream().anyMatch(partition -> partition.hasEarlierBatch);
    return DayRule.createDefault(hasEarlierBatch ? ZoneOffset.UTC : clusterZone);
  }

  public PartitionExpiry.Result expirePartitions(PartitionExpiry expiry) throws IOException {
    return fences.runUnlessRefused(expiry.fence(), expiry, () -> expiry.applyTo(log, fences));
  }

  public ErasurePlan.Result eraseReceipt(ErasurePlan plan, boolean dryRun, @Nullable Fence fence)
      throws IOException {
    return plan.applyTo(log, dryRun, inserts -> fences.selectsErasure(fence, inserts));
  }

  /** Throws if a batch of {@code range} has been retained since {@code fence}. */
  public void checkPurge(DayRange range, Fence fence) {
    fences.checkPurge(fence, range);
  }

  public RetentionPlan.Result changeRetention(RetentionPlan plan) {
    RetentionPlan.Result result = plan.applyTo(log);
    if (plan.transition() == Transition.TRANSITION_REINSERT && result.batchCount() > 0) {
      fences.recordReinsertion(plan.range());
    }
    return result;
  }

  public Adoption.Result adoptBatches(Adoption adoption) throws IOException {
    return adoptBatches(adoption, null);
  }

  public Adoption.Result adoptBatches(Adoption adoption, @Nullable Fence fence) throws IOException {
    DayRange range = DayRange.of(adoption.fromDate(), null);
    fences.checkAdoption(fence, range);
    Adoption.Result result = adoption.applyTo(log);
    if (!adoption.dryRun()) {
      fences.history().addEvent(FenceHistory.Kind.ADOPTION, range, fence);
    }
    return result;
  }
}
