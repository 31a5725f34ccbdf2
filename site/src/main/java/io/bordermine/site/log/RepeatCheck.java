package io.bordermine.site.log;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request repeats the committed insert that has its batch id. */
public record RepeatCheck(LogIndex index, RecordHeader insert) {
  /**
   * Returns false if a reply of {@code duplicate} would drop baskets or an effect of the request.
   */
  public boolean isRepeatedBy(
      BatchSummary request, @Nullable LocalDate date, InsertOptions options) {
    return request.hasSameContent(insert.summary())
        && hasSameEmptyReceipts(request, options.mode())
        && !addsIdsToReplace(request, options.mode())
        && hasEffectOf(date, options);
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
      case ADD -> !waiting;
      case REPLACE_RECEIPTS -> !waiting && stored.corrections().outdatedCount() == 0;
      case REPLACE_DATES ->
          !stored.isStaged() && (relocated || hasReplacedDates(options.partCount()));
    };
  }

  private boolean hasReplacedDates(int partCount) {
    List<Revision.Kind> kinds =
        insert.summary().receipts().revisions().stream().map(Revision::kind).toList();
    // Release 0.3.0 logged the replacement of an empty date as a plain insert.
    return kinds.stream().filter(Revision.Kind.ACTIVATE::equals).count() == partCount
        && (kinds.stream().anyMatch(kind -> kind != Revision.Kind.REMOVE) || isWholeDate());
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
