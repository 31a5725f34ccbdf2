package io.bordermine.site.partitions;

import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.RecordFields;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledgement of an operation that is durable on both copies.
 *
 * @param basketCount the baskets that it inserted, replacements included, or expired
 * @param duplicate whether it repeats a batch id, or is a load that changes nothing
 * @param voidedCount the skipped receipts that have a tombstone
 * @param unmatchedCount the voids that have matched no receipt
 * @param retained null unless it is the expiry of a retained batch
 */
public record WriteResult(
    long sequence,
    int basketCount,
    boolean duplicate,
    ReceiptSummary receipts,
    int voidedCount,
    int unmatchedCount,
    @Nullable Retained retained) {
  /** What an expiry has done with a batch that the automatic window had retained. */
  public enum Retained {
    PURGED,
    /** It stays retained, because of its shared receipts, or as the client is no administrator. */
    KEPT
  }

  public WriteResult(long sequence, int basketCount, boolean duplicate) {
    this(sequence, basketCount, duplicate, ReceiptSummary.NONE, 0, 0, null);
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
        fields.getUnmatchedCount(),
        null);
  }

  public WriteResult asDuplicate() {
    return new WriteResult(
        sequence, basketCount, true, receipts, voidedCount, unmatchedCount, retained);
  }

  WriteResult asRepeatOfRetention(Retained outcome) {
    return new WriteResult(
        sequence, basketCount, true, receipts, voidedCount, unmatchedCount, outcome);
  }
}
