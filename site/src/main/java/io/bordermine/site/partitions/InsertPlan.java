package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.StoredDayRule;
import io.bordermine.site.log.wire.TagHashes;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;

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
      return addRecord(new InsertOutcome(request, false));
    }
    resolveIdFields(partition, hashes.getValueCount());
    return writeReceipts(partition);
  }

  /** A till that names no fields takes the partition's, if its ids have as many values. */
  private void resolveIdFields(Partition partition, int valueCount) throws IOException {
    IdFields stored = partition.idFields;
    if (options.idFields().isStated()) {
      if (stored.isStated() && !stored.matchesFields(options.idFields())) {
        throw LoadRules.createIdFieldsError(log, partition, options.idFields(), "correct idFields");
      }
    } else if (stored.size() > 1 && stored.size() == valueCount) {
      fields.addAllIdFields(stored.fields());
      request = request.withIdFields(stored);
    } else if (stored.size() > 1 && !options.additional()) {
      throw LoadRules.createIdFieldsError(
          log,
          partition,
          IdFields.SCALAR,
          "send each id as an array with idFields, or pass additional=true for other receipts");
    }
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
    LoadAction action = rules.decideInputs(inputs).get(epochDay);
    if (load.operation().isKeyedByReceipt()) {
      return request.hashes() == null
          ? createSkipResult(0)
          : writeReceipts(log.getPartition(epochDay));
    }
    DayRange range = load.range();
    if (requireNonNull(action).isSkipped()
        || (range != null
            && rules.isOverwrittenWith(range, inputs)
            && commit.hasStoredHours(range))) {
      if (!options.dryRun()) {
        commit.discardParts();
      }
      return createSkipResult(inputs.values().stream().mapToLong(Content::basketCount).sum());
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

  /** Starts the outcome of a write that is not compared with the stored receipts. */
  private InsertOutcome createOutcome(Commit commit) throws IOException {
    var outcome = new InsertOutcome(request, options.mode() == InsertOptions.Mode.STAGE);
    outcome.skipRepeatedReceipts(ReceiptComparison.ignoresPadding(options));
    outcome.skipErasedReceipts(
        log, epochDay, options.idFields(), ReceiptComparison.ignoresPadding(options));
    commit.activateParts(outcome);
    return outcome;
  }

  private WriteResult writeReceipts(Partition partition) throws IOException {
    var outcome = new InsertOutcome(request, false);
    var comparison = new ReceiptComparison(log, partition, options, outcome);
    comparison.compareRequest();
    // A till's batch is stored anyway, because the till may expire it by its id.
    if (options.load() != null && outcome.changesNothing()) {
      if (!new SharedReceipts(log).needsRecord(epochDay, fields, outcome)) {
        return previewResult(outcome).asDuplicate();
      }
      // The rule has dated no stored basket.
      fields.clearDayRule();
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
    EncodedBatch batch = outcome.createBatch(new IdFields(stored.getIdFieldsList()));
    return WriteResult.of(log.addInsert(batchId, epochDay, batch, stored));
  }

  private WriteResult previewResult(InsertOutcome outcome) {
    return WriteResult.of(
        log.getSequence(), outcome.createSummary(request), outcome.completeFields(fields));
  }

  private WriteResult createSkipResult(long skippedCount) {
    var receipts =
        new ReceiptSummary(
            0, Math.toIntExact(skippedCount), List.of(), ReceiptSummary.NONE.corrections());
    return new WriteResult(log.getSequence(), 0, true, receipts, 0, 0, null);
  }
}
