package io.bordermine.site.partitions;

import io.bordermine.site.log.BatchSummary;
import io.bordermine.site.log.ReceiptSummary;
import io.bordermine.site.log.RecordHeader;
import io.bordermine.site.log.wire.RecordFields;

/**
 * The acknowledgement of an operation that is durable on both copies.
 *
 * @param basketCount the baskets that it inserted, replacements included, or expired
 * @param duplicate whether it repeats a batch id, or is a load that changes nothing
 * @param voidedCount the skipped receipts that have a tombstone
 * @param unmatchedCount the voids that have matched no receipt
 */
public record WriteResult(
    long sequence,
    int basketCount,
    boolean duplicate,
    ReceiptSummary receipts,
    int voidedCount,
    int unmatchedCount) {
  public WriteResult(long sequence, int basketCount, boolean duplicate) {
    this(sequence, basketCount, duplicate, ReceiptSummary.NONE, 0, 0);
  }

  /** Returns the reply of the request that wrote {@code record}, or its first insert. */
  public static WriteResult of(RecordHeader record) {
    return of(record.getFirstSequence(), record.summary(), record.fields());
  }

  static WriteResult of(long sequence, BatchSummary summary, RecordFields fields) {
    return new WriteResult(
        sequence,
        summary.getFirstChangedCount(),
        false,
        summary.receipts().getFirstOutcome(),
        fields.getVoidedCount(),
        fields.getUnmatchedCount());
  }

  public WriteResult asDuplicate() {
    return new WriteResult(sequence, basketCount, true, receipts, voidedCount, unmatchedCount);
  }
}
