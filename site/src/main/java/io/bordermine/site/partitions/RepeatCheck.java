package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Origin;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether a request repeats the committed insert that has its batch id. */
public record RepeatCheck(LogIndex index, RecordHeader insert) {
  /** Returns null if a reply of {@code duplicate} drops no basket and no effect of the request. */
  public @Nullable BordermineException findConflict(
      EncodedBatch request, @Nullable LocalDate date, InsertOptions options) {
    if (!hasSameContent(request.summary(), options) || !hasEffectOf(request, date, options)) {
      return createConflict("with other content or parameters; use a new batch id");
    }
    if (hasOtherDate(date, options)) {
      return createConflict(
          "for %s, but the request names %s; use a new batch id for other sales, or that date for a retry"
              .formatted(
                  DayRange.formatDay(insert.epochDay()),
                  DayRange.formatDay(DayRange.toEpochDay(date))));
    }
    if (options.load() != null
        && !index.isExpiredAt(insert.getSequence(), Long.MAX_VALUE)
        && Partition.isClearedByExpiredOverwrite(insert, index)) {
      return createConflict(
          "and removed by an overwrite that has expired since; use a new batch id to load it again");
    }
    return null;
  }

  private BordermineException createConflict(String detail) {
    return new BordermineException(
        ErrorCode.BATCH_CONFLICT,
        "batch %s was inserted at sequence %d %s"
            .formatted(insert.batchId(), insert.getFirstSequence(), detail));
  }

  private boolean hasSameContent(BatchSummary request, InsertOptions options) {
    Load load = options.load();
    var storedFields = new IdFields(insert.fields().getIdFieldsList());
    return request.hasSameContent(insert.summary())
        && (load == null || !isLoad() || load.matchesFields(insert.fields()))
        // Other names make the same values other ids.
        && (options.idFields().size() < 2
            || storedFields.size() < 2
            || options.idFields().equals(storedFields))
        && hasSameEmptyReceipts(request, options)
        && !addsIdsToReplace(request, options.mode());
  }

  /** A date counts only if both requests state one, which releases before 0.5.0 did not record. */
  private boolean hasOtherDate(@Nullable LocalDate date, InsertOptions options) {
    return (isLoad() || insert.fields().getOrigin() == Origin.ORIGIN_TILL)
        && (date != null || options.load() != null)
        && DayRange.toEpochDay(date) != insert.epochDay();
  }

  private boolean isLoad() {
    Origin origin = insert.fields().getOrigin();
    return origin == Origin.ORIGIN_LOAD || origin == Origin.ORIGIN_CLAIM;
  }

  /** A batch without ids has replaced no receipt. */
  private boolean addsIdsToReplace(BatchSummary request, InsertOptions.Mode mode) {
    return mode == InsertOptions.Mode.REPLACE_RECEIPTS
        && request.receipts().hasIds()
        && !insert.summary().receipts().hasIds();
  }

  private boolean hasSameEmptyReceipts(BatchSummary request, InsertOptions options) {
    long storedHash = insert.summary().receipts().corrections().emptyHash();
    long requestHash = request.receipts().corrections().emptyHash();
    if (storedHash == 0 && requestHash != 0) {
      // They are blank lines in a request without ids, and format version 2 did not record them.
      // The overwrites of release 0.5.0, which have no fingerprint, omitted their voids.
      boolean storesVoids =
          options.load() != null
              && isLoad()
              && (!insert.fields().getOverwrite() || insert.fields().getRequestFingerprint() != 0);
      return options.mode() != InsertOptions.Mode.REPLACE_RECEIPTS && !storesVoids;
    }
    boolean omitsIds =
        requestHash == 0 && !request.receipts().hasIds() && request.getRequestCount() > 0;
    return storedHash == requestHash || omitsIds;
  }

  private boolean hasEffectOf(
      EncodedBatch request, @Nullable LocalDate date, InsertOptions options) {
    long stored = insert.fields().getRequestFingerprint();
    long requested = options.computeFingerprint(request);
    return (stored != 0 && requested != 0)
        ? stored == requested
        : infersEffect(request, date, options);
  }

  /** Decides from the outcome if either request is a plain insert, or is from before 0.6.0. */
  private boolean infersEffect(
      EncodedBatch request, @Nullable LocalDate date, InsertOptions options) {
    ReceiptSummary stored = insert.summary().receipts();
    // A relocation keeps neither the revisions nor that an activated batch was staged.
    boolean relocated = stored.relocation() != null;
    boolean waiting = index.awaitsActivationAt(insert, index.getCommitted().sequence());
    return switch (options.mode()) {
      // The activation would replace the stored date, which the client no longer names.
      case STAGE ->
          waiting
              ? date == null || date.toEpochDay() == insert.epochDay()
              : stored.isStaged() || relocated;
      case ADD -> !waiting && (!isLoad() || relocated || countParts() == options.partCount());
      case REPLACE_RECEIPTS ->
          !waiting
              && stored.corrections().outdatedCount() == 0
              && (insert.fields().getUpsert() || !dependsOnUpsert(request));
      case REPLACE_DATES -> !stored.isStaged() && (relocated || hasReplacedDates(options));
    };
  }

  /** Returns whether an upsert might have changed more than the stored plain insert. */
  private boolean dependsOnUpsert(EncodedBatch request) {
    return insert.fields().getOrigin() != Origin.ORIGIN_EARLIER_RELEASE
        && (insert.fields().getVoidedCount() > 0
            || request.summary().receipts().corrections().emptyHash() != 0
            || request.hourHash() != 0);
  }

  /** Omits the parts that the site has added for the dates of an overwrite without one. */
  private long countParts() {
    return insert.summary().receipts().revisions().stream()
        .filter(revision -> revision.kind() == Revision.Kind.ACTIVATE)
        .filter(revision ->
            index
                .findHeader(revision.insertSequence())
                .map(part -> part.batchId().startsWith(insert.batchId() + "."))
                .orElse(true))
        .count();
  }

  private boolean hasReplacedDates(InsertOptions options) {
    if (isLoad()) {
      DayRange range = options.load() == null ? null : options.load().range();
      return range != null && range.equals(findPartDays()) && countParts() == options.partCount();
    }
    // Release 0.3.0 logged the replacement of an empty date as a plain insert.
    return countParts() == options.partCount()
        && (insert.summary().receipts().revisions().stream()
                .anyMatch(revision -> revision.kind() != Revision.Kind.REMOVE)
            || isWholeDate());
  }

  private DayRange findPartDays() {
    var days =
        IntStream.concat(
                IntStream.of(insert.epochDay()),
                index.getRevisionsBy(insert).stream()
                    .mapToInt(revision -> index.getHeader(revision.insertSequence()).epochDay()))
            .summaryStatistics();
    return new DayRange(days.getMin(), days.getMax());
  }

  private boolean isWholeDate() {
    long committed = index.getCommitted().sequence();
    return Arrays.stream(index.findLiveInsertsAt(insert.epochDay(), insert.epochDay(), committed))
            .filter(sequence -> sequence != insert.getSequence())
            .allMatch(sequence ->
                index.countRemainingBasketsAt(index.getHeader(sequence), committed) == 0)
        && insert.summary().receipts().corrections().outdatedCount() == 0;
  }
}
