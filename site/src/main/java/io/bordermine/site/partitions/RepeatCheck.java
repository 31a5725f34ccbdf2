package io.bordermine.site.partitions;

import io.bordermine.site.log.format.BatchSummary;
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
  /**
   * Returns false if a reply of {@code duplicate} would drop baskets or an effect of the request.
   */
  public boolean isRepeatedBy(
      BatchSummary request, @Nullable LocalDate date, InsertOptions options) {
    Load load = options.load();
    return request.hasSameContent(insert.summary())
        && (load == null || !isLoad() || load.matchesFields(insert.fields()))
        && hasSameEmptyReceipts(request, options.mode())
        && !addsIdsToReplace(request, options.mode())
        && hasEffectOf(date, options);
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

  private boolean hasSameEmptyReceipts(BatchSummary request, InsertOptions.Mode mode) {
    long storedHash = insert.summary().receipts().corrections().emptyHash();
    long requestHash = request.receipts().corrections().emptyHash();
    if (storedHash == 0 && requestHash != 0) {
      // They are blank lines in a request without ids, and format version 2 did not record them.
      return mode != InsertOptions.Mode.REPLACE_RECEIPTS;
    }
    boolean omitsIds =
        requestHash == 0 && !request.receipts().hasIds() && request.getRequestCount() > 0;
    return storedHash == requestHash || omitsIds;
  }

  private boolean hasEffectOf(@Nullable LocalDate date, InsertOptions options) {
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
              && (insert.fields().getUpsert() || insert.fields().getVoidedCount() == 0);
      case REPLACE_DATES -> !stored.isStaged() && (relocated || hasReplacedDates(options));
    };
  }

  private long countParts() {
    return insert.summary().receipts().revisions().stream()
        .filter(revision -> revision.kind() == Revision.Kind.ACTIVATE)
        .count();
  }

  private boolean hasReplacedDates(InsertOptions options) {
    if (isLoad()) {
      // The site has added a part for each date without one.
      DayRange range = options.load() == null ? null : options.load().range();
      return range != null && range.equals(findPartDays());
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
