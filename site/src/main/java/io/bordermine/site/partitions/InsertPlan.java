package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.StoredDayRule;
import io.bordermine.site.log.wire.TagHashes;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides one insert of a till or a load, and adds its record to the group. */
final class InsertPlan {
  private final PartitionLog log;
  private final String batchId;
  private final int epochDay;
  private final InsertOptions options;
  private final RecordFields.Builder fields;
  private EncodedBatch request;
  private List<TagHashes> newTags = List.of();

  InsertPlan(
      PartitionLog log,
      String batchId,
      EncodedBatch request,
      int epochDay,
      boolean datedByArrival,
      InsertOptions options) {
    this.log = log;
    this.batchId = batchId;
    this.request = request;
    this.epochDay = epochDay;
    this.options = options;
    fields = options.createFields(request, datedByArrival);
  }

  WriteResult executePlan() throws IOException {
    options.checkIds(request);
    var commit = new Commit(log, batchId, request, epochDay, options);
    Load load = options.load();
    if (load == null) {
      return executeTillWrite(commit);
    }
    try {
      return executeLoad(load, commit);
    } catch (BordermineException e) {
      // After any other error the client repeats the commit.
      if (e.getCode().getHttpStatus() < 500 && !options.dryRun()) {
        commit.discardParts();
      }
      throw e;
    }
  }

  /** Returns the request's hashes by the id fields that {@link #executePlan} has chosen. */
  @Nullable BasketHashes getHashes() {
    return request.hashes();
  }

  private WriteResult executeTillWrite(Commit commit) throws IOException {
    newTags = TagLimits.admitValues(log, epochDay, request.tagValues());
    if (fields.getOverwrite()) {
      InsertOutcome outcome = createOutcome(commit);
      if (options.mode() == InsertOptions.Mode.REPLACE_DATES) {
        commit.clearDates(
            commit.sumInputs().keySet().stream().mapToInt(Integer::intValue), outcome);
      }
      return addRecord(outcome);
    }
    Partition partition =
        options.idFields().isStated() || options.additional()
            ? log.getPartition(epochDay)
            : log.getApproximatePartition(epochDay);
    if (partition.overwritten && !options.additional() && request.hasBasketWithoutId()) {
      throw log.createConflict(
          epochDay,
          "was overwritten, so it may have these baskets without ids already; pass additional=true if it does not");
    }
    BasketHashes hashes = request.hashes();
    if (hashes == null) {
      return addRecord(startOutcome());
    }
    resolveIdFields(partition, hashes.getValueCount());
    return writeReceipts(partition, false);
  }

  /** A till that names no fields takes the partition's only if their order is no guess. */
  private void resolveIdFields(Partition partition, int valueCount) throws IOException {
    IdFields stored = partition.idFields;
    if (options.idFields().isStated()) {
      if (stored.isStated() && !stored.matchesFields(options.idFields())) {
        throw LoadRules.createIdFieldsError(log, partition, options.idFields(), "correct idFields");
      }
    } else if (valueCount > 1
        && partition.adoptedIdFields.size() == valueCount
        && partition.adoptedIdFields.matchesFields(stored.orElse(partition.adoptedIdFields))) {
      // The adoption states the order of the ids without names.
      applyIdFields(partition.adoptedIdFields);
    } else if (stored.size() > 1) {
      // Such an array could get the key of another receipt, so it is never additional.
      boolean mayCollide = valueCount == stored.size() || valueCount == ReceiptKeys.UNEQUAL_COUNTS;
      if (mayCollide || !options.additional()) {
        throw LoadRules.createIdFieldsError(
            log,
            partition,
            IdFields.SCALAR,
            "send each id as an array with idFields in the order of its values"
                + (mayCollide ? "" : ", or pass additional=true for other receipts"));
      }
    } else if (valueCount == 1 && stored.hasTime() && !options.additional()) {
      applyIdFields(stored);
    }
  }

  private void applyIdFields(IdFields idFields) throws IOException {
    fields.addAllIdFields(idFields.fields());
    request = request.withIdFields(idFields);
  }

  private WriteResult executeLoad(Load load, Commit commit) throws IOException {
    newTags = TagLimits.admitValues(log, epochDay, request.tagValues());
    var rules = new LoadRules(log, load);
    NavigableMap<Integer, Content> inputs = commit.sumInputs();
    StoredDayRule dayRule = rules.resolveDayRule();
    if (dayRule != null) {
      fields.setDayRule(dayRule);
    }
    if (options.mode() == InsertOptions.Mode.STAGE) {
      rules.checkDates(inputs.navigableKeySet());
      return addRecord(createOutcome(commit));
    }
    Validation.checkArgument(
        inputs.size() == 1 || load.range() != null || !load.source().isEmpty(),
        "the parts have several dates, which needs an overwrite or a source");
    rules.checkBatchIdIsNoSource(batchId);
    LoadAction action = rules.decideInputs(inputs).get(epochDay);
    if (load.operation().isKeyedByReceipt()) {
      return request.hashes() == null
          ? createSkipResult(0, true)
          : writeReceipts(log.getPartition(epochDay), rules.addsDating(epochDay));
    }
    DayRange range = load.range();
    if (requireNonNull(action).isSkipped()
        || (range != null
            && !options.named()
            && rules.isOverwrittenWith(range, inputs)
            && commit.hasStoredHours(range))) {
      if (!options.dryRun()) {
        commit.discardParts();
      }
      return skipInputs(load, rules, inputs);
    }
    InsertOutcome outcome = createOutcome(commit);
    if (range != null) {
      commit.clearDates(range.streamDays(), outcome);
    }
    outcome.checkSize();
    if (options.revisesBatches() && !options.dryRun()) {
      commit.discardAbandonedParts();
      if (range != null) {
        commit.fillDates(range, fields.build(), outcome);
      }
    }
    return addRecord(outcome);
  }

  /** Stores only how the inputs were dated, as an empty batch on each date that lacks it. */
  private WriteResult skipInputs(Load load, LoadRules rules, NavigableMap<Integer, Content> inputs)
      throws IOException {
    List<Integer> markedDays = rules.listDaysWithoutDating(inputs);
    RecordFields.Builder marker =
        RecordFields.newBuilder()
            .setOrigin(Origin.ORIGIN_LOAD)
            .setSource(load.getDatingSource())
            .setDating(load.dating());
    if (load.dayRule() != null) {
      marker.setDayRule(fields.getDayRule());
    }
    for (int day : options.dryRun() ? List.<Integer>of() : markedDays) {
      log.addMarker("dating", day, marker.build(), false);
    }
    return createSkipResult(
        inputs.values().stream().mapToLong(Content::basketCount).sum(), markedDays.isEmpty());
  }

  private InsertOutcome startOutcome() {
    return new InsertOutcome(
        request,
        new IdFields(fields.getIdFieldsList()),
        options.mode() == InsertOptions.Mode.STAGE);
  }

  /** Starts the outcome of a write that is not compared with the stored receipts. */
  private InsertOutcome createOutcome(Commit commit) throws IOException {
    InsertOutcome outcome = startOutcome();
    outcome.checkTimeIds();
    outcome.skipRepeatedReceipts();
    new ErasedReceipts(log, epochDay).skipReceipts(outcome);
    if (options.load() != null && request.hashes() != null) {
      // The sale of a void may arrive after the overwrite.
      IntStream.range(0, request.hashes().absentIdHashes().length)
          .forEach(outcome.unmatchedVoids::add);
    }
    commit.activateParts(outcome);
    return outcome;
  }

  private WriteResult writeReceipts(Partition partition, boolean addsDating) throws IOException {
    InsertOutcome outcome = startOutcome();
    var comparison = new ReceiptComparison(log, partition, options, outcome);
    comparison.compareRequest();
    // A till's batch is stored anyway, because the till may expire it by its id.
    Load load = options.load();
    if (load != null && outcome.changesNothing()) {
      if (!addsDating && !new SharedReceipts(log).needsRecord(epochDay, fields, outcome)) {
        return previewResult(outcome).asDuplicate();
      }
      if (load.dayRule() == null) {
        // The site's rule has dated nothing of this batch.
        fields.clearDayRule();
      }
    }
    if (!options.dryRun()) {
      comparison.removeReceipts();
    }
    return addRecord(outcome);
  }

  private WriteResult addRecord(InsertOutcome outcome) throws IOException {
    outcome.checkSize();
    fields.addAllNewTags(newTags).setHourHash(fields.getOverwrite() ? request.hourHash() : 0);
    if (options.dryRun()) {
      return previewResult(outcome);
    }
    RecordFields stored = outcome.completeFields(fields);
    EncodedBatch batch = outcome.createBatch();
    return WriteResult.of(log.addInsert(batchId, epochDay, batch, stored));
  }

  private WriteResult previewResult(InsertOutcome outcome) {
    return WriteResult.of(
        log.getSequence(), outcome.createSummary(request), outcome.completeFields(fields));
  }

  private WriteResult createSkipResult(long skippedCount, boolean duplicate) {
    var receipts =
        new ReceiptSummary(
            0, Math.toIntExact(skippedCount), List.of(), ReceiptSummary.NONE.corrections());
    return new WriteResult(log.getSequence(), 0, duplicate, receipts, 0, 0, null);
  }
}
