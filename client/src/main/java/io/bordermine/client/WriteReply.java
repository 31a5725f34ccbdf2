package io.bordermine.client;

/**
 * The acknowledgement of an insert or an expiry.
 *
 * @param basketCount the baskets that the operation inserted or expired
 * @param skippedCount the other baskets of the request: receipts that were in the window already
 * @param replacedCount the inserted baskets that replaced a receipt
 * @param removedCount the baskets that left the window for a receipt without items, or with their
 *     date's replacement
 * @param outdatedCount the skipped receipts that an earlier correction has replaced or removed
 * @param voidedCount the skipped receipts that have a tombstone
 * @param unmatchedCount the voids of the request that have matched no receipt
 */
public record WriteReply(
    long sequence,
    long basketCount,
    boolean duplicate,
    long skippedCount,
    long replacedCount,
    long removedCount,
    long outdatedCount,
    long voidedCount,
    long unmatchedCount) {
  public WriteReply(long sequence, long basketCount, boolean duplicate) {
    this(sequence, basketCount, duplicate, 0, 0, 0, 0, 0, 0);
  }
}
