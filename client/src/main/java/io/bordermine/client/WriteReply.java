package io.bordermine.client;

import org.jspecify.annotations.Nullable;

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
 * @param retained for the expiry of a batch that the automatic window had retained: {@code purged},
 *     or {@code kept} because of shared receipts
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
    long unmatchedCount,
    @Nullable String retained) {
  public WriteReply(long sequence, long basketCount, boolean duplicate) {
    this(sequence, basketCount, duplicate, 0, 0, 0, 0, 0, 0, null);
  }
}
