package io.bordermine.site.log.format;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Marks an insert that moves an unexpired batch to the end of the log, so that the records after
 * its previous insert can be dropped. The counts are those of the reply to its first insert.
 *
 * @param previousSequence the insert that this one supersedes
 */
public record Relocation(
    long previousSequence,
    long firstSequence,
    int basketCount,
    int replacedCount,
    int removedCount) {
  static final int ENCODED_SIZE = 2 * Long.BYTES + 3 * Integer.BYTES;

  /** Returns the summary of the insert that supersedes {@code insert}. */
  public static BatchSummary createSummary(RecordHeader insert, boolean staged) {
    BatchSummary summary = insert.summary();
    ReceiptSummary receipts = summary.receipts().getFirstOutcome();
    var relocation =
        new Relocation(
            insert.getSequence(),
            insert.getFirstSequence(),
            summary.getFirstChangedCount(),
            receipts.getReplacedCount(),
            receipts.getRemovedCount());
    var corrections =
        new ReceiptSummary.Corrections(
            receipts.corrections().emptyHash(),
            0,
            receipts.corrections().outdatedCount(),
            staged ? summary.getStoredCount() : ReceiptSummary.Corrections.NOT_STAGED);
    return new BatchSummary(
        staged ? 0 : summary.getStoredCount(),
        summary.contentHash(),
        summary.payloadSize(),
        summary.payloadCrc(),
        new ReceiptSummary(
            receipts.hash(), receipts.skippedCount(), List.of(), corrections, relocation));
  }

  void writeTo(ByteBuffer output) {
    output.putLong(previousSequence).putLong(firstSequence);
    output.putInt(basketCount).putInt(replacedCount).putInt(removedCount);
  }

  static Relocation parseFrom(ByteBuffer input) {
    return new Relocation(
        input.getLong(), input.getLong(), input.getInt(), input.getInt(), input.getInt());
  }
}
